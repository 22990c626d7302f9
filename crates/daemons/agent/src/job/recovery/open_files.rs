//! Tells the console which files a snapshot's ranks use, so that it notices if the user takes one away.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_access::system::is_software;
use causeway_keeper::{OpenFile, note_open_on_own_disk};
use causeway_membership::{CopyId, ImageId, Snapshot};
use causeway_program_store::Shown;
use causeway_watch::OpenFor;
use causeway_wire::{Lane, SnapshotId};
use tokio::task::spawn_blocking;

use super::Recovery;
use crate::console::{InUse, OPEN_FILES_SERVICE, OpenFiles};
use crate::job::lead::Lead;

impl Recovery {
    /// It waits until the ranks run again, since the console keeps the list with the snapshot's mark.
    /// The console answers once the job's files are on the disk.
    pub async fn report_open_files(
        &self,
        snapshot: SnapshotId,
        mut files: InUse,
        lead: &Lead,
    ) -> Result<(), String> {
        let job =
            self.scope.replica_when(|job| !job.snapshot(snapshot).is_some_and(Snapshot::is_frozen));
        let timeline = job.await.timeline();
        for file in self.settled_spares(&files.named).await? {
            files.named.remove(&file);
        }
        self.note_own_inputs(files.readable.iter().map(PathBuf::from).collect()).await?;
        let undo_scope =
            self.setup.known_setting().ok_or("its node is not ready")?.direct_undo_scope();
        let changes = lead.changes(undo_scope, &files.readable).await;
        let (baseline, changed) =
            changes.map_err(|error| format!("cannot look at its inputs: {error}"))?;
        let list = OpenFiles { timeline, snapshot, files, baseline, changed };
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

    /// The files with spares whose names the console must not confirm, since it may have others under them. They lie outside
    /// the job's directories, and are software, or still have their names on this node now that the ranks run again.
    async fn settled_spares(&self, named: &BTreeSet<OpenFile>) -> Result<Vec<OpenFile>, String> {
        let roots =
            self.setup.known_setting().ok_or("its node is not ready")?.direct_undo_scope().roots;
        let is_jobs =
            |path: &Path| self.setup.serves(path) || roots.iter().any(|it| path.starts_with(it));
        let spared = named.iter().filter(|it| it.2 == OpenFor::ReadingWithSpare);
        let outside = Vec::from_iter(spared.filter(|it| !is_jobs(it.0.as_ref())).cloned());
        let is_settled = |(path, inode, _): &OpenFile| {
            is_software(path.as_ref())
                || std::fs::metadata(path).is_ok_and(|it| Some(it.ino()) == *inode)
        };
        let dividing = spawn_blocking(move || outside.into_iter().partition(is_settled));
        let (mut settled, others): (Vec<_>, Vec<_>) =
            dividing.await.map_err(|error| error.to_string())?;
        if !others.is_empty() {
            // A view of home shows copies of its code, with numbers of their own.
            let shown =
                self.setup.look_in_view(others.iter().map(|it| it.0.clone()).collect()).await;
            let shown =
                shown.map_err(|error| format!("cannot look for its open files: {error}"))?;
            let is_copy =
                |it: &OpenFile| matches!(shown.get(&it.0), Some(Shown::Code(_) | Shown::Own));
            settled.extend(others.into_iter().filter(is_copy));
        }
        Ok(settled)
    }

    /// Comes before the image counts. The snapshot is taken all the same, since it outlives the other nodes, and keeps the
    /// job if this one is lost.
    pub(super) async fn note_local_input(&self, image: ImageId) -> Result<(), String> {
        let undo_scope =
            self.setup.known_setting().ok_or("its node is not ready")?.direct_undo_scope();
        let job = self.scope.replica().await;
        let lacking =
            self.scope.node.input_that_a_holder_lacks(&job, image, &undo_scope.roots).await;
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
        let container = self.processes.table().get(&copy).and_then(|it| it.tag().container.clone());
        let outside = |name: PathBuf| container.iter().try_fold(name, |name, it| it.outside(&name));
        let names = descriptors.flatten().flat_map(|it| it.path().read_link());
        self.note_own_inputs(names.filter_map(outside).collect()).await
    }

    async fn note_own_inputs(&self, names: Vec<PathBuf>) -> Result<(), String> {
        let undo_scope =
            self.setup.known_setting().ok_or("its node is not ready")?.direct_undo_scope();
        if undo_scope.roots.is_empty() {
            return Ok(());
        }
        let timeline = self.scope.replica().await.timeline();
        let noting = spawn_blocking(move || note_open_on_own_disk(undo_scope, timeline, names));
        noting.await.map_err(|error| error.to_string())?
    }
}
