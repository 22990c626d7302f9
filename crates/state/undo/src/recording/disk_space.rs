//! Keeps the journal from taking the disk space that the job needs.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use causeway_watch::{Edit, Found, Room, Share, Stores};

use crate::base::disk::{self, tolerate};
use crate::base::identity::Volumes;
use crate::base::record::{BLOCK_BYTES, Key};
use crate::base::store::Store;
use crate::base::store::interval::Interval;
use crate::base::store::keeping::Annexes;

/// Room for the writes that others make between two of one writer's looks. A small disk has a sixteenth.
const RESERVE_BYTES_MAX: u64 = 256 << 20;
/// The reserve of inodes, for the same reason.
const RESERVE_FILES_MAX: u64 = 4096;
/// A writer looks at a disk again after this time, or when it has used this part of the room that it saw.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
const SHARES: u64 = 8192;

/// One writer's knowledge of the room on one disk. Asking a file server takes a round trip.
#[derive(Default)]
pub struct SpaceGauge {
    allowance: u64,
    looked_at: Option<Instant>,
    weighed_at: Option<Instant>,
    file_allowance: u64,
    counted_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Bytes,
    Inodes,
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|time| time.elapsed() < LOOK_PERIOD)
}

impl SpaceGauge {
    /// Whether the disk is about to be too full for this edit, although the stores hold room on it.
    pub fn is_short(&mut self, file: &Found, edit: Edit, stores: impl Fn() -> Stores) -> bool {
        let bytes = match edit {
            // `fallocate` is seen as a write of nothing at its end, and a clone has no length and takes no room.
            Edit::Write { offset, length: 0 } => offset.saturating_sub(file.stat.stx_size),
            Edit::Write { length: u64::MAX, .. } => return false,
            Edit::Write { length, .. } | Edit::Append { length } => length,
            _ => return false,
        };
        if bytes < self.allowance && is_recent(self.looked_at) {
            self.allowance -= bytes;
            return false;
        }
        let Ok(Share { all, free }) = Room::at(&file.path).map(|it| it.bytes) else { return false };
        let spare = free.saturating_sub(bytes).saturating_sub(RESERVE_BYTES_MAX.min(all / 16));
        (self.allowance, self.looked_at) = (spare / SHARES, Some(Instant::now()));
        if spare > 0 || bytes < free && is_recent(self.weighed_at) {
            return false;
        }
        self.weighed_at = Some(Instant::now());
        // A few blocks are not worth the job's snapshots, unless this very write needs them.
        let held = held_bytes(&stores(), file.device());
        held > 0 && held >= if bytes < free { BLOCK_BYTES } else { BLOCK_BYTES.min(bytes - free) }
    }

    /// Whether the disk is about to lack an inode for a new file in this directory, although the stores hold some.
    pub fn lacks_inodes(&mut self, directory: &Found, stores: impl Fn() -> Stores) -> bool {
        if self.file_allowance > 0 && is_recent(self.counted_at) {
            self.file_allowance -= 1;
            return false;
        }
        let Ok(Room { inodes, .. }) = Room::at(&directory.path) else { return false };
        let spare = inodes.free.saturating_sub(RESERVE_FILES_MAX.min(inodes.all / 16));
        (self.file_allowance, self.counted_at) = (spare / SHARES, Some(Instant::now()));
        // Fewer records than there are free inodes are not worth the job's snapshots.
        spare == 0 && held_inodes(&stores(), directory.device()) > inodes.free
    }
}

fn held_inodes(stores: &Stores, device: u64) -> u64 {
    let is_there = |store: &&PathBuf| Found::at(store.into()).is_ok_and(|it| it.device() == device);
    let stores = stores.0.iter().filter(is_there).map(|it| Store { directory: it.clone() });
    let intervals =
        stores.flat_map(|store| store.intervals()).flat_map(|all| [all.0, all.1].concat());
    intervals.flat_map(|it| it.keys()).flatten().filter(|key| Need::Inodes.takes(key)).count()
        as u64
}

impl Need {
    fn takes(self, key: &Key) -> bool {
        match self {
            Self::Bytes => key.has_bytes(),
            // Its writer has it open.
            Self::Inodes => !matches!(key, Key::IntentLog(_)),
        }
    }
}

/// The room on a device that only these stores take.
fn held_bytes(stores: &Stores, device: u64) -> u64 {
    let in_store = |directory: &PathBuf| {
        let store = Store { directory: directory.clone() };
        let ((counted, undone), annexes) = (store.intervals()?, Annexes::of(&store)?);
        let mut bytes = 0;
        for interval in counted.iter().chain(&undone) {
            let copies =
                interval.keys()?.into_iter().filter(Key::has_bytes).map(|key| interval.path(key));
            let is_only_here = |file: &Found| stores.count(file).is_none_or(|links| links == 0);
            let files = copies.chain(annexes.links(interval)).flat_map(Found::named);
            let files = files.filter(|file| file.device() == device && is_only_here(file));
            bytes += files.map(|file| file.stat.stx_blocks * 512).sum::<u64>();
        }
        io::Result::Ok(bytes)
    };
    stores.0.iter().flat_map(in_store).sum()
}

/// Frees all the old files and bytes that a store holds, or all its records. No rollback to an earlier time is then
/// possible.
pub fn give_up(store: &Store, need: Need) -> io::Result<()> {
    let ((counted, undone), annexes) = (store.intervals()?, Annexes::of(store)?);
    let intervals = [counted, undone].concat();
    let remove = |path| tolerate(io::ErrorKind::NotFound, std::fs::remove_file(path));
    let free = |interval: &Interval| {
        interval.give_way()?;
        if need == Need::Inodes {
            interval.forfeit_notes()?;
        }
        let copies = interval.keys()?.into_iter().filter(|key| need.takes(key));
        copies.map(|key| interval.path(key)).try_for_each(remove)
    };
    // The console may be discarding one.
    intervals.iter().try_for_each(|it| tolerate(io::ErrorKind::NotFound, free(it)))?;
    let mut volumes = Volumes::new(Found::at(store.root().into())?.device());
    for link in intervals.iter().flat_map(|it| annexes.links(it)) {
        // Another file may now get its number, and must not pass for this one under a new name.
        if let Some(last) = disk::look(&link)?.filter(|it| it.stat.stx_nlink == 1) {
            let first_name = Key::FirstName(volumes.identify(&last, &link));
            intervals.iter().map(|it| it.path(first_name)).try_for_each(remove)?;
        }
        remove(link)?;
    }
    Ok(())
}
