//! Carries temporary files in the process's own memory.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{self, FileType, Mode, OFlags, RawDir, Stat};
use rustix::time::{ClockId, Timespec, clock_gettime};

use super::ledger::{self, Entry, Records};
use super::placing::{self, Stamp};
use super::roots;
use crate::descriptors::{self, Descriptor};
use crate::list::List;
use crate::procfs::DELETED;
use crate::shared::sys::{self, Attempt, PAGE};
use crate::shared::text::{Failure, Lossy, PathText};

/// Files that a rank has only read, such as those that a job script staged, follow it up to this much. Every
/// snapshot holds them again, and most are not read twice.
const INPUT_BYTES_MAX: u64 = 64 << 20;

struct Name {
    is_carried: bool,
    /// These are parts of the byte store.
    path: Range<usize>,
    content: Range<usize>,
    entry: Entry,
    status: Stat,
}

/// The temporary files that exist, in the order of their paths. Nothing here uses the heap.
pub struct TemporaryFiles {
    names: List<Name>,
    bytes: List<u8>,
    records: Records,
    /// By the clock that stamps files.
    listed_at: Timespec,
}

impl TemporaryFiles {
    pub fn list() -> Result<TemporaryFiles, Failure> {
        let mut this = TemporaryFiles {
            names: List::new(),
            bytes: List::new(),
            records: Records::read()?,
            listed_at: clock_gettime(ClockId::Realtime),
        };
        if !roots::are_known() {
            return Ok(this);
        }
        // A thread may have been stopped between opening a file and reporting it.
        for descriptor in descriptors::list(&[])?.iter().filter(|each| each.writes()) {
            let path = Descriptor::path(descriptor).unwrap_or(PathText::EMPTY);
            if !path.bytes().ends_with(DELETED) && path.bytes().starts_with(b"/") {
                this.add(Entry::Written, path.bytes())?;
            }
        }
        this.add_listed(&Records::read()?)?;
        this.choose_inputs();
        Ok(this)
    }

    /// Adds the names in `records`, and puts all in order.
    fn add_listed(&mut self, records: &Records) -> Result<(), Failure> {
        for record in records.distinct()?.iter() {
            let kinds = [Entry::Tree, Entry::Written, Entry::Read];
            if let Some(entry) = kinds.into_iter().find(|&entry| entry as u8 == record[0]) {
                self.add(entry, &record[1..])?;
            }
        }
        let mut next = 0;
        while let Some(name) = self.names.get(next) {
            if name.entry == Entry::Tree && kind(&name.status).is_dir() {
                self.add_children(&PathText::from_bytes(&self.bytes[name.path.clone()]))?;
            }
            next += 1;
        }
        let TemporaryFiles { names, bytes, .. } = self;
        names.sort_unstable_by_key(|name| (&bytes[name.path.clone()], name.entry));
        names.dedup_by(|one, other| bytes[one.path.clone()] == bytes[other.path.clone()]);
        Ok(())
    }

    /// A private file may be a key, such as a Kerberos ticket, and stays where it is.
    fn choose_inputs(&mut self) {
        let mut room = INPUT_BYTES_MAX;
        for name in self.names.iter_mut().filter(|name| !name.is_carried) {
            let is_private =
                !Mode::from_raw_mode(name.status.st_mode).intersects(Mode::RGRP | Mode::ROTH);
            let left = room.checked_sub(name.status.st_size as u64);
            if let Some(left) = left.filter(|_| kind(&name.status).is_file() && !is_private) {
                (name.is_carried, room) = (true, left);
            }
        }
    }

    fn add(&mut self, entry: Entry, path: &[u8]) -> Result<(), Failure> {
        if !roots::contain(path) {
            return Ok(());
        }
        let Ok(status) = fs::lstat(PathText::from_bytes(path).as_c_str()) else { return Ok(()) };
        if matches!(kind(&status), FileType::RegularFile | FileType::Directory | FileType::Symlink)
        {
            let path = self.bytes.extend(path)?;
            self.names.push(Name {
                is_carried: entry != Entry::Read,
                path,
                content: 0..0,
                entry,
                status,
            })?;
        }
        Ok(())
    }

    fn add_children(&mut self, path: &PathText) -> Result<(), Failure> {
        let how = OFlags::DIRECTORY | OFlags::CLOEXEC;
        let Ok(directory) = fs::open(path.as_c_str(), how, Mode::empty()) else { return Ok(()) };
        let mut buffer = [MaybeUninit::uninit(); PAGE];
        let mut children = RawDir::new(&directory, &mut buffer);
        while let Some(child) = children.next() {
            let child = child.or_cannot(format_args!("list {path}"))?;
            let (name, mut whole) = (child.file_name().to_bytes(), *path);
            if !matches!(name, b"." | b"..") {
                whole.push(b"/");
                whole.push(name);
                self.add(Entry::Tree, whole.bytes())?;
            }
        }
        Ok(())
    }

    fn carried(&self) -> impl DoubleEndedIterator<Item = &Name> {
        self.names.iter().filter(|name| name.is_carried)
    }

    /// Whether an image holds the file or directory at this path.
    pub fn carries(&self, path: &[u8]) -> bool {
        let found = self.names.binary_search_by_key(&path, |name| &self.bytes[name.path.clone()]);
        found.is_ok_and(|at| self.names[at].is_carried)
    }

    pub fn carried_bytes(&self) -> u64 {
        self.carried().map(|name| name.status.st_size as u64).sum()
    }

    /// Each regular file, and whether the process has written it.
    pub fn files(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let files = self.names.iter().filter(|name| kind(&name.status).is_file());
        files.map(|name| (&self.bytes[name.path.clone()], name.entry != Entry::Read))
    }

    /// Notes in the ledger how the files stand. Call this before the ledger's descriptor is saved.
    pub fn note_versions(&self) -> Result<(), Failure> {
        self.carried().try_for_each(|name| {
            let stamp = Stamp::of(&name.status);
            let entry = if name.entry == Entry::Read { Entry::Input } else { Entry::Version };
            ledger::append(entry, &[stamp.bytes(), &self.bytes[name.path.clone()]])
        })
    }

    /// Reads what the files hold. No other thread may run.
    pub fn read_contents(&mut self) -> Result<(), Failure> {
        for name in self.names.iter_mut().filter(|name| name.is_carried) {
            let path = PathText::from_bytes(&self.bytes[name.path.clone()]);
            if !kind(&name.status).is_dir() {
                name.content = self.bytes.grow(name.status.st_size as usize)?;
                let content = &mut self.bytes[name.content.clone()];
                let read = if kind(&name.status).is_symlink() {
                    fs::readlinkat_raw(fs::CWD, path.as_c_str(), content).map_err(Into::into)
                } else {
                    let file = sys::File::open(path.as_c_str(), sys::File::READ_ONLY);
                    file.and_then(|file| sys::fill(file.0.as_raw_fd(), content))
                };
                read.or_cannot(format_args!("read its temporary file {path}"))?;
            }
        }
        Ok(())
    }

    /// Makes the target's temporary directories show the files as they were. Only versions that the
    /// process itself left there are replaced or removed, unless there is a `rollback`: then it may have gone on
    /// from this image, and left any version.
    pub fn restore(&self, rollback: &CStr) -> Result<(), Failure> {
        let is_rollback = !rollback.is_empty();
        if is_rollback {
            super::leftovers::note_rollback(self.listed_at);
        }
        if let Ok(file) = fs::open(rollback, OFlags::CLOEXEC, Mode::empty()) {
            self.remove_newer(&file)?;
            let _ = fs::unlink(rollback);
        }
        let records = self.records.distinct()?;
        let versions = records.iter().filter_map(|it| it.strip_prefix(&[Entry::Version as u8]));
        // Backwards, what is in a directory comes before it.
        for (stamp, path) in versions.rev().filter_map(Stamp::split) {
            if !self.carries(path) {
                placing::remove(path, stamp);
            }
        }
        for name in self.carried() {
            let path = &self.bytes[name.path.clone()];
            let is_listed = |entry: Entry, stamp: &Stamp| {
                let mut record = PathText::from_bytes(&[entry as u8]);
                record.push(stamp.bytes());
                record.push(path);
                records.binary_search(&record.bytes()).is_ok()
            };
            let is_ours = |stamp: &Stamp| {
                is_rollback || is_listed(Entry::Version, stamp) || is_listed(Entry::Input, stamp)
            };
            if name.entry == Entry::Read
                && placing::holds_just(path, &self.bytes[name.content.clone()])
            {
                continue;
            }
            let content = &self.bytes[name.content.clone()];
            let placed = placing::place(path, &name.status, content, is_ours);
            placed
                .or_cannot(format_args!("put its temporary file {} on the target", Lossy(path)))?;
        }
        Ok(())
    }

    /// Removes what is in the ledgers of abandoned copies, and was made between this image and their end.
    fn remove_newer(&self, ledgers: &OwnedFd) -> Result<(), Failure> {
        let status = fs::fstat(ledgers).or_cannot("read a list of temporary files")?;
        let ended_at = Timespec { tv_sec: status.st_mtime, tv_nsec: status.st_mtime_nsec as i64 };
        let mut later = TemporaryFiles {
            records: Records::of(ledgers)?,
            names: List::new(),
            bytes: List::new(),
            listed_at: ended_at,
        };
        later.add_listed(&Records::of(ledgers)?)?;
        for name in later.carried().rev() {
            let path = &later.bytes[name.path.clone()];
            if !self.carries(path) {
                placing::remove_if_born(path, self.listed_at, ended_at);
            }
        }
        Ok(())
    }
}

pub fn kind(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}
