//! Keeps held output from stalling a dialogue, or from looking like a hang.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use causeway_wire::SnapshotId;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::input::Feeder;
use crate::transcriber::Transcriber;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// While a rank waits at one place in its input, snapshots after the first take one part in so many of the time.
const PERIOD_PER_SNAPSHOT: u32 = 20;

/// If this many fail in a row, the reader gets the lines without one.
const FAILURES_MAX: u32 = 3;

/// Once lines have waited for one snapshot this long, the user is told why.
const QUIET_TIME_MAX: Duration = Duration::from_secs(20);

/// Tells when lines have been held for long, and no snapshot that would cover them is to be expected.
struct Overdue {
    safe: Option<SnapshotId>,
    held_since: Instant,
}

impl Overdue {
    fn is_reached(&mut self, job: &Job, is_holding: bool, now: Instant) -> bool {
        let safe = job.safe_snapshot().map(|snapshot| snapshot.id);
        if std::mem::replace(&mut self.safe, safe) != safe || !is_holding {
            self.held_since = now;
        }
        let is_expected = job.takes_snapshots() && job.snapshot_trouble().is_none();
        let period = if is_expected { job.pace().period } else { Duration::ZERO };
        !job.awaits_safe_snapshot()
            && now - self.held_since > QUIET_TIME_MAX.max(period.mul_f32(1.5))
    }
}

/// Brings a snapshot if held lines are overdue, or if a rank waits for input, which may be an answer to them.
/// If none can be taken, the lines go without one.
pub async fn answer_waiting_rank(
    transcriber: Arc<Transcriber>,
    feeder: Arc<Feeder>,
    client: Client,
    versions: watch::Receiver<Arc<Job>>,
) {
    let (mut failures, mut last_served) = (0, None);
    let mut overdue = Overdue { safe: None, held_since: Instant::now() };
    loop {
        sleep(LOOK_PERIOD).await;
        let (job, reader) = (versions.borrow().clone(), transcriber.clone());
        let look = spawn_blocking(move || {
            let printer = &reader.open().printer;
            (printer.is_holding(), printer.awaited_input())
        });
        let ((is_holding, awaited), began) = (look.await.unwrap_or_default(), Instant::now());
        let is_unserved =
            |offset| last_served.is_none_or(|(served, until)| served != offset || began >= until);
        let awaited = awaited.filter(|&offset| feeder.lacks(offset) && is_unserved(offset));
        // A resize holds snapshots back, and ends with one.
        let is_overdue = overdue.is_reached(&job, is_holding, began) && job.attempt().is_none();
        if !is_holding || job.rollback().is_some() || awaited.is_none() && !is_overdue {
            failures = 0;
            continue;
        }
        if matches!(client.snapshot(job.id()).await, Outcome::Done { .. }) {
            failures = 0;
            let until = began + began.elapsed() * PERIOD_PER_SNAPSHOT;
            last_served = awaited.map(|offset| (offset, until));
            continue;
        }
        failures += 1;
        if failures >= FAILURES_MAX && versions.borrow().timeline() == job.timeline() {
            let transcriber = transcriber.clone();
            let _ = spawn_blocking(move || transcriber.let_output_go()).await;
        }
    }
}

/// Returns once it has said why the output stands still.
pub async fn explain(transcriber: Arc<Transcriber>, versions: watch::Receiver<Arc<Job>>) {
    let safe = || versions.borrow().safe_snapshot().map(|snapshot| snapshot.id);
    let is_holding = async || {
        let transcriber = transcriber.clone();
        spawn_blocking(move || transcriber.open().printer.is_holding()).await.unwrap_or(false)
    };
    loop {
        let (snapshot, was_holding) = (safe(), is_holding().await);
        sleep(if was_holding { QUIET_TIME_MAX } else { Duration::from_secs(1) }).await;
        if was_holding && safe() == snapshot && is_holding().await {
            let note = format!(
                "note: standard output is a pipe or a shared file, so its lines wait until a snapshot \
                 covers them, about every {} s. `--output live` prints them at once",
                versions.borrow().pace().period.as_secs().max(1)
            );
            let _ = spawn_blocking(move || transcriber.say(note)).await;
            return;
        }
    }
}
