//! Tells the user of rollbacks, and of snapshots that would not save the job.

use std::collections::BTreeSet;
use std::time::Instant;

use causeway_membership::{Job, Snapshot};
use causeway_wire::{Change, SnapshotId, Timeline};

use crate::transcriber::Transcriber;

/// If the job has an older snapshot, and has not moved since, this many may fail in a row without a warning.
const FAILURES_UNTOLD_MAX: u32 = 3;

/// What has been said so far.
#[derive(Default)]
pub(super) struct Announcer {
    announced: Timeline,
    rolling_back_since: Option<Instant>,
    last_safe: Option<SnapshotId>,
    has_told_trouble: bool,
    has_told_exposure: bool,
    is_stranded: bool,
    /// The last snapshot that was begun, and how many have been since one was safe.
    last_begun: Option<SnapshotId>,
    tries: u32,
    /// The safe snapshot that the user knows to have no successor.
    told_of: Option<SnapshotId>,
}

impl Announcer {
    pub(super) fn on(timeline: Timeline) -> Self {
        Self { announced: timeline, ..Self::default() }
    }

    pub(super) fn announce(&mut self, job: &Job, transcriber: &Transcriber) {
        let was_stranded = std::mem::replace(&mut self.is_stranded, job.stranded_by().is_some());
        match job.stranded_by() {
            Some(cause) if !was_stranded => {
                transcriber.say(format!("{cause}, so the job waits for them"))
            }
            None if was_stranded && !job.is_doomed() => {
                transcriber.say("enough of its nodes are back".into())
            }
            _ => {}
        }
        for recovery in
            job.own_recoveries().iter().filter(|recovery| recovery.timeline > self.announced)
        {
            let (cause, snapshot) = (&recovery.cause, recovery.snapshot.0);
            transcriber.say(format!("{cause}, so the job rolls back to snapshot {snapshot}"));
            self.rolling_back_since.get_or_insert_with(Instant::now);
        }
        self.announced = job.timeline();
        let ended = self.rolling_back_since.take_if(|_| job.rollback().is_none());
        if let Some(since) = ended.filter(|_| !job.is_doomed()) {
            let seconds = since.elapsed().as_secs_f64();
            transcriber.say(format!("the job runs again, after a rollback of {seconds:.1} s"));
        }
        let is_exposed = job.safe_snapshot().is_none() && job.takes_snapshots();
        if let Some(trouble) =
            job.snapshot_trouble().filter(|_| is_exposed && !self.has_told_trouble)
        {
            self.has_told_trouble = true;
            let danger = match job.newest_snapshot() {
                Some(_) => "a power cut, and could not be kept, since it has no snapshot on disks",
                None => "the loss of a node, since it has no snapshot",
            };
            transcriber.say(format!("warning: the job would not survive {danger}: {trouble}"));
        }
        if let Some(exposure) = job.exposure().filter(|_| !self.has_told_exposure) {
            self.has_told_exposure = true;
            transcriber.say(format!("warning: {exposure}"));
        }
        self.announce_failures(job, transcriber);
        // Holders that are lost later are made up for by the next snapshot.
        let is_new = |snapshot: &&Snapshot| self.last_safe.replace(snapshot.id) < Some(snapshot.id);
        let holders = BTreeSet::from_iter(
            job.safe_snapshot().filter(is_new).into_iter().flat_map(Snapshot::holders),
        );
        if let (Some(&node), 1, false) = (holders.first(), holders.len(), self.has_told_trouble) {
            self.has_told_trouble = true;
            let name = job.node_name(node);
            transcriber.say(format!("warning: the job would not survive the loss of {name}, since it may use no other node for a copy of its snapshot"));
        }
    }

    fn announce_failures(&mut self, job: &Job, transcriber: &Transcriber) {
        let (Some(trouble), Some(safe)) = (job.snapshot_trouble(), job.safe_snapshot()) else {
            return self.tries = 0;
        };
        let begun =
            job.snapshots().iter().rfind(|it| it.is_bound_for_disks()).map(|snapshot| snapshot.id);
        self.tries += u32::from(begun > self.last_begun);
        self.last_begun = self.last_begun.max(begun);
        let has_moved = || job.changes_since(safe.epoch).any(|it| matches!(it, Change::Move(_)));
        if begun.is_none()
            && (self.tries >= FAILURES_UNTOLD_MAX || has_moved())
            && self.told_of.replace(safe.id) != Some(safe.id)
        {
            let loss = match job.newest_snapshot().is_some_and(|it| it.id > safe.id) {
                true => " on disks, so after a power cut it",
                false => ", so a rollback",
            };
            transcriber.say(format!(
                "warning: the job gets no new snapshot{loss} would go back to snapshot {}: {trouble}",
                safe.id.0
            ));
        }
    }
}
