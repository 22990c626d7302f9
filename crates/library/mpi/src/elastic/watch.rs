//! Watches this process's world barriers and the calls between them, and tells the user why one of
//! them cannot change the world.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};

use causeway_wire::environment::STEP_BARRIERS_VARIABLE;
use causeway_wire::local::CallSite;

use super::sites::{Dead, Objection, Sites};
use super::source::Source;
use super::{Stack, stranded};
use crate::handle::locked;
use crate::{Class, Communicator, Result, communicator, runtime};

/// Set to `1`, it is the user's word that barriers which cannot be told apart need not be.
const ONE_BARRIER_VARIABLE: &str = "CAUSEWAY_ONE_BARRIER";

/// Only this many calls after each new barrier pay for a look at their stacks.
const WITNESSES_MAX: u32 = 64;

static SITES: Mutex<Sites> = Mutex::new(Sites::new(Source::of));
static WITNESSES_WANTED: AtomicU32 = AtomicU32::new(0);
static HAS_ASKED: AtomicBool = AtomicBool::new(false);
/// A call has failed since a member of the present world died.
static IS_TOLD: AtomicBool = AtomicBool::new(false);
/// One that is no world barrier has. Many programs never read a barrier's code.
static IS_SURELY_TOLD: AtomicBool = AtomicBool::new(false);
thread_local!(static BARRIER_FAILS: Cell<bool> = const { Cell::new(false) });

/// Notes an error that the program is given.
pub(crate) fn note_error(class: Class) {
    stranded::note_error(class);
    let is_barriers = BARRIER_FAILS.take();
    let is_bereaved = |world: Arc<Communicator>| world.dead_member().is_some();
    if !matches!(class, Class::ReturnedEarlier | Class::UnknownEarlier)
        && communicator::get(communicator::WORLD).is_ok_and(is_bereaved)
    {
        IS_TOLD.store(true, Relaxed);
        IS_SURELY_TOLD.fetch_or(!is_barriers, Relaxed);
    }
}

/// This thread's next error is a world barrier's.
pub(super) fn note_failing_barrier() {
    BARRIER_FAILS.set(true);
}

pub(super) fn note_new_world() {
    IS_SURELY_TOLD.store(false, Relaxed);
    IS_TOLD.store(false, Relaxed);
}

fn is_told_of_death() -> bool {
    IS_TOLD.load(Relaxed)
}

/// Whether the last barrier may drop the dead.
pub(super) fn judge_dead() -> Dead {
    match locked(&SITES).judge_dead(barriers_per_step(), is_vouched(), is_told_of_death()) {
        Dead::DropInDoubt if IS_SURELY_TOLD.load(Relaxed) => Dead::Drop,
        word => word,
    }
}

/// The same for a program that hands its state over. It must know that some is lost.
pub(super) fn judge_dead_with_state() -> Dead {
    if is_told_of_death() { Dead::Drop } else { Dead::Keep }
}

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
    if locked(&SITES).visit(stack, HAS_ASKED.swap(false, Relaxed), is_told_of_death()) {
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
    let Err(objection) = judge(site) else { return true };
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
    judge(None) != Err(Objection::Elsewhere)
}

fn judge(joiners: Option<CallSite>) -> std::result::Result<(), Objection> {
    let sites = locked(&SITES);
    let counted = barriers_per_step().map(|barriers| sites.begins_step(barriers)).transpose()?;
    match joiners {
        Some(theirs) => sites.admits(theirs, is_vouched()),
        None if counted.is_some() => Ok(()),
        None => sites.releases(is_vouched()),
    }
}

/// The N of `--elastic=N`, if it is more than one.
fn barriers_per_step() -> Option<u64> {
    std::env::var(STEP_BARRIERS_VARIABLE).ok()?.parse().ok().filter(|&barriers| barriers > 1)
}

/// Whether the user has said which barriers begin a step.
fn is_vouched() -> bool {
    barriers_per_step().is_some()
        || std::env::var_os(ONE_BARRIER_VARIABLE).is_some_and(|value| value == "1")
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
        Objection::Miscounted => {
            let text = "by the count of --elastic=N a step begins at an MPI_Barrier that is not the \
                program's first; N must be the number of barriers on MPI_COMM_WORLD in each step, \
                none may come before the loop, and an optimised program needs -g";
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
         in the program's loop is the one that begins each step, run the job with {ONE_BARRIER_VARIABLE}=1, \
         and if each step has N of them, with --elastic=N"
    ))
}
