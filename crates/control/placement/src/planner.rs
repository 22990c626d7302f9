//! Chooses who moves where: packs the ranks at each degree of clustering, and keeps the fastest.

use std::collections::BTreeSet;
use std::time::Duration;

use causeway_wire::{DomainId, MemberId, NodeId, RankMap};

use crate::clusters::partitions;
use crate::packing::Packer;
use crate::pool::loads;
use crate::{Forecast, LinkModel, Node, Pool, Transfer, Workload};

/// The least gain for which a job is worth disturbing. Smaller ones are within the forecast's error.
pub const GAIN_MIN: f64 = 1.1;

/// How long a burst is taken to last, unless the user says.
pub const BURST_USUAL: Duration = Duration::from_secs(4 * 3600);

/// A forecast cannot tell placements this close apart, so their cost, waits for the network, bytes and rented
/// nodes decide. Nodes of one kind differ in speed by as much.
pub(crate) const SAME_SPEED: f64 = 1.05;

/// For each second of the job now. Even at four times the speed, this much is lost in the forecast's error.
const FILE_STALL_HARMLESS: f64 = 0.02;

/// What it takes to move one rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RankNeeds {
    /// The memory that it needs on its target, and what crosses once that is compressed.
    pub bytes: u64,
    pub coded_bytes: u64,
    /// Whether it may leave its node, with those that it is tied to.
    pub movable: bool,
    /// The lowest of the ranks that it must share a node with, itself included.
    pub tie: Option<usize>,
}

/// Plans for one job, in its surroundings. Ranks are positions in `map`.
pub struct ResizePlanner<'a> {
    pub pool: &'a Pool,
    pub map: &'a RankMap,
    pub links: &'a LinkModel,
    pub needs: &'a [RankNeeds],
    /// Whether a node's processor can run a rank.
    pub runs_on: &'a dyn Fn(usize, NodeId) -> bool,
    /// The memory that a node has free now, whoever uses the rest.
    pub free_bytes: &'a dyn Fn(NodeId) -> u64,
    /// How long the job will keep its new placement.
    pub burst: Duration,
}

impl ResizePlanner<'_> {
    /// The moves to the placement with the most steps over the burst, of those found on `usable`, which is in the pool's order. `None` means
    /// that memory, processors or ranks that cannot move allow no placement at all.
    pub fn plan(&self, workload: &Workload, usable: &[&Node]) -> Option<Vec<(MemberId, NodeId)>> {
        // The packer knows nothing of files, so it also tries with their users kept at home.
        let anchored = self.anchored(workload, usable);
        let anchored = anchored.as_ref().map(|needs| ResizePlanner { needs, ..*self });
        let packings = std::iter::once(self).chain(&anchored);
        let candidates: Vec<_> = (packings.flat_map(|each| each.packings(workload, usable)))
            .map(|nodes| self.moves_to(&nodes))
            .map(|moves| (self.net_gain(workload, &moves), moves))
            .collect();
        let best = candidates.iter().map(|&(gain, _)| gain).fold(0.0, f64::max);
        let fast = candidates.into_iter().filter(|&(gain, _)| gain * SAME_SPEED >= best);
        fast.map(|(_, moves)| moves).min_by_key(|moves| {
            let transfer = self.transfer(moves);
            let mut rented = BTreeSet::from_iter(self.nodes_after(moves));
            let bytes = self.forecast(workload, moves).wide_area_bytes_per_hour;
            let cents = (100.0 * self.pool.prices.per_hour(&rented, bytes)).round() as u64;
            rented.retain(|node| node.domain() != DomainId::HOME);
            (
                cents,
                self.exposure(workload, moves),
                transfer.wide_area_bytes,
                rented.len(),
                transfer.bytes,
            )
        })
    }

    /// As [`Self::plan`], but each cloud that gets ranks also keeps some of `usable` idle, unless that slows the job.
    /// `spares` says how many, for the number of a cloud's nodes that have ranks.
    pub fn plan_with_spares(
        &self,
        workload: &Workload,
        usable: &[&Node],
        spares: impl Fn(usize) -> usize,
    ) -> Option<Vec<(MemberId, NodeId)>> {
        let fastest = self.plan(workload, usable)?;
        let (before, after) = (loads(self.nodes()), loads(self.nodes_after(&fastest)));
        let mut fewer = Vec::new();
        for nodes in usable.chunk_by(|a, b| a.id.domain() == b.id.domain()) {
            let used = nodes.iter().filter(|node| after.contains_key(&node.id)).count();
            let is_home = nodes[0].id.domain() == DomainId::HOME;
            let idle = if is_home { 0 } else { spares(used).min(nodes.len() - 1) };
            let mut kept = Vec::from_iter(nodes.iter().copied().filter(|_| used > 0));
            // The nodes that the job does not need come last, and then those that it has not had.
            kept.sort_by_key(|it| (!after.contains_key(&it.id), !before.contains_key(&it.id)));
            kept.truncate(nodes.len() - idle);
            let kept = BTreeSet::from_iter(kept.iter().map(|node| node.id));
            fewer.extend(nodes.iter().copied().filter(|node| kept.contains(&node.id)));
        }
        if fewer.iter().filter(|node| after.contains_key(&node.id)).count() == after.len() {
            return Some(fastest);
        }
        let gain = self.net_gain(workload, &fastest);
        // Measured work is noisy, and may hide that a node has a rank more.
        let crowding = |moves| self.pool.crowding(self.nodes_after(moves));
        let sparing = self.plan(workload, &fewer);
        let is_as_fast = sparing.as_ref().is_some_and(|moves| {
            self.net_gain(workload, moves) >= (gain / SAME_SPEED).max(GAIN_MIN)
                && crowding(moves) <= crowding(&fastest) * SAME_SPEED
                && self.exposure(workload, moves) <= self.exposure(workload, &fastest)
        });
        if is_as_fast { sparing } else { Some(fastest) }
    }

    /// The share of its time for which the job would wait for the network, in steps that a forecast can tell apart.
    /// That is the part of a forecast which a watch knows least well, and which grows whenever the links are busy.
    fn exposure(&self, workload: &Workload, moves: &[(MemberId, NodeId)]) -> u32 {
        let pace = workload.pace(self.pool, self.links, &self.nodes_after(moves));
        (pace.network_seconds / pace.seconds.max(1e-6) / (SAME_SPEED - 1.0)) as u32
    }

    /// A node for each rank, at each degree of clustering that fits.
    fn packings(&self, workload: &Workload, usable: &[&Node]) -> Vec<Vec<NodeId>> {
        let power: f64 = usable.iter().map(|node| self.pool.power(node.id)).sum();
        let all: f64 = workload.work.iter().map(|work| work.core_seconds).sum();
        let longest = workload.work.iter().map(|work| work.seconds_min).fold(1e-6, f64::max);
        let speeds = usable.iter().map(|node| self.pool.condition(node.id).speed);
        let seconds_min = (longest / speeds.fold(1.0, f64::max)).max(all / power.max(1e-3));

        let packer = Packer::new(self, workload, usable);
        // A link's cost is weighed against all of the job's time, also that which no placement changes.
        let compute = seconds_min + self.unexplained(workload);
        let partitions = partitions(workload, self.needs, self.round_trip(usable), compute);
        let thrifty = packer.cheapest_first();
        let pack = |packer: &Packer| {
            Vec::from_iter(partitions.iter().filter_map(|it| packer.tightest(it, seconds_min)))
        };
        std::iter::once(&packer).chain(&thrifty).flat_map(pack).collect()
    }

    /// The ranks' needs, with the ranks made to stay that are at home and would wait long for their files
    /// elsewhere. `None` if there are no such ranks.
    fn anchored(&self, workload: &Workload, usable: &[&Node]) -> Option<Vec<RankNeeds>> {
        let round_trip = self.round_trip(usable);
        let anchor = |(rank, &needs): (usize, &RankNeeds)| {
            let is_home = self.map.seats()[rank].node.domain() == DomainId::HOME;
            let stays = is_home && workload.file_stall(rank, round_trip) > FILE_STALL_HARMLESS;
            RankNeeds { movable: needs.movable && !stays, ..needs }
        };
        let needs = Vec::from_iter(self.needs.iter().enumerate().map(anchor));
        (needs != self.needs).then_some(needs)
    }

    fn round_trip(&self, usable: &[&Node]) -> f64 {
        let mut domains: Vec<_> = usable.iter().map(|node| node.id.domain()).collect();
        domains.dedup();
        self.links.round_trip(&domains)
    }

    /// The steps that the moves give over the burst, as a multiple of the steps without them.
    pub fn net_gain(&self, workload: &Workload, moves: &[(MemberId, NodeId)]) -> f64 {
        self.forecast(workload, moves).net_gain(self.transfer(moves).stall, self.burst)
    }

    pub fn forecast(&self, workload: &Workload, moves: &[(MemberId, NodeId)]) -> Forecast {
        self.compare(workload, workload, moves)
    }

    /// The forecast for a job that also changes how it waits, from `before` to `after`.
    pub fn compare(
        &self,
        before: &Workload,
        after: &Workload,
        moves: &[(MemberId, NodeId)],
    ) -> Forecast {
        let now = before.pace(self.pool, self.links, &self.nodes()).seconds;
        let then = after.pace(self.pool, self.links, &self.nodes_after(moves));
        let unexplained = (1.0 - now).max(0.0);
        let gain = (now + unexplained) / (then.seconds + unexplained).max(1e-6);
        Forecast { gain, wide_area_bytes_per_hour: then.wide_area_bytes * gain * 3600.0 }
    }

    pub fn transfer(&self, moves: &[(MemberId, NodeId)]) -> Transfer {
        Transfer::of(moves.iter().map(|&it| self.journey(it)), self.pool, self.links)
    }

    /// What it would take to undo the moves.
    pub fn transfer_back(&self, moves: &[(MemberId, NodeId)]) -> Transfer {
        let journeys = moves.iter().map(|&it| self.journey(it));
        Transfer::of(journeys.map(|(from, to, needs)| (to, from, needs)), self.pool, self.links)
    }

    fn journey(&self, (member, to): (MemberId, NodeId)) -> (NodeId, NodeId, RankNeeds) {
        let rank = self.position(member);
        (self.map.seats()[rank].node, to, self.needs[rank])
    }

    /// The part of each second that neither compute nor links account for, such as latency within a
    /// domain and waits for disks. It is taken to stay as it is.
    fn unexplained(&self, workload: &Workload) -> f64 {
        (1.0 - workload.pace(self.pool, self.links, &self.nodes()).seconds).max(0.0)
    }

    fn nodes(&self) -> Vec<NodeId> {
        self.map.seats().iter().map(|seat| seat.node).collect()
    }

    fn nodes_after(&self, moves: &[(MemberId, NodeId)]) -> Vec<NodeId> {
        let mut nodes = self.nodes();
        moves.iter().for_each(|&(member, node)| nodes[self.position(member)] = node);
        nodes
    }

    pub(crate) fn position(&self, member: MemberId) -> usize {
        let found = self.map.seats().binary_search_by_key(&member, |seat| seat.member);
        found.expect("a move names a member of the map")
    }

    pub(crate) fn moves_to(&self, nodes: &[NodeId]) -> Vec<(MemberId, NodeId)> {
        let moves = self.map.seats().iter().zip(nodes).filter(|(seat, node)| seat.node != **node);
        moves.map(|(seat, &node)| (seat.member, node)).collect()
    }
}

#[cfg(test)]
mod tests;
