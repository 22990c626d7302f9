//! What a source and a target say to each other.
//!
//! | Phase | Source | Target |
//! |---|---|---|
//! | stage | [`Opening`], an offer of the rank's pages | [`Wanted`] |
//! | | if anything was wanted: each file, then the pages, as transfers | [`Held`] |
//! | prepare | [`Opening`], [`Stopped`], the image as a transfer, the agent's note | [`Outcome`], early if it fails |
//!
//! So a rank stands still for one round trip beyond the time that its bytes take.

use std::io;

use causeway_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::copy_group::Standstill;
use crate::manifest::Manifest;
use crate::{ImageKey, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Stage,
    Prepare,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Opening {
    pub phase: Phase,
    pub image_key: ImageKey,
    pub manifest: Manifest,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Wishes {
    /// Positions among the manifest's mapped files.
    pub files: Vec<usize>,
    /// Positions among the keys, if this rank takes part in sharing pages.
    pub pages: Option<Vec<usize>>,
}

impl Wishes {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.pages.is_none()
    }
}

pub type Wanted = Result<Wishes, Refusal>;

/// The positions, among the keys, of the pages that the target now holds.
pub type Held = Result<Vec<usize>, Refusal>;

#[derive(Serialize, Deserialize)]
pub struct Stopped {
    /// Present if the rank has opened or mapped more between its last survey and its stop.
    pub manifest: Option<Manifest>,
    pub standstill: Option<Standstill>,
}

pub type Outcome = Result<(), Refusal>;

pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    stream.write_all(&codec::frame(message)).await?;
    stream.flush().await
}

pub async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut prefix = [0; codec::LENGTH_BYTES];
    stream.read_exact(&mut prefix).await?;
    let mut body = vec![0; codec::length(prefix)?];
    stream.read_exact(&mut body).await?;
    codec::decode(&body)
}
