//! What this node's kernel caches of the job's directories on a file server.

use std::cell::Cell;
use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use causeway_membership::Job;
use causeway_wire::{DomainId, NodeId};

use crate::job::processes::Processes;
use crate::job::scope::Scope;
use crate::job::setup::Setup;

/// Those of the job's directories that this node has from a file server.
#[derive(Default)]
pub struct NetworkRoots {
    all: Vec<PathBuf>,
    pub on_nfs: Vec<OsString>,
}

impl NetworkRoots {
    pub fn among<'a>(roots: impl Iterator<Item = &'a Path>) -> io::Result<Self> {
        let mut found = Self::default();
        for root in roots.filter(|&root| !causeway_watch::is_local(root)) {
            found.all.push(root.into());
            found.on_nfs.extend(causeway_watch::nfs::holds_path(root)?.then(|| root.into()));
        }
        Ok(found)
    }

    /// Sends the servers all that the kernel holds back. A file that was mapped may be open nowhere.
    pub async fn sync(&self) -> Result<(), String> {
        for root in &self.all {
            let directory = root.clone();
            let sync = move || io::Result::Ok(rustix::fs::syncfs(File::open(directory)?)?);
            let synced = async { tokio::task::spawn_blocking(sync).await? };
            synced.await.map_err(|error| {
                format!(
                    "its node cannot send its writes in {} to the server: {error}",
                    root.display()
                )
            })?;
        }
        Ok(())
    }
}

/// Whether the node's ranks share files with no others than under any MPI: the job is at home and at rest, and
/// each host that has a rank here is wholly here.
fn is_self_contained(job: &Job, node: NodeId) -> bool {
    let seats = || job.map().seats().iter();
    let here: HashSet<_> = seats().filter(|seat| seat.node == node).map(|seat| seat.host).collect();
    job.attempt().is_none()
        && job.hosts().iter().all(|host| host.domain() == DomainId::HOME)
        && seats().all(|seat| seat.node == node || !here.contains(&seat.host))
}

/// Keeps the file that keepers read as a [`causeway_files::TrustMark`].
pub struct Caches {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    setup: Rc<Setup>,
    /// The job's version when the mark was last set right.
    followed: Cell<Option<u64>>,
}

impl Caches {
    pub fn new(scope: &Rc<Scope>, processes: &Rc<Processes>, setup: &Rc<Setup>) -> Rc<Self> {
        let (scope, processes, setup) = (scope.clone(), processes.clone(), setup.clone());
        Rc::new(Self { scope, processes, setup, followed: Cell::default() })
    }

    pub fn mark(&self) -> PathBuf {
        self.scope.node.state.directory().join(format!("trust-{}", self.scope.id.0))
    }

    /// This must come before the node acts on a version of the job.
    pub fn follow(self: &Rc<Self>, job: &Job) {
        let has_nfs = self.setup.known_setting().map(|it| !it.network_roots.on_nfs.is_empty());
        let version = has_nfs.map(|_| job.version());
        if has_nfs == Some(false) || version.is_some() && self.followed.replace(version) == version
        {
            return;
        }
        if is_self_contained(job, self.scope.node.follower.node()) {
            // Without it, ranks are only slower.
            let _ = has_nfs.map(|_| File::create_new(self.mark()));
        } else if self.forget() {
            let caches = self.clone();
            // A move does both again, and is refused if either fails.
            self.scope.spawn(async move {
                let setting = caches.setup.setting().await.map_err(|error| error.to_string())?;
                let watched = caches.watch_all_ranks().await;
                setting.network_roots.sync().await.and(watched)
            });
        }
    }

    /// On NFS, the ranks that stay must be watched too, since they keep files in common with those that leave.
    pub async fn watch_all_ranks(&self) -> Result<(), String> {
        if self.setup.known_setting().is_none_or(|it| it.network_roots.on_nfs.is_empty()) {
            return Ok(());
        }
        let copies = Vec::from_iter(self.processes.running_ranks().into_iter().map(|it| it.0));
        self.processes.watch_ranks(&copies).await
    }

    /// Says whether there was a mark.
    pub fn forget(&self) -> bool {
        std::fs::remove_file(self.mark()).is_ok()
    }
}
