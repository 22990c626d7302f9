//! An input that the mount keeps open between a program's opens of it, and the records that each thread reads.

use std::collections::HashMap;

use causeway_fence::Stamp;

use crate::protocol::{BlobId, Handle};

/// A handle of the mount's own. It is not among the inode's, which are the kernel's.
pub struct StandingOpen {
    handle: Handle,
    pub since: Stamp,
    /// A move must see a program that was rebuilt just before it, so no name is kept past one's start.
    pub job_version: u64,
    /// The version that home opened, once it has.
    pub blob: Option<BlobId>,
    /// The thread that opened each of the kernel's handles.
    openers: HashMap<Handle, u32>,
    /// Where each thread's last record began.
    records: HashMap<u32, u64>,
}

impl StandingOpen {
    pub fn new(handle: Handle, since: Stamp, job_version: u64) -> Self {
        let (openers, records) = Default::default();
        Self { handle, since, job_version, blob: None, openers, records }
    }

    pub fn note_opener(&mut self, handle: Handle, thread: u32) {
        self.openers.insert(handle, thread);
    }

    /// Notes where the record began that was read through a handle, and gives how far that lay beyond its thread's last.
    pub fn note_record(&mut self, handle: Handle, start: u64) -> Option<u64> {
        let before = self.records.insert(self.openers.remove(&handle)?, start)?;
        start.checked_sub(before)
    }

    /// Once home has opened it.
    pub fn open_handle(&self) -> Option<Handle> {
        self.blob.map(|_| self.handle)
    }
}
