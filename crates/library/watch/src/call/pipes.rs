//! The named pipes that a rank and its commands use. One whose two ends are both theirs leads to no outsider.

use std::collections::{HashMap, VecDeque};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags};

use super::contact::Peer;
use super::{Found, name_of};
use crate::thread::{Unread, name};

/// A pipe that they used before this many others is taken to be an outsider's.
const REMEMBERED_MAX: usize = 256;

/// A device, an inode and its time of birth, since inodes are soon used again.
type PipeId = (u64, u64, i64, u32);

#[derive(Default)]
pub(crate) struct Pipes {
    made: VecDeque<PathBuf>,
    /// Those that they have opened only to read, and only to write.
    read: VecDeque<PipeId>,
    written: VecDeque<PipeId>,
    /// The writer may come first, so whom it reaches is known only at its first write.
    unwritten: HashMap<PipeId, Peer>,
    /// So may the reader of a pipe that they have made. Its `open` waits for a writer, who is therefore known by
    /// that thread's next call.
    opening: HashMap<u32, (PipeId, Peer)>,
}

fn remember<T: PartialEq>(list: &mut VecDeque<T>, item: T) {
    list.retain(|known| *known != item);
    list.push_front(item);
    list.truncate(REMEMBERED_MAX);
}

fn id(file: &Found) -> PipeId {
    let born = file.stat.stx_btime;
    (file.device(), file.stat.stx_ino, born.tv_sec, born.tv_nsec)
}

impl Pipes {
    pub fn before_making(&mut self, path: &Path) {
        name(path).into_iter().for_each(|name| remember(&mut self.made, name));
    }

    /// Gives the pipe, if the call lets the thread take an outsider's bytes from it.
    pub fn before_open(
        &mut self,
        thread: u32,
        path: &Path,
        flags: OFlags,
    ) -> Result<Option<Peer>, Unread> {
        let file = Found::at(path.into())?;
        if file.kind() != FileType::Fifo {
            return Ok(None);
        }
        // A mount may lead whoever opens a pipe to another than it describes.
        let file = name_of(&file.path, OFlags::empty()).and_then(Found::at).unwrap_or(file);
        let id = id(&file);
        let Some(Peer::Local(name)) = Peer::at(file, FileType::Fifo)? else { return Ok(None) };
        if flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
            self.unwritten.insert(id, Peer::Local(name.clone()));
        } else {
            remember(&mut self.read, id);
        }
        if flags.contains(OFlags::WRONLY) {
            remember(&mut self.written, id);
        }
        if self.written.contains(&id) {
            return Ok(None);
        } else if self.made.contains(&name) {
            self.opening.insert(thread, (id, Peer::Local(name)));
            return Ok(None);
        }
        Ok(Some(Peer::Local(name)))
    }

    /// The pipe that the thread's last call has opened for reading, if that is still to be judged.
    pub fn take_opened(&mut self, thread: u32) -> Option<(PipeId, Peer)> {
        self.opening.remove(&thread)
    }

    pub fn judge(&self, (id, pipe): (PipeId, Peer)) -> Option<Peer> {
        (!self.written.contains(&id)).then_some(pipe)
    }

    pub fn before_write(&mut self, file: &Found) -> Option<Peer> {
        let id = id(file);
        self.unwritten.remove(&id).filter(|_| !self.read.contains(&id))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    /// Whether a pipe counts after these calls, each by a thread of its own: `m` makes it, `r`, `w` and `b` open it
    /// to read, to write and for both, and `.` writes.
    fn counts(path: &Path, calls: &str) -> bool {
        let (mut pipes, mut found) = (Pipes::default(), Vec::new());
        for (thread, call) in (0..).zip(calls.chars()) {
            let mut open = |flags| pipes.before_open(thread, path, flags).ok().unwrap();
            match call {
                'r' => found.extend(open(OFlags::RDONLY)),
                'w' => found.extend(open(OFlags::WRONLY)),
                'b' => found.extend(open(OFlags::RDWR)),
                'm' => pipes.before_making(path),
                _ => found.extend(pipes.before_write(&Found::at(path.into()).unwrap())),
            }
        }
        for thread in 0..calls.len() as u32 {
            found.extend(pipes.take_opened(thread).and_then(|it| pipes.judge(it)));
        }
        assert!(found.iter().all(|it| *it == Peer::Local(path.into())));
        !found.is_empty()
    }

    #[test]
    fn a_named_pipe_counts_unless_the_rank_has_both_ends() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap().join("pipe");
        rustix::fs::mknodat(rustix::fs::CWD, &path, FileType::Fifo, 0o600.into(), 0).unwrap();
        for calls in ["w.", "r", "b", "mw.", "mr", "mb", "rw."] {
            assert!(counts(&path, calls), "{calls}");
        }
        for calls in ["w", "wr.", "mwr.", "mrw."] {
            assert!(!counts(&path, calls), "{calls}");
        }
    }

    #[test]
    fn a_pipe_with_no_name_does_not_count() {
        let (_reader, writer) = std::io::pipe().unwrap();
        let path = PathBuf::from(format!("/proc/self/fd/{}", writer.as_raw_fd()));
        assert!(!counts(&path, "w.") && !counts(&path, "r"));
    }
}
