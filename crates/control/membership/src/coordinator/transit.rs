//! The leader's part in a long move: its snapshot, its spares, and the notices that come meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{DomainId, NodeId};

use super::ClusterView;
use crate::{Attempt, Event, ImageSet, Job, NodeEntry, NodeInfo};

/// After this many snapshots have failed, a move copies its ranks directly. The cause may be a rank that stays.
const SNAPSHOTS_MAX: u8 = 2;

/// How long a notice waits for a move, which may be about to end. The shortest notice is 30 s.
const NOTICE_WAIT_MAX: Duration = Duration::from_secs(8);

/// The job's nodes that have drained themselves.
#[derive(Debug, Default)]
pub(super) struct Notices {
    /// The nodes that a move has given way to. Once is enough, since their ranks may be unable to leave.
    heeded: BTreeSet<NodeId>,
    since: Option<Duration>,
}

/// Whether the attempt, once it is staged, should go by a snapshot.
pub(super) fn wants_snapshot(job: &Job) -> bool {
    let wants = |at: &Attempt| {
        at.resize.by_snapshot && !at.moves().is_empty() && at.transit.tries < SNAPSHOTS_MAX
    };
    // The images of a cloud with one or two nodes go home, and waiting for that would take as long as the move.
    let crosses = |set: &ImageSet| set.nodes().any(|node| node.domain() != set.owner.domain());
    let is_in_the_way = job.unsafe_snapshot().is_some_and(|it| it.sets.iter().any(crosses));
    job.takes_snapshots() && !is_in_the_way && job.undecided().is_some_and(wants)
}

/// Gives the ranks of each target that is `gone` to the node of its domain that would have the fewest for each
/// core. They stay together, since they may share memory. Nothing, if no target is gone or a domain has no node.
pub(super) fn redirection<'a>(
    job: &Job,
    gone: &BTreeSet<NodeId>,
    usable: impl Fn(DomainId) -> Vec<&'a NodeInfo>,
) -> Option<Event> {
    let targets = job.moves_by(job.transit()?).iter().map(|&(_, target)| target);
    let targets = BTreeSet::from_iter(targets.filter(|target| gone.contains(target)));
    targets.first()?;
    let mut loads = BTreeMap::<NodeId, u64>::new();
    for seat in job.map().apply(&job.attempt()?.resize.change).ok()?.seats() {
        *loads.entry(seat.node).or_default() += 1;
    }
    let mut spares = Vec::new();
    for targets in Vec::from_iter(targets).chunk_by(|a, b| a.domain() == b.domain()) {
        let mut nodes = usable(targets[0].domain());
        nodes.retain(|node| !gone.contains(&node.id));
        for &target in targets {
            let ranks = loads[&target];
            let crowding = |node: &&NodeInfo| {
                (loads.get(&node.id).unwrap_or(&0) + ranks) * 1024 / u64::from(node.cores.max(1))
            };
            let spare = nodes.iter().copied().min_by_key(crowding)?;
            *loads.entry(spare.id).or_default() += ranks;
            spares.push((target, NodeEntry::from(spare)));
        }
    }
    Some(Event::Redirect(spares))
}

/// Names the targets' agents that have restarted, so that they may restore their ranks.
pub(super) fn renaming<'a>(
    job: &Job,
    live: impl Fn(NodeId) -> Option<&'a NodeInfo>,
) -> Option<Event> {
    let targets = BTreeSet::from_iter(job.moves_by(job.transit()?).iter().map(|&(_, node)| node));
    let agents = &job.attempt()?.agents;
    let restarted = targets
        .into_iter()
        .filter_map(live)
        .filter(|it| agents.get(&it.id) < Some(&it.incarnation));
    let restarted = Vec::from_iter(restarted.map(|node| (node.id, NodeEntry::from(node))));
    (!restarted.is_empty()).then_some(Event::Redirect(restarted))
}

impl ClusterView {
    pub(super) fn warned_hosts(&self, job: &Job) -> BTreeSet<NodeId> {
        let drained = self.domains.self_drained(self.clock.now());
        drained.filter(|node| job.hosts().contains(node)).collect()
    }

    /// Takes a move off the targets that are lost, or have had notice.
    pub(super) fn redirect(&self, job: &Job, lost: &[NodeId]) -> Option<Event> {
        let takes_free_nodes = job.transit().and(job.undecided())?.resize.takes_free_nodes;
        let mut gone = self.warned_hosts(job);
        gone.extend(lost);
        redirection(job, &gone, |domain| {
            let uses = self.node_uses();
            let mut free = self.open_nodes(domain);
            free.retain(|node| takes_free_nodes && !uses.contains_key(&node.id));
            [self.usable_with_spares(job, domain, gone.len()), free].concat()
        })
        .or_else(|| renaming(job, |node| self.domains.node(node, self.clock.now())))
    }

    /// The hosts whose notice has waited for a move long enough.
    fn overdue_notices(&self, job: &Job, notices: &mut Notices) -> Option<BTreeSet<NodeId>> {
        let (warned, now) = (self.warned_hosts(job), self.clock.now());
        notices.heeded.retain(|node| warned.contains(node));
        notices.since = warned.first().and(job.attempt()).map(|_| notices.since.unwrap_or(now));
        (self.clock.watched(notices.since?) > NOTICE_WAIT_MAX).then_some(warned)
    }

    /// The hosts with overdue notices that can be given up as if they were lost, which undoes no work and costs no
    /// level its last copy.
    pub(super) fn expendable(
        &self,
        job: &Job,
        lost: &[NodeId],
        notices: &mut Notices,
    ) -> Vec<NodeId> {
        let snapshot = job.transit().and_then(|id| job.snapshot(id));
        let can_spare = |warned: &BTreeSet<NodeId>| {
            let gone = BTreeSet::from_iter(warned.iter().chain(lost).copied());
            snapshot.is_some_and(|it| {
                it.survives(|node| gone.contains(&node))
                    && !it.needed_owners().any(|at| warned.contains(&at))
            }) && warned.is_subset(&job.dispensable(&gone))
                && (job.rollback().is_some() || job.transit_outlives(warned))
        };
        let warned = self.overdue_notices(job, notices).filter(can_spare);
        warned.into_iter().flatten().filter(|node| !lost.contains(node)).collect()
    }

    /// Whether a node's ranks have waited long enough for their turn to leave.
    pub(super) fn is_notice_waiting(&self, job: &Job, notices: &mut Notices) -> bool {
        self.overdue_notices(job, notices).is_some_and(|it| !it.is_disjoint(&job.occupied_hosts()))
    }

    /// Aborts a resize, in whichever phase, that is in the way of a notice which cannot be spared.
    /// A drain is never aborted, since its nodes' notices began sooner.
    pub(super) fn give_way(&self, job: &Job, notices: &mut Notices) -> Option<Event> {
        let attempt = job.undecided().filter(|it| it.spawn.is_none() && !it.resize.is_drain)?;
        let warned = self.overdue_notices(job, notices)?;
        let news = Some(&warned - &notices.heeded).filter(|news| !news.is_empty())?;
        let planned = job.map().apply(&attempt.resize.change).ok()?;
        let staying = planned.seats().iter().map(|seat| seat.node);
        let node =
            staying.chain(self.slow_sources(job, attempt, &warned)).find(|at| news.contains(at))?;
        notices.heeded.extend(news);
        Some(Event::Abort(format!(
            "{} asked to be drained{}",
            job.node_name(node),
            Attempt::INTERRUPTED
        )))
    }

    /// The nodes whose ranks a move sends across a link, though a drain could leave them in their domain.
    fn slow_sources(&self, job: &Job, attempt: &Attempt, warned: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let release = &attempt.resize.release;
        let is_drain = !release.is_empty() && release.iter().all(|node| warned.contains(node));
        let mut roomy = job.domains();
        roomy.retain(|&domain| {
            let has_open_host =
                self.open_nodes(domain).iter().any(|it| job.hosts().contains(&it.id));
            !is_drain && (has_open_host || !self.usable_with_spares(job, domain, 1).is_empty())
        });
        let source = |&(member, target): &(_, NodeId)| {
            let source = job.seat(member)?.node;
            (source.domain() != target.domain() && roomy.contains(&source.domain()))
                .then_some(source)
        };
        attempt.moves().iter().filter_map(source).collect()
    }
}
