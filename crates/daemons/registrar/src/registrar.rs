//! One registrar: recovering, following or leading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::messages::{
    FromAggregator, FromCommand, LinkEvent, Post, ToAggregator, ToCommand,
};
use causeway_membership::timing::{ObserverClock, TICK};
use causeway_membership::{Coordinator, Job, Order, Record, Registry, Settings};
use causeway_wire::{DomainId, HostId};
use serde::{Deserialize, Serialize};

use crate::catch_up::{CatchUp, PeerStatus};
use crate::log::Log;
use crate::member::RaftMember;
use crate::step_down::StepDown;
use crate::{Disk, adoption, format};

/// How often a driver calls [`Registrar::tick`].
pub const RAFT_TICK: Duration = Duration::from_millis(125);

/// How long a registrar stays out after its disk has failed it.
const DISK_RETRY: Duration = Duration::from_secs(2);

/// A registrar that is silent for this long is shown as down.
const PEER_SILENCE: Duration = Duration::from_secs(2);

/// The least time between two copies of the log to one recovering registrar.
const TELL_PERIOD: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub struct Config {
    pub own: HostId,
    /// All of them, in the same order everywhere.
    pub registrars: Vec<HostId>,
    pub settings: Settings,
    /// The log is compacted when it has this many entries.
    pub entries_max: usize,
    /// Random, and new at each start.
    pub seed: u64,
}

/// From one registrar to another. It may be lost, repeated or late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Raft(Vec<u8>),
    Ask {
        nonce: u64,
        at: Duration,
    },
    Tell {
        nonce: u64,
        asked: Duration,
        status: PeerStatus,
        log: Log,
    },
    /// The sender is using up its disk's reserve. It repeats this for as long as that is so.
    Full,
    /// The sender leads, and reaches no relay.
    Stranded,
    /// The answer of one that does.
    HasRelay,
}

#[derive(Debug, Default)]
pub struct Output {
    pub to_peers: Vec<(HostId, PeerMessage)>,
    pub to_aggregators: Vec<Post<ToAggregator>>,
    pub to_commands: Vec<Post<ToCommand>>,
    /// Each version of a job that it has applied. After a restart it applies old ones again.
    pub changed: Vec<Arc<Job>>,
}

enum State {
    Recovering(CatchUp),
    Member(Box<RaftMember>),
}

pub struct Registrar<D> {
    config: Config,
    disk: D,
    state: State,
    coordinator: Option<Coordinator>,
    /// The term in which it proposed to found the log.
    founding: Option<u64>,
    /// Open links. They idle until it leads.
    aggregators: BTreeSet<HostId>,
    commands: BTreeSet<HostId>,
    heard: BTreeMap<HostId, Duration>,
    /// When each registrar, this one included, was last known to have a full disk.
    full: BTreeMap<HostId, Duration>,
    told: BTreeMap<HostId, (u64, Duration)>,
    step_down: StepDown,
    clock: ObserverClock,
    next_round: Duration,
    output: Output,
}

impl<D: Disk> Registrar<D> {
    /// Fails if the disk holds something that it cannot read.
    pub fn new(config: Config, mut disk: D, now: Duration) -> anyhow::Result<Self> {
        let file = disk.read()?;
        let (mut log, unread) = format::parse(file.as_deref().unwrap_or_default())?;
        if let Some(file) = file.filter(|_| config.registrars.len() == 1) {
            let sound = file.len() - unread;
            anyhow::ensure!(
                !file.is_empty() && format::is_torn_end(&file, sound),
                "it is damaged after its first {sound} bytes, and no other registrar has what follows. \
                 Restore it; or, with no job running, empty the state directory"
            );
        }
        let voters = BTreeSet::from_iter(config.registrars.iter().map(|id| id.0));
        anyhow::ensure!(
            log.voters.is_empty() || log.voters.iter().eq(&voters),
            "it was written for other registrars than the cluster file names. Name the same ones again; \
             or, with no job running, stop them all and empty their state directories"
        );
        log.voters = Vec::from_iter(voters);
        if unread > 0 {
            tracing::warn!(
                "the last {unread} bytes of the log are torn or damaged, and are dropped"
            );
        }
        RaftMember::replay(&log)?;
        Ok(Self {
            state: State::Recovering(CatchUp::new(log, config.others(), config.seed, now)),
            config,
            disk,
            coordinator: None,
            founding: None,
            aggregators: BTreeSet::new(),
            commands: BTreeSet::new(),
            heard: BTreeMap::new(),
            full: BTreeMap::new(),
            told: BTreeMap::new(),
            step_down: StepDown::default(),
            clock: ObserverClock::new(now),
            next_round: now,
            output: Output::default(),
        })
    }

    /// What it has applied, unless it is recovering.
    pub fn registry(&self) -> Option<&Registry> {
        match &self.state {
            State::Recovering(_) => None,
            State::Member(member) => Some(member.registry()),
        }
    }

    pub fn leads(&self) -> bool {
        self.coordinator.is_some()
    }

    /// How many nodes of each domain can take ranks. Only the leader knows.
    pub fn node_counts(&self) -> Vec<(DomainId, usize)> {
        self.coordinator.iter().flat_map(Coordinator::node_counts).collect()
    }

    /// How long it has been recovering, and who has not answered.
    pub fn awaited(&self, now: Duration) -> Option<(Duration, Vec<HostId>)> {
        let State::Recovering(catch_up) = &self.state else { return None };
        Some((catch_up.age(now), catch_up.missing().collect()))
    }

    pub fn set_domain_names(&mut self, names: BTreeMap<DomainId, String>) {
        self.coordinator.iter_mut().for_each(|it| it.set_domain_names(names.clone()));
        self.config.settings.domain_names = names;
    }

    pub fn set_lacks_relay(&mut self, lacks_relay: bool) {
        self.step_down.lacks_relay = lacks_relay;
    }

    pub fn handle_peer(&mut self, from: HostId, message: PeerMessage, now: Duration) {
        self.observe(now);
        match (message, &mut self.state) {
            _ if !self.config.others().any(|other| other == from) => {}
            (PeerMessage::Ask { nonce, at }, _) => self.tell(from, nonce, at, now),
            (PeerMessage::Tell { nonce, asked, status, log }, State::Recovering(catch_up)) => {
                if nonce == catch_up.nonce {
                    catch_up.hear(from, asked, status, log);
                }
            }
            (PeerMessage::Raft(bytes), State::Member(member)) => {
                if let (None, Some(coordinator)) =
                    (self.heard.insert(from, now), &mut self.coordinator)
                {
                    coordinator.set_registrars(self.config.roll_call(&self.heard, now));
                }
                if let Err(error) = member.step(from, &bytes) {
                    self.withdraw(&error, now);
                }
            }
            (PeerMessage::Full, _) => drop(self.full.insert(from, now)),
            (PeerMessage::Stranded, State::Member(_)) if !self.step_down.lacks_relay => {
                self.output.to_peers.push((from, PeerMessage::HasRelay));
            }
            (PeerMessage::HasRelay, State::Member(member)) => {
                if self.step_down.give_way(now) {
                    member.hand_over(from);
                }
            }
            (PeerMessage::Tell { .. } | PeerMessage::Raft(_), _) => {}
            (PeerMessage::Stranded | PeerMessage::HasRelay, _) => {}
        }
    }

    pub fn handle_aggregator(
        &mut self,
        aggregator: HostId,
        link: LinkEvent<FromAggregator>,
        now: Duration,
    ) {
        track(&mut self.aggregators, aggregator, &link);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_aggregator(aggregator, link, now);
        }
    }

    pub fn handle_command(&mut self, command: HostId, link: LinkEvent<FromCommand>, now: Duration) {
        track(&mut self.commands, command, &link);
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_command(command, link, now);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.observe(now);
        if self.step_down.observe(self.leads(), now) {
            self.output.to_peers.extend(self.config.others().map(|to| (to, PeerMessage::Stranded)));
        }
        if let State::Member(member) = &mut self.state {
            member.tick();
            if self.step_down.abstains(now) {
                member.abstain();
            }
            self.check_room(now);
        }
        if let Some(coordinator) = self.coordinator.as_mut().filter(|_| now >= self.next_round) {
            self.next_round = now + TICK - RAFT_TICK / 2;
            coordinator.set_registrars(self.config.roll_call(&self.heard, now));
            coordinator.tick(now);
        }
    }

    /// Makes durable what must be, and then returns what to send.
    pub fn poll(&mut self, now: Duration) -> Output {
        if let Err(error) = self.recover(now).and_then(|()| self.advance(now)) {
            self.withdraw(&error, now);
        }
        std::mem::take(&mut self.output)
    }

    /// Tops the reserve up. Unless a majority can, no job or resize begins, so that the reserves are
    /// left for those that have: a rank that is stopped must get its decision.
    fn check_room(&mut self, now: Duration) {
        self.full.retain(|_, &mut at| now < at + PEER_SILENCE);
        if let Err(error) = self.disk.reserve() {
            if self.full.insert(self.config.own, now).is_none() {
                tracing::error!("the log has only its reserve left; free some space: {error}");
            }
            self.output.to_peers.extend(self.config.others().map(|to| (to, PeerMessage::Full)));
        }
        let roll_call = self.config.roll_call(&self.heard, now);
        let roomy = roll_call.iter().filter(|(id, is_up)| *is_up && !self.full.contains_key(id));
        let is_full = !self.full.is_empty() && roomy.count() * 2 <= roll_call.len();
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.set_disks_full(is_full));
    }

    fn observe(&mut self, now: Duration) {
        if let (true, State::Member(member)) = (self.clock.observe(now), &mut self.state) {
            member.end_candidacy();
        }
    }

    fn log(&self) -> &Log {
        match &self.state {
            State::Recovering(catch_up) => &catch_up.log,
            State::Member(member) => member.log(),
        }
    }

    fn tell(&mut self, to: HostId, nonce: u64, asked: Duration, now: Duration) {
        if self.told.get(&to).is_some_and(|&(last, at)| last == nonce && now < at + TELL_PERIOD) {
            return;
        }
        self.told.insert(to, (nonce, now));
        let status = match &self.state {
            State::Recovering(_) => PeerStatus::Recovering,
            State::Member(_) if self.leads() => PeerStatus::Leading,
            State::Member(_) => PeerStatus::Following,
        };
        let log = self.log().clone();
        self.output.to_peers.push((to, PeerMessage::Tell { nonce, asked, status, log }));
    }

    fn recover(&mut self, now: Duration) -> anyhow::Result<()> {
        let State::Recovering(catch_up) = &mut self.state else { return Ok(()) };
        let ask = PeerMessage::Ask { nonce: catch_up.nonce, at: now };
        self.output
            .to_peers
            .extend(catch_up.take_due_asks(now).into_iter().map(|to| (to, ask.clone())));
        if let Some(log) = catch_up.conclude(self.config.own, now) {
            let log = adoption::store(log, &mut self.disk)?;
            tracing::info!(term = log.term_state.term, index = log.last_index(), "caught up");
            self.state = State::Member(Box::new(RaftMember::new(&self.config, log)?));
            self.check_room(now);
        }
        Ok(())
    }

    /// Runs Raft and the coordinator in turn, until neither has more for the other.
    fn advance(&mut self, now: Duration) -> anyhow::Result<()> {
        while let State::Member(member) = &mut self.state {
            let records = member.advance(&mut self.disk, &mut self.output)?;
            let term = member.leading_term();
            let Some(coordinator) = self.coordinator.as_mut() else {
                match term {
                    Some(term) if member.registry().is_founded() => {
                        let registry = member.registry().clone();
                        self.lead(term, registry, now);
                    }
                    Some(_) if self.founding != term => {
                        self.founding = term;
                        member.propose(&Record::Found { lineage: self.config.seed })?;
                    }
                    _ => break,
                }
                continue;
            };
            if term != Some(coordinator.term()) {
                self.resign();
                continue;
            }
            records.iter().for_each(|record| coordinator.commit(record, now));
            let mut proposed = false;
            for order in coordinator.poll() {
                match order {
                    Order::Propose(record) => {
                        proposed = true;
                        member.propose(&record)?;
                    }
                    Order::ToAggregator(to, message) => {
                        self.output.to_aggregators.push(Post::Send(to, message))
                    }
                    Order::ToCommand(to, message) => {
                        self.output.to_commands.push(Post::Send(to, message))
                    }
                }
            }
            if !proposed {
                break;
            }
        }
        Ok(())
    }

    fn lead(&mut self, term: u64, registry: Registry, now: Duration) {
        tracing::info!(term, "leads");
        let Config { own, settings, .. } = self.config.clone();
        let coordinator =
            self.coordinator.insert(Coordinator::new(own, term, settings, registry, now));
        coordinator.set_registrars(self.config.roll_call(&self.heard, now));
        self.aggregators
            .iter()
            .for_each(|&aggregator| coordinator.handle_aggregator(aggregator, LinkEvent::Up, now));
        self.commands
            .iter()
            .for_each(|&command| coordinator.handle_command(command, LinkEvent::Up, now));
    }

    /// Closes every link, so that no message meant for this term is read in a later one.
    fn resign(&mut self) {
        if self.coordinator.take().is_some() {
            tracing::info!("leads no more");
            self.output
                .to_aggregators
                .extend(std::mem::take(&mut self.aggregators).into_iter().map(Post::Close));
            self.output
                .to_commands
                .extend(std::mem::take(&mut self.commands).into_iter().map(Post::Close));
        }
    }

    /// Leaves Raft as a restart would, and tries to come back.
    fn withdraw(&mut self, error: &anyhow::Error, now: Duration) {
        tracing::error!("this registrar stands aside, and will try again: {error:#}");
        self.resign();
        self.config.seed = self.config.seed.wrapping_add(1);
        let (log, nonce) = (self.log().clone(), self.config.seed);
        self.state =
            State::Recovering(CatchUp::new(log, self.config.others(), nonce, now + DISK_RETRY));
    }
}

impl Config {
    /// Each registrar, and whether it has been heard lately.
    fn roll_call(&self, heard: &BTreeMap<HostId, Duration>, now: Duration) -> Vec<(HostId, bool)> {
        let is_up =
            |id| id == self.own || heard.get(&id).is_some_and(|&at| now < at + PEER_SILENCE);
        self.registrars.iter().map(|&id| (id, is_up(id))).collect()
    }

    fn others(&self) -> impl Iterator<Item = HostId> {
        self.registrars.iter().copied().filter(|&id| id != self.own)
    }
}

fn track<T>(links: &mut BTreeSet<HostId>, host: HostId, link: &LinkEvent<T>) {
    match link {
        LinkEvent::Up => drop(links.insert(host)),
        LinkEvent::Down => drop(links.remove(&host)),
        LinkEvent::Message(_) => {}
    }
}
