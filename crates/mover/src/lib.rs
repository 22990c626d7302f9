//! Carries a rank from one agent to another: checks while it runs, then its image while it is stopped.
#![allow(unused_variables)]

mod environment;
mod host;

use std::io;
use std::path::Path;

pub use causeway_snapshot::{Cpu, Survey};
use causeway_wire::AttemptId;
pub use environment::launch_environment;
pub use host::{Passage, Restorer, Source, Target};
use tokio::io::{AsyncRead, AsyncWrite};

/// The name of the mesh service that [`Mover::serve`] answers.
pub const SERVICE: &str = "move";

/// Why a rank does not move, as a clause for the user. The caller adds the rank and the nodes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{0}")]
pub struct Refusal(pub String);

/// How far one rank's image has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Bytes of the rank's memory.
    pub image_bytes: u64,
    /// What they became on the stream.
    pub sent_bytes: u64,
}

/// What one incoming stream came to.
#[derive(Debug)]
pub enum Served {
    /// A stage request was answered. The source reports the outcome.
    Checked,
    /// The new copy is whole, and waits to be released or killed.
    Arrived(Passage),
    /// The image did not arrive. A restorer that was started exits by itself.
    Failed(Passage, Refusal),
}

/// One node's mover. Clones share it. Dropping any of its futures cancels that work safely.
#[derive(Clone)]
pub struct Mover {}

impl Mover {
    /// Installs the restorer under the agent's state directory.
    pub fn new(state: &Path) -> io::Result<Self> {
        Ok(Self {})
    }

    /// The features that this node offers.
    pub fn cpu(&self) -> Cpu {
        Cpu::detect()
    }

    /// Surveys a running rank, and has the target at the other end of `stream` check it. Returns
    /// the bytes that its image would hold.
    pub async fn stage(
        &self,
        passage: Passage,
        source: &impl Source,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<u64, Refusal> {
        Err(Refusal("moves are not built yet".into()))
    }

    /// Stops the rank and copies it over a new stream. On success both copies wait, stopped.
    /// After a failure the rank may be stopped or running: [`release`] it once the attempt is aborted.
    pub async fn prepare(
        &self,
        passage: Passage,
        source: &impl Source,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        progress: impl FnMut(Progress),
    ) -> Result<Progress, Refusal> {
        Err(Refusal("moves are not built yet".into()))
    }

    /// Answers one stream that a source opened, for either phase.
    pub async fn serve(
        &self,
        target: &impl Target,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<Served> {
        Ok(Served::Checked)
    }
}

/// Lets the copy that a keeper started as `pid` run, if it waits for the verdict on `attempt`.
/// It is harmless at any other time, so repeat it until the rank says hello. The other copy is
/// ended with SIGKILL.
pub fn release(pid: u32, attempt: AttemptId) -> io::Result<()> {
    Ok(())
}
