//! The rank's processes that have entered a Landlock sandbox. Only the kernel knows its rules, so the watcher must not
//! change names in their place.

use std::collections::BTreeSet;
use std::sync::Mutex;

use crate::process::ProcessStatus;
use crate::thread::Thread;

#[derive(Default)]
pub(super) struct Sandboxes(Mutex<BTreeSet<u32>>);

impl Sandboxes {
    pub fn enter(&self, thread: Thread) {
        let Some(process) = ProcessStatus::ancestors(thread.0).next() else { return };
        let mut processes = self.0.lock().unwrap();
        processes.retain(|&it| ProcessStatus::read(it).is_ok());
        processes.insert(process);
    }

    pub fn were_ever_entered(&self) -> bool {
        !self.0.lock().unwrap().is_empty()
    }

    /// A child inherits its parent's sandbox.
    pub fn may_confine(&self, thread: Thread) -> bool {
        let processes = self.0.lock().unwrap().clone();
        !processes.is_empty()
            && ProcessStatus::ancestors(thread.0).any(|it| processes.contains(&it))
    }
}
