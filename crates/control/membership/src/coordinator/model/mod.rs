//! Every interleaving of the epoch protocol on three nodes in two domains, by stateright.
//!
//! The job, the participant, the fold and the decisions are the real code. The log is taken to be
//! one sequence, as Raft makes it. A node may lag it by any amount, and the leader may act on any
//! mix of the reports that nodes have ever made on the current version.

mod evictions;
mod node;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{
    Change, DomainId, JobId, JobSpec, MemberId, NodeId, Program, ProgramId, RankSettings, Seat,
    WorldId,
};
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::node::{Ghost, Node};
use super::ballot::Ballot;
use super::closing::killed_leaver;
use super::decide::{deaths, next_of_attempt, next_of_life};
use super::transit::wants_snapshot;
use crate::fold::Fold;
use crate::planted::{Bug, plant};
use crate::{Event, Finding, Job, NodeEntry, Protect, Report, Resize, Spawn, Token, Verdict};

/// A request: members and the places of nodes in [`State::nodes`].
#[derive(Clone, Copy, Debug)]
enum Ask {
    Move(&'static [(u32, usize)]),
    MoveBySnapshot(&'static [(u32, usize)]),
    Join(usize),
    Leave(u32),
    Snapshot,
    /// A world of one rank. The job then has only one founder, which keeps the states few enough.
    Spawn(usize),
}

struct Protocol {
    script: &'static [Ask],
    is_elastic: bool,
    faults: u8,
    bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq)]
struct Version(Arc<Job>);

impl Hash for Version {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.mark().hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    log: Vec<Version>,
    nodes: Vec<Node>,
    asked: usize,
    faults: u8,
    ghost: Ghost,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Ask,
    Log(Event),
    Learn(usize),
    Review(usize),
    Work(usize),
    Run(usize, usize),
    /// The faults.
    Misjudge(Event),
    Lose(usize),
    Kill(usize, usize),
    RestartAgent(usize),
    LosePower(usize),
    LoseProcesses(usize),
    LoseDisk(usize),
    GiveUpCapture(usize),
}

impl State {
    /// The first nodes have a founder each.
    fn new(nodes: &[NodeId], founders: u32, is_elastic: bool) -> Self {
        let nodes = nodes.iter().copied().map(Node::new).collect();
        let mut state = State { log: vec![], nodes, asked: 0, faults: 0, ghost: Ghost::default() };
        let program =
            Program { path: "p".into(), arguments: vec![], directory: "/".into(), number: 0 };
        let settings = RankSettings { elastic: is_elastic, ..RankSettings::default() };
        let spec = JobSpec {
            snapshots: causeway_wire::SnapshotPolicy::Auto,
            allocation: Default::default(),
            allowances: Default::default(),
            name: "job".into(),
            console: state.nodes[0].id.0,
            programs: vec![program],
            settings,
        };
        let seats =
            (0..founders).map(|at| seat(MemberId(at), state.nodes[at as usize].id)).collect();
        let job =
            Job::new(JobId(1), Token(0), spec, seats, &state.entries()).expect("the job is valid");
        state.log.push(Version(Arc::new(job)));
        state
    }

    fn job(&self) -> &Job {
        &self.log[self.log.len() - 1].0
    }

    fn runs_each_member_once(&self) -> bool {
        let mut members = BTreeSet::new();
        let is_fenced =
            |node: &Node| self.ghost.lost.contains(&node.id) && self.job().timeline().0 > 0;
        let mut running = self.nodes.iter().filter(|node| !is_fenced(node)).flat_map(Node::running);
        running.all(|member| members.insert(member))
    }

    fn entries(&self) -> Vec<NodeEntry> {
        let entry = |node: &Node| NodeEntry {
            id: node.id,
            name: String::new(),
            incarnation: node.incarnation,
        };
        self.nodes.iter().map(entry).collect()
    }

    fn append(&mut self, event: &Event) -> Option<()> {
        let mut job = self.job().clone();
        job.apply(event).ok()?;
        match event {
            Event::Commit | Event::Advance(_) => {
                let before = &self.log[self.log.len() - 1].0;
                job.committed_since(before).for_each(|it| self.ghost.judge_commit(before, it));
                if job.verdicts() != before.verdicts() {
                    self.ghost.judge_done(before, &job, &self.nodes);
                }
            }
            Event::Protect(event) => self.judge_protection(event, &job),
            Event::Lost(nodes) => self.ghost.lost.extend(nodes),
            Event::Settle { .. } | Event::SettleAndForget { .. } => {
                if let Some(snapshot) = job.safe_snapshot()
                    && !self.job().departing_holders().is_empty()
                {
                    let is_sole = |&holder: &NodeId| !snapshot.survives(|node| node == holder);
                    self.ghost.sole_holders.extend(snapshot.holders().filter(is_sole));
                }
                self.ghost.judge_done(&self.log[self.log.len() - 1].0, &job, &self.nodes);
            }
            _ => {}
        }
        self.log.push(Version(Arc::new(job)));
        self.nodes.iter_mut().for_each(|node| node.reports.clear());
        Some(())
    }

    fn ask(&mut self, ask: Ask) -> Option<()> {
        let (job, id) = (self.job(), |at: usize| self.nodes[at].id);
        let change = match ask {
            Ask::Move(moves) | Ask::MoveBySnapshot(moves) => {
                Change::Move(moves.iter().map(|&(who, to)| (MemberId(who), id(to))).collect())
            }
            Ask::Snapshot => {
                self.asked += 1;
                let freeze = self.freeze(self.job());
                let is_too_late = self.job().ending().is_some().then_some(());
                return freeze.map_or(is_too_late, |freeze| self.append(&freeze));
            }
            Ask::Join(at) => Change::Join(vec![seat(job.next_member(), id(at))]),
            Ask::Spawn(at) => {
                let (world, program) = (job.next_world(), ProgramId(job.program_count() as u32));
                Change::Join(vec![Seat { world, program, ..seat(job.next_member(), id(at)) }])
            }
            Ask::Leave(who) => Change::Leave(vec![MemberId(who)]),
        };
        let resize = Resize {
            base: job.epoch(),
            change,
            offer: vec![],
            release: vec![],
            amendment: None,
            by_snapshot: matches!(ask, Ask::MoveBySnapshot(_)),
            takes_free_nodes: false,
            is_drain: false,
            deadline: Duration::MAX,
        };
        let (token, resize) = (Token(self.asked as u64), Arc::new(resize));
        let is_free = job.attempt().is_none() && !job.stands_still();
        let spawn = matches!(ask, Ask::Spawn(_)).then(|| {
            let programs = job.spec().programs.clone();
            Arc::new(Spawn { parent: MemberId(0), serial: 1, programs, greeting: vec![] })
        });
        self.asked += 1;
        // One that no longer fits is refused, and leaves no trace.
        self.append(&Event::Begin { token, resize, spawn, nodes: self.entries() });
        is_free.then_some(())
    }

    /// Every event that the leader could log now.
    fn decisions(&self) -> Vec<Event> {
        let job = self.job();
        let hosts = || self.nodes.iter().filter(|node| job.hosts().contains(&node.id));
        let mut mixes: Vec<Vec<(NodeId, &BTreeSet<Finding>)>> = vec![Vec::new()];
        for node in hosts() {
            let heard = mixes.iter().flat_map(|mix| {
                node.reports
                    .iter()
                    .map(|findings| [mix.as_slice(), &[(node.id, findings)]].concat())
            });
            mixes.extend(heard.collect::<Vec<_>>());
        }
        let mut events = Vec::new();
        for mix in mixes {
            let fold = |domain: DomainId| {
                let mut fold =
                    Fold::new(job.version(), hosts().filter(|at| at.id.domain() == domain).count());
                for (_, findings) in mix.iter().filter(|(node, _)| node.domain() == domain) {
                    fold.add(&Report { version: job.version(), findings: (*findings).clone() });
                }
                (domain, fold.news())
            };
            let reports: BTreeMap<_, _> = job.domains().into_iter().map(fold).collect();
            let ballot =
                Ballot(reports.iter().map(|(&at, news)| (at, news.iter().collect())).collect());
            let deaths = deaths(job, &ballot);
            let fault = killed_leaver(job)
                .or_else(|| self.recovery(&ballot, &[], deaths.as_ref()))
                .or(deaths);
            let mut event = fault.or_else(|| recovery::next_step(job, &ballot));
            if !job.stands_still() {
                event = event
                    .or_else(|| next_of_attempt(job, job.attempt()?, &ballot, None))
                    .or_else(|| next_of_life(job, &ballot));
            }
            if matches!(event, Some(Event::Prepare(_))) && wants_snapshot(job) {
                let Some(Event::Protect(begin)) = self.freeze(&job.before_transit()) else {
                    continue;
                };
                event = Some(Event::PrepareBySnapshot(begin));
            }
            events.extend(event.filter(|event| !events.contains(event)));
        }
        events
    }
}

fn seat(member: MemberId, node: NodeId) -> Seat {
    Seat::new(member, node, WorldId(0), ProgramId(0))
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let nodes =
            [(0, "a"), (1, "b"), (1, "c")].map(|(at, name)| NodeId::new(DomainId(at), name));
        let founders =
            if self.script.iter().any(|ask| matches!(ask, Ask::Spawn(_))) { 1 } else { 2 };
        vec![State::new(&nodes, founders, self.is_elastic)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        plant(self.bug);
        let (job, may_fail) = (state.job(), state.faults < self.faults);
        steps.extend((state.asked < self.script.len()).then_some(Step::Ask));
        steps.extend(state.decisions().into_iter().map(Step::Log));
        for (at, node) in state.nodes.iter().enumerate() {
            steps.extend([Step::Learn(at), Step::Review(at), Step::Work(at)]);
            steps.extend((0..node.processes.len()).map(|process| Step::Run(at, process)));
            if may_fail && job.hosts().contains(&node.id) {
                steps.extend((0..node.processes.len()).map(|process| Step::Kill(at, process)));
                steps.extend(job.stands_still().then_some(Step::GiveUpCapture(at)));
                steps.extend([Step::RestartAgent(at), Step::LosePower(at), Step::Lose(at)]);
                steps.extend([Step::LoseProcesses(at), Step::LoseDisk(at)]);
            }
        }
        steps.extend(may_fail.then(|| Step::Misjudge(Event::Abort("a cut or a deadline".into()))));
        let spoil = Event::Protect(Protect::Spoil("a cut or a deadline".into()));
        steps
            .extend((may_fail && job.unsafe_snapshot().is_some()).then_some(Step::Misjudge(spoil)));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let replica = |at: usize| &*before.log[before.nodes[at].cursor].0;
        let is_current = |at: usize| before.nodes[at].cursor + 1 == before.log.len();
        let is_fault = matches!(
            step,
            Step::Misjudge(_)
                | Step::Lose(_)
                | Step::Kill(..)
                | Step::RestartAgent(_)
                | Step::LosePower(_)
                | Step::LoseProcesses(_)
                | Step::LoseDisk(_)
                | Step::GiveUpCapture(_)
        );
        let is_protected = before.faults == 0 && before.job().safe_snapshot().is_some();
        state.ghost.is_excused |= is_fault && (!is_protected || matches!(step, Step::Kill(..)));
        if let Step::Lose(at) | Step::LosePower(at) | Step::LoseProcesses(at) | Step::LoseDisk(at) =
            step
            && is_protected
        {
            state.ghost.wiped.insert(before.nodes[at].id);
        }
        match step {
            Step::Ask => state.ask(self.script[state.asked])?,
            Step::Log(event) | Step::Misjudge(event) => state.append(&event)?,
            Step::Lose(at) => loop {
                let lost = vec![state.nodes[at].id];
                let recovery = state.recovery(&Ballot(BTreeMap::new()), &lost, None);
                let event = recovery.unwrap_or(Event::Lost(lost));
                state.append(&event)?;
                if !matches!(event, Event::Redirect(_)) {
                    let is_kept =
                        !before.job().is_transit_safe() || state.job().attempt().is_some();
                    break state
                        .ghost
                        .require(is_kept || before.faults > 0, "a move outlives a node");
                }
            },
            Step::Learn(at) => state.nodes[at].cursor += usize::from(!is_current(at)),
            Step::Review(at) => {
                state.nodes[at].review(replica(at), is_current(at), &mut state.ghost)
            }
            Step::Work(at) => {
                state.nodes[at].work(&mut state.ghost);
                state.fetch(at, replica(at));
            }
            Step::GiveUpCapture(at) => state.nodes[at].give_up_capture(),
            Step::Run(at, process) => {
                // A parent waits for its spawn.
                let is_spawning = before.job().undecided().is_some_and(|it| it.spawn.is_some());
                let may_finish = before.asked == self.script.len() && !is_spawning;
                state.nodes[at].run(process, replica(at), may_finish, &mut state.ghost);
            }
            Step::Kill(at, process) => state.nodes[at].kill(process),
            Step::RestartAgent(at) => state.nodes[at].restart(),
            Step::LosePower(at) => state.nodes[at].lose_power(),
            Step::LoseProcesses(at) => state.nodes[at].lose_processes(),
            Step::LoseDisk(at) => state.nodes[at].lose_disk(),
        }
        let has_changed =
            state.log != before.log || state.nodes != before.nodes || state.asked != before.asked;
        has_changed.then(|| State { faults: state.faults + u8::from(is_fault), ..state })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("starts, commits and outcomes are sound", |_, state: &State| {
                state.ghost.broken.is_none()
            }),
            Property::always("at most one copy of a member runs", |_, state: &State| {
                state.runs_each_member_once()
            }),
            Property::always(
                "only a fault fails a job, and no loss of a node fails a protected one",
                |model: &Self, state: &State| {
                    let is_long =
                        model.script.iter().any(|ask| matches!(ask, Ask::MoveBySnapshot(_)));
                    state.ghost.is_excused
                        || is_long && !state.ghost.sole_holders.is_disjoint(&state.ghost.wiped)
                        || state.job().exit_code() == 0
                },
            ),
            Property::eventually("the job closes and leaves no process", |_, state: &State| {
                state.job().is_closed() && state.nodes.iter().all(|node| node.processes.is_empty())
            }),
            Property::sometimes("every resize is done", |model: &Self, state: &State| {
                let verdicts = state.job().verdicts().iter();
                verdicts.filter(|(_, it)| matches!(it, Verdict::Done { .. })).count()
                    == model
                        .script
                        .iter()
                        .filter(|ask| !matches!(ask, Ask::Snapshot | Ask::Spawn(_)))
                        .count()
            }),
        ]
    }
}

/// A fault can break a deadlock, so each smaller number of faults is checked too.
fn check(script: &'static [Ask], is_elastic: bool, faults_max: u8) {
    for faults in 0..=faults_max {
        let checker = Protocol { script, is_elastic, faults, bug: None }
            .checker()
            .threads(2)
            .spawn_dfs()
            .join();
        println!("{script:?} with {faults} faults: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn a_move() {
    check(&[Ask::Move(&[(0, 2)])], false, 1);
}

#[test]
fn a_move_by_snapshot() {
    check(&[Ask::MoveBySnapshot(&[(0, 1)])], false, 1);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_move_by_snapshot_home_or_with_two_faults() {
    check(&[Ask::MoveBySnapshot(&[(1, 0)])], false, 1);
    check(&[Ask::MoveBySnapshot(&[(0, 2)])], false, 2);
}

#[test]
fn a_move_takes_the_place_of_a_snapshot_in_progress() {
    check(&[Ask::Snapshot, Ask::MoveBySnapshot(&[(1, 0)])], false, 0);
}

#[test]
fn a_swap() {
    check(&[Ask::Move(&[(0, 1), (1, 0)])], true, 1);
}

#[test]
fn a_join() {
    check(&[Ask::Join(2)], true, 1);
}

#[test]
fn a_leave() {
    check(&[Ask::Leave(1)], true, 1);
}

#[test]
fn a_snapshot() {
    check(&[Ask::Snapshot], false, 1);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_spawn_or_the_end_of_a_world_after_a_snapshot() {
    check(&[Ask::Snapshot, Ask::Spawn(1)], false, 1);
    check(&[Ask::Spawn(1), Ask::Snapshot], false, 1);
}

#[test]
fn the_model_finds_planted_bugs() {
    let of_moves =
        [Bug::FoldOneShort, Bug::ReleaseUndecided, Bug::StartAgain, Bug::DoneWithResidue];
    let of_snapshots =
        [Bug::HearEarlyFrames, Bug::ReleaseUndecided, Bug::SavedTooSoon, Bug::UndoBesideOldRanks];
    let of_spawns = [Bug::KeepSpawnAnswers, Bug::AdoptAbandonedEpochs];
    let cases: [(&[Bug], &'static [Ask]); 5] = [
        (&[Bug::StartsOnDisk], &[Ask::Spawn(1)]),
        (&[Bug::RunInTransit], &[Ask::MoveBySnapshot(&[(0, 1)])]),
        (&of_moves, &[Ask::Move(&[(0, 2)])]),
        (&of_snapshots, &[Ask::Snapshot]),
        (&of_spawns, &[Ask::Snapshot, Ask::Spawn(1)]),
    ];
    for (bug, script) in
        cases.iter().flat_map(|&(bugs, script)| bugs.iter().map(move |&bug| (bug, script)))
    {
        let protocol = Protocol { script, is_elastic: false, faults: 1, bug: Some(bug) };
        let checker =
            protocol.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        let mut found = checker.discoveries().into_keys();
        assert!(found.any(|property| property != "every resize is done"), "{bug:?} was not found");
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn two_resizes_or_two_faults() {
    check(&[Ask::Move(&[(0, 2)]), Ask::Move(&[(0, 1)])], false, 1);
    check(&[Ask::Join(2), Ask::Leave(0)], true, 1);
    check(&[Ask::Move(&[(0, 2)])], false, 2);
    check(&[Ask::Leave(1)], true, 2);
    check(&[Ask::Snapshot, Ask::Move(&[(0, 2)])], false, 1);
    check(&[Ask::Snapshot], false, 2);
    check(&[Ask::Snapshot, Ask::MoveBySnapshot(&[(1, 0)])], false, 1);
}
