//! A node's list of what one host's ranks have written on nodes' own disks.
//!
//! It has a ledger's form, and outlives ranks and the agent. An [`Entry::OwnDisk`] holds the host on this node, and an
//! [`Entry::OtherDisk`] stops a rank that looks for the name here, or gives it the same directory.
//! See `journal/writes-to-a-nodes-own-disk.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Entry, boot_id, own_disk_variable};

use crate::AgentPlan;
use crate::census::{path_of, records};

#[derive(Clone)]
pub struct DiskList(PathBuf);

/// What a rank of a parted host is about to do on its node's own disk.
#[derive(Clone, Copy)]
pub(crate) struct DiskWrite<'a> {
    /// The boot id of the writer's node.
    pub boot: &'a str,
    /// Present if the call is `mkdir`. Every other node can make the same directory.
    pub permissions: Option<u32>,
    pub path: &'a Path,
}

impl<'a> DiskWrite<'a> {
    pub fn record(self) -> Vec<u8> {
        let permissions = self.permissions.map(|it| format!(" {it:o}")).unwrap_or_default();
        let path = self.path.as_os_str().as_bytes();
        [&[Entry::OtherDisk as u8], self.boot.as_bytes(), permissions.as_bytes(), path].concat()
    }

    pub fn parse(record: &'a [u8]) -> Option<Self> {
        let text = Entry::OtherDisk.of(record).filter(|text| !text.contains(&0))?;
        let (head, path) = text.split_at(text.iter().position(|&byte| byte == b'/')?);
        let mut words = str::from_utf8(head).ok()?.split(' ');
        let boot = words.next()?;
        let permissions = words.next().map(|it| u32::from_str_radix(it, 8)).transpose().ok()?;
        Some(Self { boot, permissions: permissions.map(|it| it & 0o777), path: path_of(path) })
    }
}

impl AgentPlan {
    pub fn disk_list(&self) -> DiskList {
        DiskList(self.origin.with_extension("disks"))
    }
}

impl DiskList {
    /// Lets a rank that no keeper watches add to the list.
    pub fn variable(&self) -> (std::ffi::OsString, std::ffi::OsString) {
        own_disk_variable(&self.0)
    }

    /// One write keeps the records of several processes apart.
    pub(crate) fn add(&self, record: &[u8]) -> io::Result<()> {
        debug_assert!(!record.contains(&0), "a zero would split the record");
        self.0.parent().map(fs::create_dir_all).transpose()?;
        File::options()
            .create(true)
            .append(true)
            .open(&self.0)?
            .write_all(&[record, b"\0"].concat())
    }

    /// For what another node has sent. Says whether this node contends for that directory, which it does if its own
    /// record is the list's first of the name. No later record changes that, so all contenders learn of the same rivals.
    pub fn add_foreign(&self, record: &[u8]) -> io::Result<bool> {
        let theirs = DiskWrite::parse(record).ok_or(ErrorKind::InvalidData)?;
        self.add(record)?;
        if theirs.permissions.is_none() {
            return Ok(false);
        }
        let bytes = self.read_from(0)?;
        let first = records(&bytes).filter_map(DiskWrite::parse).find(|it| it.path == theirs.path);
        Ok(first.is_some_and(|it| it.boot == boot_id()))
    }

    /// The whole records from `offset` on, each with its zero.
    pub(crate) fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = match File::open(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            file => (file?, Vec::new()),
        };
        file.seek(SeekFrom::Start(offset))?;
        file.read_to_end(&mut bytes)?;
        bytes.truncate(bytes.iter().rposition(|&byte| byte == 0).map_or(0, |last| last + 1));
        Ok(bytes)
    }

    pub(crate) fn all(&self, entry: Entry) -> io::Result<Vec<Vec<u8>>> {
        let bytes = self.read_from(0)?;
        Ok(records(&bytes).filter(|it| entry.of(it).is_some()).map(Vec::from).collect())
    }
}
