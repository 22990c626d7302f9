//! Lets a domain's nodes send their images a few at a time.
//!
//! A link takes as long for them in any order. But a node that has a hundredth of it gets credit
//! for one piece at a time, and each piece then wakes every thread on its way.
//!
//! Each node waits for the one that is [`SENDERS_MAX`] places before it. Any failure ends the wait.

use std::collections::BTreeSet;

use causeway_membership::Job;
use causeway_mesh::Mesh;
use causeway_wire::{Change, JobId, Lane, NodeId};
use tokio::sync::{SetOnce, watch};

/// The asker names an attempt, and the stream ends when this node has passed its turn on.
pub const SERVICE: &str = "turn";

/// Enough to fill a link from nodes with a gigabit each.
const SENDERS_MAX: usize = 16;

/// One node's turn in one attempt.
pub struct Turn {
    begun: SetOnce<()>,
    unsent: watch::Sender<usize>,
}

impl Turn {
    pub fn new(images: usize) -> Self {
        Self { begun: SetOnce::new(), unsent: watch::Sender::new(images) }
    }

    /// Waits for the node before `own`, and then lets [`Turn::wait`] return.
    pub async fn queue(&self, mesh: &Mesh, id: JobId, job: &Job, own: NodeId) {
        if let Some(attempt) = job.attempt_on(own)
            && let Change::Move(moves) = &attempt.resize.change
            && let Some(before) = predecessor(
                moves.iter().filter_map(|&(member, target)| Some((job.seat(member)?.node, target))),
                own,
            )
        {
            let (mut answers, mut asks) =
                mesh.connect(before.0, SERVICE, Lane::Control).messages::<(), _>();
            if asks.send(&(id, attempt.id)).await.is_ok() {
                let _ = answers.receive().await;
            }
        }
        let _ = self.begun.set(());
    }

    pub async fn wait(&self) {
        self.begun.wait().await;
    }

    pub fn count_sent(&self) {
        self.unsent.send_modify(|unsent| *unsent = unsent.saturating_sub(1));
    }

    /// Also returns when this is dropped.
    pub fn end(&self) -> impl Future<Output = ()> + use<> {
        let mut unsent = self.unsent.subscribe();
        async move { drop(unsent.wait_for(|unsent| *unsent == 0).await) }
    }
}

/// `moves` gives each rank's source and target.
fn predecessor(moves: impl Iterator<Item = (NodeId, NodeId)>, own: NodeId) -> Option<NodeId> {
    let is_here = |node: NodeId| node.0.domain() == own.0.domain();
    let leaving = moves.filter(|&(source, target)| is_here(source) && !is_here(target));
    let senders = Vec::from_iter(leaving.map(|(source, _)| source).collect::<BTreeSet<_>>());
    Some(senders[senders.binary_search(&own).ok()?.checked_sub(SENDERS_MAX)?])
}

#[cfg(test)]
mod tests {
    use causeway_wire::{DomainId, HostId, Role};

    use super::*;

    #[test]
    fn only_nodes_that_send_across_the_same_border_wait_for_each_other() {
        let nodes = |domain| {
            let node =
                |at: usize| NodeId(HostId::new(DomainId(domain), Role::Agent, &at.to_string()));
            Vec::from_iter((0..40).map(node).collect::<BTreeSet<_>>())
        };
        let (home, east) = (nodes(0), nodes(1));
        let mut moves: Vec<_> = home[1..].iter().flat_map(|&node| [(node, east[0]); 2]).collect();
        moves.extend([(home[0], home[1]), (east[39], home[0])]);
        let before = |node| predecessor(moves.iter().copied(), node);
        assert!(home[..17].iter().chain(&east).all(|&node| before(node).is_none()));
        assert!((17..40).all(|at| before(home[at]) == Some(home[at - 16])));
    }
}
