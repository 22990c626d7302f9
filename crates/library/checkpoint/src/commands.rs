//! A process with a child cannot be copied. But most children are short commands, so a copy waits for those.
//!
//! Nothing here needs the heap.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{WaitId, WaitIdOptions, waitid};

use crate::shared::text::{Failure, failure};
use crate::{clock, procfs};

/// Other ranks may stand still meanwhile, and a planner waits 3 s for a survey.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);

/// The child for which a wait last ran out. It is not waited for again.
static LASTING: AtomicU64 = AtomicU64::new(0);

/// One that has ended counts until it has been waited for.
fn has_child() -> bool {
    let any = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(WaitId::All, any).is_ok()
}

fn first_child() -> Option<u64> {
    let first = |id| procfs::field(format_args!("/proc/self/task/{id}/children"), "", 10);
    procfs::threads().ok()?.iter().copied().find_map(first)
}

pub fn check() -> Result<(), Failure> {
    if !has_child() {
        return Ok(());
    }
    let name = first_child().and_then(|child| procfs::word(format_args!("/proc/{child}/comm"), ""));
    Err(name.map_or(failure!("it has a child process"), |name| {
        failure!("it has a child process ({name})")
    }))
}

/// One wait for a moment with no child. The program may start another command before that is used.
pub struct Wait {
    deadline: Duration,
}

impl Wait {
    pub fn begin() -> Self {
        Self { deadline: clock::now() + PATIENCE }
    }

    /// Whether there is a child that is still worth waiting for.
    pub fn is_due(&self) -> bool {
        has_child() && clock::now() < self.deadline && first_child() != Some(LASTING.load(Relaxed))
    }

    /// Fails if no such moment came. The program's threads must run meanwhile.
    pub fn pass(&self) -> Result<(), Failure> {
        let mut awaited = None;
        while has_child() {
            let child = first_child();
            if clock::now() >= self.deadline || child == Some(LASTING.load(Relaxed)) {
                child.filter(|_| child == awaited).inspect(|&child| LASTING.store(child, Relaxed));
                return check();
            }
            awaited = awaited.or(child);
            std::thread::sleep(POLL);
        }
        Ok(())
    }
}
