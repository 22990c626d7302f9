//! The terms in which the recording speaks of a call: who makes it, how it ends, and why it is refused.

use std::path::PathBuf;
use std::time::Duration;

/// How often to look for the end of a call whose thread has made no other.
pub const TICK: Duration = Duration::from_millis(50);

/// Why a call must not simply go ahead.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The job has been rolled back, and this writer belongs to the past.
    Fenced,
    /// The call may run once the console knows that no rollback can pass over it, for this reason.
    Irreversible(String),
    /// It changes this directory of the host's own disk, or a file in it, which no console can take back. The call
    /// may run once the console knows that a rollback needs the user's word for that.
    OwnDisk(PathBuf),
}

/// Each makes one call at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    /// A watched thread. The kernel does not say when its call returns.
    Thread(u32),
    /// Code of this process, which says so by [`after`](crate::Recorder::after).
    Own(u64),
}

/// How a call came to count as over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Returned,
    /// Its thread has gone, and may have been killed before the call ran.
    Exited,
    /// Its thread has run for long.
    Presumed,
}

impl Ending {
    pub fn of_returned(thread: u32) -> Self {
        // Unlike its directory, this goes before a thread is reaped.
        let lives = std::fs::read_link(format!("/proc/{thread}/exe")).is_ok();
        if lives { Self::Returned } else { Self::Exited }
    }
}
