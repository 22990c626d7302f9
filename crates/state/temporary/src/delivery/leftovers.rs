//! Lists the names in an instance whose state is the doing of ranks that have ended there.
//!
//! The instance itself says which, by its files and its records. Claims only add to that, since an agent may lose them.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use causeway_access::{ClaimMode, Claims};
use causeway_checkpoint::temporary::{Deed, USES};

use super::opened::Opened;
use crate::Journal;
use crate::journal::link_name;

/// In a store. Each is named by a path that a call was about to take over from a file on the first node.
const UNTAKEN: &str = "untaken";

/// With each name goes whether a rank has changed what had it. One that is free has been removed.
pub type Leftovers = BTreeMap<PathBuf, bool>;

impl Journal {
    /// Leaves out inputs, and the files of members that have taken them along because they `are_elsewhere`.
    pub fn leftovers(&self, are_elsewhere: impl Fn(u32) -> bool) -> io::Result<Leftovers> {
        let mut all = Leftovers::new();
        for root in self.instances.roots() {
            let found = self.leftovers_in(root, &are_elsewhere)?;
            all.extend(found.into_iter().map(|(path, _)| (path, false)));
        }
        Ok(all)
    }

    pub(crate) fn leftovers_in(
        &self,
        root: &Path,
        are_elsewhere: impl Fn(u32) -> bool,
    ) -> io::Result<Vec<(PathBuf, Metadata)>> {
        let (mut found, mut unopened) = (Vec::new(), vec![root.to_owned()]);
        let mut opened = Opened::default();
        while let Some(directory) = unopened.pop() {
            opened.open(&self.reach(&directory));
            for entry in unless_gone(self.reach(&directory).read_dir())?.into_iter().flatten() {
                let path = directory.join(entry?.file_name());
                if self.root_of(&path) != Some(root) || self.instances.shows(root, &path) {
                    continue;
                }
                let Some(status) = unless_gone(self.reach(&path).symlink_metadata())? else {
                    continue;
                };
                unopened.extend(status.is_dir().then(|| path.clone()));
                let is_left = match self.author(&path, &status) {
                    _ if status.file_type().is_socket() => false,
                    Some(record) => record.deed != Deed::Placed && !are_elsewhere(record.member),
                    None => !self.instances.leads_to_mount(&self.directories, &path),
                };
                found.extend(is_left.then_some((path, status)));
            }
        }
        Ok(found)
    }

    /// Adds what ranks have changed or removed, here or with these `claims` on their way here.
    pub fn add_changes(&self, leftovers: &mut Leftovers, claims: Claims) {
        let marks = self.stores().flat_map(|store| store.join(USES).read_dir()).flatten().flatten();
        let marked = marks.flat_map(|mark| mark.path().read_link()).map(|path| (path, true));
        let claims = claims.into_iter().filter(|(name, claim)| {
            claim.mode != ClaimMode::Read && claim.directory == self.directory_of(name.path())
        });
        let claimed = claims.map(|(name, it)| (name.path.into(), it.mode == ClaimMode::Write));
        for (path, is_changed) in marked.chain(claimed) {
            let is_in_instance = self.instances.roots().any(|it| self.root_of(&path) == Some(it));
            if is_in_instance && self.directories.contain(&path) && !self.is_untaken(&path) {
                *leftovers.entry(path).or_default() |= is_changed;
            }
        }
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
        self.reach(path).symlink_metadata().is_err()
            && self.untaken_mark(path).is_some_and(|mark| mark.exists())
    }

    fn untaken_mark(&self, path: &Path) -> Option<PathBuf> {
        Some(self.store_of(path)?.join(UNTAKEN).join(link_name(path)))
    }
}

/// An instance is made only when it is needed, and a node that shares it may still be using it.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
