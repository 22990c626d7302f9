//! What an agent leaves for its next life, whose ranks then work on even if the domain has no relay.
//!
//! It may lag or be missing: the follower takes the jobs only if its bookmark marks just those.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use causeway_membership::Jobs;
use causeway_mesh::{AddressBook, Mesh};
use causeway_wire::{codec, stored};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

/// It is written at most this often.
const INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default, Serialize, Deserialize)]
pub struct Memory {
    pub jobs: Jobs,
    pub addresses: AddressBook,
}

impl Memory {
    pub fn load(path: &Path) -> Option<Self> {
        let (format, memory): (u32, Self) = codec::decode(&fs::read(path).ok()?).ok()?;
        (format == stored::FORMAT).then_some(memory)
    }

    /// It is never synced, since no rank outlives a loss of power.
    fn store(&self, path: &Path) -> io::Result<()> {
        let draft = path.with_extension("new");
        fs::write(&draft, codec::encode(&(stored::FORMAT, self)))?;
        fs::rename(draft, path)
    }

    /// Keeps the file up to date. A disk that is slow or full holds nothing else up.
    pub async fn keep(path: PathBuf, mesh: Mesh, mut jobs: watch::Receiver<Option<Jobs>>) {
        let mut written = None;
        loop {
            let now = jobs.borrow_and_update().clone();
            let is_idle = now.as_ref().is_none_or(Jobs::is_empty);
            if let Some(jobs) = now {
                let hosts = jobs.values().flat_map(|job| job.hosts()).map(|node| node.0);
                let addresses = mesh.address_book(hosts);
                let versions = Vec::from_iter(jobs.values().map(|job| (job.id(), job.version())));
                let version = Some((versions, addresses.clone()));
                if version != written {
                    let (memory, path) = (Self { jobs, addresses }, path.clone());
                    if let Ok(Ok(())) = spawn_blocking(move || memory.store(&path)).await {
                        written = version;
                    }
                }
            }
            tokio::time::sleep(INTERVAL).await;
            if is_idle && jobs.changed().await.is_err() {
                return;
            }
        }
    }
}
