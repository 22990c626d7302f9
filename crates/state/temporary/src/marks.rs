//! Small files in a store that each say one thing about a name. Unlike the journal's records, they outlast rollbacks.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::USES;

use crate::counted::seal;
use crate::journal::link_name;
use crate::layout::TemporaryLayout;

/// In a store. Each is named by a path, and holds the latest attempt after which the job may have broken its seal.
const UNSEALED: &str = "unsealed";
/// In a store. Each is named by a path that a call was about to take over from a file on the first node.
const UNTAKEN: &str = "untaken";
/// In a store. Each is named by a path, and holds the seal of the file that a moved rank has overwritten unread, or removed.
const OVERWRITTEN: &str = "overwritten";
/// In a store. Each is named by the seal that a file had once a delivery had taken one of its several names.
const UNLINKED: &str = "unlinked";

/// The marks in all of a node's stores.
pub struct NameMarks<'a> {
    pub(crate) layout: &'a TemporaryLayout,
}

impl NameMarks<'_> {
    /// The place for a path's mark in this folder of its store.
    pub(crate) fn make_mark(&self, folder: &str, path: &Path) -> io::Result<PathBuf> {
        let marks = self.layout.make_store(path)?.join(folder);
        fs::create_dir_all(&marks).map(|()| marks.join(link_name(path)))
    }

    /// Notes that the job changes or removes a file that an image may hold. Unlike a record, this lasts through rollbacks.
    pub(crate) fn mark_used(&self, path: &Path) -> io::Result<()> {
        match symlink(path, self.make_mark(USES, path)?) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            marked => marked,
        }
    }

    /// Notes that the job itself may touch a file from this attempt on. A rank that is rolled back forgets that.
    pub(crate) fn unseal(&self, path: &Path, attempt: u32) -> io::Result<()> {
        fs::write(self.make_mark(UNSEALED, path)?, attempt.to_string())
    }

    /// As [`Self::unseal`], but a later attempt's mark stays.
    pub(crate) fn unseal_through(&self, path: &Path, attempt: u32) -> io::Result<()> {
        self.unseal(path, attempt.max(self.unsealed_after(path).unwrap_or(0)))
    }

    pub(crate) fn unsealed_after(&self, path: &Path) -> Option<u32> {
        let mark = self.layout.store_of(path)?.join(UNSEALED).join(link_name(path));
        // It is empty while it is being written.
        Some(fs::read_to_string(mark).ok()?.parse().unwrap_or(u32::MAX))
    }

    /// A claim comes before its call. If that fails, the free name must not pass for a removal.
    pub(crate) fn note_untaken(&self, path: &Path) -> io::Result<()> {
        fs::write(self.make_mark(UNTAKEN, path)?, "")
    }

    /// For a name whose file is about to be removed.
    pub(crate) fn note_taken(&self, path: &Path) {
        let _ = self.untaken_mark(path).map(fs::remove_file);
    }

    pub(crate) fn is_untaken(&self, path: &Path) -> bool {
        self.layout.reach(path).symlink_metadata().is_err()
            && self.untaken_mark(path).is_some_and(|mark| mark.exists())
    }

    fn untaken_mark(&self, path: &Path) -> Option<PathBuf> {
        Some(self.layout.store_of(path)?.join(UNTAKEN).join(link_name(path)))
    }

    pub(crate) fn note_overwritten(&self, path: &Path, status: &Metadata) -> io::Result<()> {
        fs::write(self.make_mark(OVERWRITTEN, path)?, seal(status).to_string())
    }

    pub(crate) fn is_overwritten(&self, path: &Path, status: &Metadata) -> bool {
        let mark =
            self.layout.store_of(path).map(|store| store.join(OVERWRITTEN).join(link_name(path)));
        mark.and_then(|mark| fs::read_to_string(mark).ok()) == Some(seal(status).to_string())
    }

    pub(crate) fn note_unlinked(&self, path: &Path, status: &Metadata) -> io::Result<()> {
        let marks = self.layout.make_store(path)?.join(UNLINKED);
        fs::create_dir_all(&marks)?;
        fs::write(marks.join(seal(status).to_string()), "")
    }

    /// Whether a file was found replaceable under another name, and only the loss of that has changed it since.
    pub(crate) fn is_only_unlinked(&self, path: &Path, status: &Metadata) -> bool {
        self.layout
            .store_of(path)
            .is_some_and(|it| it.join(UNLINKED).join(seal(status).to_string()).exists())
    }
}
