//! Keeps held output from stalling a dialogue, or from looking like a hang.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::book::Book;
use crate::input::Feeder;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// While a rank waits at one place in its input, snapshots after the first take one part in so many of the time.
const PERIOD_PER_SNAPSHOT: u32 = 20;

/// If this many fail in a row, the rank's reader gets the lines without one.
const FAILURES_MAX: u32 = 3;

/// Once lines have waited for one snapshot this long, the user is told why.
const QUIET_TIME_MAX: Duration = Duration::from_secs(20);

const NOTE: &str = "note: standard output is a pipe or a shared file, so its lines wait until a \
    snapshot covers them. `--output live` prints them at once";

/// The input that a rank waits for may be an answer to the output that is held. So that brings a snapshot.
pub async fn answer_waiting_rank(
    book: Arc<Book>,
    feeder: Arc<Feeder>,
    client: Client,
    versions: watch::Receiver<Arc<Job>>,
) {
    let (mut failures, mut last_served) = (0, None);
    loop {
        sleep(LOOK_PERIOD).await;
        let (job, reader) = (versions.borrow().clone(), book.clone());
        let awaited = spawn_blocking(move || {
            let printer = &reader.open().printer;
            printer.awaited_input().filter(|_| printer.is_holding())
        });
        let awaited = awaited.await.ok().flatten().filter(|&offset| feeder.lacks(offset));
        let Some(offset) = awaited.filter(|_| job.rollback().is_none()) else {
            failures = 0;
            continue;
        };
        let began = Instant::now();
        if last_served.is_some_and(|(served, until)| served == offset && began < until) {
            continue;
        }
        if matches!(client.snapshot(job.id()).await, Outcome::Done { .. }) {
            failures = 0;
            last_served = Some((offset, began + began.elapsed() * PERIOD_PER_SNAPSHOT));
            continue;
        }
        failures += 1;
        if failures >= FAILURES_MAX && versions.borrow().timeline() == job.timeline() {
            let book = book.clone();
            let _ = spawn_blocking(move || book.let_output_go()).await;
        }
    }
}

/// Returns once it has said why the output stands still.
pub async fn explain(book: Arc<Book>, versions: watch::Receiver<Arc<Job>>) {
    let safe = || versions.borrow().safe_snapshot().map(|snapshot| snapshot.id);
    let is_holding = async || {
        let book = book.clone();
        spawn_blocking(move || book.open().printer.is_holding()).await.unwrap_or(false)
    };
    loop {
        let (snapshot, was_holding) = (safe(), is_holding().await);
        sleep(if was_holding { QUIET_TIME_MAX } else { Duration::from_secs(1) }).await;
        if was_holding && safe() == snapshot && is_holding().await {
            let _ = spawn_blocking(move || book.say(NOTE.into())).await;
            return;
        }
    }
}
