//! Where a job's input comes from: first a regular file, which can be read again, and then a stream, which cannot.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::SavedInput;
use crate::patient::Patient;

#[derive(Default)]
pub struct Source {
    pub file: Option<Arc<InputFile>>,
    pub stream: Option<Patient>,
}

pub struct InputFile {
    file: File,
    /// The offset in the input of the byte at `position` in the file.
    pub start: u64,
    position: u64,
    /// Unless it is Causeway's own copy.
    pub name: Option<Named>,
}

/// A file as it was when the job began, for another process to find.
#[derive(Clone, Serialize, Deserialize)]
pub struct Named {
    path: OsString,
    position: u64,
    stamp: Stamp,
}

/// A size, and the time of the last write.
type Stamp = (u64, i64, i64);

fn stamp_of(file: &File) -> io::Result<Stamp> {
    file.metadata().map(|it| (it.len(), it.mtime(), it.mtime_nsec()))
}

/// `nohup` leaves standard input open for writing only, which counts as empty.
pub fn or_empty(read: io::Result<usize>) -> io::Result<usize> {
    read.or_else(|error| if error.raw_os_error() == Some(libc::EBADF) { Ok(0) } else { Err(error) })
}

impl Source {
    pub fn of(input: impl AsFd) -> io::Result<Self> {
        let mut file = File::from(input.as_fd().try_clone_to_owned()?);
        let found = file.metadata()?;
        if !found.is_file() {
            let is_null = std::fs::metadata("/dev/null").is_ok_and(|it| it.rdev() == found.rdev());
            return Ok(Self { file: None, stream: (!is_null).then(|| Patient::new(file.into())) });
        }
        let (position, stamp) = (file.stream_position()?, stamp_of(&file)?);
        let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let name = path.ok().map(|path| Named { path: path.into(), position, stamp });
        Ok(Self { file: Some(InputFile { file, start: 0, position, name }.into()), stream: None })
    }

    /// What was saved in this file, and unless that is all, `input`.
    pub fn after(file: File, saved: SavedInput, input: impl AsFd) -> io::Result<Self> {
        let stream = (!saved.is_whole).then(|| input.as_fd().try_clone_to_owned()).transpose()?;
        let file = InputFile { file, start: saved.start, position: 0, name: None };
        Ok(Self { file: Some(file.into()), stream: stream.map(Patient::new) })
    }
}

impl InputFile {
    /// Gives fewer bytes only at its end.
    pub fn read(&self, offset: u64, length_max: usize) -> io::Result<Vec<u8>> {
        let (mut bytes, mut length) = (vec![0; length_max], 0);
        let at = |length| self.position_of(offset) + length as u64;
        while let more @ 1.. = or_empty(self.file.read_at(&mut bytes[length..], at(length)))? {
            length += more;
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Reads, and leaves whoever shares the descriptor, such as the script's next command, only what follows.
    pub fn consume(&self, offset: u64, length_max: usize) -> io::Result<Vec<u8>> {
        let bytes = self.read(offset, length_max)?;
        // After `nohup` the descriptor may be one that others write through.
        if !bytes.is_empty() {
            (&self.file).seek(SeekFrom::Start(self.position_of(offset) + bytes.len() as u64))?;
        }
        Ok(bytes)
    }

    fn position_of(&self, offset: u64) -> u64 {
        self.position + (offset - self.start)
    }
}

impl Named {
    /// It stands at the start of the input.
    pub fn open(&self) -> anyhow::Result<File> {
        let shown = self.path.display();
        let mut file = File::open(&self.path)
            .with_context(|| format!("cannot read {shown}, which was its standard input"))?;
        ensure!(
            stamp_of(&file)? == self.stamp,
            "{shown}, which was its standard input, has changed"
        );
        file.seek(SeekFrom::Start(self.position))?;
        Ok(file)
    }
}
