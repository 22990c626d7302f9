//! A model check of snapshots whose ranks run on once they are copied, before the console has marked.
//!
//! It knows no rule for a consistent cut. It puts the images and the marked files together, and requires that a
//! job with no snapshot could be in just that state. `journal/releasing-ranks-early.md` has what follows from it.

use std::collections::{BTreeSet, HashSet};

use stateright::{Checker, HasDiscoveries, Model, Property};

/// Rank 0 is at home, and writes to the disk itself. The others share a node in a cloud.
const RANKS: usize = 3;

fn are_neighbours(one: usize, other: usize) -> bool {
    one != other && one.min(other) > 0
}

/// What keeps a rank that has been copied from one that has not.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Gate {
    /// A rank that has yet to be copied does not get the messages of one that has been.
    Messages,
    /// And its confirmations.
    Confirmations,
    /// No rank is copied until its neighbours have stopped.
    NodeStops,
    /// No rank runs on until its neighbours have been copied. That they have stopped is not enough.
    NodeWaits,
    /// A copied rank's changes to files wait for the mark.
    Writes,
    Locks,
    Unlocks,
    /// So does all that the console notes: output, effects outside the job, and the answers to file calls.
    Records,
    /// Reads of an open input are not seen. So it is looked at before any rank runs on, and again once it is noted.
    Baseline,
    /// A node that gives up opens its gates. So its images count only if it has kept them shut until the mark.
    Faults,
}

const GATES: [Gate; 10] = {
    use Gate::*;
    [
        Messages,
        Confirmations,
        NodeStops,
        NodeWaits,
        Writes,
        Locks,
        Unlocks,
        Records,
        Baseline,
        Faults,
    ]
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    /// To the next rank. A neighbour reads the payload straight from the sender's buffer.
    Send,
    ReuseBuffer,
    /// Or a store to shared memory: nobody keeps a copy.
    Signal,
    Write,
    Read,
    TryLock,
    Unlock,
    Print,
    /// Of a file that another process changes. Only what a replay must repeat is kept, in [`Input::read_ahead`].
    ReadInput,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Rank {
    calls: u8,
    has_sent: bool,
    is_confirmed: bool,
    has_reused_buffer: bool,
    /// Whether the payload that it got had been overwritten.
    received: Option<bool>,
    signals_sent: u8,
    signals_taken: u8,
    writes: u8,
    read: [u8; RANKS],
    has_lock: bool,
    was_refused_lock: bool,
    lines: u8,
}

/// What has reached home from each rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Home {
    writes: [u8; RANKS],
    lines: [u8; RANKS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Frame {
    from: usize,
    to: usize,
    is_confirmation: bool,
    /// Its sender has said that it runs ahead of the mark.
    is_ahead: bool,
}

/// An open input. Each value says whether the other process had changed it by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Input {
    now: bool,
    baseline: Option<bool>,
    /// In the mark's interval.
    noted: Option<bool>,
    /// The first answer that a rank had after its copy.
    read_ahead: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    ranks: [Rank; RANKS],
    home: Home,
    /// Any of them may arrive at any time, any number of times.
    frames: BTreeSet<Frame>,
    is_stopped: [bool; RANKS],
    images: [Option<Rank>; RANKS],
    mark: Option<Home>,
    input: Input,
    /// By rank: its agent has died, or waited too long for the mark.
    has_given_up: [bool; RANKS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call(usize, Call),
    Deliver(Frame),
    /// A rank's writes and lines reach home.
    Flush(usize),
    Stop(usize),
    /// The image takes in the signals that are pending.
    Copy(usize),
    Release(usize),
    Mark,
    /// For this rank's node.
    GiveUp(usize),
    TakeBaseline,
    ChangeInput,
    NoteInput,
}

struct Job {
    calls: &'static [Call],
    calls_each: u8,
    calls_in_all: u8,
    missing: Option<Gate>,
    /// The states of an undisturbed job. Absent in that job itself.
    undisturbed: Option<HashSet<([Rank; RANKS], Home)>>,
}

impl Job {
    fn new(calls: &'static [Call], calls_in_all: u8, missing: Option<Gate>) -> Self {
        let job = Self { calls, calls_each: 2, calls_in_all, missing, undisturbed: None };
        let (mut seen, mut open) = (HashSet::new(), job.init_states());
        while let Some(state) = open.pop() {
            if seen.insert(state.clone()) {
                open.extend(job.next_states(&state));
            }
        }
        let undisturbed = Some(seen.into_iter().map(|state| (state.ranks, state.home)).collect());
        Self { undisturbed, ..job }
    }

    fn has(&self, gate: Gate) -> bool {
        self.missing != Some(gate)
    }

    fn holds(&self, state: &State, at: usize, gate: Gate) -> bool {
        self.has(gate) && !state.has_given_up[at]
    }

    fn input_steps(&self, state: &State) -> impl Iterator<Item = Step> {
        let Input { now, baseline, noted, .. } = state.input;
        let has_input = self.undisturbed.is_some() && self.calls.contains(&Call::ReadInput);
        let steps = [
            (Step::ChangeInput, !now),
            (Step::TakeBaseline, baseline.is_none()),
            (Step::NoteInput, noted.is_none() && state.mark.is_some()),
        ];
        steps.into_iter().filter(move |step| has_input && step.1).map(|step| step.0)
    }

    /// Nothing, if the call cannot be made now.
    fn call(&self, state: &mut State, at: usize, call: Call) -> Option<()> {
        let is_after_copy = state.images[at].is_some();
        let is_ahead = is_after_copy && !state.has_given_up[at];
        let passes = |gate| !(self.has(gate) && is_ahead && state.mark.is_none());
        let is_locked = state.ranks.iter().any(|rank| rank.has_lock);
        let rank = &mut state.ranks[at];
        rank.calls += 1;
        match call {
            Call::Send if !rank.has_sent => {
                rank.has_sent = true;
                let to = (at + 1) % RANKS;
                state.frames.insert(Frame { from: at, to, is_confirmation: false, is_ahead });
            }
            Call::ReuseBuffer if rank.is_confirmed => rank.has_reused_buffer = true,
            Call::Signal => {
                rank.signals_sent += 1;
                state.ranks[(0..RANKS).find(|&other| are_neighbours(at, other))?].signals_taken +=
                    1;
            }
            Call::Write if passes(Gate::Writes) => {
                rank.writes += 1;
                state.home.writes[at] += u8::from(at == 0);
            }
            Call::Read => rank.read = state.home.writes,
            Call::TryLock if !rank.has_lock && passes(Gate::Locks) => {
                (rank.has_lock, rank.was_refused_lock) = (!is_locked, is_locked);
            }
            Call::Unlock if rank.has_lock && passes(Gate::Unlocks) => rank.has_lock = false,
            Call::Print if passes(Gate::Records) => rank.lines += 1,
            Call::ReadInput if is_after_copy => {
                _ = state.input.read_ahead.get_or_insert(state.input.now)
            }
            Call::ReadInput => {}
            _ => return None,
        }
        Some(())
    }

    fn deliver(&self, state: &mut State, frame: Frame) -> Option<()> {
        let Frame { from, to, is_confirmation, .. } = frame;
        let is_after_copy = state.images[to].is_some();
        let gate = if is_confirmation { Gate::Confirmations } else { Gate::Messages };
        if state.is_stopped[to] || self.holds(state, to, gate) && frame.is_ahead && !is_after_copy {
            return None;
        } else if is_confirmation {
            state.ranks[to].is_confirmed = true;
        } else {
            let is_overwritten = are_neighbours(from, to) && state.ranks[from].has_reused_buffer;
            state.ranks[to].received.get_or_insert(is_overwritten);
            let is_ahead = is_after_copy && !state.has_given_up[to];
            state.frames.insert(Frame { from: to, to: from, is_confirmation: true, is_ahead });
        }
        Some(())
    }
}

impl Model for Job {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let has_calls = state.ranks.iter().map(|rank| rank.calls).sum::<u8>() < self.calls_in_all;
        let has_stopped = |at: usize| state.is_stopped[at] || state.images[at].is_some();
        let is_home = |at: usize, rank: Rank| {
            state.home.writes[at] >= rank.writes && state.home.lines[at] >= rank.lines
        };
        steps.extend(self.input_steps(state));
        if state.mark.is_some() && state.images.iter().all(Option::is_some) {
            return;
        }
        for (at, &rank) in state.ranks.iter().enumerate() {
            let mut neighbours = (0..RANKS).filter(|&other| are_neighbours(at, other));
            if state.is_stopped[at] && state.images[at].is_none() {
                let may_copy = !self.has(Gate::NodeStops) || neighbours.all(has_stopped);
                steps.extend(may_copy.then_some(Step::Copy(at)));
            } else if state.is_stopped[at] {
                let may_run =
                    !self.has(Gate::NodeWaits) || neighbours.all(|it| state.images[it].is_some());
                let lacks_baseline = self.has(Gate::Baseline)
                    && self.input_steps(state).any(|it| it == Step::TakeBaseline);
                let may_run = may_run && !lacks_baseline;
                steps.extend(may_run.then_some(Step::Release(at)));
            } else if has_calls && rank.calls < self.calls_each {
                steps.extend(self.calls.iter().map(|&call| Step::Call(at, call)));
            }
            steps.extend((!is_home(at, rank)).then_some(Step::Flush(at)));
            steps
                .extend((self.undisturbed.is_some() && !has_stopped(at)).then_some(Step::Stop(at)));
        }
        steps.extend(state.frames.iter().copied().map(Step::Deliver));
        if self.undisturbed.is_some()
            && state.mark.is_none()
            && state.has_given_up == [false; RANKS]
        {
            steps.extend([0, 1].into_iter().filter(|&at| has_stopped(at)).map(Step::GiveUp));
        }
        let has_voted =
            |at| has_stopped(at) && is_home(at, state.images[at].unwrap_or(state.ranks[at]));
        steps.extend((state.mark.is_none() && (0..RANKS).all(has_voted)).then_some(Step::Mark));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Call(at, call) => self.call(&mut state, at, call)?,
            Step::Deliver(frame) => self.deliver(&mut state, frame)?,
            Step::Flush(at) => {
                state.home.writes[at] = state.ranks[at].writes;
                state.home.lines[at] = state.ranks[at].lines;
            }
            Step::Stop(at) => state.is_stopped[at] = true,
            Step::Copy(at) => state.images[at] = Some(state.ranks[at]),
            Step::Release(at) => state.is_stopped[at] = false,
            Step::Mark => state.mark = Some(state.home),
            Step::GiveUp(at) => {
                state.has_given_up = std::array::from_fn(|it| it == at || are_neighbours(at, it));
            }
            Step::TakeBaseline => state.input.baseline = Some(state.input.now),
            Step::ChangeInput => state.input.now = true,
            Step::NoteInput => state.input.noted = Some(state.input.now),
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a rollback gives a state of an undisturbed job",
                |job: &Self, state: &State| {
                    let ([Some(a), Some(b), Some(c)], Some(mark)) = (state.images, state.mark)
                    else {
                        return true;
                    };
                    job.has(Gate::Faults) && state.has_given_up.contains(&true)
                        || job
                            .undisturbed
                            .as_ref()
                            .is_some_and(|all| all.contains(&([a, b, c], mark)))
                },
            ),
            Property::always("a replay reads what was read ahead", |_, state: &State| {
                let Input { now, baseline, noted, read_ahead } = state.input;
                let may_go_back = noted == Some(now) && baseline == noted;
                !may_go_back || read_ahead.is_none_or(|read| read == now)
            }),
            Property::eventually("no gate keeps the mark from coming", |_, state: &State| {
                state.mark.is_some()
            }),
        ]
    }
}

const MESSAGES: &[Call] = &[Call::Send, Call::ReuseBuffer];
const FILES: &[Call] = &[Call::Write, Call::Read];
const LOCKS: &[Call] = &[Call::TryLock, Call::Unlock];
const INPUTS: &[Call] = &[Call::ReadInput, Call::Print];
const ALL: &[Call] = {
    use Call::*;
    &[Send, ReuseBuffer, Signal, Write, Read, TryLock, Unlock, Print]
};

#[test]
fn the_gates_are_enough_with_none_for_reads_of_files_or_of_a_senders_buffer() {
    for (calls, count) in [(MESSAGES, 6), (FILES, 6), (LOCKS, 6), (INPUTS, 3), (ALL, 3)] {
        let checker = Job::new(calls, count, None).checker().threads(2).spawn_dfs().join();
        println!("{count} of {calls:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_gate_is_needed() {
    for gate in GATES {
        let calls = if gate == Gate::Baseline { INPUTS } else { ALL };
        let checker = Job::new(calls, 3, Some(gate)).checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        assert!(!checker.discoveries().is_empty(), "{gate:?} is not");
    }
}
