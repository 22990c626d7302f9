//! What a source and a target say to each other.
//!
//! | Phase | Source | Target |
//! |---|---|---|
//! | stage | [`Opening`] | [`Wanted`] |
//! | | each wanted file, as a transfer | [`Outcome`], if any was wanted |
//! | prepare | [`Opening`], the agent's note, the image as a transfer | [`Outcome`], early if it fails |
//!
//! So a rank stands still for one round trip beyond the time that its bytes take.

use std::io;

use causeway_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::manifest::Manifest;
use crate::{Passage, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Stage,
    Prepare,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Opening {
    pub phase: Phase,
    pub passage: Passage,
    pub manifest: Manifest,
}

/// The positions, in the manifest, of the mapped files that the target lacks.
pub type Wanted = Result<Vec<usize>, Refusal>;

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
