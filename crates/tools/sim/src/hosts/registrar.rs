//! A registrar, on a disk that can fail it.

use std::time::Duration;

use causeway_membership::messages::LinkEvent;
use causeway_membership::{Settings, WallTime};
use causeway_registrar::{Config, PeerMessage, RAFT_TICK};
use causeway_wire::{HostId, Role};
use rand::Rng;

use super::{Host, typed};
use crate::agenda::Event;
use crate::disk::Disk;
use crate::network::Wire;
use crate::scenario::pick;
use crate::trial::wall_time;
use crate::world::Context;

pub struct Registrar {
    id: HostId,
    pub disk: Disk,
    /// Its disk was emptied or set back, and it has not caught up since.
    pub has_amnesia: bool,
    daemon: Option<causeway_registrar::Registrar<Disk>>,
}

impl Registrar {
    pub fn new(id: HostId) -> Self {
        Self { id, disk: Disk::default(), has_amnesia: false, daemon: None }
    }

    pub fn leads(&self) -> bool {
        self.daemon.as_ref().is_some_and(|daemon| daemon.leads())
    }

    pub fn hear(
        &mut self,
        from: HostId,
        message: PeerMessage,
        context: &mut Context,
        now: Duration,
    ) {
        if let Some(daemon) = &mut self.daemon {
            daemon.handle_peer(from, message, now);
        }
        self.flush(context, now);
    }

    fn flush(&mut self, context: &mut Context, now: Duration) {
        let Some(daemon) = &mut self.daemon else { return };
        let output = daemon.poll(now);
        self.has_amnesia &= daemon.registry().is_none();
        for job in &output.changed {
            job.assert_invariants();
            daemon.registry().into_iter().for_each(|registry| registry.assert_invariants());
            context.see_logged(job);
        }
        let Context { network, agenda, .. } = context;
        for (to, message) in output.to_peers {
            for delay in network.copies(self.id, to, agenda) {
                agenda.after(delay, Event::Peer(self.id, to, Box::new(message.clone())));
            }
        }
        network.post(self.id, output.to_aggregators, Wire::ToAggregator, agenda);
        network.post(self.id, output.to_commands, Wire::ToCommand, agenda);
    }
}

impl Host for Registrar {
    fn period(&self) -> Duration {
        RAFT_TICK
    }

    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId> {
        let names = context.scenario.domain_ids().map(|id| (id, id.to_string()));
        // Bounds rest on the registrars' wall clocks, which may differ by a little.
        let skew = self.id.0 % 200;
        let synchronised =
            WallTime(wall_time(context.agenda.now).0 + skew - now.as_millis() as u64);
        let config = Config {
            own: self.id,
            registrars: context.scenario.registrar_ids(),
            settings: Settings {
                return_timeout: context
                    .scenario
                    .return_timeout
                    .unwrap_or(causeway_membership::timing::RETURN_TIMEOUT),
                clock_origin: if context.scenario.has_bounds { synchronised } else { WallTime(1) },
                ..Settings::new(names.collect())
            },
            entries_max: pick(&mut context.agenda.random, &[3, 16, 1024]),
            seed: context.agenda.random.random(),
        };
        self.daemon = causeway_registrar::Registrar::new(config, self.disk.clone(), now)
            .inspect_err(|error| {
                context.checks.fail(format!("a registrar cannot start: {error:#}"))
            })
            .ok();
        Vec::new()
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        if context.agenda.chance(0.02) {
            let platter = &mut *self.disk.0.borrow_mut();
            platter.backup.clone_from(&platter.bytes);
        }
        self.daemon.iter_mut().for_each(|daemon| daemon.tick(now));
        self.flush(context, now);
    }

    fn link(&mut self, peer: HostId, link: LinkEvent<Wire>, context: &mut Context, now: Duration) {
        match (&mut self.daemon, peer.role()) {
            (Some(daemon), Role::Relay) => {
                daemon.handle_aggregator(peer, typed!(link, FromAggregator), now)
            }
            (Some(daemon), _) => daemon.handle_command(peer, typed!(link, FromCommand), now),
            (None, _) => {}
        }
        self.flush(context, now);
    }
}
