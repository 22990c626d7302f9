//! Asks an image's holders whether they have the files that its rank has open on its node's own disk. No image holds a
//! large one, and a rollback tries only a few holders, so the snapshot is sure to outlive that node only if all have it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::{ImageId, Job, Snapshot};
use causeway_mesh::Stream;
use causeway_mover::LocalInputs;
use causeway_wire::{DomainId, JobId, Lane, NodeId};
use futures::future::join_all;

use super::{image_key, takes_part};
use crate::node::{LOG_DELAY_MAX, Node};

/// The rank's node sends the job and its [`LocalInputs`], and gets the first that the holder lacks, if any.
pub const SERVICE: &str = "local-inputs";

/// A holder may have to hash the files, once.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);

/// A cloud's image may go home later, to nodes that are not chosen yet. So many answer for those.
const HOME_NODES_ASKED: usize = 3;

impl Node {
    /// An open file for want of which a holder could not restore an image that was taken here. One that does not answer
    /// lacks them all. Every node reaches the job's `directories`.
    pub async fn input_that_a_holder_lacks(
        &self,
        job: &Job,
        image: ImageId,
        directories: &[OsString],
    ) -> io::Result<Option<OsString>> {
        let inputs = self.mover.local_inputs(image_key(job.id(), image), directories).await?;
        let Some((snapshot, inputs)) = job.snapshot(image.snapshot).zip(inputs) else {
            return Ok(None);
        };
        let mut holders = BTreeSet::from_iter(snapshot.holders());
        holders.retain(|&it| snapshot.is_held_by(image.member, it));
        let is_home = |node: &NodeId| node.domain() == DomainId::HOME;
        if !holders.iter().any(is_home) {
            let at_home =
                BTreeSet::from_iter(job.home_copy().into_iter().flat_map(Snapshot::holders));
            holders.extend(at_home.into_iter().filter(is_home).take(HOME_NODES_ASKED));
        }
        holders.remove(&self.follower.node());
        let question = &(job.id(), inputs);
        let ask = async |holder: NodeId| {
            let exchange = async {
                let stream = self.mesh.connect(holder.0, SERVICE, Lane::Small);
                let (mut reader, mut writer) = stream.messages();
                writer.send(question).await?;
                reader.expect().await
            };
            let answer = tokio::time::timeout(ANSWER_TIME_MAX, exchange).await;
            answer.ok().and_then(Result::ok).unwrap_or_else(|| question.1.first())
        };
        Ok(join_all(holders.into_iter().map(ask)).await.into_iter().flatten().next())
    }
}

pub async fn serve(node: Rc<Node>, stream: Stream) -> anyhow::Result<()> {
    let peer = NodeId(stream.peer());
    let (mut reader, mut writer) = stream.messages();
    let (job, inputs): (JobId, LocalInputs) = reader.expect().await?;
    let is_shared = |it: &Job| takes_part(it, peer) && takes_part(it, node.follower.node());
    tokio::time::timeout(LOG_DELAY_MAX, node.replica_when(job, is_shared)).await?;
    writer.send(&node.mover.first_lacking(inputs).await).await?;
    while reader.receive().await?.is_some() {}
    Ok(())
}
