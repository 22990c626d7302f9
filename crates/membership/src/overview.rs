//! The cluster as the leading registrar sees it.

use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{DomainId, HostId, JobId};
use serde::{Deserialize, Serialize};

use crate::{Job, NodeInfo};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    pub leader: HostId,
    /// Each registrar, and whether it keeps up with the leader.
    pub registrars: Vec<(HostId, bool)>,
    pub domains: Vec<DomainView>,
    pub jobs: Vec<JobView>,
    /// Oldest first.
    pub ended: Vec<EndedJob>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DomainView {
    pub id: DomainId,
    pub name: String,
    /// Its relays that answer the leading registrar. With none, the domain is cut off or not started.
    pub relays: Vec<HostId>,
    /// The nodes that can take ranks now, by name with numbers in numeric order.
    pub nodes: Vec<NodeInfo>,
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
}
