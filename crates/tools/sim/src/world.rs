//! All hosts, and the loop that gives each event to its host.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::ImageId;
use causeway_membership::Job;
use causeway_membership::messages::LinkEvent;
use causeway_wire::{Epoch, HostId, JobId, MemberId, NodeId, Role, Timeline};

use crate::agenda::{Agenda, Event};
use crate::checks::Checks;
use crate::cloud::Cloud;
use crate::director::{self, Act};
use crate::evictions::Evictions;
use crate::faults::Fault;
use crate::hosts::{
    Archives, Command, Controller, Host, Node, NodeEvent, Rank, Registrar, Relay, Spool, Teller,
};
use crate::kept::Directories;
use crate::network::Network;
use crate::wide_area::Links;
use crate::{Failure, Scenario, Summary};

/// What every host can reach.
pub struct Context {
    pub scenario: Scenario,
    pub agenda: Agenda,
    pub network: Network,
    pub links: Links,
    pub checks: Checks,
    /// Each member's memory on each timeline. The two copies of a mover share it, since only one of them may run.
    pub ranks: BTreeMap<(JobId, Timeline, MemberId), Rank>,
    pub archives: Archives,
    /// The jobs whose shelves are needed no more: their user has cancelled them, or they have been gathered.
    pub given_up: BTreeSet<JobId>,
    pub directories: Directories,
    pub cloud: Cloud,
    pub evictions: Evictions,
    pub spools: BTreeMap<JobId, Spool>,
    /// The chance that a founder spawns, each second.
    pub spawn_chance: f64,
    /// Nothing more goes wrong.
    pub is_calm: bool,
    /// Programs send no more, and finalize.
    pub is_winding_down: bool,
}

impl Context {
    pub fn trace(&self, line: impl FnOnce() -> String) {
        if self.scenario.trace {
            println!("{:9.3} {}", self.agenda.now.as_secs_f64(), line());
        }
    }

    /// Local work takes up to this long, or no time in a measured run.
    pub fn soon(&mut self, node: NodeId, milliseconds: u64, event: NodeEvent) {
        let milliseconds = if self.scenario.is_measured() { 0 } else { milliseconds };
        self.agenda.within(milliseconds, Event::Node(node, event));
    }

    /// An image that a job is to go back to or be resumed from, and that no disk has `apart_from` one,
    /// though no fault has touched it.
    pub fn lost_image(&self, apart_from: Option<NodeId>) -> Option<String> {
        self.checks.jobs().filter(|job| !self.given_up.contains(&job.id())).find_map(|job| {
            let (id, snapshot) = (job.id(), job.safe_snapshot().or(job.shelved().last())?);
            let members = snapshot.members().filter(|_| !snapshot.is_with_console);
            let mut images = members.map(|member| ImageId { snapshot: snapshot.id, member });
            let is_gone = |&node: &NodeId| Some(node) == apart_from || self.cloud.is_stopped(node);
            let is_lost = |&image: &ImageId| {
                self.archives.disks_with(id, image).iter().all(is_gone)
                    && !self.archives.was_damaged(id, image)
            };
            images.find(is_lost).map(|image| format!("no disk has {id}'s {image:?}"))
        })
    }

    pub fn see_logged(&mut self, job: &Arc<Job>) {
        if self.scenario.resumes_jobs() {
            self.follow_directories(job);
        }
        let before = self.checks.latest(job.id()).cloned();
        if self.checks.see_logged(job, &self.network, self.agenda.now) {
            let safe =
                |job: &Job| [job.safe_snapshot(), job.newest_snapshot()].map(|it| Some(it?.id));
            if before.is_some_and(|it| it.hosts() != job.hosts() || safe(&it) != safe(job)) {
                self.judge_disks(job);
            }
            self.archives.forget_unneeded(job);
            self.trace(|| {
                let attempt =
                    Vec::from_iter(job.open_attempts().map(|it| (it.id, it.kind(), it.phase)));
                let change = job.changes_since(Epoch(job.epoch().0.saturating_sub(1))).last();
                let (id, version, epoch, life) = (job.id(), job.version(), job.epoch(), job.life());
                let snapshots = job.snapshots().iter().map(|it| (it.id.0, it.step, it.route, it.home));
                let (snapshots, rollback) = (Vec::from_iter(snapshots), job.rollback());
                format!(
                    "{id} version {version}: {life:?}, {attempt:?}, epoch {epoch} by {change:?}, {snapshots:?}, {rollback:?}"
                )
            });
        }
    }
}

pub struct World {
    pub context: Context,
    pub registrars: BTreeMap<HostId, Registrar>,
    pub relays: BTreeMap<HostId, Relay>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub commands: BTreeMap<HostId, Command>,
    pub controllers: BTreeMap<HostId, Controller>,
    pub tellers: BTreeMap<HostId, Teller>,
    pub with_standbys: BTreeSet<JobId>,
    pub faults: BTreeSet<Fault>,
    /// Where the run stands, and since when.
    pub act: (Act, Duration),
    /// What fell due on paused hosts.
    deferred: Vec<(HostId, Event)>,
}

/// Runs a scenario to its end, or to the first broken promise.
pub fn run(scenario: Scenario) -> Result<Summary, Failure> {
    let seed = scenario.seed;
    let mut world = World::new(scenario);
    while world.act.0 != Act::Over
        && let Some(event) = world.context.agenda.pop()
    {
        world.handle(event);
        if let Some(violation) = world.context.checks.violation.take() {
            return Err(Failure { seed, time: world.context.agenda.now, violation });
        }
    }
    let Context { agenda, checks, .. } = world.context;
    Ok(Summary { runs: 1, events: agenda.serial, time: agenda.now, ..checks.summary })
}

impl World {
    fn new(scenario: Scenario) -> Self {
        let mut agenda = Agenda::new(scenario.seed);
        agenda.after(director::PERIOD, Event::Direct);
        let relays = scenario.domain_ids().flat_map(|domain| scenario.relay_ids(domain));
        let mut world = Self {
            registrars: scenario
                .registrar_ids()
                .into_iter()
                .map(|id| (id, Registrar::new(id)))
                .collect(),
            relays: relays.map(|id| (id, Relay::new(id))).collect(),
            nodes: scenario.node_ids().into_iter().map(|id| (id, Node::new(id))).collect(),
            commands: BTreeMap::new(),
            controllers: BTreeMap::new(),
            tellers: BTreeMap::new(),
            with_standbys: BTreeSet::new(),
            faults: BTreeSet::new(),
            act: (Act::Booting, Duration::ZERO),
            deferred: Vec::new(),
            context: Context {
                network: Network::new(&scenario),
                links: Links::default(),
                checks: Checks::default(),
                ranks: BTreeMap::new(),
                archives: Archives::default(),
                given_up: BTreeSet::new(),
                directories: Directories::default(),
                cloud: Cloud::new(&scenario),
                evictions: Evictions::default(),
                spools: BTreeMap::new(),
                spawn_chance: if agenda.chance(0.4) {
                    0.2 / scenario.jobs[0].0 as f64
                } else {
                    0.0
                },
                is_calm: scenario.is_measured(),
                is_winding_down: false,
                agenda,
                scenario,
            },
        };
        let daemons = world.registrars.keys().chain(world.relays.keys()).copied();
        let daemons: Vec<_> = daemons.chain(world.nodes.keys().map(|node| node.0)).collect();
        daemons.into_iter().for_each(|host| world.boot(host));
        world
    }

    /// Starts a host for the first time.
    pub fn boot(&mut self, host: HostId) {
        self.context.agenda.within(100, Event::Tick(host));
        self.start(host);
    }

    pub fn start(&mut self, id: HostId) {
        if self.context.cloud.off.contains(&NodeId(id)) {
            return;
        }
        self.context.network.down.remove(&id);
        let (host, context, now) = self.host(id);
        for peer in host.start(context, now) {
            context.agenda.after(Duration::ZERO, Event::Dial(id, peer));
        }
    }

    pub fn resume(&mut self, host: HostId) {
        self.context.network.paused.remove(&host);
        for (_, event) in self.deferred.extract_if(.., |(paused, _)| *paused == host) {
            self.context.agenda.after(Duration::ZERO, event);
        }
    }

    fn host(&mut self, id: HostId) -> (&mut dyn Host, &mut Context, Duration) {
        let host: Option<&mut dyn Host> = match id.role() {
            Role::Registrar if let Some(host) = self.tellers.get_mut(&id) => Some(host),
            Role::Registrar => self.registrars.get_mut(&id).map(|host| host as _),
            Role::Relay => self.relays.get_mut(&id).map(|host| host as _),
            Role::Agent => self.nodes.get_mut(&NodeId(id)).map(|host| host as _),
            Role::Operator if let Some(host) = self.controllers.get_mut(&id) => Some(host),
            Role::Operator => self.commands.get_mut(&id).map(|host| host as _),
        };
        let now = local_time(id, &self.context);
        (host.expect("events name only hosts that exist"), &mut self.context, now)
    }

    fn handle(&mut self, event: Event) {
        let Context { network, agenda, is_calm, .. } = &mut self.context;
        match event {
            Event::Dial(host, _)
            | Event::Flush(host)
            | Event::Peer(_, host, _)
            | Event::Node(NodeId(host), _)
                if network.paused.contains(&host) =>
            {
                self.deferred.push((host, event));
            }
            Event::Tick(id) if id.role() == Role::Operator && network.down.contains(&id) => {}
            Event::Tick(id) => {
                let (host, context, now) = self.host(id);
                context.agenda.after(host.period(), event);
                if context.network.runs(id) {
                    host.tick(context, now);
                }
            }
            Event::Pump(connection, side) => {
                if let Some((id, peer, link)) = network.pump(connection, side, agenda) {
                    let (host, context, now) = self.host(id);
                    host.link(peer, link, context, now);
                }
            }
            Event::Dial(id, peer) => {
                if network.runs(id) && network.dial(id, peer, agenda) {
                    let (host, context, now) = self.host(id);
                    host.link(peer, LinkEvent::Up, context, now);
                }
            }
            Event::Peer(from, to, message) => {
                if let Some(registrar) =
                    self.registrars.get_mut(&to).filter(|_| network.passes(from, to))
                {
                    let now = local_time(to, &self.context);
                    registrar.hear(from, *message, &mut self.context, now);
                }
            }
            Event::Node(id, event) => {
                self.nodes.entry(id).and_modify(|node| node.handle(event, &mut self.context));
            }
            Event::Flush(id) => {
                self.relays.entry(id).and_modify(|relay| relay.flush(&mut self.context));
            }
            Event::Link(end, serial, datagram) => self.context.drive_link(end, serial, datagram),
            Event::Strike if *is_calm => {}
            Event::Strike => self.strike(),
            Event::Repair(fault) => self.repair(fault),
            Event::Direct => {
                agenda.after(director::PERIOD, event);
                self.direct();
            }
        }
    }
}

pub fn local_time(host: HostId, context: &Context) -> Duration {
    context.agenda.now + Duration::from_secs(host.0 % 3600)
}
