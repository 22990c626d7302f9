//! Notes where the job's files and streams stand at a snapshot.

use std::sync::Arc;

use anyhow::Context;
use causeway_membership::{Job, Origin};
use causeway_wire::SnapshotId;

use super::Protector;
use crate::kept::Custodian;
use crate::transcript::{Entry, Transcript};

const UNRECORDED: &str = "cannot write the console's record in the job's undo journal";

impl Protector {
    pub(super) fn mark(
        &self,
        job: &Arc<Job>,
        snapshot: SnapshotId,
        custodian: &Custodian,
    ) -> Result<(), String> {
        self.transcriber.confirm_primary();
        self.journal.mark(job.timeline(), snapshot).map_err(|error| error.to_string())?;
        self.files.pause_recording();
        let stored = self.mark_streams(snapshot).and_then(|()| custodian.hand_over(job));
        stored.map_err(|error| format!("{UNRECORDED}: {error}"))
    }

    /// The streams of a resumed job go on from the kept job's, at its snapshot.
    pub fn resume_streams(&self, origin: &Origin, earlier: Transcript) -> anyhow::Result<()> {
        let set_aside =
            |file: &std::fs::File, bytes| self.journal.set_aside(origin.timeline, file, bytes);
        self.transcriber.follow(earlier, origin.snapshot, set_aside);
        self.mark_streams(origin.snapshot).context(UNRECORDED)
    }

    fn mark_streams(&self, snapshot: SnapshotId) -> std::io::Result<()> {
        let store = self.journal.directories().next();
        let spare = store.map_or_else(std::env::temp_dir, Into::into);
        self.transcriber.open().printer.spill_to(&spare);
        self.feeder.mark(snapshot, spare);
        self.transcriber.enter(Entry::Mark(snapshot));
        store.map_or(Ok(()), |store| self.transcriber.record_in(store))
    }
}
