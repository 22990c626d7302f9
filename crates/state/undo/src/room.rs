//! Keeps the journal, and what rollbacks have set aside, from taking the room that the job needs.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use causeway_watch::{Edit, Found, Room, Share, Stores};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::aside::{copy_across, origin};
use crate::disk::{self, Entry, tolerate};
use crate::identity::Volumes;
use crate::interval::Interval;
use crate::keeping::Annexes;
use crate::record::{BLOCK_BYTES, Key};
use crate::store::Store;

/// Unlike `/tmp`, it outlasts a reboot.
const SPARE_DIRECTORY: &str = "/var/tmp";

/// Room for the writes that others make between two of one writer's looks. A small disk has a sixteenth.
const RESERVE_BYTES_MAX: u64 = 256 << 20;

/// The same for inodes.
const RESERVE_FILES_MAX: u64 = 4096;

/// What a rollback has set aside stays on a disk that has this many times as much room.
const ROOM_PER_BYTE_ASIDE: u64 = 4;

/// A record takes one block of a usual disk, and an interval has a few of its own.
const RECORD_BYTES: u64 = 4096;
const RECORDS_OF_AN_INTERVAL: u64 = 16;

/// A writer looks at a disk again after this time, or when it has used this part of the room that it saw.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
const SHARES: u64 = 8192;

/// One writer's knowledge of the room on one disk. Asking a file server takes a round trip.
#[derive(Default)]
pub struct Gauge {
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

impl Gauge {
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

    /// The same for the inode of a new file in this directory.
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
            Self::Inodes => !matches!(key, Key::Ledger(_)),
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

/// Frees all the old files and bytes that a store holds, or all its records. No rollback to an earlier time is then possible.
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

/// All but the directories in a tree, relative to its top, and the bytes that each takes.
fn files(top: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let (mut directories, mut files) = (vec![PathBuf::new()], Vec::new());
    while let Some(directory) = directories.pop() {
        for entry in top.join(&directory).read_dir()? {
            let entry = entry?;
            match (entry.metadata()?, directory.join(entry.file_name())) {
                (found, name) if found.is_dir() => directories.push(name),
                (found, name) => files.push((name, found.blocks() * 512)),
            }
        }
    }
    Ok(files)
}

/// Fails unless the user can write so many bytes on a directory's disk, and so many of the journal's records.
pub fn require(directory: &Path, bytes: u64, records: u64) -> io::Result<()> {
    let records = records + RECORDS_OF_AN_INTERVAL;
    let (bytes, room) = (bytes.saturating_add(records * RECORD_BYTES), Room::at(directory)?);
    // Only a try shows a file server's quota.
    let is_over_quota = || {
        let allocate = |file| rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes);
        tempfile::tempfile_in(directory).is_ok_and(|file| allocate(file) == Err(Errno::DQUOT))
    };
    if room.bytes.free < bytes || room.inodes.free < records || is_over_quota() {
        let (name, size) = (directory.display(), bytes.div_ceil(1 << 10));
        return Err(io::Error::other(format!(
            "the disk of {name} has no space left for {size} KiB in {records} files; free some room"
        )));
    }
    Ok(())
}

/// The replay will write as much as is in `aside`. Says how much that is, if its disk has less room.
pub fn shortage(aside: &Path) -> io::Result<Option<u64>> {
    crowding(aside, 1)
}

/// What the replay does not write again stays, and the rest of the job needs room too. So it leaves a disk that is
/// filling, if it can.
pub fn relieve(aside: &Path) -> io::Result<()> {
    if let Some(bytes) = crowding(aside, ROOM_PER_BYTE_ASIDE)? {
        // It is whole where it was, and the next snapshot brings another try.
        let _ = move_away(aside, bytes);
    }
    Ok(())
}

/// The bytes in `aside`, if its disk has less room than so many times that.
fn crowding(aside: &Path, times: u64) -> io::Result<Option<u64>> {
    if !disk::look(aside)?.is_some_and(|it| it.kind().is_dir()) {
        return Ok(None);
    }
    let bytes = files(aside)?.iter().map(|(_, bytes)| bytes).sum();
    Ok((Room::at(aside)?.bytes.free / times < bytes).then_some(bytes))
}

/// Moves so many bytes to this host's own disk, and leaves a link to them.
pub fn move_away(aside: &Path, bytes: u64) -> io::Result<()> {
    let spare = Path::new(SPARE_DIRECTORY);
    // Half of that disk's room is left to others.
    if spare.metadata()?.dev() == aside.metadata()?.dev() || Room::at(spare)?.bytes.free / 2 < bytes
    {
        return Err(io::Error::other(format!("{SPARE_DIRECTORY} has no room for it")));
    }
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    // On any other host the link leads nowhere, and must say where to look.
    let host = rustix::system::uname();
    let place = tempfile::Builder::new()
        .prefix(&format!("causeway-undone-on-{}-", host.nodename().to_string_lossy()))
        .permissions(private)
        .tempdir_in(spare)?;
    for (name, _) in files(aside)? {
        let copy = place.path().join(&name);
        std::fs::create_dir_all(disk::parent(&copy))?;
        copy_across(&aside.join(name), &copy)?;
    }
    rustix::fs::syncfs(File::open(place.path())?)?;
    let place = place.keep();
    std::fs::remove_dir_all(aside)?;
    std::os::unix::fs::symlink(place, aside)
}

pub fn is_empty(aside: &Path) -> bool {
    files(aside).is_ok_and(|files| files.is_empty())
}

pub fn remove(aside: &Path) -> io::Result<()> {
    if let Ok(place) = aside.read_link() {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_dir_all(place))?;
    }
    std::fs::remove_dir_all(aside)
}

/// Removes the files whose bytes the job has written again. `root` is the directory of their store.
pub fn drop_replayed(aside: &Path, root: &Path) -> io::Result<()> {
    for (name, _) in files(aside)? {
        let ((original, start), copy) = (origin(&name), aside.join(&name));
        let is_in = |top: &Path| is_replayed(&copy, &top.join(&original), start).unwrap_or(false);
        if is_in(root) || is_in(Path::new("/")) {
            std::fs::remove_file(copy)?;
        }
    }
    Ok(())
}

/// Whether the file of this name has the copy's bytes from `start`, on its disk.
fn is_replayed(copy: &Path, name: &Path, start: u64) -> io::Result<bool> {
    let old = copy.symlink_metadata()?;
    // An empty file, a pipe and a socket hold no bytes.
    if old.len() == 0 {
        return Ok(true);
    }
    let Some((entry, found)) = Entry::taken(name)? else { return Ok(false) };
    if old.is_symlink() {
        return Ok(copy.read_link()? == entry.path.read_link()?);
    }
    if !old.is_file() || !found.kind().is_file() || found.stat.stx_size < start + old.len() {
        return Ok(false);
    }
    let (mut copy, mut file) = (File::open(copy)?, File::open(&entry.path)?);
    file.seek(SeekFrom::Start(start))?;
    let (mut ours, mut theirs) = (vec![0; BLOCK_BYTES as usize], vec![0; BLOCK_BYTES as usize]);
    while let length @ 1.. = copy.read(&mut ours)? {
        file.read_exact(&mut theirs[..length])?;
        if ours[..length] != theirs[..length] {
            return Ok(false);
        }
    }
    file.sync_data().map(|()| true)
}
