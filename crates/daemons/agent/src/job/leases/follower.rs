//! Follows the console's list of leases, and tells it what this node's ranks hold.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use causeway_files::{Inquiry, LEASE_SERVICE, LockWaiter, Survey, Watchlist};
use causeway_membership::Job;
use causeway_wire::{DomainId, HostId, Lane};

use super::{Leases, may_have_leases};
use crate::job::mount::Mount;
use crate::job::processes::Processes;
use crate::job::scope::{RECONNECT_DELAY, Scope};
use crate::job::setup::Setup;

/// A call that a keeper let through by the last list has run by this time, and so shows in a survey.
const SURVEY_DELAY: Duration = Duration::from_millis(50);
const _: () = assert!(SURVEY_DELAY.as_nanos() > causeway_keeper::PERMIT_LIFETIME.as_nanos());

pub struct LeaseFollower {
    pub scope: Rc<Scope>,
    pub processes: Rc<Processes>,
    pub mount: Rc<Mount>,
    pub leases: Rc<Leases>,
    pub setup: Rc<Setup>,
}

impl LeaseFollower {
    pub async fn follow_leases(self: Rc<Self>) {
        self.scope.spawn(self.clone().report_dead_mounts());
        self.scope.replica_when(may_have_leases).await;
        self.scope.spawn(self.clone().report_lock_waits());
        loop {
            let _ =
                self.scope.with_console(async |console| self.follow_leases_of(console).await).await;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Home keeps a mount's locks and leases until it knows that the mount is gone: with the machine's last
    /// life, or since.
    async fn report_dead_mounts(self: Rc<Self>) {
        let node = self.scope.node.follower.node();
        // Any other job ends or rolls back with the ranks that it had here.
        let goes_on = |job: &Job| {
            job.spec().settings.elastic || job.map().seats().iter().all(|seat| seat.node != node)
        };
        loop {
            self.scope.until(|| (!self.mount.is_live()).then_some(())).await;
            self.scope.replica_when(goes_on).await;
            match self
                .scope
                .with_console(async |console| self.report_unmounted(console).await)
                .await
            {
                Ok(()) => self.scope.until(|| self.mount.is_live().then_some(())).await,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
    }

    async fn report_unmounted(&self, console: HostId) -> io::Result<()> {
        let stream = self.scope.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages::<(), _>();
        writer.send(&Inquiry::Unmounted).await?;
        reader.expect().await?;
        writer.cast().send(&!(self.mount.is_live() || self.scope.is_disowned())).await?;
        reader.expect().await
    }

    /// Home needs them to find a deadlock with a remote rank.
    async fn report_lock_waits(self: Rc<Self>) {
        let is_direct =
            || self.setup.known_setting().is_some() && !self.reaches_files_only_through_mount();
        self.scope.until(|| is_direct().then_some(())).await;
        loop {
            let _ = self
                .scope
                .with_console(async |console| self.report_lock_waits_to(console).await)
                .await;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn report_lock_waits_to(&self, console: HostId) -> io::Result<()> {
        let stream = self.scope.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
        let (mut reader, mut writer) = stream.messages::<Duration, _>();
        writer.send(&Inquiry::LockWaits).await?;
        let mut writer = writer.cast();
        loop {
            let question = reader.expect().await?;
            let ranks =
                self.processes.running_ranks().into_iter().filter_map(|(_, pid)| pid).collect();
            let waiters = tokio::task::spawn_blocking(|| LockWaiter::among(ranks)).await?;
            writer.send(&(question, waiters)).await?;
        }
    }

    async fn follow_leases_of(&self, console: HostId) -> anyhow::Result<()> {
        let stream = self.scope.node.mesh.connect(console, LEASE_SERVICE, Lane::Small);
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
            self.leases.store(&list)?;
            if std::mem::replace(&mut surveyed, list.version) < list.version {
                writer.send(&self.survey_ranks(list).await?).await?;
            }
        }
    }

    fn reaches_files_only_through_mount(&self) -> bool {
        let is_home = self.scope.node.follower.node().domain() == DomainId::HOME;
        !is_home
            && self
                .setup
                .known_setting()
                .is_some_and(|setting| setting.served.len() == setting.context.shares.len())
    }

    async fn survey_ranks(&self, list: Watchlist) -> io::Result<Survey> {
        let copies: Vec<_> =
            self.processes.running_ranks().into_iter().map(|(copy, _)| copy).collect();
        let are_watched = self.processes.watch_ranks(&copies).await.is_ok();
        tokio::time::sleep(SURVEY_DELAY).await;
        let ranks: Vec<_> =
            self.processes.running_ranks().into_iter().filter_map(|(_, pid)| pid).collect();
        Ok(tokio::task::spawn_blocking(move || list.survey(are_watched.then_some(&ranks))).await?)
    }
}
