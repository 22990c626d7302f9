//! Has a host's ranks begin to claim their temporary names, before the first of them leaves.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use causeway_files::MountTable;
use causeway_membership::{CopyId, Job};
use causeway_temporary::{COMMON, Instances, Ledger, Origin, Site, Ticket};
use causeway_wire::{Change, DomainId, Epoch, Host, MemberId};
use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Temporary;
use crate::console::ToTable;
use crate::job::setup::Setting;

/// A crowded node may take this long to let a rank's thread answer.
const WATCH_PATIENCE: Duration = Duration::from_secs(20);

/// The running copies whose first claims the table has.
pub type Seeded = Mutex<BTreeSet<CopyId>>;

impl Temporary {
    /// A whole host has its first node's own directories, and any other has instances.
    pub fn instances_of(&self, setting: &Setting, job: &Job, host: Host) -> Instances {
        let node = &self.scope.node;
        // On a node that forbids namespaces, the user has allowed a rank to become part of another host.
        match (host.is_small || host.node != node.follower.node())
            && node.mover.platform().keeps_ids
        {
            true => {
                let programs = setting.context.programs.iter().filter(|_| host.is_small);
                let code = programs.flat_map(|it| it.program.iter().chain(&it.libraries));
                let instances =
                    Instances::new(&self.directories(setting), job.timeline().0, host.first.0);
                // A cloud's view shows the folder around a job's directory, whose links may lead there.
                let has_seen_home = host.is_small || host.node.domain() != DomainId::HOME;
                let shares = setting
                    .context
                    .shares
                    .iter()
                    .filter(|_| has_seen_home && setting.view.is_none());
                let is_top = |it: &&Path| {
                    it.parent().is_some_and(|top| COMMON.map(Path::new).contains(&top))
                };
                let folders =
                    shares.filter_map(|share| share.path().ancestors().skip(1).find(is_top));
                instances.showing(folders.chain(code.map(|cargo| cargo.path())))
            }
            false => Instances::default(),
        }
    }

    /// It exists once the host that began here with these instances may have parted.
    pub(super) fn origin_file(&self, instances: &Instances) -> PathBuf {
        let host = instances.host().map_or("node".into(), |host| host.to_string());
        self.folder().join(format!("origin-{host}"))
    }

    pub fn is_parted(&self, instances: &Instances) -> bool {
        self.origin_file(instances).exists()
    }

    /// Whether all that a copy has claimed is in the log.
    pub(super) fn is_claiming(&self, copy: CopyId) -> bool {
        self.processes.table().get(&copy).is_some_and(|it| it.tag().restored)
            || self.claim_log().claimants().contains(&super::claims::claimant(copy))
    }

    /// This node, for the host that began on it with these instances.
    pub(super) fn origin(&self, setting: &Setting, instances: &Instances) -> io::Result<Origin> {
        let (earlier, natives) =
            (Origin::load(&self.origin_file(instances)), self.natives(instances));
        let births = || natives.iter().filter_map(|&(copy, pid)| self.birth(copy, pid)).min();
        let (mut pids, began) =
            earlier.map_or_else(|| (Default::default(), births()), |it| (it.pids, it.began));
        for &(copy, _) in &natives {
            let rank = self.processes.table().get(&copy).and_then(|it| it.tag().rank_pid);
            let known = self.processes.own_pid(copy).into_iter().chain(rank);
            pids.extend(known.map(|pid| (pid, copy.member.0)));
        }
        Ok(Origin {
            node: self.scope.node.follower.node(),
            ticket: Ticket::issue(self.directories(setting), &self.scope.node.ticket_key),
            pids,
            sites: self.journal(setting, instances).layout.sites(),
            began,
        })
    }

    fn birth(&self, copy: CopyId, pid: u32) -> Option<SystemTime> {
        let mut births = self.births.borrow_mut();
        let birth = births.get(&copy).copied().or_else(|| Ledger::of(pid)?.birth())?;
        births.insert(copy, birth);
        Some(birth)
    }

    fn store_origin(&self, setting: &Setting, instances: &Instances) -> io::Result<()> {
        let (origin, path) = (self.origin(setting, instances)?, self.origin_file(instances));
        std::fs::create_dir_all(self.folder())?;
        match Origin::load(&path).as_ref() == Some(&origin) {
            true => Ok(()),
            false => origin.store(&path),
        }
    }

    /// A joiner's host may have parted before it came, or may share a disk with one that has.
    pub fn prepare_for_joiner(
        &self,
        setting: &Setting,
        job: &Job,
        instances: &Instances,
    ) -> io::Result<()> {
        let changes = Vec::from_iter(job.changes_since(Epoch(0)));
        let has_forgotten = changes.len() < job.epoch().index();
        let has_moved = has_forgotten || changes.iter().any(|it| matches!(it, Change::Move(_)));
        match (has_moved || !job.recoveries().is_empty()) && instances.is_empty() {
            true => self.store_origin(setting, instances),
            false => Ok(()),
        }
    }

    /// For a copy that is about to leave, with its `companions`.
    pub async fn part(&self, copy: CopyId, companions: &[MemberId]) -> anyhow::Result<()> {
        let (setting, instances) = (self.setup.setting().await?, self.processes.instances(copy));
        if self.natives(&instances).is_empty() {
            return Ok(());
        }
        self.begin_claiming(setting, &instances, companions).await?;
        let is_container = setting.context.mount_table == MountTable::of_this_host()?;
        if instances.is_empty() && self.directories(setting).may_be_shared(is_container) {
            let sites = self.journal(setting, &instances).layout.sites().into_iter().map(|it| it.1);
            let asked: Result<(), String> = self.ask_table(&ToTable::Part(sites.collect())).await;
            asked.map_err(anyhow::Error::msg)?;
        }
        Ok(())
    }

    /// A rank is about to leave these directories, which this node may have too.
    pub async fn part_if_shared(&self, sites: &[Site]) -> anyhow::Result<()> {
        let (setting, own) = (self.setup.setting().await?, Instances::default());
        let is_shared =
            self.journal(setting, &own).layout.sites().iter().any(|it| sites.contains(&it.1));
        match is_shared && !self.natives(&own).is_empty() {
            true => self.begin_claiming(setting, &own, &[]).await,
            false => Ok(()),
        }
    }

    /// Those that are `leaving` are watched on their target, and need not be here.
    async fn begin_claiming(
        &self,
        setting: &Setting,
        instances: &Instances,
        leaving: &[MemberId],
    ) -> anyhow::Result<()> {
        let mut seeded = self.seeded.lock().await;
        self.store_origin(setting, instances)?;
        let mut copies = Vec::from_iter(self.natives(instances).into_iter().map(|it| it.0));
        copies.retain(|copy| !seeded.contains(copy));
        if copies.is_empty() {
            return Ok(());
        }
        let is_running =
            |copy| self.processes.table().get(&copy).is_some_and(|it| it.link.is_some());
        let watch = async |&copy: &CopyId| {
            let has_finished = self.scope.until(|| (!is_running(copy)).then_some(()));
            let copies = [copy];
            let watched = tokio::select! {
                () = has_finished => Ok(()),
                watched = timeout(WATCH_PATIENCE, self.processes.watch_ranks(&copies)) => {
                    watched.unwrap_or_else(|_| Err("it does not answer".into()))
                }
            };
            match watched {
                // A wrapper that began before the watch is like a job script.
                Err(_) if self.processes.rank_pid(copy).is_some_and(is_watched_below) => Ok(()),
                Err(cause) if is_running(copy) && !leaving.contains(&copy.member) => anyhow::bail!(
                    "member {} has the same temporary directories, and {cause}",
                    copy.member
                ),
                _ => Ok(()),
            }
        };
        try_join_all(copies.iter().map(watch)).await?;
        let mut claims = self.first_claims(setting, instances).await?;
        // The others claim for themselves by now, and a mover has taken its claims along.
        let known = self.claim_log().claimants();
        let is_new = |member| {
            copies.iter().any(|copy| copy.member.0 == member)
                || known.iter().all(|it| it.member != member)
        };
        claims.retain(|(claimant, _)| is_new(claimant.member));
        self.restate(claims).await?;
        seeded.extend(copies);
        Ok(())
    }
}

/// Whether this process, or the rank that it has started, shows its calls to a keeper.
fn is_watched_below(pid: u32) -> bool {
    causeway_watch::is_watched(pid)
        || causeway_mover::children(pid).into_iter().any(is_watched_below)
}
