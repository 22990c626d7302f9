//! A relay: its herald. Its forwarding is part of the network.

use std::time::Duration;

use causeway_membership::messages::Link;
use causeway_membership::timing::TICK;
use causeway_membership::{Herald, Rejection};
use causeway_wire::{HostId, NodeId, Role};

use super::{Host, typed};
use crate::agenda::Event;
use crate::network::Wire;
use crate::world::Context;

const BATCH_TIME: Duration = Duration::from_micros(10);

pub struct Relay {
    id: HostId,
    herald: Herald,
}

impl Relay {
    pub fn new(id: HostId) -> Self {
        Self { id, herald: Herald::new(id.domain(), Duration::ZERO) }
    }

    pub fn flush(&mut self, Context { network, agenda, .. }: &mut Context) {
        let output = self.herald.poll();
        network.post(self.id, output.to_agents, Wire::ToAgent, agenda);
        network.post(self.id, output.to_registrars, Wire::FromHerald, agenda);
    }
}

impl Host for Relay {
    fn period(&self) -> Duration {
        TICK
    }

    fn start(&mut self, context: &mut Context, now: Duration) -> Vec<HostId> {
        self.herald = Herald::new(self.id.domain(), now).with_fanout(context.scenario.fanout);
        context.scenario.registrar_ids()
    }

    fn tick(&mut self, context: &mut Context, now: Duration) {
        self.herald.set_unreachable(context.network.unreachable(self.id.domain()).collect());
        self.herald.tick(now);
        self.flush(context);
    }

    fn link(&mut self, peer: HostId, link: Link<Wire>, context: &mut Context, now: Duration) {
        if peer.role() == Role::Agent {
            self.herald.handle_agent(NodeId(peer), typed!(link, FromAgent), now);
            return context.agenda.after(BATCH_TIME, Event::Flush(self.id));
        }
        if let Err(rejection) = self.herald.handle_registrar(peer, typed!(link, ToHerald), now)
            && rejection != Rejection::Behind
        {
            context.checks.fail(format!("{:?} rejects a leader: {rejection}", self.id));
        }
        self.flush(context);
    }
}
