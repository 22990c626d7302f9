//! Tells the user early that a job could not burst or be protected, while it is still cheap to start it again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{Job, Life};
use causeway_membership_driver::Client;
use causeway_mover::Survey;
use causeway_resize::inquire;
use causeway_wire::local::Question;
use causeway_wire::{DomainId, MemberId, codec};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Each pause is twice the last, so a tie that comes late is found too, and a long job pays for few looks.
const PAUSE_FIRST: Duration = Duration::from_secs(2);
const INQUIRY_WAIT: Duration = Duration::from_secs(10);

/// Returns when it has warned once, or the job is ending. With no other domain there is nowhere to burst to.
pub async fn warn_of_obstacles(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let (mut pause, mut earlier) = (PAUSE_FIRST, Obstacles::new());
    let latest = watch.clone();
    while client.mesh().cluster().domains.len() > 1 {
        let look = async {
            sleep(pause).await;
            let job = latest.borrow().clone();
            (obstacles(client, &job).await, job)
        };
        let (found, job) = tokio::select! {
            _ = watch.wait_for(|job| job.life() != Life::Running) => return,
            seen = look => seen,
        };
        if let Some(warning) = warning(&job, &earlier, &found) {
            return eprintln!("causeway: warning: {warning}");
        }
        (pause, earlier) = (2 * pause, found);
    }
}

type Obstacles = BTreeMap<MemberId, Vec<String>>;

/// Those of the ranks at home. A look at the others would cost round trips, and a failed snapshot names theirs.
async fn obstacles(client: &Client, job: &Job) -> Obstacles {
    let nodes = job.map().seats().iter().map(|seat| seat.node);
    let nodes = BTreeSet::from_iter(nodes.filter(|node| node.domain() == DomainId::HOME));
    let ask = async |node| {
        let answers = inquire(client.mesh(), job.id(), node, Question::Survey);
        timeout(INQUIRY_WAIT, answers).await.ok()?.ok()
    };
    let answers = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().flatten();
    let read = |(member, answer): (_, Vec<u8>)| {
        let survey: Survey = codec::decode(&answer).ok()?;
        (!survey.obstacles.is_empty()).then_some((member, survey.obstacles))
    };
    answers.filter_map(read).collect()
}

/// Only what two looks have both found counts, since a short command or an open directory passes.
fn warning(job: &Job, earlier: &Obstacles, found: &Obstacles) -> Option<String> {
    let mut lasting = found.iter().filter_map(|(member, causes)| {
        let cause =
            causes.iter().find(|it| earlier.get(member).is_some_and(|old| old.contains(it)));
        Some((job.map().rank(*member)?, cause?))
    });
    let (rank, cause) = lasting.next()?;
    let stops_snapshots = !cause.starts_with(causeway_mover::OWN_DISK_OBSTACLE);
    let besides = if stops_snapshots { ", and the job could have no snapshot" } else { "" };
    Some(format!(
        "{} of {} ranks could not burst now{besides}. Rank {rank}: {cause}",
        1 + lasting.count(),
        job.map().seats().len()
    ))
}
