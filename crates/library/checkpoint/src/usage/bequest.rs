//! The times that each moved process's `/proc/PID/stat` lacks, for its relatives and commands to add.
//!
//! They are appended to the memfd that holds the rules for files' numbers, and so are read from its end.

use std::os::fd::AsFd;

use rustix::fs::OFlags;
use rustix::process::{Resource, getrlimit};

use super::{Account, START_TIME, first_start};
use crate::identity::open_bequest;
use crate::procfs;

const MARK: i64 = i64::from_be_bytes(*b"cw-times");

/// The mark, the pid, the start time here and at first, and the four times.
type Record = [[u8; 8]; 8];

pub struct TimesBefore {
    /// The user and system times of the process, and those of its children.
    pub microseconds: [[i64; 2]; 2],
    pub first_start: Option<i64>,
}

/// For a new copy whose accounts have been resumed. Without namespaces there is no place for this.
pub(crate) fn leave() -> Option<()> {
    let (file, pid) = (open_bequest("", OFlags::WRONLY | OFlags::APPEND)?, std::process::id());
    // The program's limit counts for a memfd too, and a write past it would end the process.
    let end = rustix::fs::fstat(&file).ok()?.st_size as u64 + size_of::<Record>() as u64;
    getrlimit(Resource::Fsize).current.is_none_or(|limit| end <= limit).then_some(())?;
    let [start] = procfs::stat(pid, [START_TIME])?;
    let TimesBefore { microseconds: [[a, b], [c, d]], first_start } =
        TimesBefore::of(Account::Process);
    let record: Record =
        [MARK, pid.into(), start as i64, first_start?, a, b, c, d].map(i64::to_ne_bytes);
    crate::descriptors::write_all(file.as_fd(), record.as_flattened()).ok()
}

impl TimesBefore {
    /// For the calling process, or one of its threads.
    pub fn of(account: Account) -> Self {
        let missing = |it: Account| it.with_missing(|| ()).1.microseconds();
        let first_start = first_start().filter(|_| account == Account::Process);
        Self { microseconds: [account, Account::Children].map(missing), first_start }
    }

    /// Nothing, unless that process has moved here with the caller's rank. A later one with its pid has another start time.
    pub fn of_relative(pid: u32) -> Option<Self> {
        let file = open_bequest("", OFlags::RDONLY)?;
        let mut place = rustix::fs::fstat(&file).ok()?.st_size as u64;
        loop {
            let mut record = Record::default();
            place = place.checked_sub(size_of::<Record>() as u64)?;
            rustix::io::pread(&file, record.as_flattened_mut(), place).ok()?;
            let [MARK, owner, start, first, a, b, c, d] = record.map(i64::from_ne_bytes) else {
                return None;
            };
            if owner == i64::from(pid) {
                let times = Self { microseconds: [[a, b], [c, d]], first_start: Some(first) };
                return (procfs::stat(pid, [START_TIME])? == [start as u64]).then_some(times);
            }
        }
    }
}
