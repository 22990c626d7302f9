//! What each writer may have done to each file, by which a rollback tells its changes from others'.
//!
//! Nothing here is needed to undo a change, so it is written without waiting for a disk. On a network's
//! file system a ledger therefore counts as complete only once its writer has sealed it.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use causeway_watch::Edit;
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use crate::disk::in_parallel;
use crate::interval::Interval;
use crate::record::{FileId, Key};

/// Room for the header, or for one file's encoded id and tally.
const SLOT_BYTES: usize = 64;

/// How long after its call was let through a write may stamp its file, beyond the time that its bytes
/// take. Too little would blame another writer for a stalled rank's own write, and end the job.
const STAMP_DELAY_MAX: Duration = Duration::from_secs(2);

/// The slowest that a write is taken to go.
const BYTES_A_SECOND_MIN: u64 = 1 << 20;

/// Bounds on what the job did to one file. Each call is counted as if it had succeeded.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The furthest that a write at an offset reached.
    pub end: u64,
    pub appended: u64,
    /// The latest modification time that the job can have caused, in milliseconds since 1970.
    pub stamp_max: u64,
    /// Between two of this writer's calls, somebody else changed the file.
    pub saw_other: bool,
}

impl Tally {
    /// Counts an edit of a file that was last modified at `modified`.
    pub fn count(&mut self, edit: Edit, modified: Duration) {
        self.saw_other |= self.stamp_max > 0 && modified.as_millis() > self.stamp_max.into();
        let (end, appended, bytes) = match edit {
            Edit::Write { offset, length } => (offset.saturating_add(length), 0, length),
            Edit::Append { length } => (0, length, length),
            Edit::Resize(size) => (size, 0, 0),
            // These can lead to any time stamp.
            Edit::Map { .. } | Edit::Attributes => (0, 0, u64::MAX),
        };
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let latest = now + STAMP_DELAY_MAX + Duration::from_secs(bytes / BYTES_A_SECOND_MIN);
        self.add(Self { end, appended, stamp_max: latest.as_millis() as u64, saw_other: false });
    }

    fn add(&mut self, other: Self) {
        self.end = self.end.max(other.end);
        self.appended = self.appended.saturating_add(other.appended);
        self.stamp_max = self.stamp_max.max(other.stamp_max);
        self.saw_other |= other.saw_other;
    }
}

/// How far a ledger can be believed. It is the file's first byte, which a lost write leaves at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// Its writer may have died with some of it.
    Partial,
    /// Complete. Time stamps come from a server's clock, whenever it gets the bytes, and prove nothing.
    Sealed,
    /// Complete, and on the clock that stamps the files.
    Local,
}

pub struct Ledger {
    file: File,
    slots: u64,
    trust_when_closed: Trust,
}

impl Ledger {
    pub fn create(interval: &Interval, is_local: bool) -> io::Result<Self> {
        let file = File::create_new(interval.path(Key::Ledger(rand::random())))?;
        if is_local {
            file.write_all_at(&[Trust::Local as u8], 0)?;
        }
        Ok(Self {
            file,
            slots: 0,
            trust_when_closed: if is_local { Trust::Local } else { Trust::Sealed },
        })
    }

    pub fn new_slot(&mut self) -> u64 {
        self.slots += 1;
        self.slots
    }

    pub fn write(&self, slot: u64, file: FileId, tally: Tally) -> io::Result<()> {
        let mut bytes = codec::encode(&(file, tally));
        assert!(bytes.len() <= SLOT_BYTES, "five numbers and a flag fit in a slot");
        bytes.resize(SLOT_BYTES, 0);
        self.file.write_all_at(&bytes, slot * SLOT_BYTES as u64)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        if self.trust_when_closed == Trust::Sealed && self.file.sync_data().is_ok() {
            // Without the seal it is only believed less.
            let _ = self.file.write_all_at(&[Trust::Sealed as u8], 0);
        }
    }
}

/// The sum of many ledgers.
pub struct Account {
    pub files: HashMap<FileId, Tally>,
    pub trust: Trust,
}

impl Default for Account {
    fn default() -> Self {
        Self { files: HashMap::new(), trust: Trust::Local }
    }
}

impl Account {
    pub fn read(interval: &Interval, keys: &[Key]) -> io::Result<Self> {
        let mut account = Self::default();
        let ledgers = Vec::from_iter(keys.iter().filter(|key| matches!(key, Key::Ledger(_))));
        for bytes in in_parallel(&ledgers, |&&key| std::fs::read(interval.path(key)))? {
            let trust = [Trust::Sealed, Trust::Local]
                .into_iter()
                .find(|&it| bytes.first() == Some(&(it as u8)));
            account.trust = account.trust.min(trust.unwrap_or(Trust::Partial));
            let slots = bytes.chunks_exact(SLOT_BYTES).skip(1);
            for (file, tally) in slots.flat_map(codec::decode::<(FileId, Tally)>) {
                let known = account.files.entry(file).and_modify(|known| {
                    known.add(tally);
                    // Each of two writers sees the other.
                    known.saw_other = false;
                });
                known.or_insert(tally);
            }
        }
        Ok(account)
    }

    /// Adds the account of another interval.
    pub fn add(&mut self, other: Self) {
        self.trust = self.trust.min(other.trust);
        other
            .files
            .into_iter()
            .for_each(|(file, tally)| self.files.entry(file).or_default().add(tally));
    }

    /// Writes it as one ledger.
    pub fn save(&self, interval: &Interval) -> io::Result<()> {
        let mut ledger = Ledger::create(interval, self.trust == Trust::Local)?;
        ledger.trust_when_closed = self.trust;
        self.files.iter().try_for_each(|(&file, &tally)| {
            let slot = ledger.new_slot();
            ledger.write(slot, file, tally)
        })
    }
}
