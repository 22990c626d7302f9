//! Takes the job's files and streams back to a snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Snapshot};
use causeway_undo::Bridge;
use causeway_wire::{SnapshotId, Timeline};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Protector, RETRY_DELAY, replay};
use crate::transcript::Entry;

/// NFS 4 frees a dead client's locks within two minutes. NFS 3 keeps them until it has booted again.
const NFS_LOCK_WAIT_MAX: Duration = Duration::from_secs(135);

impl Protector {
    pub(super) fn undo(
        &self,
        job: &Arc<Job>,
        snapshot: SnapshotId,
        bridge: &mut Option<Bridge>,
    ) -> Result<(), String> {
        let (timeline, journal) = (job.timeline(), self.journal_of(job));
        // The remote ranks' locks go with the fence. If an exclusive one is in the way, there is a second try.
        let locks = journal.bridge_locks(snapshot);
        self.files.fence();
        self.transcriber.fence(job);
        let transcript = self.transcriber.open();
        if transcript.timeline == timeline {
            return Ok(());
        }
        if !transcript.printer.has_mark(snapshot) {
            return Err("the console has no record of its output at that snapshot".into());
        }
        if let Some(cause) =
            transcript.effects.obstacles(snapshot, job, &job.spec().allowances).next()
        {
            return Err(cause);
        }
        let commands = transcript.effects.commands.since(snapshot).collect::<Vec<_>>().join(", ");
        drop(transcript);
        self.transcriber.confirm_primary();

        let is_closed = self.is_closed.lock().unwrap();
        let roll_back = || {
            *bridge = Some(locks.or_else(|_| journal.bridge_locks(snapshot))?);
            journal.roll_back(timeline, snapshot)
        };
        let undone = (!*is_closed).then(roll_back).ok_or("it has ended")?;
        drop(is_closed);
        let undone = undone.map_err(|error| format!("its files cannot be taken back: {error}"))?;
        undone.warnings.iter().for_each(|text| self.transcriber.say(format!("warning: {text}")));
        for doubt in undone.doubts {
            let name = doubt.display();
            self.transcriber.say(format!("warning: another process may have written to {name} too; what was undone there is kept"));
        }
        if !commands.is_empty() {
            self.transcriber.say(format!(
                "warning: since the snapshot {commands}. What commands did to the job's files is undone. \
                 Anything else that they did stands, and they will run again"
            ));
        }
        self.take_streams_back(timeline, snapshot)?;
        let is_safe = job.snapshot(snapshot).is_some_and(Snapshot::is_safe);
        let entry = if is_safe { Entry::RollBack } else { Entry::RollBackToMemory };
        self.transcriber.enter(entry(timeline, snapshot));
        // If the lost course has left no trace, the watch ends before any rank runs.
        self.follow_replay(job, replay::newest_member(job), false);
        Ok(())
    }

    /// For a job that is kept. `resume` prints what followed the snapshot again.
    pub fn leave_streams_at(&self, timeline: Timeline, snapshot: SnapshotId) {
        if let Err(cause) = self.take_streams_back(timeline, snapshot) {
            self.transcriber.say(format!("warning: {cause}"));
        }
        self.transcriber.enter(Entry::Kept(snapshot));
    }

    fn take_streams_back(&self, timeline: Timeline, snapshot: SnapshotId) -> Result<(), String> {
        self.feeder.roll_back(snapshot);
        let set_aside = |file: &std::fs::File, bytes| self.journal.set_aside(timeline, file, bytes);
        let cut = self.transcriber.cut_back(snapshot, set_aside);
        cut.map_err(|error| format!("its output cannot be taken back: {error}"))
    }

    /// Waits until the replay can have the locks that lost nodes had, or this rollback is over.
    pub(super) async fn outwait_locks(
        &self,
        timeline: Timeline,
        versions: &watch::Receiver<Arc<Job>>,
    ) -> Result<(), String> {
        let is_due = |job: Arc<Job>| job.timeline() == timeline && !job.is_doomed();
        let (mut told, began) = (BTreeSet::new(), Instant::now());
        loop {
            let journal = self.journal.clone();
            let look = async { spawn_blocking(move || journal.locks_in_the_way(timeline)).await? };
            let locks = look.await.map_err(|error| format!("its locks cannot be read: {error}"))?;
            if locks.is_empty() || !is_due(versions.borrow().clone()) {
                return Ok(());
            }
            if began.elapsed() > NFS_LOCK_WAIT_MAX && self.files.is_on_nfs() {
                return Err(format!(
                    "the file server does not free {}. NFS 3 keeps a dead node's locks until it has booted again",
                    locks[0]
                ));
            }
            for lock in locks.into_iter().filter(|lock| told.insert(lock.clone())) {
                self.warn(format!("the rollback waits for {lock}")).await;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
