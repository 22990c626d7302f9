//! The node side: a process that mounts a job's directories for the ranks of one node.

mod agent;
mod attributes;
mod by_number;
pub(crate) mod caller;
mod describing;
mod entries;
mod extents;
mod filesystem;
mod following;
mod forwarded;
mod front;
mod holds;
mod inode_cache;
mod inodes;
mod knowledge;
mod leases;
mod links;
mod listing;
mod locks;
mod lookup;
mod mappings;
mod names;
mod namespace;
mod naming;
mod numbers;
mod opening;
mod own_disk;
mod reader;
mod reading;
mod renewal;
mod replies;
mod rooms;
mod rounds;
mod seen;
mod self_calls;
mod session;
mod settling;
mod special;
mod stranded;
mod unlocked;
mod view;
mod volume;
mod waits;
mod writing;

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_fence::Fence;
use causeway_wire::{JobId, Timeline};
use fuser::{Config, SessionACL};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::oneshot;

use crate::listener::Listener;
use crate::protocol::{MountRequest, Request};
use agent::Agent;
use filesystem::Filesystem;
use front::Front;
use namespace::Namespace;
pub use namespace::{id_maps, lies_in_view};
use reader::Reader;
pub use renewal::renew_local;
use session::Session;
use stranded::LastRequests;
use view::{OwnRoot, View, ViewFilesystem};
use volume::{NodeDirectories, Volume};

/// What a mount process is to do.
#[derive(clap::Args)]
pub struct MountPlan {
    #[arg(value_parser = |text: &str| text.parse().map(JobId))]
    pub job: JobId,
    #[arg(long, value_parser = |text: &str| text.parse().map(Timeline))]
    pub timeline: Timeline,
    /// Where the agent takes [`MountRequest`]s.
    pub agent_socket: PathBuf,
    /// The page that orders the node's messages with its file calls, in a directory of the node's own.
    pub fence: PathBuf,
    /// The directories to take from home.
    pub roots: Vec<PathBuf>,
    /// The roots that the node has as well, and mounts only since its agent is another user.
    #[arg(long)]
    pub covered: Vec<PathBuf>,
    /// Directories of this node that ranks must still see if they lie under a root.
    #[arg(long)]
    pub local: Vec<PathBuf>,
    /// Where else ranks may write on this node.
    #[arg(long)]
    pub writable: Vec<PathBuf>,
    /// If given, all other paths are seen as at home. This directory is the view's to fill: with a
    /// socket named [`VIEW_SOCKET`], and with the `writable` directories that the node lacks.
    #[arg(long)]
    pub view: Option<PathBuf>,
}

impl MountPlan {
    /// Where ranks find the node's own directory that a root covers.
    fn uncovered(&self, root: &Path) -> PathBuf {
        self.fence
            .with_file_name(UNCOVERED)
            .join(self.covered.iter().take_while(|it| *it != root).count().to_string())
    }
}

/// In the directory of the fence. What lies in it is the user's, and not the agent's.
pub const UNCOVERED: &str = "uncovered";

/// Takes a list of paths on each connection, and answers with what the view shows at each.
pub const VIEW_SOCKET: &str = "socket";

/// Moves this process, which must have one thread, into new user and mount namespaces, and serves
/// the job's directories there until it is killed. Ranks are started inside those namespaces.
pub fn mount(plan: MountPlan) -> io::Result<()> {
    let mut namespace = Namespace::enter(&plan)?;
    let agent = Arc::new(Agent::new(plan.job, &plan.agent_socket)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let session = Session::new(Arc::new(Fence::open(&plan.fence)?), plan.timeline, agent.clone());
    let spill_directory = plan.fence.parent().ok_or(io::ErrorKind::InvalidFilename)?;
    let reader = Reader::new(agent.clone());
    let (self_calls, runner) = self_calls::channel();
    let new_volume = |index, root: &Path| {
        let beneath = plan.covered.iter().any(|it| it == root).then(|| plan.uncovered(root));
        let (directories, runtime) = (
            NodeDirectories { local: plan.local.clone(), beneath, spill: spill_directory.into() },
            runtime.handle().clone(),
        );
        Volume::new(
            root.into(),
            directories,
            session.clone(),
            reader.clone(),
            runtime,
            (self_calls.clone(), index),
        )
    };
    let watch = |device| {
        let (requests, agent) = (Arc::<LastRequests>::default(), agent.clone());
        runtime.spawn(requests.clone().release(move || agent.process(), device));
        requests
    };
    let mut volumes = Vec::new();
    for root in &plan.roots {
        let (volume, device) = (new_volume(volumes.len(), root), namespace.add_root(root)?);
        let (filesystem, requests) =
            (Filesystem(volume.clone()), watch(namespace.copy_device(&device)?));
        serve(Front { filesystem, requests, volume: volume.clone() }, device)?;
        volumes.push(volume);
    }
    if let Some(directory) = &plan.view {
        let (own, targets) = (
            OwnRoot::new(std::fs::File::open("/")?.into()),
            new_volume(volumes.len(), "/".as_ref()),
        );
        let (device, mount_points) = namespace.add_view()?;
        let requests = watch(namespace.copy_device(&device)?);
        let view = View::new(session.clone(), agent.clone(), own, mount_points);
        let filesystem = ViewFilesystem::new(view.clone(), Filesystem(targets.clone()));
        serve(Front { filesystem, requests, volume: targets.clone() }, device)?;
        volumes.push(targets);
        let _inside = runtime.enter();
        runtime.spawn(view.advise(Listener::bind(&directory.join(VIEW_SOCKET))?));
    }
    volumes.iter().for_each(|volume| drop(runtime.spawn(rooms::watch_rooms(volume.cache.clone()))));
    let fence = session.fence.clone();
    std::thread::spawn(move || {
        fence.serve_refreshes(|| {
            volumes.iter().for_each(|volume| volume.mappings.refresh_mappings())
        })
    });
    let (begin, begun) = oneshot::channel();
    let (arranged, is_arranged) = oneshot::channel();
    let server = std::thread::spawn(move || {
        let _ = begun.blocking_recv();
        runtime.block_on(async {
            let control = async {
                is_arranged.await.map_err(io::Error::other)?;
                loop {
                    let _ = obey(&agent, &session).await;
                }
            };
            tokio::select! {
                result = control => result,
                never = session.run(&agent) => never,
                never = settling::run(&session) => never,
            }
        })
    });
    std::thread::spawn(move || {
        self_calls.end(
            server
                .join()
                .unwrap_or_else(|_| Err(io::Error::other("the mount's server has crashed"))),
        )
    });
    namespace.part_from_servers()?;
    let _ = begin.send(());
    let by_number: Vec<_> =
        namespace.file_systems().map(self_calls::open_by_number).collect::<io::Result<_>>()?;
    namespace.arrange()?;
    // Until the kernel has asked about a root, it takes root for its owner. For any other user that id is
    // unmapped, and the kernel then refuses every new name there.
    plan.roots.iter().for_each(|root| drop(root.metadata()));
    let _ = arranged.send(());
    runner.run(&by_number)
}

fn serve(front: Front<impl fuser::Filesystem>, device: OwnedFd) -> io::Result<()> {
    let fuse = fuser::Session::from_fd(front, device, SessionACL::Owner, Config::default())?;
    std::thread::spawn(|| fuse.run());
    Ok(())
}

/// Tells the agent, whenever it asks, that all writes so far are home.
async fn obey(agent: &Agent, session: &Session) -> io::Result<()> {
    let (mut reader, mut writer) =
        causeway_mesh::messages(agent.connect(MountRequest::Ready).await);
    let explain =
        |number| format!("a write failed at home: {}", io::Error::from_raw_os_error(number));
    let mut flushes = FuturesOrdered::new();
    loop {
        tokio::select! {
            request = reader.expect() => {
                let () = request?;
                session.forget_seen();
                flushes.push_back(session.ask(Request::FlushAll));
            }
            Some(flushed) = flushes.next() => writer.send(&flushed.map(drop).map_err(explain)).await?,
        }
    }
}
