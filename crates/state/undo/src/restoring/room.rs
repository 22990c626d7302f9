//! The disk space that a rollback needs, and that which it has taken by setting files aside.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_watch::Room;
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::base::disk::{self, Entry, tolerate};
use crate::base::record::BLOCK_BYTES;
use crate::restoring::aside::{copy_across, origin};

/// Unlike `/tmp`, it outlasts a reboot.
const SPARE_DIRECTORY: &str = "/var/tmp";
/// What a rollback has set aside stays on a disk that has this many times as much room.
const ROOM_PER_BYTE_ASIDE: u64 = 4;
/// A record takes one block of a usual disk, and an interval has a few of its own.
const RECORD_BYTES: u64 = 4096;
const RECORDS_OF_AN_INTERVAL: u64 = 16;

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
