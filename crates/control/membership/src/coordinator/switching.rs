//! Commands' starts and stops of nodes, and what becomes of one whose command is gone.

use std::collections::BTreeSet;

use causeway_wire::{DomainId, HostId, NodeId};

use super::Coordinator;
use super::draining::DRAINED_MAX;
use crate::messages::Reply;
use crate::{Job, Record, Switch, Switched, Switching, Token};

impl Coordinator {
    pub(super) fn begin_switching(
        &mut self,
        command: HostId,
        token: Token,
        switch: Switch,
        nodes: &[(NodeId, String)],
    ) -> Option<Reply> {
        let switchings = &self.cluster.registry.power().switchings;
        if let Some(switching) = switchings.get(&token) {
            return Some(Reply::Nodes(switching.nodes.keys().copied().collect()));
        }
        let under_way: usize = switchings.values().map(|at| at.nodes.len()).sum();
        if self.cluster.registry.drained().len() + under_way + nodes.len() > DRAINED_MAX {
            return Some(Reply::Error(format!(
                "at most {DRAINED_MAX} nodes can be drained, started or stopped at once"
            )));
        }
        let life = |node| match switch {
            Switch::Start => {
                self.cluster.domains.node(node, self.cluster.clock.now()).map(|at| at.incarnation)
            }
            // A silent node may be only paused or cut off.
            Switch::Stop => self.cluster.domains.last_life(node),
        };
        // The record itself spares all other nodes that are held.
        let spared = &self.cluster.registry.held_nodes(Job::keepers)
            - &self.cluster.registry.held_nodes(Job::logged_keepers);
        let nodes =
            nodes.iter().filter(|(node, _)| switch == Switch::Start || !spared.contains(node));
        let nodes = nodes.map(|(node, name)| (*node, (name.clone(), life(*node))));
        let switching = Switching { switch, command, nodes: nodes.collect() };
        let closed = match switch {
            Switch::Start => BTreeSet::new(),
            // One that is held now might be let go and taken again before this record is in the log.
            Switch::Stop => switching.nodes.keys().copied().collect(),
        };
        self.log_drains(false, closed, Record::BeginSwitching(token, switching));
        None
    }

    pub(super) fn end_switching(&mut self, token: Token, switched: &Switched) -> Option<Reply> {
        let power = self.cluster.registry.power();
        let is_done = !power.switchings.contains_key(&token)
            && power.confirmed_by(token, switched).is_empty();
        self.log_drains(is_done, BTreeSet::new(), Record::EndSwitching(token, switched.clone()))
            .then_some(Reply::Logged)
    }

    /// Ends a start or stop whose command has fallen silent. Such a stop's nodes stay drained, until
    /// the command says what came of them.
    pub(super) fn end_orphaned_switchings(&mut self) {
        let (now, switchings) =
            (self.cluster.clock.now(), &self.cluster.registry.power().switchings);
        // A command reaches the leader through home's relays.
        let can_hear = self.cluster.domains.is_live(DomainId::HOME, now);
        let heard = |command| self.switchers_heard.get(command).filter(|_| can_hear).copied();
        let commands = switchings.values().map(|switching| &switching.command);
        self.switchers_heard = commands.map(|at| (*at, heard(at).unwrap_or(now))).collect();
        let orphan = switchings.iter().find(|(_, switching)| {
            let silence = self.cluster.clock.watched(self.switchers_heard[&switching.command]);
            silence > self.cluster.settings.console_timeout
        });
        if let Some((&token, _)) = orphan {
            self.end_switching(token, &Switched { has_lapsed: true, ..Switched::default() });
        }
    }
}
