//! Keeps the shared locks of a snapshot's ranks on lock files from lapsing in a rollback.
//!
//! A lock on a file with data guards that file, whose changes the rule on inputs finds. One on an empty file or a
//! directory guards files that the rank may not have read yet.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_watch::Found;

use crate::base::disk::{self, explain};
use crate::base::locks::LockKind;
use crate::base::locks::probe::has_lock;
use crate::base::store::interval::Interval;
use crate::base::store::keeping::unlinked_since;
use crate::validating::past::Past;

/// The console's own shared locks. Drop it once the restored ranks have theirs.
#[derive(Default)]
pub struct Bridge {
    files: Vec<File>,
    /// The lock files that nobody had locked when the console came.
    pub(crate) lapsed: Vec<PathBuf>,
}

fn refusal(name: &Path, deed: &str) -> io::Error {
    io::Error::other(format!(
        "a rank's shared lock on {} has lapsed, and another process {deed}; \
         if the result may depend on that, give the lock's file to --feed",
        name.display()
    ))
}

impl Bridge {
    pub(crate) fn over(names: impl IntoIterator<Item = PathBuf>) -> io::Result<Self> {
        let mut bridge = Self::default();
        for name in names {
            // No process can lock a file that has lost its name.
            let Ok(found) = Found::named(name.clone()) else { continue };
            let is_held = has_lock(&found, &LockKind { records: None, is_exclusive: false });
            let file = File::open(&name).map_err(explain("open", &name))?;
            file.try_lock_shared().map_err(|_| refusal(&name, "has taken it"))?;
            bridge.files.push(file);
            bridge.lapsed.extend((!is_held).then_some(name));
        }
        Ok(bridge)
    }

    /// Fails if another process has changed a file near a lapsed lock since this interval began.
    pub(crate) fn check(
        &self,
        interval: &Interval,
        pasts: &[&Past],
        is_fed: impl Fn(&Path) -> bool,
    ) -> io::Result<()> {
        let changed = pasts
            .iter()
            .flat_map(|past| past.files.keys().chain(past.kept.keys()))
            .map(|id| id.inode);
        let logs = ["/proc/self/fd/1", "/proc/self/fd/2"].into_iter().flat_map(std::fs::metadata);
        let own: HashSet<_> = changed.chain(logs.map(|log| log.ino())).collect();
        let (stamp, unlinked) = (interval.stamp()?, unlinked_since(interval));
        let is_others_work = |path: &&PathBuf| {
            let Ok(file) = path.symlink_metadata() else { return false };
            let (seconds, nanoseconds) = match unlinked.contains(&file.ino()) {
                true => (file.mtime(), file.mtime_nsec()),
                false => (file.ctime(), file.ctime_nsec()),
            };
            i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds) > stamp.into()
                && !(file.is_dir() || own.contains(&file.ino()) || is_fed(path))
                && !pasts.iter().any(|past| past.names.contains_key(*path))
        };
        for name in &self.lapsed {
            let near =
                disk::tree(if name.is_dir() { name } else { disk::parent(name) }, usize::MAX);
            if let Some(file) = near.iter().flatten().find(is_others_work) {
                return Err(refusal(name, &format!("has changed {}", file.display())));
            }
        }
        Ok(())
    }
}
