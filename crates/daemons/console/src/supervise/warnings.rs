//! What only the console can notice of a running job.

use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::primary::Primary;

/// A first snapshot begins far sooner, unless something holds it back.
const UNPROTECTED_TIME_USUAL: Duration = Duration::from_secs(20);

/// A snapshot that cannot begin does not fail either, so nothing else tells of it.
pub async fn warn_if_unprotected(mut versions: watch::Receiver<Arc<Job>>) {
    let is_waiting = |job: &Arc<Job>| {
        job.takes_snapshots()
            && job.snapshots().is_empty()
            && job.snapshot_trouble().is_none()
            && job.attempt().is_none()
    };
    while versions.wait_for(is_waiting).await.is_ok() {
        if timeout(UNPROTECTED_TIME_USUAL, versions.wait_for(|it| !is_waiting(it))).await.is_err() {
            return eprintln!(
                "causeway: warning: the job would not survive the loss of a node, since it has no snapshot: \
                 none can begin until all its nodes answer, and all its ranks have called MPI_Init"
            );
        }
    }
}

/// For an elastic job that has lost the rank with its input. No other can take over what that had read ahead, or
/// what comes later, and a new rank 0 would take the part for the whole.
pub fn fail_at_any_input(primary: &Primary) {
    const CAUSE: &str = "the rank that had the job's standard input is dead or has left, and no other can read the rest of it; \
        let the program open its input as a file";
    let (transcriber, feeder) = (primary.transcriber.clone(), primary.feeder.clone());
    if transcriber.open().effects.has_read_input {
        return transcriber.fail_files(CAUSE.into());
    }
    tokio::spawn(async move {
        if feeder.read(0).await.is_some_and(|input| !input.bytes.is_empty()) {
            transcriber.fail_files(CAUSE.into());
        }
    });
}
