//! The job's temporary directories on this node: counting what they hold, and taking them back.

use std::cell::RefCell;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_membership::{CopyId, Job};
use causeway_mover::children;
use causeway_temporary::{Census, Directories, Journal, Ledger};
use causeway_wire::{AttemptId, MemberId};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::job::LocalJob;
use crate::job::setting::Setting;

/// Besides those that the job names.
const COMMON: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];

type Counting = Shared<LocalBoxFuture<'static, Result<Arc<Census>, String>>>;

#[derive(Default)]
pub struct Temporary {
    /// One serves all the ranks that an attempt copies.
    census: RefCell<Option<(AttemptId, Counting)>>,
    /// Set once nothing is left here of the job's earlier timelines.
    undone: OnceCell<()>,
}

impl LocalJob {
    pub fn temporary_directories(&self, setting: &Setting) -> Directories {
        let real =
            |path: &Path| OsString::from(path.canonicalize().unwrap_or_else(|_| path.into()));
        let common = Vec::from(COMMON.map(|path| real(path.as_ref())));
        let mut named: Vec<_> =
            setting.context.scratch.iter().map(|it| real(it.as_ref())).collect();
        named.retain(|path| !common.contains(path));
        named.sort();
        named.dedup();
        let shares = setting.context.shares.iter().map(|share| share.path());
        let own = [self.node.state.directory(), &self.node.library_directory];
        let processes = self.processes.borrow();
        let libraries = processes.values().filter_map(|it| it.tag().library.as_ref());
        let lasting = shares
            .chain(own)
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
        Directories { common, named, lasting, store: setting.context.places.store.clone() }
    }

    /// The process of each running copy.
    fn rank_pids(&self) -> Vec<(CopyId, u32)> {
        let processes = self.processes.borrow();
        let running = processes.iter().filter(|(_, process)| !process.has_ended());
        let pids = running.filter_map(|(&copy, process)| {
            let started = process.pid?;
            // A restorer's last child is the rank.
            let restored = process.tag().restored.then(|| children(started).pop());
            Some((copy, restored.flatten().unwrap_or(started)))
        });
        pids.collect()
    }

    /// Tells a rank that is about to be copied what else its temporary directories hold.
    pub async fn count_temporary_files(
        &self,
        copy: CopyId,
        attempt: AttemptId,
        companions: Vec<MemberId>,
    ) -> io::Result<()> {
        let pids = self.rank_pids();
        let own = pids.iter().find(|(other, _)| *other == copy);
        let (Some(setting), Some(&(_, pid))) = (self.setting.get(), own) else { return Ok(()) };
        let directories = self.temporary_directories(setting);
        let take = move || {
            let ledgers =
                pids.iter().filter_map(|(copy, pid)| Some((copy.member.0, Ledger::of(*pid)?)));
            let root = PathBuf::from(format!("/proc/{pid}/root"));
            Census::take(&directories, ledgers.collect(), &root).map(Arc::new)
        };
        let start = async { spawn_blocking(take).await? }.map(|it| it.map_err(|it| it.to_string()));
        self.temporary.census.borrow_mut().take_if(|(counted_for, _)| *counted_for != attempt);
        let begin = || (attempt, start.boxed_local().shared());
        let counting = self.temporary.census.borrow_mut().get_or_insert_with(begin).1.clone();
        let census = counting.await.map_err(io::Error::other)?;
        let has_moved = self.processes.borrow().get(&copy).is_some_and(|it| it.tag().restored);
        let comes_along = move |member| companions.contains(&MemberId(member));
        // A rank that has closed its ledger says so itself.
        let enter = move || match Ledger::of(pid) {
            Some(ledger) => census.enter((copy.member.0, ledger), has_moved, comes_along),
            None => Ok(()),
        };
        spawn_blocking(enter).await?
    }

    /// For a mover that has stopped, and may be about to end here.
    pub async fn keep_ledger(&self, copy: CopyId) -> io::Result<()> {
        let own = self.rank_pids().into_iter().find(|(other, _)| *other == copy);
        let (Some(setting), Some((_, pid))) = (self.setting.get(), own) else { return Ok(()) };
        let journal = Journal::new(self.temporary_directories(setting));
        let keep =
            move || Ledger::of(pid).map_or(Ok(()), |it| journal.keep_ledger(copy.member.0, it));
        spawn_blocking(keep).await?
    }

    /// Removes what abandoned timelines have made in this node's temporary directories. No rank may start before.
    pub async fn undo_temporary_files(&self, setting: &Setting) -> io::Result<()> {
        let job = self.replica().await;
        if job.recoveries().is_empty() {
            return Ok(());
        }
        let journal = Journal::new(self.temporary_directories(setting));
        let undo = move || journal.undo(|timeline, since| is_undone(&job, timeline, since));
        self.temporary.undone.get_or_try_init(async || spawn_blocking(undo).await?).await.map(drop)
    }

    /// While the job runs elsewhere, a rollback may yet need the records, and other nodes may share them.
    pub fn discard_temporary_journal(&self) {
        let is_over = self.replica.borrow().as_ref().is_some_and(|job| job.ending().is_some());
        if let Some(setting) = self.setting.get().filter(|_| is_over) {
            let journal = Journal::new(self.temporary_directories(setting));
            spawn_blocking(move || journal.discard());
        }
    }
}

/// Whether a rollback has passed over what a rank did in this timeline, after this attempt.
fn is_undone(job: &Job, timeline: u32, since: u32) -> bool {
    job.recoveries().iter().any(|it| it.timeline.0 > timeline && it.snapshot.attempt().0 <= since)
}
