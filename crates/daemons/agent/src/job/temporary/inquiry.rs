//! Asks other nodes, for a keeper, what they have under a temporary name and whether a rank lives.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use causeway_membership::{Job, Phase};
use causeway_temporary::{Comparison, Excerpt, Inquiry, Intention, Reading, Removal, Testimony};
use causeway_wire::{Change, DomainId, Lane, MemberId, NodeId, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::Temporary;
use crate::services::temporary::{NameQuestion, Question, SERVICE};

/// A node that the job has left may have been switched off. It is taken to be after this silence, which is longer
/// than a cut takes to show.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The nodes that are taken to be switched off, until they answer.
pub type Silent = RefCell<BTreeSet<NodeId>>;

impl Temporary {
    pub async fn inquire(self: &Rc<Self>, inquiry: Inquiry, mut intention: Intention) -> Testimony {
        let Inquiry { origin, topic, writer, needs_origin, may_lease, is_urgent } = inquiry;
        let job = self.scope.replica().await;
        let (own, seats) = (self.scope.node.follower.node(), seats(&job, &origin.kin));
        let shared = origin.shared_site(topic.path.as_ref());
        // Only the ranks on the origin read its notices, unless other nodes share it.
        intention
            .notice
            .take_if(|_| shared.is_none() && !seats.values().any(|it| it[0] == origin.node));
        let mut nodes: BTreeSet<_> =
            seats.values().flatten().copied().chain(needs_origin.then_some(origin.node)).collect();
        if writer.and_then(|writer| seats.get(&writer)).is_some_and(|seat| seat[0] == own) {
            nodes.clear();
        }
        nodes.retain(|node| *node != own && !self.silent.borrow().contains(node));
        let leases = &self.leases;
        // A job script may change the origin unseen, so a rank that has left it must ask in any case.
        let may_lease = may_lease && own == origin.node;
        let round = may_lease.then(|| leases.borrow_mut().want(job.epoch(), &topic.path)).flatten();
        let ask = async |node| {
            if let Some(report) = leases.borrow().get(node, &topic.path).filter(|_| may_lease) {
                return Some((node, report));
            }
            let ticket = (node == origin.node).then(|| origin.ticket.clone());
            let (roots, wants_lease) = (origin.sites.clone(), round.is_some());
            let question = NameQuestion {
                ticket,
                roots,
                topic: topic.clone(),
                intention: intention.clone(),
                wants_lease,
            };
            let mut reach = self.scope.node.mesh.reach();
            let cut = reach.wait_for(|reach| reach.unreachable.contains(&node.domain()));
            let (report, is_leased) = tokio::select! {
                answer = self.ask_while_there(node, Question::Name(question.into())) => answer?,
                true = async { cut.await.is_ok() }, if is_urgent => return None,
            };
            if let Some(round) = round.filter(|_| is_leased) {
                leases.borrow_mut().keep(round, node, &topic.path, &report);
            }
            Some((node, report))
        };
        let mut reports: Vec<_> =
            join_all(nodes.into_iter().map(&ask)).await.into_iter().flatten().collect();
        // Any node that shares the origin's directory can answer for one that is switched off.
        let is_gone = self.silent.borrow().contains(&origin.node);
        let others = job.hosts().iter().filter(|it| it.domain() == origin.node.domain());
        for &node in others.filter(|&&it| is_gone && needs_origin && shared.is_some() && it != own)
        {
            if let Some((_, report)) = ask(node).await.filter(|(_, it)| it.site() == shared) {
                reports.push((origin.node, report));
                break;
            }
        }
        Testimony::new(seats, reports)
    }

    /// Says whether any of the other nodes that run the rank's kin had the name.
    pub async fn remove_elsewhere(self: &Rc<Self>, removal: Removal) -> bool {
        // A mover may have read the name, and be about to put it on its target. The move may need the remover to stop.
        let is_calm = |job: &Job| {
            let seats = seats(job, &removal.origin.kin);
            job.attempt().is_none_or(|attempt| attempt.is_decided())
                || seats.values().all(|nodes| nodes.len() == 1)
                || seats.get(&removal.member).is_some_and(|nodes| nodes.len() > 1)
        };
        let mut was_there = false;
        loop {
            let job = self.scope.replica_when(is_calm).await;
            let seated = seats(&job, &removal.origin.kin);
            let mut nodes: BTreeSet<_> = seated.values().flatten().copied().collect();
            nodes.extend(removal.is_on_origin.then_some(removal.origin.node));
            nodes.remove(&self.scope.node.follower.node());
            let ask = async |node| {
                let members = seated.iter().filter(|(_, nodes)| nodes.contains(&node));
                let members = members.map(|(&member, _)| member).collect();
                self.ask_while_there(node, Question::Remove(removal.clone().into(), members)).await
            };
            was_there |= join_all(nodes.into_iter().map(ask)).await.contains(&Some(true));
            if seats(&*self.scope.replica().await, &removal.origin.kin) == seated {
                return was_there;
            }
        }
    }

    /// Asks the writer's node, and then its target.
    pub async fn compare(self: &Rc<Self>, comparison: Comparison) -> Option<SystemTime> {
        let seats = seats(&*self.scope.replica().await, &[comparison.writer].into());
        let mut time = None;
        for &node in seats.values().flatten().filter(|&&it| it != self.scope.node.follower.node()) {
            let question = Question::Compare(comparison.clone().into());
            time = self.ask_while_there(node, question).await.flatten().or(time);
        }
        time
    }

    /// Asks the writer's target, and then its node.
    pub async fn read_excerpt(self: &Rc<Self>, reading: Reading) -> Option<Excerpt> {
        let seats = seats(&*self.scope.replica().await, &[reading.writer].into());
        for &node in
            seats.values().flatten().rev().filter(|&&it| it != self.scope.node.follower.node())
        {
            let question = Question::Read(reading.clone().into());
            if let Some(excerpt) = self.ask_while_there(node, question).await.flatten() {
                return Some(excerpt);
            }
        }
        None
    }

    /// Ends a lease that this node has granted.
    pub async fn revoke_name(self: &Rc<Self>, holder: NodeId, path: OsString) {
        // A node that shares this directory may have granted it, but its reports do not count here.
        if holder != self.scope.node.follower.node()
            && self.scope.replica().await.hosts().contains(&holder)
        {
            self.ask_while_there::<()>(holder, Question::Revoke(path)).await;
        }
    }

    pub fn give_up_name(&self, path: &OsStr) {
        self.leases.borrow_mut().revoke(path);
    }

    pub async fn lives_anywhere(self: &Rc<Self>, member: u32) -> bool {
        let ask = async |&node: &NodeId| match node == self.scope.node.follower.node() {
            true => Some(self.lives_here(member)),
            false => self.ask_while_there(node, Question::Lives(member)).await,
        };
        let places = async || {
            let job = self.scope.replica().await;
            (job.epoch(), seats(&job, &[member].into()).remove(&member).unwrap_or_default())
        };
        loop {
            let asked = places().await;
            let lives = join_all(asked.1.iter().map(ask)).await.contains(&Some(true));
            // It may have moved on meanwhile.
            if lives || asked == places().await {
                return lives;
            }
        }
    }

    pub fn lives_here(&self, member: u32) -> bool {
        self.processes.rank_pids().iter().any(|(copy, _)| copy.member.0 == member)
    }

    /// Waits through a cut, and for as long as the job counts on the node.
    pub(super) async fn ask_while_there<T: DeserializeOwned + 'static>(
        self: &Rc<Self>,
        node: NodeId,
        question: Question,
    ) -> Option<T> {
        let (mut answer, mut since) = (pin!(self.ask_node(node, &question)), Instant::now());
        while since.elapsed() < SILENCE_MAX {
            if let Ok(report) = timeout(RETRY_DELAY, &mut answer).await {
                return Some(report);
            }
            let (job, domain) = (self.scope.replica().await, node.domain());
            let is_cut_off = self.scope.node.mesh.reach().borrow().unreachable.contains(&domain);
            let is_needed = domain == DomainId::HOME || job.domains().contains(&domain);
            if job.hosts().contains(&node) || is_cut_off && is_needed {
                since = Instant::now();
            }
        }
        if self.silent.borrow_mut().insert(node) {
            let (job, question) = (self.clone(), question.clone());
            self.scope.spawn(async move {
                job.ask_node::<T>(node, &question).await;
                job.silent.borrow_mut().remove(&node);
            });
        }
        None
    }

    async fn ask_node<T: DeserializeOwned>(&self, node: NodeId, question: &Question) -> T {
        let once = async || {
            let stream = self.scope.node.mesh.connect(node.0, SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(&(self.scope.id, question)).await?;
            let answer: Vec<u8> = reader.expect().await?;
            codec::decode(&answer)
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
