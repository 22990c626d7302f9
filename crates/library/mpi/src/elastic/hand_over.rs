//! The vote and the wait for the decision as two calls, between which a program hands its state over.

use causeway_wire::Change;
use causeway_wire::local::CallSite;

use super::barrier::{await_admission, following_changes, gather, poll};
use super::{TELL_OF_DEATH, watch};
use crate::{Group, Result, runtime};

/// Where programs that hand state over admit their joiners, wherever in the code that is.
const HAND_OVER_SITE: CallSite = CallSite(0);

/// A join or leave that waits to be adopted.
pub struct Pending {
    /// For each present rank, its rank afterwards, if it stays. A joiner gets an empty list.
    pub new_ranks: Vec<Option<usize>>,
    pub new_size: usize,
}

/// A barrier on the world that shows all ranks the same pending change, and does not make it. It fails on
/// all survivors of a death, unless each has heard of all the dead already.
pub fn pending() -> Result<Option<Pending>> {
    following_changes(show_pending)
}

fn show_pending() -> Result<Option<Pending>> {
    let mut library = runtime::lock()?;
    let membership = library.parts().0;
    membership.hands_over = true;
    if !membership.world.admitted {
        return Ok(Some(Pending { new_ranks: Vec::new(), new_size: membership.world.size() }));
    }
    if !membership.elastic {
        return Ok(None);
    }
    let world = membership.world.clone();
    let offer = poll(
        &mut library,
        || true,
        watch::judge_dead_with_state,
        |offer| {
            offer.site.is_none_or(|site| site == HAND_OVER_SITE)
                && watch::has_claimed_all(offer, &world)
        },
    )?;
    let membership = library.parts().0;
    membership.shown = offer;
    if membership.agreed == TELL_OF_DEATH {
        membership.world.check_whole().map_err(|error| error.on(membership.world.scope()))?;
    }
    let Some(offer) = &membership.shown else { return Ok(None) };
    let (joiners, leavers) = match &offer.change {
        Change::Join(seats) => (seats.len(), Group::from_iter([])),
        Change::Leave(members) => (0, members.iter().copied().collect()),
        Change::Move(_) | Change::Failure(_) | Change::Rollback { .. } => return Ok(None),
    };
    let stayers = membership.world.local.difference(&leavers);
    let new_ranks = membership.world.local.iter().map(|member| stayers.position(member)).collect();
    Ok(Some(Pending { new_ranks, new_size: stayers.size() + joiners }))
}

/// Makes the change that [`pending`] showed, unless it has been refused since.
pub fn adopt_pending() -> Result<bool> {
    let mut library = runtime::lock()?;
    let membership = library.parts().0;
    if !membership.world.admitted {
        membership.hands_over = true;
        return await_admission(library, HAND_OVER_SITE).map(|()| true);
    }
    let shown = membership.shown.take().ok_or_else(|| error!(Other, "no change is pending"))?;
    following_changes(|| gather(library, &shown))
}
