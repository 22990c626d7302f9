//! A model check of a collective step's copy, which overtakes the records before it in its pair.
//!
//! One rank writes files, and sends messages and steps to another, which may leave. Frames are lost,
//! repeated and reordered at will, and both ranks may go back to a snapshot. A move is a loss of frames
//! and nothing more, since a rank's memory moves whole. `journal/votes-that-overtake.md` has the reasons.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The receiver passes over an original whose copy it has taken.
    Remember,
    /// That memory is part of its image.
    RememberInImage,
    /// A copy confirms nothing. Only originals do, in order.
    ConfirmInOrder,
    /// No copy is made while a record with its label is unconfirmed.
    KeepLabelsOrder,
    /// A copy waits, as any frame does, until the files that were changed before it are home.
    Fence,
    /// A sealed leaver takes no copy.
    Seal,
    /// A copy from an abandoned timeline is dropped.
    Timeline,
    /// The original is sent although its copy has been.
    SendOriginal,
}

const RULES: [Rule; 8] = {
    use Rule::*;
    [
        Remember,
        RememberInImage,
        ConfirmInOrder,
        KeepLabelsOrder,
        Fence,
        Seal,
        Timeline,
        SendOriginal,
    ]
};

/// A step's label names its call and its epoch. A persistent call uses one label again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Label {
    Message,
    Step { epoch: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Record {
    number: u8,
    label: Label,
    /// Whether the sender had written its file.
    follows_write: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Ranks {
    sent: Vec<Record>,
    copied: BTreeSet<u8>,
    confirmed: u8,
    has_written: bool,
    is_file_home: bool,
    accepted: u8,
    overtaken: BTreeSet<u8>,
    /// In the order in which receives could match them.
    delivered: Vec<Record>,
    /// How many had been delivered at the seal.
    sealed_at: Option<usize>,
    /// Once the sender has the ledger: what it has taken back.
    returned: Option<Vec<Record>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    ranks: Ranks,
    snapshot: Option<Ranks>,
    /// The copies that were on their way at the rollback, once that has happened.
    abandoned: Option<Vec<Record>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write,
    Flush,
    Send(Label),
    /// A frame that has once been made may arrive at any time, and any number of times.
    Original(Record),
    Copy(Record),
    Confirmation,
    Seal,
    Ledger,
    Snapshot,
    RollBack,
}

struct Pair {
    records_max: usize,
    /// An elastic job has leavers, and any other has snapshots.
    is_elastic: bool,
    broken: Option<Rule>,
}

impl Pair {
    fn obeys(&self, rule: Rule) -> bool {
        self.broken != Some(rule)
    }

    fn send(&self, ranks: &mut Ranks, label: Label) {
        let number = ranks.sent.len() as u8;
        let has_namesake = ranks.sent[ranks.confirmed.into()..].iter().any(|it| it.label == label);
        if label != Label::Message && !(has_namesake && self.obeys(Rule::KeepLabelsOrder)) {
            ranks.copied.insert(number);
        }
        ranks.sent.push(Record { number, label, follows_write: ranks.has_written });
    }

    fn take_original(&self, ranks: &mut Ranks, record: Record) {
        if record.number == ranks.accepted && ranks.sealed_at.is_none() {
            ranks.accepted += 1;
            if !(ranks.overtaken.remove(&record.number) && self.obeys(Rule::Remember)) {
                ranks.delivered.push(record);
            }
        }
    }

    fn take_copy(&self, ranks: &mut Ranks, record: Record) {
        let is_refused = ranks.sealed_at.is_some() && self.obeys(Rule::Seal);
        if !is_refused && record.number >= ranks.accepted && ranks.overtaken.insert(record.number) {
            ranks.delivered.push(record);
            if !self.obeys(Rule::ConfirmInOrder) {
                ranks.accepted = record.number + 1;
            }
        }
    }
}

impl Ranks {
    fn copies(&self) -> impl Iterator<Item = Record> {
        self.sent.iter().copied().filter(|record| self.copied.contains(&record.number))
    }

    fn has_passed_fence(&self, record: &Record) -> bool {
        self.is_file_home || !record.follows_write
    }

    fn fates(&self, record: &Record) -> usize {
        let returned = self.returned.iter().flatten();
        self.delivered.iter().chain(returned).filter(|it| *it == record).count()
    }

    /// The sender's part of "flushed", and of a leaver's "drained".
    fn is_settled(&self) -> bool {
        self.returned.is_some() || usize::from(self.confirmed) == self.sent.len()
    }
}

impl Model for Pair {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, State { ranks, snapshot, abandoned }: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Write, Action::Flush, Action::Confirmation]);
        if ranks.sent.len() < self.records_max && ranks.returned.is_none() {
            let labels = [Label::Message, Label::Step { epoch: 0 }, Label::Step { epoch: 1 }];
            actions.extend(labels.map(Action::Send));
        }
        let is_sent =
            |it: &Record| self.obeys(Rule::SendOriginal) || !ranks.copied.contains(&it.number);
        let originals = ranks.sent.iter().filter(|it| ranks.has_passed_fence(it) && is_sent(it));
        actions.extend(originals.copied().map(Action::Original));
        let has_left = |it: &Record| ranks.has_passed_fence(it) || !self.obeys(Rule::Fence);
        let stale = abandoned.iter().flatten().filter(|_| !self.obeys(Rule::Timeline));
        actions.extend(ranks.copies().filter(has_left).chain(stale.copied()).map(Action::Copy));
        actions.extend(match (self.is_elastic, snapshot, abandoned) {
            (true, ..) if ranks.sealed_at.is_none() => Some(Action::Seal),
            (true, ..) => ranks.returned.is_none().then_some(Action::Ledger),
            (false, None, None) => Some(Action::Snapshot),
            (false, Some(_), _) => Some(Action::RollBack),
            (false, None, Some(_)) => None,
        });
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let ranks = &mut state.ranks;
        match action {
            Action::Write => ranks.has_written = true,
            Action::Flush => ranks.is_file_home = ranks.has_written,
            Action::Send(label) => self.send(ranks, label),
            Action::Original(record) => self.take_original(ranks, record),
            Action::Copy(record) => self.take_copy(ranks, record),
            Action::Confirmation => ranks.confirmed = ranks.accepted,
            Action::Seal => ranks.sealed_at = Some(ranks.delivered.len()),
            Action::Ledger => ranks.returned = Some(ranks.sent[ranks.accepted.into()..].to_vec()),
            Action::Snapshot => {
                let image = state.snapshot.insert(ranks.clone());
                image.overtaken.retain(|_| self.obeys(Rule::RememberInImage));
            }
            Action::RollBack => {
                state.abandoned = Some(ranks.copies().collect());
                *ranks = state.snapshot.take()?;
            }
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each label's records come once and in order", |_, state: &State| {
                let Ranks { sent, delivered, .. } = &state.ranks;
                // So a call takes only its own steps, of its own epoch.
                delivered.iter().all(|last| {
                    let namesakes = |all: &[Record]| -> Vec<_> {
                        all.iter().copied().filter(|it| it.label == last.label).collect()
                    };
                    namesakes(sent).starts_with(&namesakes(delivered))
                })
            }),
            Property::always(
                "no record comes before the files that it follows",
                |_, state: &State| {
                    state.ranks.delivered.iter().all(|record| state.ranks.has_passed_fence(record))
                },
            ),
            Property::always("nothing is delivered after the seal", |_, state: &State| {
                state.ranks.sealed_at.is_none_or(|count| count == state.ranks.delivered.len())
            }),
            Property::always("a settled message is delivered or returned", |_, state: &State| {
                let ranks = &state.ranks;
                // A step that has overtaken may be both. No program hears of a returned step.
                let is_right = |it: &Record| match it.label {
                    Label::Message => ranks.fates(it) == 1,
                    Label::Step { .. } => ranks.fates(it) >= 1,
                };
                !ranks.is_settled() || ranks.sent.iter().all(is_right)
            }),
            Property::eventually("all is settled in the end", |pair: &Self, state: &State| {
                let ranks = &state.ranks;
                ranks.is_settled()
                    && (ranks.sent.len() == pair.records_max || ranks.returned.is_some())
            }),
            Property::sometimes("a step overtakes a message", |_, state: &State| {
                !state.ranks.delivered.is_sorted()
            }),
        ]
    }
}

#[test]
fn the_rules_keep_the_promises_through_a_leave_and_through_a_rollback() {
    for (is_elastic, records_max) in [(true, 5), (false, 3)] {
        let checker = Pair { records_max, is_elastic, broken: None }.checker().spawn_dfs().join();
        println!(
            "{records_max} records, elastic {is_elastic}: {} states",
            checker.unique_state_count()
        );
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in RULES {
        let is_caught = |is_elastic| {
            let checker = Pair { records_max: 2, is_elastic, broken: Some(rule) }.checker();
            let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
            checker.discoveries().keys().any(|&name| name != "a step overtakes a message")
        };
        assert!(is_caught(true) || is_caught(false), "{rule:?} is not");
    }
}
