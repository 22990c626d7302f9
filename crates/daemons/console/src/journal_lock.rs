//! The right to change a console's files in the undo journal. One process has it at a time.
//!
//! Each change is a rename from or into the holder's own directory of drafts, and the next holder takes that directory
//! away. So a console that was replaced while it was paused changes nothing, wherever it wakes.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use causeway_process::own::OwnDirectory;

const DRAFTS_PREFIX: &str = "drafts-";

pub struct JournalLock {
    journal: OwnDirectory,
    drafts: PathBuf,
}

/// For a removal, whose work is done if there was nothing.
pub fn unless_absent(removed: io::Result<()>) -> io::Result<()> {
    removed
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl JournalLock {
    /// `confirm_primary` does not return if this process has been replaced.
    pub fn take(journal: &Path, confirm_primary: impl FnOnce()) -> io::Result<Self> {
        let journal = OwnDirectory::open(journal)?;
        let new_name = || journal.join(format!("{DRAFTS_PREFIX}{:016x}", rand::random::<u64>()));
        let (earlier, drafts) = (all_drafts(&journal.path())?, new_name());
        fs::create_dir(&drafts)?;
        confirm_primary();
        for other in earlier {
            let trash = new_name();
            unless_absent(fs::rename(other, &trash))?;
            // On NFS a draft stays while its writer has it open. The next holder tries again.
            let _ = fs::remove_dir_all(trash);
        }
        Ok(Self { journal, drafts })
    }

    /// Whether another process is known to have taken it, or the journal to have gone.
    pub fn is_lost(&self) -> bool {
        self.drafts.metadata().is_err_and(|error| {
            matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle)
        })
    }

    pub fn is_taken_over(&self) -> bool {
        self.is_lost() && all_drafts(&self.journal.path()).is_ok_and(|all| !all.is_empty())
    }

    /// Puts the names that it has given on the disk.
    pub fn sync(&self) -> io::Result<()> {
        self.journal.sync()
    }

    /// Gives the name to a new file, which is on the disk first. A failure leaves the old one.
    pub fn publish(
        &self,
        name: &str,
        write: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<File> {
        let draft = tempfile::NamedTempFile::new_in(&self.drafts)?;
        write(draft.as_file())?;
        draft.as_file().sync_all()?;
        Ok(draft.persist(self.journal.join(name))?)
    }

    pub fn discard(&self, name: &str) -> io::Result<()> {
        let trash = self.drafts.join(name);
        let moved = fs::rename(self.journal.join(name), &trash);
        unless_absent(moved.and_then(|()| self.sync()).and_then(|()| fs::remove_file(trash)))
    }

    pub fn leave(&self) -> io::Result<()> {
        unless_absent(fs::remove_dir_all(&self.drafts))
    }
}

fn all_drafts(journal: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries = journal.read_dir()?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(DRAFTS_PREFIX));
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_holder_that_is_replaced_as_it_writes_changes_nothing() {
        let journal = tempfile::tempdir().unwrap();
        let take = || JournalLock::take(journal.path(), || ()).unwrap();
        let first = take();
        let overtaken = first.publish("file", |mut draft| {
            take().publish("file", |mut draft| draft.write_all(b"second"))?;
            draft.write_all(b"first")
        });
        assert!(overtaken.is_err() && first.is_lost());
        first.discard("file").unwrap();
        assert_eq!(fs::read(journal.path().join("file")).unwrap(), b"second");
    }
}
