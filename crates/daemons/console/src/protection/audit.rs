//! Finds out before a loss that a snapshot could not be rolled back to, and has a new one taken.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use causeway_mesh::Listener;
use causeway_undo::Obstacle;
use causeway_wire::{Role, SnapshotId};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY};

/// Snapshots that follow what cannot be undone take at most one part in this many of the job's time.
const PERIOD_PER_EXTRA_SNAPSHOT: u32 = 20;
const EXTRA_SNAPSHOT_DELAY_MAX: Duration = Duration::from_secs(300);

/// The journal is looked over at most this often, and for at most one part in so many of the time.
const AUDIT_PERIOD_MIN: Duration = Duration::from_secs(3);
const PERIOD_PER_AUDIT: u32 = 50;

impl Protector {
    /// No rollback may pass over what cannot be undone, so a snapshot follows that. It fails for as long
    /// as a command runs, and a program that does such things all the time is tried ever less often.
    pub(super) async fn renew_snapshot(
        self: Arc<Self>,
        client: Client,
        versions: watch::Receiver<Arc<Job>>,
    ) {
        let mut delay = RETRY_DELAY;
        loop {
            sleep(delay).await;
            let job = versions.borrow().clone();
            let may_begin = job.takes_snapshots() && job.unsafe_snapshot().is_none();
            let Some(safe) = job.safe_snapshot().filter(|_| may_begin).map(|it| it.id) else {
                continue;
            };
            let is_obstructed = *self.obstructed.lock().unwrap() == Some(safe);
            if job.rollback().is_some() || !is_obstructed {
                delay = RETRY_DELAY;
                continue;
            }
            let began = Instant::now();
            let is_taken = matches!(client.snapshot(job.id()).await, Outcome::Done { .. });
            let cost = began.elapsed() * if is_taken { PERIOD_PER_EXTRA_SNAPSHOT } else { 1 };
            delay = (delay * 3 / 2).min(EXTRA_SNAPSHOT_DELAY_MAX).max(cost);
        }
    }

    /// Finds out before a node is lost that a user has, say, compressed a file that a rollback would need.
    pub(super) async fn audit_safe_snapshot(self: Arc<Self>, versions: watch::Receiver<Arc<Job>>) {
        let obstructed = || *self.obstructed.lock().unwrap();
        let safe = |job: &Job| Some(job.safe_snapshot()?.id).filter(|&id| obstructed() != Some(id));
        loop {
            let (id, cause) = self.audit(&versions, safe).await;
            self.note_obstructed(id);
            self.warn(format!(
                "the job needs a newer snapshot than {} to roll back, since {cause}",
                id.0
            ))
            .await;
        }
    }

    /// Home's copy is older, and so needs more files as they were. The leader refreshes it when it is told.
    pub(super) async fn audit_home_copy(
        self: Arc<Self>,
        client: Client,
        versions: watch::Receiver<Arc<Job>>,
    ) {
        let at_home = |job: &Job| Some(job.home_copy()?.id);
        let older =
            |job: &Job| at_home(job).filter(|&id| job.safe_snapshot().is_some_and(|it| it.id > id));
        let latest = || versions.borrow().clone();
        let obstructed = || *self.obstructed.lock().unwrap();
        loop {
            let with_safe_snapshot = async {
                loop {
                    match at_home(&latest()).filter(|&id| Some(id) <= obstructed()) {
                        Some(id) => return id,
                        None => sleep(RETRY_DELAY).await,
                    }
                }
            };
            let by_itself = async {
                let (id, cause) = self.audit(&versions, older).await;
                let copy = format!("a newer copy at home than snapshot {}", id.0);
                self.warn(format!("the job needs {copy} to outlive a cloud, since {cause}")).await;
                // By then it is known whether the safe snapshot would be a better copy.
                sleep(AUDIT_PERIOD_MIN).await;
                id
            };
            let id = tokio::select! { id = with_safe_snapshot => id, id = by_itself => id };
            // A new leader does not know what the last was told.
            while let job = latest()
                && at_home(&job) == Some(id)
            {
                let has_successor = job.safe_snapshot().map(|it| it.id) > obstructed();
                if has_successor {
                    let _ = client.protect(job.id(), ProtectionRequest::Obstructed(id)).await;
                }
                sleep(if has_successor { AUDIT_PERIOD_MIN } else { RETRY_DELAY }).await;
            }
        }
    }

    /// Waits until the same thing has twice stood in the way of a rollback to the chosen snapshot.
    async fn audit(
        &self,
        versions: &watch::Receiver<Arc<Job>>,
        choose: impl Fn(&Job) -> Option<SnapshotId>,
    ) -> (SnapshotId, String) {
        let is_steady = |job: &Arc<Job>| job.rollback().is_none() && !job.is_doomed();
        let chosen = || choose(&*Some(versions.borrow().clone()).filter(is_steady)?);
        let (mut delay, mut suspects) = (AUDIT_PERIOD_MIN, (None, BTreeSet::new()));
        loop {
            sleep(delay).await;
            let Some(id) = chosen() else { continue };
            let (journal, began) = (self.journal_of(&versions.borrow()), Instant::now());
            let found = spawn_blocking(move || journal.obstacles(id)).await.unwrap_or_default();
            delay = AUDIT_PERIOD_MIN.max(began.elapsed() * PERIOD_PER_AUDIT);
            let has_input = |all: &BTreeSet<Obstacle>| all.iter().any(|it| it.is_input);
            if has_input(&found) && !(suspects.0 == Some(id) && has_input(&suspects.1)) {
                delay = Duration::ZERO;
            }
            let (since, earlier) = std::mem::replace(&mut suspects, (Some(id), found));
            let lasting = earlier.into_iter().find(|it| suspects.1.contains(it)).map(|it| it.cause);
            if let Some(cause) = lasting.filter(|_| since == Some(id) && chosen() == since) {
                return (id, cause);
            }
        }
    }

    pub(super) fn note_obstructed(&self, snapshot: SnapshotId) {
        let mut last = self.obstructed.lock().unwrap();
        *last = (*last).max(Some(snapshot));
    }

    /// Tells an operator who is about to abandon a domain whether that would end the job.
    pub(super) async fn answer_inquiries(
        self: Arc<Self>,
        mut listener: Listener,
        versions: watch::Receiver<Arc<Job>>,
    ) {
        loop {
            let (this, versions, stream) =
                (self.clone(), versions.clone(), listener.accept().await);
            if stream.peer().role() != Role::Operator {
                stream.abort();
                continue;
            }
            tokio::spawn(async move {
                let (mut reader, mut writer) = stream.messages();
                let (snapshot, job) = (reader.expect().await?, versions.borrow().clone());
                let timeline = job.timeline();
                let cause = spawn_blocking(move || this.certain_obstacle(&job, snapshot)).await?;
                // What was seen during a rollback, or as a snapshot was dropped, proves nothing.
                let job = versions.borrow().clone();
                let is_steady = job.rollback().is_none()
                    && job.timeline() == timeline
                    && job.snapshot(snapshot).is_some();
                writer.send(&cause.filter(|_| is_steady)).await?;
                reader.receive().await.map(drop)
            });
        }
    }

    fn certain_obstacle(&self, job: &Job, snapshot: SnapshotId) -> Option<String> {
        if let Some(cause) =
            self.transcriber.open().effects.obstacles(snapshot, job, &job.spec().allowances).next()
        {
            return Some(cause);
        }
        let journal = self.journal_of(job);
        let mut suspects = journal.obstacles(snapshot);
        suspects.retain(|it| it.is_certain);
        suspects.first()?;
        std::thread::sleep(AUDIT_PERIOD_MIN);
        journal.obstacles(snapshot).intersection(&suspects).next().map(|it| it.cause.clone())
    }
}
