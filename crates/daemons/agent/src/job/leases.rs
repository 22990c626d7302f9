//! Keeps a node's ranks from using a file directly while another node has a lease on it.

pub mod follower;

use crate::job::scope::Scope;
use causeway_files::{GuardPlan, Watchlist};
use causeway_membership::Job;
use causeway_wire::DomainId;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use tokio::sync::watch;

/// Only a mount takes leases, and it is not worth it inside home.
fn may_have_leases(job: &Job) -> bool {
    job.hosts().iter().any(|host| host.domain() != DomainId::HOME)
}

/// The list of leased files, as this node's keepers read it.
pub struct Leases {
    scope: Rc<Scope>,
    /// The version of the newest list that keepers here can read.
    watchlist_version: watch::Sender<Option<u64>>,
}

impl Leases {
    pub fn new(scope: &Rc<Scope>) -> Rc<Self> {
        Rc::new(Self { scope: scope.clone(), watchlist_version: Default::default() })
    }

    fn watchlist_path(&self) -> PathBuf {
        self.scope.node.state.directory().join(format!("leases-{}", self.scope.id.0))
    }

    pub fn guard_plan(&self) -> GuardPlan {
        let agent_socket = self.scope.node.state.mount_socket();
        GuardPlan { job: self.scope.id, watchlist: self.watchlist_path(), agent_socket }
    }

    /// Whether any node has asked for a lease, so that a new rank must be watched from its start.
    pub fn are_in_use(&self) -> bool {
        self.watchlist_version.borrow().is_some_and(|version| version > 0)
    }

    /// A node that reaches the files directly calls this before it starts its first rank.
    pub async fn await_watchlist(&self) {
        if may_have_leases(&*self.scope.replica().await) {
            let _ = self.watchlist_version.subscribe().wait_for(Option::is_some).await;
        }
    }

    /// The list stays through an agent's restart, since the ranks do.
    pub fn forget(&self) {
        let _ = std::fs::remove_file(self.watchlist_path());
    }

    fn store(&self, list: &Watchlist) -> io::Result<()> {
        list.store(&self.watchlist_path())?;
        self.watchlist_version.send_replace(Some(list.version));
        Ok(())
    }
}
