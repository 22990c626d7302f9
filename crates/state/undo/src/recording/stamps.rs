//! The time stamp that each writer has left on each file, by which one writer tells another's from a stranger's.
//!
//! This is only for a local disk, where a call stamps its file itself and all writers share one kernel.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use causeway_watch::Found;

use crate::base::record::stamp_of;
use crate::base::store::interval::Interval;

/// An interval's entries are spread over so many files, since a writer reads all of one.
const SHEETS: u64 = 64;
/// What an entry says while a call is open, which may leave any stamp.
const ANY: u64 = u64::MAX;

/// A file's inode number and time of birth.
type Label = [u64; 2];

/// A label, a stamp, and padding that keeps an entry within one page.
const ENTRY_BYTES: usize = 32;
const STAMP_AT: u64 = size_of::<Label>() as u64;

/// One writer's entry about one file.
pub struct StampEntry {
    sheet: PathBuf,
    offset: u64,
}

/// Nothing, if the file cannot be told from an earlier one with its number.
fn label(file: &Found) -> Option<Label> {
    let birth = file.stat.stx_btime;
    let nanoseconds =
        (birth.tv_sec as u64).wrapping_mul(1_000_000_000).wrapping_add(birth.tv_nsec.into());
    (nanoseconds != 0).then_some([file.stat.stx_ino, nanoseconds])
}

fn sheet(interval: &Interval, [inode, _]: Label) -> PathBuf {
    interval.directory.join(format!("stamps-{}", inode % SHEETS))
}

impl StampEntry {
    /// For a writer's first call on a file.
    pub fn begin(interval: &Interval, file: &Found) -> io::Result<Option<Self>> {
        let Some(label @ [inode, birth]) = label(file) else { return Ok(None) };
        let sheet = sheet(interval, label);
        let mut end = File::options().append(true).create(true).open(&sheet)?;
        end.write_all([inode, birth, ANY, 0].map(u64::to_ne_bytes).as_flattened())?;
        Ok(Some(Self { offset: end.stream_position()? - ENTRY_BYTES as u64, sheet }))
    }

    pub fn before_call(&self) -> io::Result<()> {
        self.set(ANY)
    }

    /// A stamp that is read half-written is no lower than the one that is set.
    pub fn set(&self, stamp: u64) -> io::Result<()> {
        let sheet = File::options().write(true).open(&self.sheet)?;
        sheet.write_all_at(&stamp.to_ne_bytes(), self.offset + STAMP_AT)
    }
}

/// The latest stamp that a writer of this interval may have left.
fn latest(interval: &Interval, label: Label) -> io::Result<Option<u64>> {
    let bytes = match std::fs::read(sheet(interval, label)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let words = |entry: &[u8; ENTRY_BYTES]| -> [u64; 3] {
        std::array::from_fn(|at| u64::from_ne_bytes(entry.as_chunks().0[at]))
    };
    let entries = bytes.as_chunks().0.iter().map(words);
    Ok(entries.filter(|entry| entry[..2] == label).map(|[.., stamp]| stamp).max())
}

/// Whether the job has changed the file in this interval, and another process after that.
pub fn is_strangers(interval: &Interval, file: &Found) -> io::Result<bool> {
    // An empty file holds nobody's bytes, and may have been made in the tick in which its label's last one was.
    let Some(label) = label(file).filter(|_| file.stat.stx_size > 0) else { return Ok(false) };
    let stamp = stamp_of(file);
    if latest(interval, label)?.is_none_or(|latest| stamp <= latest) {
        return Ok(false);
    }
    // After a snapshot that was given up, writers are not all in the same interval.
    for other in interval.store().intervals()?.0 {
        if latest(&other, label)? >= Some(stamp) {
            return Ok(false);
        }
    }
    // One of the job's calls may have set the time back since `file` was looked at.
    Ok(file.afresh().is_ok_and(|now| stamp_of(&now) == stamp))
}
