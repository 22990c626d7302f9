//! Keeps a moved rank's new thread from having the id of a neighbour's.
//!
//! A lock in shared memory knows its owner by that id, and each moved rank has a pid namespace that counts for itself.
//! A thread exists before anybody asks about it, so of two that get one id at once, at least one gives way.

use std::ffi::c_int;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use causeway_checkpoint::temporary::is_neighbours_id;

const ENDING_POLL: Duration = Duration::from_micros(100);

/// What a new thread and its maker tell each other.
#[derive(Default)]
pub struct Trial {
    id: OnceLock<libc::pid_t>,
    is_passed: OnceLock<bool>,
}

impl Trial {
    /// For the new thread. If it has failed, it must end at once.
    pub fn stand(&self) -> bool {
        // SAFETY: the calls concern only this thread, which nobody will join.
        unsafe {
            let _ = self.id.set(libc::gettid());
            if !self.is_passed.wait() {
                libc::pthread_detach(libc::pthread_self());
            }
        }
        *self.is_passed.wait()
    }
}

/// Calls `create`, which returns zero if it has started a thread, until that thread's id will do.
pub fn start_unique(create: impl Fn(Option<Arc<Trial>>) -> c_int) -> c_int {
    if !causeway_checkpoint::has_moved() || !causeway_checkpoint::has_shared_memory() {
        return create(None);
    }
    loop {
        let trial = Arc::<Trial>::default();
        let result = create(Some(trial.clone()));
        if result != 0 {
            return result;
        }
        let id = *trial.id.wait();
        if *trial.is_passed.get_or_init(|| !is_neighbours_id(id as u32)) {
            return 0;
        }
        // The next may be given the same stack.
        // SAFETY: the call takes no pointer, and sends no signal.
        while unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), id, 0) } == 0 {
            std::thread::sleep(ENDING_POLL);
        }
    }
}
