//! Asks other agents, for a keeper, what a rank's first node has under a temporary name, and whether a process lives.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::{Job, Phase};
use causeway_temporary::{DiskReport, DiskTopic, ObjectName, Origin, Original, Report, Topic};
use causeway_wire::{DomainId, Lane, MemberId, NodeId, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::Temporary;
use crate::services::temporary::{Question, SERVICE, has_object, has_process};

/// A node that the job has left may have been switched off. It is taken to be after this silence, which is longer
/// than a cut takes to show.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// After that, it is waited for only this long each time.
const FURTHER_SILENCE_MAX: Duration = Duration::from_secs(2);
/// A node that has asked to be drained is about to take its files along, so it gets only a few round trips.
const NOTICED_SILENCE_MAX: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The nodes that are taken to be switched off, until they answer.
pub type Silent = RefCell<BTreeSet<NodeId>>;

impl Temporary {
    /// Nothing, if that node is switched off.
    pub async fn ask_origin(self: &Rc<Self>, (origin, topic): (Origin, Topic)) -> Option<Report> {
        if origin.node == self.scope.node.follower.node() {
            let journal = self.journal(self.setup.known_setting()?, &Default::default());
            return tokio::task::spawn_blocking(move || journal.reporter().report(&topic))
                .await
                .ok();
        }
        self.ask_unless_off(origin.node, Question::Name(origin.ticket, topic)).await
    }

    /// A first node that has been restarted has its own disk at hand.
    pub async fn ask_about_own_disk(
        self: &Rc<Self>,
        (origin, topic): (Origin, DiskTopic),
    ) -> DiskReport {
        if origin.node == self.scope.node.follower.node() {
            return DiskReport::Nothing;
        }
        self.ask_unless_off(origin.node, Question::OwnDisk(origin.ticket, topic))
            .await
            .unwrap_or_default()
    }

    /// The first that another process has changed. No script runs on a node that is switched off.
    pub async fn ask_about_originals(
        self: &Rc<Self>,
        origin: Origin,
        originals: Vec<Original>,
    ) -> Option<OsString> {
        if origin.node == self.scope.node.follower.node() {
            let journal = self.journal(self.setup.known_setting()?, &Default::default());
            return tokio::task::spawn_blocking(move || {
                journal.reporter().find_changed(&originals)
            })
            .await
            .ok()?;
        }
        self.ask_unless_off(origin.node, Question::Originals(origin.ticket, originals)).await?
    }

    pub async fn origin_has_process(self: &Rc<Self>, origin: Origin, pid: u32) -> bool {
        if origin.node == self.scope.node.follower.node() {
            return has_process(pid);
        }
        self.affirms(origin.node, Question::HasProcess(origin.ticket, pid)).await
    }

    pub async fn origin_has_object(
        self: &Rc<Self>,
        origin: Origin,
        kind: u8,
        name: ObjectName,
    ) -> bool {
        if origin.node == self.scope.node.follower.node() {
            return has_object(kind, name, |id| self.processes.have_made(kind, id));
        }
        self.affirms(origin.node, Question::HasObject(origin.ticket, kind, name)).await
    }

    /// A node that is switched off has nothing.
    async fn affirms(self: &Rc<Self>, node: NodeId, question: Question) -> bool {
        self.ask_unless_off(node, question).await == Some(true)
    }

    /// For a question that a rank waits for, and so perhaps the whole job.
    async fn ask_unless_off<T: DeserializeOwned + 'static>(
        self: &Rc<Self>,
        node: NodeId,
        question: Question,
    ) -> Option<T> {
        if self.silent.borrow().contains(&node) {
            return None;
        }
        let has_had_notice = self.scope.replica().await.has_had_notice(node);
        self.ask_within(
            node,
            question,
            if has_had_notice { NOTICED_SILENCE_MAX } else { SILENCE_MAX },
        )
        .await
    }

    pub async fn lives_anywhere(self: &Rc<Self>, member: MemberId, pid: u32) -> bool {
        let ask = async |&node: &NodeId| match node == self.scope.node.follower.node() {
            true => Some(self.processes.lives(member, pid)),
            false => self.ask_while_there(node, Question::Lives(member, pid)).await,
        };
        let places = async || {
            let job = self.scope.replica().await;
            (job.epoch(), nodes_of(&job, member))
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

    /// Waits through a cut, and for as long as the job counts on the node.
    pub async fn ask_while_there<T: DeserializeOwned + 'static>(
        self: &Rc<Self>,
        node: NodeId,
        question: Question,
    ) -> Option<T> {
        self.ask_within(node, question, SILENCE_MAX).await
    }

    async fn ask_within<T: DeserializeOwned + 'static>(
        self: &Rc<Self>,
        node: NodeId,
        question: Question,
        silence_max: Duration,
    ) -> Option<T> {
        let since = Cell::new(Instant::now());
        let mut answer = pin!(self.ask_node(node, &question, || since.set(Instant::now())));
        let is_silent = || self.silent.borrow().contains(&node);
        while since.get().elapsed()
            < if is_silent() { FURTHER_SILENCE_MAX.min(silence_max) } else { silence_max }
        {
            if let Ok(report) = timeout(RETRY_DELAY, &mut answer).await {
                return Some(report);
            }
            let (job, domain) = (self.scope.replica().await, node.domain());
            let is_cut_off = self.scope.node.mesh.reach().borrow().unreachable.contains(&domain);
            let is_needed = domain == DomainId::HOME || job.domains().contains(&domain);
            if job.hosts().contains(&node) || is_cut_off && is_needed {
                since.set(Instant::now());
            }
        }
        if self.silent.borrow_mut().insert(node) {
            let (job, question) = (self.clone(), question.clone());
            self.scope.spawn(async move {
                job.ask_node::<T>(node, &question, || ()).await;
                job.silent.borrow_mut().remove(&node);
            });
        }
        None
    }

    /// A node that waits for the console's word is not silent, and `is_there` is called for it.
    async fn ask_node<T: DeserializeOwned>(
        &self,
        node: NodeId,
        question: &Question,
        is_there: impl Fn(),
    ) -> T {
        let once = async |console| {
            let stream = self.scope.node.mesh.connect(node.0, SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(&(self.scope.id, console, question)).await?;
            let answer: Option<Vec<u8>> = reader.expect().await?;
            answer.map(|bytes| codec::decode(&bytes)).transpose()
        };
        loop {
            match self.scope.with_console(once).await {
                Ok(Some(report)) => return report,
                Ok(None) if !self.scope.replica().await.has_lost_console() => is_there(),
                Ok(None) | Err(_) => {}
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// A mover may run on its target before this node has heard of the commit.
fn nodes_of(job: &Job, member: MemberId) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(job.map().seat(member).map(|seat| seat.node));
    for attempt in job.open_attempts().filter(|attempt| attempt.phase != Phase::Staging) {
        nodes.extend(attempt.resize.moves().iter().filter(|it| it.0 == member).map(|it| it.1));
    }
    nodes
}
