//! Packs clusters of ranks into domains, and ranks into nodes, so that no node passes a time limit.

use std::ops::Range;

use causeway_wire::{DomainId, NodeId};
use rustc_hash::FxHashSet;

use crate::planner::SAME_SPEED;
use crate::{Node, RankNeeds, ResizePlanner, Workload};

/// Measured work is noisy, so a packing may pass the tightest limit by this much. Without it, ranks
/// would move and nodes be kept for differences that are not there.
const TOLERANCE: f64 = 1.06;
const BISECTIONS: usize = 10;

/// Equal work may be measured as this share of what is typical, on a node that is faster than the rest.
const FAST_NODE_SHARE: f64 = 0.7;

#[derive(Clone)]
pub(crate) struct Packer<'a> {
    planner: &'a ResizePlanner<'a>,
    /// Tied ranks are packed as their lowest, and the units of the others are empty.
    units: Vec<Unit>,
    /// Sorted by domain.
    nodes: &'a [&'a Node],
    /// The bytes that may arrive at each of `nodes`.
    room_bytes: Vec<f64>,
    /// Each domain's part of `nodes`, in the order in which they are filled.
    domains: Vec<Range<usize>>,
    /// Each rank's present place in `nodes` and in `domains`, unless it must leave it.
    old_nodes: Vec<Option<usize>>,
    old_domains: Vec<Option<usize>>,
}

/// Ranks that go to one node.
#[derive(Clone)]
struct Unit {
    ranks: Vec<usize>,
    core_seconds: f64,
    bytes: u64,
    movable: bool,
}

fn units(needs: &[RankNeeds], workload: &Workload) -> Vec<Unit> {
    let empty = Unit { ranks: Vec::new(), core_seconds: 0.0, bytes: 0, movable: true };
    let mut units = vec![empty; needs.len()];
    for (rank, (needs, allowance)) in needs.iter().zip(allowances(workload)).enumerate() {
        let unit = &mut units[needs.tie.unwrap_or(rank)];
        unit.ranks.push(rank);
        unit.core_seconds += allowance;
        unit.bytes += needs.bytes;
        unit.movable &= needs.movable;
    }
    units
}

/// Times that a node's work may take.
#[derive(Clone, Copy)]
struct Limits {
    /// No packing is faster.
    least: f64,
    /// That of the fastest packing found.
    tightest: f64,
    tolerated: f64,
}

/// What each node can still take.
#[derive(Clone, Copy)]
struct NodeHeadroom {
    core_seconds: f64,
    bytes: f64,
}

struct RankCluster<'a> {
    ranks: &'a [usize],
    core_seconds: f64,
    /// Clusters of one class have about the same work, and are packed in their given order.
    class: i32,
    /// The domain that holds most of its bytes.
    domain: Option<usize>,
}

/// Each rank's work, raised to that of the ranks like it. One that only seems lighter, because its node
/// is fast, would otherwise share its next node with too many, and the whole job would wait for them.
fn allowances(workload: &Workload) -> Vec<f64> {
    let mut work: Vec<f64> = workload.work.iter().map(|work| work.core_seconds).collect();
    let mut order: Vec<usize> = (0..work.len()).collect();
    order.sort_by(|&a, &b| work[a].total_cmp(&work[b]));
    let mut unlike = vec![order.as_slice()];
    while let Some(ranks) = unlike.pop() {
        let Some(typical) = ranks.get(ranks.len() / 2).map(|&rank| work[rank]) else { continue };
        let first = ranks.partition_point(|&rank| work[rank] < typical * FAST_NODE_SHARE);
        let end = ranks.partition_point(|&rank| work[rank] <= typical / FAST_NODE_SHARE);
        ranks[first..end].iter().for_each(|&rank| work[rank] = work[rank].max(typical));
        unlike.extend([&ranks[..first], &ranks[end..]]);
    }
    work
}

impl<'a> Packer<'a> {
    pub fn new(
        planner: &'a ResizePlanner<'a>,
        workload: &'a Workload,
        nodes: &'a [&'a Node],
    ) -> Self {
        let mut domains: Vec<Range<usize>> = Vec::new();
        for run in nodes.chunk_by(|a, b| a.id.domain() == b.id.domain()) {
            let start = domains.last().map_or(0, |range| range.end);
            domains.push(start..start + run.len());
        }
        let id = |range: &Range<usize>| nodes[range.start].id.domain();
        // Round trips within 10 ms of each other count as equal, so that jitter does not choose.
        domains.sort_by_key(|range| {
            (planner.links.round_trip(&[DomainId::HOME, id(range)]) * 100.0).round() as u64
        });
        let positions: rustc_hash::FxHashMap<_, _> =
            nodes.iter().enumerate().map(|(at, node)| (node.id, at)).collect();
        let seats = planner.map.seats();
        let old_nodes = seats.iter().map(|seat| positions.get(&seat.node).copied()).collect();
        let old_domains = (seats.iter())
            .map(|seat| domains.iter().position(|range| id(range) == seat.node.domain()))
            .collect();
        let rooms = planner.rooms();
        let room_bytes = nodes.iter().map(|node| rooms[&node.id]).collect();
        Self {
            planner,
            units: units(planner.needs, workload),
            nodes,
            room_bytes,
            domains,
            old_nodes,
            old_domains,
        }
    }

    /// The same, but it fills the clouds with the cheapest cores first, and then those with the cheapest bytes.
    /// There is none if that is the order already.
    pub fn cheapest_first(&self) -> Option<Self> {
        let prices = &self.planner.pool.prices;
        let price = |range: &Range<usize>| {
            let first = self.nodes[range.start];
            let per_gb = Some(first.id.domain())
                .filter(|&it| it != DomainId::HOME)
                .map(|it| prices.of_gb(it));
            (prices.of_node(first.id) / f64::from(first.cores.max(1)), per_gb.unwrap_or(0.0))
        };
        let mut domains = self.domains.clone();
        domains.sort_by(|a, b| price(a).partial_cmp(&price(b)).expect("prices are numbers"));
        let place = |old: &Option<usize>| {
            domains.iter().position(|it| Some(it) == old.map(|old| &self.domains[old]))
        };
        let old_domains = self.old_domains.iter().map(place).collect();
        (domains != self.domains).then(|| Self { domains, old_domains, ..self.clone() })
    }

    /// A node for each rank, with each cluster in one domain and the busiest node as idle as can be found.
    pub fn tightest(&self, clusters: &[Vec<usize>], seconds_min: f64) -> Option<Vec<NodeId>> {
        let leads = |rank: &usize| !self.units[*rank].ranks.is_empty();
        let leaders = Vec::from_iter(
            clusters.iter().map(|ranks| Vec::from_iter(ranks.iter().copied().filter(leads))),
        );
        let mut clusters: Vec<_> = leaders.iter().map(|ranks| self.cluster(ranks)).collect();
        let stuck =
            |cluster: &RankCluster| cluster.ranks.iter().any(|&rank| !self.units[rank].movable);
        clusters.sort_by_cached_key(|cluster| (!stuck(cluster), -cluster.class));

        let powers = self.nodes.iter().map(|node| self.planner.pool.power(node.id));
        let all = self.units.iter().map(|unit| unit.core_seconds).sum::<f64>()
            / powers.fold(1.0, f64::min);
        let (mut low, mut high) = (seconds_min, all.max(seconds_min) * TOLERANCE);
        let mut best = self.pack(&clusters, high)?;
        for _ in 0..BISECTIONS {
            let middle = (low * high).sqrt();
            match self.pack(&clusters, middle) {
                Some(places) => (best, high) = (places, middle),
                None => low = middle,
            }
        }
        let limits = Limits { least: seconds_min, tightest: high, tolerated: high * TOLERANCE };
        let mut places = self.pack(&clusters, limits.tolerated).unwrap_or(best);
        let order: Vec<usize> =
            clusters.iter().flat_map(|cluster| cluster.ranks).copied().collect();
        self.domains.iter().for_each(|domain| self.settle(domain, &order, limits, &mut places));
        let node =
            |(rank, needs): (usize, &RankNeeds)| self.nodes[places[needs.tie.unwrap_or(rank)]].id;
        Some(self.planner.needs.iter().enumerate().map(node).collect())
    }

    fn cluster<'b>(&self, ranks: &'b [usize]) -> RankCluster<'b> {
        let core_seconds: f64 = ranks.iter().map(|&rank| self.work(rank)).sum();
        let mut bytes = vec![0; self.domains.len()];
        for &rank in ranks {
            if let Some(domain) = self.old_domains[rank] {
                bytes[domain] += 1 + self.units[rank].bytes;
            }
        }
        let domain = (0..bytes.len()).rev().filter(|&at| bytes[at] > 0).max_by_key(|&at| bytes[at]);
        let mean = self.work(0).max(1e-9);
        let class = (core_seconds.max(1e-9) / mean / ranks.len() as f64).log2().round() as i32
            + (ranks.len() as f64).log2().round() as i32;
        RankCluster { ranks, core_seconds, class, domain }
    }

    fn work(&self, rank: usize) -> f64 {
        self.units[rank].core_seconds
    }

    fn rooms(&self, limit: f64) -> Vec<NodeHeadroom> {
        let room = |(node, &bytes): (&&Node, _)| NodeHeadroom {
            core_seconds: limit * self.planner.pool.power(node.id),
            bytes,
        };
        let mut rooms: Vec<NodeHeadroom> =
            self.nodes.iter().zip(&self.room_bytes).map(room).collect();
        for (rank, old) in self.old_nodes.iter().enumerate() {
            let Some(at) = *old else { continue };
            if !self.units[rank].movable {
                rooms[at].core_seconds -= self.work(rank);
            }
        }
        rooms
    }

    /// First fit, largest first. A cluster tries its own domain, then those where it pushes nobody out.
    fn pack(&self, clusters: &[RankCluster], limit: f64) -> Option<Vec<usize>> {
        let mut rooms = self.rooms(limit);
        if rooms.iter().any(|room| room.core_seconds < 0.0) {
            return None;
        }
        let cores = |range: &Range<usize>| {
            self.nodes[range.clone()]
                .iter()
                .map(|node| self.planner.pool.power(node.id))
                .sum::<f64>()
        };
        let mut spare: Vec<f64> = self.domains.iter().map(|range| cores(range) * limit).collect();
        for cluster in clusters {
            cluster.domain.inspect(|&domain| spare[domain] -= cluster.core_seconds);
        }
        let mut places = vec![0; self.old_nodes.len()];
        for class in clusters.chunk_by(|a, b| a.class == b.class) {
            // Within a class, nodes that were passed over are not tried again. That bounds the search.
            let mut untried = self.domains.clone();
            for cluster in class {
                cluster.domain.inspect(|&domain| spare[domain] += cluster.core_seconds);
                let roomy = |domain: &usize| spare[*domain] >= cluster.core_seconds;
                let all = 0..self.domains.len();
                let mut choices =
                    cluster.domain.into_iter().chain(all.clone().filter(roomy)).chain(all);
                let domain = choices.find(|&domain| {
                    self.fit(cluster.ranks, domain, &mut untried[domain], &mut rooms, &mut places)
                })?;
                spare[domain] -= cluster.core_seconds;
            }
        }
        Some(places)
    }

    /// Puts all the ranks on the untried nodes, in order, or else none of them.
    fn fit(
        &self,
        ranks: &[usize],
        domain: usize,
        untried: &mut Range<usize>,
        rooms: &mut [NodeHeadroom],
        places: &mut [usize],
    ) -> bool {
        let mut candidates = untried.clone();
        for (done, &rank) in ranks.iter().enumerate() {
            let place = if self.units[rank].movable {
                self.next_fit(rank, &mut candidates, rooms)
            } else {
                self.old_nodes[rank].filter(|_| self.old_domains[rank] == Some(domain))
            };
            let Some(place) = place else {
                for &rank in ranks[..done].iter().filter(|&&rank| self.units[rank].movable) {
                    self.charge(rank, places[rank], rooms, -1.0);
                }
                if ranks.len() == 1 && self.units[rank].movable {
                    untried.start = untried.end.saturating_sub(1).max(untried.start);
                }
                return false;
            };
            places[rank] = place;
        }
        *untried = candidates;
        true
    }

    fn next_fit(
        &self,
        rank: usize,
        candidates: &mut Range<usize>,
        rooms: &mut [NodeHeadroom],
    ) -> Option<usize> {
        let at = candidates.clone().find(|&at| self.has_room(rank, at, rooms))?;
        candidates.start = at;
        self.charge(rank, at, rooms, 1.0);
        Some(at)
    }

    fn has_room(&self, rank: usize, at: usize, rooms: &[NodeHeadroom]) -> bool {
        let runs_there = |&rank: &usize| (self.planner.runs_on)(rank, self.nodes[at].id);
        rooms[at].core_seconds >= self.work(rank)
            && (self.old_nodes[rank] == Some(at)
                || rooms[at].bytes >= self.units[rank].bytes as f64
                    && self.units[rank].ranks.iter().all(runs_there))
    }

    /// A mover's old copy holds its memory until the move is decided, so a node gets none back in time.
    fn charge(&self, rank: usize, at: usize, rooms: &mut [NodeHeadroom], sign: f64) {
        rooms[at].core_seconds -= sign * self.work(rank);
        if self.old_nodes[rank] != Some(at) {
            rooms[at].bytes -= sign * self.units[rank].bytes as f64;
        }
    }

    /// Packs one domain's ranks again, leaving as many as fit where they are. Keeps `places` if that fails.
    ///
    /// The tolerance spares moves and nodes. It is no reason to crowd movers: they get more nodes if that takes
    /// ranks off the fullest, which unlike their measured work is no noise, and are level on the nodes that they get.
    fn settle(&self, domain: &Range<usize>, order: &[usize], limits: Limits, places: &mut [usize]) {
        let is_there = |rank: &usize| domain.contains(&places[*rank]) && self.units[*rank].movable;
        let ranks = Vec::from_iter(order.iter().copied().filter(is_there));
        let seat = |limit, is_open: &dyn Fn(usize) -> bool| {
            self.seat(domain, &ranks, (limits.tolerated, limit), is_open)
        };
        let Some(mut seats) = seat(limits.tolerated, &|_| true) else { return };
        let mut high = limits.tolerated;
        if let Some(tight) = seat(limits.tightest, &|_| true)
            && self.crowding(&tight) * SAME_SPEED < self.crowding(&seats)
        {
            (seats, high) = (tight, limits.tightest);
        }
        let (used, mut low) = (FxHashSet::from_iter(seats.iter().map(|&(_, at)| at)), limits.least);
        for _ in 0..BISECTIONS {
            let middle = (low * high).sqrt();
            match seat(middle, &|at| used.contains(&at)) {
                Some(level) => (seats, high) = (level, middle),
                None => low = middle,
            }
        }
        seats.into_iter().for_each(|(rank, at)| places[rank] = at);
    }

    /// A node of `domain` for each of `ranks`. Those that stay keep to the first limit, and the others to the second.
    fn seat(
        &self,
        domain: &Range<usize>,
        ranks: &[usize],
        (staying_limit, moving_limit): (f64, f64),
        is_open: &dyn Fn(usize) -> bool,
    ) -> Option<Vec<(usize, usize)>> {
        let mut rooms = self.rooms(staying_limit);
        let (mut seats, mut movers) = (Vec::new(), Vec::new());
        for &rank in ranks {
            match self.old_nodes[rank]
                .filter(|at| domain.contains(at) && self.has_room(rank, *at, &rooms))
            {
                Some(at) => {
                    self.charge(rank, at, &mut rooms, 1.0);
                    seats.push((rank, at));
                }
                None => movers.push(rank),
            }
        }
        for at in domain.clone() {
            let less = (staying_limit - moving_limit) * self.planner.pool.power(self.nodes[at].id);
            rooms[at].core_seconds -= if is_open(at) { less } else { f64::INFINITY };
        }
        let mut candidates = domain.clone();
        for rank in movers {
            let at = self.next_fit(rank, &mut candidates, &mut rooms).or_else(|| {
                candidates = domain.clone();
                self.next_fit(rank, &mut candidates, &mut rooms)
            })?;
            seats.push((rank, at));
        }
        Some(seats)
    }

    fn crowding(&self, seats: &[(usize, usize)]) -> f64 {
        let nodes = seats.iter().flat_map(|&(rank, at)| {
            std::iter::repeat_n(self.nodes[at].id, self.units[rank].ranks.len())
        });
        self.planner.pool.crowding(nodes)
    }
}
