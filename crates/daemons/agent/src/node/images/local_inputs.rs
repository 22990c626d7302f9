//! Asks an image's holders whether they have the files that its rank has open on its node's own disk. No image holds a
//! large one, so without an equal file elsewhere the snapshot does not outlive that node.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::{ImageId, Job};
use causeway_mesh::Stream;
use causeway_mover::LocalInputs;
use causeway_wire::{JobId, Lane, NodeId};

use super::{passage, takes_part};
use crate::node::{LOG_DELAY_MAX, Node};

/// The rank's node sends the job and its [`LocalInputs`], and gets the first that the holder lacks, if any.
pub const SERVICE: &str = "local-inputs";

/// A holder may have to hash the files, once.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);

impl Node {
    /// An open file for want of which no other holder could restore an image that was taken here. Every node reaches the
    /// job's `directories`. It fails if a holder does not answer.
    pub async fn input_that_holders_lack(
        &self,
        job: &Job,
        image: ImageId,
        directories: &[OsString],
    ) -> io::Result<Option<OsString>> {
        let inputs = self.mover.local_inputs(passage(job.id(), image), directories).await?;
        let Some((snapshot, inputs)) = job.snapshot(image.snapshot).zip(inputs) else {
            return Ok(None);
        };
        let mut holders = BTreeSet::from_iter(snapshot.holders());
        holders.retain(|&it| it != self.follower.node() && snapshot.is_held_by(image.member, it));
        let (question, mut lacking) = ((job.id(), inputs), None);
        for holder in holders {
            let ask = async {
                let stream = self.mesh.connect(holder.0, SERVICE, Lane::Small);
                let (mut reader, mut writer) = stream.messages();
                writer.send(&question).await?;
                reader.expect().await
            };
            lacking = tokio::time::timeout(ANSWER_TIME_MAX, ask).await??;
            if lacking.is_none() {
                break;
            }
        }
        Ok(lacking)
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
