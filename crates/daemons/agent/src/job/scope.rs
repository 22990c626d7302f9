//! What all parts of a job share: its log, its wake-ups and the life of its tasks.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use causeway_wire::{HostId, JobId, Lane};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::node::Node;

/// How long to wait before calling the console again.
pub const RECONNECT_DELAY: Duration = Duration::from_millis(200);

pub struct Scope {
    pub node: Rc<Node>,
    pub id: JobId,
    /// The job's log. After a restart the processes are known before it is.
    replica: watch::Sender<Option<Arc<Job>>>,
    disowned: Cell<bool>,
    abandoned: Cell<bool>,
    changed: Notify,
    unreviewed: Notify,
    over: CancellationToken,
}

impl Scope {
    pub fn new(node: Rc<Node>, id: JobId) -> Rc<Self> {
        Rc::new(Self {
            node,
            id,
            replica: watch::Sender::default(),
            disowned: Cell::new(false),
            abandoned: Cell::new(false),
            changed: Notify::new(),
            unreviewed: Notify::new(),
            over: CancellationToken::new(),
        })
    }

    /// Runs a task for as long as the job is on this node.
    pub fn spawn(&self, task: impl Future + 'static) {
        tokio::task::spawn_local(self.over.clone().run_until_cancelled_owned(task));
    }

    /// Asks for a review, because a fact has changed.
    pub fn touch(&self) {
        self.changed.notify_waiters();
        self.unreviewed.notify_one();
    }

    /// Waits until `look` finds something. It looks again at each [`Self::touch`].
    pub async fn until<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        loop {
            match look() {
                Some(found) => return found,
                None => self.changed.notified().await,
            }
        }
    }

    /// Returns once there has been a [`Self::touch`] since it last returned.
    pub async fn review_wanted(&self) {
        self.unreviewed.notified().await;
    }

    pub fn set_replica(&self, job: Arc<Job>) {
        self.replica.send_replace(Some(job));
        self.touch();
    }

    pub fn known_replica(&self) -> Option<Arc<Job>> {
        self.replica.borrow().clone()
    }

    /// Waits for a version of the job of which `holds` is true.
    pub async fn replica_when(&self, holds: impl Fn(&Job) -> bool) -> Arc<Job> {
        let mut replica = self.replica.subscribe();
        let found = replica.wait_for(|job| job.as_deref().is_some_and(&holds)).await;
        found.ok().and_then(|job| job.clone()).expect("the job holds the sender")
    }

    pub async fn replica(&self) -> Arc<Job> {
        self.replica_when(|_| true).await
    }

    /// Does something that needs the console, and begins it again if the console is replaced meanwhile,
    /// or turns the call away, as a standby does until it serves.
    pub async fn with_console<T, E: Failure>(
        &self,
        work: impl AsyncFn(HostId) -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            let console = self.replica().await.console();
            tokio::select! {
                done = work(console) => match done {
                    Err(error) if error.is_refusal() => tokio::time::sleep(RECONNECT_DELAY).await,
                    done => return done,
                },
                _ = self.replica_when(|job| job.console() != console) => {}
            }
        }
    }

    pub async fn ask_console<T: DeserializeOwned>(
        &self,
        console: HostId,
        service: &str,
    ) -> io::Result<T> {
        let (mut reader, mut writer) =
            self.node.mesh.connect(console, service, Lane::Control).messages();
        writer.send(&()).await?;
        reader.expect().await
    }

    pub(super) fn mark_disowned(&self) {
        self.disowned.set(true);
    }

    /// Whether the job has left this node.
    pub fn is_disowned(&self) -> bool {
        self.disowned.get()
    }

    pub(super) fn mark_abandoned(&self) {
        self.abandoned.set(true);
    }

    /// Whether this timeline was rolled back.
    pub fn is_abandoned(&self) -> bool {
        self.abandoned.get()
    }

    /// Where keepers note what snapshots and moves have done to the job's System V objects.
    pub fn histories(&self) -> std::path::PathBuf {
        self.node.state.directory().join(format!("system-v-{}", self.id.0))
    }

    /// Ends all of the job's tasks, and removes its histories.
    pub(super) fn close(&self) {
        let _ = std::fs::remove_dir_all(self.histories());
        self.touch();
        self.over.cancel();
    }
}

pub trait Failure {
    /// Whether the peer does not listen, or has no room for another stream.
    fn is_refusal(&self) -> bool;
}

impl Failure for io::Error {
    fn is_refusal(&self) -> bool {
        self.kind() == io::ErrorKind::ConnectionRefused
    }
}

impl Failure for anyhow::Error {
    fn is_refusal(&self) -> bool {
        self.downcast_ref().is_some_and(io::Error::is_refusal)
    }
}
