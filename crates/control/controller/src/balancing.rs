//! Takes ranks off the nodes that a job keeps waiting for. `journal/balancing-a-burst.md` has the reasons.
//!
//! A crowded node gives some ranks to others, whether it is slow or they are heavy. A node with a core for each
//! thread is replaced, if its ranks cost less on their last node or others take its cores.
//! The moves are chosen from the older readings and judged by the newer, so that passing noise moves nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use causeway_membership::{Aim, OfferView};
use causeway_placement::median;
use causeway_wire::{MemberId, NodeId, RankMap};

use crate::widening::open_count;

/// The job must run this much faster. A small move and the snapshot after it are then repaid within minutes.
pub const BALANCE_GAIN_MIN: f64 = 1.04;

/// More readings show smaller differences, and fewer follow a change sooner.
const READINGS_MIN: usize = 12;
const READINGS_MAX: usize = 32;

/// The saving must be this many times its standard error, which is understated, since noise outlasts a reading.
const ERRORS_MIN: f64 = 6.0;

/// A rank moves only if its target then takes this much less time than its source did.
const HYSTERESIS: f64 = 1.03;

/// The last moves of a plan are dropped if together they gain less than this.
const NEGLIGIBLE: f64 = 1.005;

/// No plan moves more than one rank in so many, if the job has them.
const RANKS_PER_MOVE_MIN: usize = 8;

/// A rank that uses less of a core than this sets no pace.
const CORES_MIN: f64 = 1e-3;

/// What one rank asked of its node between two readings.
#[derive(Clone, Copy, Debug)]
pub struct RankLoad {
    pub member: MemberId,
    pub node: NodeId,
    pub threads: u32,
    /// The cores that it kept at work, without those that spun.
    pub cores: f64,
    /// The share of the time in which it had work, and wanted a core for it.
    pub runnable: f64,
}

/// The nodes that may be given ranks.
#[derive(Clone, Debug, Default)]
pub struct BalanceTargets {
    /// Those that have ranks, and idle ones that the job may add to them.
    pub open: BTreeSet<NodeId>,
    /// Idle ones, which may take another's place.
    pub idle: Vec<NodeId>,
}

impl BalanceTargets {
    /// There is none in a domain whose placement the operator has chosen.
    pub fn of(view: &OfferView) -> Self {
        let mut room = Self::default();
        for (domain, stock) in &view.stocks {
            let terms = &view.offer.terms[domain];
            if terms.aim == Aim::Speed {
                let idle = stock.idle.iter().map(|node| node.id);
                room.open.extend(stock.working.keys());
                room.open.extend(idle.clone().take(open_count(terms, stock, true)));
                room.idle.extend(idle);
            }
        }
        room
    }
}

/// Moves within domains, which shorten the time of the busiest nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Rebalance {
    pub moves: Vec<(MemberId, NodeId)>,
    /// The nodes that they leave without a rank.
    pub replaced: Vec<NodeId>,
    /// How much faster the job would have run.
    pub gain: f64,
}

#[derive(Debug, Default)]
struct Reading {
    /// Of the ranks that answered, and have not moved since.
    cores: BTreeMap<MemberId, f64>,
    cores_mean: f64,
    /// How many times as long each node took as its ranks' work needs, and the median of that.
    stretches: BTreeMap<NodeId, f64>,
    stretch_median: f64,
}

/// A rank's cost is the cores that it uses, as a multiple of the mean rank's.
#[derive(Clone, Copy, Debug)]
struct Cost {
    node: NodeId,
    threads: u32,
    /// The sum of so many readings on that node.
    sum: f64,
    readings: usize,
    on_last_node: Option<f64>,
    /// The same for its node's stretch, as a multiple of the median.
    stretch_sum: f64,
    stretch_on_last_node: Option<f64>,
}

impl Cost {
    fn here(&self) -> f64 {
        self.sum / self.readings as f64
    }

    /// What another node is expected to charge.
    fn elsewhere(&self) -> f64 {
        self.on_last_node.map_or(self.here(), |last| last.min(self.here()))
    }

    fn stretch_here(&self) -> f64 {
        self.stretch_sum / self.readings as f64
    }

    /// A stretch that has followed a rank from its last node is its own, as when one of its threads works alone.
    fn own_stretch(&self) -> f64 {
        self.stretch_on_last_node.map_or(1.0, |last| last.min(self.stretch_here()))
    }
}

#[derive(Debug, Default)]
pub struct Balancing {
    /// The latest come last. They outlast moves and rollbacks, which a burst has every minute.
    readings: VecDeque<Reading>,
    costs: BTreeMap<MemberId, Cost>,
    tied: BTreeSet<MemberId>,
}

/// The time that ranks need on `cores`. Each is given as the cores that it uses, and its threads.
fn time_needed(ranks: impl Iterator<Item = (f64, u32)>, cores: u32) -> f64 {
    let (all, longest) = ranks.fold((0.0, 0.0), |(all, longest), (used, threads)| {
        (all + used, f64::max(longest, used / f64::from(threads.max(1))))
    });
    longest.max(all / f64::from(cores.max(1)))
}

impl Balancing {
    /// Takes a reading of all the ranks that answered.
    pub fn observe(&mut self, ranks: &[RankLoad], cores: impl Fn(NodeId) -> u32) {
        let cores_mean = ranks.iter().map(|rank| rank.cores).sum::<f64>() / ranks.len() as f64;
        if ranks.is_empty() || cores_mean < CORES_MIN {
            return;
        }
        let mut nodes: BTreeMap<NodeId, Vec<&RankLoad>> = BTreeMap::new();
        for rank in ranks {
            nodes.entry(rank.node).or_default().push(rank);
        }
        let stretch = |(node, ranks): (NodeId, Vec<&RankLoad>)| {
            let needed = time_needed(ranks.iter().map(|it| (it.cores, it.threads)), cores(node));
            let taken = ranks.iter().map(|rank| rank.runnable).fold(needed, f64::max);
            (needed >= CORES_MIN).then_some((node, taken / needed))
        };
        let stretches = BTreeMap::from_iter(nodes.into_iter().filter_map(stretch));
        let stretch_median = median(stretches.values().copied());
        for rank in ranks {
            let stretch = stretches.get(&rank.node).map_or(1.0, |it| it / stretch_median);
            self.note_cost(rank, rank.cores / cores_mean, stretch);
        }
        self.readings.push_back(Reading {
            cores: ranks.iter().map(|rank| (rank.member, rank.cores)).collect(),
            cores_mean,
            stretch_median,
            stretches,
        });
        self.readings.drain(..self.readings.len().saturating_sub(READINGS_MAX));
    }

    fn note_cost(
        &mut self,
        &RankLoad { member, node, threads, .. }: &RankLoad,
        now: f64,
        stretch: f64,
    ) {
        let fresh = Cost {
            node,
            threads,
            sum: 0.0,
            readings: 0,
            on_last_node: None,
            stretch_sum: 0.0,
            stretch_on_last_node: None,
        };
        let cost = self.costs.entry(member).or_insert(fresh);
        if cost.node != node {
            *cost = Cost {
                on_last_node: Some(cost.here()),
                stretch_on_last_node: Some(cost.stretch_here()),
                ..fresh
            };
            self.readings.iter_mut().for_each(|reading| _ = reading.cores.remove(&member));
        } else if cost.readings == READINGS_MAX {
            cost.stretch_sum -= cost.stretch_here();
            (cost.sum, cost.readings) = (cost.sum - cost.here(), cost.readings - 1);
        }
        cost.stretch_sum += stretch;
        (cost.threads, cost.sum, cost.readings) = (threads, cost.sum + now, cost.readings + 1);
    }

    /// Whether there are enough readings to [propose](Self::propose) anything.
    pub fn is_ready(&self) -> bool {
        self.readings.len() >= READINGS_MIN
    }

    /// Call this after a proposal was carried out or has failed. The next rests on new readings alone.
    pub fn start_over(&mut self) {
        self.readings.clear();
    }

    /// These ranks cannot leave their nodes alone.
    pub fn note_tied(&mut self, members: impl IntoIterator<Item = MemberId>) {
        self.tied.extend(members);
    }

    pub fn propose(
        &self,
        map: &RankMap,
        room: &BalanceTargets,
        cores: impl Fn(NodeId) -> u32,
    ) -> Option<Rebalance> {
        self.is_ready().then_some(())?;
        let before = Placement::of(self, map, room, cores)?;
        let samples = Vec::from_iter(self.readings.iter().map(|it| before.sample(it)));
        let (older, newer) = samples.split_at(samples.len() / 2);
        let after = before.relieved(&Sample::mean(older));
        // The rest of the time goes on the network, and would stay.
        let saved = Vec::from_iter(newer.iter().map(|it| before.pace(it) - after.pace(it)));
        let (saved, error) = mean_and_error(&saved);
        let gain = 1.0 / (1.0 - saved).max(1e-3);
        (gain >= BALANCE_GAIN_MIN && saved >= ERRORS_MIN * error).then(|| after.relief(gain))
    }
}

/// The mean of several values, and its standard error.
fn mean_and_error(values: &[f64]) -> (f64, f64) {
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    let squares: f64 = values.iter().map(|value| (value - mean).powi(2)).sum();
    (mean, (squares / (count - 1.0) / count).sqrt())
}

/// A reading, by position in a [`Placement`]'s ranks and nodes.
struct Sample {
    cores: Vec<f64>,
    stretches: Vec<f64>,
}

impl Sample {
    fn mean(samples: &[Self]) -> Self {
        let mean = |column: fn(&Self) -> &Vec<f64>| {
            let sum = |at| samples.iter().map(|sample| column(sample)[at]).sum::<f64>();
            (0..column(&samples[0]).len()).map(|at| sum(at) / samples.len() as f64).collect()
        };
        Self { cores: mean(|it| &it.cores), stretches: mean(|it| &it.stretches) }
    }
}

#[derive(Clone)]
struct Rank {
    member: MemberId,
    cost: Cost,
    is_tied: bool,
}

#[derive(Clone)]
struct Node {
    id: NodeId,
    cores: u32,
    is_open: bool,
    is_idle: bool,
    ranks: Vec<usize>,
}

/// Ranks that go from one node to another.
struct Step {
    ranks: Vec<usize>,
    from: usize,
    to: usize,
}

/// Where the ranks are, or would be.
#[derive(Clone)]
struct Placement {
    ranks: Vec<Rank>,
    nodes: Vec<Node>,
}

impl Placement {
    /// `None` means that a rank has not been read on its present node.
    fn of(
        balancing: &Balancing,
        map: &RankMap,
        room: &BalanceTargets,
        cores: impl Fn(NodeId) -> u32,
    ) -> Option<Self> {
        let mut seated = BTreeMap::from_iter(room.idle.iter().map(|&node| (node, Vec::new())));
        let mut ranks = Vec::new();
        for seat in map.seats() {
            let cost = *balancing.costs.get(&seat.member).filter(|it| it.node == seat.node)?;
            seated.entry(seat.node).or_default().push(ranks.len());
            let is_tied = balancing.tied.contains(&seat.member);
            ranks.push(Rank { member: seat.member, cost, is_tied });
        }
        let node = |(id, ranks): (NodeId, Vec<usize>)| {
            let (is_open, is_idle) = (room.open.contains(&id), ranks.is_empty());
            Node { id, cores: cores(id), is_open, is_idle, ranks }
        };
        Some(Self { ranks, nodes: seated.into_iter().map(node).collect() })
    }

    fn sample(&self, reading: &Reading) -> Sample {
        let cores = |rank: &Rank| {
            let expected = rank.cost.elsewhere() * reading.cores_mean;
            reading.cores.get(&rank.member).copied().unwrap_or(expected)
        };
        let stretch = |node: &Node| {
            reading.stretches.get(&node.id).copied().unwrap_or(reading.stretch_median)
        };
        Sample {
            cores: self.ranks.iter().map(cores).collect(),
            stretches: self.nodes.iter().map(stretch).collect(),
        }
    }

    /// The time that a node takes, with `guests` beside its ranks.
    fn time(&self, sample: &Sample, at: usize, guests: &[usize]) -> f64 {
        let node = &self.nodes[at];
        let load = |&rank: &usize| {
            let cost = &self.ranks[rank].cost;
            let has_moved = cost.node != node.id && cost.here() > 0.0;
            let discount = if has_moved { cost.elsewhere() / cost.here() } else { 1.0 };
            (sample.cores[rank] * discount, cost.threads)
        };
        let ranks = node.ranks.iter().chain(guests);
        // An idle node has no stretch of its own yet, and is given the median.
        let brought = ranks.clone().filter(|_| node.is_idle);
        let brought = brought.map(|&rank| self.ranks[rank].cost.own_stretch()).fold(1.0, f64::max);
        sample.stretches[at] * brought * time_needed(ranks.map(load), node.cores)
    }

    fn pace(&self, sample: &Sample) -> f64 {
        (0..self.nodes.len()).map(|at| self.time(sample, at, &[])).fold(0.0, f64::max)
    }

    /// Relieves the busiest node, again and again, and then keeps only the steps that have mattered.
    fn relieved(&self, sample: &Sample) -> Self {
        let mut times = Vec::from_iter((0..self.nodes.len()).map(|at| self.time(sample, at, &[])));
        let (mut trial, mut steps) = (self.clone(), Vec::new());
        let pace = loop {
            let busiest = (0..times.len()).max_by(|&a, &b| times[a].total_cmp(&times[b]));
            let busiest = busiest.expect("a job has a node");
            let pace = times[busiest];
            let may_go_on = steps.len() <= self.ranks.len() / RANKS_PER_MOVE_MIN;
            let Some(step) = may_go_on.then(|| trial.step(sample, &times, busiest)).flatten()
            else {
                break pace;
            };
            trial.take(&step);
            [step.from, step.to].into_iter().for_each(|at| times[at] = trial.time(sample, at, &[]));
            steps.push((pace, step));
        };
        let mut relieved = self.clone();
        let needed = steps.iter().take_while(|(before, _)| *before > pace * NEGLIGIBLE);
        needed.for_each(|(_, step)| relieved.take(step));
        relieved
    }

    /// The last of a crowded node's own ranks goes to the node that then takes least, or else all go to an idle one.
    fn step(&self, sample: &Sample, times: &[f64], from: usize) -> Option<Step> {
        let source = Some(&self.nodes[from]).filter(|node| node.is_open && !node.is_idle)?;
        let best = |ranks: Vec<usize>, is_fit: fn(&Node) -> bool| {
            let near = |&at: &usize| at != from && self.nodes[at].id.domain() == source.id.domain();
            let targets = (0..self.nodes.len()).filter(near).filter(|&at| is_fit(&self.nodes[at]));
            let timed = targets.map(|at| (self.time(sample, at, &ranks), at));
            let (time, to) = timed.min_by(|a, b| a.0.total_cmp(&b.0))?;
            (time * HYSTERESIS < times[from]).then_some(Step { ranks, from, to })
        };
        let is_own = |&rank: &usize| self.ranks[rank].cost.node == source.id;
        let threads: u32 = source.ranks.iter().map(|&rank| self.ranks[rank].cost.threads).sum();
        let is_crowded = threads > source.cores && source.ranks.len() > 1;
        let last = source.ranks.iter().copied().rfind(|it| is_own(it) && !self.ranks[*it].is_tied);
        let shed = last.filter(|_| is_crowded);
        let shed = shed.and_then(|rank| best(vec![rank], |node| node.is_open));
        shed.or_else(|| {
            source.ranks.iter().all(is_own).then_some(())?;
            best(source.ranks.clone(), |node| node.is_idle && node.ranks.is_empty())
        })
    }

    fn take(&mut self, Step { ranks, from, to }: &Step) {
        let source = &mut self.nodes[*from];
        source.ranks.retain(|rank| !ranks.contains(rank));
        source.is_open &= !source.ranks.is_empty();
        self.nodes[*to].ranks.extend(ranks);
    }

    fn relief(&self, gain: f64) -> Rebalance {
        let seats = self.nodes.iter().flat_map(|at| at.ranks.iter().map(|&rank| (rank, at.id)));
        let moves = seats.filter(|&(rank, node)| self.ranks[rank].cost.node != node);
        let mut moves = Vec::from_iter(moves.map(|(rank, node)| (self.ranks[rank].member, node)));
        moves.sort_unstable();
        let emptied = self.nodes.iter().filter(|node| !node.is_idle && node.ranks.is_empty());
        Rebalance { moves, replaced: emptied.map(|node| node.id).collect(), gain }
    }
}

#[cfg(test)]
mod tests;
