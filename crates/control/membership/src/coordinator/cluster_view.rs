//! What the leader knows of the cluster: the log, the relays' word, and the time.
//!
//! Every question about nodes and every plan is a method of this view, in the file of its subject. None of them can
//! propose a record or answer a command.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{DomainId, NodeId};

use super::domains::Domains;
use super::drain_names::DrainsByName;
use super::offers::Reservations;
use crate::timing::{CONSOLE_TIMEOUT, NODE_TIMEOUT, ObserverClock, RETURN_TIMEOUT};
use crate::{Redundancy, Registry, WallTime};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    pub domain_names: BTreeMap<DomainId, String>,
    pub node_timeout: Duration,
    pub console_timeout: Duration,
    pub return_timeout: Duration,
    pub redundancy: Redundancy,
    /// The time of day at which the clock that the coordinator is given read zero.
    pub clock_origin: WallTime,
}

impl Settings {
    pub fn new(domain_names: BTreeMap<DomainId, String>) -> Self {
        Self {
            domain_names,
            node_timeout: NODE_TIMEOUT,
            console_timeout: CONSOLE_TIMEOUT,
            return_timeout: RETURN_TIMEOUT,
            redundancy: Redundancy::default(),
            clock_origin: WallTime(1),
        }
    }

    pub(super) fn domain_name(&self, domain: DomainId) -> String {
        self.domain_names.get(&domain).cloned().unwrap_or_else(|| domain.to_string())
    }
}

#[derive(Debug)]
pub(super) struct ClusterView {
    pub settings: Settings,
    pub registry: Registry,
    pub clock: ObserverClock,
    pub domains: Domains,
    /// When each of home's nodes last had no room for another node's images.
    pub lacked_room: BTreeMap<NodeId, Duration>,
    /// Whether the registrars have room only for what has already begun.
    pub disks_full: bool,
    /// Present while a record about nodes is on its way into the log, with the nodes that it closes.
    pub proposed_drains: Option<BTreeSet<NodeId>>,
    pub drain_names: DrainsByName,
    pub reservations: Reservations,
}

impl ClusterView {
    pub fn new(settings: Settings, registry: Registry, now: Duration) -> Self {
        Self {
            settings,
            drain_names: DrainsByName::of(&registry),
            registry,
            clock: ObserverClock::new(now),
            domains: Domains::default(),
            lacked_room: BTreeMap::new(),
            disks_full: false,
            proposed_drains: None,
            reservations: Reservations::new(),
        }
    }

    /// Why no job, resize or snapshot may begin, if that is so.
    pub fn overflow(&self) -> Option<String> {
        let full = || "the registrars' disks are full; free some space there".to_owned();
        self.disks_full.then(full).or_else(|| self.registry.overflow())
    }

    pub fn wall_time(&self) -> WallTime {
        WallTime(self.settings.clock_origin.0 + self.clock.now().as_millis() as u64)
    }
}
