//! The starts and stops of nodes that commands have under way.
//!
//! Each is in the log under its own token, so commands that overlap cannot undo each other.

use std::collections::BTreeMap;

use causeway_wire::{HostId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Token};

/// Stands for several unconfirmed stops of one node. No one command's late word accounts for them all.
const SEVERAL: Token = Token(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Switch {
    /// No command stops these nodes meanwhile.
    Start,
    /// No job takes these nodes meanwhile, and no command starts them.
    Stop,
}

/// One command's start or stop of some nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switching {
    pub switch: Switch,
    pub command: HostId,
    /// Each with its name, and the life of its agent: for a start one that answers, and for a stop the
    /// last that was heard.
    pub nodes: BTreeMap<NodeId, (String, Option<Incarnation>)>,
}

/// What came of a stop. Any other of its nodes may still be running, and stays drained.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Switched {
    pub stopped: Vec<NodeId>,
    /// The stop command was not given these.
    pub untouched: Vec<NodeId>,
    /// The leader has ended it, since its command fell silent.
    pub has_lapsed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Power {
    pub switchings: BTreeMap<Token, Switching>,
    /// The agents that fell silent after a stop. One that is heard again with no start was only
    /// paused or cut off, and its stop may yet take effect.
    pub stopped: BTreeMap<NodeId, Incarnation>,
    /// The nodes that are drained only because this stop ended with no word of them, and their agents'
    /// last lives. Its command may have been just suspended, and may yet tell.
    pub unconfirmed: BTreeMap<NodeId, (Token, Option<Incarnation>)>,
    /// The nodes of a start whose command fell silent, with their names. They are in no offer, so nothing will stop them.
    pub strays: BTreeMap<NodeId, String>,
}

impl Power {
    pub fn is_under(&self, switch: Switch, node: NodeId) -> bool {
        self.switchings.values().any(|at| at.switch == switch && at.nodes.contains_key(&node))
    }

    pub fn nodes_under(&self, switch: Switch) -> impl Iterator<Item = (NodeId, &str)> {
        let switchings = self.switchings.values().filter(move |at| at.switch == switch);
        switchings.flat_map(|at| &at.nodes).map(|(&node, (name, _))| (node, name.as_str()))
    }

    /// Leaves out the nodes that another command switches the other way, and stops none that is held.
    pub fn begin(&mut self, token: Token, mut new: Switching, is_held: impl Fn(NodeId) -> bool) {
        new.nodes.retain(|&node, _| match new.switch {
            Switch::Start => !self.is_under(Switch::Stop, node),
            Switch::Stop => !self.is_under(Switch::Start, node) && !is_held(node),
        });
        if new.switch == Switch::Start {
            // A start may wake a silent node from suspension, with the agent that it had.
            self.stopped.retain(|node, _| !matches!(new.nodes.get(node), Some((_, None))));
            self.strays.retain(|node, _| !new.nodes.contains_key(node));
        }
        self.switchings.entry(token).or_insert(new);
    }

    /// The unconfirmed nodes that a command's late word accounts for.
    pub fn confirmed_by(&self, token: Token, switched: &Switched) -> Vec<NodeId> {
        let named = switched.stopped.iter().chain(&switched.untouched).copied();
        named.filter(|node| self.unconfirmed.get(node).is_some_and(|at| at.0 == token)).collect()
    }

    /// Leaves among the `drained` those of a stop's nodes that may still be running.
    pub fn end(
        &mut self,
        token: Token,
        switched: &Switched,
        drained: &mut BTreeMap<NodeId, String>,
    ) {
        let mut ended = self.switchings.remove(&token);
        if let Some(start) = ended.take_if(|at| at.switch == Switch::Start)
            && switched.has_lapsed
        {
            self.strays.extend(start.nodes.into_iter().map(|(node, (name, _))| (node, name)));
        }
        switched.stopped.iter().for_each(|node| drop(self.strays.remove(node)));
        let mut nodes = ended.map(|stop| stop.nodes).unwrap_or_default();
        for node in self.confirmed_by(token, switched) {
            let life = self.unconfirmed.remove(&node).and_then(|(_, life)| life);
            nodes.extend(drained.remove(&node).map(|name| (node, (name, life))));
        }
        switched.untouched.iter().for_each(|node| drop(nodes.remove(node)));
        let lives =
            switched.stopped.iter().filter_map(|&node| Some((node, nodes.remove(&node)?.1?)));
        self.stopped.extend(lives);
        for (node, (name, life)) in nodes {
            if drained.insert(node, name).is_none() {
                self.unconfirmed.insert(node, (token, life));
            } else if let Some(earlier) = self.unconfirmed.get_mut(&node) {
                *earlier = (SEVERAL, life);
            }
        }
    }
}
