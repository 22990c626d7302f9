//! Keeps a job that is suspended or cannot roll back in a directory, and runs it on from there.
//! See `journal/keeping-a-job.md`.

mod claim;
mod directory;
mod images;
mod resuming;

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail};
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Keeping, Outcome};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_mesh::{Listener, Stream};
use causeway_wire::{Role, SnapshotId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::block_in_place;

use self::claim::Claim;
pub use self::directory::Invocation;
use self::directory::{Directory, State};
pub use self::resuming::{KeptJob, ResumeOptions};
use super::book::Book;
use super::input::Feeder;

/// `suspend` sends the console a directory, or none. It hears only why the job runs on: the log tells of success.
pub const SUSPEND_SERVICE: &str = "suspend";

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A rollback that a changed input has ruled out, and where to say why the job could not be kept either.
struct Refused {
    snapshot: SnapshotId,
    cause: String,
    outcome: oneshot::Sender<anyhow::Result<()>>,
}

pub struct Custodian {
    client: Client,
    book: Arc<Book>,
    feeder: Arc<Feeder>,
    invocation: Invocation,
    /// The directory that this job was resumed from, while it has a use.
    origin: Mutex<Option<(Directory, SnapshotId)>>,
    /// Held from when a directory is written or opened until the ranks run, or this console ends.
    claim: Mutex<Option<Claim>>,
    refusals: mpsc::Sender<Refused>,
}

/// What [`Custodian::serve`] listens to. It is opened before the job exists, since nodes may call at once.
pub struct Calls {
    suspensions: Listener,
    images: Listener,
    refusals: mpsc::Receiver<Refused>,
}

impl Custodian {
    pub fn new(
        client: &Client,
        (book, feeder): (Arc<Book>, Arc<Feeder>),
        invocation: Invocation,
        resumed: Option<KeptJob>,
    ) -> (Arc<Self>, Calls) {
        let (mesh, (sender, refusals)) = (client.mesh(), mpsc::channel(1));
        let (suspensions, images) =
            (mesh.listen(SUSPEND_SERVICE), mesh.listen(causeway_agent::IMAGE_SERVICE));
        let (origin, claim) =
            resumed.map(|it| ((it.directory, it.state.snapshot), it.claim)).unzip();
        let (client, origin, claim) = (client.clone(), origin.into(), claim.into());
        let this = Self { client, book, feeder, invocation, origin, claim, refusals: sender };
        (Arc::new(this), Calls { suspensions, images, refusals })
    }

    /// Does one thing at a time, so that no ranks are let go while their images are copied.
    pub async fn serve(self: Arc<Self>, mut calls: Calls, mut versions: watch::Receiver<Arc<Job>>) {
        if let Some((directory, _)) = &*self.origin.lock().unwrap() {
            tokio::spawn(images::supply(directory.images(), calls.images, versions.clone()));
        }
        loop {
            let job = versions.borrow_and_update().clone();
            block_in_place(|| self.follow(&job));
            // Its suspension has failed, or an earlier console has died in it.
            if let Some(snapshot) = job.held_snapshot() {
                self.tell(&job, ProtectionRequest::LetGo(snapshot)).await;
            }
            tokio::select! {
                stream = calls.suspensions.accept() => drop(self.answer(stream, &mut versions).await),
                Some(Refused { snapshot, cause, outcome }) = calls.refusals.recv() => {
                    let _ = outcome.send(self.keep(&mut versions, snapshot, None, Some(cause)).await);
                }
                changed = versions.changed() => if changed.is_err() { return },
            }
        }
    }

    /// Ranks that run change the files, so no directory from before can be resumed any more.
    fn follow(&self, job: &Job) {
        let has_run = job.kept().is_none() && job.is_past_resuming();
        if has_run && job.rollback().is_none() && job.held_snapshot().is_none() {
            self.claim.lock().unwrap().take();
            // If this fails, the journal itself still refuses all but the snapshots that it can go back to.
            let _ = self.invocation.journal().map(Claim::withdraw);
        }
        let is_spent = |(_, snapshot): &mut (Directory, SnapshotId)| {
            (has_run || job.kept().is_some()) && job.snapshot(*snapshot).is_none()
        };
        if let Some((directory, _)) = self.origin.lock().unwrap().take_if(is_spent)
            && let Err(error) = directory.remove()
        {
            self.book.say(format!(
                "warning: {} is of no more use, and cannot be removed: {error}",
                directory.path.display()
            ));
        }
    }

    /// For a job that has ended. Says whether a directory still needs its undo journal.
    pub fn finish(&self, job: &Job) -> bool {
        self.follow(job);
        self.claim.lock().unwrap().take();
        let unused = self.origin.lock().unwrap().take();
        if let Some((directory, _)) = &unused {
            self.book.say(format!(
                "no rank has run, so {} can be resumed again",
                directory.path.display()
            ));
        }
        job.kept().is_some() || unused.is_some()
    }

    /// Ends a job that cannot roll back to this snapshot, unless another rollback begins meanwhile.
    pub async fn keep_refused(&self, snapshot: SnapshotId, cause: String) -> anyhow::Result<()> {
        let (outcome, told) = oneshot::channel();
        self.refusals
            .send(Refused { snapshot, cause, outcome })
            .await
            .ok()
            .context(JOB_FORGOTTEN)?;
        told.await?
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
        let (mut reader, mut writer) = stream.messages::<Option<OsString>, String>();
        let place = reader.expect().await?.map(PathBuf::from);
        let outcome = self.suspend(versions, place).await;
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
        place: Option<PathBuf>,
    ) -> anyhow::Result<()> {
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
        block_in_place(|| self.follow(&job));
        let snapshot = job.held_snapshot().context("it has rolled back meanwhile; try again")?;
        self.keep(versions, snapshot, place, None).await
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
        refusal: Option<String>,
    ) -> anyhow::Result<()> {
        const OVERTAKEN: &str = "it has rolled back or ended meanwhile";
        let (job, journal) = (versions.borrow().clone(), self.invocation.journal()?);
        let path = place
            .unwrap_or_else(|| journal.join(format!("kept-{}-{}", job.timeline().0, snapshot.0)));
        let unwritable = || format!("cannot write {}", path.display());
        let directory = Directory::create(path.clone()).with_context(unwritable)?;
        let keeping =
            Keeping { timeline: job.timeline(), snapshot, directory: path.clone().into(), refusal };
        let mut later = versions.clone();
        let written = tokio::select! {
            written = self.write(&directory, versions, &job, &keeping, journal) => written.with_context(unwritable),
            _ = later.wait_for(|job| !job.awaits(&keeping)) => Err(anyhow::anyhow!(OVERTAKEN)),
        };
        if written.is_ok() {
            self.tell(&job, ProtectionRequest::Keep(keeping)).await;
            // In doubt the directory stays, since it may be all that is left of the job.
            if self.catch_up(versions).await?.kept().is_some() {
                return Ok(());
            }
        }
        let _ = block_in_place(|| directory.remove());
        written.and(Err(anyhow::anyhow!(OVERTAKEN)))
    }

    async fn write(
        &self,
        directory: &Directory,
        versions: &watch::Receiver<Arc<Job>>,
        job: &Job,
        keeping: &Keeping,
        journal: &Path,
    ) -> anyhow::Result<()> {
        let snapshot = job.snapshot(keeping.snapshot).context("its snapshot has gone")?;
        let origin = self.origin.lock().unwrap().as_ref().map(|(origin, _)| origin.images());
        images::collect(self.client.mesh(), versions, snapshot, origin, &directory.images())
            .await?;
        let input = self.feeder.save(snapshot.id, &mut directory.create_input()?).await?;
        if !input.is_whole {
            self.book.say(
                "its standard input has not ended, so it will go on with that of `resume`".into(),
            );
        }
        block_in_place(|| {
            self.claim.lock().unwrap().take();
            let claim = Claim::make(journal)?;
            let (invocation, ticket) = (self.invocation.clone(), claim.ticket);
            *self.claim.lock().unwrap() = Some(claim);
            directory.complete(
                job,
                keeping,
                &State { invocation, snapshot: snapshot.id, input, ticket },
            )
        })
    }

    async fn tell(&self, job: &Job, request: ProtectionRequest) {
        while self.client.protect(job.id(), request.clone()).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
