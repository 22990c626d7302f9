//! When a job rolls back, to which snapshot, and where the lost ranks go.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use causeway_wire::{DomainId, MemberId, NodeId, Seat};

use super::Coordinator;
use super::ballot::Ballot;
use super::decide::clip;
use crate::planted::{Bug, planted};
use crate::{
    Cause, Exit, Finding, Job, NodeEntry, NodeInfo, Protect, RollbackPlan, RollbackStep, Token,
};

/// A snapshot from which some node has failed this often to restart a rank is given up.
const FAILURES_MAX: u32 = 3;

/// The most nodes that a cause spells out.
const NODES_NAMED_MAX: usize = 4;

/// What has gone wrong.
#[derive(Default)]
pub(super) struct Loss {
    pub lost: BTreeSet<NodeId>,
    /// The node that could not do its part in the rollback in progress.
    pub failed: Option<NodeId>,
    /// Whether the snapshot of that rollback is of no more use.
    pub is_spent: bool,
    pub cause: String,
    pub token: Option<Token>,
}

/// The step that the votes call for.
pub(super) fn next_of_rollback(job: &Job, ballot: &Ballot) -> Option<Protect> {
    let is_clear = |blocker: Finding| ballot.is_clear(|finding| *finding == blocker);
    match job.rollback()?.step {
        RollbackStep::Stopping
            if is_clear(Finding::Residue) || planted(Bug::UndoBesideOldRanks) =>
        {
            Some(Protect::Stopped)
        }
        RollbackStep::Restoring if is_clear(Finding::Unrestored) => Some(Protect::Resume),
        _ => None,
    }
}

/// What a rollback could mend, of the lost nodes and the reported deaths. A rank that crashed or was
/// killed alone is no such thing.
pub(super) fn loss(
    job: &Job,
    ballot: &Ballot,
    lost: &[NodeId],
    deaths: &[(MemberId, Cause)],
) -> Option<Loss> {
    if job.snapshots().is_empty() || deaths.iter().any(|at| at.1 != Cause::Exited(Exit::Vanished)) {
        return None;
    }
    let mut loss = Loss { lost: lost.iter().copied().collect(), ..Loss::default() };
    let has_lost_ranks = job.map().seats().iter().any(|seat| loss.lost.contains(&seat.node));
    if has_lost_ranks || (job.rollback().is_some() && !lost.is_empty()) {
        loss.cause = format!("{} stopped answering", list(job, &loss.lost));
    } else if !deaths.is_empty() {
        let nodes = deaths.iter().filter_map(|&(member, _)| Some(job.seat(member)?.node));
        loss.cause = format!("{} restarted without the job's ranks", list(job, &nodes.collect()));
    } else {
        let rollback = job.rollback()?;
        let (node, lacks_image, reason) =
            ballot.findings().find_map(|(domain, finding)| match finding {
                Finding::Unrestorable { node, lacks_image, reason } if node.domain() == domain => {
                    Some((*node, *lacks_image, reason))
                }
                _ => None,
            })?;
        loss.is_spent = lacks_image || rollback.tries + 1 >= FAILURES_MAX;
        (loss.failed, loss.cause) = (Some(node), clip(reason));
    }
    Some(loss)
}

fn list(job: &Job, nodes: &BTreeSet<NodeId>) -> String {
    let mut names: Vec<_> = nodes.iter().map(|&node| job.node_name(node)).collect();
    names.sort_unstable();
    match names.len().checked_sub(NODES_NAMED_MAX) {
        None | Some(0) => names.join(" and "),
        Some(more) => format!("{} and {more} more nodes", names[..NODES_NAMED_MAX].join(", ")),
    }
}

/// Gives each displaced rank the node with the fewest of the job's ranks for each core: one of its own
/// domain, or else of home. The ranks of a lost domain thus stay together.
pub(super) fn plan<'a>(
    job: &Job,
    loss: Loss,
    usable: impl Fn(DomainId) -> Vec<&'a NodeInfo>,
) -> Result<RollbackPlan, String> {
    let Loss { lost, failed, is_spent, cause, token } = loss;
    let rollback = job.rollback();
    let spent = rollback.filter(|_| is_spent).map(|rollback| rollback.snapshot);
    let mut snapshots = job.snapshots().iter().rev().filter(|at| Some(at.id) != spent);
    let snapshot = snapshots.find(|snapshot| snapshot.survives(|node| lost.contains(&node)));
    let snapshot =
        snapshot.ok_or_else(|| format!("{cause}, and no snapshot is left to go back to"))?.id;

    let is_displaced = |seat: &&Seat| {
        let is_newcomer = rollback.is_some_and(|at| at.displaced.contains(&seat.member));
        lost.contains(&seat.node) || (is_newcomer && failed == Some(seat.node))
    };
    let (displaced, staying): (Vec<&Seat>, Vec<&Seat>) =
        job.map().seats().iter().partition(is_displaced);
    let mut loads: BTreeMap<NodeId, u64> = BTreeMap::new();
    staying.iter().for_each(|seat| *loads.entry(seat.node).or_default() += 1);
    let has_failed =
        |node| failed == Some(node) || rollback.is_some_and(|at| at.failed.contains(&node));
    // The best node has the greatest key. Cores are counted in 1,024ths.
    let key = |node: &NodeInfo, load: u64, at: usize| {
        Reverse((has_failed(node.id), (load + 1) * 1024 / u64::from(node.cores.max(1)), at))
    };

    let candidates =
        |domain| Vec::from_iter(usable(domain).into_iter().filter(|at| !lost.contains(&at.id)));
    let mut bound_for: BTreeMap<DomainId, Vec<&Seat>> = BTreeMap::new();
    displaced
        .into_iter()
        .for_each(|seat| bound_for.entry(seat.node.domain()).or_default().push(seat));
    let (mut moves, mut targets) = (Vec::new(), BTreeMap::new());
    for (domain, seats) in bound_for {
        let nodes = Some(candidates(domain)).filter(|nodes| !nodes.is_empty());
        let nodes = nodes.unwrap_or_else(|| candidates(DomainId::HOME));
        let load = |node: &NodeInfo| loads.get(&node.id).copied().unwrap_or(0);
        let mut best: BinaryHeap<_> =
            nodes.iter().enumerate().map(|(at, node)| key(node, load(node), at)).collect();
        let mut places = Vec::new();
        for _ in &seats {
            let Reverse((.., at)) =
                best.pop().ok_or_else(|| format!("{cause}, and no node is left for the ranks"))?;
            let load = loads.entry(nodes[at].id).or_default();
            *load += 1;
            best.push(key(nodes[at], *load, at));
            places.push(at);
        }
        // Neighbours in rank order share nodes.
        places.sort_unstable();
        for (seat, node) in seats.iter().zip(places.into_iter().map(|at| nodes[at])) {
            moves.push((seat.member, node.id));
            targets.entry(node.id).or_insert_with(|| NodeEntry::from(node));
        }
    }
    let (lost, targets) = (lost.into_iter().collect(), targets.into_values().collect());
    Ok(RollbackPlan { snapshot, lost, failed, moves, targets, cause, token })
}

impl Coordinator {
    pub(super) fn plan_rollback(&self, job: &Job, loss: Loss) -> Result<RollbackPlan, String> {
        plan(job, loss, |domain| self.usable(job, domain).collect())
    }
}
