//! What goes wrong, and how it is put right.

use std::time::Duration;

use causeway_membership::Exit;
use causeway_wire::{DomainId, HostId, NodeId, Role};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::agenda::Event;
use crate::scenario::pick;
use crate::world::{Context, World};

/// After a longer cut, relays start their link afresh.
const LINK_PATIENCE: Duration = Duration::from_millis(3500);

/// A fault that lasts until it is repaired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash(HostId),
    Pause(HostId),
    Isolate(HostId),
    /// One direction.
    Cut(DomainId, DomainId),
    FailingDisk(HostId),
    /// Between a relay and a node.
    Estrange(HostId, HostId),
}

impl World {
    /// Strikes once, at random.
    pub fn strike(&mut self) {
        if self.context.scenario.return_timeout.is_some() && self.context.agenda.chance(0.1) {
            return self.strike_all_nodes();
        }
        let Self { context, .. } = self;
        let (scenario, random) = (&context.scenario, &mut context.agenda.random);
        let longest = pick(random, &[300, 300, 2000, 2000, 2000, 2000, 6000, 6000, 16_000, 50_000]);
        let span = Duration::from_millis(random.random_range(1..longest));
        let domain = DomainId(random.random_range(0..scenario.domains));
        let other =
            DomainId((domain.0 + random.random_range(1..scenario.domains)) % scenario.domains);
        let (relays, registrars) = (scenario.relay_ids(domain), scenario.registrar_ids());
        let (relay, node) = (pick(random, &relays), pick(random, &scenario.node_ids()));
        let leader =
            self.registrars.iter().find(|(_, registrar)| registrar.leads()).map(|(&id, _)| id);
        let registrar = leader.filter(|_| random.random()).unwrap_or(pick(random, &registrars));
        let mishap = pick(random, &[Fault::Crash, Fault::Pause, Fault::Isolate]);
        let everywhere = scenario.domain_ids().filter(|&other| other != domain);
        // Half of the faults of a protected job are those that it is protected from.
        let kinds = if scenario.is_protected() { 50 } else { 25 };
        let faults = match random.random_range(0..kinds) {
            0..=2 => vec![mishap(relay)],
            3..=4 => relays.into_iter().map(mishap).collect(),
            5..=7 => vec![mishap(registrar)],
            8 => registrars.into_iter().map(Fault::Crash).collect(),
            9..=10 => return self.give_amnesia(registrar, span),
            11 => vec![Fault::FailingDisk(registrar)],
            14 | 47 if random.random() => return self.give_old_disk(node, span),
            12..=14 | 40..=47 => vec![mishap(node.0)],
            15 | 25..=39 => return self.cut_power(node, span),
            16 => return self.kill_process(node),
            17..=18 => {
                everywhere.flat_map(|to| [Fault::Cut(domain, to), Fault::Cut(to, domain)]).collect()
            }
            19..=20 => vec![Fault::Cut(domain, other)],
            21 => vec![Fault::Cut(domain, other), Fault::Cut(other, domain)],
            22 => vec![Fault::Estrange(scenario.relay_ids(node.domain())[0], node.0)],
            48.. if scenario.standbys > 0 => {
                let consoles = self.commands.iter().filter(|(_, command)| command.is_console());
                let running = consoles.filter(|&(&id, _)| context.network.runs(id));
                running.choose(random).map(|(&id, _)| mishap(id)).into_iter().collect()
            }
            _ => {
                let running = self.commands.keys().filter(|&&id| context.network.runs(id));
                running.choose(random).map(|&id| mishap(id)).into_iter().collect()
            }
        };
        faults.into_iter().for_each(|fault| _ = self.begin(fault, span));
    }

    /// Restarts or reboots every node, at home or everywhere. They return within seconds of each other.
    fn strike_all_nodes(&mut self) {
        let random = &mut self.context.agenda.random;
        let (is_reboot, is_everywhere): (bool, bool) = random.random();
        let least = Duration::from_secs(random.random_range(10..25));
        for node in self.context.scenario.node_ids() {
            let span = least + self.context.agenda.up_to(3000);
            match is_reboot {
                _ if !is_everywhere && node.domain() != DomainId::HOME => {}
                true => self.cut_power(node, span),
                false => _ = self.begin(Fault::Crash(node.0), span),
            }
        }
    }

    /// Counts a moment against each node that has no relay but one that cannot hear it. Others may
    /// hear it still, but the leader cannot know, and rightly gives it up.
    pub fn watch_estranged(&mut self, moment: Duration) {
        let Context { network, scenario, checks, .. } = &mut self.context;
        for &(_, node) in &network.estranged {
            let is_witness = |&relay: &HostId| network.passes(node, relay);
            if !scenario.relay_ids(node.domain()).iter().any(is_witness) {
                // A relay that fails takes its whole memory of the node with it.
                checks.see_outage(NodeId(node), moment * 4);
            }
        }
    }

    /// False if that host has this fault already, or is down.
    fn begin(&mut self, fault: Fault, span: Duration) -> bool {
        let context = &mut self.context;
        let host = match fault {
            Fault::Crash(host) | Fault::Pause(host) | Fault::Isolate(host) => Some(host),
            Fault::Cut(..) | Fault::FailingDisk(_) | Fault::Estrange(..) => None,
        };
        if host.is_some_and(|host| !context.network.runs(host)) || !self.faults.insert(fault) {
            return false;
        }
        context.trace(|| format!("{fault:?} for {span:?}"));
        context.checks.summary.faults += 1;
        context.agenda.after(span, Event::Repair(fault));
        match host {
            Some(host) if host.role() == Role::Agent => {
                context.checks.see_outage(NodeId(host), span)
            }
            Some(host) if host.role() == Role::Operator => context.checks.see_console_fault(),
            _ => {}
        }
        match fault {
            Fault::Crash(host) => {
                context
                    .links
                    .reset(|(domain, _)| host.role() == Role::Relay && domain == host.domain());
                context.network.crash(host, &mut context.agenda);
            }
            Fault::Pause(host) => drop(context.network.paused.insert(host)),
            Fault::Isolate(host) => drop(context.network.isolated.insert(host)),
            Fault::Estrange(relay, node) => {
                context.network.estranged.insert((relay, node));
            }
            Fault::Cut(from, to) => _ = context.network.cuts.insert((from, to), context.agenda.now),
            Fault::FailingDisk(host) => {
                self.registrars[&host].disk.0.borrow_mut().is_failing = true
            }
        }
        true
    }

    pub fn repair(&mut self, fault: Fault) {
        if !self.faults.remove(&fault) {
            return;
        }
        self.context.trace(|| format!("{fault:?} is over"));
        let network = &mut self.context.network;
        match fault {
            Fault::Crash(host) if host.role() == Role::Operator => {}
            Fault::Crash(host) => self.start(host),
            Fault::Pause(host) => self.resume(host),
            Fault::Isolate(host) => drop(network.isolated.remove(&host)),
            Fault::Estrange(relay, node) => drop(network.estranged.remove(&(relay, node))),
            Fault::Cut(from, to) => {
                let since = network.cuts.remove(&(from, to)).unwrap_or_default();
                let is_long = self.context.agenda.now > since + LINK_PATIENCE;
                self.context.links.reset(|end| is_long && end == (from, to));
            }
            Fault::FailingDisk(host) => {
                self.registrars[&host].disk.0.borrow_mut().is_failing = false
            }
        }
        self.context.network.wake(&mut self.context.agenda);
    }

    /// Brings a registrar back with an empty or an old disk. A majority's disks must stay true.
    fn give_amnesia(&mut self, id: HostId, span: Duration) {
        let others =
            self.registrars.iter().filter(|(other, it)| **other != id && it.has_amnesia).count();
        if others < self.registrars.len() / 2
            && self.begin(Fault::Crash(id), span / 4)
            && let Some(registrar) = self.registrars.get_mut(&id)
        {
            self.context.trace(|| format!("{id:?} loses its disk"));
            registrar.has_amnesia = true;
            let platter = &mut *registrar.disk.0.borrow_mut();
            platter.bytes =
                if self.context.agenda.chance(0.5) { platter.backup.clone() } else { Vec::new() };
        }
    }

    pub fn cut_power(&mut self, id: NodeId, span: Duration) {
        if self.begin(Fault::Crash(id.0), span)
            && let Some(node) = self.nodes.get_mut(&id)
        {
            self.context.trace(|| format!("{id:?} loses power"));
            node.lose_power(&mut self.context);
        }
    }

    /// Restarts an agent on a disk from before its jobs, with no reboot. Its processes may go with it.
    fn give_old_disk(&mut self, id: NodeId, span: Duration) {
        if self.begin(Fault::Crash(id.0), span)
            && let Some(node) = self.nodes.get_mut(&id)
        {
            let loses_processes = self.context.agenda.chance(0.5);
            self.context
                .trace(|| format!("{id:?} gets an old disk; processes lost: {loses_processes}"));
            if loses_processes {
                node.lose_processes(&mut self.context);
            }
            node.set_disk_back();
        }
    }

    fn kill_process(&mut self, id: NodeId) {
        let Self { nodes, context, .. } = self;
        let Some(node) = nodes.get_mut(&id) else { return };
        if let Some((job, copy)) = node.living().choose(&mut context.agenda.random) {
            context.trace(|| format!("{job}'s {copy:?} is killed"));
            context.checks.summary.faults += 1;
            context.checks.see_killed(job, copy, true);
            let exit = Exit::Signal(pick(&mut context.agenda.random, &[9, 9, 11]));
            node.kill((job, copy), exit, context);
        }
    }
}
