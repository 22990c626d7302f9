//! The process that mounts a job's directories on this node, and its way to home.

mod fence;
mod service;

use std::cell::RefCell;
use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use causeway_fence::Fence;
use causeway_keeper::{EXTRA_DESCRIPTOR, Ending, FromKeeper, Keeper, Launch, Report, ToKeeper};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

pub use self::fence::Changes;
use crate::job::processes::{Process, Processes};
use crate::job::scope::Scope;
use crate::state::Kept;

type SyncRequest = oneshot::Sender<Result<(), String>>;

/// The node's own directories in which ranks may write: at their own paths, and each at the path before it.
pub type Writable<'a> = (&'a [&'a Path], &'a [(PathBuf, PathBuf)]);

struct Server {
    keeper: Keeper,
    fence: Arc<Fence>,
    status: watch::Sender<Status>,
    /// The state directory has lost the files that this mount shares with new ranks.
    is_stranded: bool,
}

#[derive(Default)]
struct Status {
    pid: Option<u32>,
    /// Present once the directories are mounted.
    syncs: Option<mpsc::UnboundedSender<SyncRequest>>,
    /// What the process printed.
    complaint: String,
    ended: bool,
}

fn held_fence(mount_pid: u32) -> PathBuf {
    format!("/proc/{mount_pid}/fd/{EXTRA_DESCRIPTOR}").into()
}

/// The job's mount on this node, if it needs one, and the fence that orders its writes.
pub struct Mount {
    scope: Rc<Scope>,
    processes: Rc<Processes>,
    server: RefCell<Option<Server>>,
}

impl Mount {
    pub fn new(scope: &Rc<Scope>, processes: &Rc<Processes>) -> Rc<Self> {
        Rc::new(Self {
            scope: scope.clone(),
            processes: processes.clone(),
            server: Default::default(),
        })
    }

    pub fn view_directory(&self) -> PathBuf {
        self.scope.node.state.directory().join(format!("view-{}", self.scope.id.0))
    }

    /// Mounts the directories, unless that is done, and returns the process whose namespaces hold them.
    /// Of the node's own directories, ranks there can write only in temporary ones and the `writable`.
    /// The `covered` roots are those that the node has as well.
    pub async fn ensure(
        self: &Rc<Self>,
        (roots, covered): (&[PathBuf], &[&Path]),
        writable: Writable<'_>,
        has_view: bool,
    ) -> anyhow::Result<u32> {
        if self.server.borrow().is_some() {
            // It is from the agent's last life, and may have died with the node.
            let found = self.await_mount().await;
            // Otherwise the lost directory held some of what ranks use.
            if let Ok(&pid) = found.as_ref()
                && covered.is_empty()
                && let Err(error) = self.mend_stranded(pid).await
            {
                tracing::warn!(
                    "cannot show job {} the new state directory: {error}",
                    self.scope.id
                );
            }
            if found.is_ok() || self.processes.table().values().any(|it| it.pid.is_some()) {
                return found;
            }
            self.stop();
        }
        if !self.scope.is_disowned() {
            self.start_mount((roots, covered), writable, has_view)?;
        }
        self.await_mount().await
    }

    async fn await_mount(&self) -> anyhow::Result<u32> {
        let mut status =
            self.server.borrow().as_ref().context("the job is ending")?.status.subscribe();
        let status = status
            .wait_for(|status| status.ended || status.syncs.is_some() && status.pid.is_some())
            .await?;
        let cause = || anyhow!("{}", status.complaint.trim().trim_start_matches("causeway: "));
        status.pid.filter(|_| !status.ended).ok_or_else(cause)
    }

    fn start_mount(
        self: &Rc<Self>,
        (roots, covered): (&[PathBuf], &[&Path]),
        (writable, stand_ins): Writable,
        has_view: bool,
    ) -> anyhow::Result<()> {
        let node = &self.scope.node;
        let mut arguments: Vec<OsString> = vec![
            "mount".into(),
            self.scope.id.0.to_string().into(),
            node.state.mount_socket().into(),
        ];
        let fence = Fence::create(&node.state.fence(self.scope.id))?;
        arguments.push(node.state.fence(self.scope.id).into());
        for local in [node.state.directory(), &node.library_directory] {
            arguments.extend(["--local".into(), local.into()]);
        }
        let timeline =
            self.scope.known_replica().as_ref().map(|job| job.timeline()).unwrap_or_default();
        arguments.extend(["--timeline".into(), timeline.0.to_string().into()]);
        let all = stand_ins.iter().map(|(root, _)| root.as_path()).chain(writable.iter().copied());
        arguments.extend(all.flat_map(|path| ["--writable".into(), path.into()]));
        arguments.extend(covered.iter().flat_map(|path| ["--covered".into(), path.into()]));
        if has_view {
            let _ = std::fs::remove_dir_all(self.view_directory());
            std::fs::create_dir(self.view_directory())?;
            for (index, (_, place)) in stand_ins.iter().enumerate() {
                std::os::unix::fs::symlink(place, self.view_directory().join(index.to_string()))?;
            }
            arguments.extend(["--view".into(), self.view_directory().into()]);
        }
        arguments.extend(roots.iter().map(OsString::from));
        let launch = Launch {
            program: "/proc/self/exe".into(),
            arguments,
            directory: "/".into(),
            ..Launch::default()
        };
        let socket = node.state.keeper_socket(self.scope.id, Kept::Mount);
        // The process holds the fence open, for an agent that finds the file gone.
        let held = Some(std::fs::File::open(node.state.fence(self.scope.id))?.into());
        self.adopt_mount(fence, |listener| Ok(Keeper::start(&socket, launch, held, listener)?))
    }

    pub fn recover(self: &Rc<Self>) -> anyhow::Result<()> {
        // If it is missing, one that no rank can find stands in until the keeper has named the process.
        let path = self.scope.node.state.fence(self.scope.id);
        let fence = Fence::open(&path).or_else(|_| {
            let path = path.with_extension("stand-in");
            Fence::create(&path).inspect(|_| _ = std::fs::remove_file(&path))
        })?;
        self.adopt_mount(fence, |listener| {
            Ok(Keeper::find(
                self.scope.node.state.keeper_socket(self.scope.id, Kept::Mount),
                listener,
            ))
        })
    }

    fn adopt_mount(
        self: &Rc<Self>,
        fence: Fence,
        keep: impl FnOnce(Box<dyn Fn(Report)>) -> anyhow::Result<Keeper>,
    ) -> anyhow::Result<()> {
        let status = watch::Sender::<Status>::default();
        let (job, shared) = (Rc::downgrade(self), status.clone());
        let keeper = keep(Box::new(move |report| {
            let had_ended = shared.borrow().ended;
            if let (Some(job), Some(FromKeeper::Hello { pid: Some(pid), .. })) =
                (job.upgrade(), &report)
            {
                job.find_fence(*pid);
            }
            shared.send_modify(|status| status.hear(report));
            if let Some(job) = job.upgrade().filter(|_| shared.borrow().ended && !had_ended) {
                job.lose_mount();
            }
        }))?;
        self.server.replace(Some(Server {
            keeper,
            fence: Arc::new(fence),
            status,
            is_stranded: false,
        }));
        Ok(())
    }

    /// Takes the mount's own fence, if the state directory was emptied or set back and has another.
    fn find_fence(&self, pid: u32) {
        let held = held_fence(pid);
        let identity = |path: &Path| path.metadata().map(|at| (at.dev(), at.ino())).ok();
        if identity(&held) != identity(&self.scope.node.state.fence(self.scope.id))
            && let (Ok(fence), Some(mount)) =
                (Fence::open(&held), self.server.borrow_mut().as_mut())
        {
            (mount.fence, mount.is_stranded) = (Arc::new(fence), true);
            // A restored socket would hide its twin.
            let _ = std::fs::remove_file(self.view_directory().join(causeway_files::VIEW_SOCKET));
        }
    }

    /// Has a stranded mount show the new state directory, where an empty fence makes ranks ask for the true one.
    async fn mend_stranded(&self, pid: u32) -> std::io::Result<()> {
        if self.check().is_ok() {
            return Ok(());
        }
        let (fence, directory) = (
            self.scope.node.state.fence(self.scope.id),
            self.scope.node.state.directory().to_owned(),
        );
        // A copy that was set back may still be mapped, so it is not cut short.
        let _ = std::fs::remove_file(&fence);
        std::fs::File::create_new(fence)?;
        spawn_blocking(move || causeway_files::renew_local(pid, &directory)).await??;
        self.server.borrow_mut().iter_mut().for_each(|mount| mount.is_stranded = false);
        Ok(())
    }

    /// The fence that the mount holds, once its keeper has answered. Nothing if the mount is gone.
    pub async fn open_mounts_fence(&self) -> Option<OwnedFd> {
        let mut status = self.server.borrow().as_ref()?.status.subscribe();
        let pid = status.wait_for(|status| status.ended || status.pid.is_some()).await.ok()?.pid?;
        Some(std::fs::File::options().read(true).write(true).open(held_fence(pid)).ok()?.into())
    }

    /// Fails if a new rank could not share the mount's fence, and so would not keep its writes in order.
    pub fn check(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.server.borrow().as_ref().is_none_or(|mount| !mount.is_stranded),
            "the node lost its state directory while it served the job's files, and takes no more \
             of the job's ranks until the job has left it"
        );
        Ok(())
    }

    /// Writes that ranks believe done may have died with the mount, so those ranks must not succeed.
    fn lose_mount(&self) {
        self.fence().inspect(|fence| fence.fail());
        let mut processes = self.processes.table_mut();
        processes
            .values_mut()
            .filter(|process| process.pid.is_some() || process.unknown)
            .for_each(Process::kill);
        self.scope.touch();
    }

    pub fn is_live(&self) -> bool {
        self.server.borrow().as_ref().is_some_and(|mount| !mount.status.borrow().ended)
    }

    pub fn fence(&self) -> Option<Arc<Fence>> {
        self.server.borrow().as_ref().map(|mount| mount.fence.clone())
    }

    pub fn stop(&self) {
        if let Some(mount) = self.server.take() {
            mount.keeper.send(ToKeeper::Quit);
            mount.fence.fail();
            let _ = std::fs::remove_file(self.scope.node.state.fence(self.scope.id));
            Keeper::remove_socket(&self.scope.node.state.keeper_socket(self.scope.id, Kept::Mount));
        }
    }

    /// This takes the mounts from under any rank that still runs, which would find its files absent.
    /// If the job has a fence here, it has come back to the node, and the view is a newer mount's.
    pub fn remove_view(&self) {
        if !self.scope.node.state.fence(self.scope.id).exists() {
            let _ = std::fs::remove_dir_all(self.view_directory());
        }
    }

    /// Waits until all that ranks here have written so far is home.
    pub async fn sync_files(&self) -> Result<(), String> {
        let Some(mut status) = self.server.borrow().as_ref().map(|mount| mount.status.subscribe())
        else {
            return Ok(());
        };
        let (sender, receiver) = oneshot::channel();
        let ready = status.wait_for(|status| status.ended || status.syncs.is_some()).await;
        ready.ok().and_then(|status| status.syncs.clone()).map(|syncs| syncs.send(sender));
        receiver.await.unwrap_or_else(|_| Err("the mount of the job's files has ended".into()))
    }
}

impl Status {
    fn hear(&mut self, report: Report) {
        match report {
            Some(FromKeeper::Hello { pid, .. }) => self.pid = pid,
            Some(FromKeeper::Output(chunk)) => {
                self.complaint += &String::from_utf8_lossy(&chunk.bytes)
            }
            Some(FromKeeper::Ended(Ending::NotStarted(cause))) => {
                (self.complaint, self.ended) = (cause, true)
            }
            Some(FromKeeper::Ended(_)) | None => self.ended = true,
            Some(_) => {}
        }
    }
}
