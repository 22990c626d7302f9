//! The node side: a process that mounts a job's directories for the ranks of one node.

mod agent;
mod caller;
mod filesystem;
mod inodes;
mod listing;
mod locks;
mod mappings;
mod namespace;
mod opening;
mod own_disk;
mod reader;
mod replies;
mod session;
mod settling;
mod volume;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use causeway_fence::Fence;
use causeway_wire::JobId;
use fuser::{Config, SessionACL};

use crate::protocol::{MountRequest, Request};
use agent::Agent;
use filesystem::Filesystem;
use namespace::Namespace;
pub use namespace::id_maps;
use reader::Reader;
use session::Session;
use volume::Volume;

/// What a mount process is to do.
pub struct MountPlan {
    pub job: JobId,
    /// Where the agent takes [`MountRequest`]s.
    pub agent_socket: PathBuf,
    /// The page that orders the node's messages with its file calls, in a directory of the node's own.
    pub fence: PathBuf,
    /// The directories to take from home.
    pub roots: Vec<PathBuf>,
    /// Directories of this node that ranks must still see if they lie under a root.
    pub local: Vec<PathBuf>,
    /// Where else ranks may write on this node.
    pub writable: Vec<PathBuf>,
}

/// Moves this process, which must have one thread, into new user and mount namespaces, and serves
/// the job's directories there until it is killed. Ranks are started inside those namespaces.
pub fn mount(plan: MountPlan) -> io::Result<()> {
    let namespace = Namespace::enter(&plan.local, &plan.writable)?;
    let agent = Arc::new(Agent::new(plan.job, &plan.agent_socket)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let session = Session::new(Arc::new(Fence::open(&plan.fence)?));
    let spill_directory = plan.fence.parent().ok_or(io::ErrorKind::InvalidFilename)?;
    let reader = Reader::new(agent.clone());
    let mut volumes = Vec::new();
    let devices = namespace.mount(&plan.roots)?;
    for (root, device) in plan.roots.iter().zip(devices) {
        let volume = Volume::new(
            root.clone(),
            plan.local.clone(),
            spill_directory.into(),
            session.clone(),
            reader.clone(),
            runtime.handle().clone(),
        );
        let fuse = fuser::Session::from_fd(
            Filesystem(volume.clone()),
            device,
            SessionACL::Owner,
            Config::default(),
        )?;
        volumes.push((volume, fuse.notifier()));
        std::thread::spawn(|| fuse.run());
    }
    let fence = session.fence.clone();
    std::thread::spawn(move || fence.serve_refreshes(|| mappings::refresh(&volumes)));
    runtime.block_on(async {
        let control = async {
            // This looks names up in the new mounts, so the session must be running beside it.
            tokio::task::spawn_blocking(move || namespace.uncover_local(&plan.roots)).await??;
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
}

/// Tells the agent, whenever it asks, that all writes so far are home.
async fn obey(agent: &Agent, session: &Session) -> io::Result<()> {
    let (mut reader, mut writer) =
        causeway_mesh::messages(agent.connect(MountRequest::Ready).await);
    loop {
        let () = reader.expect().await?;
        let flushed = session.ask(Request::FlushAll).await;
        let explain =
            |number| format!("a write failed at home: {}", io::Error::from_raw_os_error(number));
        writer.send(&flushed.map(drop).map_err(explain)).await?;
    }
}
