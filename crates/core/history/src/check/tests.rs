//! Short histories, each of which keeps the promises or breaks exactly one.

use causeway_wire::{DomainId, Epoch, MemberId, NodeId};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::Promise::*;
use super::*;
use crate::SendOutcome::{Cancelled, Completed, Unknown};
use crate::{
    Envelope, Event, Fingerprint, Operation, Record, Recorder, ResizeOutcome, SendOutcome,
};

/// Writers 0 and 1 are members, each in the domain of its number. Each record takes a nanosecond.
struct Script {
    writers: Vec<Vec<Record>>,
    posted: [u64; 2],
    killed: [bool; 2],
    now: u64,
    network: Network,
}

impl Script {
    fn new() -> Self {
        let network = Network::default();
        let mut script = Self {
            writers: vec![Vec::new(); 2],
            posted: [0; 2],
            killed: [false; 2],
            now: 0,
            network,
        };
        for member in 0..2 {
            script.write(
                member,
                Event::Started { member: MemberId(member as u32), buffered_sends: false },
            );
            script = script.adopt(member, 0, 0);
        }
        script
    }

    fn write(&mut self, writer: usize, event: Event) {
        self.now += 1;
        self.writers[writer].push(Record { unix_ns: self.now, event });
    }

    fn with(mut self, writer: usize, event: Event) -> Self {
        self.write(writer, event);
        self
    }

    fn post(&mut self, member: usize) -> Operation {
        self.posted[member] += 1;
        Operation(self.posted[member] - 1)
    }

    fn adopt(self, member: usize, epoch: u32, seats: u64) -> Self {
        let node = Some(NodeId::new(DomainId(member as u8), "node"));
        self.with(
            member,
            Event::Adopted { epoch: Epoch(epoch), seats: Fingerprint(seats), size: 2, node },
        )
    }

    fn leave(self, member: usize) -> Self {
        self.with(
            member,
            Event::Adopted { epoch: Epoch(1), seats: Fingerprint(1), size: 1, node: None },
        )
    }

    fn kill(mut self, member: usize) -> Self {
        self.killed[member] = true;
        self
    }

    fn send_as(mut self, tag: i32, payload: u64, outcome: SendOutcome) -> Self {
        let (operation, to) = (self.post(0), Envelope { peer: MemberId(1), context: 0, tag });
        self.with(0, Event::Sent { operation, to, payload: Fingerprint(payload) })
            .with(0, Event::SendEnded { operation, outcome })
    }

    fn send(self, payloads: &[u64]) -> Self {
        payloads.iter().fold(self, |script, &payload| script.send_as(0, payload, Completed))
    }

    fn receive_as(mut self, tag: i32, payload: u64, any_tag: bool) -> Self {
        let (operation, from) = (self.post(1), Envelope { peer: MemberId(0), context: 0, tag });
        self.with(
            1,
            Event::Received { operation, from, any_tag, payload: Some(Fingerprint(payload)) },
        )
    }

    fn receive(self, payloads: &[u64]) -> Self {
        payloads.iter().fold(self, |script, &payload| script.receive_as(0, payload, false))
    }

    fn leave_a_receive_open(mut self) -> Self {
        self.post(1);
        self
    }

    fn hand_back(self) -> Self {
        self.with(0, Event::Returned { to: Envelope { peer: MemberId(1), context: 0, tag: 0 } })
    }

    fn reduce_on(mut self, member: usize, epoch: u32, input: u64, result: u64) -> Self {
        let (operation, group) = (self.post(member), Fingerprint(9));
        let (name, epoch, input) = ("allreduce".to_owned(), Epoch(epoch), Some(Fingerprint(input)));
        self.with(member, Event::Group { group, members: vec![MemberId(0), MemberId(1)] })
            .with(member, Event::Collective { operation, name, context: 0, epoch, group, input })
            .with(
                member,
                Event::CollectiveEnded {
                    operation,
                    succeeded: true,
                    result: Some(Fingerprint(result)),
                },
            )
    }

    fn reduce(self, inputs: [u64; 2], result: u64) -> Self {
        self.reduce_on(0, 0, inputs[0], result).reduce_on(1, 0, inputs[1], result)
    }

    fn command(mut self, events: impl IntoIterator<Item = Event>) -> Self {
        self.writers.push(Vec::new());
        let writer = self.writers.len() - 1;
        events.into_iter().fold(self, |script, event| script.with(writer, event))
    }

    fn resize(self, seats: u64, outcome: ResizeOutcome) -> Self {
        let domains = vec![DomainId(0), DomainId(1)];
        let asked = Event::ResizeAsked { base: Epoch(0), seats: Fingerprint(seats), domains };
        self.command([asked, Event::ResizeEnded { outcome }])
    }

    /// Both members adopt the epoch, on these nodes.
    fn seat(self, epoch: u32, nodes: [&str; 2]) -> Self {
        nodes.into_iter().enumerate().fold(self, |script, (member, name)| {
            let node = Some(NodeId::new(DomainId(member as u8), name));
            let (epoch, seats) = (Epoch(epoch), Fingerprint(epoch.into()));
            script.with(member, Event::Adopted { epoch, seats, size: 2, node })
        })
    }

    /// A drain that is done restates its request with the seats of its epoch.
    fn drain(self, member: u8, target: &str, outcome: ResizeOutcome) -> Self {
        let asked = |seats| Event::ResizeAsked { base: Epoch(0), seats, domains: Vec::new() };
        let moves = vec![(MemberId(member.into()), NodeId::new(DomainId(member), target))];
        let mut events = vec![asked(Fingerprint(99)), Event::DrainAsked { moves }];
        if let ResizeOutcome::Done(epoch) = outcome {
            events.push(asked(Fingerprint(epoch.0.into())));
        }
        self.command(events.into_iter().chain([Event::ResizeEnded { outcome }]))
    }

    /// Cuts these links from now on, for this many records.
    fn cut(mut self, links: &[(u8, u8)], records: u64) -> Self {
        let (start_unix_ns, end_unix_ns) = (self.now, self.now + records + 1);
        let cut = |&(from, to)| Cut {
            from: DomainId(from),
            to: DomainId(to),
            start_unix_ns,
            end_unix_ns,
        };
        self.network.cuts.extend(links.iter().map(cut));
        self
    }

    fn history(&self) -> History {
        let mut history = History::default();
        for (writer, records) in self.writers.iter().enumerate() {
            let end = (self.killed.get(writer) == Some(&false)).then_some(Event::Finished);
            history.add_writer(records.iter().cloned().chain(end.map(Record::now)));
        }
        history
    }

    #[track_caller]
    fn keeps_all(&self) {
        let report = check(&self.history(), &self.network, None);
        assert!(report.kept(), "{report:#?}");
    }

    #[track_caller]
    fn breaks(&self, promise: Promise, how: &str) {
        let report = check(&self.history(), &self.network, None);
        let broken: Vec<_> =
            report.verdicts.iter().filter(|verdict| verdict.violations > 0).collect();
        assert!(
            matches!(broken[..], [only] if only.promise == promise && only.examples[0].contains(how)),
            "{broken:#?}"
        );
    }
}

#[test]
fn a_repeat_a_gap_a_swap_and_damage_are_each_caught() {
    let sent = || Script::new().send(&[1, 2, 3]);
    sent().receive(&[1, 2, 3]).keeps_all();
    sent().receive(&[1, 2, 2, 3]).breaks(ExactlyOnceInOrder, "number 3 repeats");
    sent().receive(&[1, 2, 3, 3]).breaks(ExactlyOnceInOrder, "number 4 repeats");
    sent().receive(&[1, 3]).breaks(ExactlyOnceInOrder, "before an earlier");
    sent().receive(&[2, 1, 3]).breaks(ExactlyOnceInOrder, "before an earlier");
    sent().receive(&[1, 7, 3]).breaks(ExactlyOnceInOrder, "damaged");
    sent().receive(&[1, 2]).breaks(ExactlyOnceInOrder, "lost");
}

#[test]
fn only_a_receive_that_names_its_tag_may_overtake() {
    let sent = || Script::new().send_as(5, 1, Completed).send_as(6, 2, Completed);
    sent().receive_as(6, 2, false).receive_as(5, 1, true).keeps_all();
    sent().receive_as(6, 2, true).receive_as(5, 1, true).breaks(ExactlyOnceInOrder, "any tag");
}

#[test]
fn an_unknown_send_arrives_at_most_once_and_a_cancelled_one_never() {
    let sent = |outcome| Script::new().send_as(0, 1, outcome).send(&[2]);
    sent(Unknown).receive(&[1, 2]).keeps_all();
    sent(Unknown).receive(&[2]).keeps_all();
    sent(Unknown).receive(&[1, 1, 2]).breaks(ExactlyOnceInOrder, "repeats");
    sent(Unknown).receive(&[2, 1]).breaks(ExactlyOnceInOrder, "came late");
    sent(Cancelled).receive(&[2]).keeps_all();
    sent(Cancelled).receive(&[1, 2]).breaks(ExactlyOnceInOrder, "never sent");
}

#[test]
fn a_death_excuses_only_what_its_lost_records_could_explain() {
    let sent = || Script::new().send(&[1, 2, 3]).kill(0).kill(1);
    sent().receive(&[1]).keeps_all();
    sent().receive(&[1, 2, 3, 4]).keeps_all();
    sent().receive(&[1]).leave_a_receive_open().receive(&[3]).keeps_all();
    sent().receive(&[1, 3]).breaks(ExactlyOnceInOrder, "before an earlier");
    sent().receive(&[1, 1]).breaks(ExactlyOnceInOrder, "repeats");
}

#[test]
fn a_killed_senders_message_is_skipped_only_by_a_receive_that_failed() {
    let sent = || Script::new().send(&[1, 2, 3, 4]);
    let failing = |script: Script| script.receive(&[1]).leave_a_receive_open();
    failing(sent().kill(0)).receive(&[3, 4]).keeps_all();
    failing(sent().kill(0)).receive(&[2, 4]).breaks(ExactlyOnceInOrder, "before an earlier");
    failing(sent()).receive(&[3, 4]).breaks(ExactlyOnceInOrder, "before an earlier");
}

#[test]
fn a_message_for_a_leaver_is_delivered_or_returned() {
    let sent = || Script::new().send(&[1, 2]).leave(1);
    sent().receive(&[1]).hand_back().keeps_all();
    sent().receive(&[1]).leave(0).keeps_all();
    sent().receive(&[1, 2]).hand_back().breaks(DeliveredOrReturned, "both");
    sent().receive(&[1]).breaks(DeliveredOrReturned, "neither");
}

#[test]
fn members_agree_on_every_epoch() {
    Script::new().adopt(0, 1, 1).adopt(1, 1, 1).keeps_all();
    Script::new().adopt(0, 1, 1).adopt(1, 1, 2).breaks(SameEpochs, "different rank maps");
    Script::new().adopt(0, 2, 2).breaks(SameEpochs, "from epoch 0 to 2");
    Script::new()
        .reduce_on(0, 0, 1, 3)
        .reduce_on(1, 1, 2, 3)
        .breaks(SameEpochs, "not made in that epoch");
    Script::new().reduce_on(0, 0, 1, 3).kill(1).keeps_all();
}

#[test]
fn two_live_copies_of_a_member_are_caught() {
    let mut script = Script::new().send(&[1]);
    script.posted[0] = 0;
    script.send(&[1]).receive(&[1, 1]).breaks(SameEpochs, "two processes");
}

#[test]
fn the_same_inputs_give_the_same_bits() {
    let first = || Script::new().reduce([1, 2], 3);
    first().reduce([1, 2], 3).reduce([2, 1], 4).keeps_all();
    first().reduce([1, 2], 4).breaks(SameBits, "other bits");
    first().reduce_on(0, 0, 5, 6).reduce_on(1, 0, 5, 7).breaks(SameBits, "different results");

    let against = |result| {
        let reference = Script::new().reduce([1, 2], result).history();
        check(&first().history(), &Network::default(), Some(&reference))
    };
    assert!(against(3).kept() && against(3).counts.reductions_repeated == 1);
    assert!(!against(4).kept());
}

#[test]
fn nothing_succeeds_across_a_cut() {
    let exchange = |script: Script| script.send(&[1]).receive(&[1]);
    for links in [[(0, 1), (0, 2)], [(1, 0), (1, 2)]] {
        exchange(Script::new().cut(&links, 2)).breaks(NoSuccessAcrossACut, "a send");
        exchange(Script::new().cut(&links, 1)).keeps_all();
    }
    // A cloud carries nothing for another domain.
    exchange(Script::new().cut(&[(0, 1), (1, 0)], 2)).breaks(NoSuccessAcrossACut, "a send");

    let cut = || Script::new().cut(&[(1, 0), (1, 2)], 2);
    cut().resize(1, ResizeOutcome::Refused).keeps_all();
    cut()
        .resize(1, ResizeOutcome::Done(Epoch(1)))
        .adopt(0, 1, 1)
        .breaks(NoSuccessAcrossACut, "resize");
}

#[test]
fn commands_tell_the_truth() {
    let done = ResizeOutcome::Done(Epoch(1));
    let changed = || Script::new().adopt(0, 1, 1).adopt(1, 1, 1);
    changed().resize(1, ResizeOutcome::Refused).resize(1, done).keeps_all();
    changed().resize(1, ResizeOutcome::Pending).keeps_all();
    changed().resize(1, ResizeOutcome::Refused).breaks(NoFalseSuccess, "refused");
    changed().resize(2, done).breaks(NoFalseSuccess, "other seats");
    Script::new().resize(1, done).breaks(NoFalseSuccess, "no rank adopted");

    let ended =
        |status| Script::new().kill(1).command([Event::JobEnded { status, elastic: false }]);
    ended(137).keeps_all();
    ended(0).breaks(NoFalseSuccess, "m1 never finished");
}

#[test]
fn drains_that_overlap_answer_for_every_move() {
    use ResizeOutcome::{Pending, Refused};
    let done = |epoch| ResizeOutcome::Done(Epoch(epoch));
    let together = || Script::new().seat(1, ["a", "b"]).drain(0, "a", done(1));
    together().drain(1, "b", done(1)).keeps_all();
    together().drain(1, "b", Pending).keeps_all();
    together().drain(1, "b", Refused).drain(1, "b", done(1)).keeps_all();
    together().breaks(NoFalseSuccess, "moved m1 unasked");
    together().drain(1, "c", done(1)).breaks(NoFalseSuccess, "moved m1 unasked");
    together().drain(1, "b", Refused).breaks(NoFalseSuccess, "refused, but moved m1");

    let first = || Script::new().seat(1, ["a", "node"]).drain(0, "a", done(1));
    first().drain(1, "b", Refused).keeps_all();
    let in_turn = || first().seat(2, ["a", "b"]);
    in_turn().drain(1, "b", done(2)).keeps_all();
    in_turn().drain(1, "b", Refused).resize(2, done(2)).keeps_all();
    in_turn().drain(1, "b", Refused).breaks(NoFalseSuccess, "refused, but moved m1");

    Script::new().leave(1).drain(0, "a", done(1)).breaks(NoFalseSuccess, "m1 unasked");
    let node = Some(NodeId::new(DomainId(0), "a"));
    let grown = Event::Adopted { epoch: Epoch(1), seats: Fingerprint(1), size: 3, node };
    Script::new().with(0, grown).drain(0, "a", done(1)).breaks(NoFalseSuccess, "size");
}

fn file_of(script: &Script, writer: usize) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let mut recorder = Recorder::create(directory.path(), "m0").unwrap();
    script.writers[writer].iter().for_each(|record| recorder.record(record.event.clone()).unwrap());
    recorder.flush().unwrap();
    std::fs::read(directory.path().read_dir().unwrap().next().unwrap().unwrap().path()).unwrap()
}

#[test]
fn a_file_that_ends_anywhere_is_read_as_far_as_it_goes() {
    let file = file_of(&Script::new().send(&[1, 2]), 0);
    let sent_in = |length| {
        let mut history = History::default();
        history.add_file(&file[..length]).unwrap();
        check(&history, &Network::default(), None).counts.sent
    };
    let counts: Vec<_> = (0..=file.len()).map(sent_in).collect();
    assert!(counts.is_sorted() && counts.ends_with(&[2]));
    assert_eq!(History::default().add_file(b"something else entirely"), Err(0));
}

/// Whether `received` is all of `sent` but some of those that are marked as of unknown outcome.
fn explains(sent: &[(u64, bool)], received: &[u64]) -> bool {
    let Some((&(payload, unknown), rest)) = sent.split_first() else { return received.is_empty() };
    (unknown && explains(rest, received))
        || (received.first() == Some(&payload) && explains(rest, &received[1..]))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 3000, ..Default::default() })]

    #[test]
    fn equal_payloads_are_judged_as_a_search_of_all_choices_would(
        sent in prop::collection::vec((0..2u64, any::<bool>()), 0..8),
        received in prop::collection::vec(0..2u64, 0..6),
    ) {
        let script = sent.iter().fold(Script::new(), |script, &(payload, unknown)| {
            script.send_as(0, payload, if unknown { Unknown } else { Completed })
        });
        let report = check(&script.receive(&received).history(), &Network::default(), None);
        prop_assert_eq!(report.kept(), explains(&sent, &received));
    }

    #[test]
    fn a_damaged_file_never_panics(damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..6)) {
        let script = Script::new().cut(&[(0, 1), (0, 2)], 9).send(&[1, 2]).reduce([1, 2], 3).hand_back().leave(0);
        let mut file = crate::record::HEADER.to_vec();
        script.writers[0].iter().for_each(|record| file.extend(causeway_wire::codec::encode(record)));
        damage.iter().for_each(|(at, value)| *at.get_mut(&mut file) = *value);
        let mut history = script.history();
        if history.add_file(&file).is_ok() {
            prop_assert!(check(&history, &script.network, None).counts.members >= 2);
        }
    }
}
