//! The nodes that have found this relay at its address, kept on its disk so that its next life may still
//! tell the registrars of their silence. They count only while the domain has the same relays: a node may have
//! missed a change that was made while this one was down.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::Duration;

use causeway_cluster::{Cluster, Relay, replace_file};
use causeway_mesh::Mesh;
use causeway_wire::NodeId;
use tokio::sync::watch;

/// Nodes that start together share a write.
const WRITE_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(10);

type Record = (Vec<Relay>, BTreeSet<NodeId>);

/// Reads them, and stores each change. A relay that has lost them only waits longer for a dead node.
pub fn keep(state: &Path, mesh: &Mesh, at_start: &Cluster) -> watch::Sender<BTreeSet<NodeId>> {
    let (own, mut clusters) = (mesh.id(), mesh.clusters());
    let relays = move |cluster: &Cluster| {
        cluster.domain(own.domain()).map(|it| it.relays.clone()).unwrap_or_default()
    };
    let file = state.join(format!("nodes-{:016x}.json", own.0));
    let (relays_then, mut known) = load(&file).unwrap_or_else(|error| {
        tracing::warn!("cannot read {}, and starts it anew: {error}", file.display());
        Default::default()
    });
    if relays_then != relays(at_start) {
        known.clear();
    }
    let (sender, mut changes) = watch::channel(known);
    changes.mark_changed();
    tokio::spawn(async move {
        while tokio::select! { news = changes.changed() => news, news = clusters.changed() => news }
            .is_ok()
        {
            let record =
                (relays(&clusters.borrow_and_update()), changes.borrow_and_update().clone());
            if let Err(error) = tokio::task::block_in_place(|| store(&file, &record)) {
                tracing::warn!("{error:#}");
                changes.mark_changed();
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            tokio::time::sleep(WRITE_PAUSE).await;
        }
    });
    sender
}

fn load(file: &Path) -> io::Result<Record> {
    match std::fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Record::default()),
        read => Ok(serde_json::from_slice(&read?)?),
    }
}

fn store(file: &Path, record: &Record) -> anyhow::Result<()> {
    replace_file(file, &serde_json::to_string(record)?, 0o600)
}
