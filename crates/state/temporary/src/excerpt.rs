//! Gives out a file that a rank has written, part by part, to one that began with the same shared disk.

use std::ffi::OsString;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use causeway_checkpoint::temporary::Deed;
use serde::{Deserialize, Serialize};

use crate::holders::open_plainly;
use crate::journal::may_leave_node;
use crate::{Journal, Origin};

const EXCERPT_BYTES_MAX: u64 = 4 << 20;

/// Asks the node of a file's writer for an [`Excerpt`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub origin: Origin,
    pub writer: u32,
    pub path: OsString,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Excerpt {
    /// There are none only at the end.
    pub(crate) bytes: bytes::Bytes,
    pub(crate) mode: u32,
    pub(crate) modified: SystemTime,
}

impl Journal {
    /// Like an input, a file stays on its node if it is private, another user's or `is_secret`. See [`Census::take`](crate::Census::take).
    pub fn excerpt(
        &self,
        reading: &Reading,
        is_secret: impl Fn(&Path, &Path) -> bool,
    ) -> Option<Excerpt> {
        let path = Path::new(&reading.path);
        self.root_of(path).filter(|&root| self.directories.named.iter().any(|it| it == root))?;
        let here = self.reach(path);
        here.symlink_metadata().ok().filter(|it| it.is_file())?;
        let mut file = open_plainly(&here)?;
        let status = file.metadata().ok().filter(may_leave_node)?;
        // A file that the job has not made may be a secret by its other name.
        let is_jobs = |deed| deed == Deed::Made || deed == Deed::Changed && status.nlink() == 1;
        self.author(path, &status)
            .filter(|it| it.member == reading.writer && is_jobs(it.deed))
            .filter(|_| !is_secret(path, &here))?;
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(reading.offset)).ok()?;
        file.take(EXCERPT_BYTES_MAX).read_to_end(&mut bytes).ok()?;
        Some(Excerpt {
            bytes: bytes.into(),
            mode: status.mode(),
            modified: status.modified().ok()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{PermissionsExt, chown};

    use causeway_checkpoint::temporary::{JournalRecord, UNKNOWN};
    use causeway_wire::{DomainId, NodeId};

    use super::*;
    use crate::journal::identity;
    use crate::{Directories, Ticket};

    /// For a staged file that a rank has opened for writing.
    fn is_given_after(change: impl FnOnce(&Path) -> std::io::Result<()>) -> bool {
        let root = tempfile::tempdir().unwrap();
        let (named, path) = (vec![root.path().into()], root.path().join("table"));
        let directories = Directories { named, store: "s".into(), ..Default::default() };
        let journal = Journal::new(directories.clone());
        fs::write(&path, "data").unwrap();
        fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        change(&path).unwrap();
        let record = JournalRecord {
            deed: Deed::Changed,
            member: 0,
            origin: 1,
            timeline: 0,
            since: 0,
            identity: identity(&path.metadata().unwrap()),
            displaced: UNKNOWN,
            path: path.as_os_str().as_encoded_bytes(),
        };
        journal.write(record).unwrap();
        let (kin, pids, sites, shared) = Default::default();
        let (node, ticket) =
            (NodeId::new(DomainId::HOME, "n"), Ticket::issue(directories, &[0; 32]));
        let origin = Origin { node, ticket, kin, pids, sites, shared };
        let reading = Reading { origin, writer: 0, path: path.into(), offset: 0 };
        journal.excerpt(&reading, |_, _| false).is_some()
    }

    #[test]
    fn a_file_stays_if_it_is_private_or_linked_or_another_users() {
        assert!(is_given_after(|_| Ok(())));
        assert!(!is_given_after(|it| fs::set_permissions(it, PermissionsExt::from_mode(0o600))));
        assert!(!is_given_after(|it| fs::hard_link(it, it.with_extension("other"))));
        // Only root can give a file away.
        if rustix::process::geteuid().is_root() {
            assert!(!is_given_after(|it| chown(it, Some(1), None)));
        }
    }
}
