//! This node's ranks in a snapshot and in a rollback: capturing them, and restoring them.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::timing::FREEZE_TIME_MAX;
use causeway_membership::{CaptureStep, CopyId, ImageFacts, ImageId, Job, Progress, Snapshot};
use causeway_mover::{Arrivals, Buffer, Passage, Pause, Restorer, Survey, Target};
use causeway_program_store::Shown;
use causeway_wire::{Epoch, JobId, MemberId, SnapshotId};

use crate::console::InUse;
use crate::console::ToConsole;
use crate::job::LocalJob;
use crate::job::copying::{Note, Original, tie};
use crate::node::images::passage;

/// The holders get a large image only once this node has sent the ranks that it is moving, which stand
/// still meanwhile and need the same cores. A long move is bound by its link, and is not waited for.
const YIELDING_BYTES_MIN: u64 = 32 << 20;
const YIELD_TIME_MAX: Duration = Duration::from_secs(4);

/// What one timeline of a job has done here toward snapshots and rollbacks.
#[derive(Default)]
pub struct Recovery {
    capture: RefCell<Option<Capture>>,
    /// The epoch of the last capture, and the buffers that it left.
    buffers: RefCell<(Option<Epoch>, BTreeMap<MemberId, Buffer>)>,
    restores: RefCell<BTreeMap<MemberId, Progress>>,
    arrivals: RefCell<Option<Arc<Arrivals>>>,
    /// The job's earlier timelines here, until nothing of them runs.
    predecessors: RefCell<Vec<Rc<LocalJob>>>,
}

struct Capture {
    snapshot: SnapshotId,
    step: CaptureStep,
    ranks: usize,
    /// The ranks that have completed each step.
    staged: usize,
    frozen: Vec<(MemberId, Survey)>,
    is_tied: bool,
}

impl Capture {
    fn count_staged(&mut self) {
        self.staged += 1;
        if self.staged == self.ranks {
            self.step = CaptureStep::Staged;
        }
    }

    /// The last rank to freeze gets the open files of all.
    fn count_frozen(&mut self, member: MemberId, survey: &Survey, used: &mut InUse) {
        self.frozen.push((member, survey.clone()));
        if self.frozen.len() == self.ranks {
            let mut surveys = std::mem::take(&mut self.frozen);
            for (_, Survey { files, .. }) in &surveys {
                used.named.extend(files.named.iter().cloned());
                used.all.extend(files.open.iter().map(|file| file.path.clone()));
                used.all.extend(files.mapped.iter().map(|file| file.path.clone()));
                let data = files.mapped.iter().filter(|file| !file.is_code).map(|file| &file.path);
                for path in files.readable.iter().chain(data) {
                    let is_shared = files.mapped.iter().any(|it| it.is_shared && &it.path == path);
                    let paths = if is_shared { &mut used.shared } else { &mut used.readable };
                    paths.insert(path.clone());
                }
            }
            tie(&mut surveys);
            self.is_tied |= surveys.iter().any(|(_, survey)| !survey.companions.is_empty());
            self.step = CaptureStep::Frozen;
        }
    }
}

impl LocalJob {
    pub fn image_facts(&self) -> ImageFacts {
        let Recovery { capture, restores, predecessors, .. } = &self.recovery;
        let is_tied = capture.borrow().as_ref().is_some_and(|capture| capture.is_tied);
        let capture = capture.borrow().as_ref().map(|it| (it.snapshot, it.step.clone()));
        predecessors.borrow_mut().retain(|older| !older.is_empty());
        ImageFacts {
            capture,
            is_tied,
            images: self.node.images.of(self.id),
            restores: restores.borrow().clone(),
            has_older_timeline: !predecessors.borrow().is_empty(),
        }
    }

    /// Whether what it has here, perhaps from an earlier life of the agent, was rolled back.
    pub fn is_superseded_by(&self, job: &Job) -> bool {
        match &*self.replica.borrow() {
            Some(known) => known.timeline() != job.timeline(),
            None => {
                let is_current = |copy: &CopyId| job.is_of_timeline(copy.made_by);
                job.timeline().0 > 0 && !self.processes.borrow().keys().any(is_current)
            }
        }
    }

    /// Takes the place of the job's earlier timeline, which is ended.
    pub fn succeed(self: &Rc<Self>, older: Rc<LocalJob>) {
        older.abandon();
        self.node.images.forget_failures(self.id);
        let mut predecessors = older.recovery.predecessors.take();
        predecessors.push(older);
        for older in predecessors.clone() {
            let job = self.clone();
            self.spawn(async move {
                older.until(|| older.is_empty().then_some(())).await;
                job.touch();
            });
        }
        self.recovery.predecessors.replace(predecessors);
    }

    fn is_empty(&self) -> bool {
        self.processes.borrow().values().all(|process| process.finished)
    }

    pub fn capture(self: &Rc<Self>, snapshot: SnapshotId, copies: Vec<CopyId>) {
        let ranks = copies.len();
        let (step, frozen) = (CaptureStep::Staging, Vec::new());
        self.recovery.capture.replace(Some(Capture {
            snapshot,
            step,
            ranks,
            staged: 0,
            frozen,
            is_tied: false,
        }));
        let epoch = self.replica.borrow().as_ref().map(|job| job.epoch());
        let precedes_move = self
            .replica
            .borrow()
            .iter()
            .filter_map(|job| job.attempt())
            .any(|attempt| !attempt.is_decided());
        let (last_epoch, mut buffers) = self.recovery.buffers.replace((epoch, BTreeMap::new()));
        for copy in copies {
            // An epoch's first snapshot follows a resize or rollback, which wants it soon more than it
            // wants a short pause.
            let pause = match (precedes_move, last_epoch == epoch) {
                (true, _) => Pause::BeforeMove,
                (false, true) => Pause::Short(buffers.remove(&copy.member)),
                (false, false) => Pause::Long,
            };
            let (job, image) = (self.clone(), ImageId { snapshot, member: copy.member });
            self.node.acquire_image(self.id, image, async move {
                let Err(cause) = job.capture_rank(copy, image, ranks, pause).await else {
                    return Ok(());
                };
                let rank = job.replica().await.map().rank(copy.member).unwrap_or_default();
                let cause = format!("rank {rank} cannot be copied: {cause}");
                job.with_capture(snapshot, |capture| {
                    capture.step = CaptureStep::Failed(cause.clone())
                });
                Err(cause)
            });
        }
        // Without this, a cut or the loss of the registrars would stop ranks that have no need of either.
        let job = self.clone();
        self.spawn(async move {
            let thawed =
                job.replica_when(|job| !job.snapshot(snapshot).is_some_and(Snapshot::is_frozen));
            if tokio::time::timeout(FREEZE_TIME_MAX, thawed).await.is_err() {
                let cause = format!("its ranks were let go after {FREEZE_TIME_MAX:?}");
                job.with_capture(snapshot, |capture| capture.step = CaptureStep::Failed(cause));
            }
        });
    }

    pub fn captured_ranks(&self) -> usize {
        self.recovery.capture.borrow().as_ref().map_or(0, |capture| capture.ranks)
    }

    pub fn freeze_staged(&self) {
        self.recovery
            .capture
            .borrow_mut()
            .iter_mut()
            .for_each(|it| it.step = CaptureStep::Freezing);
        self.touch();
    }

    async fn capture_rank(
        self: &Rc<Self>,
        copy: CopyId,
        image: ImageId,
        ranks: usize,
        pause: Pause,
    ) -> Result<(), String> {
        let (mover, snapshot) = (&self.node.mover, image.snapshot);
        // After a restart of the agent, it says which files the job's own service supplies.
        self.setting().await.map_err(|error| format!("{error:#}"))?;
        self.watch_ranks(&[copy]).await?;
        let source = Original { job: self, copy, attempt: snapshot.attempt(), departure: None };
        let room = mover.make_room(&source, ranks, pause).await.map_err(|cause| cause.0)?;
        self.with_capture(snapshot, Capture::count_staged);

        let is_due = |it: &Capture| it.snapshot == snapshot && it.step == CaptureStep::Freezing;
        self.until(|| self.recovery.capture.borrow().as_ref().is_some_and(is_due).then_some(()))
            .await;
        let captured = mover.capture(&source, room).await.map_err(|cause| cause.0)?;
        Note::decode(&captured.note)?;
        self.check_not_shutting_down(&*self.replica().await, copy)?;
        // Neighbours may pass files to each other that do not exist just now.
        let may_share = ranks > 1 && self.has_temporary_writer();
        let mut used = InUse::default();
        self.with_capture(snapshot, |capture| {
            capture.is_tied |= may_share;
            capture.count_frozen(copy.member, &captured.survey, &mut used)
        });
        let is_large = captured.survey.bytes >= YIELDING_BYTES_MIN;
        let (kept, reported) = tokio::join!(
            mover.keep_image(passage(self.id, image), captured),
            self.report_open_files(snapshot, used),
        );
        reported?;
        let buffer = kept.map_err(|cause| cause.0)?;
        self.recovery.buffers.borrow_mut().1.extend(buffer.map(|buffer| (copy.member, buffer)));
        let resize = self.replica().await.attempt().map(|attempt| attempt.id);
        if let Some(sent) = resize.and_then(|id| self.end_of_turn(id)).filter(|_| is_large) {
            let _ = tokio::time::timeout(YIELD_TIME_MAX, sent).await;
        }
        Ok(())
    }

    /// A capture that has failed stays so.
    fn with_capture(&self, snapshot: SnapshotId, change: impl FnOnce(&mut Capture)) {
        let is_open = |it: &&mut Capture| {
            it.snapshot == snapshot && !matches!(it.step, CaptureStep::Failed(_))
        };
        self.recovery.capture.borrow_mut().as_mut().filter(is_open).map(change);
        self.touch();
    }

    pub fn restore(self: &Rc<Self>, copy: CopyId, image: ImageId) {
        self.recovery.restores.borrow_mut().insert(copy.member, Progress::Working);
        let job = self.clone();
        self.spawn(async move {
            let restored = async {
                job.node.complete_image(job.id, image).await?;
                let note = job.node.mover.image_note(passage(job.id, image));
                let Note { footprint, .. } = Note::decode(&note.map_err(|it| it.to_string())?)?;
                let instances = job.assign_instances(copy.member, footprint).await;
                let instances = instances.map_err(|error| format!("{error:#}"))?;
                let target = Restoring { job: job.clone(), copy, instances };
                let report = |cause| job.tell_console(ToConsole::RollbackWaits(cause));
                let restored =
                    job.node.mover.restore_image(&target, passage(job.id, image), report);
                restored.await.map_err(|cause| cause.0)
            };
            let progress = restored.await.map_or_else(Progress::Failed, |()| Progress::Done);
            job.recovery.restores.borrow_mut().insert(copy.member, progress);
            job.touch();
        });
    }
}

/// This node, as the place in which one rank is rebuilt.
struct Restoring {
    job: Rc<LocalJob>,
    copy: CopyId,
    instances: causeway_temporary::Instances,
}

impl Target for Restoring {
    async fn admit(&self, _: Passage) -> Result<Arc<Arrivals>, String> {
        self.job.ready_for(self.copy.member).await?;
        let mut arrivals = self.job.recovery.arrivals.borrow_mut();
        Ok(arrivals.get_or_insert_with(|| Arc::new(Arrivals::new(0))).clone())
    }

    async fn start(&self, image: Passage, restorer: Restorer) -> io::Result<()> {
        self.job.start_restorer(self.copy, image.attempt, restorer, self.instances.clone()).await
    }

    async fn replaced_files(&self) -> io::Result<Vec<u64>> {
        self.job.replaced_files().await.map(Vec::from)
    }

    async fn take_note(&self, image: Passage, note: Vec<u8>) -> Result<(), String> {
        self.job.take_note(self.copy, image.attempt, &note)
    }

    fn serves(&self, _: JobId, path: &Path) -> bool {
        self.job.serves(path)
    }

    async fn look_in_view(
        &self,
        _: JobId,
        paths: Vec<OsString>,
    ) -> io::Result<HashMap<OsString, Shown>> {
        self.job.look_in_view(paths).await
    }
}
