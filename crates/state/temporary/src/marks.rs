//! Marks in the store for the few names that a rank must ask about although it has written the file itself.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Journal;
use crate::counted::PathHash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// Ranks on several nodes write or read a file of this name, each in a copy of its own.
    Twinned,
    /// Several of those twins have been open for writing at once, so none need hold what one file would.
    Overlapped,
    /// The file has come with an image, which does not say whether it is twinned.
    Arrived,
    /// Ranks on several nodes may lock their copies.
    Locked,
}

fn place(store: &Path, mark: Mark, path: &Path) -> PathBuf {
    store.join(format!("{mark:?}-{:016x}", PathHash::of(path).0))
}

impl Journal {
    pub(crate) fn set_mark(&self, mark: Mark, path: &Path) -> io::Result<()> {
        File::create(place(&self.make_store(path)?, mark, path)).map(drop)
    }

    pub(crate) fn mark_twinned(&self, path: &Path, is_overlapped: bool) -> io::Result<()> {
        if is_overlapped {
            self.set_mark(Mark::Overlapped, path)?;
        }
        self.set_mark(Mark::Twinned, path)
    }

    pub(crate) fn has_mark(&self, mark: Mark, path: &Path) -> bool {
        self.store_of(path).is_some_and(|store| place(&store, mark, path).exists())
    }

    pub(crate) fn clear_mark(&self, mark: Mark, path: &Path) {
        let _ = self.store_of(path).map(|store| fs::remove_file(place(&store, mark, path)));
    }
}
