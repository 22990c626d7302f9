//! Tells the console which files a snapshot's ranks use, so that it notices if the user takes one away.

use std::io;
use std::path::PathBuf;

use causeway_keeper::note_open_on_own_disk;
use causeway_membership::{CopyId, ImageId, Snapshot};
use causeway_wire::{Lane, SnapshotId};
use tokio::task::spawn_blocking;

use super::Recovery;
use crate::console::{InUse, OPEN_FILES_SERVICE, OpenFiles, ToConsole};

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

    /// Comes before the snapshot is safe. That is taken all the same, since it outlives the other nodes, and keeps the job
    /// if this one is lost. A holder that does not answer is asked again at the next.
    pub(super) async fn report_local_inputs(&self, image: ImageId) {
        let (node, job) = (&self.scope.node, self.scope.replica().await);
        let Some(setting) = self.setup.known_setting() else { return };
        match node.input_that_holders_lack(&job, image, &setting.direct_places().roots).await {
            Ok(None) => {}
            Ok(Some(path)) => self.terminal.tell(ToConsole::Exposed(format!(
                "the job would stop at the loss of {}, since rank {} has {} open there, and no other holder of \
                 its snapshot has an equal file; stage that on every node, or put it in the job's directory",
                node.mesh.name(),
                job.map().rank(image.member).unwrap_or_default(),
                path.display()
            ))),
            Err(error) => tracing::info!("cannot ask the holders for a rank's inputs: {error}"),
        }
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
