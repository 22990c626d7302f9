//! Keeps a job that is suspended or cannot go on in a directory, and runs it on from there.
//! See `journal/keeping-a-job.md`.

mod directory;
mod encoding;
mod handover;
mod images;
mod order;
mod resuming;
mod same_input;
mod shelved;
mod ticket;

use std::fs::File;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Ending, Job, Keeping, Outcome, Snapshot};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_mesh::{Listener, Stream};
use causeway_wire::{Role, SnapshotId};
use tokio::sync::watch;
use tokio::task::block_in_place;

pub use self::directory::Invocation;
use self::directory::{Directory, Draft};
use self::handover::Handover;
#[cfg(test)]
pub use self::handover::load_transcript;
use self::images::Source;
pub use self::images::{clear_live_shelves, find_lost_snapshots};
pub use self::order::SuspendOrder;
pub use self::resuming::{KeptJob, ResumeOptions, Resumption};
pub use self::shelved::ShelvedJob;
use self::ticket::TicketLock;
use super::input::{Feeder, SavedInput};
use super::journal_lock::JournalLock;
use super::primary::Primary;
use super::transcriber::Transcriber;

/// `suspend` sends the console a [`SuspendOrder`]. It hears only why the job runs on: the log tells of success.
pub const SUSPEND_SERVICE: &str = "suspend";

/// How often a handover that could not be written is tried again.
const MENDING_PERIOD: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

const NO_JOURNAL_LOCK: &str = "its console cannot write in its undo journal";

/// The error of a `run` that was given up and has come back. Its process is to resume the job from this directory.
#[derive(Debug)]
pub struct Returned(pub PathBuf);

impl std::fmt::Display for Returned {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "the job was given up while this command was silent, and is kept in {}",
            self.0.display()
        )
    }
}

impl std::error::Error for Returned {}

/// Keeps a job for `resume`, and clears away what a resumed or finished one no longer needs.
pub struct Custodian {
    /// Where it has gathered its shelved job.
    gathered: OnceLock<PathBuf>,
    /// Whether it has saved an input that may go on.
    has_open_input: AtomicBool,
    client: Client,
    transcriber: Arc<Transcriber>,
    feeder: Arc<Feeder>,
    invocation: Invocation,
    /// The directory that this job was resumed from, while it has a use.
    origin: Mutex<Option<(Directory, SnapshotId)>>,
    /// Held from when a directory is written or opened until the ranks run, or this console ends.
    claim: Mutex<Option<TicketLock>>,
    /// Held while a directory is written or removed. A suspension that the job's end overtakes has the gathering's.
    writing: tokio::sync::Mutex<()>,
    /// The last version of the job that had snapshots, and the lock on its [`Handover`].
    handed_over: Mutex<Option<(Arc<Job>, Option<File>)>>,
}

/// What [`Custodian::serve`] listens to. It is opened before the job exists, since nodes may call at once.
pub struct Calls {
    suspensions: Listener,
    images: Listener,
    /// The directory that the job was resumed from, if it may need that.
    origin: Option<io::Result<Directory>>,
}

impl Custodian {
    pub fn new(
        client: &Client,
        primary: &Primary,
        invocation: Invocation,
        resumed: Option<KeptJob>,
    ) -> (Arc<Self>, Calls) {
        let mesh = client.mesh();
        let (suspensions, images) =
            (mesh.listen(SUSPEND_SERVICE), mesh.listen(causeway_agent::IMAGE_SERVICE));
        let (origin, claim) =
            resumed.map(|it| ((Ok(it.directory), it.state.snapshot), it.claim)).unzip();
        let inherited = || {
            let first =
                primary.inherited.as_ref()?.snapshots().iter().find(|it| it.is_with_console)?;
            Some((primary.daemon.as_ref()?.resumption()?.directory(), first.id))
        };
        let (supplied, snapshot) = origin.or_else(inherited).unzip();
        let origin = supplied.iter().flatten().next().cloned().zip(snapshot);
        let (client, origin, claim) = (client.clone(), origin.into(), claim.into());
        let (transcriber, feeder) = (primary.transcriber.clone(), primary.feeder.clone());
        let this = Self {
            client,
            transcriber,
            feeder,
            invocation,
            origin,
            claim,
            writing: Default::default(),
            handed_over: Mutex::default(),
            gathered: OnceLock::new(),
            has_open_input: false.into(),
        };
        (Arc::new(this), Calls { suspensions, images, origin: supplied })
    }

    /// Does one thing at a time, so that no ranks are let go while their images are copied.
    pub async fn serve(self: Arc<Self>, mut calls: Calls, mut versions: watch::Receiver<Arc<Job>>) {
        tokio::spawn(self.transcriber.clone().mend_record());
        if let Some(origin) = calls.origin {
            let (transcriber, supply) =
                (self.transcriber.clone(), images::supply(origin, calls.images, versions.clone()));
            tokio::spawn(async move { transcriber.fail(supply.await) });
        }
        loop {
            let job = versions.borrow_and_update().clone();
            let is_handed_over = block_in_place(|| self.follow(&job)).is_ok();
            // Its suspension has failed, or an earlier console has died in it.
            if let Some(snapshot) = job.held_snapshot() {
                self.tell(&job, ProtectionRequest::LetGo(snapshot)).await;
            }
            tokio::select! {
                stream = calls.suspensions.accept() => drop(self.answer(stream, &mut versions).await),
                () = tokio::time::sleep(MENDING_PERIOD), if !is_handed_over => {}
                changed = versions.changed() => if changed.is_err() { return },
            }
        }
    }

    fn handover(&self, job: &Job) -> Handover {
        let origin = self.origin.lock().unwrap().as_ref().map(|(it, _)| it.path.clone().into());
        Handover {
            job: job.clone(),
            invocation: self.invocation.clone(),
            input: self.feeder.summary(),
            origin,
        }
    }

    /// Stores what `resume` needs of this version. No snapshot may become safe before that is done for it.
    pub fn hand_over(&self, job: &Arc<Job>) -> io::Result<()> {
        let mut last = self.handed_over.lock().unwrap();
        let outline = |job: &Job| {
            let steps = job.snapshots().iter().map(|it| (it.id, it.is_safe(), it.home));
            (Vec::from_iter(steps), job.timeline(), job.signals().len(), job.snapshot_policy())
        };
        let is_outdated = |(last, _): &(Arc<Job>, _)| {
            let differs = outline(last) != outline(job) || last.spec() != job.spec();
            !last.is_closed() && last.version() < job.version() && differs
        };
        if let Some(journal_lock) = self.transcriber.journal_lock()
            && !job.snapshots().is_empty()
            && job.is_past_resuming()
            && last.as_ref().is_none_or(is_outdated)
        {
            *last = Some((job.clone(), Some(self.handover(job).save(&journal_lock)?)));
        }
        Ok(())
    }

    /// For a closed job: makes a directory of it if it is shelved and enough nodes answer. Gives the snapshot
    /// from which `resume` would run it, and the job as it then is.
    pub async fn gather_shelved(&self, job: Arc<Job>) -> (Option<SnapshotId>, Arc<Job>) {
        if job.failure().is_none() && !job.recoveries().is_empty() {
            images::clear_shelves(&self.client, &job, &[]).await;
        }
        let Some(newest) = job.shelved().last().map(|it| it.id) else { return (None, job) };
        let _writing = self.writing.lock().await;
        let last_seen = self.handed_over.lock().unwrap().as_ref().map(|(job, _)| job.clone());
        let effects = self.transcriber.open().effects.clone();
        if let Err(error) = effects.check_reversible(newest) {
            self.transcriber.say(format!("the job cannot be kept: {error:#}"));
            // If the log does not hear of it, `resume` refuses the job for the same cause.
            let _ =
                self.client.protect(job.id(), ProtectionRequest::Forfeit(error.to_string())).await;
            return (None, self.client.job_by_id(job.id()).await.unwrap_or(job));
        }
        let live = images::live_nodes(&self.client).await;
        let is_within_reach =
            job.shelved().last().is_some_and(|it| it.survives(|node| !live.contains(&node)));
        let gathered = match last_seen.filter(|_| is_within_reach) {
            Some(mut seen) => {
                Arc::make_mut(&mut seen).take_signals_of(&job);
                let cause = job.failure().unwrap_or_default();
                self.gather(&seen, Source::Shelves, job.shelved(), &cause).await.ok()
            }
            None => None,
        };
        let Some((snapshot, directory)) = gathered else { return (Some(newest), job) };
        self.gathered.get_or_init(|| directory);
        (Some(snapshot), self.client.job_by_id(job.id()).await.unwrap_or(job))
    }

    /// What came through a pipe while this process became `resume` would be lost.
    pub fn returned(&self, job: &Job) -> Option<Returned> {
        let may_lose_input =
            self.has_open_input.load(Ordering::SeqCst) && !io::stdin().is_terminal();
        let is_due =
            job.ending() == Some(Ending::ConsoleLost) && !job.is_detached() && !may_lose_input;
        self.gathered.get().filter(|_| is_due).cloned().map(Returned)
    }

    /// For a job that the registrars have lost. Its nodes do not believe them, and still have its images.
    pub async fn gather_forgotten(&self, job: &Job) -> anyhow::Result<(SnapshotId, PathBuf)> {
        let _writing = self.writing.lock().await;
        self.gather(job, Source::Holders, job.snapshots(), JOB_FORGOTTEN).await
    }

    async fn gather(
        &self,
        job: &Job,
        source: Source,
        snapshots: &[Snapshot],
        cause: &str,
    ) -> anyhow::Result<(SnapshotId, PathBuf)> {
        let journal_lock = self.transcriber.journal_lock().context(NO_JOURNAL_LOCK)?;
        let snapshot =
            snapshots.iter().rfind(|it| it.is_safe()).context("it has no safe snapshot")?;
        let (handover, path) =
            (self.handover(job), shelved::default_place(self.invocation.journal()?, job));
        let input = async |file: &mut File| self.save_input(snapshot.id, file).await;
        let claim = handover
            .gather((self.client.mesh(), source), (&journal_lock, &path), snapshot, cause, input)
            .await?;
        *self.claim.lock().unwrap() = Some(claim);
        handover.release_nodes(&self.client, snapshots, &path, cause).await;
        Ok((snapshot.id, path))
    }

    /// Nothing from before goes until `resume` can do without it.
    fn follow(&self, job: &Arc<Job>) -> io::Result<()> {
        self.hand_over(job)?;
        self.transcriber
            .journal_lock()
            .map_or(Ok(()), |journal_lock| self.clear_spent(job, &journal_lock))
    }

    /// Ranks that run change the files, so no directory from before can be resumed any more.
    fn clear_spent(&self, job: &Job, journal_lock: &JournalLock) -> io::Result<()> {
        let has_run = !job.may_be_resumed();
        if has_run && job.rollback().is_none() && job.held_snapshot().is_none() {
            TicketLock::withdraw(journal_lock)?;
            self.claim.lock().unwrap().take();
        }
        let is_spent = |(_, snapshot): &mut (Directory, SnapshotId)| {
            (has_run || job.kept().is_some())
                && job.snapshot(*snapshot).is_none()
                && !journal_lock.is_lost()
        };
        if let Some((directory, _)) = self.origin.lock().unwrap().take_if(is_spent)
            && let Err(error) = directory.remove()
        {
            self.transcriber.say(format!(
                "warning: {} is of no more use, and cannot be removed: {error}",
                directory.path.display()
            ));
        }
        Ok(())
    }

    /// The snapshot of the directory that the job was resumed from, if no rank has run since.
    pub fn unused_origin(&self, job: &Job) -> Option<SnapshotId> {
        self.origin.lock().unwrap().as_ref().filter(|_| !job.is_past_resuming()).map(|it| it.1)
    }

    /// For a job that has ended. Says whether a directory still needs its undo journal.
    pub fn finish(&self, job: &Arc<Job>) -> bool {
        let is_needed = job.may_be_resumed();
        let journal_lock = self.transcriber.stop_recording();
        self.claim.lock().unwrap().take();
        self.handed_over.lock().unwrap().replace((job.clone(), None));
        // A console that has come after the job's end has none yet.
        let take = || {
            JournalLock::take(self.invocation.journal().ok().filter(|_| !is_needed)?, || ()).ok()
        };
        if let Some(journal_lock) = journal_lock.or_else(|| take().map(Arc::new)) {
            // The journal's own removal reports a disk that fails.
            let _ = self.clear_spent(job, &journal_lock);
            let _ = (!is_needed).then(|| self.clear_all(&journal_lock));
            let _ = journal_lock.leave();
        }
        let unused = self.origin.lock().unwrap().take().filter(|_| !job.is_past_resuming());
        if let Some((directory, _)) = &unused {
            self.transcriber.say(format!(
                "no rank has run, so {} can be resumed again",
                directory.path.display()
            ));
        }
        is_needed
    }

    /// For a job that nobody can resume.
    fn clear_all(&self, journal_lock: &JournalLock) -> anyhow::Result<()> {
        TicketLock::withdraw(journal_lock).and_then(|()| Handover::remove(journal_lock))?;
        Ok(shelved::clear_default_places(self.invocation.journal()?)?)
    }

    async fn answer(
        &self,
        stream: Stream,
        versions: &mut watch::Receiver<Arc<Job>>,
    ) -> io::Result<()> {
        if stream.peer().role() != Role::Operator || stream.peer().delegation().is_some() {
            stream.abort();
            return Ok(());
        }
        let (mut reader, mut writer) = stream.messages::<SuspendOrder, String>();
        let order = reader.expect().await?;
        let outcome = self.suspend(versions, order).await.inspect_err(|_| self.feeder.go_on());
        tokio::spawn(async move {
            if let Err(error) = outcome {
                writer.send(&format!("{error:#}")).await?;
            }
            reader.receive().await.map(drop)
        });
        Ok(())
    }

    async fn suspend(
        &self,
        versions: &mut watch::Receiver<Arc<Job>>,
        order: SuspendOrder,
    ) -> anyhow::Result<()> {
        let place = order.accept()?;
        self.invocation.journal()?;
        let id = versions.borrow().id();
        match self.client.hold(id).await {
            Outcome::Done { .. } => {}
            Outcome::Refused(cause) | Outcome::JobEnded(cause) => {
                bail!("it gets no snapshot: {cause}")
            }
            _ => bail!("the registrars have not said whether it got a snapshot"),
        }
        let job = self.catch_up(versions).await?;
        // This frees the name of the directory that it was resumed from.
        block_in_place(|| self.follow(&job)).context(NO_JOURNAL_LOCK)?;
        let snapshot = job.held_snapshot().context("it has rolled back meanwhile; try again")?;
        self.keep(versions, snapshot, place).await
    }

    /// The job as the leader has it now, or later.
    async fn catch_up(&self, versions: &mut watch::Receiver<Arc<Job>>) -> anyhow::Result<Arc<Job>> {
        let id = versions.borrow().id();
        let version = self.client.job_by_id(id).await?.version();
        Ok(versions
            .wait_for(|job| job.version() >= version)
            .await
            .ok()
            .context(JOB_FORGOTTEN)?
            .clone())
    }

    async fn keep(
        &self,
        versions: &mut watch::Receiver<Arc<Job>>,
        snapshot: SnapshotId,
        place: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        const OVERTAKEN: &str = "it has rolled back or ended meanwhile";
        let (job, journal) = (versions.borrow().clone(), self.invocation.journal()?);
        let path = place.unwrap_or_else(|| shelved::default_place(journal, &job));
        let unwritable = || format!("cannot write {}", path.display());
        let _writing = self.writing.lock().await;
        ensure!(versions.borrow().held_snapshot() == Some(snapshot), OVERTAKEN);
        self.transcriber.confirm_primary();
        let draft = Draft::create(&path, journal).with_context(unwritable)?;
        let keeping = Keeping {
            timeline: job.timeline(),
            snapshot,
            directory: path.clone().into(),
            refusal: None,
        };
        let mut later = versions.clone();
        let written = tokio::select! {
            written = self.write(&draft, &job, &keeping) => written.with_context(unwritable),
            _ = later.wait_for(|job| job.held_snapshot() != Some(snapshot)) => Err(anyhow::anyhow!(OVERTAKEN)),
        };
        if written.is_ok() {
            let told = async {
                self.tell(&job, ProtectionRequest::Keep(keeping)).await;
                self.catch_up(versions).await
            };
            // No version follows that of a closed job.
            let closed = async { Some(later.wait_for(|job| job.is_closed()).await.ok()?.clone()) };
            // In doubt the directory stays, since it may be all that is left of the job.
            let job =
                tokio::select! { job = told => job?, job = closed => job.context(JOB_FORGOTTEN)? };
            if job.keeping_advice().is_some() {
                // `resume` tries again.
                let _ = job.kept().map(|_| draft.directory.settle());
                return Ok(());
            }
        }
        block_in_place(|| draft.abandon());
        written.and(Err(anyhow::anyhow!(OVERTAKEN)))
    }

    async fn write(&self, draft: &Draft, job: &Job, keeping: &Keeping) -> anyhow::Result<()> {
        let snapshot = job.snapshot(keeping.snapshot).context("its snapshot has gone")?;
        let input = self.save_input(snapshot.id, &mut draft.directory.create_input()?).await?;
        let holders = (self.client.mesh(), Source::Holders);
        let journal_lock = self.transcriber.journal_lock().context(NO_JOURNAL_LOCK)?;
        let claim = self
            .handover(job)
            .write((&journal_lock, draft), holders, snapshot, input, None)
            .await?;
        *self.claim.lock().unwrap() = Some(claim);
        Ok(())
    }

    async fn save_input(
        &self,
        snapshot: SnapshotId,
        file: &mut File,
    ) -> anyhow::Result<SavedInput> {
        let input = self.feeder.save(snapshot, file).await?;
        self.has_open_input.store(!input.is_whole, Ordering::SeqCst);
        if !input.is_whole {
            self.transcriber.say(
                "its standard input has not ended, so it will go on with that of `resume`".into(),
            );
        }
        Ok(input)
    }

    async fn tell(&self, job: &Job, request: ProtectionRequest) {
        while self.client.protect(job.id(), request.clone()).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
