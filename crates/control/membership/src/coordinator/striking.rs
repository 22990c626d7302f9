//! Which holders the snapshot in progress does without. `journal/striking-a-holder.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{DomainId, NodeId};

use super::ballot::Ballot;
use super::decide::clip;
use crate::planted::{Bug, planted};
use crate::{Finding, Job, Protect, Snapshot, Strike};

/// For the holders that have no room, and those that wait to leave. Without a margin the snapshot is dropped.
pub(super) fn next_strike(job: &Job, ballot: &Ballot, snapshot: &Snapshot) -> Option<Protect> {
    let unable =
        BTreeMap::from_iter(ballot.findings().filter_map(|(domain, finding)| match finding {
            Finding::Unable(node, reason)
                if node.domain() == domain && snapshot.holds_for_others(*node) =>
            {
                Some((*node, reason))
            }
            _ => None,
        }));
    // With every node heard, the ballot also has all that these owners know of their ranks.
    let mut leaving = job.emptied_holders();
    leaving.retain(|&owner| {
        ballot.is_clear(|it| *it == Finding::Lacks(owner) && !planted(Bug::StrikeOwnerTooSoon))
    });
    let cause = match (unable.first_key_value(), leaving.first()) {
        (Some((&node, reason)), _) => format!("{}: {}", job.node_name(node), clip(reason)),
        (None, node) => format!(
            "{} has been drained, and the snapshot cannot do without it",
            job.node_name(*node?)
        ),
    };
    let is_needed = |finding: &Finding| {
        matches!(finding, Finding::LocalInput(owner, _) if leaving.contains(owner))
            && !planted(Bug::ForgetNeededOwners)
    };
    let loses_input = ballot.findings().any(|(_, finding)| is_needed(finding));
    let is_tied = ballot.findings().any(|(_, finding)| *finding == Finding::Tied);
    let strike = Strike { leaving, unable: unable.into_keys().collect(), is_tied };
    Some(if strike.leaves_margin(snapshot) && !loses_input {
        Protect::Strike(strike)
    } else {
        Protect::Spoil(cause)
    })
}

/// Home's nodes that cannot take other nodes' images.
pub(super) fn unable_at_home<'a>(ballot: &'a Ballot) -> impl Iterator<Item = NodeId> + 'a {
    ballot.findings().filter_map(|(domain, finding)| match *finding {
        Finding::Unable(node, _) | Finding::Unwritable(node, _)
            if domain == DomainId::HOME && node.domain() == domain =>
        {
            Some(node)
        }
        _ => None,
    })
}

/// Comes before the loss of nodes that only hold others' images. A lost owner cannot say whether its ranks needed
/// a file of its disk, so it takes the snapshot along.
pub(super) fn strike_lost(job: &Job, lost: &[NodeId]) -> Option<Protect> {
    let snapshot = job.unsafe_snapshot().filter(|_| !lost.is_empty())?;
    let unable = BTreeSet::from_iter(snapshot.holders().filter(|node| lost.contains(node)));
    let has_owner = snapshot.sets.iter().any(|set| unable.contains(&set.owner));
    let strike = Strike { unable, ..Strike::default() };
    (!strike.unable.is_empty() && !has_owner && strike.leaves_margin(snapshot))
        .then_some(Protect::Strike(strike))
}
