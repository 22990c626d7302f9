//! What ranks have found under temporary names that are not the job's own. A replay must find the same.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, USES};
use causeway_wire::codec;

use crate::Journal;
use crate::counted::{PathHash, hash, seal};
use crate::journal::{identity, is_users, link_name};
use crate::layout::TemporaryLayout;
use crate::report::{Found, link_digest};

/// In a store. Each is a link to its path, and is named by the timeline, the attempt, the answer and that path.
pub(crate) const ANSWERS: &str = "answers";

/// In a store. Each is named in the same way, and holds a directory's path and its [`Listing`].
pub(crate) const LISTINGS: &str = "listings";

const ABSENT: u64 = 0;

/// These bits of a file's answer come from its seal, and the others from its version.
const SEAL_BITS: u64 = u64::MAX << 32;

/// The names that the user's other processes have in a directory.
type Listing = BTreeSet<OsString>;

/// A timeline, and the latest attempt that has copied the rank.
pub(crate) type Moment = (u32, u32);

/// The noted answers and listings in all of a node's stores.
pub struct AnswerLog<'a> {
    pub(crate) journal: &'a Journal,
    pub(crate) layout: &'a TemporaryLayout,
}

impl AnswerLog<'_> {
    /// Nothing, if the job has made the file that has the name.
    pub(crate) fn answer_for(&self, path: &Path) -> Option<u64> {
        let Ok(status) = self.layout.reach(path).symlink_metadata() else { return Some(ABSENT) };
        let is_jobs = self.journal.author(path, &status).is_some_and(|it| it.deed != Deed::Placed);
        // A script may make the same link again.
        if let Some(text) = link_digest(&self.layout.reach(path)).filter(|_| !is_jobs) {
            return Some(hash(&text) | 2);
        }
        (!is_jobs).then(|| match Found::of(&status) {
            Found::Directory { .. } => 1,
            Found::File { version } => {
                hash(&seal(&status).to_le_bytes()) & SEAL_BITS | version & !SEAL_BITS | 2
            }
        })
    }

    pub(crate) fn note_answer(&self, path: &Path, moment: Moment, answer: u64) -> io::Result<()> {
        symlink(path, self.note_path(ANSWERS, path, moment, answer)?).or_else(|error| {
            if error.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(error) }
        })
    }

    pub(crate) fn note_listing(&self, directory: &Path, moment: Moment) -> io::Result<()> {
        let bytes = codec::encode(&(directory.as_os_str(), self.listing(directory)));
        let note = self.note_path(LISTINGS, directory, moment, hash(&bytes))?;
        if note.exists() { Ok(()) } else { crate::claim_log::replace(&note, &bytes) }
    }

    fn note_path(
        &self,
        kind: &str,
        path: &Path,
        moment: Moment,
        answer: u64,
    ) -> io::Result<PathBuf> {
        let (folder, (timeline, since)) = (self.layout.make_store(path)?.join(kind), moment);
        fs::create_dir_all(&folder)?;
        Ok(folder.join(format!("{timeline}-{since}-{answer}-{:x}", PathHash::of(path).0)))
    }

    fn listing(&self, directory: &Path) -> Listing {
        let is_others = |entry: &fs::DirEntry| {
            let path = directory.join(entry.file_name());
            let Ok(status) = entry.metadata() else { return false };
            self.layout.root_of(&path) == self.layout.root_of(directory)
                && is_users(&status)
                // No call that a keeper sees makes a socket, so the job's own have no record.
                && !status.file_type().is_socket()
                && self.journal.author(&path, &status).is_none()
                // A rank may just have removed its file, and the record with it.
                && entry.metadata().is_ok_and(|now| identity(&now) == identity(&status))
        };
        let entries = self.layout.reach(directory).read_dir().into_iter().flatten().flatten();
        entries.filter(is_others).map(|entry| entry.file_name()).collect()
    }

    /// Fails if another process has changed what the job found in the time that `is_undone`. Call it before the undo.
    pub fn check_answers(
        &self,
        is_undone: impl Fn(u32, u32) -> bool,
        is_feed: impl Fn(&Path) -> bool,
    ) -> io::Result<()> {
        let (mut checked, mut changed) = (Vec::new(), Vec::new());
        for store in self.layout.stores() {
            // The job has removed it itself, and an image brings it back.
            let comes_back = |path: &Path| {
                let used = store.join(USES).join(link_name(path));
                self.journal.read(path).is_some() || used.symlink_metadata().is_ok()
            };
            for (note, answer) in notes(&store.join(ANSWERS), &is_undone) {
                let Ok(path) = note.read_link() else { continue };
                let is_same = self.answer_for(&path).is_none_or(|now| {
                    now == answer
                        || (now ^ answer) & !SEAL_BITS == 0
                            && self.journal.marks().unsealed_after(&path).is_some()
                        || now == ABSENT && comes_back(&path)
                        || answer == ABSENT && self.is_only_placed(&path, &is_undone)
                });
                changed.extend((!is_same).then_some(path));
                checked.push(note);
            }
            for (note, _) in notes(&store.join(LISTINGS), &is_undone) {
                // A node that shares the directory may have checked it.
                let Ok(bytes) = fs::read(&note) else { continue };
                let (directory, then): (OsString, Listing) = codec::decode(&bytes)?;
                let (directory, now) = (Path::new(&directory), self.listing(directory.as_ref()));
                changed.extend(now.difference(&then).map(|name| directory.join(name)));
                let gone = then.difference(&now).map(|name| directory.join(name));
                changed.extend(gone.filter(|path| !comes_back(path)));
                checked.push(note);
            }
        }
        if let Some(path) = changed.iter().find(|path| !is_feed(path)) {
            return Err(io::Error::other(format!(
                "another process has made, changed or removed {} since the job looked at it; \
                 if the result may depend on when it sees that, run with --feed",
                path.display()
            )));
        }
        checked.into_iter().for_each(|note| _ = fs::remove_file(note));
        Ok(())
    }

    /// Whether it is a directory that stands for one which a rank has made on another node, or a file that has come
    /// from the image of a newer snapshot, and so is about to be undone.
    fn is_only_placed(&self, path: &Path, is_undone: impl Fn(u32, u32) -> bool) -> bool {
        let Ok(status) = self.layout.reach(path).symlink_metadata() else { return false };
        self.journal
            .author(path, &status)
            .is_some_and(|it| status.is_dir() || is_undone(it.timeline, it.since))
    }
}

/// The notes in a folder that date from the time that `is_undone`, each with its answer.
fn notes(folder: &Path, is_undone: impl Fn(u32, u32) -> bool) -> Vec<(PathBuf, u64)> {
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let mut words = name.to_str()?.split('-');
        let (timeline, since) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        let answer = words.next()?.parse().ok()?;
        is_undone(timeline, since).then(|| (entry.path(), answer))
    };
    folder.read_dir().into_iter().flatten().flatten().filter_map(parse).collect()
}
