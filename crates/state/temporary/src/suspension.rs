//! Tells which of a kept job's temporary files have changed since its ranks here ended. No rank has done that.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::Journal;
use crate::census::path_of;
use crate::layout::TemporaryLayout;

/// In a store, a file that has the time at which the job was last kept.
const SUSPENSION: &str = "suspension";

/// In a store, a file that says that ranks may have run here since then.
const RESUMED: &str = "resumed";

/// The marks that say when the job was last kept, and whether it has resumed since.
pub struct Suspension<'a> {
    pub(crate) journal: &'a Journal,
    pub(crate) layout: &'a TemporaryLayout,
}

impl Suspension<'_> {
    /// Whether the job has been kept since a file last changed.
    pub(crate) fn is_as_when_kept(&self, path: &Path, status: &fs::Metadata) -> bool {
        Some((status.ctime(), status.ctime_nsec())) <= self.kept_at(path)
    }

    fn kept_at(&self, path: &Path) -> Option<(i64, i64)> {
        modified(&self.layout.store_of(path)?.join(SUSPENSION))
    }

    /// Whether a file has changed since the job that recorded it was kept.
    pub(crate) fn was_changed_while_kept(&self, path: &Path) -> bool {
        let changed =
            |path: PathBuf| path.symlink_metadata().ok().map(|it| (it.ctime(), it.ctime_nsec()));
        let kept = self.kept_at(path);
        kept.is_some()
            && self.journal.place(path).and_then(changed) <= kept
            && kept < changed(self.layout.reach(path))
    }

    /// Fails if another process has written one of the job's files while the job was kept. Call it before a rank starts.
    pub fn check_resumption(&self, is_feed: impl Fn(&Path) -> bool) -> io::Result<()> {
        let is_kept =
            |store: &PathBuf| store.join(SUSPENSION).exists() && !store.join(RESUMED).exists();
        let mut edited = None;
        self.journal.each(|record| {
            let (path, place) = (path_of(record.path), self.layout.reach(path_of(record.path)));
            // A node that shares the directory may just have resumed, so that is looked at last.
            let is_later = |store: PathBuf| {
                modified(&store.join(SUSPENSION)) < modified(&place) && is_kept(&store)
            };
            if place
                .symlink_metadata()
                .is_ok_and(|it| it.is_file() && self.journal.covers(&record, &it))
                && self.was_changed_while_kept(path)
                && self.layout.store_of(path).is_some_and(is_later)
                && !is_feed(path)
            {
                edited = Some(path.to_owned());
            }
        });
        match edited {
            Some(path) => Err(io::Error::other(format!(
                "another process has written the job's temporary file {} while the job was kept; \
                 move it away, or name it with --feed to have it set aside",
                path.display()
            ))),
            None => self
                .layout
                .stores()
                .filter(is_kept)
                .try_for_each(|it| fs::write(it.join(RESUMED), "")),
        }
    }
}

fn modified(path: &Path) -> Option<(i64, i64)> {
    path.symlink_metadata().ok().map(|it| (it.mtime(), it.mtime_nsec()))
}

/// `run` may have returned by now, so the mark is dated back. Of nodes that share it, the last to end counts.
pub fn mark_kept(store: &Path, since: SystemTime) -> io::Result<()> {
    let mark = store.join(SUSPENSION);
    let earlier = mark.metadata().and_then(|it| it.modified()).unwrap_or(UNIX_EPOCH);
    fs::write(&mark, "\n")?;
    // A file server has its own clock.
    if causeway_watch::is_local(store) {
        File::open(mark)?.set_modified(since.max(earlier))?;
    }
    fs::remove_file(store.join(RESUMED))
}
