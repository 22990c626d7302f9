//! Gathers a job whose images are on its nodes' shelves into a directory, which is then like any kept job's.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Keeping, Snapshot};
use causeway_membership_driver::{Client, NoLeader};
use causeway_mesh::Mesh;
use causeway_wire::SnapshotId;
use tokio::task::block_in_place;

use super::claim::Claim;
use super::directory::{Directory, State};
use super::handover::{Effects, Handover};
use super::images::{self, Source};
use crate::input::SavedInput;

/// A job whose console has gone, and left no directory.
pub struct ShelvedJob {
    journal: PathBuf,
}

pub(super) fn default_place(journal: &Path, job: &Job) -> PathBuf {
    journal.join(format!("kept-{:016x}", job.spec().console.0))
}

impl ShelvedJob {
    /// `name` is a kept directory, an undo journal or a job's name. It becomes the directory, if there is one yet.
    pub(super) fn find(name: &mut PathBuf) -> anyhow::Result<Option<Self>> {
        let Some(journal) = Handover::find(name).filter(|_| !Directory::is_complete(name)) else {
            return Ok(None);
        };
        let journal = std::path::absolute(journal)?;
        *name = default_place(&journal, &Handover::load(&journal)?.job);
        Ok((!Directory::is_complete(name)).then_some(Self { journal }))
    }

    /// A failure changes nothing.
    pub async fn gather(&self, client: &Client) -> anyhow::Result<()> {
        let journal = &self.journal;
        let gather = async {
            let _locked = Handover::lock(journal)?;
            let (handover, effects) = (Handover::load(journal)?, Effects::load(journal)?);
            let snapshots = snapshots_left(client, &handover.job).await?;
            let input =
                async |_, file: &mut File| handover.input.save(effects.has_read_input, file);
            let cause = "its console or its nodes were lost";
            handover.gather(client, Source::Shelves, &snapshots, cause, input).await
        };
        gather.await.map(drop).with_context(|| super::resuming::refusal(journal))
    }
}

/// The log may know of a step that the console did not live to see.
async fn snapshots_left(client: &Client, last_seen: &Job) -> anyhow::Result<Vec<Snapshot>> {
    let job = match client.job_by_id(last_seen.id()).await {
        Ok(job) if job.spec().console == last_seen.spec().console => job,
        Err(error) if error.is::<NoLeader>() => return Err(error),
        _ => return Ok(last_seen.snapshots().into()),
    };
    ensure!(job.is_closed(), "the job has not ended; see `causeway status {}`", job.id());
    if let Some(kept) = job.kept() {
        bail!("the job was kept in {}; name that directory", kept.directory.display());
    }
    ensure!(
        !job.shelved().is_empty(),
        "the job was not kept: {}",
        job.failure().as_deref().unwrap_or("it finished")
    );
    Ok(job.shelved().into())
}

impl Handover {
    /// Makes a directory of the newest of these snapshots that can be had.
    pub(super) async fn gather(
        &self,
        client: &Client,
        source: Source,
        snapshots: &[Snapshot],
        cause: &str,
        save_input: impl AsyncFn(SnapshotId, &mut File) -> anyhow::Result<SavedInput>,
    ) -> anyhow::Result<(SnapshotId, PathBuf)> {
        let (path, mut first_error) = (default_place(self.invocation.journal()?, &self.job), None);
        let mesh = client.mesh();
        ensure!(!Directory::is_complete(&path), "another command has gathered it meanwhile");
        Directory::at(path.clone()).iter().try_for_each(Directory::remove)?;
        for snapshot in snapshots.iter().rev().filter(|it| it.is_safe()) {
            let directory = Directory::create(path.clone())?;
            let write = async {
                let input = save_input(snapshot.id, &mut directory.create_input()?).await?;
                self.write(&directory, (mesh, source), snapshot, input, Some(cause)).await
            };
            match write.await {
                Ok(_) => {
                    let keeping = Keeping {
                        timeline: self.job.timeline(),
                        snapshot: snapshot.id,
                        directory: path.clone().into(),
                        refusal: Some(cause.into()),
                    };
                    // If the log does not hear of it, the job only goes on holding its nodes.
                    let _ = client.protect(self.job.id(), ProtectionRequest::Keep(keeping)).await;
                    images::clear_shelves(mesh, &self.job, snapshots).await;
                    return Ok((snapshot.id, path));
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
            block_in_place(|| directory.remove())?;
        }
        Err(first_error.unwrap_or_else(|| anyhow!("it has no safe snapshot")))
    }

    /// Completes a directory that has the job's input. A job that is suspended has no `cause`.
    pub(super) async fn write(
        &self,
        directory: &Directory,
        (mesh, source): (&Mesh, Source),
        snapshot: &Snapshot,
        input: SavedInput,
        cause: Option<&str>,
    ) -> anyhow::Result<Claim> {
        let (journal, has_run_on) = (self.invocation.journal()?, cause.is_some());
        if has_run_on {
            Effects::load(journal)?.check_reversible(snapshot.id)?;
        }
        let job = self
            .job
            .with_snapshot(snapshot)
            .context("its console left no record of its snapshot")?;
        let origin = self.origin.as_ref().and_then(|path| Directory::at(path.into()).ok());
        let origin = origin.as_ref().map(Directory::images);
        images::collect((mesh, source), &job, snapshot, origin, &directory.images()).await?;
        block_in_place(|| {
            let claim = Claim::make(journal)?;
            let (invocation, ticket) = (self.invocation.clone(), claim.ticket);
            let state = State { invocation, snapshot: snapshot.id, input, ticket, has_run_on };
            directory.complete(&job, cause.unwrap_or("it was suspended"), &state).map(|()| claim)
        })
    }
}
