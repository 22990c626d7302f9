//! A model check of the notice by which a parted host's nodes tell each other of writes to their own disks.
//!
//! Three ranks each try to make one name, in a way that fails if it exists. One of them may move meanwhile, and each node
//! hears of that when it does. On one kernel exactly one call would succeed. A rank that missed a finished write would
//! succeed too, so that is covered. `journal/writes-to-a-nodes-own-disk.md` has what follows from it.

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODES: usize = 3;
const RANKS: usize = 3;
const MOVER: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A node that is told names the host's nodes as it knows them.
    AnswerNamesNodes,
    /// A target that does not know the job drops the notice.
    SourcesFirst,
    /// The source's list goes into the mover's ledger.
    LedgerCarriesList,
    /// A writer reads its node's list again once its notice has been heard.
    CheckAfterTelling,
    /// A node whose list has another's notice first gives the directory up.
    LateNodeYields,
    /// Of the others, the one with the lowest number wins.
    LowestWins,
}

const RULES: [Rule; 6] = {
    use Rule::*;
    [
        AnswerNamesNodes,
        SourcesFirst,
        LedgerCarriesList,
        CheckAfterTelling,
        LateNodeYields,
        LowestWins,
    ]
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Move {
    #[default]
    Unknown,
    Logged,
    Committed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Call {
    #[default]
    Unmade,
    /// It has found no other node's notice.
    Checked,
    Telling {
        told: [bool; NODES],
        has_heard_of_target: bool,
        is_beaten: bool,
    },
    /// Its keeper has let it go to the kernel.
    Running,
    Succeeded,
    Failed,
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    view: Move,
    /// Whether the first notice in its list is its own.
    contends: Option<bool>,
    has_foreign_notice: bool,
    has_name: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Move,
    nodes: [Node; NODES],
    calls: [Call; RANKS],
    /// Whether the mover's ledger has any notice, once the list has been copied.
    ledger: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Propose,
    Learn(usize),
    Copy,
    Commit,
    Advance(usize),
    Tell(usize, usize),
}

struct Host {
    /// Those of rank 0, of the others, and the mover's target.
    nodes: [usize; NODES],
    is_mkdir: bool,
    without: Option<Rule>,
}

impl Host {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn node_of(&self, state: &State, rank: usize) -> usize {
        let has_moved = rank == MOVER && state.log == Move::Committed;
        self.nodes[if has_moved { 2 } else { rank.min(1) }]
    }

    /// Those that the rank's agent asks next.
    fn untold(&self, state: &State, rank: usize) -> Vec<usize> {
        let Call::Telling { told, has_heard_of_target, .. } = state.calls[rank] else {
            return Vec::new();
        };
        let view = state.nodes[self.node_of(state, rank)].view;
        let mut nodes = self.nodes[..2].to_vec();
        nodes.retain(|&it| !told[it]);
        let is_due = nodes.is_empty() || view == Move::Committed || !self.has(Rule::SourcesFirst);
        if is_due && (view >= Move::Logged || has_heard_of_target) && !told[self.nodes[2]] {
            nodes.push(self.nodes[2]);
        }
        nodes
    }

    fn advance(&self, state: &mut State, rank: usize) -> Option<Call> {
        let (at, has_told_all) = (self.node_of(state, rank), self.untold(state, rank).is_empty());
        let has_brought = at == self.nodes[2] && state.ledger == Some(true);
        let node = &mut state.nodes[at];
        let has_notice = node.has_foreign_notice || has_brought;
        let give_up = |node: &mut Node| {
            node.has_name |= self.is_mkdir;
            if self.is_mkdir { Call::Running } else { Call::Stopped }
        };
        Some(match state.calls[rank] {
            Call::Unmade if has_notice && node.contends != Some(true) => give_up(node),
            Call::Unmade if node.has_name => Call::Running,
            Call::Unmade => Call::Checked,
            Call::Checked => {
                let is_late = self.is_mkdir && !*node.contends.get_or_insert(true);
                let told = std::array::from_fn(|it| it == at);
                match is_late && self.has(Rule::LateNodeYields) {
                    true => give_up(node),
                    false => Call::Telling { told, has_heard_of_target: false, is_beaten: false },
                }
            }
            Call::Telling { is_beaten, .. } if has_told_all => match self.is_mkdir {
                true if is_beaten && self.has(Rule::LowestWins) => give_up(node),
                false if has_notice && self.has(Rule::CheckAfterTelling) => give_up(node),
                _ => Call::Running,
            },
            Call::Running if std::mem::replace(&mut node.has_name, true) => Call::Failed,
            Call::Running => Call::Succeeded,
            _ => return None,
        })
    }

    fn tell(&self, state: &mut State, rank: usize, to: usize) {
        let from = self.node_of(state, rank);
        let Call::Telling { told, has_heard_of_target, is_beaten } = &mut state.calls[rank] else {
            unreachable!("only a teller has nodes to ask")
        };
        told[to] = true;
        let node = &mut state.nodes[to];
        if to != self.nodes[2] || node.view >= Move::Logged {
            node.has_foreign_notice = true;
            *is_beaten |= *node.contends.get_or_insert(false) && to < from;
            *has_heard_of_target |= node.view >= Move::Logged && self.has(Rule::AnswerNamesNodes);
        }
    }
}

impl Model for Host {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Propose, Step::Copy, Step::Commit]);
        steps.extend((0..NODES).map(Step::Learn));
        for rank in 0..RANKS {
            steps.push(Step::Advance(rank));
            steps.extend(self.untold(state, rank).into_iter().map(|to| Step::Tell(rank, to)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let (mut state, [_, source, target]) = (last.clone(), self.nodes);
        let is_staged = [source, target].iter().all(|&it| last.nodes[it].view == Move::Logged);
        match step {
            Step::Propose => state.log = state.log.max(Move::Logged),
            Step::Learn(at) => state.nodes[at].view = state.log,
            Step::Copy if is_staged && last.ledger.is_none() => {
                let Node { has_foreign_notice, contends, .. } = last.nodes[source];
                let has_any = has_foreign_notice || contends.is_some();
                state.ledger = Some(has_any && self.has(Rule::LedgerCarriesList));
                // What a rank there has written holds its host.
                let has_written = last.calls[1..].iter().any(|it| *it != Call::Unmade);
                state.ledger.take_if(|_| has_written);
            }
            Step::Commit if last.ledger.is_some() && last.calls[MOVER] == Call::Unmade => {
                (state.log, state.nodes[target].view) = (Move::Committed, Move::Committed);
            }
            Step::Copy | Step::Commit => {}
            Step::Advance(rank) => state.calls[rank] = self.advance(&mut state, rank)?,
            Step::Tell(rank, to) => self.tell(&mut state, rank, to),
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn count(state: &State, call: Call) -> usize {
            state.calls.iter().filter(|it| **it == call).count()
        }
        vec![
            Property::always("no two calls succeed", |_, state| count(state, Call::Succeeded) <= 1),
            Property::always("no mkdir is stopped", |host: &Self, state| {
                !host.is_mkdir || count(state, Call::Stopped) == 0
            }),
            Property::eventually("one succeeds, or the job is stopped", |_, state| {
                count(state, Call::Stopped) > 0
                    || count(state, Call::Succeeded) == 1 && count(state, Call::Failed) == RANKS - 1
            }),
            Property::sometimes("the mover calls on its target", |_, state: &State| {
                state.log == Move::Committed && state.calls[MOVER] == Call::Succeeded
            }),
        ]
    }
}

/// The nodes have every order of numbers.
fn hosts(without: Option<Rule>) -> impl Iterator<Item = Host> {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let both = move |nodes| [false, true].map(|is_mkdir| Host { nodes, is_mkdir, without });
    orders.into_iter().flat_map(both)
}

#[test]
fn one_call_makes_a_name_through_races_and_a_move() {
    for host in hosts(None) {
        let checker = host.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in RULES {
        let fails = |host: Host| {
            let checker = host.checker().finish_when(HasDiscoveries::AnyFailures);
            checker.spawn_bfs().join().discovery("no two calls succeed").is_some()
        };
        assert!(hosts(Some(rule)).any(fails), "{rule:?} is not");
    }
}
