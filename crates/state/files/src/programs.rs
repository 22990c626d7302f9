//! Programs and their libraries, shipped by content hash to the nodes that lack them.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_program_store::{Content, Store};
use causeway_wire::HostId;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::Fetcher;
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey};

const BLOCKS_IN_FLIGHT: usize = 16;

/// A file at home that a rank runs or loads.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CodeFile {
    path: OsString,
    /// The file's name, in a directory that is given with no link and no `..`.
    plain_path: OsString,
    /// With no link at all.
    real_path: OsString,
    content: Content,
    /// It lies in a served directory, which hides a node's own file at that path.
    is_covered: bool,
}

impl CodeFile {
    pub(crate) fn describe(path: &Path, real: PathBuf, file: &File) -> io::Result<Self> {
        let (directory, name) =
            path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidFilename)?;
        let plain_path = directory.canonicalize()?.join(name).into();
        Ok(Self {
            path: path.into(),
            plain_path,
            real_path: real.into(),
            content: Content::of(file)?,
            is_covered: false,
        })
    }

    pub(crate) fn covered(self) -> Self {
        Self { is_covered: true, ..self }
    }

    pub(crate) fn content(&self) -> Content {
        self.content
    }

    pub fn path(&self) -> &Path {
        Path::new(&self.path)
    }

    pub fn real_path(&self) -> &Path {
        Path::new(&self.real_path)
    }

    pub(crate) fn blob(&self) -> BlobId {
        BlobId(self.content.hash)
    }
}

/// Where a node has a [`CodeFile`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CodeLocation {
    /// At home's path.
    InPlace,
    /// At this path, under the same file name.
    Stored(OsString),
}

/// Fills a node's store with what a job's ranks need. Clones share it.
#[derive(Clone)]
pub struct CodeFetcher(Arc<Store>);

impl CodeFetcher {
    pub fn new(store: Arc<Store>) -> Self {
        Self(store)
    }

    /// Makes sure that this node has a file with exactly home's contents.
    pub async fn fetch_code(
        &self,
        fetcher: &Fetcher,
        console: HostId,
        code_file: &CodeFile,
    ) -> io::Result<CodeLocation> {
        let (store, sought) = (self.0.clone(), code_file.clone());
        let place = store
            .place(code_file.plain_path.as_ref(), code_file.content)
            .ok_or(io::ErrorKind::InvalidFilename)?;
        let stored = place.clone();
        let look = move || {
            let own = sought.path().metadata().ok().filter(|own| own.len() == sought.content.size);
            let own = own.filter(|_| !sought.is_covered);
            if own.and_then(|own| store.content(sought.path(), &own).ok()) == Some(sought.content) {
                return Some(CodeLocation::InPlace);
            }
            store.holds(&stored, sought.content).then_some(CodeLocation::Stored(stored.into()))
        };
        if let Some(landed) = tokio::task::spawn_blocking(look).await? {
            return Ok(landed);
        }
        let mut file = self.0.incoming()?;
        let keys = (0..code_file.content.size.div_ceil(BLOCK_BYTES))
            .map(|index| BlockKey { blob: code_file.blob(), index });
        let mut blocks = futures::stream::iter(keys)
            .map(|key| fetcher.fetch(console, key))
            .buffered(BLOCKS_IN_FLIGHT);
        while let Some(block) = blocks.next().await {
            file.write_all(
                &block.ok_or_else(|| {
                    io::Error::other("it has changed at home since the job began")
                })?,
            )?;
        }
        let (store, CodeFile { plain_path, content, .. }) = (self.0.clone(), code_file.clone());
        tokio::task::spawn_blocking(move || store.keep(file, plain_path.as_ref(), content))
            .await??;
        Ok(CodeLocation::Stored(place.into()))
    }
}
