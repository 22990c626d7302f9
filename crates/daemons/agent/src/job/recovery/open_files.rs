//! Tells the console which files a snapshot's ranks use, so that it notices if the user takes one away.

use std::io;

use causeway_membership::Snapshot;
use causeway_wire::{Lane, SnapshotId};

use super::Recovery;
use crate::console::{InUse, OPEN_FILES_SERVICE, OpenFiles};

impl Recovery {
    /// It waits until the ranks run again, since the console keeps the list with the snapshot's mark.
    pub async fn report_open_files(
        &self,
        snapshot: SnapshotId,
        files: InUse,
    ) -> Result<(), String> {
        if files.named.is_empty() && files.readable.is_empty() {
            return Ok(());
        }
        let job =
            self.scope.replica_when(|job| !job.snapshot(snapshot).is_some_and(Snapshot::is_frozen));
        let list = OpenFiles { timeline: job.await.timeline(), snapshot, files };
        let tell = async |console| -> io::Result<Result<(), String>> {
            let stream = self.scope.node.mesh.connect(console, OPEN_FILES_SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(&list).await?;
            reader.expect().await
        };
        let noted =
            self.scope.with_console(tell).await.map_err(|error| error.to_string()).flatten();
        noted.map_err(|cause| format!("the console cannot note its open files: {cause}"))
    }
}
