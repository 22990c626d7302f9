//! Loads and stores make no call. So a rank that may have a file on NFS mapped asks its watcher, at each message,
//! to send the stores to the server and to drop the pages that have changed there.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use rustix::fs::FileType;

use super::{Bypass, Trust};
use crate::call::Found;
use crate::conceal::Answer;
use crate::permit::{PERMIT_LIFETIME, QUESTION, now};
use crate::process::ProcessStatus;
use crate::thread::Thread;

// The watcher's answers, which say when to ask again.
const AT_NEXT_MESSAGE: usize = 1;
const SOON: usize = 2;
const AFTER_NEXT_MAPPING: usize = 3;

const NEVER: u64 = u64::MAX;

/// The time from which this process's messages ask.
static ASKS_FROM: AtomicU64 = AtomicU64::new(NEVER);

/// For a process that has mapped a file, or may have a new watcher.
pub fn expect_mappings() {
    ASKS_FROM.store(0, SeqCst);
}

/// Call this before a frame leaves, and before a program can act on one that has come. A neighbour may be
/// passing news on, so its frames count too.
#[inline]
pub fn refresh_mappings() {
    if ASKS_FROM.load(Relaxed) != NEVER {
        ask();
    }
}

/// The question is a `read`, which only a watcher with NFS is shown. The kernel rejects its descriptor.
#[cold]
#[allow(unsafe_code)]
fn ask() {
    if ASKS_FROM.load(SeqCst) > now() {
        return;
    }
    ASKS_FROM.store(NEVER, SeqCst);
    // SAFETY: nothing is read.
    let next = match unsafe { crate::unwatched(libc::SYS_read, [QUESTION as usize, 0, 0, 0, 0]) } {
        Ok(AFTER_NEXT_MAPPING) | Err(rustix::io::Errno::BADF) => NEVER,
        Ok(SOON) => now() + PERMIT_LIFETIME.as_nanos() as u64,
        _ => 0,
    };
    ASKS_FROM.fetch_min(next, SeqCst);
}

impl Bypass {
    /// For the question of [`refresh_mappings`].
    pub(super) fn answer_question(&mut self, thread: Thread) -> io::Result<Answer> {
        let is_news = self.mappings_checked.replace(self.trust) != Some(self.trust);
        if self.note_mapper(thread) || is_news || self.trust == Trust::Never {
            self.refresh_mappings()?;
        }
        Ok(Answer::of(Ok(match self.trust {
            _ if self.mappers.is_empty() => AFTER_NEXT_MAPPING,
            Trust::Never => AT_NEXT_MESSAGE,
            _ => SOON,
        })))
    }

    /// Says whether its process is new among them.
    pub(super) fn note_mapper(&mut self, thread: Thread) -> bool {
        let process = ProcessStatus::read(thread.0).ok().and_then(|status| status.number("Tgid"));
        process.is_some_and(|process| self.mappers.insert(process))
    }

    pub(super) fn refresh_mappings(&mut self) -> io::Result<()> {
        if self.trust == Trust::Never && !self.mappers.is_empty() {
            // `munmap` sends nothing, and leaves no trace of its file.
            for root in &self.roots {
                // The error may be any process's. A file's own is reported to its `msync` or `close`.
                let _ = rustix::fs::syncfs(File::open(root)?);
            }
        }
        for process in self.mappers.clone() {
            let mut files = mapped_data(process);
            files.retain(|(file, _)| self.holds(file));
            if files.is_empty() {
                self.mappers.remove(&process);
            }
            for (file, descriptor) in files {
                self.renew_pages(&file, || match descriptor {
                    Some(number) => Thread(process).duplicate(number).map(File::from),
                    None => File::open(&file.path),
                })?;
            }
        }
        Ok(())
    }
}

/// The access, inode number and path of each mapping of a file in a process's `maps`.
fn file_mappings(maps: &[u8]) -> impl Iterator<Item = (&str, Option<u64>, &OsStr)> {
    maps.split(|&byte| byte == b'\n').filter_map(|line| {
        let (head, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
        let words = Vec::from_iter(str::from_utf8(head).ok()?.split_whitespace());
        let [_, access, _, _, inode] = words[..] else { return None };
        Some((access, inode.parse().ok(), OsStr::from_bytes(path)))
    })
}

fn read_maps(process: u32) -> Vec<u8> {
    std::fs::read(format!("/proc/{process}/maps")).unwrap_or_default()
}

/// Whether a mapped file is a page that only one node's ranks and daemons share, in its agent's `state` directory.
pub fn is_nodes_own(file: &Path, state: &Path) -> bool {
    file.parent() == Some(state)
}

/// Whether a process can store to a file on NFS, other than its node's own. One that has lost its name counts by its
/// directory.
pub fn has_writable_mapping(process: u32, state: &Path) -> bool {
    let is_on_nfs = |path| Path::new(path).ancestors().find_map(|it| super::holds_path(it).ok());
    let maps = read_maps(process);
    let stored_to =
        file_mappings(&maps).filter(|(access, ..)| access.contains('w') && access.ends_with('s'));
    // Memory with no file has a name in `/`, or in `/dev`.
    let mut files = stored_to
        .map(|(.., path)| path)
        .filter(|it| Path::new(it).parent() != Some(Path::new("/")))
        .filter(|it| !is_nodes_own(Path::new(it), state));
    files.any(|path| is_on_nfs(path) == Some(true))
}

/// The files, other than code, that a process has mapped. One that has lost its name comes with a descriptor.
fn mapped_data(process: u32) -> Vec<(Found, Option<u64>)> {
    let maps = read_maps(process);
    let (mut inodes, mut code) = (BTreeMap::new(), HashSet::new());
    for (access, inode, path) in file_mappings(&maps) {
        inodes.insert(path, inode);
        code.extend(access.contains('x').then_some(path));
    }
    let descriptors = LazyCell::new(|| {
        let entries = std::fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten();
        Vec::from_iter(entries.flatten().filter_map(|entry| {
            Some((Found::at(entry.path()).ok()?, entry.file_name().to_str()?.parse().ok()))
        }))
    });
    let find = |(path, inode): (&OsStr, _)| {
        let is_it = |(file, _): &(Found, _)| Some(file.stat.stx_ino) == inode;
        let named = Found::at(path.into()).ok().map(|file| (file, None)).filter(is_it);
        named.or_else(|| descriptors.iter().find(|open| is_it(open)).cloned())
    };
    let files = inodes.into_iter().filter(|(path, _)| !code.contains(path)).filter_map(find);
    files.filter(|(file, _)| file.kind() == FileType::RegularFile).collect()
}
