//! The world barrier of an elastic job: the vote, the wait for the decision, and the next world.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::Duration;

use causeway_endpoint::now;
use causeway_wire::local::{CallSite, Offer, Stage};
use causeway_wire::{AttemptId, Change};

use super::sites::Dead;
use super::{
    DROPPED_IN_DOUBT, FIRST_WORLD, Membership, Stack, TELL_OF_DEATH, VOTE_AGAIN, make_world,
    members_of, unfinished, watch,
};
use crate::runtime::{self, Library};
use crate::{Communicator, Result, collective, communicator, ending, file, lifecycle, returned};

/// How long ranks wait for a command to ask again for the resize that a spawn has pushed aside.
const RETRY_WAIT: Duration = Duration::from_secs(5);
const VOTE_GAP: Duration = Duration::from_millis(20);
/// Lies above the attempt in a ballot's first word, if the errors of the voter's program account for every death.
const IS_TOLD: u64 = 1 << u32::BITS;

/// What a rank wants if the ranks agree on no offer. The greatest prevails.
#[derive(Clone, Copy)]
enum Wish {
    None,
    Stay,
    /// The resize is offered, but cannot be made in this barrier.
    GoOn,
}

/// `MPI_Barrier`, after which a [leaver](ending::exit_if_left) must exit. Only an elastic world asks for the `stack`,
/// and only a leaver whether a Python pool `has_tasks`.
pub fn barrier(
    communicator: &Arc<Communicator>,
    stack: impl FnOnce() -> Stack,
    has_tasks: fn() -> bool,
) -> Result<()> {
    if communicator.handle() != communicator::WORLD || !runtime::lock()?.parts().0.elastic {
        return collective::barrier(communicator);
    }
    following_changes(|| world_barrier(communicator, stack, has_tasks))?;
    let unnoticed = runtime::lock()?.parts().0.dropped_unnoticed.take();
    if let Some(dead) = unnoticed.filter(|_| !ending::is_leaver()) {
        returned::keep_death(dead, communicator.scope());
    }
    Ok(())
}

/// Runs a call that may change the world. If it does, what the program has cached on it goes.
pub(super) fn following_changes<T>(call: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = communicator::get(communicator::WORLD)?;
    let result = call()?;
    if communicator::get(communicator::WORLD)?.context != before.context && before.admitted {
        // An open partitioned receive may have lost its partner.
        let mut library = runtime::lock()?;
        library.engine().wake_all();
        library.engine().advance();
        drop(library);
        before.properties.attributes.drop_caches(communicator::WORLD)?;
    }
    Ok(result)
}

fn world_barrier(
    world: &Arc<Communicator>,
    stack: impl FnOnce() -> Stack,
    has_tasks: fn() -> bool,
) -> Result<()> {
    let mut library = runtime::lock()?;
    if library.parts().0.hands_over {
        world.check_admitted()?;
        return vote(&mut library, None, Wish::None, watch::judge_dead_with_state).map(drop);
    }
    // Python's lock is taken and files are read from here on, so the library's lock is let go.
    if !world.admitted {
        let here = library.unlocked(|| watch::site_of_joiner(stack()));
        return await_admission(library, here);
    }
    library
        .unlocked(|| unfinished::forewarn(world, watch::note_barrier(stack()), watch::is_at_head));
    match poll(&mut library, watch::is_at_head, watch::judge_dead, |offer| {
        watch::suits(offer, world, has_tasks)
    })? {
        Some(offer) => gather(library, &offer).map(drop),
        // A loop with no other call would leave the dead rank's share out for good.
        None if library.parts().0.agreed == TELL_OF_DEATH => {
            library.parts().0.world.check_whole().inspect_err(|_| watch::note_failing_barrier())
        }
        None => Ok(()),
    }
}

/// A barrier on the world, which gives the offer that every rank sees, if it `suits` them all.
pub(super) fn poll(
    library: &mut Library,
    is_at_head: impl FnOnce() -> bool,
    judge_dead: impl FnOnce() -> Dead,
    suits: impl Fn(&Offer) -> bool,
) -> Result<Option<Offer>> {
    let dead = LazyCell::new(judge_dead);
    let pushed_aside = library.endpoint().notice().pushed_aside;
    let owes_turn = pushed_aside.is_some() && pushed_aside != library.parts().0.held_for;
    let stays = owes_turn && library.unlocked(is_at_head);
    let mut until = stays.then(|| now() + RETRY_WAIT);
    let mut is_held = false;
    loop {
        let notice = library.endpoint().notice();
        let (offer, is_resizing) = (notice.offer.clone(), notice.is_resizing);
        let pushed_aside = notice.pushed_aside;
        // No spawn comes before this try, so its command makes no other.
        until.take_if(|_| is_held && is_resizing);
        let is_coming = is_resizing || until.is_some_and(|until| now() < until);
        let (offer, wish) = match offer {
            Some(offer) if !library.unlocked(|| suits(&offer)) => (None, Wish::GoOn),
            Some(offer) if library.parts().0.puts_off(&offer) => (None, Wish::GoOn),
            _ if stays && is_coming => (offer, Wish::Stay),
            _ => (offer, Wish::None),
        };
        let offer = vote(library, offer, wish, || *dead);
        let again = offer.is_ok() && library.parts().0.agreed == VOTE_AGAIN;
        if std::mem::replace(&mut is_held, again) != again {
            library.endpoint().set_stage(if again { Stage::Held } else { Stage::Running });
        }
        // A rank that another holds owes no second turn.
        if stays || again {
            library.parts().0.held_for = pushed_aside;
        }
        if !again {
            return offer;
        }
        library.unlocked(|| std::thread::sleep(VOTE_GAP));
        library.poll();
    }
}

/// Gives `offer` if every rank names it. The survivors of a death become the world if their words from `judge_dead` allow it.
fn vote(
    library: &mut Library,
    offer: Option<Offer>,
    wish: Wish,
    judge_dead: impl Fn() -> Dead,
) -> Result<Option<Offer>> {
    let attempt = offer.as_ref().map_or(AttemptId(0), |offer| offer.attempt);
    let mut dead = None;
    library.parts().0.were_all_idle = false;
    loop {
        let (furthest, agreed) = library.wait_on_membership(Membership::furthest);
        if dead.is_none() && library.parts().0.census.is_some() {
            dead = Some(library.unlocked(&judge_dead));
            continue;
        }
        let (membership, mut engine) = library.parts();
        if furthest.barriers() > membership.barriers {
            let theirs =
                membership.survivors.iter().find(|world| world.size() == furthest.world_size());
            if let Some(world) = theirs.cloned() {
                membership.set_world(world);
            }
            // They cannot have passed without this rank's last ballot.
            return Ok(membership.pass_vote(&mut engine, offer, agreed));
        }

        let voters = membership.survivors.last().unwrap_or(&membership.world).clone();
        membership.note_voting(&mut engine, true);
        // The greatest of the complements is the complement of the least.
        let named = u64::from(attempt.0);
        let unheard = watch::unheard_death(&membership.world);
        let told = if dead.is_some() && unheard.is_none() { IS_TOLD } else { 0 };
        let dead = dead.unwrap_or(Dead::Drop);
        // A program that hands its state over runs on between the vote and the gathering.
        let is_busy = named == 0
            || membership.hands_over
            || lifecycle::thread_level() == lifecycle::THREAD_MULTIPLE
            || file::are_any_open()
            || engine.open_collectives().next().is_some();
        let ballot =
            collective::words(&[named | told, !named, wish as u64, dead as u64, is_busy.into()]);
        let result = collective::start_maximum(&mut engine, &voters, ballot.clone())
            .and_then(|request| library.wait(request).into_result());

        let (membership, mut engine) = library.parts();
        let latest = membership.survivors.last().unwrap_or(&membership.world);
        // Once a rank has reported its position to a census, only that census may advance it.
        if !Arc::ptr_eq(latest, &voters) {
            continue;
        }
        result?;
        let word = |at: usize| collective::first_word(&ballot.slice(8 * at, 8));
        membership.were_all_idle = word(4) == 0;
        let drops_dead = Dead::are_dropped_by(word(3));
        if let Some(census) = membership.census.take_if(|_| drops_dead) {
            engine.requests.abandon(census.request);
            // The work that the dead had not done would be missing, with no error on any rank.
            membership.dropped_unnoticed = unheard.filter(|_| word(0) & IS_TOLD == 0);
            membership.set_world(voters);
        }
        let outcome = match word(2) {
            _ if membership.hands_over && !drops_dead => TELL_OF_DEATH,
            _ if word(3) == Dead::KeepInDoubt as u64 => TELL_OF_DEATH,
            _ if word(3) == Dead::DropInDoubt as u64 => DROPPED_IN_DOUBT,
            _ if named != 0 && word(0) == !word(1) => attempt,
            wish if wish == Wish::Stay as u64 => VOTE_AGAIN,
            _ => AttemptId(0),
        };
        return Ok(membership.pass_vote(&mut engine, offer, outcome));
    }
}

/// Stays until the offer is decided, and says whether it changed the world. A leaver must then exit.
pub(super) fn gather(mut library: Library, offer: &Offer) -> Result<bool> {
    let attempt = offer.attempt;
    let Change::Leave(leavers) = &offer.change else { return await_decision(library, attempt) };
    let world = library.parts().0.world.clone();
    // No keeper gets past the next call before every leaver has got past this one.
    let is_leaver = leavers.contains(&world.member());
    let _paused = is_leaver.then(|| file::pause_shared_transfers(&mut library));
    // The leave would fail an open call here that has succeeded elsewhere. All ranks are in this barrier
    // and drive it on, so it ends if all have started it. Any other could not end, and fails after the leave.
    // Only a death fails this, and that may part a call's outcome in any case.
    let started = match library.parts().0.were_all_idle {
        true => Default::default(),
        false => collective::started_by_all(&mut library, &world, leavers).unwrap_or_default(),
    };
    library.wait_on_membership(|_, engine| {
        let is_refused = engine.endpoint.notice().decided >= attempt;
        let is_busy = engine.open_collectives().any(|call| started.includes(&call));
        (is_refused || !is_busy).then_some(())
    });
    // From here on a fellow leaver may give messages back, which no program could claim.
    let has_unclaimed = is_leaver && returned::are_unclaimed();
    let changed = file::handing_over(library, leavers, |library| await_decision(library, attempt));
    if has_unclaimed && ending::is_leaver() {
        returned::fail_for_unclaimed();
    }
    changed
}

fn await_decision(mut library: Library, attempt: AttemptId) -> Result<bool> {
    let (membership, engine) = library.parts();
    membership.resized = None;
    membership.set_stage(engine.endpoint, Stage::Gathered(attempt));
    library.wait_on_membership(|_, engine| {
        (engine.endpoint.notice().decided >= attempt).then_some(())
    });
    enter_next_world(library)
}

pub(super) fn await_admission(mut library: Library, site: CallSite) -> Result<()> {
    let (membership, engine) = library.parts();
    membership.set_stage(engine.endpoint, Stage::Waiting(site));
    library.wait_on_membership(|membership, _| membership.resized.is_some().then_some(()));
    enter_next_world(library).map(drop)
}

fn enter_next_world(mut library: Library) -> Result<bool> {
    let (membership, mut engine) = library.parts();
    let resized = membership.resized.take();
    let changed = resized.is_some();
    if let Some(map) = resized {
        let (member, properties) = (membership.world.member(), membership.world.properties.clone());
        if map.seat(member).is_none() {
            ending::leave(&mut library);
            return Ok(true);
        }
        let members = members_of(&map, FIRST_WORLD);
        let old = &membership.world;
        let owes_failure = old.owes_failure() && members.iter().all(|it| old.contains(it));
        membership.survivors.clear();
        if let Some(census) = membership.census.take() {
            engine.requests.abandon(census.request);
        }
        membership.set_world(make_world(FIRST_WORLD, member, members, map, properties).open()?);
        if owes_failure {
            membership.world.fail_next_collective();
        }
        membership.barriers = 0;
        if let Some(joiner) = membership.world.dead_member() {
            engine.fail_wildcard_receives(joiner);
        }
        let epoch = membership.world.founding_map.epoch();
        membership.failures.retain(|failure| failure.epoch() > epoch);
    }
    membership.set_stage(engine.endpoint, Stage::Running);
    membership.note_voting(&mut engine, false);
    for map in std::mem::take(&mut membership.failures) {
        membership.count_survivors(&mut engine, map);
    }
    Ok(changed)
}
