//! Gathers a job whose images are on its nodes' shelves into a directory, which is then like any kept job's.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Keeping, Restart, Snapshot};
use causeway_membership_driver::{Client, NoLeader};
use causeway_mesh::Mesh;
use causeway_process::own::OwnDirectory;
use causeway_wire::SnapshotId;
use tokio::task::block_in_place;

use super::directory::{Directory, Draft, GO_BACK, State};
use super::encoding::PROTOCOLS;
use super::handover::{Handover, load_transcript};
use super::images::{self, Source};
use super::ticket::TicketLock;
use crate::input::SavedInput;
use crate::journal_lock::JournalLock;
use crate::waiting::Waiting;

const PLACE_PREFIX: &str = "kept-";

/// For another command that is gathering the job, and may have been stopped.
const TURN_WAIT: Duration = Duration::from_secs(3600);

/// A job whose console has gone, and left no directory.
pub struct ShelvedJob {
    journal: PathBuf,
    place: PathBuf,
    /// The snapshot that the user has asked for.
    chosen: Option<SnapshotId>,
}

pub(super) fn default_place(journal: &Path, job: &Job) -> PathBuf {
    journal.join(format!("{PLACE_PREFIX}{:016x}", job.spec().console.0))
}

pub(super) fn clear_default_places(journal: &Path) -> io::Result<()> {
    let mut places = OwnDirectory::all_in(journal, PLACE_PREFIX).into_iter();
    places.try_for_each(|(path, _)| Directory::at(path)?.remove())
}

fn journal_of(job: &Job) -> anyhow::Result<PathBuf> {
    let directory = Path::new(&job.spec().programs[0].directory);
    let journal = Handover::latest_in(directory, |it| it.spec().console == job.spec().console);
    journal.with_context(|| {
        format!("this user finds no undo journal of it in {}", directory.display())
    })
}

/// Leaves the job to the user who is resuming it, whatever comes of that. Registrars that do not hear of it
/// refuse its restart only once that user's job exists.
pub(super) async fn bar_restart(client: &Client, seen: &Job) {
    if seen.is_detached()
        && let Ok(job) = client.job_by_id(seen.id()).await
        && job.spec().console == seen.spec().console
    {
        let _ = client.protect(job.id(), ProtectionRequest::Restart(Restart::Barred)).await;
    }
}

/// Whether it has a directory, other than one whose console died before the job ran on.
fn is_gathered(place: &Path, journal: &Path) -> bool {
    let ticket = || Directory::at(place.into()).ok()?.draft_ticket(journal);
    Directory::is_complete(place) && !ticket().is_some_and(|it| TicketLock::is_spent(journal, it))
}

impl ShelvedJob {
    /// For a job that the log has as shelved. Gives nothing if it has been gathered.
    pub fn of(job: &Job) -> anyhow::Result<Option<Self>> {
        Self::find(&mut journal_of(job)?, None)
    }

    /// What `resume` takes for this user's job, once that has been gathered.
    pub fn place_of(job: &Job) -> anyhow::Result<PathBuf> {
        let journal = journal_of(job)?;
        Ok(job.kept().map_or(journal, |kept| kept.directory.clone().into()))
    }

    /// Whether its console has seen more of the job than the log has, which was then set back.
    pub fn is_ahead_of(job: &Job) -> anyhow::Result<bool> {
        Ok(!job.extends(Handover::load(&journal_of(job)?)?.job.mark()))
    }

    /// See [`bar_restart`].
    pub async fn bar_restart(&self, client: &Client) {
        if let Ok(Handover { job: seen, .. }) = Handover::load(&self.journal) {
            bar_restart(client, &seen).await;
        }
    }

    /// `name` is a kept directory, an undo journal or a job's name. It becomes the directory, if there is one yet.
    pub(super) fn find(
        name: &mut PathBuf,
        chosen: Option<SnapshotId>,
    ) -> anyhow::Result<Option<Self>> {
        let Some(journal) = Handover::find(name).filter(|_| !Directory::is_complete(name)) else {
            return Ok(None);
        };
        let journal = std::path::absolute(journal)?;
        let (protocol, handover) = Handover::load_with_protocol(&journal)?;
        handover.invocation.check_original(&journal)?;
        *name = default_place(&journal, &handover.job);
        if let Some(snapshot) = chosen.filter(|_| !is_gathered(name, &journal)) {
            name.as_mut_os_string().push(format!("-{}", snapshot.0));
        }
        if is_gathered(name, &journal) {
            return Ok(None);
        }
        // A directory that this release gathered would claim this release's protocol for the images.
        ensure!(
            PROTOCOLS.contains(&protocol),
            "a release of protocol {protocol} ran it, and its ranks run only with that release's daemons. If it was \
             suspended to a directory, name that. Otherwise {GO_BACK}"
        );
        Ok(Some(Self { journal, place: name.clone(), chosen }))
    }

    /// Frees the nodes' disks of a job that has been cancelled since this version. A silent node keeps its images.
    pub async fn discard(client: &Client, job: &Job) {
        images::clear_shelves(client, job, job.shelved()).await;
    }

    /// The names of the nodes that have its images.
    pub fn holders(&self) -> anyhow::Result<BTreeSet<String>> {
        let job = Handover::load(&self.journal)?.job;
        let holders = job.snapshots().iter().flat_map(Snapshot::holders);
        Ok(holders.map(|node| job.node_name(node).into()).collect())
    }

    /// Tries again for as long as `wait` while some of its nodes are not up.
    pub async fn gather_within(
        &self,
        client: &Client,
        wait: Option<Duration>,
    ) -> anyhow::Result<()> {
        let holders = self.holders()?;
        let attempt = async || {
            let domains = client.overview().await?.domains;
            let live = domains.into_iter().flat_map(|it| it.nodes).map(|it| it.name).collect();
            match self.gather(client).await {
                Err(error) if holders.is_subset(&live) => Err(error),
                outcome => Ok(outcome),
            }
        };
        Waiting::begin(wait).retry(attempt).await
    }

    /// A failure changes nothing.
    pub async fn gather(&self, client: &Client) -> anyhow::Result<()> {
        self.try_to_gather(client).await.with_context(|| super::resuming::refusal(&self.journal))
    }

    async fn try_to_gather(&self, client: &Client) -> anyhow::Result<()> {
        const CAUSE: &str = "its console or its nodes were lost";
        let Self { journal, place, chosen } = self;
        // The job's `supply` tries too.
        let _turn = await_turn(journal).await?;
        let _locked = Handover::lock(journal)?;
        if is_gathered(place, journal) {
            return Ok(());
        }
        let mut handover = Handover::load(journal)?;
        let mut snapshots = snapshots_left(client, &mut handover.job).await?;
        snapshots.retain(Snapshot::is_safe);
        snapshots.extend(images::find_successor(client, &handover.job, &snapshots).await);
        let numbers = Vec::from_iter(snapshots.iter().map(|it| it.id.0));
        let snapshot = snapshots.iter().rfind(|it| chosen.is_none_or(|id| id == it.id));
        let snapshot = snapshot.with_context(|| format!("its safe snapshots are {numbers:?}"))?;
        let has_read_input = load_transcript(journal, snapshot.id)?.effects.has_read_input;
        let input = async |file: &mut File| handover.input.save(has_read_input, file);
        let journal_lock = JournalLock::take(journal, || ())?;
        let shelves = (client.mesh(), Source::Shelves);
        let gathered =
            handover.gather(shelves, (&journal_lock, place), snapshot, CAUSE, input).await;
        // The next to take it clears what is left.
        let _ = journal_lock.leave();
        match (gathered, snapshots.iter().rfind(|it| it.id < snapshot.id)) {
            (Err(error), Some(older)) => bail!(
                "{error:#}. If snapshot {} is gone for good, `--snapshot {}` goes further back",
                snapshot.id.0,
                older.id.0
            ),
            (Err(error), None) => return Err(error),
            // The newer one stays, since `resume` may yet refuse this one.
            (Ok(_), _) if snapshots.last() != Some(snapshot) => {}
            (Ok(_claim), _) => handover.release_nodes(client, &snapshots, place, CAUSE).await,
        }
        Ok(())
    }
}

/// Gives the journal, locked. Where a directory's lock does not reach, the handover's refuses the second command.
async fn await_turn(journal: &Path) -> anyhow::Result<File> {
    let directory = File::open(journal)?;
    let attempt = async || match directory.try_lock() {
        Err(TryLockError::WouldBlock) => Ok(Err(anyhow!("another command is gathering the job"))),
        _ => Ok(Ok(())),
    };
    Waiting::begin(Some(TURN_WAIT)).retry(attempt).await.map(|()| directory)
}

/// The log may know of a step or a signal that the console did not live to see.
async fn snapshots_left(client: &Client, last_seen: &mut Job) -> anyhow::Result<Vec<Snapshot>> {
    let job = match client.job_by_id(last_seen.id()).await {
        Ok(job) if job.spec().console == last_seen.spec().console => job,
        Err(error) if error.is::<NoLeader>() => return Err(error),
        _ => return Ok(last_seen.snapshots().into()),
    };
    ensure!(job.is_closed(), "the job has not ended; see `causeway status {}`", job.id());
    if job.was_set_back_from(last_seen) {
        return Ok(last_seen.snapshots().into());
    }
    if let Some(kept) = job.kept() {
        bail!("the job was kept in {}; name that directory", kept.directory.display());
    }
    ensure!(
        !job.shelved().is_empty(),
        "the job was not kept: {}",
        job.failure().as_deref().unwrap_or("it finished")
    );
    last_seen.take_signals_of(&job);
    Ok(job.shelved().into())
}

impl Handover {
    /// Makes a directory of the snapshot.
    pub(super) async fn gather(
        &self,
        holders: (&Mesh, Source),
        (journal_lock, path): (&JournalLock, &Path),
        snapshot: &Snapshot,
        cause: &str,
        save_input: impl AsyncFnOnce(&mut File) -> anyhow::Result<SavedInput>,
    ) -> anyhow::Result<TicketLock> {
        let journal = self.invocation.journal()?;
        ensure!(
            !journal_lock.is_lost() && !is_gathered(path, journal),
            "another command has gathered it meanwhile"
        );
        let draft = Draft::create(path, journal)?;
        let write = async {
            let input = save_input(&mut draft.directory.create_input()?).await?;
            self.write((journal_lock, &draft), holders, snapshot, input, Some(cause)).await
        };
        write.await.inspect_err(|_| block_in_place(|| draft.abandon()))
    }

    /// For when the newest of these snapshots is in the directory.
    pub(super) async fn release_nodes(
        &self,
        client: &Client,
        snapshots: &[Snapshot],
        path: &Path,
        cause: &str,
    ) {
        let Some(newest) = snapshots.iter().rfind(|it| it.is_safe()) else { return };
        let keeping = Keeping {
            timeline: self.job.timeline(),
            snapshot: newest.id,
            directory: path.into(),
            refusal: Some(cause.into()),
        };
        // If the log does not hear of it, the job only goes on holding its nodes.
        let _ = client.protect(self.job.id(), ProtectionRequest::Keep(keeping)).await;
        images::clear_shelves(client, &self.job, snapshots).await;
    }

    /// Completes a directory that has the job's input. A job that is suspended has no `cause`.
    pub(super) async fn write(
        &self,
        (journal_lock, Draft { directory, ticket, .. }): (&JournalLock, &Draft),
        (mesh, source): (&Mesh, Source),
        snapshot: &Snapshot,
        input: SavedInput,
        cause: Option<&str>,
    ) -> anyhow::Result<TicketLock> {
        let (journal, has_run_on) = (self.invocation.journal()?, cause.is_some());
        load_transcript(journal, snapshot.id)?.effects.check_reversible(snapshot.id)?;
        let job = self
            .job
            .with_snapshot(snapshot)
            .context("its console left no record of its snapshot")?;
        let origin = self.origin.as_ref().and_then(|path| Directory::at(path.into()).ok());
        let origin = origin.as_ref().map(Directory::images);
        images::collect((mesh, source), &self.job, snapshot, origin, &directory.images()).await?;
        block_in_place(|| {
            let claim = TicketLock::make(journal_lock, *ticket)?;
            let (invocation, ticket) = (self.invocation.clone(), *ticket);
            let state = State { invocation, snapshot: snapshot.id, input, ticket, has_run_on };
            directory.complete(&job, cause.unwrap_or("it was suspended"), &state).map(|()| claim)
        })
    }
}
