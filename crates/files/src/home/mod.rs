//! The home side: the `run` command serves the job's directories, as the user who ran it.

mod blobs;
mod calls;
mod locks;
mod open_file;
mod session;
mod share;
mod tree;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use causeway_mesh::Mesh;
use causeway_wire::{NodeId, Role};
use rustix::fs::{Access, Mode, OFlags};
pub use share::{Marker, Share};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::blocks::{self, BLOCK_SERVICE};
use crate::programs::Cargo;
use crate::protocol::Call;
use blobs::Blobs;
use session::Session;
pub use tree::Scope;
use tree::Tree;

type Sessions = HashMap<(NodeId, u64), Arc<Mutex<Session>>>;

/// Serves one job's directories and programs. Clones share it.
#[derive(Clone)]
pub struct Server {
    home: Arc<Home>,
    sessions: Arc<Mutex<Sessions>>,
}

/// What the user must be told.
pub enum Trouble {
    /// A rank's `write` returns before it has happened, and the rank may never look at the error.
    FailedWrite(String),
    Warning(String),
}

/// What all sessions share.
struct Home {
    tree: Tree,
    blobs: Blobs,
    report: Box<dyn Fn(Trouble) + Send + Sync>,
    /// The error of each file that lacks a write, by its number.
    damaged: Mutex<HashMap<u64, i32>>,
    reported_links: Mutex<HashSet<PathBuf>>,
}

impl Home {
    /// Warns, once, of a link to a directory that ranks could fill on their own nodes' disks.
    fn examine_link(&self, link: PathBuf) {
        let Ok(target) = link.canonicalize() else { return };
        if target.is_dir()
            && !self.tree.roots().any(|root| target.starts_with(root))
            && rustix::fs::access(&target, Access::WRITE_OK).is_ok()
            && self.reported_links.lock().unwrap().insert(link.clone())
        {
            let (link, target) = (link.display(), target.display());
            (self.report)(Trouble::Warning(format!(
                "warning: the link {link} leads out of the job's directories, so a remote rank finds its \
                 own node's {target} there, and what it writes stays on that node; \
                 to serve home's, run with --files {target}"
            )));
        }
    }
}

impl Server {
    pub fn new(scope: Scope, report: impl Fn(Trouble) + Send + Sync + 'static) -> io::Result<Self> {
        let home = Home {
            tree: Tree::new(scope)?,
            blobs: Blobs::new(),
            report: Box::new(report),
            damaged: Mutex::default(),
            reported_links: Mutex::default(),
        };
        Ok(Self { home: Arc::new(home), sessions: Arc::default() })
    }

    /// The directories served, none inside another.
    pub fn roots(&self) -> impl Iterator<Item = &PathBuf> {
        self.home.tree.roots()
    }

    /// Whether nodes can reach this canonical path.
    pub fn serves(&self, path: &Path) -> bool {
        self.home.tree.open(path.as_os_str(), OFlags::PATH, Mode::empty()).is_ok()
    }

    /// Lets nodes fetch a program or library by its hash.
    pub fn ship(&self, path: PathBuf) -> io::Result<Cargo> {
        let (cargo, file) = Cargo::of(path)?;
        self.home.blobs.pin(cargo.blob(), file)?;
        Ok(cargo)
    }

    /// Answers the relays' requests for blocks.
    pub async fn serve_blocks(self, mesh: Mesh) {
        let mut listener = mesh.listen(BLOCK_SERVICE);
        loop {
            let stream = listener.accept().await;
            if stream.peer().role() != Role::Relay {
                stream.abort();
                continue;
            }
            let home = self.home.clone();
            tokio::spawn(blocks::answer(stream, |_, key| async move {
                tokio::task::spawn_blocking(move || home.blobs.read(key)).await.ok()?
            }));
        }
    }

    /// Answers the calls on one connection from a mount on `node`, while `admitted` allows.
    pub async fn serve_session(
        &self,
        node: NodeId,
        stream: impl AsyncRead + AsyncWrite,
        admitted: impl Fn() -> bool,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = causeway_mesh::messages(stream);
        let id: u64 = reader.expect().await?;
        let mut reader = reader.cast::<Call>();
        let session = self.sessions.lock().unwrap().entry((node, id)).or_default().clone();
        while let Some(call) = reader.receive().await?
            && admitted()
        {
            let (session, home) = (session.clone(), self.home.clone());
            let reply =
                tokio::task::spawn_blocking(move || session.lock().unwrap().answer(&home, call))
                    .await?;
            if let Some(reply) = reply {
                writer.send(&reply).await?;
            }
        }
        Ok(())
    }

    /// Closes the files of the nodes that have left the job.
    pub fn retain_nodes(&self, keep: impl Fn(NodeId) -> bool) {
        self.sessions.lock().unwrap().retain(|&(node, _), _| keep(node));
    }
}
