//! Tells the console which files a snapshot's ranks use, so that it notices if the user takes one away.

use std::io;
use std::path::PathBuf;

use causeway_keeper::note_open_on_own_disk;
use causeway_membership::{CopyId, ImageId, Snapshot};
use causeway_wire::{Lane, SnapshotId};
use tokio::task::spawn_blocking;

use super::Recovery;
use crate::console::{InUse, OPEN_FILES_SERVICE, OpenFiles};

impl Recovery {
    /// It waits until the ranks run again, since the console keeps the list with the snapshot's mark.
    /// The console answers once the job's files are on the disk.
    pub async fn report_open_files(
        &self,
        snapshot: SnapshotId,
        files: InUse,
    ) -> Result<(), String> {
        let job =
            self.scope.replica_when(|job| !job.snapshot(snapshot).is_some_and(Snapshot::is_frozen));
        let list = OpenFiles { timeline: job.await.timeline(), snapshot, files };
        self.note_own_inputs(list.files.readable.iter().map(PathBuf::from).collect()).await?;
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

    /// Comes before the image counts. The snapshot is taken all the same, since it outlives the other nodes, and keeps the
    /// job if this one is lost.
    pub(super) async fn note_local_input(&self, image: ImageId) -> Result<(), String> {
        let places = self.setup.known_setting().ok_or("its node is not ready")?.direct_places();
        let job = self.scope.replica().await;
        let lacking = self.scope.node.input_that_a_holder_lacks(&job, image, &places.roots).await;
        if let Some(path) = lacking.map_err(|error| format!("cannot list its inputs: {error}"))? {
            let path = path.display().to_string();
            self.with_capture(image.snapshot, |capture| {
                _ = capture.local_input.get_or_insert(path)
            });
        }
        Ok(())
    }

    pub(super) async fn note_restored_inputs(&self, copy: CopyId) -> Result<(), String> {
        let list = |pid| std::fs::read_dir(format!("/proc/{pid}/fd")).ok();
        let descriptors = self.processes.rank_pid(copy).and_then(list).into_iter().flatten();
        self.note_own_inputs(descriptors.flatten().flat_map(|it| it.path().read_link()).collect())
            .await
    }

    async fn note_own_inputs(&self, names: Vec<PathBuf>) -> Result<(), String> {
        let places = self.setup.known_setting().ok_or("its node is not ready")?.direct_places();
        if places.roots.is_empty() {
            return Ok(());
        }
        let timeline = self.scope.replica().await.timeline();
        let noting = spawn_blocking(move || note_open_on_own_disk(places, timeline, names));
        noting.await.map_err(|error| error.to_string())?
    }
}
