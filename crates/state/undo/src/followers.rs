//! Processes that follow a log by its descriptor, as `tail -f` does, when a rollback has given its name to a
//! [copy](crate::renewal).
//!
//! The old file gets whatever the copy gains beyond its end. That waits until it has lost its last name, so that no
//! archive and no rollback to an older snapshot can meet those bytes.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_watch::Users;

use crate::disk::{self, Entry, path_of};
use crate::retrieval::has_room;

const PERIOD: Duration = Duration::from_millis(500);

/// So much of a file's end shows whether it is text, and where its last line begins.
const TAIL_BYTES: u64 = 4096;

#[derive(Debug)]
pub struct FollowedLog {
    name: PathBuf,
    old: OwnedFd,
    copy: OwnedFd,
    /// The end, in the copy, of what the old file has got.
    passed: Option<u64>,
}

fn tail(file: &File, end: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; end.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut bytes, end.saturating_sub(TAIL_BYTES)).map(|()| bytes)
}

fn pin_file(name: &Path) -> Option<OwnedFd> {
    let file = disk::pin(&Entry::reach(name).ok()?.path).ok()?;
    path_of(&file).is_file().then_some(file)
}

impl FollowedLog {
    /// Nothing, unless the `old` file is text that another process has open.
    pub(crate) fn find(old: &Path, name: &Path) -> Option<Self> {
        matches!(Users::of(old), Users::Readers | Users::Writers).then_some(())?;
        let end = tail(&File::open(old).ok()?, old.metadata().ok()?.len()).ok()?;
        (end.contains(&b'\n') && !end.contains(&0)).then_some(())?;
        Some(Self {
            name: name.into(),
            old: disk::pin(old).ok()?,
            copy: pin_file(name)?,
            passed: None,
        })
    }

    /// Says whether anybody still follows it.
    fn pass_on(&mut self) -> io::Result<bool> {
        let (old, copy) = (path_of(&self.old), path_of(&self.copy));
        let (users, status) = (Users::of_open(&self.old), old.metadata()?);
        let has_news = copy.metadata()?.len() > self.passed.unwrap_or(status.len());
        if users == Users::Readers && status.nlink() == 0 && has_news && has_room(&self.old) {
            let (mut old, mut copy) =
                (File::options().read(true).append(true).open(old)?, File::open(copy)?);
            let start = self.passed.map_or_else(|| seam(&old, &copy, status.len()), Ok)?;
            copy.seek(SeekFrom::Start(start))?;
            self.passed = Some(start + io::copy(&mut copy, &mut old)?);
        }
        Ok(users != Users::Nobody)
    }
}

/// Where to go on in the copy. The replay's lines may have other lengths, and a whole line is not followed by half of one.
fn seam(old: &File, copy: &File, end: u64) -> io::Result<u64> {
    let begun = tail(copy, end)?.iter().rev().position(|&it| it == b'\n').unwrap_or(0);
    Ok(if tail(old, end)?.ends_with(b"\n") { end - begun as u64 } else { end })
}

impl std::fmt::Display for FollowedLog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "another process reads {}, so the replay goes on with a copy; `tail -F` shows its lines at once, and \
             `tail -f` once the older snapshots have gone",
            self.name.display()
        )
    }
}

/// A thread serves them while there are any.
#[derive(Default)]
pub struct FollowedLogs(Arc<Mutex<Vec<FollowedLog>>>);

impl FollowedLogs {
    /// Comes after each rollback, which may have replaced the earlier ones' copies too.
    pub fn add(&self, new: Vec<FollowedLog>) {
        let mut logs = self.0.lock().unwrap();
        for log in logs.iter_mut() {
            log.copy = match pin_file(&log.name) {
                Some(copy) => copy,
                None => continue,
            };
        }
        if logs.is_empty() && !new.is_empty() {
            let logs = Arc::downgrade(&self.0);
            // Without it they get their lines when the job ends.
            let _ = std::thread::Builder::new().spawn(move || {
                while logs.upgrade().is_some_and(|logs| Self(logs).pass_on()) {
                    std::thread::sleep(PERIOD);
                }
            });
        }
        logs.extend(new);
    }

    /// Says whether any is left. No failure here concerns the job.
    pub fn pass_on(&self) -> bool {
        let mut logs = self.0.lock().unwrap();
        logs.retain_mut(|log| log.pass_on().unwrap_or(false));
        !logs.is_empty()
    }
}
