//! A cloud that takes nodes back after a notice, and the console's part in leaving them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_membership::messages::{ProtectionRequest, Request};
use causeway_membership::{Job, Resize};
use causeway_wire::{Change, DomainId, HostId, NodeId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::Summary;
use crate::cloud::CLOUD;
use crate::director::Act;
use crate::hosts::Host;
use crate::world::{World, local_time};

/// What every rank's image is taken to weigh.
pub const IMAGE_BYTES: u64 = 200_000_000;

/// Of a wave of notices, in each of the director's periods.
const WAVE_CHANCE: f64 = 0.06;
/// A measured wave is over when the job has been at rest for this long.
const REST: Duration = Duration::from_secs(2);

/// Notices for nodes of one cloud, with no other fault.
#[derive(Clone, Copy, Debug)]
pub struct Wave {
    pub nodes: usize,
    /// From one notice to the next.
    pub gap: Duration,
    /// From a notice to the node's end.
    pub notice: Duration,
    /// How long a node's ranks take to reach their target.
    pub move_time: Duration,
    /// With this, a snapshot begins with the wave. The images of nodes with no notice take so long to reach their holders.
    pub copy_time: Option<Duration>,
    /// Whether one node of the cloud has no room for other nodes' images from then on.
    pub has_full_disk: bool,
}

impl Default for Wave {
    fn default() -> Self {
        let (gap, notice, move_time) = (Duration::ZERO, Duration::from_secs(30), Duration::ZERO);
        Self { nodes: 1, gap, notice, move_time, copy_time: None, has_full_disk: false }
    }
}

#[derive(Default)]
pub struct Evictions {
    /// When the measured wave began, and when the job was last busy.
    began: Option<Duration>,
    busy_at: Duration,
    /// When each node last had notice.
    pub warned_at: BTreeMap<NodeId, Duration>,
    /// The nodes with no room for other nodes' images.
    pub full: BTreeSet<NodeId>,
    /// The commands that are draining nodes, with the nodes that each leaves or takes.
    drains: BTreeMap<HostId, BTreeSet<NodeId>>,
}

impl Evictions {
    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }
}

impl World {
    /// Gives notices at random, takes the nodes whose time is up, and drains the others.
    pub fn run_evictions(&mut self) {
        let (now, is_measured) = (self.context.agenda.now, self.context.scenario.is_measured());
        if self.context.is_calm && !is_measured {
            self.context.evictions.full.clear();
            return self.context.cloud.notices.clear();
        }
        for (node, end) in self.context.cloud.notices.clone() {
            if now >= end && self.context.network.runs(node.0) {
                self.context.cloud.notices.remove(&node);
                self.cut_power(node, Duration::from_secs(if is_measured { 3600 } else { 15 }));
                self.context.archives.damage(node);
            }
        }
        let Some(job) = self.running_job() else { return };
        if !is_measured && (job.safe_snapshot().is_some() || job.spec().settings.elastic) {
            self.disturb_hosts(&job);
        }
        self.heed_notices(&job);
    }

    fn disturb_hosts(&mut self, job: &Job) {
        let agenda = &mut self.context.agenda;
        if agenda.chance(0.03) {
            self.context.evictions.full.clear();
            self.context.evictions.full.extend(job.hosts().iter().choose(&mut agenda.random));
        }
        // Notices come more often while a node has one.
        let chance = WAVE_CHANCE * if self.context.cloud.notices.is_empty() { 1.0 } else { 2.0 };
        let count = if agenda.chance(chance) { agenda.random.random_range(1..=2) } else { 0 };
        for node in job.hosts().iter().copied().choose_multiple(&mut agenda.random, count) {
            let notice = self.context.agenda.up_to(30_000);
            if node.domain() != DomainId::HOME || self.context.agenda.chance(0.3) {
                self.give_notice(node, notice);
            }
        }
    }

    fn give_notice(&mut self, id: NodeId, notice: Duration) {
        let context = &mut self.context;
        if context.cloud.notices.contains_key(&id) || !context.network.runs(id.0) {
            return;
        }
        context.trace(|| format!("{id:?} has notice"));
        context.cloud.notices.insert(id, context.agenda.now + notice);
        context.checks.see_notice(id);
        context.evictions.warned_at.insert(id, context.agenda.now);
        let now = local_time(id.0, context);
        self.nodes.entry(id).and_modify(|node| node.tick(context, now));
    }

    fn heed_notices(&mut self, job: &Job) {
        let (context, commands) = (&mut self.context, &self.commands);
        let is_open = |id: &HostId| commands[id].outcome.is_none() && context.network.runs(*id);
        context.evictions.drains.retain(|id, _| is_open(id));
        let mut busy = job.draining_nodes();
        busy.extend(context.evictions.drains.values().flatten());
        // Now and then a plan is made in ignorance of the drains in progress.
        if !context.is_calm && context.agenda.chance(0.1) {
            busy.clear();
        }
        let is_due = |node: &&NodeId| job.hosts().contains(node) && !busy.contains(node);
        let warned = BTreeSet::from_iter(context.cloud.notices.keys().filter(is_due).copied());
        let is_in_the_way = job.attempt().is_some() && !job.is_draining();
        if warned.is_empty() || is_in_the_way || job.needs_images_of(&warned) {
            return;
        }
        let goes_home = !context.is_calm && context.agenda.chance(0.25);
        let by_snapshot = goes_home && context.agenda.chance(0.3);
        let Some(plan) = self.plan_drain(job, &warned, &busy, goes_home) else { return };
        let plan = Resize { by_snapshot, ..plan };
        for part in if plan.can_overlap() { plan.split_drain(job.map()) } else { vec![plan] } {
            let nodes = part.drain_nodes().collect();
            let command = self.launch(|_| Request::Resize(job.id(), part));
            self.context.evictions.drains.insert(command, nodes);
        }
    }

    /// Gives each node's ranks to the emptiest node of its domain, or of home.
    fn plan_drain(
        &self,
        job: &Job,
        leaving: &BTreeSet<NodeId>,
        busy: &BTreeSet<NodeId>,
        goes_home: bool,
    ) -> Option<Resize> {
        let context = &self.context;
        let is_open = |id: &NodeId| {
            context.network.runs(id.0)
                && !context.cloud.notices.contains_key(id)
                && !busy.contains(id)
        };
        let mut loads = BTreeMap::from_iter(
            self.nodes.keys().copied().filter(is_open).zip([0].into_iter().cycle()),
        );
        job.map()
            .seats()
            .iter()
            .for_each(|seat| _ = loads.entry(seat.node).and_modify(|it| *it += 1));
        let mut moves = Vec::new();
        for &source in leaving {
            let domain = if goes_home { DomainId::HOME } else { source.domain() };
            let near = loads.iter_mut().filter(|(node, _)| node.domain() == domain);
            let (&target, load) = near.min_by_key(|(_, load)| **load)?;
            for seat in job.map().seats().iter().filter(|seat| seat.node == source) {
                moves.push((seat.member, target));
                *load += 1;
            }
        }
        Some(Resize {
            base: job.epoch(),
            offer: Vec::new(),
            change: Change::Move(moves),
            release: Vec::from_iter(leaving.iter().copied()),
            deadline: Duration::from_secs(60),
            amendment: None,
            by_snapshot: false,
            takes_free_nodes: false,
            is_drain: true,
        })
    }

    /// `given` nodes have had notice. The summary counts from the first.
    pub fn measure_wave(&mut self, wave: Wave, given: usize) -> Act {
        let now = self.context.agenda.now;
        let Some(job) = self.running_job() else { return Act::Evicting(given) };
        let is_busy = job.attempt().is_some()
            || job.rollback().is_some()
            || job.home_copy().is_none()
            || job.unsafe_snapshot().or(job.writing_snapshot()).is_some()
            || !self.context.cloud.notices.is_empty();
        let evictions = &mut self.context.evictions;
        evictions.busy_at = if is_busy { now } else { evictions.busy_at };
        let has_rested = now >= evictions.busy_at + REST;
        let mut hosts = self.context.scenario.nodes_and_spares().0;
        hosts.retain(|node| node.domain() == CLOUD);
        let Some(began) = evictions.began else {
            // Most of the time home's copy is an older snapshot, and adds nothing to the safe one's margin.
            if has_rested && job.snapshots().len() == 1 {
                evictions.busy_at = now;
                self.launch(|_| Request::Protect(job.id(), ProtectionRequest::Snapshot));
            } else if has_rested {
                (evictions.began, evictions.busy_at) = (Some(now), now);
                evictions.full.extend(hosts.last().filter(|_| wave.has_full_disk));
                evictions.warned_at.extend(hosts[..wave.nodes].iter().map(|&node| (node, now)));
                self.context.checks.summary = Summary::default();
                if wave.copy_time.is_some() {
                    self.launch(|_| Request::Protect(job.id(), ProtectionRequest::Snapshot));
                }
            }
            return Act::Evicting(0);
        };
        let is_due = |at: &usize| now >= began + Duration::from_secs(1) + wave.gap * *at as u32;
        let due = (0..wave.nodes).take_while(is_due).count();
        hosts[given..due].iter().for_each(|&node| self.give_notice(node, wave.notice));
        if given == wave.nodes && has_rested { Act::Finishing } else { Act::Evicting(due) }
    }
}
