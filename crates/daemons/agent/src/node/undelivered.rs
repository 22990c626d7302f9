//! The directories in which this node keeps temporary files that could not go back to their first node.
//!
//! Each has a link under `undelivered` in the state directory. No command stops the machine while one holds files.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use causeway_temporary::holds_data;
use tokio::task::spawn_blocking;

pub struct Undelivered {
    links: PathBuf,
    /// What the links say, or would if the disk had had room for them.
    places: RefCell<BTreeSet<PathBuf>>,
}

impl Undelivered {
    pub fn open(state: &Path) -> Self {
        let (links, mut places) = (state.join("undelivered"), BTreeSet::new());
        for link in links.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()) {
            match link.try_exists() {
                Ok(false) => _ = fs::remove_file(link),
                _ => places.extend(link.read_link()),
            }
        }
        Self { links, places: places.into() }
    }

    pub fn add(&self, place: PathBuf) {
        if self.places.borrow_mut().insert(place.clone())
            && let Err(error) = self.link(&place)
        {
            tracing::warn!("cannot note {place:?} in {:?}: {error}", self.links);
        }
    }

    fn link(&self, place: &Path) -> io::Result<()> {
        fs::create_dir_all(&self.links)?;
        symlink(place, self.links.join(format!("{:016x}", rand::random::<u64>())))
    }

    /// Those that still hold files.
    pub async fn list(&self) -> io::Result<Vec<String>> {
        let places = self.places.borrow().clone();
        let filled = places.into_iter().filter(|place| holds_data(place));
        Ok(spawn_blocking(|| filled.map(|place| place.display().to_string()).collect()).await?)
    }
}
