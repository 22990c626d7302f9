//! Brings a new copy the signals that reached the old one during its move. The old one has no exit until then.

use causeway_keeper::{LateSignal, ToKeeper};
use causeway_membership::{CopyId, Job};
use causeway_wire::{MemberId, NodeId};

use super::{Process, Processes};

impl Processes {
    /// Where a copy's rank has its seat, unless that is here.
    pub fn seat_elsewhere(&self, job: &Job, copy: CopyId) -> Option<NodeId> {
        Some(job.seat(copy.member)?.node).filter(|&node| node != self.scope.node.follower.node())
    }

    /// Each must be followed by [`Self::note_handed_on`].
    pub fn take_late_signals(&self) -> Vec<(CopyId, Vec<LateSignal>)> {
        let take = |(&copy, process): (&CopyId, &mut Process)| {
            Some((copy, std::mem::take(process.late_signals.as_mut().filter(|it| !it.is_empty())?)))
        };
        self.table_mut().iter_mut().filter_map(take).collect()
    }

    pub fn note_handed_on(&self, copy: CopyId) {
        self.with(copy, |process| process.late_signals = None);
    }

    /// Only the node that has sent a copy is heard, and only once.
    pub async fn accept_late_signals(
        &self,
        sender: NodeId,
        member: MemberId,
        signals: Vec<LateSignal>,
    ) {
        self.scope.until(|| self.table().values().all(|it| !it.unknown).then_some(())).await;
        for (copy, process) in self.table_mut().iter_mut() {
            if (copy.member, process.tag().source) == (member, Some(sender))
                && let Some(root) = process.root()
            {
                process.send(ToKeeper::LateSignals(root, signals.clone()));
                process.retag(|tag| tag.source = None);
            }
        }
    }
}
