//! Lets ranks that began on different nodes, and now share one, each have a directory of one name or not have it.
//!
//! One directory serves them all. It is made for the first and removed for the last, and the keeper answers the
//! others' calls in the kernel's place. Marks in the store say which origins have it, where its record does not.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use causeway_checkpoint::temporary::{Deed, JournalRecord, UNKNOWN};
use causeway_watch::Amendment;

use super::Guard;
use crate::counted::PathHash;
use crate::journal::identity;
use crate::origin::site_of;

const RETRY_DELAY: Duration = Duration::from_millis(1);

/// An origin's number follows one of these in the name of a mark.
const HAS: &str = "has-";
const LACKS: &str = "lacks-";

impl Guard {
    /// Where the marks of this very directory are. A rollback begins them afresh.
    fn marks(&self, name: &Path, status: &Metadata) -> Option<PathBuf> {
        let (timeline, (inode, birth)) = (self.plan.timeline, identity(status));
        Some(self.journal.place(name)?.with_file_name(format!("users-{timeline}-{inode}-{birth}")))
    }

    fn is_marked(&self, (name, status): (&Path, &Metadata), kind: &str, origin: u64) -> bool {
        self.marks(name, status).is_some_and(|marks| marks.join(format!("{kind}{origin}")).exists())
    }

    /// Notes whether the rank's origin has this directory.
    pub(super) fn mark(&self, name: &Path, has_it: bool) -> io::Result<()> {
        self.journal.make_store(name)?;
        let marks = self.marks(name, &name.symlink_metadata()?).ok_or(io::ErrorKind::NotFound)?;
        let mark = |kind| marks.join(format!("{kind}{}", self.origin_number(name)));
        fs::create_dir_all(&marks)?;
        File::create(mark(if has_it { HAS } else { LACKS }))?;
        let _ = fs::remove_file(mark(if has_it { LACKS } else { HAS }));
        Ok(())
    }

    /// The record of a file that would not be here without a stranger.
    fn strangers_record(&self, name: &Path, status: &Metadata) -> Option<JournalRecord<'static>> {
        let record = self.journal.author(name, status).filter(|it| self.is_strangers(it, name))?;
        let root = self.plan.directories.root_of(name)?;
        let is_native = || self.origin.as_ref().and_then(|it| it.site(root)) == site_of(root);
        (record.deed != Deed::Changed || !is_native()).then_some(record)
    }

    /// Whether the name is here only for a stranger's sake, as far as this node knows.
    fn is_foreign(&self, name: &Path, status: &Metadata) -> bool {
        let is_marked = |kind| self.is_marked((name, status), kind, self.origin_number(name));
        match status.is_dir() {
            true if is_marked(HAS) => false,
            true if is_marked(LACKS) => true,
            _ => {
                self.strangers_record(name, status).is_some()
                    && !self.carried.contains(&PathHash::of(name))
                    && !self.left_behind.was_staged(name)
            }
        }
    }

    pub(super) fn is_foreign_directory(&self, name: &Path) -> bool {
        self.origin.is_some()
            && self.status(name).is_some_and(|it| it.is_dir() && self.is_foreign(name, &it))
    }

    /// A stranger's record goes when its file does, so a name that is not foreign must still be there.
    pub(super) fn is_visible(&self, name: &Path) -> bool {
        let status = || name.symlink_metadata().ok();
        !self.is_temporary(name)
            || status().is_some_and(|first| {
                !self.is_foreign(name, &first)
                    && status().is_some_and(|it| {
                        identity(&it) == identity(&first) || !self.is_foreign(name, &it)
                    })
            })
    }

    /// Whether the listing that was just checked has this name.
    pub fn shows(&self, name: &OsStr) -> bool {
        name == "." || name == ".." || self.is_visible(&self.listed.join(name))
    }

    pub(super) fn has_foreign_names(&self, directory: &Path) -> bool {
        let is_foreign =
            |path: PathBuf| self.status(&path).is_some_and(|it| self.is_foreign(&path, &it));
        directory.read_dir().into_iter().flatten().flatten().any(|entry| is_foreign(entry.path()))
    }

    /// A rank that makes a name has the directories on its way, though it may have found a stranger's.
    pub(super) fn mark_way(&self, name: &Path) {
        let way = name.ancestors().skip(1).filter(|it| self.is_foreign_directory(it));
        way.for_each(|directory| _ = self.mark(directory, true));
    }

    pub(super) fn strangers_have(&self, name: &Path, status: &Metadata) -> bool {
        let own = format!("{HAS}{}", self.origin_number(name));
        let is_other = |mark: &str| mark.starts_with(HAS) && mark != own;
        let marks = self.marks(name, status).and_then(|marks| marks.read_dir().ok());
        let is_kept = |record: JournalRecord| !self.is_marked((name, status), LACKS, record.origin);
        marks
            .into_iter()
            .flatten()
            .flatten()
            .any(|it| it.file_name().to_str().is_some_and(is_other))
            || self.strangers_record(name, status).is_some_and(is_kept)
            || self.has_foreign_names(name)
    }

    /// The keepers of a node make and remove directories in turn.
    fn take_turn(&self, name: &Path) -> Option<File> {
        let store = File::open(self.journal.make_store(name).ok()?).ok()?;
        store.lock().ok().map(|()| store)
    }

    pub(super) fn before_mkdir(&mut self, thread: u32, name: &Path) {
        loop {
            let turn = self.take_turn(name);
            let is_pending = |text: Vec<u8>| {
                let is_strangers =
                    |it: JournalRecord| it.identity == UNKNOWN && self.is_strangers(&it, name);
                JournalRecord::parse(&text).is_some_and(is_strangers) && self.journal.is_fresh(name)
            };
            match self.status(name) {
                Some(status) if status.is_dir() => {
                    let is_new = self.is_foreign(name, &status);
                    let marked = self.mark(name, true);
                    return self.amendment = is_new.then_some(Amendment::Outcome(marked));
                }
                None if self.journal.read(name).is_some_and(is_pending) => drop(turn),
                // It may have been made since the first look.
                _ if name.is_dir() && !name.is_symlink() => continue,
                _ => return self.before_making(thread, name),
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// The keeper makes the call itself, or a stranger could come to rely on the directory before it ran.
    pub(super) fn before_rmdir(&mut self, thread: u32, name: &Path) {
        let _turn = self.take_turn(name);
        if !self.status(name).is_some_and(|status| status.is_dir()) {
            return;
        }
        self.before_removal(thread, name);
        // A removal that no rollback can undo must first be told, and so is left to the kernel.
        if self.objection.is_none()
            || self.status(name).is_some_and(|it| self.strangers_have(name, &it))
        {
            self.amendment = Some(Amendment::Outcome(self.remove_directory(name)));
            self.finish_calls(|other| other == thread);
        }
    }

    /// Removes it for the rank's origin, and for good if no other has it.
    pub(super) fn remove_directory(&self, name: &Path) -> io::Result<()> {
        let status = name.symlink_metadata()?;
        if !self.strangers_have(name, &status) {
            fs::remove_dir(name)?;
            let _ = self.marks(name, &status).map(fs::remove_dir_all);
            Ok(())
        } else if name.read_dir()?.flatten().any(|entry| self.is_visible(&entry.path())) {
            Err(rustix::io::Errno::NOTEMPTY.into())
        } else {
            self.mark(name, false)
        }
    }
}
