//! Keeps a node's ranks from using a file directly while another node has a lease on it.

use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use causeway_files::{GuardPlan, Inquiry, LEASE_SERVICE, LockWaiter, Survey, Touch, Watchlist};
use causeway_membership::{CopyId, Job};
use causeway_wire::{DomainId, HostId, Lane};
use tokio::sync::watch;

use crate::job::LocalJob;

const RECONNECT_DELAY: Duration = Duration::from_millis(200);

/// A call that a keeper let through by the last list has run by this time, and so shows in a survey.
const SURVEY_DELAY: Duration = Duration::from_millis(50);
const _: () = assert!(SURVEY_DELAY.as_nanos() > causeway_keeper::PERMIT_LIFETIME.as_nanos());

/// Only a mount takes leases, and it is not worth it inside home.
fn may_have_leases(job: &Job) -> bool {
    job.hosts().iter().any(|host| host.domain() != DomainId::HOME)
}

/// The version of the newest list that keepers here can read.
pub type WatchlistVersion = watch::Sender<Option<u64>>;

impl LocalJob {
    fn watchlist_path(&self) -> PathBuf {
        self.node.state.directory().join(format!("leases-{}", self.id.0))
    }

    pub fn guard_plan(&self) -> GuardPlan {
        let agent_socket = self.node.state.mount_socket();
        GuardPlan { job: self.id, watchlist: self.watchlist_path(), agent_socket }
    }

    /// Whether any node has asked for a lease, so that a new rank must be watched from its start.
    pub fn has_leases(&self) -> bool {
        self.watchlist_version.borrow().is_some_and(|version| version > 0)
    }

    /// A node that reaches the files directly calls this before it starts its first rank.
    pub async fn await_watchlist(&self) {
        if may_have_leases(&*self.replica().await) {
            let _ = self.watchlist_version.subscribe().wait_for(Option::is_some).await;
        }
    }

    pub async fn follow_leases(self: Rc<Self>) {
        self.spawn(self.clone().report_dead_mounts());
        self.replica_when(may_have_leases).await;
        self.spawn(self.clone().report_lock_waits());
        loop {
            let _ = self.with_console(async |console| self.follow_leases_of(console).await).await;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Home keeps a mount's locks and leases until it knows that the mount is gone: with the machine's last
    /// life, or since.
    async fn report_dead_mounts(self: Rc<Self>) {
        let node = self.node.follower.node();
        // Any other job ends or rolls back with the ranks that it had here.
        let goes_on = |job: &Job| {
            job.spec().settings.elastic || job.map().seats().iter().all(|seat| seat.node != node)
        };
        loop {
            self.until(|| (!self.has_live_mount()).then_some(())).await;
            self.replica_when(goes_on).await;
            match self.with_console(async |console| self.report_unmounted(console).await).await {
                Ok(()) => self.until(|| self.has_live_mount().then_some(())).await,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
    }

    async fn report_unmounted(&self, console: HostId) -> io::Result<()> {
        let stream = self.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages::<(), _>();
        writer.send(&Inquiry::Unmounted).await?;
        reader.expect().await?;
        writer.cast().send(&!(self.has_live_mount() || self.is_disowned())).await?;
        reader.expect().await
    }

    /// Home needs them to find a deadlock with a remote rank.
    async fn report_lock_waits(self: Rc<Self>) {
        let is_direct = || self.setting.get().is_some() && !self.reaches_files_only_through_mount();
        self.until(|| is_direct().then_some(())).await;
        loop {
            let _ =
                self.with_console(async |console| self.report_lock_waits_to(console).await).await;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn report_lock_waits_to(&self, console: HostId) -> io::Result<()> {
        let stream = self.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages::<Duration, _>();
        writer.send(&Inquiry::LockWaits).await?;
        let mut writer = writer.cast();
        loop {
            let question = reader.expect().await?;
            let ranks = self.running_ranks().into_iter().filter_map(|(_, pid)| pid).collect();
            let waiters = tokio::task::spawn_blocking(|| LockWaiter::among(ranks)).await?;
            writer.send(&(question, waiters)).await?;
        }
    }

    /// The list stays through an agent's restart, since the ranks do.
    pub fn forget_leases(&self) {
        let _ = std::fs::remove_file(self.watchlist_path());
    }

    async fn follow_leases_of(&self, console: HostId) -> anyhow::Result<()> {
        let stream = self.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages::<Watchlist, _>();
        writer.send(&Inquiry::Follow).await?;
        let (mut writer, mut surveyed) = (writer.cast(), 0);
        loop {
            let list = reader.expect().await?;
            if self.reaches_files_only_through_mount() {
                writer.send(&Survey::Exempt).await?;
                while reader.receive().await?.is_some() {}
                // Only a new console needs telling again, and it ends this call.
                return std::future::pending().await;
            }
            list.store(&self.watchlist_path())?;
            self.watchlist_version.send_replace(Some(list.version));
            if std::mem::replace(&mut surveyed, list.version) < list.version {
                writer.send(&self.survey_ranks(list).await?).await?;
            }
        }
    }

    fn reaches_files_only_through_mount(&self) -> bool {
        let is_home = self.node.follower.node().domain() == DomainId::HOME;
        !is_home
            && self
                .setting
                .get()
                .is_some_and(|setting| setting.served.len() == setting.context.shares.len())
    }

    fn running_ranks(&self) -> Vec<(CopyId, Option<u32>)> {
        let processes = self.processes.borrow();
        let running = processes.iter().filter(|(_, process)| !process.has_ended());
        running.map(|(&copy, process)| (copy, process.pid)).collect()
    }

    async fn survey_ranks(&self, list: Watchlist) -> io::Result<Survey> {
        let copies: Vec<_> = self.running_ranks().into_iter().map(|(copy, _)| copy).collect();
        let are_watched = self.watch_ranks(&copies).await.is_ok();
        tokio::time::sleep(SURVEY_DELAY).await;
        let ranks: Vec<_> = self.running_ranks().into_iter().filter_map(|(_, pid)| pid).collect();
        Ok(tokio::task::spawn_blocking(move || list.survey(are_watched.then_some(&ranks))).await?)
    }

    pub async fn recall_lease(&self, console: HostId, touch: Touch) -> io::Result<()> {
        let stream = self.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages();
        writer.send(&Inquiry::Recall(touch)).await?;
        reader.expect().await
    }
}
