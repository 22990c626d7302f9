//! Asks other nodes what they have under a temporary name, for a keeper.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::{Job, Phase};
use causeway_temporary::{Inquiry, Report, Testimony};
use causeway_wire::{Change, DomainId, Lane, MemberId, NodeId};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::job::LocalJob;
use crate::services::temporary::{Question, SERVICE};

/// A node that the job has left may have been switched off. It is taken to be after this silence, which is longer
/// than a cut takes to show.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The nodes that are taken to be switched off, until they answer.
pub type Silent = RefCell<BTreeSet<NodeId>>;

impl LocalJob {
    pub async fn inquire(self: &Rc<Self>, inquiry: Inquiry) -> Testimony {
        let Inquiry { origin, topic, writer } = inquiry;
        let (own, seats) = (self.node.follower.node(), seats(&*self.replica().await, &origin.kin));
        let mut nodes: BTreeSet<_> =
            seats.values().flatten().copied().chain([origin.node]).collect();
        if writer.and_then(|writer| seats.get(&writer)).is_some_and(|seat| seat[0] == own) {
            nodes.clear();
        }
        nodes.retain(|node| *node != own && !self.temporary.silent.borrow().contains(node));
        let ask = async |node| {
            let ticket = (node == origin.node).then(|| origin.ticket.clone());
            let question = Question { job: self.id, ticket, topic: topic.clone() };
            Some((node, self.ask_while_there(node, question).await?))
        };
        let reports = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect();
        Testimony { seats, reports }
    }

    /// Waits through a cut, and for as long as the job counts on the node.
    async fn ask_while_there(self: &Rc<Self>, node: NodeId, question: Question) -> Option<Report> {
        let (mut answer, mut since) = (pin!(self.ask_node(node, &question)), Instant::now());
        while since.elapsed() < SILENCE_MAX {
            if let Ok(report) = timeout(RETRY_DELAY, &mut answer).await {
                return Some(report);
            }
            let (job, domain) = (self.replica().await, node.domain());
            let is_cut_off = self.node.mesh.reach().borrow().unreachable.contains(&domain);
            let is_needed = domain == DomainId::HOME || job.domains().contains(&domain);
            if job.hosts().contains(&node) || is_cut_off && is_needed {
                since = Instant::now();
            }
        }
        if self.temporary.silent.borrow_mut().insert(node) {
            let (job, question) = (self.clone(), question.clone());
            self.spawn(async move {
                job.ask_node(node, &question).await;
                job.temporary.silent.borrow_mut().remove(&node);
            });
        }
        None
    }

    async fn ask_node(&self, node: NodeId, question: &Question) -> Report {
        let once = async || {
            let stream = self.node.mesh.connect(node.0, SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(question).await?;
            reader.expect().await
        };
        loop {
            match once().await {
                Ok(report) => return report,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
}

/// A mover may run on its target before this node has heard of the commit.
fn seats(job: &Job, members: &BTreeSet<u32>) -> BTreeMap<u32, Vec<NodeId>> {
    let seat = |&member: &u32| Some((member, vec![job.map().seat(MemberId(member))?.node]));
    let mut seats: BTreeMap<_, _> = members.iter().filter_map(seat).collect();
    if let Some(attempt) = job.attempt().filter(|attempt| attempt.phase != Phase::Staging)
        && let Change::Move(moves) = &attempt.resize.change
    {
        for (member, target) in moves {
            seats.entry(member.0).and_modify(|nodes| nodes.push(*target));
        }
    }
    seats
}
