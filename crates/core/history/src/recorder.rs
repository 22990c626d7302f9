//! Writes one history file.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};

use crate::record::{EXTENSION, HEADER, unix_ns};
use crate::{Event, Record};

const PENDING_BYTES_MAX: usize = 1 << 20;
const PAUSE_NS: u64 = 100_000_000;

/// Collects records in memory and appends them to a file in batches.
///
/// The file stays open, and moves with its process. From another domain, opening and closing it
/// take three round trips, and a write takes none.
/// A killed writer loses its last batch, and the checker makes no claim about what that held.
pub struct Recorder {
    path: PathBuf,
    file: File,
    pending: Vec<u8>,
    written_unix_ns: u64,
}

impl Recorder {
    /// Makes a file of this writer's own, whose name starts with `name`.
    pub fn create(directory: &Path, name: &str) -> io::Result<Self> {
        let unix_ns = unix_ns();
        let path = std::path::absolute(directory.join(format!("{name}-{unix_ns}.{EXTENSION}")))?;
        let file = OpenOptions::new().append(true).create_new(true).open(&path);
        let file = file.map_err(|error| name_file(&path, error))?;
        Ok(Self { path, file, pending: HEADER.to_vec(), written_unix_ns: 0 })
    }

    pub fn record(&mut self, event: Event) -> io::Result<()> {
        let record = Record::now(event);
        postcard::to_io(&record, &mut self.pending).map_err(io::Error::other)?;
        let stale = record.unix_ns.abs_diff(self.written_unix_ns) > PAUSE_NS;
        if stale || self.pending.len() >= PENDING_BYTES_MAX {
            self.flush()?;
            self.written_unix_ns = unix_ns();
        }
        Ok(())
    }

    /// Records an event that must survive if the writer is killed next.
    pub fn record_now(&mut self, event: Event) -> io::Result<()> {
        self.record(event)?;
        self.flush()
    }

    pub(crate) fn descriptor(&self) -> RawFd {
        self.file.as_raw_fd()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.pending).map_err(|error| name_file(&self.path, error))?;
        self.pending.clear();
        Ok(())
    }
}

fn name_file(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot write the history {}: {error}", path.display()))
}
