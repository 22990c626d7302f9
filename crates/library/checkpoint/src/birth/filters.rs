//! Notices a seccomp filter that a wrapper has installed. No call reads a filter, so a new copy would run without it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use causeway_watch::Permit;

use super::seccomp_filters;
use crate::shared::sys::syscall;
use crate::shared::text::{Failure, failure};

/// How many filters a process has from its launcher. Those are its node's, and another node has its own.
const VARIABLE: &str = "CAUSEWAY_FILTERS";

static BEGAN_WITH_MORE: AtomicBool = AtomicBool::new(false);

/// What a launcher must put in the environment of a process that inherits its filters, and may get one to be watched by.
pub fn filters_variable(is_watched: bool) -> (&'static str, String) {
    (VARIABLE, (seccomp_filters() + u64::from(is_watched)).to_string())
}

pub(super) fn at_load() {
    let given = std::env::var(VARIABLE).ok().and_then(|count| count.parse().ok());
    BEGAN_WITH_MORE.store(given.is_some_and(|given| seccomp_filters() > given), Relaxed);
}

/// Those that the calling thread has besides its keeper's. All processes of a tree must have as many.
pub fn count_others() -> u64 {
    // SAFETY: the kernel rejects the descriptor, or the watcher fills the table.
    let is_watched = Permit::has_watcher(|directory, path, table| unsafe {
        syscall!(libc::SYS_newfstatat, directory, path.as_ptr(), table.as_mut_ptr(), 0).is_ok()
    });
    seccomp_filters().saturating_sub(is_watched.into())
}

pub fn refuse_relative() -> Failure {
    failure!("it has a seccomp filter of its own")
}

/// For a rank only: a command may also begin with the filter by which its keeper has since come to watch it.
pub fn check() -> Result<(), Failure> {
    match BEGAN_WITH_MORE.load(Relaxed) {
        true => Err(failure!(
            "its wrapper has installed a seccomp filter, which a copy would lose; start the agents under it instead"
        )),
        false => Ok(()),
    }
}
