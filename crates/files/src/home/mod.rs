//! The home side: the `run` command serves the job's directories, as the user who ran it.

mod blobs;
mod session;
mod share;
mod tree;

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use causeway_mesh::Mesh;
use causeway_wire::{NodeId, Role};
use rustix::fs::{Mode, OFlags};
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

/// What all sessions share.
struct Home {
    tree: Tree,
    blobs: Blobs,
    /// A rank's `write` returns before it has happened, and the rank may never look at the error.
    on_failed_write: Box<dyn Fn(String) + Send + Sync>,
}

impl Server {
    pub fn new(
        scope: Scope,
        on_failed_write: impl Fn(String) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let home = Home {
            tree: Tree::new(scope)?,
            blobs: Blobs::new(),
            on_failed_write: Box::new(on_failed_write),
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
