//! The `--metrics` option, which every daemon has.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::Context;
use causeway_mesh::Mesh;
use causeway_mesh::metrics::Metrics;
use causeway_wire::Role;
use tokio::net::TcpListener;

/// The file in a daemon's state directory that says where its metrics are.
const ADDRESS_FILE: &str = "metrics-address";

#[derive(clap::Args)]
pub struct MetricsOption {
    /// Where to serve Prometheus metrics [default: 127.0.0.1, port 7410 for an agent, 7411 for a
    /// relay and 7412 for a registrar, or a free port if that is taken]
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
}

impl MetricsOption {
    /// Serves the mesh's metrics, and those that `own` gives, in the background. Its recent log goes with them.
    pub async fn serve<F: Future<Output = Metrics> + Send + 'static>(
        &self,
        mesh: &Mesh,
        state: &Path,
        own: impl Fn() -> F + Send + Sync + 'static,
    ) -> anyhow::Result<()> {
        let port = match mesh.id().role() {
            Role::Agent => 7410,
            Role::Relay => 7411,
            Role::Registrar | Role::Operator => 7412,
        };
        let usual = [port, 0].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let choices = if self.metrics.is_some() { self.metrics.as_slice() } else { &usual };
        let listener = TcpListener::bind(choices)
            .await
            .with_context(|| format!("cannot serve metrics at {}", choices[0]))?;
        let file = state.join(ADDRESS_FILE);
        // A full disk must not keep a daemon from starting for the sake of this hint.
        if let Err(error) = std::fs::write(&file, format!("{}\n", listener.local_addr()?)) {
            tracing::warn!("cannot write {}: {error}", file.display());
        }
        tracing::info!("{} has started, with Causeway {}", mesh.name(), env!("CARGO_PKG_VERSION"));
        tokio::spawn(causeway_mesh::recent_log::serve(mesh.clone()));
        tokio::spawn(causeway_mesh::metrics::serve(listener, mesh.clone(), own));
        Ok(())
    }
}
