//! The node side: a process that mounts a job's directories for the ranks of one node.

mod agent;
mod caller;
mod filesystem;
mod inodes;
mod listing;
mod locks;
mod namespace;
mod opening;
mod own_disk;
mod reader;
mod replies;
mod session;
mod volume;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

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
    let session = Session::new();
    let reader = Reader::new(agent.clone());
    let mut volumes = Vec::new();
    let devices = namespace.mount(&plan.roots)?;
    for (root, device) in plan.roots.iter().zip(devices) {
        let volume = Volume::new(
            root.clone(),
            plan.local.clone(),
            session.clone(),
            reader.clone(),
            runtime.handle().clone(),
        );
        volumes.push(volume.clone());
        let fuse = fuser::Session::from_fd(
            Filesystem(volume),
            device,
            SessionACL::Owner,
            Config::default(),
        )?;
        std::thread::spawn(|| fuse.run());
    }
    runtime.block_on(async {
        let control = async {
            // This looks names up in the new mounts, so the session must be running beside it.
            tokio::task::spawn_blocking(move || namespace.uncover_local(&plan.roots)).await??;
            loop {
                let _ = obey(&agent, &session, &volumes).await;
            }
        };
        tokio::select! {
            result = control => result,
            never = session.run(&agent) => never,
        }
    })
}

/// Tells the agent, whenever it asks, that all writes so far are home.
async fn obey(agent: &Agent, session: &Session, volumes: &[Arc<Volume>]) -> io::Result<()> {
    let (mut reader, mut writer) =
        causeway_mesh::messages(agent.connect(MountRequest::Ready).await);
    loop {
        let () = reader.expect().await?;
        let flushed = session.ask(Request::FlushAll).await;
        let failure = volumes.iter().find_map(|volume| volume.failed_write()).or_else(|| {
            Some(format!(
                "a write failed at home: {}",
                io::Error::from_raw_os_error(flushed.err()?)
            ))
        });
        writer.send(&failure.map_or(Ok(()), Err)).await?;
    }
}
