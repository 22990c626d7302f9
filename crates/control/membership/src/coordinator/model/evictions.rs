//! Drains and levels in a parity group, with faults. It takes more nodes than every interleaving allows, so all but one
//! act on each version at once. Images, moves, the leader, requests and faults still come in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{Change, DomainId, NodeId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::node::Node;
use super::{Protocol, State, Step, recovery};
use crate::coordinator::ballot::Ballot;
use crate::coordinator::decide::{deaths, next_of_attempt};
use crate::coordinator::overlap::next_of_attempts;
use crate::coordinator::snapshots::{Wait, lacks_margin_for_drains, wait_before};
use crate::fold::Fold;
use crate::planted::{Bug, plant};
use crate::{
    Blame, Event, Extension, Finding, ImageId, ImageSet, Job, Progress, Protect, Report, Resize,
    Route, Snapshot, Token, Verdict,
};

const CLOUD: DomainId = DomainId(1);
/// So many shards make an image.
const DATA_SHARDS: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Ask {
    /// The places of a source and its target.
    Drain(usize, usize),
    Snapshot,
    /// One that is not for the disks.
    InMemory,
}

/// Each job begins with a safe snapshot.
#[derive(Clone, Copy, Debug)]
struct Evictions {
    /// The nodes with a rank, which come first, and those with none.
    owners: u32,
    spares: u32,
    script: &'static [Ask],
    /// The node that may lag the log.
    laggard: Option<usize>,
    /// The node whose rank needs a file of its disk, and the one that finds its ranks tied.
    with_input: Option<usize>,
    with_ties: Option<usize>,
    /// The nodes that have no room for others' images after the first snapshot.
    full: &'static [usize],
    /// That of the snapshots which are to become safe. In memory they meet restarts of agents too.
    route: Route,
    faults: u8,
    bug: Option<Bug>,
}

const GROUP_OF_FOUR: Evictions = Evictions {
    owners: 4,
    spares: 2,
    script: &[],
    laggard: None,
    with_input: None,
    with_ties: Some(0),
    full: &[],
    route: Route::Disks,
    faults: 1,
    bug: None,
};

impl Evictions {
    /// Lets the nodes do all that takes no time.
    fn catch_up(&self, state: &mut State, laggard: Option<usize>) {
        let (job, cursor) = (state.log[state.log.len() - 1].0.clone(), state.log.len() - 1);
        for (at, node) in state.nodes.iter_mut().enumerate() {
            node.images.is_tied = self.with_ties == Some(at);
            node.images.local_input = (self.with_input == Some(at)).then(String::new);
            while laggard != Some(at) {
                let before = node.clone();
                node.cursor = cursor;
                node.reports.clear();
                node.review(&job, true, &mut state.ghost);
                (0..node.processes.len())
                    .for_each(|it| node.run(it, &job, false, &mut state.ghost));
                if *node == before {
                    break;
                }
            }
        }
    }

    fn ask(&self, state: &mut State) -> Option<()> {
        let job = state.job();
        let event = match *self.script.get(state.asked)? {
            ask @ (Ask::Snapshot | Ask::InMemory) => {
                let route = if matches!(ask, Ask::Snapshot) { self.route } else { Route::Memory };
                let is_settled =
                    |node: &Node| node.reports.iter().any(|it| !it.contains(&Finding::Unsettled));
                let mut hosts = state.nodes.iter().filter(|node| job.hosts().contains(&node.id));
                Some(freeze(state, route).filter(|_| hosts.all(is_settled))?)
            }
            Ask::Drain(source, target) => {
                let (source, target) = (&state.nodes[source], &state.nodes[target]);
                let movers = job.map().seats().iter().filter(|seat| seat.node == source.id);
                let resize = Arc::new(Resize {
                    base: job.epoch(),
                    change: Change::Move(movers.map(|seat| (seat.member, target.id)).collect()),
                    offer: vec![],
                    release: vec![source.id],
                    amendment: None,
                    by_snapshot: false,
                    takes_free_nodes: false,
                    is_drain: true,
                    deadline: Duration::MAX,
                });
                let mut nodes = state.entries();
                nodes.retain(|node| [source.id, target.id].contains(&node.id));
                let can_begin = job.ending().is_none()
                    && nodes.iter().all(|it| !state.ghost.lost.contains(&it.id));
                let token = Token(state.asked as u64 + 1);
                can_begin.then_some(Event::Extend(vec![Extension {
                    token,
                    resize,
                    nodes,
                    noticed: vec![],
                }]))
            }
        };
        state.asked += 1;
        event.map_or(Some(()), |event| state.append(&event))
    }

    fn fill_disks(&self, state: &mut State, snapshot: &Snapshot) {
        for &at in self.full {
            let node = &mut state.nodes[at];
            for set in snapshot.sets.iter().filter(|set| set.owner != node.id) {
                let image = ImageId { snapshot: snapshot.id, member: set.members[0] };
                if state.ghost.images.had.remove(&(node.id, image)) {
                    node.images.images.insert(image, Progress::Failed(Blame::Node.of("")));
                }
            }
        }
    }

    /// What the leader would log, with the laggard heard in any of its reports or not at all.
    fn decisions(&self, state: &State) -> Vec<Event> {
        let job = state.job();
        let hosts =
            || state.nodes.iter().enumerate().filter(|(_, it)| job.hosts().contains(&it.id));
        let lagging = hosts().find(|&(at, _)| self.laggard == Some(at));
        let choices = lagging.into_iter().flat_map(|(_, node)| &node.reports).map(Some);
        let mut events = Vec::new();
        for choice in choices.chain([None]) {
            let mut fold = Fold::new(job.version(), hosts().count());
            let prompt = hosts().filter(|&(at, _)| self.laggard != Some(at));
            for findings in prompt.flat_map(|(_, node)| &node.reports).chain(choice) {
                fold.add(&Report { version: job.version(), findings: findings.clone() });
            }
            let news = fold.news();
            let ballot = Ballot(BTreeMap::from([(CLOUD, news.iter().collect())]));
            // With no clock, the wait for a gap may begin and end at any time while a snapshot is wanted.
            for waits_for_gap in [false, wants_gap(job)] {
                let event = decide(state, &ballot, waits_for_gap, self.route);
                events.extend(event.filter(|event| !events.contains(event)));
            }
        }
        events
    }

    /// How many more nodes must go before an image does. Only disks count for a safe snapshot. What a fault has taken
    /// counts as present.
    fn fatal_losses(state: &State, snapshot: &Snapshot) -> Option<usize> {
        let has_lost_memory =
            |node: &Node| !snapshot.is_safe() && node.incarnation > Node::new(node.id).incarnation;
        let losses = |set: &ImageSet| {
            let image = ImageId { snapshot: snapshot.id, member: set.members[0] };
            let has = |node: &&Node| match is_struck_by_fault(state, node) || has_lost_memory(node)
            {
                true => state.ghost.images.had.contains(&(node.id, image)),
                false => {
                    state.job().hosts().contains(&node.id)
                        && node.images.images.get(&image) == Some(&Progress::Done)
                        && !(snapshot.is_safe() && node.volatile.contains(&image))
                }
            };
            let is_shard = |node: &&Node| node.id != set.owner && set.group.contains(&node.id);
            let (shards, wholes): (Vec<_>, Vec<_>) =
                state.nodes.iter().filter(has).partition(is_shard);
            wholes.len() + (shards.len() + 1).saturating_sub(DATA_SHARDS)
        };
        snapshot.sets.iter().map(losses).min()
    }

    /// The node at this place, if the safe snapshot was taken with a rank on it.
    fn owner(state: &State, at: Option<usize>) -> Option<&Node> {
        let (node, snapshot) = (&state.nodes[at?], state.job().safe_snapshot()?);
        snapshot.sets.iter().any(|set| set.owner == node.id).then_some(node)
    }
}

fn is_struck_by_fault(state: &State, node: &Node) -> bool {
    state.ghost.lost.contains(&node.id) || state.ghost.wiped.contains(&node.id)
}

/// Whether drains may be starving a snapshot.
fn wants_gap(job: &Job) -> bool {
    let is_wanted = !job.has_tried_snapshot() || lacks_margin_for_drains(job);
    job.is_draining() && job.unsafe_snapshot().or(job.writing_snapshot()).is_none() && is_wanted
}

/// The leader's order of business, with no clock. A snapshot is due when the log says that none has been tried.
fn decide(state: &State, ballot: &Ballot, waits_for_gap: bool, route: Route) -> Option<Event> {
    let (job, deaths) = (state.job(), deaths(state.job(), ballot));
    let fault = state.recovery(ballot, &[], deaths.as_ref()).or(deaths);
    let step = || (!job.stands_still()).then(|| next_step(state, ballot, waits_for_gap, route))?;
    fault.or_else(step).or_else(|| recovery::next_step(job, ballot))
}

fn next_step(state: &State, ballot: &Ballot, waits_for_gap: bool, route: Route) -> Option<Event> {
    let job = state.job();
    let freeze =
        || freeze(state, route).filter(|_| ballot.is_clear(|it| *it == Finding::Unsettled));
    if job.attempt().is_none() {
        return (!job.has_tried_snapshot() && job.writing_snapshot().is_none()).then(freeze)?;
    }
    next_of_attempts(job, |attempt, along| {
        let step = next_of_attempt(job, attempt, ballot, None)?;
        match wait_before(job, attempt, &step, along) {
            _ if waits_for_gap && matches!(step, Event::Prepare(_)) => freeze(),
            None => Some(step),
            Some(Wait::ForSafety) => None,
            Some(Wait::ForFreeze) => freeze(),
        }
    })
}

/// All nodes with a rank are one parity group, or hold replicas if they are under four.
fn freeze(state: &State, route: Route) -> Option<Event> {
    let (job, ring) = (state.job(), state.job().occupied_hosts());
    let set = |node: &Node| {
        let seats = job.map().seats().iter().filter(|seat| seat.node == node.id);
        let others = &ring - &BTreeSet::from([node.id]);
        let holders = Vec::from_iter([node.id].into_iter().chain(others));
        ImageSet {
            members: seats.map(|seat| seat.member).collect(),
            owner: node.id,
            incarnation: node.incarnation,
            group: if ring.len() >= 4 { holders.clone() } else { vec![] },
            extra_checks: ring.len().saturating_sub(2 + DATA_SHARDS) as u8,
            holders,
            home_holders: vec![],
        }
    };
    let sets = Arc::new(state.nodes.iter().filter(|it| ring.contains(&it.id)).map(set).collect());
    job.can_freeze().then_some(Event::Protect(Protect::Begin {
        token: None,
        sets,
        spares: vec![],
        route,
    }))
}

impl Model for Evictions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let nodes = (0..self.owners + self.spares).map(|at| NodeId::new(CLOUD, &at.to_string()));
        let mut state = State::new(&Vec::from_iter(nodes), self.owners, false);
        while state.job().safe_snapshot().is_none() {
            let job = state.job().clone();
            self.catch_up(&mut state, None);
            (0..state.nodes.len()).for_each(|at| state.fetch(at, &job));
            self.catch_up(&mut state, None);
            let event =
                Self { laggard: None, route: Route::Disks, ..*self }.decisions(&state).pop();
            state.append(&event.expect("nothing stops the first snapshot"));
        }
        self.catch_up(&mut state, None);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        plant(self.bug);
        steps.push(Step::Ask);
        steps.extend(self.decisions(state).into_iter().map(Step::Log));
        if let Some(at) = self.laggard {
            steps.extend([Step::Learn(at), Step::Review(at)]);
            steps
                .extend((0..state.nodes[at].processes.len()).map(|process| Step::Run(at, process)));
        }
        for (at, node) in state.nodes.iter().enumerate() {
            steps.push(Step::Work(at));
            if state.faults < self.faults && state.job().hosts().contains(&node.id) {
                steps.extend([Step::Lose(at), Step::LoseDisk(at)]);
                steps.extend((self.route != Route::Disks).then_some(Step::RestartAgent(at)));
            }
        }
        let misjudgements =
            [Event::Abort("a cut".into()), Event::Protect(Protect::Spoil("a cut".into()))];
        steps.extend(
            misjudgements.into_iter().filter(|_| state.faults < self.faults).map(Step::Misjudge),
        );
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Ask => self.ask(&mut state)?,
            Step::Work(at)
                if state.nodes[at].images.writes.values().any(|it| *it == Progress::Working) =>
            {
                let (job, id) = (before.job(), before.nodes[at].id);
                let is_own =
                    |image: ImageId| job.seat(image.member).is_some_and(|it| it.node == id);
                state.nodes[at].write(|image| !self.full.contains(&at) || is_own(image));
            }
            // No rank finishes here.
            Step::Run(at, process) => {
                let job = &before.log[before.nodes[at].cursor].0;
                state.nodes[at].run(process, job, false, &mut state.ghost);
                (state != *before).then_some(())?;
            }
            _ => {
                let protocol =
                    Protocol { script: &[], is_elastic: false, faults: self.faults, bug: self.bug };
                state = protocol.next_state(before, step)?;
            }
        }
        if let Some(snapshot) =
            state.job().unsafe_snapshot().filter(|it| !it.is_volatile()).cloned()
        {
            self.fill_disks(&mut state, &snapshot);
        }
        self.catch_up(&mut state, self.laggard);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("commits and outcomes are sound", |_, state: &State| {
                state.ghost.broken.is_none()
            }),
            Property::always("at most one copy of a member runs", |_, state: &State| {
                state.runs_each_member_once()
            }),
            Property::always(
                "the disks hold a whole snapshot, and with no fault a margin",
                |_, state: &State| {
                    let losses =
                        state.job().safe_snapshot().and_then(|it| Self::fatal_losses(state, it));
                    losses >= Some(if state.faults == 0 { 2 } else { 1 })
                        && state.job().ending().is_none()
                },
            ),
            Property::always("a snapshot in memory is whole there", |_, state: &State| {
                let mut in_memory = state.job().snapshots().iter().filter(|it| it.is_complete());
                in_memory.all(|it| Self::fatal_losses(state, it) >= Some(1))
            }),
            Property::sometimes(GOES_BACK_TO_MEMORY, |model: &Self, state: &State| {
                let job = state.job();
                let target = job.rollback().and_then(|it| job.snapshot(it.snapshot));
                model.route == Route::Disks
                    || model.faults == 0
                    || target.is_some_and(|it| !it.is_safe())
            }),
            Property::always(
                "a node whose file is needed is not free",
                |model: &Self, state: &State| {
                    Self::owner(state, model.with_input).is_none_or(|node| {
                        state.job().hosts().contains(&node.id) || is_struck_by_fault(state, node)
                    })
                },
            ),
            Property::always("a drained node gets no rank again", |model: &Self, state: &State| {
                let job = state.job();
                let mut done =
                    job.verdicts().iter().filter(|it| matches!(it.1, Verdict::Done { .. }));
                // A rollback's last resort may be any node.
                job.timeline().0 > 0
                    || done.all(|(token, _)| match model.script[token.0 as usize - 1] {
                        Ask::Drain(source, _) => {
                            !job.occupied_hosts().contains(&state.nodes[source].id)
                        }
                        Ask::Snapshot | Ask::InMemory => true,
                    })
            }),
            Property::always("a snapshot knows its ties", |model: &Self, state: &State| {
                Self::owner(state, model.with_ties).is_none()
                    || state.job().safe_snapshot().is_some_and(|it| it.is_tied)
            }),
            Property::eventually(RESTS, |model: &Self, state: &State| {
                let job = state.job();
                let is_busy = job.attempt().is_some()
                    || job.rollback().is_some()
                    || job.unsafe_snapshot().or(job.writing_snapshot()).is_some();
                state.asked == model.script.len() && !is_busy && job.has_tried_snapshot()
            }),
            Property::sometimes(OUTLIVES_HOLDER, |model: &Self, state: &State| {
                let count = |snapshot: &Snapshot| (snapshot.id, snapshot.holder_entries());
                let last = state.job().safe_snapshot().map(count);
                let mut taken = Vec::from_iter(
                    state
                        .log
                        .iter()
                        .flat_map(|it| it.0.snapshots())
                        .filter(|it| !it.is_safe())
                        .map(count),
                );
                taken.retain(|it| last.is_some_and(|last| last.0 == it.0));
                !matches!(model.script, [Ask::Snapshot, Ask::Drain(..), ..])
                    || taken.first() > taken.last()
            }),
            Property::sometimes(GOES_AT_ONCE, |model: &Self, state: &State| {
                let (job, first) =
                    (state.job(), state.log.iter().find_map(|it| it.0.safe_snapshot()));
                let is_first = job.safe_snapshot().map(|it| it.id) == first.map(|it| it.id);
                let mut founders = state.log[0].0.hosts().iter();
                model.spares == 0
                    || state.faults == 0
                        && is_first
                        && founders.any(|node| !job.hosts().contains(node))
            }),
        ]
    }
}

const GOES_BACK_TO_MEMORY: &str = "a rollback uses a snapshot in memory";
const RESTS: &str = "the job comes to rest";
const GOES_AT_ONCE: &str = "a holder goes with no new snapshot";
const OUTLIVES_HOLDER: &str = "a snapshot in progress outlives a holder";

/// A fault can break a deadlock, so the model is checked with none too.
fn check(model: Evictions) {
    for faults in 0..=model.faults {
        let checker = Evictions { faults, ..model }.checker().threads(2).spawn_dfs().join();
        println!(
            "{:?} with {faults} faults: {} states",
            model.script,
            checker.unique_state_count()
        );
        checker.assert_properties();
    }
}

fn assert_found(bug: Bug, model: Evictions) {
    let checker = Evictions { bug: Some(bug), ..model }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let found = checker
        .discoveries()
        .into_keys()
        .find(|it| ![RESTS, GOES_AT_ONCE, OUTLIVES_HOLDER, GOES_BACK_TO_MEMORY].contains(it));
    println!("{bug:?} breaks {:?}", found.expect("the bug was not found"));
}

const TWO_DRAINS: Evictions =
    Evictions { script: &[Ask::Drain(0, 4), Ask::Drain(1, 5)], ..GROUP_OF_FOUR };

#[test]
fn two_drains() {
    check(TWO_DRAINS);
    for bug in [Bug::IgnoreMargin, Bug::ShareOneMargin, Bug::ReleaseWithOtherDrain] {
        assert_found(bug, TWO_DRAINS);
    }
}

#[test]
fn two_drains_of_which_one_is_of_a_needed_owner() {
    let model = Evictions { with_input: Some(1), ..TWO_DRAINS };
    check(model);
    assert_found(Bug::ForgetNeededOwners, model);
}

const DRAIN_IN_SNAPSHOT: Evictions =
    Evictions { spares: 1, script: &[Ask::Snapshot, Ask::Drain(0, 4)], ..GROUP_OF_FOUR };

#[test]
fn a_drain_in_a_snapshot() {
    check(DRAIN_IN_SNAPSHOT);
    assert_found(Bug::StrikeOwnerTooSoon, DRAIN_IN_SNAPSHOT);
    assert_found(Bug::ForgetTiesOfStruck, DRAIN_IN_SNAPSHOT);
}

#[test]
fn a_drain_and_a_full_disk_in_a_snapshot() {
    let model = Evictions { full: &[2], ..DRAIN_IN_SNAPSHOT };
    check(model);
    assert_found(Bug::StrikeWithoutMargin, model);
}

/// Three owners hold replicas.
const LEVELS: Evictions =
    Evictions { owners: 3, spares: 0, route: Route::MemoryThenDisks, ..GROUP_OF_FOUR };

#[test]
fn a_snapshot_in_memory_while_another_is_written() {
    let model = Evictions { script: &[Ask::Snapshot, Ask::InMemory], ..LEVELS };
    check(model);
    for bug in [Bug::SafeInMemory, Bug::MemoryReplacesSafe] {
        assert_found(bug, model);
    }
}

#[test]
fn a_drain_and_a_full_disk_while_a_snapshot_is_written() {
    let model =
        Evictions { route: Route::MemoryThenDisks, full: &[2], faults: 0, ..DRAIN_IN_SNAPSHOT };
    check(model);
    for bug in [Bug::StrikeWithoutMargin, Bug::WriteWithoutMargin] {
        assert_found(bug, model);
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn levels_with_a_drain_or_a_node_that_lags_and_a_fault() {
    check(Evictions { route: Route::MemoryThenDisks, full: &[2], ..DRAIN_IN_SNAPSHOT });
    check(Evictions { route: Route::MemoryThenDisks, ..TWO_DRAINS });
    check(Evictions { script: &[Ask::Snapshot, Ask::Snapshot], ..LEVELS });
    check(Evictions { script: &[Ask::Snapshot], laggard: Some(0), ..LEVELS });
}

#[test]
fn a_drain_of_another_drains_target() {
    let model = Evictions { script: &[Ask::Drain(0, 4), Ask::Drain(4, 5)], ..GROUP_OF_FOUR };
    check(model);
    assert_found(Bug::OverlapOnOneNode, model);
}

/// Three owners hold replicas.
#[test]
fn two_drains_with_a_source_or_target_that_lags() {
    for laggard in [0, 3].map(Some) {
        let script = &[Ask::Drain(0, 3), Ask::Drain(1, 4)];
        check(Evictions { owners: 3, script, laggard, faults: 0, ..GROUP_OF_FOUR });
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn two_drains_with_a_fault_and_a_node_that_lags_or_a_snapshot() {
    check(Evictions {
        script: &[Ask::Snapshot, Ask::Drain(0, 4), Ask::Drain(1, 5)],
        ..GROUP_OF_FOUR
    });
    let script = &[Ask::Drain(0, 3), Ask::Drain(1, 4)];
    check(Evictions { owners: 3, script, laggard: Some(0), ..GROUP_OF_FOUR });
}
