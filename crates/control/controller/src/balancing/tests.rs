use causeway_wire::{Change, DomainId, ProgramId, Seat, WorldId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::stragglers::tests::normal;

/// Readings are 4 s apart.
const READINGS_A_MINUTE: usize = 15;

/// The deviations of a node's time, as logarithms: the one that lasts, and the one that passes in about 15 s.
#[derive(Clone, Copy)]
struct Noise(f64, f64);

/// As on 176 virtual machines, where the slowest node's physics took 1.2 to 1.45 times the median's.
const USUAL: Noise = Noise(0.07, 0.05);
const PASSING: Noise = Noise(0.0, 0.19);
const NONE: Noise = Noise(0.0, 0.0);

struct Machine {
    /// How many times as long a processor second's work takes, and how many times as long it waits for that second.
    slowness: f64,
    stolen: f64,
    passing: f64,
}

/// A job in two clouds whose ranks are all in step. A ninth of a step goes on the network.
struct Burst {
    random: SmallRng,
    noise: Noise,
    cores: u32,
    machines: BTreeMap<NodeId, Machine>,
    map: RankMap,
    work: Vec<f64>,
    /// How many times as long rank 0's node takes for its work, whichever node that is.
    serial: f64,
    balancing: Balancing,
    reliefs: usize,
}

fn node(cloud: u8, at: usize) -> NodeId {
    NodeId::new(DomainId(cloud), &at.to_string())
}

impl Burst {
    /// Each cloud has `ranks` on the first `used` of its `nodes`.
    fn new(
        seed: u64,
        noise: Noise,
        cores: u32,
        (ranks, used, nodes): (usize, usize, usize),
    ) -> Self {
        let seat = |rank: usize| {
            let node = node(1 + (rank / ranks) as u8, rank % ranks * used / ranks);
            Seat::new(MemberId(rank as u32), node, WorldId(0), ProgramId(0))
        };
        let mut burst = Self {
            random: SmallRng::seed_from_u64(seed),
            noise,
            cores,
            machines: BTreeMap::new(),
            map: RankMap::first((0..2 * ranks).map(seat).collect()).unwrap(),
            work: vec![1.0; 2 * ranks],
            serial: 1.0,
            balancing: Balancing::default(),
            reliefs: 0,
        };
        (0..2 * nodes).for_each(|at| burst.boot(node(1 + (at / nodes) as u8, at % nodes)));
        burst
    }

    fn boot(&mut self, node: NodeId) {
        let slowness = (self.noise.0 * normal(&mut self.random)).exp();
        self.machines.insert(node, Machine { slowness, stolen: 1.0, passing: 0.0 });
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).unwrap()
    }

    fn counts(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::from_iter(self.machines.keys().map(|&node| (node, 0)));
        self.map.seats().iter().for_each(|seat| *counts.get_mut(&seat.node).unwrap() += 1);
        counts
    }

    fn shift(&mut self, moves: Vec<(MemberId, NodeId)>) {
        self.map = self.map.apply(&Change::Move(moves)).unwrap();
    }

    /// Its ranks go to an idle node of its cloud, or else each to the emptiest.
    fn lose(&mut self, lost: NodeId) {
        let mut counts = self.counts();
        counts.retain(|node, _| node.domain() == lost.domain() && *node != lost);
        let idle = counts.iter().find(|(_, count)| **count == 0).map(|(&node, _)| node);
        let target = |seat: &Seat| {
            let (&node, count) = counts.iter_mut().min_by_key(|(_, count)| **count).unwrap();
            *count += 1;
            (seat.member, idle.unwrap_or(node))
        };
        self.shift(self.map.seats().iter().filter(|it| it.node == lost).map(target).collect());
        self.machines.remove(&lost);
    }

    /// Gives the time of a step.
    fn read(&mut self) -> f64 {
        for machine in self.machines.values_mut() {
            machine.passing = 0.65 * machine.passing + 0.76 * normal(&mut self.random);
        }
        let seconds = |seat: &Seat| {
            let machine = &self.machines[&seat.node];
            let speed = machine.slowness * (self.noise.1 * machine.passing).exp();
            self.work[seat.member.0 as usize] * speed
        };
        let mut nodes: BTreeMap<NodeId, Vec<(f64, u32)>> = BTreeMap::new();
        self.map
            .seats()
            .iter()
            .for_each(|it| nodes.entry(it.node).or_default().push((seconds(it), 1)));
        let time = |(node, ranks): (NodeId, Vec<_>)| {
            let serial = if node == self.map.seats()[0].node { self.serial } else { 1.0 };
            (
                node,
                serial * self.machines[&node].stolen * time_needed(ranks.into_iter(), self.cores),
            )
        };
        let times = BTreeMap::from_iter(nodes.into_iter().map(time));
        let step = times.values().copied().fold(0.0, f64::max) * 9.0 / 8.0;
        let load = |seat: &Seat| RankLoad {
            member: seat.member,
            node: seat.node,
            threads: 1,
            cores: seconds(seat) / step,
            runnable: times[&seat.node] / step,
        };
        let (loads, cores) = (Vec::from_iter(self.map.seats().iter().map(load)), self.cores);
        self.balancing.observe(&loads, |_| cores);
        step
    }

    /// Gives the mean time of a step.
    fn run(&mut self, minutes: usize, is_balanced: bool) -> f64 {
        let readings = minutes * READINGS_A_MINUTE;
        let step = |reading: usize| {
            let step = self.read();
            let counts = self.counts();
            let idle = counts.iter().filter(|(_, count)| **count == 0).map(|(&node, _)| node);
            let room = BalanceTargets { idle: idle.collect(), open: counts.into_keys().collect() };
            let relief = (is_balanced && reading % 3 == 2)
                .then(|| self.balancing.propose(&self.map, &room, |_| self.cores));
            if let Some(Rebalance { moves, replaced, .. }) = relief.flatten() {
                assert!(moves.iter().all(|&(member, to)| {
                    self.map.seat(member).unwrap().node.domain() == to.domain()
                }));
                self.shift(moves);
                replaced.iter().for_each(|node| _ = self.machines.remove(node));
                self.balancing.start_over();
                self.reliefs += 1;
            }
            step
        };
        (0..readings).map(step).sum::<f64>() / readings as f64
    }
}

#[test]
fn a_crowded_node_that_is_a_fifth_slower_sheds_ranks_within_a_minute() {
    for (slowness, stolen, kept) in [(1.2, 1.0, 10), (1.0, 1.2, 10), (1.2, 1.2, 8)] {
        let mut burst = Burst::new(0, NONE, 2, (1000, 85, 88));
        *burst.machine(node(1, 0)) = Machine { slowness, stolen, passing: 0.0 };
        burst.run(1, true);
        assert_eq!(burst.counts()[&node(1, 0)], kept);
        assert!(burst.run(2, true) < 6.0 * 9.0 / 8.0 * 1.001);
        assert_eq!(burst.reliefs, 1);
    }
}

#[test]
fn machines_that_differ_are_balanced_in_a_few_moves() {
    for seed in 0..3 {
        let burst = || Burst::new(seed, USUAL, 2, (1000, 85, 88));
        let (mut balanced, plain) = (burst(), burst().run(10, false));
        let gain = plain / balanced.run(10, true);
        println!("seed {seed}: gain {gain:.3}, {} reliefs", balanced.reliefs);
        assert!(gain > 1.04 && balanced.reliefs <= 3);
    }
}

#[test]
fn passing_noise_hardly_moves_a_rank() {
    for (cores, shape) in [(2, (24, 2, 2)), (2, (96, 8, 8)), (2, (100, 8, 8)), (4, (32, 8, 9))] {
        let reliefs = (0..10).map(|seed| {
            let mut burst = Burst::new(seed, PASSING, cores, shape);
            burst.run(60, true);
            burst.reliefs
        });
        let reliefs: usize = reliefs.sum();
        println!("{shape:?}: {reliefs} reliefs in ten hours");
        assert!(reliefs <= 5, "{shape:?}");
    }
}

#[test]
fn ranks_come_level_again_after_machines_have_left_and_returned() {
    let mut burst = Burst::new(2, NONE, 2, (1000, 88, 88));
    let mut away = VecDeque::new();
    for minute in 0..20 {
        // Waves of up to six use up every idle node, and each machine is back after three minutes.
        let wave = if minute % 5 == 0 { 6 } else { 1 };
        let cloud = 1 + minute % 2;
        let lost = BTreeSet::from_iter((0..wave).map(|_| burst.random.random_range(0..88)));
        let mut lost = Vec::from_iter(lost.into_iter().map(|at| node(cloud, at)));
        lost.retain(|node| burst.machines.contains_key(node));
        lost.iter().for_each(|&node| burst.lose(node));
        away.push_back(lost);
        if away.len() > 3 {
            away.pop_front().unwrap().into_iter().for_each(|node| burst.boot(node));
        }
        burst.run(1, true);
    }
    away.into_iter().flatten().for_each(|node| burst.boot(node));
    burst.run(2, true);
    println!("{} reliefs", burst.reliefs);
    assert_eq!(burst.counts().into_values().max(), Some(12));
}

#[test]
fn a_node_with_a_core_for_each_rank_is_replaced_if_it_is_slow_and_kept_if_they_are_heavy() {
    let arrive = |slowness: f64, work: f64| {
        let mut burst = Burst::new(0, NONE, 4, (32, 8, 10));
        burst.work[..4].fill(work);
        burst.machine(node(1, 8)).slowness = slowness;
        burst.run(1, true);
        burst.shift((0..4).map(|rank| (MemberId(rank), node(1, 8))).collect());
        burst.run(5, true);
        (burst.reliefs, burst.machines.contains_key(&node(1, 8)))
    };
    assert_eq!(arrive(1.2, 1.0), (1, false));
    assert_eq!(arrive(1.0, 1.2), (0, true));
}

#[test]
fn tied_ranks_leave_a_slow_node_only_together() {
    let mut burst = Burst::new(0, NONE, 2, (96, 8, 9));
    burst.machine(node(1, 0)).stolen = 1.3;
    burst.balancing.note_tied((0..12).map(MemberId));
    burst.run(2, true);
    assert!(burst.map.seats()[..12].iter().all(|seat| seat.node == node(1, 8)));
}

/// Its threads leave cores unused while one works alone, which looks like a node whose cores are stolen.
#[test]
fn a_rank_with_a_serial_part_is_not_given_one_new_node_after_another() {
    for (noise, reliefs_max) in [(NONE, 1), (Noise(0.0, 0.05), 2)] {
        let mut burst = Burst::new(0, noise, 4, (32, 8, 40));
        burst.serial = 1.5;
        burst.run(20, true);
        assert!(burst.reliefs <= reliefs_max, "{}", burst.reliefs);
    }
}
