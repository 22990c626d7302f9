//! Programs and their libraries, shipped by content hash to the nodes that lack them.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{DirEntry, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::HostId;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::Fetcher;
use crate::protocol::{BLOCK_BYTES, BlobId, BlockKey, Stat};

const BLOCKS_IN_FLIGHT: usize = 16;
const STORAGE_TIME_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// A file at home that a rank needs in order to start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cargo {
    path: OsString,
    size: u64,
    hash: [u8; 32],
}

impl Cargo {
    pub(crate) fn of(path: PathBuf) -> io::Result<(Self, File)> {
        let file = File::open(&path)?;
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(&file)?;
        Ok((Self { path: path.into(), size: hasher.count(), hash: hasher.finalize().into() }, file))
    }

    pub fn path(&self) -> &Path {
        Path::new(&self.path)
    }

    pub(crate) fn blob(&self) -> BlobId {
        BlobId(self.hash)
    }
}

/// Where a node has a [`Cargo`].
#[derive(Clone, Debug, PartialEq)]
pub enum Landed {
    /// At home's path.
    InPlace,
    /// At this path, under the same file name.
    Stored(PathBuf),
}

/// The hash of each file that was looked at, and which version of it that was.
type Hashes = HashMap<PathBuf, (Stat, [u8; 32])>;

/// A node's store of shipped files. Clones share it.
#[derive(Clone)]
pub struct Warehouse {
    directory: PathBuf,
    hashes: Arc<Mutex<Hashes>>,
}

impl Warehouse {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, hashes: Arc::default() }
    }

    /// Deletes what was stored long ago. Call it while no rank runs from the store.
    pub fn sweep(&self) {
        let is_old = |entry: &DirEntry| {
            entry
                .metadata()
                .and_then(|found| found.modified())
                .is_ok_and(|stored| stored.elapsed().is_ok_and(|age| age > STORAGE_TIME_MAX))
        };
        for entry in
            std::fs::read_dir(&self.directory).into_iter().flatten().flatten().filter(is_old)
        {
            let _ = std::fs::remove_dir_all(entry.path());
        }
    }

    /// Makes sure that this node has a file with exactly home's contents.
    pub async fn land(
        &self,
        fetcher: &Fetcher,
        console: HostId,
        cargo: &Cargo,
    ) -> io::Result<Landed> {
        if self.holds(cargo.path(), cargo).await {
            return Ok(Landed::InPlace);
        }
        let directory = self.directory.join(&blake3::Hash::from(cargo.hash).to_hex()[..32]);
        let path = directory.join(cargo.path().file_name().ok_or(io::ErrorKind::InvalidFilename)?);
        if !self.holds(&path, cargo).await {
            std::fs::create_dir_all(&directory)?;
            let mut file = tempfile::NamedTempFile::new_in(&directory)?;
            fetch(fetcher, console, cargo, file.as_file_mut()).await?;
            file.as_file().set_permissions(Permissions::from_mode(0o700))?;
            // A program cannot be started while a descriptor is open for writing it.
            file.into_temp_path().persist(&path)?;
        }
        Ok(Landed::Stored(path))
    }

    async fn holds(&self, path: &Path, cargo: &Cargo) -> bool {
        let Some(stat) = path
            .metadata()
            .ok()
            .map(|file| Stat::from(&file))
            .filter(|stat| stat.size == cargo.size)
        else {
            return false;
        };
        let mut hashes = self.hashes.lock().await;
        if hashes.get(path).is_none_or(|(known, _)| known.version() != stat.version()) {
            let owned = path.to_owned();
            let Ok(Ok((found, _))) = tokio::task::spawn_blocking(|| Cargo::of(owned)).await else {
                return false;
            };
            hashes.insert(path.to_owned(), (stat, found.hash));
        }
        hashes[path].1 == cargo.hash
    }
}

async fn fetch(
    fetcher: &Fetcher,
    console: HostId,
    cargo: &Cargo,
    file: &mut File,
) -> io::Result<()> {
    let changed = || {
        io::Error::other(format!(
            "{} has changed at home since the job began",
            cargo.path().display()
        ))
    };
    let keys =
        (0..cargo.size.div_ceil(BLOCK_BYTES)).map(|index| BlockKey { blob: cargo.blob(), index });
    let mut blocks = futures::stream::iter(keys)
        .map(|key| fetcher.fetch(console, key))
        .buffered(BLOCKS_IN_FLIGHT);
    let mut hasher = blake3::Hasher::new();
    while let Some(block) = blocks.next().await {
        let block = block.ok_or_else(changed)?;
        hasher.update(&block);
        file.write_all(&block)?;
    }
    if hasher.finalize() == cargo.hash { Ok(()) } else { Err(changed()) }
}
