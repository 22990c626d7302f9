//! Tells the user of `run`, once each, if the job spends its time waiting for sends to be confirmed,
//! or for its files.

use std::sync::Arc;
use std::time::Duration;

use causeway_files::Server;
use causeway_membership::Job;
use causeway_mesh::Mesh;
use causeway_placement::{Observation, Profile};
use causeway_resize::{LINKS_WAIT, profiles};
use causeway_wire::{DomainId, MemberId, NodeId, Rank, SendMode};
use tokio::sync::watch;
use tokio::time::sleep;

/// The pause before each look doubles from the first to the longest.
const PAUSE_FIRST: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(600);
const WATCH: Duration = Duration::from_secs(2);

/// Only so many nodes are asked, whatever the size of the job.
const NODES_MAX: usize = 16;
const DOMINANT_SHARE: f64 = 0.6;

/// A forecast only guesses at waits for files, so a smaller share of those is worth a note.
const FILES_SHARE: f64 = 0.3;

/// The shares of one rank's time.
struct Waits {
    rank: Rank,
    confirmations: f64,
    files: f64,
}

/// Runs until it has no advice left to give, or is dropped.
pub async fn watch(mesh: Mesh, job: watch::Receiver<Arc<Job>>, files: Server) {
    let mut pause = PAUSE_FIRST;
    let mut told_of_sends = job.borrow().spec().settings.sends != SendMode::Confirmed;
    let mut told_of_files = false;
    while !told_of_sends || !told_of_files {
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
        let job = job.borrow().clone();
        let waits = look(&mesh, &job, &files).await;
        let worst = |share: fn(&Waits) -> f64, least: f64| {
            let worst = waits.iter().max_by(|a, b| share(a).total_cmp(&share(b)))?;
            (share(worst) > least).then(|| {
                format!("rank {} spends {:.0}% of its time", worst.rank, share(worst) * 100.0)
            })
        };
        if !told_of_sends && let Some(rank) = worst(|waits| waits.confirmations, DOMINANT_SHARE) {
            told_of_sends = true;
            eprintln!(
                "causeway: note: {rank} waiting for another domain to confirm its sends. \
                 Post more sends before waiting for them, or use `causeway set JOB --sends buffered`"
            );
        }
        if !told_of_files && let Some(rank) = worst(|waits| waits.files, FILES_SHARE) {
            told_of_files = true;
            eprintln!(
                "causeway: note: {rank} waiting for home to open, close or look at files. \
                 Hold them open, or bring it home with `causeway move`"
            );
        }
    }
}

async fn look(mesh: &Mesh, job: &Job, files: &Server) -> Vec<Waits> {
    let mut nodes: Vec<NodeId> = job.map().seats().iter().map(|seat| seat.node).collect();
    nodes.sort_unstable();
    nodes.dedup();
    if nodes.iter().all(|node| node.domain() == DomainId::HOME) {
        return Vec::new();
    }
    let mut nodes: Vec<_> =
        nodes.iter().copied().step_by(nodes.len().div_ceil(NODES_MAX)).collect();
    // One rank often does all of a job's output.
    let busiest = files.take_awaited_calls().into_iter().max_by_key(|&(_, calls)| calls);
    nodes.extend(busiest.map(|(node, _)| node).filter(|node| !nodes.contains(node)));
    let mut before = profiles(mesh, job, &nodes).await;
    files.take_awaited_calls();
    sleep(WATCH).await;
    let calls = files.take_awaited_calls();
    let (after, links) = tokio::join!(profiles(mesh, job, &nodes), mesh.all_links(LINKS_WAIT));
    let waits = |(member, after): (MemberId, Profile)| {
        let node = job.seat(member)?.node;
        let round_trip = |to: DomainId| {
            let links = links.iter().filter(|link| {
                link.up && (link.from.domain(), link.to.domain()) == (node.domain(), to)
            });
            links.map(|link| link.round_trip).min()
        };
        let seen = Observation { before: before.remove(&member)?, after };
        let to_home = round_trip(DomainId::HOME).unwrap_or_default();
        // These are the calls of all its ranks, and of Causeway's own.
        let node_waited = to_home.mul_f64(*calls.get(&node).unwrap_or(&0) as f64);
        Some(Waits {
            rank: job.map().rank(member)?,
            confirmations: seen
                .confirmation_share(|peer| round_trip(job.seat(peer)?.node.domain())),
            files: seen.file_share(to_home).min(node_waited.div_duration_f64(WATCH)),
        })
    };
    after.into_iter().filter_map(waits).collect()
}
