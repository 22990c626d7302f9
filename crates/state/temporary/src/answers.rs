//! What ranks have found under temporary names that are not the job's own. A replay must find the same.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, USES};

use crate::Journal;
use crate::counted::{PathHash, hash};
use crate::report::Found;

/// In a store. Each is a link to its path, and is named by the timeline, the attempt, the answer and that path.
const ANSWERS: &str = "answers";

const ABSENT: u64 = 0;

impl Journal {
    /// Nothing, if the job has made the file that has the name.
    pub(crate) fn answer_for(&self, path: &Path) -> Option<u64> {
        let Ok(status) = path.symlink_metadata() else { return Some(ABSENT) };
        let is_jobs = self.author(path, &status).is_some_and(|it| it.deed != Deed::Placed);
        match Found::at(path).filter(|_| !is_jobs)? {
            Found::Directory { .. } => Some(1),
            Found::File { version } => Some(hash(&version.to_le_bytes()) | 2),
        }
    }

    pub(crate) fn note_answer(
        &self,
        path: &Path,
        (timeline, since): (u32, u32),
        answer: u64,
    ) -> io::Result<()> {
        let folder = self.make_store(path)?.join(ANSWERS);
        fs::create_dir_all(&folder)?;
        let name = format!("{timeline}-{since}-{answer}-{:x}", PathHash::of(path).0);
        symlink(path, folder.join(name)).or_else(|error| {
            if error.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(error) }
        })
    }

    /// Fails if another process has changed what the job found in the time that `is_undone`. Call it before the undo.
    pub fn check_answers(
        &self,
        is_undone: impl Fn(u32, u32) -> bool,
        is_feed: impl Fn(&Path) -> bool,
    ) -> io::Result<()> {
        let parse = |name: &OsStr| {
            let mut words = str::from_utf8(name.as_bytes()).ok()?.split('-');
            Some((
                words.next()?.parse().ok()?,
                words.next()?.parse().ok()?,
                words.next()?.parse::<u64>().ok()?,
            ))
        };
        let mut checked = Vec::new();
        for store in self.stores() {
            for entry in store.join(ANSWERS).read_dir().into_iter().flatten().flatten() {
                let noted = parse(&entry.file_name()).filter(|it| is_undone(it.0, it.1));
                let Some(((.., answer), path)) = noted.zip(entry.path().read_link().ok()) else {
                    continue;
                };
                // The job has removed it itself, or an image brings it back.
                let comes_back = || {
                    let used = store.join(USES).join(crate::journal::link_name(&path));
                    self.read(&path).is_some() || used.symlink_metadata().is_ok()
                };
                match self.answer_for(&path) {
                    Some(now)
                        if now != answer && !is_feed(&path) && !(now == ABSENT && comes_back()) =>
                    {
                        return Err(io::Error::other(format!(
                            "another process has made, changed or removed {} since the job looked at it; \
                             if the result may depend on when it sees that, run with --feed",
                            path.display()
                        )));
                    }
                    _ => checked.push(entry.path()),
                }
            }
        }
        checked.into_iter().for_each(|answer| _ = fs::remove_file(answer));
        Ok(())
    }
}
