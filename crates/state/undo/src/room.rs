//! Keeps what rollbacks have set aside from taking the room that the job needs.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::aside::{PIECE_INFIX, copy_across};
use crate::disk::{self, Entry, tolerate};
use crate::record::BLOCK_BYTES;

/// Unlike `/tmp`, it outlasts a reboot.
const SPARE_DIRECTORY: &str = "/var/tmp";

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

fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    // Some file systems in user space say nothing.
    Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) })
}

/// The replay will write as much as is in `aside`. Says how much that is, if its disk has less room.
pub fn shortage(aside: &Path) -> io::Result<Option<u64>> {
    if !disk::look(aside)?.is_some_and(|it| it.kind().is_dir()) {
        return Ok(None);
    }
    let bytes = files(aside)?.iter().map(|(_, bytes)| bytes).sum();
    Ok((free_bytes(aside)? < bytes).then_some(bytes))
}

/// Moves so many bytes to this host's own disk, and leaves a link to them.
pub fn move_away(aside: &Path, bytes: u64) -> io::Result<()> {
    let spare = Path::new(SPARE_DIRECTORY);
    // Half of that disk's room is left to others.
    if spare.metadata()?.dev() == aside.metadata()?.dev() || free_bytes(spare)? / 2 < bytes {
        return Err(io::Error::other(format!("{SPARE_DIRECTORY} has no room for it")));
    }
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let place = tempfile::Builder::new()
        .prefix("causeway-undone-")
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

pub fn remove(aside: &Path) -> io::Result<()> {
    if let Ok(place) = aside.read_link() {
        tolerate(io::ErrorKind::NotFound, std::fs::remove_dir_all(place))?;
    }
    std::fs::remove_dir_all(aside)
}

/// Removes the files whose bytes the job has written again. `root` is the directory of their store.
pub fn drop_replayed(aside: &Path, root: &Path) -> io::Result<()> {
    for (name, _) in files(aside)? {
        let last = name.file_name().unwrap_or_default().as_bytes();
        let piece = str::from_utf8(last).ok().and_then(|last| last.rsplit_once(PIECE_INFIX));
        let piece =
            piece.and_then(|(last, start)| Some((name.with_file_name(last), start.parse().ok()?)));
        let ((original, start), copy) = (piece.unwrap_or((name.clone(), 0)), aside.join(&name));
        let is_in = |top: &Path| is_replayed(&copy, &top.join(&original), start).unwrap_or(false);
        if is_in(root) || is_in(Path::new("/")) {
            std::fs::remove_file(copy)?;
        }
    }
    Ok(())
}

/// Whether the file of this name has the copy's bytes from `start`, on its disk.
fn is_replayed(copy: &Path, name: &Path, start: u64) -> io::Result<bool> {
    let (Some((entry, found)), old) = (Entry::taken(name)?, copy.symlink_metadata()?) else {
        return Ok(false);
    };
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
