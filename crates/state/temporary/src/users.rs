//! Marks in the store that say which origins have a directory, where one directory serves several.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Path, PathBuf};

use crate::Journal;
use crate::journal::identity;

/// An origin's number follows one of these in the name of a mark.
const HAS: &str = "has-";
const LACKS: &str = "lacks-";

/// The marks of one very directory.
pub struct Users(PathBuf);

impl Journal {
    /// A rollback begins them afresh.
    pub(crate) fn users(&self, name: &Path, status: &Metadata, timeline: u32) -> Option<Users> {
        let (inode, birth) = identity(status);
        Some(Users(self.place(name)?.with_file_name(format!("users-{timeline}-{inode}-{birth}"))))
    }
}

impl Users {
    fn mark(&self, kind: &str, origin: u64) -> PathBuf {
        self.0.join(format!("{kind}{origin}"))
    }

    /// Whether the origin has the directory, if that is marked.
    pub fn get(&self, origin: u64) -> Option<bool> {
        let mut kinds = [(HAS, true), (LACKS, false)].into_iter();
        kinds.find(|(kind, _)| self.mark(kind, origin).exists()).map(|(_, has_it)| has_it)
    }

    pub fn set(&self, origin: u64, has_it: bool) -> io::Result<()> {
        let (new, old) = if has_it { (HAS, LACKS) } else { (LACKS, HAS) };
        fs::create_dir_all(&self.0)?;
        File::create(self.mark(new, origin))?;
        let _ = fs::remove_file(self.mark(old, origin));
        Ok(())
    }

    /// Whether another origin has it: by a mark, or as the `stranger` in its record.
    pub fn has_others(&self, origin: u64, stranger: Option<u64>) -> bool {
        let is_other = |mark: fs::DirEntry| {
            mark.file_name().as_encoded_bytes().starts_with(HAS.as_bytes())
                && mark.path() != self.mark(HAS, origin)
        };
        stranger.is_some_and(|stranger| self.get(stranger) != Some(false))
            || self.0.read_dir().into_iter().flatten().flatten().any(is_other)
    }

    /// For when the directory has gone.
    pub fn discard(self) {
        let _ = fs::remove_dir_all(self.0);
    }
}
