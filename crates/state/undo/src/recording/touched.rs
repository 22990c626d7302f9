//! A file that a writer has changed in the open interval: its old bytes, and what the writer knows of the new.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use causeway_access::{FileId, Work};
use causeway_watch::{Edit, Found};

use crate::base::disk::Draft;
use crate::base::intent_log::{Authors, IntentLog, Line, Slot, Tally, WriterId};
use crate::base::record::{BLOCK_BYTES, Key, stamp_of};
use crate::base::store::interval::Interval;
use crate::recording::calls::TICK;
use crate::recording::checksummer::Checksummer;
use crate::recording::stamps::{self, StampEntry};

/// How long after its call was let through a write may stamp its file, beyond the time that its bytes
/// take. This counts only for a call that is not seen to return.
pub const STAMP_DELAY_MAX: Duration = Duration::from_secs(2);
/// The slowest that a write is taken to go.
const BYTES_A_SECOND_MIN: u64 = 1 << 20;
/// A file server stamps a file when it gets the bytes, and asking for the stamp sends them. So that waits
/// until the writer has left the file alone for a second.
const RESTING_TICKS: u32 = (1000 / TICK.as_millis()) as u32;
/// Blocks whose copies go to the disk together. Each holds a descriptor.
const BLOCKS_AT_ONCE: usize = 16;

/// A file's device, inode and time of birth. The last tells it from a deleted file that had its number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileKey(u64, u64, i64, u32);

impl FileKey {
    pub fn of(file: &Found) -> Self {
        Self(
            file.device(),
            file.stat.stx_ino,
            file.stat.stx_btime.tv_sec,
            file.stat.stx_btime.tv_nsec,
        )
    }
}

pub struct Touched {
    id: FileId,
    /// The last name of the file that this writer knows.
    pub name: PathBuf,
    pub checksummer: Checksummer,
    writer: WriterId,
    /// Its size when the interval began. Only bytes below that need saving.
    old_size: u64,
    saved_blocks: BTreeSet<u64>,
    slot: Slot,
    tally: Tally,
    stamp_entry: Option<StampEntry>,
    /// Whether the tally's stamp says anything of this file.
    has_stamp: bool,
    is_mapped: bool,
    /// Whether a call was only taken to be over, so that no size is sure to be the last.
    may_grow: bool,
    open_calls: u32,
    idle_ticks: u32,
}

impl Touched {
    /// A file that this writer has made has no `old_size`.
    pub fn new(
        id: FileId,
        name: &Path,
        old_size: Option<u64>,
        writer: WriterId,
        slot: Slot,
    ) -> Self {
        Self {
            id,
            name: name.into(),
            checksummer: Checksummer::new(id),
            writer,
            old_size: old_size.unwrap_or(0),
            saved_blocks: BTreeSet::new(),
            slot,
            tally: Tally { authors: Authors::One(writer), ..Tally::default() },
            stamp_entry: None,
            has_stamp: false,
            is_mapped: false,
            may_grow: false,
            open_calls: 0,
            idle_ticks: 0,
        }
    }

    pub fn before(
        &mut self,
        interval: &Interval,
        intent_log: &mut IntentLog,
        file: &Found,
        edit: Edit,
        is_local: bool,
    ) -> io::Result<()> {
        let lost = match edit {
            Edit::Write { offset, length } => offset..offset.saturating_add(length),
            Edit::Resize(offset) | Edit::Map { offset } => offset..u64::MAX,
            // It lands below the old size only after a cut, which has saved those bytes.
            Edit::Append { .. } | Edit::Attributes | Edit::Times => 0..0,
        };
        let lost = lost.start..lost.end.min(self.old_size);
        if !lost.is_empty() {
            self.save(interval, intent_log, &file.path, lost, is_local)?;
        }
        if edit == Edit::Attributes {
            interval.save_attributes(Key::Attributes(self.id), &file.path)?;
        }
        if matches!(edit, Edit::Map { .. }) && !self.is_mapped {
            intent_log.add(&Line::Mapped(self.id, self.writer))?;
            self.is_mapped = true;
        }
        if is_local && self.open_calls == 0 {
            self.post_call(interval, file)?;
        }
        let work = match edit {
            // A clone has no length, and mostly fails.
            Edit::Write { length: u64::MAX, .. } => Work::TOUCH,
            Edit::Write { length, .. } | Edit::Append { length } => Work::writing(length),
            Edit::Map { .. } => Work::UNCOUNTED,
            Edit::Resize(_) | Edit::Attributes | Edit::Times => Work::TOUCH,
        };
        self.tally.add_work(file, work);
        self.count(edit, stamp_of(file), is_local);
        intent_log.set(self.slot, &Line::File(self.id, self.tally))?;
        (self.open_calls, self.idle_ticks) = (self.open_calls + 1, 0);
        Ok(())
    }

    /// Tells the other writers of a call, and learns from them whose stamp the file has, if it is not this one's.
    fn post_call(&mut self, interval: &Interval, file: &Found) -> io::Result<()> {
        if !self.has_stamp || stamp_of(file) > self.tally.stamp_max {
            self.tally.saw_stranger |= stamps::is_strangers(interval, file)?;
        }
        match &self.stamp_entry {
            Some(stamp_entry) => stamp_entry.before_call(),
            None => {
                StampEntry::begin(interval, file).map(|stamp_entry| self.stamp_entry = stamp_entry)
            }
        }
    }

    /// Allows for all that a call may do to a file which has this stamp.
    fn count(&mut self, edit: Edit, stamp: u64, is_local: bool) {
        let tally = &mut self.tally;
        tally.saw_other |= self.has_stamp && stamp > tally.stamp_max;
        let (end, appended, bytes) = match edit {
            Edit::Write { offset, length } => (offset.saturating_add(length), 0, Some(length)),
            Edit::Append { length } => (0, length, Some(length)),
            Edit::Resize(size) => (size, 0, Some(0)),
            // These can lead to any stamp.
            Edit::Map { .. } | Edit::Attributes | Edit::Times => (0, 0, None),
        };
        let latest = bytes.filter(|_| is_local).and_then(|bytes| {
            let delay = STAMP_DELAY_MAX + Duration::from_secs(bytes / BYTES_A_SECOND_MIN);
            (SystemTime::UNIX_EPOCH.elapsed().ok()? + delay).as_nanos().try_into().ok()
        });
        tally.end = tally.end.max(end);
        tally.appended = tally.appended.saturating_add(appended);
        tally.is_emptied = true;
        tally.size_max = u64::MAX;
        tally.stamp_max = tally.stamp_max.max(latest.unwrap_or(u64::MAX));
        self.has_stamp = true;
    }

    pub fn forget_stamp(&mut self) {
        self.has_stamp = false;
    }

    /// Says whether that was the last one.
    pub fn end_call(&mut self, has_returned: bool) -> bool {
        debug_assert!(self.open_calls > 0, "a call ends that has not begun");
        self.may_grow |= !has_returned;
        self.open_calls -= 1;
        self.open_calls == 0
    }

    pub fn has_rested(&mut self) -> bool {
        self.idle_ticks += 1;
        self.idle_ticks > RESTING_TICKS
    }

    /// The `path` of a call may be of a descriptor that has since been closed.
    pub fn find(&self, key: FileKey, path: Option<&Path>) -> Option<Found> {
        let find = |path: &Path| Found::at(path.into()).ok().filter(|it| FileKey::of(it) == key);
        path.and_then(find).or_else(|| find(&self.name))
    }

    /// Notes the size and the stamp that this writer's calls have left.
    pub fn stamp(&mut self, intent_log: &IntentLog, found: &Found) -> io::Result<()> {
        if !self.may_grow {
            self.tally.size_max = found.stat.stx_size;
        }
        self.tally.is_emptied = found.stat.stx_size == 0;
        if !self.is_mapped {
            self.tally.stamp_max = stamp_of(found);
            self.stamp_entry.iter().try_for_each(|stamp_entry| stamp_entry.set(stamp_of(found)))?;
        }
        intent_log.set(self.slot, &Line::File(self.id, self.tally))
    }

    /// Saves the old bytes in a range, as far as nobody has.
    fn save(
        &mut self,
        interval: &Interval,
        intent_log: &mut IntentLog,
        file: &Path,
        lost: Range<u64>,
        is_local: bool,
    ) -> io::Result<()> {
        let (id, old_size) = (self.id, self.old_size);
        debug_assert!(lost.end <= old_size, "only bytes from before the interval are saved");
        let copy = |bytes| {
            let draft = Draft::of(file, bytes, &interval.directory)?;
            draft.start_writing();
            interval.confirm_open().map(|()| draft)
        };
        // A host that dies may take its copy with it, although the job's write has reached the disk.
        let publish = |draft: Draft, key| {
            draft.file().sync_data()?;
            draft.publish(&interval.path(key))
        };
        if lost == (0..old_size) && self.saved_blocks.is_empty() {
            if !interval.has(Key::Whole(id))? {
                publish(copy(lost)?, Key::Whole(id))?;
            }
            return self.rely_on_whole(intent_log);
        }
        let blocks = lost.start / BLOCK_BYTES..lost.end.div_ceil(BLOCK_BYTES);
        let blocks = Vec::from_iter(blocks.filter(|index| !self.saved_blocks.contains(index)));
        for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
            let mut drafts = Vec::new();
            for &index in blocks {
                if !interval.has(Key::Block(id, index))? {
                    let bytes = index * BLOCK_BYTES..old_size.min((index + 1) * BLOCK_BYTES);
                    drafts.push((copy(bytes)?, Key::Block(id, index)));
                }
            }
            // Whoever saved the whole file may have changed it before those copies were made.
            if !drafts.is_empty() && interval.has_afresh(Key::Whole(id), is_local)? {
                return self.rely_on_whole(intent_log);
            }
            drafts.into_iter().try_for_each(|(draft, key)| publish(draft, key))?;
            for &index in blocks {
                intent_log.add(&Line::Saved(Key::Block(id, index)))?;
                self.saved_blocks.insert(index);
            }
        }
        Ok(())
    }

    fn rely_on_whole(&mut self, intent_log: &mut IntentLog) -> io::Result<()> {
        intent_log.add(&Line::Saved(Key::Whole(self.id)))?;
        self.old_size = 0;
        Ok(())
    }
}
