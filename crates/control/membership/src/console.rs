//! Which process is a job's console.

use std::ffi::OsString;

use causeway_wire::{HostId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Job;

/// What a console says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConsoleSite {
    pub host_name: String,
    /// The node on whose machine it runs, if any. A detached job's always has one.
    pub node: Option<NodeId>,
    /// The directory that holds a detached job's output. Only such a job's console can be replaced.
    pub spool: Option<OsString>,
}

impl Job {
    /// The console now. The one in [`Job::spec`] is the first.
    pub fn console(&self) -> HostId {
        self.console.as_ref().map_or(self.spec.console, |console| console.0)
    }

    /// A console says this just after it has created the job.
    pub fn console_site(&self) -> Option<&ConsoleSite> {
        self.console.as_ref().map(|console| &console.1)
    }

    pub fn console_node(&self) -> Option<NodeId> {
        self.console_site()?.node
    }

    /// The nodes on which a detached job's console has standbys.
    pub fn standbys(&self) -> &[NodeId] {
        &self.standbys
    }

    pub fn is_detached(&self) -> bool {
        self.console_site().is_some_and(|site| site.spool.is_some())
    }
}
