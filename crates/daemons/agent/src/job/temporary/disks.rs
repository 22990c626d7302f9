//! Tells the nodes of a parted host what one of its ranks is about to write on this node's own disk.

use std::collections::BTreeSet;
use std::rc::Rc;

use causeway_membership::Job;
use causeway_wire::{Host, MemberId, NodeId};
use futures::future::join_all;

use super::Temporary;
use crate::services::temporary::{Heard, Question};

impl Temporary {
    /// Returns once no rank of the member's host can miss the record, and says whether no node with a lower number
    /// contends for its directory. `membership/tests/own_disks.rs` is the model of this.
    pub async fn tell_of_write(self: &Rc<Self>, member: MemberId, record: Vec<u8>) -> bool {
        let here = self.scope.node.follower.node();
        let (mut told, mut named, mut wins) = (BTreeSet::from([here]), BTreeSet::new(), true);
        loop {
            let job = self.scope.replica().await;
            let leavers = job.leavers().map(|leaver| &leaver.seat);
            let mut seats = job.map().seats().iter().chain(job.joiners()).chain(leavers);
            let Some(host) = seats.find(|it| it.member == member).map(|it| it.host) else {
                return wins;
            };
            // A target that does not know the job yet gets the record from a ledger, so the sources come first.
            let [sources, targets] = nodes_of(&job, host);
            let untold = [sources, &targets | &named].map(|nodes| &nodes - &told);
            let Some(nodes) = untold.into_iter().find(|it| !it.is_empty()) else { return wins };
            let question = Question::OtherDisk(host, record.clone());
            let ask = |&node| self.ask_while_there::<Heard>(node, question.clone());
            for (&node, heard) in nodes.iter().zip(join_all(nodes.iter().map(ask)).await) {
                let heard = heard.unwrap_or_default();
                wins &= !(heard.contends && node < here);
                named.extend(heard.nodes);
            }
            told.extend(nodes);
        }
    }

    /// For what another node has told.
    pub async fn note_foreign_write(&self, host: Host, record: &[u8]) -> anyhow::Result<Heard> {
        let (setting, job) = (self.setup.setting().await?, self.scope.replica().await);
        let plan = self.agent_plan(&self.instances_of(setting, &job, host));
        let contends = plan.disk_list().add_foreign(record)?;
        // A move that is not in this later version has yet to copy the list into its ledgers.
        let nodes = nodes_of(&*self.scope.replica().await, host).into_iter().flatten().collect();
        Ok(Heard { contends, nodes })
    }
}

/// Where a host's ranks are, and where they are about to be.
fn nodes_of(job: &Job, host: Host) -> [BTreeSet<NodeId>; 2] {
    let seats = job.map().seats().iter().chain(job.joiners()).filter(|it| it.host == host);
    let is_its = |member| job.seat(member).is_some_and(|seat| seat.host == host);
    let moves = job.open_attempts().flat_map(|attempt| attempt.resize.moves());
    let targets = moves.filter(|it| is_its(it.0)).map(|it| it.1).collect();
    [seats.map(|seat| seat.node).collect(), targets]
}
