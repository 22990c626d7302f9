//! The nodes that have found this relay at its address, kept on its disk so that its next life may still
//! tell the registrars of their silence.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::Duration;

use causeway_cluster::replace_file;
use causeway_wire::{HostId, NodeId};
use tokio::sync::watch;

/// Nodes that start together share a write.
const WRITE_PAUSE: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(10);

/// Reads them, and stores each change. A relay that has lost them only waits longer for a dead node.
pub fn keep(state: &Path, relay: HostId, address: &str) -> watch::Sender<BTreeSet<NodeId>> {
    let place = blake3::hash(format!("{} {address}", relay.0).as_bytes());
    let file = state.join(format!("nodes-{place:.16}.json"));
    let known = load(&file).unwrap_or_else(|error| {
        tracing::warn!("cannot read {}, and starts it anew: {error}", file.display());
        BTreeSet::new()
    });
    let (sender, mut changes) = watch::channel(known);
    tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let nodes = changes.borrow_and_update().clone();
            if let Err(error) = tokio::task::block_in_place(|| store(&file, &nodes)) {
                tracing::warn!("{error:#}");
                changes.mark_changed();
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            tokio::time::sleep(WRITE_PAUSE).await;
        }
    });
    sender
}

fn load(file: &Path) -> io::Result<BTreeSet<NodeId>> {
    match std::fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        read => Ok(serde_json::from_slice(&read?)?),
    }
}

fn store(file: &Path, nodes: &BTreeSet<NodeId>) -> anyhow::Result<()> {
    replace_file(file, &serde_json::to_string(nodes)?, 0o600)
}
