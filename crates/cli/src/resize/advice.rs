//! Tells the user of `run`, once, if the job spends its time waiting for sends to be confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use causeway_mesh::Mesh;
use causeway_placement::{Observation, Profile};
use causeway_wire::local::Question;
use causeway_wire::{MemberId, NodeId, SendMode, codec};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::inquire;
use super::progress::LINKS_WAIT;

/// The pause before each look doubles from the first to the longest.
const PAUSE_FIRST: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(600);
const WATCH: Duration = Duration::from_secs(2);
const INQUIRY_WAIT: Duration = Duration::from_secs(5);

/// Only so many nodes are asked, whatever the size of the job.
const NODES_MAX: usize = 16;
const DOMINANT_SHARE: f64 = 0.6;

/// Runs until it has given its advice, or is dropped.
pub async fn watch(mesh: Mesh, job: watch::Receiver<Arc<Job>>) {
    let mut pause = PAUSE_FIRST;
    while job.borrow().spec().settings.sends == SendMode::Confirmed {
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
        let job = job.borrow().clone();
        if let Some((member, share)) = worst_wait(&mesh, &job).await
            && share > DOMINANT_SHARE
            && let Some(rank) = job.map().rank(member)
        {
            eprintln!(
                "causeway: note: rank {rank} spends {:.0}% of its time waiting for another domain to confirm \
                 its sends. Post more sends before waiting for them, or run with --sends buffered",
                share * 100.0
            );
            return;
        }
    }
}

async fn worst_wait(mesh: &Mesh, job: &Job) -> Option<(MemberId, f64)> {
    let mut nodes: Vec<NodeId> = job.map().seats().iter().map(|seat| seat.node).collect();
    nodes.sort_unstable();
    nodes.dedup();
    if nodes.first()?.domain() == nodes.last()?.domain() {
        return None;
    }
    let nodes: Vec<_> = nodes.iter().copied().step_by(nodes.len().div_ceil(NODES_MAX)).collect();
    let mut before = profiles(mesh, job, &nodes).await;
    sleep(WATCH).await;
    let (after, links) = tokio::join!(profiles(mesh, job, &nodes), mesh.all_links(LINKS_WAIT));
    let share = |(member, after): (MemberId, Profile)| {
        let here = job.seat(member)?.node.domain();
        let round_trip = |peer| {
            let path = (here, job.seat(peer)?.node.domain());
            let links = links
                .iter()
                .filter(|link| link.up && (link.from.domain(), link.to.domain()) == path);
            links.map(|link| link.round_trip).min()
        };
        Some((
            member,
            Observation { before: before.remove(&member)?, after }.confirmation_share(round_trip),
        ))
    };
    after.into_iter().filter_map(share).max_by(|a, b| a.1.total_cmp(&b.1))
}

async fn profiles(mesh: &Mesh, job: &Job, nodes: &[NodeId]) -> BTreeMap<MemberId, Profile> {
    let asked = nodes
        .iter()
        .map(|&node| timeout(INQUIRY_WAIT, inquire(mesh, job.id(), node, Question::Profile)));
    let answers = join_all(asked).await.into_iter().flatten().flatten().flatten();
    answers.filter_map(|(member, answer)| Some((member, codec::decode(&answer).ok()?))).collect()
}
