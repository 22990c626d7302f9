//! The job's temporary directories on this node: counting what they hold, claiming their names, and taking them back.

mod aside;
mod claims;
mod deliveries;
mod disks;
mod gates;
mod inquiry;
mod parting;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use causeway_files::Mounts;
use causeway_membership::{CopyId, Job};
use causeway_temporary::{
    AgentPlan, COMMON, Census, Closing, Directories, Instances, Inventory, Journal, Ledger,
};
use causeway_wire::{AttemptId, MemberId, NodeId};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use rustix::fs::{Mode, OFlags};
use tokio::sync::OnceCell;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::job::mount::Mount;
use crate::job::processes::Processes;
use crate::job::scope::Scope;
use crate::job::setup::{Setting, Setup};

type Counting = Shared<LocalBoxFuture<'static, Result<Arc<Census>, String>>>;

impl Setting {
    /// Tells the temporary files that must stay on their node. See [`Census::take`].
    pub fn secrecy(&self) -> impl Fn(&Path, &Path) -> bool + use<> {
        let home = self.context.environment.iter().rfind(|(name, _)| name == "HOME");
        let home = home.and_then(|(_, path)| PathBuf::from(path).canonicalize().ok());
        move |path, reached| is_secret(home.as_deref(), path, reached)
    }
}

/// All that the agent does about the job's temporary files.
pub struct Temporary {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    mount: Rc<Mount>,
    setup: Rc<Setup>,
    /// One serves all the ranks that an attempt copies, and that have the same instances.
    censuses: RefCell<Vec<(AttemptId, Instances, Counting)>>,
    /// When each first copy began. Finding a ledger reads all of its rank's descriptors, and each survey needs all births.
    births: RefCell<BTreeMap<CopyId, SystemTime>>,
    /// Set once nothing is left here of the job's earlier timelines.
    undone: OnceCell<()>,
    companies: gates::Companies,
    silent: inquiry::Silent,
    arrivals: claims::Arrivals,
    seeded: parting::Seeded,
    deliveries: deliveries::Deliveries,
    settling: Cell<aside::Settling>,
    /// Since when the job has had no process here.
    idle_since: Cell<Option<SystemTime>>,
}

impl Temporary {
    pub fn new(
        scope: &Rc<Scope>,
        processes: &Rc<Processes>,
        mount: &Rc<Mount>,
        setup: &Rc<Setup>,
    ) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            mount: mount.clone(),
            setup: setup.clone(),
            censuses: Default::default(),
            births: Default::default(),
            undone: Default::default(),
            companies: Default::default(),
            silent: Default::default(),
            arrivals: Default::default(),
            seeded: Default::default(),
            deliveries: Default::default(),
            settling: Default::default(),
            idle_since: Default::default(),
        })
    }

    /// Former neighbours of this node's ranks may yet read those.
    pub fn leaves_files(&self) -> bool {
        let Some(setting) = self.setup.known_setting() else { return false };
        let mut all =
            Vec::from_iter(self.processes.table().values().map(|it| it.tag().instances.clone()));
        all.push(Instances::default());
        all.dedup();
        all.iter().any(|instances| self.journal(setting, instances).has_files())
    }

    pub fn directories(&self, setting: &Setting) -> Directories {
        let real =
            |path: &Path| OsString::from(path.canonicalize().unwrap_or_else(|_| path.into()));
        let common = Vec::from(COMMON.map(|path| real(path.as_ref())));
        let mut named: Vec<_> = setting.scratch.iter().map(|it| it.root.clone()).collect();
        named.retain(|path| !common.contains(path));
        named.sort();
        named.dedup();
        let shares = setting.context.shares.iter().map(|share| share.path());
        let own = [self.scope.node.state.directory(), &self.scope.node.library_directory];
        let processes = self.processes.table();
        let libraries = processes.values().filter_map(|it| it.tag().library.as_ref());
        let mut seen = BTreeSet::new();
        let libraries = libraries.filter(|&library| seen.insert(library));
        let covered = Vec::from_iter(self.setup.covered_libraries(setting));
        let lasting = shares
            .chain(own)
            .chain(covered.iter().map(Path::new))
            .chain(libraries.map(Path::new))
            .chain(["/proc", "/sys"].map(Path::new));
        let mut lasting: Vec<_> = lasting.flat_map(|path| [path.into(), real(path)]).collect();
        // Where one of the job's directories lies in a common one, the view shows the folder around it.
        let around = setting.served.iter().flat_map(|path| path.ancestors().skip(1));
        let is_window = |path: &&Path| {
            let is_folder = path.parent().is_some_and(|top| common.iter().any(|it| it == top));
            is_folder && setting.view.as_ref().is_some_and(|view| view.covers(path))
        };
        lasting.extend(around.filter(is_window).map(OsString::from));
        let library = &self.scope.node.library_directory;
        let stand_ins = covered.iter().map(|it| (library.into(), it.into())).collect();
        Directories {
            common,
            named,
            lasting,
            stand_ins,
            store: setting.context.undo_scope.store.clone(),
        }
    }

    /// The running copies that began here with these instances, and have never been restored.
    fn natives(&self, instances: &Instances) -> Vec<(CopyId, u32)> {
        // Finding a restored copy's process would read `/proc`.
        let processes = self.processes.table();
        let natives = processes.iter().filter(|(_, it)| {
            !it.has_ended() && !it.tag().restored && it.tag().instances == *instances
        });
        natives.filter_map(|(&copy, process)| Some((copy, process.root()?))).collect()
    }

    /// The running copies that have just these instances.
    fn ranks_with(&self, instances: &Instances) -> Vec<(CopyId, u32)> {
        let mut pids = self.processes.rank_pids();
        pids.retain(|&(copy, _)| self.processes.instances(copy) == *instances);
        pids
    }

    pub fn journal(&self, setting: &Setting, instances: &Instances) -> Journal {
        Journal::new(self.directories(setting)).beside(instances.clone())
    }

    /// In the agent's state directory, for what it keeps about this timeline's temporary files.
    fn folder(&self) -> PathBuf {
        let timeline = self.scope.known_replica().map_or(0, |job| job.timeline().0);
        self.scope.node.state.directory().join(format!("claims-{}-{timeline}", self.scope.id.0))
    }

    pub fn agent_plan(&self, instances: &Instances) -> AgentPlan {
        let socket = self.scope.node.state.temporary_socket();
        AgentPlan { job: self.scope.id, socket, origin: self.origin_file(instances) }
    }

    /// Records what the ranks that began here have written before they were watched.
    fn adopt_files(
        &self,
        setting: &Setting,
        instances: &Instances,
        began: Option<SystemTime>,
    ) -> JoinHandle<io::Result<()>> {
        let (journal, natives) = (self.journal(setting, instances), self.natives(instances));
        spawn_blocking(move || {
            let mut ledgers = ledgers(&natives).into_iter();
            ledgers.try_for_each(|(member, ledger)| journal.adopt(member, ledger, began))
        })
    }

    /// Tells a rank that is about to be copied what else its temporary directories hold.
    pub async fn count_files(
        &self,
        copy: CopyId,
        attempt: AttemptId,
        companions: Vec<MemberId>,
    ) -> io::Result<()> {
        let Some((setting, pid)) = self.setup.known_setting().zip(self.processes.rank_pid(copy))
        else {
            return Ok(());
        };
        let instances = self.processes.instances(copy);
        let census = self.census(setting, attempt, instances.clone());
        let census = census.await.map_err(io::Error::other)?;
        let is_native = self.processes.table().get(&copy).is_some_and(|it| !it.tag().restored);
        let origin = is_native.then(|| self.origin(setting, &instances)).transpose()?;
        let comes_along = move |member| companions.contains(&MemberId(member));
        let disks = self.agent_plan(&instances).disk_list();
        // A rank that has closed its ledger says so itself.
        let enter = move || match Ledger::of(pid) {
            Some(ledger) => {
                census.enter((copy.member.0, ledger), origin.as_ref(), &disks, comes_along)
            }
            None => Ok(()),
        };
        spawn_blocking(enter).await??;
        if self.is_claiming(copy) {
            self.withhold_outdated(setting, (copy, pid)).await?;
        }
        Ok(())
    }

    /// Whether the latest census has found that a rank writes temporary files here.
    pub fn has_writer(&self) -> bool {
        let censuses = self.censuses.borrow();
        let mut taken = censuses.iter().filter_map(|(.., counting)| counting.peek()?.as_ref().ok());
        taken.any(|census| census.has_been_written)
    }

    /// Something that the latest census has found written on the node's own disk.
    pub fn own_disk_name(&self) -> Option<String> {
        let censuses = self.censuses.borrow();
        let mut taken = censuses.iter().filter_map(|(.., counting)| counting.peek()?.as_ref().ok());
        taken.find_map(|census| Some(census.own_disk.values().next()?.display().to_string()))
    }

    fn census(&self, setting: &Setting, attempt: AttemptId, instances: Instances) -> Counting {
        let mut censuses = self.censuses.borrow_mut();
        censuses.retain(|(counted_for, ..)| *counted_for == attempt);
        if let Some((.., counting)) = censuses.iter().find(|(_, it, _)| *it == instances) {
            return counting.clone();
        }
        let counting = self.take_census(setting, &instances);
        censuses.push((attempt, instances, counting.clone()));
        counting
    }

    fn take_census(&self, setting: &Setting, instances: &Instances) -> Counting {
        let (journal, pids) = (self.journal(setting, instances), self.ranks_with(instances));
        let (is_secret, disks) = (setting.secrecy(), self.agent_plan(instances).disk_list());
        let began = self.origin(setting, instances).ok().and_then(|origin| origin.began);
        let node = self.scope.node.follower.node();
        let is_first_node = |job: Arc<Job>| job.map().seats().iter().any(|it| it.host.node == node);
        let may_be_first = self.scope.known_replica().is_none_or(is_first_node);
        let directories = may_be_first.then(|| self.directories(setting));
        let take = move || {
            let mut census = Census::take(&journal, &disks, || ledgers(&pids), began, is_secret)?;
            if let Some(directories) = directories {
                census.inventory =
                    Some(Inventory::take(&Mounts::read()?.points(), &directories).record());
            }
            Ok::<_, io::Error>(Arc::new(census))
        };
        let adopted = self.adopt_files(setting, instances, began);
        let counted = async {
            adopted.await??;
            spawn_blocking(take).await?
        };
        counted.map(|it| it.map_err(|it| it.to_string())).boxed_local().shared()
    }

    /// For a mover that has stopped, and may be about to end here.
    pub async fn keep_ledger(&self, copy: CopyId) -> io::Result<()> {
        let Some((setting, pid)) = self.setup.known_setting().zip(self.processes.rank_pid(copy))
        else {
            return Ok(());
        };
        let journal = self.journal(setting, &self.processes.instances(copy));
        let keep = move || {
            Ledger::of(pid)
                .map_or(Ok(()), |it| journal.departure_log().keep_ledger(copy.member.0, it))
        };
        spawn_blocking(keep).await?
    }

    /// Removes what abandoned timelines have made in this node's temporary directories. No rank may start before.
    pub async fn undo(&self, setting: &Setting) -> io::Result<()> {
        let job = self.scope.replica().await;
        if job.recoveries().is_empty() {
            return Ok(());
        }
        let journal = self.journal(setting, &Instances::default());
        let undo = move || {
            let is_undone = |timeline, since| is_undone(&job, timeline, since);
            let feeds = &job.spec().allowances.feeds;
            let is_feed = |path: &Path| feeds.iter().any(|feed| path.starts_with(feed));
            journal.suspension().check_resumption(is_feed)?;
            journal.answer_log().check_answers(is_undone, is_feed)?;
            journal.undo(job.decided().0, is_undone)
        };
        self.undone.get_or_try_init(async || spawn_blocking(undo).await?).await.map(drop)
    }

    /// While the job runs elsewhere, a rollback may yet need the records, and other nodes may share them.
    pub fn discard_journal(&self) {
        self.claim_log().discard();
        let node = self.scope.node.follower.node();
        // A rollback may take a finished job back.
        let is_over = |job: &Arc<Job>| {
            job.ending().is_some()
                && !self.scope.is_abandoned()
                && !is_released_before_deliveries(job, node)
        };
        if let Some((setting, job)) =
            self.setup.known_setting().zip(self.scope.known_replica().filter(is_over))
        {
            let journal = self.journal(setting, &Instances::default());
            // A resumption in which no rank has run leaves the earlier time standing.
            let idle_since =
                if job.is_past_resuming() { self.idle_since.get() } else { Some(UNIX_EPOCH) };
            let closing = Closing {
                kept_since: job
                    .may_be_resumed()
                    .then(|| idle_since.unwrap_or_else(SystemTime::now)),
                timeline: job.timeline().0,
                delivered: self.deliveries.confirmed_hosts(),
                elsewhere: deliveries::members_elsewhere(&job, node),
            };
            spawn_blocking(move || journal.discard(&closing));
        }
    }
}

/// Whether a leave has released the node from a finishing job, in which ranks that began there have yet to end.
fn is_released_before_deliveries(job: &Job, node: NodeId) -> bool {
    let stayers = job.map().seats();
    let is_released = stayers.iter().all(|seat| seat.node != node)
        && (job.leavers().any(|it| it.seat.node == node) || !job.hosts().contains(&node));
    let is_finishing = !job.is_doomed();
    is_released && is_finishing && stayers.iter().any(|seat| seat.host.node == node)
}

fn ledgers(pids: &[(CopyId, u32)]) -> Vec<(u32, Ledger)> {
    pids.iter().filter_map(|(copy, pid)| Some((copy.member.0, Ledger::of(*pid)?))).collect()
}

/// As for the files that home serves: any cluster's keys, and the dot files of the user's `home`.
fn is_secret(home: Option<&Path>, path: &Path, reached: &Path) -> bool {
    let first = home.and_then(|home| path.strip_prefix(home).ok()?.iter().next());
    let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let opened = || rustix::fs::open(reached, how, Mode::empty()).map(File::from);
    first.is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
        || opened().map_or(true, |file| causeway_files::is_key(&file))
}

/// Whether a rollback has passed over what a rank did in this timeline, after this attempt.
fn is_undone(job: &Job, timeline: u32, since: u32) -> bool {
    job.recoveries().iter().any(|it| it.timeline.0 > timeline && it.snapshot.attempt().0 <= since)
}
