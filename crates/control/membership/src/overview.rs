//! The cluster as the leading registrar sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{Delegation, DomainId, HostId, JobId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Job, NodeInfo, NodeUse};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub leader: HostId,
    /// Each registrar, and whether it keeps up with the leader.
    pub registrars: Vec<(HostId, bool)>,
    pub domains: Vec<DomainView>,
    pub jobs: Vec<JobView>,
    /// Oldest first.
    pub ended: Vec<EndedJob>,
    /// The delegations of all these jobs' consoles.
    pub delegations: Vec<Delegation>,
    /// The names of the machines that a lost command was starting, and that no job has.
    pub strays: Vec<String>,
    /// Why no job, resize or snapshot can begin.
    pub overflow: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DomainView {
    pub id: DomainId,
    pub name: String,
    /// The domain's relays that answer the leading registrar. With none, the domain is cut off or not started.
    pub relays: Vec<HostId>,
    /// The nodes that answer, by name with numbers in numeric order.
    pub nodes: Vec<NodeInfo>,
    /// Also of nodes that do not answer. One that is missing is free.
    pub uses: BTreeMap<NodeId, NodeUse>,
    /// The nodes that do not answer, but lately did, or are held or drained.
    pub silent: BTreeMap<NodeId, String>,
    /// Whether a relay has been in touch for so long that every agent that runs is among `nodes`.
    pub lists_all_nodes: bool,
    /// Why its relays do not believe the registrars, if they do not.
    pub objection: Option<String>,
}

impl DomainView {
    pub fn is_reachable(&self) -> bool {
        !self.relays.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobView {
    pub job: Arc<Job>,
    /// How long the leader has seen its resize in progress.
    pub attempt_age: Option<Duration>,
    /// What its resize or its ending waits for, a sentence for each domain that holds it up.
    pub waits: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndedJob {
    pub id: JobId,
    pub name: String,
    pub exit_code: u8,
    pub failure: Option<String>,
    /// See [`Job::keeping_advice`].
    pub kept: Option<String>,
    /// Whether only its nodes have it.
    pub shelved: bool,
    /// Whether machines that were started for its offer are still to be stopped.
    pub has_rentals: bool,
    /// Whether its [restart](crate::Restart) is still to be taken.
    pub awaits_restart: bool,
}

/// What a job has in one domain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Footprint {
    pub ranks: usize,
    /// The nodes that hold those ranks.
    pub nodes: usize,
    /// The nodes that are on offer and hold no rank.
    pub unused_nodes: usize,
}

impl Job {
    pub fn footprint(&self) -> BTreeMap<DomainId, Footprint> {
        let mut domains: BTreeMap<_, Footprint> = BTreeMap::new();
        let mut used = BTreeSet::new();
        for seat in self.map().seats() {
            let footprint = domains.entry(seat.node.domain()).or_default();
            footprint.ranks += 1;
            footprint.nodes += usize::from(used.insert(seat.node));
        }
        for node in self.offered().difference(&used) {
            domains.entry(node.domain()).or_default().unused_nodes += 1;
        }
        domains
    }
}
