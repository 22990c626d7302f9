//! Watches this process's world barriers and the calls between them, and tells the user why one of
//! them cannot change the world.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use causeway_wire::local::CallSite;

use super::Stack;
use super::sites::{Objection, Sites};
use super::source::Source;
use crate::handle::locked;
use crate::{Communicator, Result, communicator, runtime};

/// Set to `1`, it is the user's word that barriers which cannot be told apart need not be.
const ONE_BARRIER_VARIABLE: &str = "CAUSEWAY_ONE_BARRIER";

/// Only this many calls after each new barrier pay for a look at their stacks.
const WITNESSES_MAX: u32 = 64;

static SITES: Mutex<Sites> = Mutex::new(Sites::new(Source::of));
static WITNESSES_WANTED: AtomicU32 = AtomicU32::new(0);
static HAS_ASKED: AtomicBool = AtomicBool::new(false);

/// Notes a call of `MPI_Comm_size`.
#[inline]
pub fn note_size(communicator: &Communicator, stack: impl FnOnce() -> Stack) {
    if !HAS_ASKED.load(Relaxed) && communicator.handle() == communicator::WORLD {
        HAS_ASKED.store(true, Relaxed);
    }
    note_call(stack);
}

/// Notes a call that programs make after their barrier.
#[inline]
pub fn note_call(stack: impl FnOnce() -> Stack) {
    if WITNESSES_WANTED.fetch_update(Relaxed, Relaxed, |wanted| wanted.checked_sub(1)).is_ok() {
        let stack = stack();
        locked(&SITES).witness(stack);
    }
}

pub(super) fn note_barrier(stack: Stack) {
    if locked(&SITES).visit(stack, HAS_ASKED.swap(false, Relaxed)) {
        WITNESSES_WANTED.store(WITNESSES_MAX, Relaxed);
    }
}

pub(super) fn site_of_joiner(stack: Stack) -> Result<CallSite> {
    let explanation = explain(Objection::Dispatched).unwrap_or_default();
    ensure!(!stack.is_opaque || is_vouched(), Other, "{explanation}");
    let site = stack.site();
    note_barrier(stack);
    Ok(site)
}

/// Whether the last barrier is the place for a join whose ranks wait at `site`, or for a leave.
pub(super) fn suits(site: Option<CallSite>, world: &Communicator) -> bool {
    static EXPLAINED: AtomicU32 = AtomicU32::new(0);
    let verdict = match site {
        Some(theirs) => locked(&SITES).admits(theirs, is_vouched()),
        None => locked(&SITES).releases(is_vouched()),
    };
    let Err(objection) = verdict else { return true };
    let bit = 1 << objection as u32;
    if world.rank == 0
        && EXPLAINED.fetch_or(bit, Relaxed) & bit == 0
        && let Some(explanation) = explain(objection)
    {
        runtime::report(&explanation);
    }
    false
}

/// Whether the last barrier is one at which a step may begin.
pub(super) fn is_at_head() -> bool {
    locked(&SITES).releases(is_vouched()) != Err(Objection::Elsewhere)
}

fn is_vouched() -> bool {
    std::env::var_os(ONE_BARRIER_VARIABLE).is_some_and(|value| value == "1")
}

fn explain(objection: Objection) -> Option<String> {
    let doubt = match objection {
        Objection::Elsewhere => return None,
        Objection::LeftBehind => {
            let text = "new ranks wait in the program's first MPI_Barrier, which has not come round \
                again; if that is the one in the loop, the optimiser has copied it, and -g lets \
                Causeway see that";
            return Some(text.into());
        }
        Objection::Unproven => {
            "new ranks wait in an MPI_Barrier that is either a copy of the loop's or another one in \
             the same macro"
        }
        Objection::Headless => {
            "the program has not come back to the first MPI_Barrier after which it asked for its size, \
             and the present loop of barriers may lie inside a step"
        }
        Objection::Dispatched => "an interpreter hides which of the program's barriers this is",
        Objection::Mixed => {
            "the program asks for its size after only some of its passes through one MPI_Barrier"
        }
    };
    Some(format!(
        "{doubt}, so the world could change at the wrong one; if the only barrier on MPI_COMM_WORLD \
         in the program's loop is the one that begins each step, run the job with {ONE_BARRIER_VARIABLE}=1"
    ))
}
