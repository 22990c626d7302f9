//! The files that a process needs of a node: its directory, and those that it has open or mapped.
//!
//! A survey lists them while the process runs, and the process lists them again once it has stopped. Only that list
//! is true of the image, so it goes ahead of it.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;

use causeway_watch::OpenFor;
use serde::{Deserialize, Serialize};

use crate::list::List;
use crate::mappings::{self, Kind, original_path};
use crate::shared::image::EXECUTE;
use crate::shared::text::{Failure, Text};
use crate::temporary::TemporaryFiles;

/// What an image names and does not hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Files {
    /// Empty if an image holds it.
    pub directory: OsString,
    pub mapped: Vec<MappedFile>,
    pub open: Vec<OpenFile>,
    /// The open files on which it has an exclusive lock.
    pub locked: Vec<OsString>,
    /// For a snapshot, the open files and directories that a rollback must find under their names. Each has its inode's
    /// lasting number, unless another file would do.
    pub named: Vec<(OsString, Option<u64>, OpenFor)>,
    /// The open files that it can read. A stopped process lists them only for a snapshot.
    pub readable: Vec<OsString>,
    /// Where a stopped process's sockets wait for callers. Its agent checks those at once, so no label needs them.
    #[serde(skip)]
    pub ports: Vec<SocketAddr>,
    /// What a process that stopped for a snapshot has taken from its mount's caches. Its agent must ask home.
    #[serde(skip)]
    pub assumptions: Vec<(OsString, Assumption)>,
    /// Whether such a process may run on before the snapshot's mark, for as long as it keeps these locks.
    #[serde(skip)]
    pub may_run_ahead: bool,
    #[serde(skip)]
    pub held_locks: Vec<HeldLock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldLock {
    pub descriptor: RawFd,
    /// The file's number on this node.
    pub inode: u64,
}

/// About the file that has a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Assumption {
    /// Its number on this node.
    Inode(u64),
    Size(u64),
    /// In nanoseconds since 1970, modulo 2^64.
    Modified(u64),
}

impl Assumption {
    pub fn modified(seconds: i64, nanoseconds: i64) -> Self {
        Self::Modified(seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds) as u64)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappedFile {
    /// The name that an image gives it.
    pub path: OsString,
    /// Where it is on this node, which differs if it was shipped here.
    pub local_path: OsString,
    /// Its number on this node.
    pub inode: u64,
    /// Some of it is executable.
    pub is_code: bool,
    /// Some mapping must show what is written to the file later.
    pub is_shared: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OpenFile {
    pub path: OsString,
    pub usage: Usage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    /// An equal copy of the file would do.
    Reads,
    /// It may be agreeing on something with other processes.
    Locks,
    Writes,
}

// What a record is of. An open file's is its `Usage`.
const DIRECTORY: u8 = 3;
const LOCKED: u8 = 4;
const NAMED: u8 = 5;
const READABLE: u8 = 6;
const PORT: u8 = 7;
const MAPPED: u8 = 8;
const CODE: u8 = 1;
const SHARED: u8 = 2;
const NAMED_APPENDED: u8 = 16;
const NAMED_WRITTEN: u8 = 17;
const NAMED_GUARD: u8 = 18;
const NAMED_SPARED: u8 = 19;
const ASSUMED_INODE: u8 = 20;
const ASSUMED_SIZE: u8 = 21;
const ASSUMED_MODIFIED: u8 = 22;
const MAY_RUN_AHEAD: u8 = 23;
const HELD_LOCK: u8 = 24;

/// [`Files`] without a heap. Each record is a kind, an inode's number, and a path with a zero after it.
pub(crate) struct Inventory(List<u8>);

impl Inventory {
    /// Lists the directory and the mappings, but for those that begin in the ranges of `ours`.
    pub fn begin(
        directory: &[u8],
        ours: &[Range<usize>],
        temporary: &TemporaryFiles,
    ) -> Result<Inventory, Failure> {
        let mut this = Inventory(List::new());
        if !temporary.carries(directory) {
            this.add(DIRECTORY, 0, directory)?;
            this.add_named(directory, None, OpenFor::Reading)?;
        }
        this.add_mappings(std::process::id(), ours, temporary).map(|()| this)
    }

    pub fn add_mappings(
        &mut self,
        pid: u32,
        ours: &[Range<usize>],
        temporary: &TemporaryFiles,
    ) -> Result<(), Failure> {
        mappings::each_of(pid, |region| match region.classify() {
            _ if ours.iter().any(|range| range.contains(&region.span.start)) => Ok(()),
            Ok(Kind::File { shared }) if !(shared && temporary.carries(region.name)) => {
                let code = if region.protection & EXECUTE != 0 { CODE } else { 0 };
                self.add(
                    MAPPED | code | if shared { SHARED } else { 0 },
                    region.inode.1,
                    region.name,
                )
            }
            _ => Ok(()),
        })
    }

    pub fn add_open(
        &mut self,
        path: &[u8],
        usage: Usage,
        is_exclusive: bool,
    ) -> Result<(), Failure> {
        self.add(usage as u8, 0, path)?;
        if is_exclusive { self.add(LOCKED, 0, path) } else { Ok(()) }
    }

    pub fn add_named(
        &mut self,
        path: &[u8],
        inode: Option<u64>,
        usage: OpenFor,
    ) -> Result<(), Failure> {
        let kind = match usage {
            OpenFor::Reading => NAMED,
            OpenFor::Appending => NAMED_APPENDED,
            OpenFor::WritingAtOffset => NAMED_WRITTEN,
            OpenFor::Guarding => NAMED_GUARD,
            OpenFor::ReadingWithSpare => NAMED_SPARED,
        };
        self.add(kind, inode.unwrap_or(0), path)
    }

    pub fn add_readable(&mut self, path: &[u8]) -> Result<(), Failure> {
        self.add(READABLE, 0, path)
    }

    pub fn add_assumption(&mut self, path: &[u8], assumption: Assumption) -> Result<(), Failure> {
        match assumption {
            Assumption::Inode(number) => self.add(ASSUMED_INODE, number, path),
            Assumption::Size(bytes) => self.add(ASSUMED_SIZE, bytes, path),
            Assumption::Modified(time) => self.add(ASSUMED_MODIFIED, time, path),
        }
    }

    pub fn allow_running_ahead(&mut self) -> Result<(), Failure> {
        self.add(MAY_RUN_AHEAD, 0, b"")
    }

    pub fn add_held_lock(&mut self, descriptor: RawFd, inode: u64) -> Result<(), Failure> {
        self.add(HELD_LOCK, inode, Text::<16>::format(format_args!("{descriptor}")).bytes())
    }

    pub fn add_port(&mut self, address: SocketAddr) -> Result<(), Failure> {
        self.add(PORT, 0, Text::<64>::format(format_args!("{address}")).bytes())
    }

    fn add(&mut self, kind: u8, inode: u64, path: &[u8]) -> Result<(), Failure> {
        [&[kind][..], &inode.to_le_bytes(), path, &[0]]
            .iter()
            .try_for_each(|part| self.0.extend(part).map(drop))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Files {
    /// Reads an inventory. Nothing, if it is damaged.
    pub fn decode(mut records: &[u8]) -> Option<Files> {
        let (mut files, mut mapped) = (Files::default(), BTreeMap::new());
        while let Some((&kind, rest)) = records.split_first() {
            let (inode, rest) = rest.split_first_chunk()?;
            let (name, rest) = rest.split_at(rest.iter().position(|&byte| byte == 0)?);
            let (path, inode) = (OsStr::from_bytes(name).to_owned(), u64::from_le_bytes(*inode));
            records = &rest[1..];
            let number = Some(inode).filter(|&inode| inode != 0);
            match kind {
                DIRECTORY => files.directory = path,
                LOCKED => files.locked.push(path),
                NAMED => files.named.push((path, number, OpenFor::Reading)),
                NAMED_APPENDED => files.named.push((path, number, OpenFor::Appending)),
                NAMED_WRITTEN => files.named.push((path, number, OpenFor::WritingAtOffset)),
                NAMED_GUARD => files.named.push((path, number, OpenFor::Guarding)),
                NAMED_SPARED => files.named.push((path, number, OpenFor::ReadingWithSpare)),
                READABLE => files.readable.push(path),
                PORT => files.ports.push(path.to_str()?.parse().ok()?),
                ASSUMED_INODE => files.assumptions.push((path, Assumption::Inode(inode))),
                ASSUMED_SIZE => files.assumptions.push((path, Assumption::Size(inode))),
                ASSUMED_MODIFIED => files.assumptions.push((path, Assumption::Modified(inode))),
                MAY_RUN_AHEAD => files.may_run_ahead = true,
                HELD_LOCK => {
                    let descriptor = path.to_str()?.parse().ok()?;
                    files.held_locks.push(HeldLock { descriptor, inode });
                }
                MAPPED.. => {
                    let file = mapped.entry((name, inode)).or_insert_with(|| MappedFile {
                        path: OsStr::from_bytes(original_path(name)).to_owned(),
                        local_path: path,
                        inode,
                        ..MappedFile::default()
                    });
                    file.is_code |= kind & CODE != 0;
                    file.is_shared |= kind & SHARED != 0;
                }
                _ => {
                    let usage =
                        *[Usage::Reads, Usage::Locks, Usage::Writes].get(usize::from(kind))?;
                    files.open.push(OpenFile { path, usage });
                }
            }
        }
        files.mapped = mapped.into_values().collect();
        files.open.sort();
        files.open.dedup();
        Some(files)
    }

    /// The files from which it can read data with no call that is seen.
    pub fn inputs(&self) -> impl Iterator<Item = &OsString> {
        let data = self.mapped.iter().filter(|file| !file.is_code).map(|file| &file.path);
        self.readable.iter().chain(data)
    }

    /// Why the process may not be copied, unless `is_allowed` holds for each of its ports.
    pub fn forbidden_port(&self, is_allowed: impl Fn(SocketAddr) -> bool) -> Option<String> {
        let address = self.ports.iter().find(|&&address| !is_allowed(address))?;
        Some(crate::descriptors::refuse_port(*address).to_string())
    }

    /// Whether a node that has these has all of `others` too.
    pub fn cover(&self, others: &Files) -> bool {
        self.directory == others.directory
            && others.open.iter().all(|file| self.open.binary_search(file).is_ok())
            && others.mapped.iter().all(|file| self.mapped.contains(file))
    }
}
