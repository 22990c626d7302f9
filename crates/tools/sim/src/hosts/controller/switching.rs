//! The steps in which a command starts and stops machines: a claim in the log, the cloud's work, and a report.

use std::collections::BTreeSet;
use std::time::Duration;

use causeway_membership::messages::Request;
use causeway_membership::{DomainView, Job, OfferEvent, Switch, Switched, Token};
use causeway_wire::NodeId;
use rand::Rng;

use super::Controller;
use crate::cloud::BOOT_TIME_MAX;
use crate::world::Context;

pub struct Start {
    token: Token,
    nodes: BTreeSet<NodeId>,
    until: Duration,
}

impl Controller {
    pub(super) fn claim(
        &mut self,
        switch: Switch,
        nodes: &BTreeSet<NodeId>,
        context: &mut Context,
    ) -> Token {
        let token = Token(context.agenda.random.random());
        if !nodes.is_empty() {
            let named = nodes.iter().map(|&node| (node, format!("{:?}", node.0))).collect();
            self.requests.push_back(Request::BeginSwitching(token, switch, named));
        }
        token
    }

    /// A `grow` logs its machines only now. The supplier's are in the log already.
    pub(super) fn start_claimed(
        &mut self,
        token: Token,
        nodes: BTreeSet<NodeId>,
        context: &mut Context,
        now: Duration,
    ) {
        if self.growing == Some(token) && !nodes.is_empty() {
            self.log(OfferEvent::RentAhead(nodes));
        } else {
            self.start_rented(token, nodes, context, now);
        }
    }

    pub(super) fn start_rented(
        &mut self,
        token: Token,
        nodes: BTreeSet<NodeId>,
        context: &mut Context,
        now: Duration,
    ) {
        nodes.iter().for_each(|&node| context.switch_on(node, self.job));
        self.starts.push(Start { token, nodes, until: now + BOOT_TIME_MAX });
    }

    /// Ends the starts whose machines have all come, or have had their time.
    pub(super) fn finish_starts(
        &mut self,
        job: &Job,
        cloud: &DomainView,
        context: &mut Context,
        now: Duration,
    ) {
        let live = BTreeSet::from_iter(cloud.nodes.iter().map(|node| node.id));
        let is_over = |start: &mut Start| start.nodes.is_subset(&live) || now >= start.until;
        for Start { token, nodes, .. } in Vec::from_iter(self.starts.extract_if(.., is_over)) {
            self.supply.start_failed(&nodes - &live, now);
            if self.growing.take_if(|own| *own == token).is_some()
                && let Some(&node) = nodes.intersection(&live).next()
            {
                self.grow_onto(job, node, [node].into(), context);
            }
            self.requests.push_back(Request::EndSwitching(token, Switched::default()));
        }
    }

    /// The stop command fails now and then.
    pub(super) fn stop_claimed(&mut self, token: Token, nodes: Vec<NodeId>, context: &mut Context) {
        let mut stopped = nodes;
        stopped.retain(|_| context.is_calm || context.agenda.chance(0.9));
        stopped.iter().for_each(|&node| context.switch_off(node));
        let returned = OfferEvent::Return(stopped.iter().copied().collect());
        let switched = Switched { stopped, ..Switched::default() };
        self.requests.push_back(Request::EndSwitching(token, switched));
        self.log(returned);
    }
}
