//! Lists the names in an instance whose state is the doing of ranks that have ended there.
//!
//! The instance itself says which, by its files and its records. Claims only add to that, since an agent may lose them.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use causeway_access::{ClaimMode, Claims};
use causeway_checkpoint::temporary::{Deed, USES};

use super::opened::Opened;
use crate::delivery::FileDelivery;

/// With each name goes whether a rank has changed what had it. One that is free has been removed.
pub type Leftovers = BTreeMap<PathBuf, bool>;

impl FileDelivery<'_> {
    /// Leaves out inputs, and the files of members that have taken them along because they `are_elsewhere`.
    pub fn leftovers(&self, are_elsewhere: impl Fn(u32) -> bool) -> io::Result<Leftovers> {
        let mut all = Leftovers::new();
        for root in self.layout.instances.roots() {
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
            opened.open(&self.layout.reach(&directory));
            for entry in
                unless_gone(self.layout.reach(&directory).read_dir())?.into_iter().flatten()
            {
                let path = directory.join(entry?.file_name());
                if self.layout.root_of(&path) != Some(root)
                    || self.layout.instances.shows(root, &path)
                {
                    continue;
                }
                let Some(status) = unless_gone(self.layout.reach(&path).symlink_metadata())? else {
                    continue;
                };
                unopened.extend(status.is_dir().then(|| path.clone()));
                let is_left = match self.journal.author(&path, &status) {
                    _ if status.file_type().is_socket() => false,
                    Some(record) => record.deed != Deed::Placed && !are_elsewhere(record.member),
                    None => !self.layout.instances.leads_to_mount(&self.layout.directories, &path),
                };
                found.extend(is_left.then_some((path, status)));
            }
        }
        Ok(found)
    }

    /// Adds what ranks have changed or removed, here or with these `claims` on their way here.
    pub fn add_changes(&self, leftovers: &mut Leftovers, claims: Claims) {
        let marks =
            self.layout.stores().flat_map(|store| store.join(USES).read_dir()).flatten().flatten();
        let marked = marks.flat_map(|mark| mark.path().read_link()).map(|path| (path, true));
        let claims = claims.into_iter().filter(|(name, claim)| {
            claim.mode != ClaimMode::Read
                && claim.directory == self.layout.directory_of(name.path())
        });
        let claimed = claims.map(|(name, it)| (name.path.into(), it.mode == ClaimMode::Write));
        for (path, is_changed) in marked.chain(claimed) {
            let is_in_instance =
                self.layout.instances.roots().any(|it| self.layout.root_of(&path) == Some(it));
            if is_in_instance
                && self.layout.directories.contain(&path)
                && !self.journal.marks().is_untaken(&path)
            {
                *leftovers.entry(path).or_default() |= is_changed;
            }
        }
    }
}

/// An instance is made only when it is needed, and a node that shares it may still be using it.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
