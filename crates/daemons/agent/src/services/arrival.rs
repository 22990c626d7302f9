//! This node as the target of a move.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use causeway_membership::CopyId;
use causeway_mesh::Stream;
use causeway_mover::{Arrivals, ImageKey, Restorer, Served, Target};
use causeway_program_store::Shown;
use causeway_wire::{HostId, JobId, MemberId};
use tokio::sync::{SetOnce, watch};

use crate::agent::Agent;
use crate::job::{LocalJob, ended};
use crate::node::LOG_DELAY_MAX;

/// This node, as one source sees it.
struct Arriving {
    agent: Rc<Agent>,
    source: HostId,
    /// It closes when the attempt ends here.
    admitted: SetOnce<watch::Receiver<BTreeSet<MemberId>>>,
}

impl Arriving {
    /// The job, if its log has this source sending this rank here in an attempt that is still open.
    async fn expected(&self, image_key: ImageKey) -> Result<Rc<LocalJob>, String> {
        let heard = async {
            let local = self.agent.wait_for(image_key.job).await;
            let begun = |job: &causeway_membership::Job| {
                job.has_decided(image_key.attempt)
                    || job.undecided_attempt(image_key.attempt).is_some()
            };
            (local.scope.replica_when(begun).await, local)
        };
        let (job, local) = tokio::time::timeout(LOG_DELAY_MAX, heard)
            .await
            .map_err(|_| "the target has not heard of the move")?;
        let arrival = (image_key.member, self.agent.node.follower.node());
        let open = job.undecided_attempt(image_key.attempt);
        let planned = open.is_some_and(|open| open.resize.moves().contains(&arrival));
        let from_its_node =
            job.seat(image_key.member).is_some_and(|seat| seat.node.0 == self.source);
        if planned && from_its_node {
            Ok(local)
        } else {
            Err("the target expects no such move".into())
        }
    }
}

impl Target for Arriving {
    async fn admit(&self, image_key: ImageKey) -> Result<Arc<Arrivals>, String> {
        let job = self.expected(image_key).await?;
        job.copier.ready_for(image_key.member).await?;
        // This node begins its own part once its outgoing ranks can be surveyed.
        let decided = job.scope.replica_when(|job| job.has_decided(image_key.attempt));
        let (arrivals, arrived) = tokio::select! {
            begun = job.moves.arrivals(image_key.attempt) => begun,
            _ = decided => return Err("the target expects no such move".into()),
        };
        let _ = self.admitted.set(arrived);
        Ok(arrivals)
    }

    async fn start(&self, image_key: ImageKey, restorer: Restorer) -> io::Result<()> {
        let job = self.expected(image_key).await.map_err(io::Error::other)?;
        let copy = CopyId { member: image_key.member, made_by: image_key.attempt };
        job.copier.start_restorer(copy, image_key.attempt, restorer).await
    }

    async fn start_failure(&self, image_key: ImageKey) -> Option<String> {
        let copy = CopyId { member: image_key.member, made_by: image_key.attempt };
        self.agent.find(image_key.job)?.copier.start_failure(copy).await
    }

    async fn take_note(&self, image_key: ImageKey, note: Vec<u8>) -> Result<(), String> {
        let copy = CopyId { member: image_key.member, made_by: image_key.attempt };
        let job = self.expected(image_key).await?;
        job.copier.take_note(copy, &note).await?;
        job.moves.check_pid(copy)
    }

    fn serves(&self, job: JobId, path: &Path) -> bool {
        self.agent.find(job).is_some_and(|job| job.setup.serves(path))
    }

    async fn look_in_view(
        &self,
        job: JobId,
        paths: Vec<OsString>,
    ) -> io::Result<HashMap<OsString, Shown>> {
        self.agent.find(job).ok_or_else(ended)?.setup.look_in_view(paths).await
    }
}

/// Answers one stream from a source, until its attempt is decided at the latest.
pub async fn serve(agent: Rc<Agent>, stream: Stream) -> anyhow::Result<()> {
    let target = Arriving { agent: agent.clone(), source: stream.peer(), admitted: SetOnce::new() };
    // The source of this rank, or of one whose pages it waits for, may have died.
    let abandoned = async {
        let mut arrived = target.admitted.wait().await.clone();
        while arrived.changed().await.is_ok() {}
    };
    let served = tokio::select! {
        served = agent.node.mover.serve(&target, stream) => served?,
        () = abandoned => return Ok(()),
    };
    // The source reports a failure, with its cause.
    if let Served::Arrived(image_key, arrival_pages) = served
        && let Some(job) = agent.find(image_key.job)
    {
        job.moves.note_arrival(image_key, arrival_pages);
    }
    Ok(())
}
