//! Rank 0 offers its link half as much again as it carries. Who waits for that, and for how long.

use causeway_delivery::{Limits, Mode, Token};
use causeway_wire::{Change, RankSettings, SendMode};

use crate::group::{Group, Outbox, member};

const CROSSING_MS: u64 = 30;
const OUTBOX_MS: u64 = 25;
const BYTES_A_MS: u64 = 450;
/// Ranks 1 to `BUSY` get the load, and the last one nothing.
const BUSY: usize = 16;
const QUIET: usize = BUSY + 1;
const DATA: i32 = 0;

struct Overload(Group);

impl Overload {
    /// After five seconds, in which each busy pair has built a backlog of over two.
    fn new() -> Self {
        let domains = Vec::from_iter((0..=QUIET).map(|rank| rank.min(1) as u8));
        let settings = RankSettings { sends: SendMode::Confirmed, ..RankSettings::default() };
        let mut group = Group::new(&domains, &settings, &Limits::default(), 0);
        group.wire.outbox = Some(Outbox::new(member(0), BYTES_A_MS, OUTBOX_MS));
        let mut overload = Self(group);
        overload.run(5000);
        overload
    }

    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.0.run(1);
            for at in 0..4 {
                let to = 1 + (4 * self.0.wire.now as usize + at) % BUSY;
                self.0.send(0, to, DATA, vec![0; 150], Mode::Standard);
            }
        }
    }

    fn time(&mut self, what: &str, is_done: impl Fn(&Group) -> bool) -> u64 {
        let start = self.0.wire.now;
        while !is_done(&self.0) {
            assert!(self.0.wire.now < start + 20_000, "{what} starves");
            self.run(1);
        }
        println!("{what}: {} ms", self.0.wire.now - start);
        self.0.wire.now - start
    }

    /// Until the message is received, and a step's send is complete too.
    fn cross(&mut self, to: usize, tag: i32, bytes: usize, mode: Mode) -> u64 {
        let send = self.0.send_at_once(0, to, tag, vec![1; bytes], mode);
        let receive = self.0.receive(to, Some(0), Some(tag), bytes);
        let has_ended = |group: &Group, token: Token| group.completion(token).is_some();
        self.time(&format!("{bytes} bytes to rank {to}, {mode:?}"), |group| {
            has_ended(group, receive) && (mode == Mode::Standard || has_ended(group, send))
        })
    }
}

#[test]
fn a_quiet_pair_waits_for_the_outbox_and_one_turn_of_each_busy_pair() {
    let mut overload = Overload::new();
    let turns_ms = BUSY as u64 * 1200 / BYTES_A_MS;
    for _ in 0..8 {
        assert!(
            overload.cross(QUIET, 1, 4096, Mode::Standard)
                <= CROSSING_MS + OUTBOX_MS + turns_ms + 15
        );
    }
}

#[test]
fn a_pair_that_posts_all_the_time_leaves_over_a_third_of_the_link_to_one_that_has_posted_once() {
    const BURST: usize = 1000;
    let mut group = Group::plain(&[0, 1, 1]);
    group.wire.outbox = Some(Outbox::new(member(0), BYTES_A_MS, OUTBOX_MS));
    let send = |group: &mut Group, to| group.send(0, to, DATA, vec![0; 150], Mode::Standard);
    (0..BURST).for_each(|_| _ = send(&mut group, 1));
    let burst = Vec::from_iter((0..BURST).map(|_| send(&mut group, 2)));
    while group.completion(burst[BURST - 1]).is_none() && group.wire.now < 20_000 {
        // The program polls after 128 sends.
        for _ in 0..8 {
            (0..16).for_each(|_| _ = send(&mut group, 1));
            group.wire.now += 1;
        }
        group.run(1);
    }
    println!("the burst: {} ms", group.wire.now);
    let alone_ms = 160 * BURST as u64 / BYTES_A_MS;
    assert!(group.wire.now <= 3 * alone_ms);
}

#[test]
fn a_small_step_waits_for_no_data_and_comes_once() {
    let mut overload = Overload::new();
    for tag in 1..=8 {
        assert!(overload.cross(1, tag, 40, Mode::Step) <= CROSSING_MS + OUTBOX_MS);
    }
    for (tag, bytes, mode) in [(9, 40, Mode::Collective), (10, 1025, Mode::Step)] {
        assert!(overload.cross(1, tag, bytes, mode) > 2000, "it should keep its place");
    }
    let again = Vec::from_iter((1..=8).map(|tag| overload.0.receive(1, Some(0), Some(tag), 40)));
    assert!(again.into_iter().all(|token| overload.0.completion(token).is_none()));
}

#[test]
fn a_step_passes_none_with_its_own_label() {
    let mut overload = Overload::new();
    let payloads = [vec![1; 2000], vec![2; 8]];
    payloads.iter().for_each(|it| _ = overload.0.send(0, 1, 1, it.clone(), Mode::Step));
    let receives = [2000, 8].map(|room| overload.0.receive(1, Some(0), Some(1), room));
    overload.time("both steps", |group| group.completion(receives[1]).is_some());
    assert_eq!(
        receives.map(|token| overload.0.completion(token).unwrap().buffer.clone()),
        payloads
    );
}

#[test]
fn a_step_passes_no_send_that_has_completed() {
    const MESSAGES: usize = 1000;
    let early = [(0, SendMode::Confirmed), (1, SendMode::Buffered)];
    for ((domain, sends), send) in
        early.into_iter().flat_map(|it| [Group::send, Group::send_at_once].map(|send| (it, send)))
    {
        let settings = RankSettings { sends, ..RankSettings::default() };
        let mut group = Group::new(&[0, domain], &settings, &Limits::default(), 0);
        group.wire.outbox = Some(Outbox::new(member(0), BYTES_A_MS, OUTBOX_MS));
        let receives = [(); MESSAGES].map(|()| group.receive(1, Some(0), Some(DATA), 150));
        let sent =
            [(); MESSAGES].map(|()| send(&mut group, 0, 1, DATA, vec![0; 150], Mode::Standard));
        while group.completion(sent[MESSAGES - 1]).is_none() && group.wire.now < 20_000 {
            group.run(1);
        }
        send(&mut group, 0, 1, 1, vec![1; 40], Mode::Step);
        let step = group.receive(1, Some(0), Some(1), 40);
        while group.completion(step).is_none() {
            assert!(group.wire.now < 20_000, "the step starves");
            group.run(1);
        }
        let late = receives.iter().filter(|&&token| group.completion(token).is_none());
        assert_eq!(late.count(), 0, "with {sends:?} sends to domain {domain}");
    }
}

#[test]
fn a_step_overtakes_a_pair_that_has_spent_its_credit_and_its_overdraft() {
    let limits = Limits { pool_bytes: 0, base_bytes: 0..=0, ..Limits::default() };
    let mut group = Group::new(&[0, 1], &RankSettings::default(), &limits, 0);
    group.wire.outbox = Some(Outbox::new(member(0), 50, OUTBOX_MS));
    (0..5000).for_each(|_| _ = group.send(0, 1, DATA, vec![0; 150], Mode::Standard));
    group.send(0, 1, 1, vec![1; 1024], Mode::Step);
    let receive = group.receive(1, Some(0), Some(1), 1024);
    group.run(CROSSING_MS);
    assert!(group.completion(receive).is_some());
}

#[test]
fn a_leaver_has_its_senders_last_words_before_the_others_have_their_backlogs() {
    let mut overload = Overload::new();
    overload.0.change(&Change::Leave(vec![member(1)]));
    overload.0.ranks[1].delivery.leave();
    let drained = overload.time("the drain", |group| group.ranks[1].delivery.is_drained());
    let flushed = overload.time("the rest", |group| {
        group.ranks[0].delivery.open_sends().all(|(sent, _)| sent.peer != member(1))
    });
    assert!(drained + flushed <= 3 * CROSSING_MS + 2 * OUTBOX_MS);
}
