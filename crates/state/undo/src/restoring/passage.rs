//! Fences a console that is paused in a rollback, and wakes after another has finished it.
//!
//! A pause may come between any check and the call that it guards. So each file that a rollback takes from a name,
//! or gives one, passes through a directory of that console's, which its successor removes first. The file
//! system itself then fails a late call.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use causeway_access::FileId;
use causeway_wire::Timeline;

use crate::base::disk::{self, tolerate};
use crate::base::store::{Store, TRANSIT_PREFIX, overtaken};

const PASSAGE_PREFIX: &str = "passage-";
/// Begins the name of a link to a file that has another, and so need not be kept.
const SPARE_PREFIX: &str = "spare-";

pub struct Passage {
    store: Store,
    directory: PathBuf,
    /// Where the files go that a console has left in its passage.
    aside: PathBuf,
    count: AtomicU64,
}

impl Passage {
    /// Closes all earlier ones.
    pub fn open(store: &Store, timeline: Timeline) -> io::Result<Self> {
        let aside = store.aside(timeline);
        for name in store.names()? {
            if name.as_bytes().starts_with(PASSAGE_PREFIX.as_bytes()) {
                close(&store.directory.join(name), &aside)?;
            }
        }
        store.remove_drafts()?;
        let name = format!("{PASSAGE_PREFIX}{:016x}", rand::random::<u64>());
        let directory = store.directory.join(name);
        std::fs::create_dir(&directory)?;
        Ok(Self { store: store.clone(), directory, aside, count: AtomicU64::new(0) })
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Comes before a change that cannot pass through. It fails once another console has begun a rollback.
    pub fn confirm(&self) -> io::Result<()> {
        disk::look(&self.directory)?.map(drop).ok_or_else(overtaken)
    }

    /// Replaces one of the store's files.
    pub fn write(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let inside = self.unused(SPARE_PREFIX);
        let mut file = File::create_new(&inside)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        std::fs::rename(inside, path)
    }

    fn unused(&self, prefix: &str) -> PathBuf {
        self.directory.join(format!("{prefix}{}", self.count.fetch_add(1, Ordering::Relaxed)))
    }

    /// Takes a file from its name, and returns the path at which to go on with it.
    pub fn take(&self, path: &Path) -> io::Result<PathBuf> {
        self.enter(path, self.unused("taken-"), |from, to| std::fs::rename(from, to))
    }

    /// For a file that has no other name. If this stops half-way, it ends up [in transit](Store::transit).
    pub fn rename(&self, from: &Path, to: &Path, id: FileId) -> io::Result<()> {
        let inside = self.directory.join(self.store.transit(id).file_name().unwrap_or_default());
        disk::move_to_free_name(
            &self.enter(from, inside, |from, to| std::fs::rename(from, to))?,
            to,
        )
    }

    /// For a file that has another name.
    pub fn unlink(&self, path: &Path) -> io::Result<()> {
        let inside =
            self.enter(path, self.unused(SPARE_PREFIX), |from, to| std::fs::rename(from, to))?;
        std::fs::remove_file(inside)
    }

    pub fn link(&self, file: &Path, name: &Path) -> io::Result<()> {
        let inside =
            self.enter(file, self.unused(SPARE_PREFIX), |from, to| std::fs::hard_link(from, to))?;
        std::fs::hard_link(&inside, name)?;
        if inside == file { Ok(()) } else { std::fs::remove_file(inside) }
    }

    /// Returns where the file now is. One on another disk, or another user's directory, cannot come in.
    fn enter(
        &self,
        path: &Path,
        inside: PathBuf,
        call: impl Fn(&Path, &Path) -> io::Result<()>,
    ) -> io::Result<PathBuf> {
        use io::ErrorKind::{CrossesDevices, PermissionDenied};
        match call(path, &inside) {
            Err(error) if matches!(error.kind(), CrossesDevices | PermissionDenied) => {
                self.confirm().map(|()| path.into())
            }
            entered => entered.map(|()| inside),
        }
    }
}

impl Drop for Passage {
    fn drop(&mut self) {
        // One that stays is closed by the next rollback.
        let _ = close(&self.directory, &self.aside);
    }
}

/// Its console may still be using it.
fn close(directory: &Path, aside: &Path) -> io::Result<()> {
    loop {
        match std::fs::remove_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
            removed => return tolerate(io::ErrorKind::NotFound, removed),
        }
        for entry in directory.read_dir()? {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            let cleared = if name.as_bytes().starts_with(SPARE_PREFIX.as_bytes()) {
                std::fs::remove_file(path)
            } else if name.as_bytes().starts_with(TRANSIT_PREFIX.as_bytes()) {
                std::fs::rename(path, directory.with_file_name(name))
            } else {
                std::fs::create_dir_all(aside)?;
                let mut place = aside.join(name);
                while disk::look(&place)?.is_some() {
                    place.as_mut_os_string().push("~");
                }
                std::fs::rename(path, place)
            };
            tolerate(io::ErrorKind::NotFound, cleared)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_console_changes_no_name_and_what_it_had_taken_is_kept() {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        let store = Store { directory: at("store") };
        store.make().unwrap();
        for name in ["first", "second"] {
            std::fs::write(at(name), name).unwrap();
        }
        let paused = Passage::open(&store, Timeline(1)).unwrap();
        let taken = paused.take(&at("first")).unwrap();
        let successor = Passage::open(&store, Timeline(1)).unwrap();

        let late_calls = [
            std::fs::remove_file(taken),
            paused.take(&at("second")).map(drop),
            paused.unlink(&at("second")),
            paused.rename(&at("second"), &at("third"), FileId { volume: 0, inode: 1 }),
            paused.write(&at("third"), b"plan"),
            paused.confirm(),
            paused.link(&at("second"), &at("third")),
        ];
        assert!(late_calls.iter().all(Result::is_err), "{late_calls:?}");
        assert!(at("second").exists() && !at("third").exists());
        assert_eq!(std::fs::read(at("store/undone-1/taken-0")).unwrap(), b"first");

        successor.link(&at("second"), &at("third")).unwrap();
        drop(successor);
        assert!(at("third").exists());
        assert_eq!(store.names().unwrap(), ["undone-1"]);
    }
}
