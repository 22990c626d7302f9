//! What a rank's first node has under a name on its own disk now. A job script may have changed that since the
//! [inventory](crate::Inventory). See `journal/writes-to-a-nodes-own-disk.md`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{DirEntry, File, Metadata};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;

use causeway_watch::Disk;
use serde::{Deserialize, Serialize};

use crate::Directories;
use crate::census::list;
use crate::counted::{PathHash, seal, version};
use crate::inventory::may_be_staged;
use crate::journal::is_users;
use crate::report::{Reporter, is_guessable};

/// Files are compared a piece at a time, so that no answer takes long enough to pass for silence.
pub(crate) const PIECE_BYTES: u64 = 32 << 20;
/// Past this many, digests are made again. They cover 128 GiB.
const DIGESTS_KEPT_MAX: usize = 4096;

/// By name, seal and piece. All of a host's ranks may ask about one input.
static DIGESTS: Mutex<BTreeMap<(u64, u64, u64), [u8; 32]>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskTopic {
    pub path: OsString,
    /// Whether the names in that directory are wanted.
    pub lists: bool,
    /// The number and digest of a piece of the asker's file of that name.
    pub piece: Option<(u64, [u8; 32])>,
}

/// Like an inventory, it tells only of what is the user's, and holds only hashes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum DiskReport {
    #[default]
    Nothing,
    Link,
    File {
        bytes: u64,
        version: u64,
        has_piece: bool,
    },
    /// Another's directory has no `permissions`.
    Directory {
        permissions: Option<u32>,
        names: Vec<PathHash>,
    },
}

/// The last piece overlaps the one before, since a short one could be guessed.
pub(crate) fn piece_digest(path: &Path, bytes: u64, piece: u64) -> io::Result<[u8; 32]> {
    let start = piece.saturating_mul(PIECE_BYTES).min(bytes.saturating_sub(PIECE_BYTES));
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(start))?;
    Ok(blake3::Hasher::new().update_reader(file.take(PIECE_BYTES))?.finalize().into())
}

fn kept_digest(path: &Path, status: &Metadata, piece: u64) -> Option<[u8; 32]> {
    let (key, mut digests) = ((PathHash::of(path).0, seal(status), piece), DIGESTS.lock().unwrap());
    if let Some(&digest) = digests.get(&key) {
        return Some(digest);
    } else if digests.len() >= DIGESTS_KEPT_MAX {
        digests.clear();
    }
    Some(*digests.entry(key).or_insert(piece_digest(path, status.len(), piece).ok()?))
}

impl Reporter<'_> {
    /// Only an asker `at_home` learns whether it has a small private file's bytes.
    pub fn report_own_disk(&self, topic: &DiskTopic, at_home: bool) -> DiskReport {
        let (path, directories) = (Path::new(&topic.path), &self.layout.directories);
        let Some(status) = status_on_own_disk(path, directories) else {
            return DiskReport::Nothing;
        };
        if status.is_dir() {
            let entries = topic.lists.then(|| list(path)).flatten().unwrap_or_default();
            // The way here has been judged, so only a mount point needs more than its own status.
            let counts = |entry: &&DirEntry| {
                may_be_staged(&entry.path(), directories)
                    && entry.metadata().is_ok_and(|it| {
                        let is_own = || status_on_own_disk(&entry.path(), directories).is_some();
                        is_stageable(&it) && (it.dev() == status.dev() || is_own())
                    })
            };
            let names = entries.iter().filter(counts).map(DirEntry::path);
            DiskReport::Directory {
                permissions: is_users(&status).then_some(status.mode() & 0o777),
                names: names.map(|it| PathHash::of(&it)).collect(),
            }
        } else if !is_stageable(&status) {
            DiskReport::Nothing
        } else if status.is_symlink() {
            DiskReport::Link
        } else {
            let piece = topic.piece.filter(|_| at_home || !is_guessable(&status));
            let has_piece =
                piece.is_some_and(|(at, theirs)| kept_digest(path, &status, at) == Some(theirs));
            DiskReport::File { bytes: status.len(), version: version(&status), has_piece }
        }
    }
}

pub(crate) fn is_stageable(status: &Metadata) -> bool {
    is_users(status) && (status.is_dir() || status.is_file() || status.is_symlink())
}

/// Follows no link, so that it tells nothing of a place that an inventory leaves out.
fn status_on_own_disk(path: &Path, directories: &Directories) -> Option<Metadata> {
    let parent = path.parent().unwrap_or(path);
    let is_plain = (path.file_name().is_some() || path == parent)
        && path.ancestors().all(|step| may_be_staged(step, directories))
        && parent.canonicalize().is_ok_and(|it| it == parent);
    let status = is_plain.then(|| path.symlink_metadata().ok())??;
    let place = if status.is_dir() { path } else { parent };
    matches!(Disk::of(place, status.dev()), Ok(Some(_))).then_some(status)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;
    use crate::Journal;

    #[test]
    fn a_report_tells_a_cloud_nothing_of_what_is_hidden_and_confirms_no_guess() {
        let top = tempfile::Builder::new().prefix("disk").tempdir().unwrap();
        let at = |name: &str| top.path().canonicalize().unwrap().join(name);
        fs::create_dir(at(".keys")).unwrap();
        symlink(".keys", at("link")).unwrap();
        for name in ["private", ".keys/key"] {
            fs::write(at(name), "1234").unwrap();
            fs::set_permissions(at(name), PermissionsExt::from_mode(0o600)).unwrap();
        }
        let journal = Journal::new(Directories::default());
        let piece = Some((0, piece_digest(&at("private"), 4, 0).unwrap()));
        let ask = |name, at_home| {
            let topic = DiskTopic { path: at(name).into(), lists: true, piece };
            journal.reporter().report_own_disk(&topic, at_home)
        };

        assert!(matches!(ask("private", true), DiskReport::File { has_piece: true, .. }));
        assert!(matches!(ask("private", false), DiskReport::File { has_piece: false, .. }));
        for name in [".keys", ".keys/key", "link/key", "link/.."] {
            assert_eq!(ask(name, true), DiskReport::Nothing, "{name}");
        }
    }
}
