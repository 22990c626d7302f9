//! The relay daemon. The mesh forwards; beside it run the domain's herald and its file cache.
//! A relay keeps nothing on disk, and nothing in memory that is not also somewhere else.

use anyhow::anyhow;
use causeway_mesh::{Cluster, Mesh};
use causeway_wire::{DomainId, Role};
use tokio::runtime::Runtime;

/// More than this gains nothing at 10 Gbit/s.
const THREADS_MAX: usize = 8;

/// A runtime that forwards on each core that the process may use.
pub fn runtime() -> std::io::Result<Runtime> {
    let threads = std::thread::available_parallelism()?.get().min(THREADS_MAX);
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

pub struct Relay {
    mesh: Mesh,
}

impl Relay {
    /// Listens and starts to forward.
    pub async fn start(
        cluster: &Cluster,
        domain: DomainId,
        name: &str,
        tcp_only: bool,
    ) -> anyhow::Result<Relay> {
        let mesh = match tcp_only {
            true => Mesh::tcp_only_relay(cluster, domain, name).await?,
            false => Mesh::join(cluster, Role::Relay, domain, name).await?,
        };
        Ok(Relay { mesh })
    }

    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    /// Runs the domain's services, and returns only if one fails. A relay that forwarded without
    /// them would look healthy and not be.
    pub async fn serve(self) -> anyhow::Error {
        let herald = tokio::spawn(causeway_control::run_herald(self.mesh.clone()));
        let cache = tokio::spawn(causeway_files::serve_domain(self.mesh.clone()));
        tokio::select! {
            ended = herald => anyhow!("the herald stopped: {ended:?}"),
            ended = cache => anyhow!("the file cache stopped: {ended:?}"),
        }
    }
}
