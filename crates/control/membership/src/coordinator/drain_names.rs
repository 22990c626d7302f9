//! The log's drains and stops by host name.
//!
//! A node's id comes from its agent's exact name. A machine that is off is marked under its name in the
//! cluster file, and its agent's may turn out to differ in case or a DNS suffix.

use std::collections::BTreeMap;

use causeway_wire::host_name::{is_same_host, short_name};
use causeway_wire::{DomainId, NodeId};

use crate::{Drain, NodeInfo, Record, Registry, Switch};

#[derive(Debug)]
pub(super) struct NamedDrain {
    pub node: NodeId,
    pub drain: Drain,
    pub name: String,
}

#[derive(Debug, Default)]
pub(super) struct DrainsByName(BTreeMap<(DomainId, String), Vec<NamedDrain>>);

impl DrainsByName {
    pub fn of(registry: &Registry) -> Self {
        let mut marks = Self::default();
        for (&node, name) in registry.drained() {
            marks.add(node, name, Drain::ByOperator);
        }
        for (node, name) in registry.power().nodes_under(Switch::Stop) {
            marks.add(node, name, Drain::ByStop);
        }
        marks
    }

    /// Adds those of a record that is on its way into the log.
    pub fn anticipate(&mut self, record: &Record) {
        match record {
            Record::Drain(nodes) => {
                nodes.iter().for_each(|(node, name)| self.add(*node, name, Drain::ByOperator));
            }
            Record::BeginSwitching(_, stop) if stop.switch == Switch::Stop => {
                stop.nodes.iter().for_each(|(&node, at)| self.add(node, &at.0, Drain::ByStop));
            }
            _ => {}
        }
    }

    fn add(&mut self, node: NodeId, name: &str, drain: Drain) {
        let mark = NamedDrain { node, drain, name: name.into() };
        self.0.entry((node.domain(), short_name(name))).or_default().push(mark);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The drains whose names may mean the agent's machine.
    pub fn like<'a>(&'a self, agent: &'a NodeInfo) -> impl Iterator<Item = &'a NamedDrain> {
        let namesakes = self.0.get(&(agent.id.domain(), short_name(&agent.name)));
        namesakes.into_iter().flatten().filter(|mark| is_same_host(&mark.name, &agent.name))
    }
}
