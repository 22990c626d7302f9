//! Writes one history file.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::record::{EXTENSION, HEADER, unix_ns};
use crate::{Event, Record};

const PENDING_BYTES_MAX: usize = 1 << 20;
const PAUSE_NS_MIN: u64 = 100_000_000;
const PAUSE_NS_MAX: u64 = 5_000_000_000;
/// A write from another domain takes three round trips. The next waits this many times as long.
const PAUSE_PER_WRITE: u64 = 9;

/// Collects records in memory and appends them to a file in batches.
///
/// The file is open only during a write, so a process that moves carries nothing but the batch.
/// A killed writer loses its last batch, and the checker makes no claim about what that held.
pub struct Recorder {
    path: PathBuf,
    pending: Vec<u8>,
    written_unix_ns: u64,
    pause_ns: u64,
}

impl Recorder {
    /// Makes a file of this writer's own, whose name starts with `name`.
    pub fn create(directory: &Path, name: &str) -> io::Result<Self> {
        let unix_ns = unix_ns();
        let path = std::path::absolute(directory.join(format!("{name}-{unix_ns}.{EXTENSION}")))?;
        let created = OpenOptions::new().write(true).create_new(true).open(&path);
        created
            .and_then(|mut file| file.write_all(HEADER))
            .map_err(|error| name_file(&path, error))?;
        Ok(Self { path, pending: Vec::new(), written_unix_ns: 0, pause_ns: 0 })
    }

    pub fn record(&mut self, event: Event) -> io::Result<()> {
        let record = Record::now(event);
        postcard::to_io(&record, &mut self.pending).map_err(io::Error::other)?;
        let stale = record.unix_ns.abs_diff(self.written_unix_ns) > self.pause_ns;
        if stale || self.pending.len() >= PENDING_BYTES_MAX {
            self.flush()?;
            self.written_unix_ns = unix_ns();
            let write_ns = self.written_unix_ns.saturating_sub(record.unix_ns);
            self.pause_ns = (PAUSE_PER_WRITE * write_ns).clamp(PAUSE_NS_MIN, PAUSE_NS_MAX);
        }
        Ok(())
    }

    /// Records an event that must survive if the writer is killed next.
    pub fn record_now(&mut self, event: Event) -> io::Result<()> {
        self.record(event)?;
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.pending.is_empty() {
            let opened = OpenOptions::new().append(true).open(&self.path);
            opened
                .and_then(|mut file| file.write_all(&self.pending))
                .map_err(|error| name_file(&self.path, error))?;
            self.pending.clear();
        }
        Ok(())
    }
}

fn name_file(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot write the history {}: {error}", path.display()))
}
