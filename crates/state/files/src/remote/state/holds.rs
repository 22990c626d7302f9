//! Which files home holds for the node, and how sure each thread is of the name that led it to one.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use fuser::INodeNo;

use super::knowledge::TRUST_TIME;
use crate::protocol::{Handle, Identity, Stat};

/// A `stat` and the open straight after it count as one lookup.
const LOOKUP_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Holds {
    handles: HashMap<INodeNo, (Handle, Identity)>,
    /// The threads that were told `ESTALE`. The kernel tries again only once, so their next file must be held.
    pub retrying: HashSet<u32>,
    /// The file that each thread has last looked up, if it waited for home to say so.
    found: HashMap<u32, (INodeNo, Confirmation, Instant)>,
}

/// Whether a file still has the name by which a thread has come to it. What the thread writes must not go to
/// one that lost the name since the node last asked.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Confirmation {
    None,
    /// It had when home answered the lookup.
    Fresh,
    /// And this is the kernel's last try.
    Final,
}

impl Holds {
    pub fn add(&mut self, file: &Stat, handle: Handle) {
        let earlier = self.handles.insert(INodeNo(file.number()), (handle, file.identity()));
        assert!(earlier.is_none(), "home would keep the earlier hold for good");
    }

    pub fn get(&self, number: INodeNo) -> Option<(Handle, Identity)> {
        self.handles.get(&number).copied()
    }

    pub fn remove(&mut self, number: INodeNo) -> Option<Handle> {
        Some(self.handles.remove(&number)?.0)
    }

    pub fn note_lookup(&mut self, thread: u32, file: INodeNo, confirmation: Confirmation) {
        if self.found.len() == self.found.capacity() {
            self.found.retain(|_, (.., then)| then.elapsed() < 10 * TRUST_TIME);
        }
        let is_same =
            |&(found, _, then): &(_, _, Instant)| found == file && then.elapsed() < LOOKUP_TIME;
        if confirmation != Confirmation::None {
            self.found.insert(thread, (file, confirmation, Instant::now()));
        } else if !self.found.get(&thread).is_some_and(is_same) {
            self.found.remove(&thread);
        }
    }

    /// It counts for one call. A second try with no lookup is through `/proc/self/fd`.
    pub fn take_confirmation(&mut self, thread: u32, file: INodeNo) -> Confirmation {
        let found = self.found.remove(&thread).filter(|found| found.0 == file);
        match self.retrying.remove(&thread) {
            true => Confirmation::Final,
            false => found.map_or(Confirmation::None, |found| found.1),
        }
    }
}
