//! Before a rank's call runs, its watcher has the NFS client ask the server about all that the call uses.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FileType, OFlags};

use super::drop_pages;
use crate::call::Found;
use crate::conceal::Answer;
use crate::filter::{ARCHITECTURE, NO_DATA};
use crate::naming::{Intent, Naming};
use crate::permit::QUESTION;
use crate::thread::{LINKS_MAX, Thread};

/// What a rank with a directory on NFS shows besides.
pub const READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_readv, libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];

/// Past this many files all are forgotten, and so checked again.
const FILES_MAX: usize = 64 << 10;

/// Two changes within one step of the server's clock leave the same times.
const CLOCK_STEP: Duration = Duration::from_millis(20);
const CLOCK_STEP_WITH_WHOLE_SECONDS: Duration = Duration::from_secs(2);

/// How far a node's NFS client can be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trust {
    /// As under any MPI: this rank and all of its host have always been here.
    #[default]
    Always,
    /// For each file, from its first check in this period. The job has used other kernels before.
    Renewed { period: u64 },
    /// The job uses its files through other kernels too.
    Never,
}

/// A device and an inode number.
type Key = (u64, u64);

struct Pages {
    /// The size and the time of the last change.
    version: (u64, i64, u32),
    first_seen: Instant,
    /// They were dropped so long after that, that any later change shows in the version.
    are_proven: bool,
}

#[derive(Default)]
pub struct Bypass {
    /// The job's directories on NFS. With none, nothing is done.
    pub(super) roots: Vec<PathBuf>,
    pub(super) trust: Trust,
    /// The processes that may have data on NFS mapped.
    pub(super) mappers: HashSet<u32>,
    /// The trust at their last question.
    pub(super) mappings_checked: Option<Trust>,
    /// Whether each device is NFS.
    devices: HashMap<u64, bool>,
    described: HashSet<Key>,
    pages: HashMap<Key, Pages>,
}

fn key(file: &Found) -> Key {
    (file.device(), file.stat.stx_ino)
}

/// Whether the caller or its descriptor has gone, or else the file, which then nobody changes any more.
fn has_gone(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
        || matches!(error.raw_os_error(), Some(libc::ESTALE | libc::ESRCH | libc::EBADF))
}

impl Bypass {
    pub fn new(roots: Vec<PathBuf>) -> Self {
        Self { roots, ..Self::default() }
    }

    pub fn is_needed(&self) -> bool {
        !self.roots.is_empty()
    }

    /// Does what must come before a call. Only the question about mappings has an answer.
    pub fn prepare(
        &mut self,
        trust: Trust,
        thread: Thread,
        data: &libc::seccomp_data,
    ) -> io::Result<Option<Answer>> {
        let is_full = self.described.len().max(self.pages.len()) > FILES_MAX;
        if std::mem::replace(&mut self.trust, trust) != trust || is_full {
            self.described.clear();
            self.pages.clear();
        }
        let ([first, second, _, fourth, fifth, _], number) = (data.args, data.nr.into());
        if (number, first as i32) == (libc::SYS_read, QUESTION) {
            return self.answer_question(thread).map(Some);
        } else if trust == Trust::Always || data.arch != ARCHITECTURE {
            return Ok(None);
        }
        if let Some(Naming { path, intent, .. }) = Naming::of(thread, number, data.args) {
            let paths = [&*path].into_iter().chain(intent.second_path());
            let on_nfs = paths.filter(|path| self.walk(path, &mut { LINKS_MAX })).count();
            // A name that comes or goes may tell of stores.
            if on_nfs > 0 && trust == Trust::Never && intent != Intent::Write {
                self.refresh_mappings()?;
            }
        }
        match number {
            libc::SYS_mmap
                if fourth as i32 & NO_DATA == 0 && self.before_reading(thread, fifth)? =>
            {
                self.note_mapper(thread);
            }
            libc::SYS_sendfile => _ = self.before_reading(thread, second)?,
            libc::SYS_splice | libc::SYS_copy_file_range => {
                _ = self.before_reading(thread, first)?
            }
            _ if READS.contains(&number) => _ = self.before_reading(thread, first)?,
            _ => {}
        }
        Ok(None)
    }

    pub(super) fn holds(&mut self, file: &Found) -> bool {
        if !self.devices.contains_key(&file.device())
            && let Ok(is_nfs) = super::holds_path(&file.path)
        {
            self.devices.insert(file.device(), is_nfs);
        }
        self.devices.get(&file.device()) == Some(&true)
    }

    /// Asks about each part of a path, and says whether any is on NFS. The client believes a directory's names,
    /// and the lack of one, until it sees the directory change. An error is left for the call itself to meet.
    fn walk(&mut self, path: &Path, links_left: &mut usize) -> bool {
        let (mut way, mut is_on_nfs) = (PathBuf::new(), false);
        for part in path.components() {
            way.push(part);
            // The links to a thread's descriptors and directory lead there, whatever their text is.
            let is_threads = match way.strip_prefix("/proc").map(Vec::from_iter) {
                Ok(parts) => parts.len() <= 2 || parts.len() == 3 && parts[1] == "fd",
                Err(_) => false,
            };
            let flags = if is_threads { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
            let Ok(found) = Found::with(way.clone(), flags | AtFlags::STATX_DONT_SYNC) else {
                break;
            };
            if found.kind() == FileType::Symlink {
                let (Ok(text), 1..) = (way.read_link(), *links_left) else { break };
                *links_left -= 1;
                is_on_nfs |= self.walk(&way.with_file_name(text), links_left);
            } else if self.holds(&found) {
                is_on_nfs = true;
                if self.trust == Trust::Never || self.described.insert(key(&found)) {
                    let _ = found.afresh();
                }
            }
        }
        is_on_nfs
    }

    /// Says whether the descriptor reads a file on NFS.
    fn before_reading(&mut self, thread: Thread, descriptor: u64) -> io::Result<bool> {
        let found = Found::at(thread.descriptor(descriptor)).ok();
        let found = found.filter(|it| it.kind() == FileType::RegularFile && self.holds(it));
        let cannot_read = OFlags::WRONLY | OFlags::PATH;
        let may_read = |_: &Found| {
            thread.opening(descriptor).is_ok_and(|it| !it.flags.intersects(cannot_read))
        };
        let Some(found) = found.filter(may_read) else { return Ok(false) };
        self.renew_pages(&found, || Ok(thread.duplicate(descriptor)?.into())).map(|()| true)
    }

    /// Drops a file's pages, unless they are known to be the server's.
    pub(super) fn renew_pages(
        &mut self,
        file: &Found,
        open: impl FnOnce() -> io::Result<File>,
    ) -> io::Result<()> {
        let known = self.pages.get(&key(file));
        if self.trust == Trust::Always || known.is_some() && self.trust != Trust::Never {
            return Ok(());
        }
        let asked = Instant::now();
        let stat = match file.afresh() {
            Err(error) if has_gone(&error) => return Ok(()),
            fresh => fresh?.stat,
        };
        let version = (stat.stx_size, stat.stx_ctime.tv_sec, stat.stx_ctime.tv_nsec);
        let known = known.filter(|known| known.version == version);
        if known.is_some_and(|known| known.are_proven) {
            return Ok(());
        }
        let first_seen = known.map_or_else(Instant::now, |known| known.first_seen);
        match open().and_then(|file| drop_pages(&file)) {
            Err(error) if has_gone(&error) => return Ok(()),
            dropped => dropped?,
        }
        let step = if version.2 == 0 { CLOCK_STEP_WITH_WHOLE_SECONDS } else { CLOCK_STEP };
        let are_proven = asked > first_seen + step;
        self.pages.insert(key(file), Pages { version, first_seen, are_proven });
        Ok(())
    }
}
