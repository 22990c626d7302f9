//! A node's list of what one host's ranks have written on nodes' own disks.
//!
//! It has a ledger's form, and outlives ranks and the agent. An [`Entry::OwnDisk`] holds the host on this node, and an
//! [`Entry::OtherDisk`] stops a rank that looks for the name here. See `journal/writes-to-a-nodes-own-disk.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use causeway_checkpoint::temporary::{Entry, own_disk_variable};

use crate::AgentPlan;
use crate::census::records;

#[derive(Clone)]
pub struct DiskList(PathBuf);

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
        self.0.parent().map(fs::create_dir_all).transpose()?;
        File::options()
            .create(true)
            .append(true)
            .open(&self.0)?
            .write_all(&[record, b"\0"].concat())
    }

    /// For what another node has sent.
    pub fn add_foreign(&self, record: &[u8]) -> io::Result<()> {
        match Entry::OtherDisk.of(record).is_some_and(|rest| !rest.contains(&0)) {
            true => self.add(record),
            false => Err(ErrorKind::InvalidData.into()),
        }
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
