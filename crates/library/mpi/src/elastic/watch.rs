//! Watches this process's world barriers and errors, and tells the user why a barrier cannot change the world.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};

use causeway_wire::environment::{ONE_BARRIER_VARIABLE, STEP_BARRIERS_VARIABLE, UNSAID_STEPS};
use causeway_wire::local::{CallSite, Offer};
use causeway_wire::{AttemptId, MemberId};

use super::sites::{Dead, Objection, Sites, Steps};
use super::source::Source;
use super::{Stack, stranded, unfinished};
use crate::handle::locked;
use crate::handler::Scope;
use crate::{Class, Communicator, Error, communicator, runtime};

static SITES: Mutex<Sites> = Mutex::new(Sites::new(Source::of));
static HAS_ASKED: AtomicBool = AtomicBool::new(false);
/// A call has failed for a peer's sake since a member of the present world died.
static IS_TOLD: AtomicBool = AtomicBool::new(false);
/// One that is no world barrier has. Many programs never read a barrier's code.
static IS_SURELY_TOLD: AtomicBool = AtomicBool::new(false);
/// The members whose deaths those errors account for.
static KNOWN_DEAD: Mutex<BTreeSet<MemberId>> = Mutex::new(BTreeSet::new());
thread_local!(static BARRIER_FAILS: Cell<bool> = const { Cell::new(false) });

/// Notes an error that the program is given.
pub(crate) fn note_error(error: &Error, scope: Option<&Scope>) {
    stranded::note_error(error.class());
    let is_barriers = BARRIER_FAILS.take();
    let is_bereaved = |world: Arc<Communicator>| world.dead_member().is_some();
    if communicator::get(communicator::WORLD).is_ok_and(is_bereaved)
        && let Some(peers) = error.dead_peers(scope)
    {
        IS_TOLD.store(true, Relaxed);
        IS_SURELY_TOLD.fetch_or(!is_barriers, Relaxed);
        locked(&KNOWN_DEAD).extend(peers);
    }
}

/// This thread's next error is a world barrier's.
pub(super) fn note_failing_barrier() {
    BARRIER_FAILS.set(true);
}

pub(super) fn note_new_world() {
    IS_SURELY_TOLD.store(false, Relaxed);
    IS_TOLD.store(false, Relaxed);
    locked(&KNOWN_DEAD).clear();
}

/// A dead member of `world` that none of this program's errors accounts for.
pub(super) fn unheard_death(world: &Communicator) -> Option<MemberId> {
    let known = locked(&KNOWN_DEAD).clone();
    world.dead_member_but(|member| known.contains(&member))
}

fn is_told_of_death() -> bool {
    IS_TOLD.load(Relaxed)
}

/// Whether the last barrier may drop the dead.
pub(super) fn judge_dead() -> Dead {
    match locked(&SITES).judge_dead(steps(), is_told_of_death()) {
        Dead::DropInDoubt if IS_SURELY_TOLD.load(Relaxed) => Dead::Drop,
        word => word,
    }
}

/// The same for a program that hands its state over. It must know of all that is lost.
pub(super) fn judge_dead_with_state() -> Dead {
    let world = communicator::get(communicator::WORLD);
    let knows_all = is_told_of_death() && world.is_ok_and(|it| unheard_death(&it).is_none());
    if knows_all { Dead::Drop } else { Dead::Keep }
}

/// Notes a call of `MPI_Comm_size`.
#[inline]
pub fn note_size(communicator: &Communicator) {
    if !HAS_ASKED.load(Relaxed) && communicator.handle() == communicator::WORLD {
        HAS_ASKED.store(true, Relaxed);
    }
}

/// Gives this barrier's number, counted from one.
pub(super) fn note_barrier(stack: Stack) -> u64 {
    locked(&SITES).visit(stack, HAS_ASKED.swap(false, Relaxed), is_told_of_death())
}

/// Ends a joiner that can never be admitted. Under a handler that returns, it would run on with every call failing.
pub(super) fn site_of_joiner(stack: Stack) -> CallSite {
    if matches!(steps(), Steps::Unsaid) {
        crate::ending::fail(Class::Other as i32, UNSAID_STEPS);
    }
    let site = stack.site();
    note_barrier(stack);
    site
}

/// Whether the last barrier is the place for `offer`, and this rank goes along with it.
pub(super) fn suits(offer: &Offer, world: &Communicator, has_tasks: impl Fn() -> bool) -> bool {
    let place = locked(&SITES).suits(steps(), offer.site);
    if let Err(objection) = place {
        if let Some(reason) = explain(objection).filter(|_| world.rank == 0) {
            object(offer.attempt, reason.into());
        }
        return false;
    }
    let reason = unfinished::objection(offer, world, has_tasks);
    reason.map(|reason| object(offer.attempt, reason)).is_none() && has_claimed_all(offer, world)
}

/// Whether this rank stays after `offer`, or has no message left to claim.
pub(super) fn has_claimed_all(offer: &Offer, world: &Communicator) -> bool {
    unfinished::unclaimed(offer, world).map(|reason| object(offer.attempt, reason)).is_none()
}

/// Gives each attempt's first reason to the command that has asked for it, and to the job's standard error.
fn object(attempt: AttemptId, reason: String) {
    static EXPLAINED: AtomicU32 = AtomicU32::new(0);
    if EXPLAINED.swap(attempt.0, Relaxed) != attempt.0 {
        runtime::report(&reason);
        if let Ok(mut library) = runtime::lock() {
            library.endpoint().object(attempt, reason);
        }
    }
}

/// Whether a step begins at the last barrier.
pub(super) fn is_at_head() -> bool {
    locked(&SITES).suits(steps(), None).is_ok()
}

fn steps() -> Steps {
    let count = std::env::var(STEP_BARRIERS_VARIABLE).ok().and_then(|text| text.parse().ok());
    let has_one = std::env::var_os(ONE_BARRIER_VARIABLE).is_some_and(|value| value == "1");
    match count {
        None | Some(1) if has_one => Steps::OneInLoop,
        None | Some(0) => Steps::Unsaid,
        Some(barriers) => Steps::Every(barriers),
    }
}

fn explain(objection: Objection) -> Option<&'static str> {
    match objection {
        Objection::Elsewhere => None,
        Objection::Unsaid => Some(UNSAID_STEPS),
        Objection::LeftBehind => Some(
            "new ranks wait in the program's first MPI_Barrier, which has not come round again; if \
            that is the one in the loop, the optimiser has copied it: build with -g, and give --elastic=1 alone",
        ),
        Objection::Miscounted => Some(
            "by the count of --elastic=N a step begins at an MPI_Barrier that is not the program's \
            first; N must be the number of barriers on MPI_COMM_WORLD in each step, none may come \
            before the loop, and an optimised program needs -g",
        ),
    }
}
