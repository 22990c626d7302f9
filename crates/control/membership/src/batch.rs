//! A job in a batch system's allocation, which that may pause or take away. See `journal/outlasting-allocations.md`.

use causeway_wire::Timeline;
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::ending::SIGTERM;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Batch {
    Running,
    /// The console and the agents are stopped, with the ranks of this timeline.
    Paused(Timeline),
}

impl Job {
    /// Whether the silence of its nodes and its console says nothing. A loss ends that, since it shows that the
    /// allocation has gone to another job.
    pub fn is_paused(&self) -> bool {
        let is_whole = !self.is_doomed() && self.stranded_by().is_none();
        self.batch == Some(Batch::Paused(self.timeline())) && is_whole
    }

    /// Whether its allocation is ending. `SIGTERM` is then not its user's word.
    pub(crate) fn is_evicted(&self) -> bool {
        self.batch.is_some() && self.signals().any(|signal| signal == SIGTERM)
    }

    /// Takes a resumed job out of its batch allocation. Its replay must not repeat the signal that has ended its last
    /// allocation.
    pub(crate) fn leave_batch(&mut self) {
        if self.batch.take().is_some() {
            self.signals.void_from(SIGTERM);
        }
    }
}
