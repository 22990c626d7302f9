//! The console's watch for nodes whose disks cannot take their own ranks' images. With one such node no snapshot becomes safe,
//! so the job leaves it for a node on offer.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_membership::{Job, Life};
use causeway_membership_driver::Client;
use causeway_wire::inquiry::NodeQuestion;
use causeway_wire::{NodeId, SnapshotId};
use tokio::sync::watch;

use crate::plan::{EvacuationScope, evacuate};
use crate::standing::note;
use crate::tending::carry_out;
use crate::{Options, Scene, refuse};

/// A disk may be full for a moment, as while an older snapshot is dropped.
const FAILURES_MIN: usize = 2;
/// Between two safe snapshots the job leaves one node, or one in this many. With more, the disks are too small.
const NODES_PER_FULL_DISK: usize = 5;

/// Lasts until the job ends.
pub async fn leave_full_disks(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let (mut looked_at, mut safe, mut left, mut named) = (None, None, 0, BTreeSet::new());
    loop {
        let has_failed = |job: &Arc<Job>| {
            let is_idle = job.attempt().is_none() && !job.awaits_safe_snapshot();
            let is_news = job.snapshot_trouble().is_some() && looked_at != Some(job.decided());
            job.is_closed() || is_idle && is_news && job.life() == Life::Running
        };
        let Ok(job) = watch.wait_for(has_failed).await.map(|job| job.clone()) else { return };
        if job.is_closed() {
            return;
        }
        looked_at = Some(job.decided());
        let newest = job.safe_snapshot().map(|snapshot| snapshot.id);
        if std::mem::replace(&mut safe, newest) != newest {
            left = 0;
        }
        let options = Options::for_drain(&job.spec().name, None, false);
        let Ok(scene) = Scene::look(client, job.clone(), &options, &[]).await else { continue };
        let full = full_nodes(&scene, newest).await;
        if full.is_empty() {
            continue;
        }
        let finding = format!(
            "{} had no room for {FAILURES_MIN} snapshots",
            scene.named(full.iter().copied()).describe()
        );
        match leave(client, scene, &full, left).await {
            Ok(deed) => {
                left += full.len();
                note(client, job.id(), format!("{finding}; {deed}")).await;
            }
            Err(error) if full.iter().filter(|&&node| named.insert(node)).count() > 0 => {
                note(client, job.id(), format!("{finding}; the job stays, since {error:#}")).await;
            }
            Err(_) => {}
        }
    }
}

async fn full_nodes(scene: &Scene<'_>, safe: Option<SnapshotId>) -> Vec<NodeId> {
    let used =
        Vec::from_iter(scene.nodes_in_use().into_iter().filter_map(|at| scene.pool.node(at)));
    let mut failures =
        scene.ask_agents::<Vec<SnapshotId>>(&used, NodeQuestion::NoRoom(scene.job.id())).await;
    failures.retain(|_, ids| ids.iter().filter(|&&id| Some(id) > safe).count() >= FAILURES_MIN);
    failures.into_keys().collect()
}

/// Says what it has done. So many nodes have been `left` since the last safe snapshot.
async fn leave(
    client: &Client,
    mut scene: Scene<'_>,
    full: &[NodeId],
    left: usize,
) -> anyhow::Result<String> {
    if left + full.len() > scene.nodes_in_use().len().div_ceil(NODES_PER_FULL_DISK) {
        return refuse("too many of its nodes lack room; they need larger disks");
    }
    scene.take_spare_for_each(full).await?;
    let plan = evacuate(&scene, full.to_vec(), EvacuationScope::ReleasedOnly).await?;
    let (epoch, stall) = carry_out(plan, &scene, client).await?;
    Ok(format!("epoch {epoch} moves the ranks away, with a stall of {:.2} s", stall.as_secs_f64()))
}
