//! When a job rolls back, to which snapshot, and where the lost ranks go.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use causeway_wire::{DomainId, MemberId, NodeId, Seat, SnapshotId};

use super::ClusterView;
use super::ballot::Ballot;
use super::decide::clip;
use crate::ending::SIGTERM;
use crate::planted::{Bug, planted};
use crate::{
    Attempt, Blame, Cause, Exit, Finding, Incarnation, Job, NodeEntry, NodeInfo, Protect, Rollback,
    RollbackPlan, RollbackStep, Snapshot, Token,
};

/// A snapshot is given up once this many of its holders have had a whole image and could not restart its rank.
/// One node fails this often only when all others have failed too.
const FAILURES_MAX: usize = 3;
/// However many nodes are left to try, a job is shelved after this many failures in a row.
const TRIES_MAX: u32 = 64;

/// The most nodes that a cause spells out.
const NODES_NAMED_MAX: usize = 4;

/// What has gone wrong.
#[derive(Clone, Default)]
pub(super) struct Incident {
    pub lost: BTreeSet<NodeId>,
    /// See [`RollbackPlan::drained`].
    pub drained: Vec<NodeId>,
    /// The node that could not do its part in the rollback in progress.
    pub failed: Option<NodeId>,
    pub prospect: Prospect,
    pub cause: String,
    pub token: Option<Token>,
}

/// What a failure means for the snapshot of the rollback in progress.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Prospect {
    #[default]
    Good,
    /// The snapshot's images are of no use, so an older one must do.
    Spent,
    /// Nothing speaks against the snapshot, but no node can take it.
    NoTaker,
}

impl Incident {
    /// Notes which of its nodes still answer, and have only `drained` themselves. If all have, that is the cause.
    pub fn with_notice(mut self, job: &Job, drained: &[NodeId]) -> Self {
        self.drained.extend(drained.iter().filter(|_| !planted(Bug::ShelveOnFreedHolders)));
        if !drained.is_empty() && self.lost.iter().all(|node| drained.contains(node)) {
            self.cause = format!("{} asked to be drained during a move", list(job, &self.lost));
        }
        self
    }
}

/// Why there is no plan, with the cause of the loss.
#[derive(Debug, thiserror::Error)]
pub(super) enum Impasse {
    #[error("{0}, and no snapshot is left to go back to")]
    NoSnapshot(String),
    #[error("{0}, and no node is left for the ranks")]
    NoNode(String),
    #[error("{0}, and no other node can take the rank")]
    AllFailed(String),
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
        RollbackStep::Restoring if is_clear(Finding::Unrestored) || planted(Bug::ResumeTooSoon) => {
            Some(Protect::Resume)
        }
        _ => None,
    }
}

/// What a rollback could mend, of the lost nodes and the reported deaths. A rank that crashed or was
/// killed alone is no such thing, but one whose node may be shutting down is mended along with a loss.
pub(super) fn loss(
    job: &Job,
    ballot: &Ballot,
    lost: &[NodeId],
    deaths: &[(MemberId, Cause)],
) -> Option<Incident> {
    let went_with_node = |(member, cause): &(MemberId, Cause)| {
        let is_lost = job.seat_or_joiners(*member).is_some_and(|seat| lost.contains(&seat.node));
        *cause == Cause::Exited(Exit::Vanished) || (is_lost && cause.is_external())
    };
    let can_mend = |death| went_with_node(death) || is_stray_sigterm(job, &death.1);
    if job.snapshots().is_empty() || !deaths.iter().all(can_mend) {
        return None;
    }
    let mut loss = Incident { lost: lost.iter().copied().collect(), ..Incident::default() };
    if needs_rollback(job, &loss.lost) {
        loss.cause = format!("{} stopped answering", list(job, &loss.lost));
    } else if deaths.iter().any(went_with_node) {
        let vanished = deaths.iter().filter(|death| went_with_node(death));
        let nodes = vanished.filter_map(|&(member, _)| Some(job.seat_or_joiners(member)?.node));
        loss.cause = format!("{} restarted without the job's ranks", list(job, &nodes.collect()));
    } else {
        let rollback = job.rollback()?;
        let (node, blame, reason) =
            ballot.findings().find_map(|(domain, finding)| match finding {
                Finding::Unrestorable { node, blame, reason } if node.domain() == domain => {
                    Some((*node, *blame, reason))
                }
                _ => None,
            })?;
        loss.prospect = prospect(job, rollback, node, blame);
        (loss.failed, loss.cause) = ((blame != Blame::Neither).then_some(node), clip(reason));
    }
    Some(loss)
}

/// A node's own failure never counts against a snapshot.
fn prospect(job: &Job, rollback: &Rollback, node: NodeId, blame: Blame) -> Prospect {
    let failures = rollback.failed.iter().rev().take(rollback.tries as usize).chain([&node]);
    let is_last_try = rollback.tries >= TRIES_MAX
        || failures.clone().filter(|&&at| at == node).count() >= FAILURES_MAX;
    let holders = job.snapshot(rollback.snapshot).into_iter().flat_map(Snapshot::holders);
    let failed_holders = &BTreeSet::from_iter(holders) & &failures.copied().collect();
    match blame {
        Blame::Image => Prospect::Spent,
        Blame::Node if planted(Bug::BlameSnapshotForNode) => Prospect::Spent,
        Blame::Either if is_last_try || failed_holders.len() >= FAILURES_MAX => Prospect::Spent,
        Blame::Node if is_last_try => Prospect::NoTaker,
        _ => Prospect::Good,
    }
}

/// Whether the job cannot simply go on without these hosts. The loss of any aborts a spawn, and that
/// ends most programs. A leaver may have output or writes that are not home yet.
pub(super) fn needs_rollback(job: &Job, lost: &BTreeSet<NodeId>) -> bool {
    let mut seats = job.map().seats().iter().chain(job.leavers().map(|leaver| &leaver.seat));
    let is_busy = job.rollback().is_some() || !job.joiners().is_empty();
    seats.any(|seat| lost.contains(&seat.node)) || (is_busy && !lost.is_empty())
}

/// Whether these deaths may be the first sign that their nodes are shutting down, as a reclaimed spot
/// instance does: each came from a `SIGTERM` that was not sent through the job.
pub(super) fn may_be_shutdown(job: &Job, deaths: &[(MemberId, Cause)]) -> bool {
    job.newest_snapshot().is_some()
        && !deaths.is_empty()
        && deaths.iter().all(|(_, cause)| is_stray_sigterm(job, cause))
}

fn is_stray_sigterm(job: &Job, cause: &Cause) -> bool {
    *cause == Cause::Exited(Exit::Signal(SIGTERM)) && !job.was_sent_sigterm()
}

fn list(job: &Job, nodes: &BTreeSet<NodeId>) -> String {
    let mut names: Vec<_> = nodes.iter().map(|&node| job.node_name(node)).collect();
    names.sort_unstable();
    match names.len().checked_sub(NODES_NAMED_MAX) {
        None | Some(0) => names.join(" and "),
        Some(more) => format!("{} and {more} more nodes", names[..NODES_NAMED_MAX].join(", ")),
    }
}

/// The newest that is whole without the `lost` nodes. One in memory must do without restarted agents too. It may still
/// prove to be gone, so for its sake the job gives up no node that its last safe snapshot needs.
fn choose_snapshot<'a, 'n>(
    job: &'a Job,
    lost: &BTreeSet<NodeId>,
    spent: Option<SnapshotId>,
    usable: impl Fn(DomainId) -> Vec<&'n NodeInfo>,
) -> Option<&'a Snapshot> {
    let newest_first = || job.snapshots().iter().rev().filter(|it| Some(it.id) != spent);
    let safe = newest_first().find(|it| it.is_safe() && it.survives(|node| lost.contains(&node)));
    if safe.is_none() && job.safe_snapshot().is_some() && !planted(Bug::GiveSafeUpForMemory) {
        return None;
    }
    let is_whole = |snapshot: &&Snapshot| {
        let nodes = job.domains().into_iter().flat_map(&usable);
        let lives = BTreeMap::from_iter(nodes.map(|it| (it.id, it.incarnation)));
        let restarted = snapshot
            .sets
            .iter()
            .filter(|set| lives.get(&set.owner).is_some_and(|&it| it != set.incarnation));
        let restarted = BTreeSet::from_iter(restarted.map(|set| set.owner));
        snapshot.survives(|node| lost.contains(&node) || restarted.contains(&node))
    };
    newest_first().take_while(|it| !it.is_safe()).find(is_whole).or(safe)
}

/// Gives each displaced rank the node with the fewest of the job's ranks for each core: one of its own
/// domain, or else of home, or else of another cloud. The ranks of a lost domain thus stay together.
/// A node that fails gives up its newcomers at once, and its own ranks when it fails again.
/// With an older snapshot it gets another try at the images that it made itself.
pub(super) fn plan<'a>(
    job: &Job,
    loss: Incident,
    usable: impl Fn(DomainId) -> Vec<&'a NodeInfo>,
) -> Result<RollbackPlan, Impasse> {
    let Incident { lost, drained, failed, prospect, cause, token } = loss;
    if prospect == Prospect::NoTaker {
        return Err(Impasse::AllFailed(cause));
    }
    let rollback = job.rollback();
    let spent = rollback.filter(|_| prospect == Prospect::Spent).map(|rollback| rollback.snapshot);
    let snapshot = choose_snapshot(job, &lost, spent, &usable);
    let snapshot = snapshot.ok_or_else(|| Impasse::NoSnapshot(cause.clone()))?;

    let job = &*job.before_rollback(snapshot.id, &lost);
    // The node of ranks that have finished may have been released, or lost.
    let occupied = job.occupied_hosts();
    let is_displaced = |seat: &Seat| {
        let must_leave =
            |at: &Rollback| at.displaced.contains(&seat.member) || at.failed.contains(&seat.node);
        let has_failed = failed == Some(seat.node) && rollback.is_some_and(must_leave);
        lost.contains(&seat.node) || !occupied.contains(&seat.node) || has_failed
    };
    let mut seating = Seating {
        loads: BTreeMap::new(),
        proven: BTreeSet::new(),
        failed: rollback.iter().flat_map(|at| &at.failed).copied().chain(failed).collect(),
    };
    if !seating.failed.is_empty() {
        seating.proven = snapshot.holders().collect();
    }

    let candidates =
        |domain| Vec::from_iter(usable(domain).into_iter().filter(|at| !lost.contains(&at.id)));
    let (mut moves, mut targets) = (BTreeMap::new(), BTreeMap::new());
    let mut seats = job.seats_of(snapshot);
    // A move's own snapshot has checked that it parts no tied ranks.
    let leaders = leaders(snapshot, if job.transit() == Some(snapshot.id) { &[] } else { &seats });
    // Tied ranks follow their leader in all that comes below, from wherever they are now.
    let leader = |seat: &Seat| *leaders.get(&seat.member).unwrap_or(seat);
    let is_displaced = |seat: &&Seat| is_displaced(&leader(seat));
    for seat in seats.iter_mut().filter(|seat| leader(seat).node != seat.node) {
        seat.node = leader(seat).node;
        moves.insert(seat.member, seat.node);
    }
    if let Some(rollback) = rollback.filter(|rollback| rollback.snapshot != snapshot.id) {
        let nodes = job.domains().into_iter().flat_map(candidates);
        let makers = makers(snapshot, nodes.filter(|node| seating.failed.contains(&node.id)));
        seats.retain(|seat| {
            let is_adrift =
                rollback.displaced.contains(&leader(seat).member) || is_displaced(&seat);
            let Some(&maker) = makers.get(&seat.member).filter(|_| is_adrift) else { return true };
            moves.extend((seat.node != maker.id).then_some((seat.member, maker.id)));
            targets.entry(maker.id).or_insert_with(|| NodeEntry::from(maker));
            *seating.loads.entry(maker.id).or_default() += 1;
            false
        });
    }
    // A node that was lost as finished, and is back, no longer knows which temporary names to undo.
    seating
        .failed
        .extend(job.map().seats().iter().map(|at| at.node).filter(|at| !occupied.contains(at)));
    let (mut displaced, staying): (Vec<&Seat>, Vec<&Seat>) = seats.iter().partition(is_displaced);
    staying.iter().for_each(|seat| *seating.loads.entry(seat.node).or_default() += 1);
    let successors = seating.successors(&displaced, candidates);
    for seat in displaced.extract_if(.., |seat| successors.contains_key(&seat.node)) {
        let node = successors[&seat.node];
        moves.insert(seat.member, node.id);
        targets.entry(node.id).or_insert_with(|| NodeEntry::from(node));
        *seating.loads.entry(node.id).or_default() += 1;
    }
    let mut groups: BTreeMap<DomainId, Vec<Vec<MemberId>>> = BTreeMap::new();
    let mut positions = BTreeMap::new();
    for seat in displaced {
        let groups = groups.entry(seat.node.domain()).or_default();
        match *positions.entry(seat.node).or_insert(groups.len()) {
            at if snapshot.is_tied && at < groups.len() => groups[at].push(seat.member),
            _ => groups.push(vec![seat.member]),
        }
    }

    for (domain, groups) in groups {
        let domains = [domain, DomainId::HOME].into_iter().chain(job.domains());
        let choices = domains.map(candidates).filter(|nodes| !nodes.is_empty());
        let nodes = choices.min_by_key(|all| all.iter().all(|at| seating.failed.contains(&at.id)));
        let nodes = nodes.ok_or_else(|| Impasse::NoNode(cause.clone()))?;
        for (members, node) in groups.iter().zip(seating.place(&groups, &nodes)) {
            moves.extend(members.iter().map(|&member| (member, node.id)));
            targets.entry(node.id).or_insert_with(|| NodeEntry::from(node));
        }
    }
    let moves = moves.into_iter().collect();
    let (lost, targets) = (lost.into_iter().collect(), targets.into_values().collect());
    Ok(RollbackPlan { snapshot: snapshot.id, lost, failed, moves, targets, cause, token, drained })
}

/// Completes the plan's targets with the agents that its snapshot does not know. One that is cut off is taken
/// to be in its last life: with none named, the whole rollback would have to begin again. Gives the nodes that have none.
pub(super) fn name_restorers(
    job: &Job,
    plan: &mut RollbackPlan,
    life: impl Fn(NodeId) -> Option<Incarnation>,
) -> BTreeSet<NodeId> {
    let sets = job.snapshot(plan.snapshot).into_iter().flat_map(|snapshot| snapshot.sets.iter());
    let owners = sets.map(|set| (set.owner, set.incarnation));
    let known =
        BTreeMap::from_iter(owners.chain(plan.targets.iter().map(|it| (it.id, it.incarnation))));
    let seated = job.map().seats().iter().map(|seat| seat.node);
    let moves = job.attempt().into_iter().flat_map(Attempt::moves).chain(&plan.moves);
    let mut nodes = &BTreeSet::from_iter(seated.chain(moves.map(|&(_, node)| node))) & job.hosts();
    plan.lost.iter().for_each(|node| _ = nodes.remove(node));
    let entry = |id| Some(NodeEntry { id, name: job.node_name(id).into(), incarnation: life(id)? });
    let entries = nodes.iter().copied().filter_map(entry);
    plan.targets.extend(entries.filter(|it| known.get(&it.id) != Some(&it.incarnation)));
    nodes.retain(|&node| life(node).is_none() && !known.contains_key(&node));
    nodes
}

/// For each member that must be restored with others, the seat of one of those. A move may have parted them since they
/// stopped sharing. The leader is one that has stayed where the images were made, if any has.
fn leaders(snapshot: &Snapshot, seats: &[Seat]) -> BTreeMap<MemberId, Seat> {
    let seat = |member: &MemberId| {
        seats.binary_search_by_key(member, |seat| seat.member).ok().map(|at| seats[at])
    };
    let mut leaders = BTreeMap::new();
    for set in snapshot.sets.iter().filter(|_| snapshot.is_tied) {
        let leader = set.members.iter().filter_map(seat).min_by_key(|seat| seat.node != set.owner);
        leaders.extend(set.members.iter().filter_map(|&member| Some((member, leader?))));
    }
    leaders
}

/// The node on which each member's image was made, if that is one of `nodes`.
fn makers<'a>(
    snapshot: &Snapshot,
    nodes: impl Iterator<Item = &'a NodeInfo>,
) -> BTreeMap<MemberId, &'a NodeInfo> {
    let members = |node: &'a NodeInfo| {
        let sets = snapshot.sets.owned_by(node.id).into_iter();
        sets.flat_map(|set| &set.members).map(move |&member| (member, node))
    };
    nodes.flat_map(members).collect()
}

/// How many of the job's ranks each node has so far.
struct Seating {
    loads: BTreeMap<NodeId, u64>,
    /// These could not restore a rank, or may not be able to, and are the last resort.
    failed: BTreeSet<NodeId>,
    /// Once one has failed, these come first, since they have shown that they can keep images.
    proven: BTreeSet<NodeId>,
}

impl Seating {
    /// An empty node of its domain to take all the ranks of each node that they must leave, the fullest first. A node that
    /// has fewer ranks than others may be slow, or have heavy ones, so it should get none that an empty node can take.
    /// With more empty nodes than that, or after a failure, the ranks are placed one by one.
    fn successors<'a>(
        &self,
        displaced: &[&Seat],
        candidates: impl Fn(DomainId) -> Vec<&'a NodeInfo>,
    ) -> BTreeMap<NodeId, &'a NodeInfo> {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        displaced.iter().for_each(|seat| *counts.entry(seat.node).or_default() += 1);
        let mut sources = Vec::from_iter(counts.keys().copied().filter(|_| self.failed.is_empty()));
        sources.sort_by_key(|node| (node.domain(), Reverse(counts[node])));
        let mut successors = BTreeMap::new();
        for sources in sources.chunk_by(|a, b| a.domain() == b.domain()) {
            let mut empty = candidates(sources[0].domain());
            let cores_max = empty.iter().map(|node| node.cores).max();
            empty.retain(|node| !self.loads.contains_key(&node.id));
            if empty.len() <= sources.len() {
                empty.retain(|node| Some(node.cores) == cores_max);
                successors.extend(sources.iter().copied().zip(empty));
            }
        }
        successors
    }

    /// A node for each group of members, out of `nodes`, which is not empty.
    fn place<'a>(&mut self, groups: &[Vec<MemberId>], nodes: &[&'a NodeInfo]) -> Vec<&'a NodeInfo> {
        let mut best: BinaryHeap<_> = (0..nodes.len()).map(|at| self.key(nodes, at)).collect();
        let mut places = Vec::new();
        for group in groups {
            let Reverse((.., at)) = best.pop().expect("each node that is taken is put back");
            *self.loads.entry(nodes[at].id).or_default() += group.len() as u64;
            best.push(self.key(nodes, at));
            places.push(at);
        }
        if groups.iter().all(|group| group.len() == 1) {
            // Neighbours in rank order share nodes.
            places.sort_unstable();
        }
        places.into_iter().map(|at| nodes[at]).collect()
    }

    /// The best node has the greatest. Ranks for each core are counted in 1,024ths.
    fn key(&self, nodes: &[&NodeInfo], at: usize) -> Reverse<(bool, bool, u64, usize)> {
        let (node, load) = (nodes[at], self.loads.get(&nodes[at].id).copied().unwrap_or(0));
        Reverse((
            self.failed.contains(&node.id),
            !self.proven.contains(&node.id),
            (load + 1) * 1024 / u64::from(node.cores.max(1)),
            at,
        ))
    }
}

impl ClusterView {
    /// Gives no answer yet if the ranks' only hope is a host that is not heard now. It may be cut off, or this
    /// leader may be new. Otherwise it will soon be lost.
    pub(super) fn plan_rollback(
        &self,
        job: &Job,
        loss: Incident,
    ) -> Option<Result<RollbackPlan, String>> {
        // The plan names agents, which a new leader has yet to hear of.
        let is_known = |at| {
            self.domains.is_live(at, self.clock.now()) || self.domains.is_cut_off(at, &self.clock)
        };
        if !job.domains().into_iter().all(is_known) {
            return None;
        }
        let mut survivors = job.hosts().difference(&loss.lost);
        let is_any_unheard =
            survivors.any(|&node| self.domains.node(node, self.clock.now()).is_none());
        let (seated, gone) = (job.occupied_hosts(), loss.lost.iter().chain(&loss.failed));
        let usable = |domain| {
            let gone = gone.clone().filter(|node| node.domain() == domain && seated.contains(node));
            self.usable_with_spares(job, domain, gone.count())
        };
        let plan = match plan(job, loss.clone(), usable) {
            Err(Impasse::NoNode(_)) if is_any_unheard => return None,
            Err(Impasse::NoNode(_)) => plan(job, loss, |domain| self.occupied(job, domain)),
            plan => plan,
        };
        let mut plan = match plan {
            Ok(plan) => plan,
            Err(impasse) => return Some(Err(impasse.to_string())),
        };
        let unnamed = name_restorers(job, &mut plan, |node| {
            let live = self.domains.node(node, self.clock.now());
            live.map(|it| it.incarnation).or_else(|| self.domains.last_life(node))
        });
        // No rollback ends during a cut. But the user may be giving up one domain after another.
        let is_cut_off = |node: &NodeId| self.domains.is_cut_off(node.domain(), &self.clock);
        (plan.token.is_some() || !unnamed.iter().any(is_cut_off)).then_some(Ok(plan))
    }

    /// The nodes of a domain that answer and run the job's ranks. Drained or not, none has been called free.
    fn occupied(&self, job: &Job, domain: DomainId) -> Vec<&NodeInfo> {
        let seated = job.occupied_hosts();
        let mut nodes = self.domains.nodes(domain, self.clock.now());
        nodes.retain(|node| seated.contains(&node.id));
        nodes
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{ProgramId, WorldId};

    use super::*;

    #[test]
    fn a_spare_succeeds_the_fullest_lost_node_unless_it_is_smaller_than_the_others() {
        let id = |name| NodeId::new(DomainId(1), name);
        let node = |name, cores| NodeInfo {
            id: id(name),
            name: name.into(),
            incarnation: Incarnation(1),
            cores,
            memory_bytes: 1,
            cpu_features: Vec::new(),
            is_drained: false,
            host_name: name.into(),
        };
        let seat = |(at, name)| Seat::new(MemberId(at), id(name), WorldId(0), ProgramId(0));
        let seats = Vec::from_iter((0..).zip(["light", "full", "full"]).map(seat));
        let successors = |spare_cores| {
            let nodes = [node("slow", 2), node("spare", spare_cores)];
            let (failed, proven) = Default::default();
            let seating = Seating { loads: [(id("slow"), 1)].into(), failed, proven };
            let found = seating.successors(&Vec::from_iter(&seats), |_| nodes.iter().collect());
            Vec::from_iter(found.into_iter().map(|(lost, spare)| (lost, spare.id)))
        };
        assert_eq!(successors(2), [(id("full"), id("spare"))]);
        assert_eq!(successors(1), []);
    }
}
