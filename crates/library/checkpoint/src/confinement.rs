//! Notices Landlock rules, and a wrapper's seccomp filters. No call reads them, so a new copy would run without.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use crate::shared::sys::{self, Errno, syscall};
use crate::shared::text::{Failure, failure};
use crate::{birth, tracer};

/// How many rulesets and filters a process has from its launcher. Those are its node's, and another node has its own.
const VARIABLE: &str = "CAUSEWAY_CONFINEMENT";

/// The kernel stacks so many rulesets on a thread. Until Linux 5.19 it was the second.
const DEPTHS_MAX: [usize; 2] = [16, 64];
const FS_MAKE_BLOCK: u64 = 1 << 11;

const NOTHING_DUE: usize = usize::MAX;
/// The launcher's depth, until the process has been compared with it.
static LAUNCHERS_DEPTH: AtomicUsize = AtomicUsize::new(NOTHING_DUE);
static HAS_RULES: AtomicBool = AtomicBool::new(false);
static BEGAN_WITH_FILTER: AtomicBool = AtomicBool::new(false);

/// What a launcher must put in a process's environment.
pub fn confinement_variable(adds_filter: bool) -> Option<(&'static str, String)> {
    let filters = birth::seccomp_filters() + u64::from(adds_filter);
    Some((VARIABLE, format!("{} {filters}", depth().ok()?)))
}

pub fn note_launcher() {
    let text = std::env::var(VARIABLE).unwrap_or_default();
    let Some((depth, filters)) = text.split_once(' ') else { return };
    LAUNCHERS_DEPTH.store(depth.parse().unwrap_or(NOTHING_DUE), Relaxed);
    BEGAN_WITH_FILTER
        .store(filters.parse().is_ok_and(|given| birth::seccomp_filters() > given), Relaxed);
}

/// For a rank. A command may also begin with the filter by which its keeper has since come to watch it.
pub fn check_wrappers_filters() -> Result<(), Failure> {
    match BEGAN_WITH_FILTER.load(Relaxed) {
        true => Err(failure!("its wrapper or container has installed a seccomp filter")),
        false => Ok(()),
    }
}

/// For a thread that is about to confine itself.
pub fn note_landlock_rules() {
    HAS_RULES.store(true, Relaxed);
}

/// Rules that a wrapper has left are found by their depth. It needs no heap.
pub fn check() -> Result<(), Failure> {
    let launchers = LAUNCHERS_DEPTH.load(Relaxed);
    if launchers != NOTHING_DUE {
        HAS_RULES.fetch_or(depth()? > launchers, Relaxed);
        LAUNCHERS_DEPTH.store(NOTHING_DUE, Relaxed);
    }
    if HAS_RULES.load(Relaxed) { Err(failure!("it has Landlock rules")) } else { Ok(()) }
}

/// How many rulesets confine the calling thread. A child finds that out by adding more until the kernel refuses.
fn depth() -> Result<usize, Failure> {
    tracer::in_child("start a process", || {
        let handled = FS_MAKE_BLOCK;
        // SAFETY: the kernel reads the one word.
        let made = unsafe { syscall!(libc::SYS_landlock_create_ruleset, &raw const handled, 8, 0) };
        let Ok(ruleset) = made.map(|number| sys::File(number as i32)) else { return Ok(0) };
        let _ = rustix::thread::set_no_new_privs(true);
        // SAFETY: the call takes no pointer.
        let add = || unsafe { syscall!(libc::SYS_landlock_restrict_self, ruleset.0, 0) };
        let room = (0..=DEPTHS_MAX[1]).find(|_| add() == Err(Errno(libc::E2BIG)));
        let depth = |room| DEPTHS_MAX.iter().find_map(|most| most.checked_sub(room));
        Ok(room.and_then(depth).unwrap_or(0))
    })
}
