//! What each writer did to each file and name, by which a rollback tells its changes from others'.
//!
//! A line is written before a call and allows for any outcome. It is narrowed once the call has returned.
//! Most lines are written without waiting for a disk. On a network's file system an intent log therefore counts as
//! complete only once its writer has sealed it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use causeway_access::{FileId, Work};
use causeway_watch::Found;
use causeway_wire::{MemberId, SnapshotId, Timeline, codec};
use serde::{Deserialize, Serialize};

use crate::base::identity::{Birth, nanoseconds};
use crate::base::record::{Key, NameId, stamp_of};
use crate::base::store::interval::Interval;

/// Room for the header, or for one line. No slot crosses a page, so each is written whole or not at all.
const SLOT_BYTES: usize = 128;
/// The header's second byte, if the writer syncs each [`NameEvent::Arriving`] before its call.
const SYNCS_ARRIVALS: u8 = 1;
/// The intent log into which merges add an interval's others. It sorts before them.
pub const SUM: Key = Key::IntentLog(0);
const SUM_DRAFT: &str = "next-sum";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Line {
    /// A slot of zeros.
    Blank,
    File(FileId, Tally),
    Name(NameId, NameEvent),
    /// A change has relied on this record.
    Saved(Key),
    /// The writer can change the file with no call, until it has ended.
    Mapped(FileId, WriterId),
    Ended(WriterId),
    /// As `File`, for one whose number a later file has got.
    Former(FileId, Tally),
    /// The job has worked on the file under this name, or has put it there.
    Named(NameId, Life),
    /// The job is about to remove or cut the file of this name, which is as given.
    Ending(NameId, Life, Extent),
    /// The mode that one of the job's calls has left.
    Mode(Life, LeftMode),
    /// This rank has set out to put something under the name.
    Maker(NameId, MemberId),
    /// A [`SUM`] has all that this intent log says.
    Includes(IntentLogId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IntentLogId {
    pub interval: (Timeline, SnapshotId),
    pub key: Key,
}

impl IntentLogId {
    pub fn of(interval: &Interval, key: Key) -> Self {
        Self { interval: (interval.timeline, interval.snapshot), key }
    }
}

/// A file, as apart from others that have had its number. A disk that keeps no time of birth gives zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Life {
    pub id: FileId,
    pub birth: u64,
}

impl Life {
    pub fn of(id: FileId, file: &Found) -> Self {
        Self { id, birth: birth_of(file) }
    }

    pub fn may_be(self, other: Self) -> bool {
        self.id == other.id && (self.birth == other.birth || self.birth == 0 || other.birth == 0)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub size: u64,
    /// Zero, if the job may yet set it back.
    pub stamp: u64,
}

/// The latest is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeftMode {
    /// The file's time of change and, since that moves in steps, the writer's own clock.
    times: [u64; 2],
    pub mode: u16,
}

impl LeftMode {
    /// For a call that has not returned.
    pub const UNKNOWN: Self = Self { times: [u64::MAX; 2], mode: 0 };

    pub fn of(file: &Found) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        Self { times: [nanoseconds(file.stat.stx_ctime) as u64, now], mode: file.stat.stx_mode }
    }
}

/// What a call did to a name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum NameEvent {
    /// It may have put something there.
    Arriving,
    Arrived(Birth),
    /// So many calls have failed, or have put something there that another took before it was seen.
    Unseen(u64),
    /// It may have taken this away.
    Leaving(Birth),
    Left(Birth),
    /// It has changed the name in some other way.
    Changed,
    /// So many files have come and gone.
    Passed(u64),
}

/// Bounds on what the job did to one file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The furthest that a write at an offset may have reached.
    pub end: u64,
    pub appended: u64,
    /// Its size after the writer's last call.
    pub size_max: u64,
    /// Its time of modification then, in nanoseconds since 1970.
    pub stamp_max: u64,
    pub authors: Authors,
    /// Between two of a writer's calls, somebody else changed the file.
    pub saw_other: bool,
    /// Between two of the job's calls, a process that is none of its writers did.
    pub saw_stranger: bool,
    /// The time of birth of the last file that has had its number, and what the job did to that one.
    pub work: (u64, Work),
    /// A writer's last call may have left it empty.
    pub is_emptied: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authors {
    #[default]
    None,
    One(WriterId),
    /// Each of them sees the others.
    Several,
}

fn birth_of(file: &Found) -> u64 {
    nanoseconds(file.stat.stx_btime) as u64
}

impl Tally {
    fn work_on(&self, file: &Found) -> Work {
        if self.work.0 == birth_of(file) { self.work.1 } else { Work::default() }
    }

    pub fn add_work(&mut self, file: &Found, work: Work) {
        self.work = (birth_of(file), self.work_on(file).and(work));
    }

    /// Vouches for a file as it is.
    pub fn as_found(file: &Found) -> Self {
        let size = file.stat.stx_size;
        Self {
            end: size,
            size_max: size,
            stamp_max: stamp_of(file),
            work: (birth_of(file), Work::default()),
            is_emptied: size == 0,
            ..Self::default()
        }
    }

    pub fn add(&mut self, other: Self) {
        self.end = self.end.max(other.end);
        self.appended = self.appended.saturating_add(other.appended);
        self.size_max = self.size_max.max(other.size_max);
        self.stamp_max = self.stamp_max.max(other.stamp_max);
        self.work = match self.work.0 == other.work.0 {
            true => (self.work.0, self.work.1.and(other.work.1)),
            false => self.work.max(other.work),
        };
        self.is_emptied |= other.is_emptied;
        self.saw_other |= other.saw_other;
        self.saw_stranger |= other.saw_stranger;
        self.authors = match (self.authors, other.authors) {
            (Authors::None, authors) | (authors, Authors::None) => authors,
            (ours, theirs) if ours == theirs => ours,
            _ => Authors::Several,
        };
    }
}

/// How far an intent log can be believed. It is the file's first byte, which a lost write leaves at zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// Its writer may have died with some of it.
    Partial,
    /// Complete. Time stamps come from a server, so a writer learns its own only once it rests.
    Sealed,
    /// Complete, and files are stamped by the calls that change them.
    Local,
}

impl Trust {
    pub fn of_complete(is_local: bool) -> Self {
        if is_local { Self::Local } else { Self::Sealed }
    }
}

#[derive(Clone, Copy)]
pub struct Slot(u64);

pub struct IntentLog {
    file: File,
    slots: u64,
    erased: Vec<Slot>,
    trust_when_closed: Trust,
}

fn encode(line: &Line) -> Vec<u8> {
    let mut bytes = codec::encode(line);
    assert!(bytes.len() <= SLOT_BYTES, "a line has at most eight large numbers");
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

impl IntentLog {
    pub fn create(interval: &Interval, is_local: bool) -> io::Result<Self> {
        let intent_log = Self::with_trust(interval, Trust::of_complete(is_local))?;
        if !is_local {
            intent_log.file.write_all_at(&[SYNCS_ARRIVALS], 1)?;
            intent_log.sync()?;
        }
        Ok(intent_log)
    }

    fn with_trust(interval: &Interval, trust: Trust) -> io::Result<Self> {
        Self::in_file(File::create_new(interval.path(Key::IntentLog(rand::random())))?, trust)
    }

    fn in_file(file: File, trust: Trust) -> io::Result<Self> {
        if trust == Trust::Local {
            file.write_all_at(&[Trust::Local as u8], 0)?;
        }
        Ok(Self { file, slots: 0, erased: Vec::new(), trust_when_closed: trust })
    }

    /// Writes a whole intent log.
    pub fn save(
        interval: &Interval,
        trust: Trust,
        lines: impl Iterator<Item = Line>,
    ) -> io::Result<()> {
        Self::with_trust(interval, trust)?.fill(lines)
    }

    /// Replaces an interval's [`SUM`] in one step.
    pub fn save_sum(
        interval: &Interval,
        trust: Trust,
        lines: impl Iterator<Item = Line>,
    ) -> io::Result<()> {
        let draft = interval.directory.join(SUM_DRAFT);
        let intent_log = Self::in_file(File::create(&draft)?, trust)?;
        intent_log.fill(lines).and_then(|()| intent_log.sync())?;
        // That seals it.
        drop(intent_log);
        std::fs::rename(draft, interval.path(SUM))
    }

    fn fill(&self, lines: impl Iterator<Item = Line>) -> io::Result<()> {
        let bytes = Vec::from_iter(lines.flat_map(|line| encode(&line)));
        self.file.write_all_at(&bytes, SLOT_BYTES as u64)
    }

    pub fn parse(bytes: &[u8]) -> (Trust, impl Iterator<Item = Line>) {
        let is_it = |&trust: &Trust| bytes.first() == Some(&(trust as u8));
        let trust = [Trust::Sealed, Trust::Local].into_iter().find(is_it);
        (
            trust.unwrap_or(Trust::Partial),
            bytes.chunks_exact(SLOT_BYTES).skip(1).flat_map(codec::decode),
        )
    }

    /// Whether it tells of all that its writer has put under any name, even if that host has lost power.
    pub fn has_synced_arrivals(bytes: &[u8]) -> bool {
        Self::parse(bytes).0 == Trust::Sealed || bytes.get(1) == Some(&SYNCS_ARRIVALS)
    }

    pub fn reserve(&mut self) -> Slot {
        self.erased.pop().unwrap_or_else(|| {
            self.slots += 1;
            Slot(self.slots)
        })
    }

    pub fn set(&self, slot: Slot, line: &Line) -> io::Result<()> {
        debug_assert!(
            (1..=self.slots).contains(&slot.0),
            "the slot is the header or another log's"
        );
        self.file.write_all_at(&encode(line), slot.0 * SLOT_BYTES as u64)
    }

    pub fn add(&mut self, line: &Line) -> io::Result<Slot> {
        let slot = self.reserve();
        self.set(slot, line).map(|()| slot)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    pub fn erase(&mut self, slot: Slot) -> io::Result<()> {
        debug_assert!(self.erased.last().is_none_or(|it| it.0 != slot.0), "a slot is erased twice");
        self.set(slot, &Line::Blank).map(|()| self.erased.push(slot))
    }
}

impl Drop for IntentLog {
    fn drop(&mut self) {
        if self.trust_when_closed == Trust::Sealed && self.file.sync_data().is_ok() {
            // Without the seal it is only believed less.
            let _ = self.file.write_all_at(&[Trust::Sealed as u8], 0);
        }
    }
}
