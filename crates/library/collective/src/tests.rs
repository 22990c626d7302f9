//! Every algorithm, on random placements, over a network that delivers in random order and reads a
//! sender's memory as late as it may.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use causeway_datatype::{Buffer, Rounding};
use causeway_wire::{DomainId, MemberId, NodeId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::*;

type Seats = Vec<(MemberId, NodeId)>;

/// Neither commutative nor associative, so any other order or grouping shows.
fn mix(left: u64, right: u64) -> u64 {
    (left.rotate_left(17) ^ 0x9e37_79b9)
        .wrapping_mul(0xff51_afd7_ed55_8ccd)
        .wrapping_add(right.wrapping_mul(31))
}

/// One item of a value, and how all its ranks round.
type Item = (u64, Rounding);

fn operation(order: Order) -> fn(Item, Item) -> Item {
    match order {
        Order::Fixed => |(left, one), (right, other)| {
            (mix(left, right) ^ one.shared(other) as u64, one.shared(other))
        },
        Order::Any => |(left, _), (right, _)| (left.wrapping_add(right), Rounding::Nearest),
    }
}

/// The fixed tree, stated another way: neighbours pair up, level by level.
fn tree(mut values: Vec<Item>, combine: fn(Item, Item) -> Item) -> Item {
    while values.len() > 1 {
        values =
            values.chunks(2).map(|pair| pair.iter().copied().reduce(combine).unwrap()).collect();
    }
    values[0]
}

fn words(buffer: &Buffer) -> Vec<u64> {
    buffer.to_vec().chunks(8).map(|word| u64::from_ne_bytes(word.try_into().unwrap())).collect()
}

fn buffer(words: &[u64]) -> Buffer {
    Buffer::from_vec(words.iter().flat_map(|word| word.to_ne_bytes()).collect())
}

fn placement(random: &mut StdRng, size: usize) -> Seats {
    let (domains, nodes) = (random.random_range(1..5), random.random_range(1..=size.min(80)));
    let nodes = if random.random_ratio(1, 5) { 1 } else { nodes };
    let style = random.random_range(0..3);
    let seat = |rank| {
        let node = [rank * nodes / size, rank % nodes, random.random_range(0..nodes)][style];
        let domain = DomainId((node * domains / nodes) as u8);
        (MemberId(rank as u32), NodeId::new(domain, &node.to_string()))
    };
    (0..size).map(seat).collect()
}

#[derive(Default)]
struct Channel {
    /// A send with no step ended at once, and left a copy.
    sends: VecDeque<(Option<StepId>, Buffer)>,
    receives: VecDeque<(StepId, Buffer)>,
}

struct Network<'a> {
    channels: BTreeMap<(usize, usize, u32), Channel>,
    matched: Vec<(usize, usize, u32)>,
    /// The rank, step, operands and rounding of each combination that is put off.
    combinations: Vec<(usize, StepId, [Buffer; 2], Rounding)>,
    acting: usize,
    case: &'a mut Case,
    link_bytes: BTreeMap<(DomainId, DomainId), usize>,
}

impl Network<'_> {
    fn apply(&self, left: &[u8], right: &mut [u8], rounding: Rounding) {
        for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks_mut().0) {
            let [a, b] = [*left, *right].map(|bytes| (u64::from_ne_bytes(bytes), rounding));
            *right = operation(self.case.order)(a, b).0.to_ne_bytes();
        }
    }

    fn push(&mut self, step: Option<StepId>, to: MemberId, strand: u32, data: Buffer) {
        let key = (self.acting, to.index(), strand);
        let [from, to] = [key.0, key.1].map(|rank| self.case.seats[rank].1.domain());
        if from != to {
            *self.link_bytes.entry((from, to)).or_default() += data.len();
        }
        let channel = self.channels.entry(key).or_default();
        channel.sends.push_back((step, data));
        self.matched.extend((channel.sends.len() <= channel.receives.len()).then_some(key));
    }
}

impl Immediate for Network<'_> {
    fn try_send(&mut self, to: MemberId, strand: u32, bytes: &[u8]) -> bool {
        let sent = self.case.random.random();
        if sent {
            self.push(None, to, strand, Buffer::from_vec(bytes.to_vec()));
        }
        sent
    }

    fn try_receive(&mut self, from: MemberId, strand: u32, into: &mut [u8]) -> Option<usize> {
        let channel = self.channels.get_mut(&(from.index(), self.acting, strand))?;
        let works = self.case.broken != Some(self.acting);
        let (_, data) = channel.sends.pop_front_if(|(step, _)| works && step.is_none())?;
        data.read(0, &mut into[..data.len()]);
        Some(data.len())
    }

    fn try_combine(&mut self, left: &[u8], right: &mut [u8], rounding: Rounding) -> bool {
        let at_once = !self.case.puts_off_combining;
        if at_once {
            self.apply(left, right, rounding);
        }
        at_once
    }
}

impl Transport for Network<'_> {
    fn send(&mut self, step: StepId, to: MemberId, strand: u32, data: Buffer) {
        self.push(Some(step), to, strand, data);
    }

    fn receive(&mut self, step: StepId, from: MemberId, strand: u32, into: Buffer) {
        let key = (from.index(), self.acting, strand);
        let channel = self.channels.entry(key).or_default();
        channel.receives.push_back((step, into));
        self.matched.extend((channel.receives.len() <= channel.sends.len()).then_some(key));
    }

    fn combine(&mut self, step: StepId, left: Buffer, right: Buffer, rounding: Rounding) {
        self.combinations.push((self.acting, step, [left, right], rounding));
    }
}

struct Outcome {
    outputs: Vec<Result<Vec<u64>, Fault<()>>>,
    /// Bytes sent from one domain to another.
    link_bytes: BTreeMap<(DomainId, DomainId), usize>,
}

struct Case {
    random: StdRng,
    seats: Seats,
    inputs: Vec<Vec<u64>>,
    order: Order,
    root: usize,
    /// A member all of whose receives fail.
    broken: Option<usize>,
    /// The input lies in the output's buffer.
    in_place: bool,
    /// Ranks round in one direction in runs of this length, or all to nearest.
    rounding_run: Option<usize>,
    puts_off_combining: bool,
}

impl Case {
    fn new(seed: u64) -> Case {
        let mut random = StdRng::seed_from_u64(seed);
        let (size_max, items_max) = [(9, 4), (300, 3), (40, 40), (12, 40_000)][seed as usize % 4];
        let (size, items) = (random.random_range(1..=size_max), random.random_range(1..=items_max));
        Case {
            seats: placement(&mut random, size),
            inputs: (0..size).map(|_| (0..items).map(|_| random.random()).collect()).collect(),
            order: if random.random() { Order::Fixed } else { Order::Any },
            root: random.random_range(0..size),
            broken: None,
            in_place: false,
            rounding_run: [None, None, Some(1), Some(3), Some(8), Some(1000)]
                [seed as usize / 4 % 6],
            puts_off_combining: seed % 5 < 2,
            random,
        }
    }

    fn rounding(&self, rank: usize) -> Option<Rounding> {
        let bits = self.rounding_run.map_or(0, |run| rank / run + 1);
        (self.order == Order::Fixed).then(|| Rounding::from_bits(bits as u8))
    }

    fn operands(&self) -> Operands {
        Operands {
            input: Span::given(self.in_place.into(), 8 * self.inputs[0].len()),
            item_bytes: 8,
            order: self.order,
        }
    }

    fn items(&self, ranks: std::ops::Range<usize>) -> Vec<Item> {
        let given = |rank: usize, item: usize| {
            (self.inputs[rank][item], self.rounding(rank).unwrap_or_default())
        };
        let column = |item| ranks.clone().map(|rank| given(rank, item)).collect();
        (0..self.inputs[0].len()).map(|item| tree(column(item), operation(self.order))).collect()
    }

    fn reduced(&self, ranks: std::ops::Range<usize>) -> Vec<u64> {
        self.items(ranks).into_iter().map(|item| item.0).collect()
    }

    /// `build` makes a rank's plan and says how long its output is. Each run also checks that no
    /// chain of messages crosses the wide area twice.
    fn run(&mut self, build: impl Fn(&mut Plan, Hierarchy, usize) -> usize) -> Outcome {
        let size = self.seats.len();
        let (mut runs, mut outputs, mut plans) = (Vec::new(), Vec::new(), Vec::new());
        for rank in 0..size {
            let mut plan = Plan::default();
            outputs.push(Buffer::zeroed(build(&mut plan, Hierarchy::new(&self.seats, rank), rank)));
            plans.push(Arc::new(plan));
            if self.in_place {
                outputs[rank].copy_from(&buffer(&self.inputs[rank]));
            }
            let given = [buffer(&self.inputs[rank]), outputs[rank].clone()];
            // Scratch that an earlier run has left is not blank.
            let used = Buffer::from_vec(vec![0xee; 4096]);
            runs.push(Run::new(plans[rank].clone(), given.into(), used, self.rounding(rank)));
        }
        assert!(self.crossings(&plans) <= 1);

        let (channels, link_bytes) = (BTreeMap::new(), BTreeMap::new());
        let (matched, combinations) = Default::default();
        let mut network =
            Network { channels, matched, combinations, acting: 0, case: self, link_bytes };
        let mut ended = Vec::new();
        for (rank, run) in runs.iter_mut().enumerate() {
            network.acting = rank;
            ended.push(run.hurry(&mut network));
        }
        let mut awake: Vec<usize> = (0..size).collect();
        loop {
            for rank in awake.drain(..) {
                network.acting = rank;
                ended[rank] = ended[rank].or_else(|| runs[rank].advance(&mut network));
            }
            let is_quiet = network.matched.is_empty();
            if let Some((rank, step, [left, right], rounding)) =
                network.combinations.pop_if(|_| is_quiet || network.case.random.random())
            {
                right.modify(|right| network.apply(&left.bytes(), right, rounding));
                runs[rank].finish(step, Ok(0));
                awake.push(rank);
                continue;
            } else if is_quiet {
                break;
            }
            let next = network.case.random.random_range(0..network.matched.len());
            let key @ (from, to, _) = network.matched.swap_remove(next);
            let channel = network.channels.get_mut(&key).unwrap();
            let ((send, data), (receive, into)) =
                (channel.sends.pop_front().unwrap(), channel.receives.pop_front().unwrap());
            into.copy_from(&data);
            send.inspect(|&send| runs[from].finish(send, Ok(data.len())));
            let broken = network.case.broken == Some(to);
            runs[to].finish(receive, if broken { Err(()) } else { Ok(data.len()) });
            awake.extend([from, to]);
        }
        let outputs = ended
            .into_iter()
            .zip(&outputs)
            .map(|(end, output)| end.expect("no rank hangs").map(|()| words(output)));
        Outcome { outputs: outputs.collect(), link_bytes: network.link_bytes }
    }

    /// The most wide-area crossings on any chain of steps.
    fn crossings(&self, plans: &[Arc<Plan>]) -> usize {
        let mut strands = Vec::new();
        for (rank, plan) in plans.iter().enumerate() {
            strands.extend(
                plan.strands()
                    .enumerate()
                    .map(|(strand, steps)| (rank, strand, &plan.steps[steps], 0)),
            );
        }
        let mut flying: BTreeMap<_, VecDeque<usize>> = BTreeMap::new();
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for (rank, strand, steps, crossed) in &mut strands {
                while let Some((step, rest)) = steps.split_first() {
                    if let plan::Step::Send { to, .. } = step {
                        let far = self.seats[*rank].1.domain() != self.seats[to.index()].1.domain();
                        flying
                            .entry((*rank, to.index(), *strand))
                            .or_default()
                            .push_back(*crossed + usize::from(far));
                    } else if let plan::Step::Receive { from, .. } = step {
                        let Some(count) =
                            flying.entry((from.index(), *rank, *strand)).or_default().pop_front()
                        else {
                            break;
                        };
                        *crossed = count.max(*crossed);
                    }
                    (*steps, moved) = (rest, true);
                }
            }
        }
        strands.iter().map(|&(.., crossed)| crossed).max().unwrap_or(0)
    }

    fn allreduce(&mut self, contributors: usize) -> Outcome {
        let operands = self.operands();
        self.run(|plan, hierarchy, _| {
            plan.allreduce(
                &hierarchy.with_contributors(contributors),
                operands,
                Span::given(1, operands.input.length),
            );
            operands.input.length
        })
    }
}

fn cases() -> impl Iterator<Item = (u64, Case)> {
    (0..160).map(|seed| (seed, Case::new(seed)))
}

#[test]
fn allreduce_gives_the_fixed_trees_bits_wherever_ranks_are() {
    for (seed, mut case) in cases() {
        let everyone = case.seats.len();
        for (contributors, in_place) in
            [(everyone, false), (everyone, true), (case.root + 1, false)]
        {
            case.in_place = in_place;
            let expected = Ok(case.reduced(0..contributors));
            let outcome = case.allreduce(contributors);
            assert!(outcome.outputs.iter().all(|output| *output == expected), "seed {seed}");
            let once =
                outcome.link_bytes.values().all(|&bytes| bytes == case.operands().input.length);
            assert!(once || case.order == Order::Fixed, "seed {seed}");
        }
    }
}

#[test]
fn a_long_reduction_in_place_takes_no_copy_of_its_input() {
    for (seed, mut case) in cases().filter(|(_, case)| case.inputs[0].len() > 16_384) {
        case.in_place = true;
        let (operands, root) = (case.operands(), case.root);
        let outcome = case.run(|plan, hierarchy, _| {
            plan.reduce(&hierarchy, root, operands, operands.input);
            assert_eq!(plan.saved, []);
            operands.input.length
        });
        assert!(outcome.outputs[root] == Ok(case.reduced(0..case.seats.len())), "seed {seed}");
    }
}

#[test]
fn recursive_halving_gives_the_same_bits_in_few_messages_and_fails_cleanly() {
    for seed in 0..60 {
        let mut case = Case::new(seed);
        let (levels, items) = (1 + seed as usize % 5, case.random.random_range(4096..=16384));
        let seat = |rank: u32| (MemberId(rank), NodeId::new(DomainId::HOME, &rank.to_string()));
        case.seats = (0..1 << levels).map(seat).collect();
        let input = |_| (0..items).map(|_| case.random.random()).collect();
        case.inputs = (0..1 << levels).map(input).collect();
        case.in_place = seed % 2 == 0;
        // Some items are too long to share out.
        let item_bytes = if seed % 3 == 0 { 8 * items } else { 8 };
        let (operands, expected) =
            (Operands { item_bytes, ..case.operands() }, case.reduced(0..1 << levels));
        for broken in [None, Some(case.root % (1 << levels))] {
            case.broken = broken;
            let outcome = case.run(|plan, hierarchy, _| {
                plan.allreduce(&hierarchy, operands, Span::given(1, operands.input.length));
                let is_send = |step: &&plan::Step| matches!(step, plan::Step::Send { .. });
                assert!(plan.steps.iter().filter(is_send).count() <= 2 * levels, "seed {seed}");
                operands.input.length
            });
            assert!(
                outcome.outputs.iter().flatten().all(|output| *output == expected),
                "seed {seed}"
            );
            let failed = |rank: usize| outcome.outputs[rank].is_err();
            assert!(broken.map_or(!(0..1 << levels).any(failed), failed), "seed {seed}");
        }
    }
}

#[test]
fn reduce_and_reduce_scatter_give_the_same_bits_as_allreduce() {
    for (seed, mut case) in cases() {
        let (operands, root, expected) =
            (case.operands(), case.root, case.reduced(0..case.seats.len()));
        let outcome = case.run(|plan, hierarchy, _| {
            plan.reduce(&hierarchy, root, operands, Span::given(1, operands.input.length));
            operands.input.length
        });
        assert!(outcome.outputs[root].as_ref() == Ok(&expected), "seed {seed}");

        let mut lengths = vec![0; case.seats.len()];
        expected.iter().for_each(|_| lengths[case.random.random_range(0..case.seats.len())] += 8);
        let outcome = case.run(|plan, hierarchy, rank| {
            plan.reduce_scatter(&hierarchy, operands, &lengths, Span::given(1, lengths[rank]));
            lengths[rank]
        });
        assert!(outcome.outputs.into_iter().flat_map(Result::unwrap).eq(expected), "seed {seed}");
    }
}

#[test]
fn a_scan_folds_the_subtrees_before_each_rank() {
    for (seed, mut case) in cases() {
        let (operands, combine, inclusive) = (case.operands(), operation(case.order), seed % 8 < 4);
        let outcome = case.run(|plan, hierarchy, _| {
            plan.scan(&hierarchy, operands, inclusive, Span::given(1, operands.input.length));
            operands.input.length
        });
        for (rank, output) in outcome.outputs.into_iter().enumerate() {
            let bits = (0..16).rev().filter(|bit| rank >> bit & 1 == 1);
            let before = bits.map(|bit| rank >> (bit + 1) << (bit + 1)..rank >> bit << bit);
            let values =
                before.chain(inclusive.then_some(rank..rank + 1)).map(|ranks| case.items(ranks));
            let expected =
                values.reduce(|a, b| a.into_iter().zip(b).map(|(a, b)| combine(a, b)).collect());
            assert!(
                expected.is_none_or(|expected| output
                    .unwrap()
                    .into_iter()
                    .eq(expected.iter().map(|it| it.0))),
                "seed {seed}, rank {rank}"
            );
        }
    }
}

#[test]
fn a_broadcast_crosses_each_link_once() {
    for (seed, mut case) in cases() {
        let (root, length) = (case.root, case.operands().input.length);
        let mut outcome = case.run(|plan, hierarchy, rank| {
            plan.broadcast(&hierarchy, root, Span::given(usize::from(rank != root), length));
            length
        });
        outcome.outputs.remove(root).unwrap();
        assert!(
            outcome.outputs.iter().all(|output| output.as_ref() == Ok(&case.inputs[root])),
            "seed {seed}"
        );
        assert!(outcome.link_bytes.values().all(|&bytes| bytes == length), "seed {seed}");
    }
}

#[test]
fn an_allgather_sends_each_block_over_each_link_once() {
    for (seed, mut case) in cases() {
        case.inputs
            .iter_mut()
            .for_each(|input| input.truncate(case.random.random_range(0..=input.len())));
        let offsets = plan::offsets(case.inputs.iter().map(|input| 8 * input.len()));
        let all = Span::given(1, offsets[case.seats.len()]);
        let blocks: Vec<Span> =
            offsets.windows(2).map(|bounds| all.part(bounds[0]..bounds[1])).collect();
        let outcome = case.run(|plan, hierarchy, rank| {
            plan.allgather(&hierarchy, Span::given(0, blocks[rank].length), &blocks);
            all.length
        });
        let expected = Ok(case.inputs.concat());
        assert!(outcome.outputs.iter().all(|output| *output == expected), "seed {seed}");
        for (&(from, _), &bytes) in &outcome.link_bytes {
            let held = case.seats.iter().zip(&blocks).filter(|(seat, _)| seat.1.domain() == from);
            assert_eq!(bytes, held.map(|(_, block)| block.length).sum(), "seed {seed}");
        }
    }
}

#[test]
fn after_a_fault_nobody_hangs_or_takes_a_wrong_result() {
    for (seed, mut case) in cases().filter(|(_, case)| case.seats.len() > 1) {
        case.broken = Some(case.root);
        let expected = case.reduced(0..case.seats.len());
        let outcome = case.allreduce(case.seats.len());
        assert!(outcome.outputs[case.root].is_err(), "seed {seed}");
        assert!(outcome.outputs.iter().flatten().all(|output| *output == expected), "seed {seed}");
    }
}

#[test]
fn a_plan_among_ten_thousand_ranks_is_short() {
    let seat = |rank: u32| {
        (MemberId(rank), NodeId::new(DomainId((rank / 1250) as u8), &(rank / 4).to_string()))
    };
    let seats: Seats = (0..10_000).map(seat).collect();
    let operands = Operands { input: Span::given(0, 8), item_bytes: 8, order: Order::Fixed };
    for rank in [0, 1, 1250, 5004, 9999] {
        let mut plan = Plan::default();
        plan.allreduce(&Hierarchy::new(&seats, rank), operands, Span::given(1, 8));
        assert!(plan.steps.len() < 400, "{} steps", plan.steps.len());
    }
}
