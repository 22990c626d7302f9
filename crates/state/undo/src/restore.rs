//! Making the files what a [`Past`] says. Every step may be repeated, or stop at any instant.

use std::collections::HashSet;
use std::fs::{File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};
use std::time::SystemTime;

use causeway_watch::Found;
use rustix::fs::{CWD, FileType, RenameFlags, renameat_with};

use crate::disk::{self, Draft, Entry, explain, in_parallel, tolerate};
use crate::past::{OldFile, Past, Whereabouts};
use crate::record::{BLOCK_BYTES, FileId, Key, Shape, Was};

/// A file is set aside whole if that takes at most this many times the bytes that are undone in it.
/// Otherwise a rollback would take time for all that the job has ever written.
const WHOLE_COPY_RATIO_MAX: u64 = 4;

/// Files whose copies go to the disk together, and so share one commit of its journal. Each holds a descriptor.
const FILES_AT_ONCE: usize = 256;

struct Pending {
    draft: Draft,
    place: PathBuf,
}

/// Where a rollback puts what it takes away: each file under its own name.
pub struct Aside<'a> {
    pub directory: PathBuf,
    pub root: &'a Path,
    /// Where an emptied directory waits to get its old name back.
    pub parking: &'a Path,
}

impl Aside<'_> {
    fn parked(&self, inode: u64) -> PathBuf {
        self.parking.join(format!("parked-{inode}"))
    }

    fn place(&self, name: &Path, suffix: &str) -> io::Result<PathBuf> {
        let inner = name.strip_prefix(self.root).unwrap_or(name).components();
        let mut place = self.directory.clone();
        let mut parts = inner.filter(|part| matches!(part, Component::Normal(_))).peekable();
        while let Some(part) = parts.next() {
            if !place.exists() {
                tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&place))?;
            }
            place.push(part);
            // A name may have been a file's and a directory's in turn, and no link may be followed.
            let wants_directory = parts.peek().is_some();
            let is_unfit = |found: Found| (found.kind() == FileType::Directory) != wants_directory;
            while disk::look(&place)?.is_some_and(is_unfit) {
                place.as_mut_os_string().push("~");
            }
        }
        place.as_mut_os_string().push(suffix);
        Ok(place)
    }

    /// Begins to write a copy. It gets its name once that is on the disk.
    fn copy(
        &self,
        file: &Path,
        bytes: Range<u64>,
        name: &Path,
        suffix: &str,
    ) -> io::Result<Pending> {
        let place = self.place(name, suffix)?;
        let draft = Draft::of(file, bytes, disk::parent(&place))?;
        draft.start_writing();
        Ok(Pending { draft, place })
    }

    /// Takes a file from its name.
    fn take(&self, entry: &Entry, name: &Path) -> io::Result<()> {
        let mut place = self.place(name, "")?;
        if renameat_with(CWD, &entry.path, CWD, &place, RenameFlags::NOREPLACE).is_ok() {
            return Ok(());
        }
        // The place is taken or on another file system, or that cannot rename without replacing.
        while disk::look(&place)?.is_some() {
            place.as_mut_os_string().push("~");
        }
        disk::link_or_copy(&entry.path, &place)?;
        std::fs::remove_file(&entry.path)
    }
}

/// `confirm` comes before each change. It fails once another console has finished this rollback.
pub fn restore(
    past: &Past,
    aside: &Aside,
    confirm: impl Fn() -> io::Result<()> + Sync,
) -> io::Result<()> {
    let mut files = Vec::from_iter(&past.files);
    files.retain(|(id, old)| past.kept.contains_key(id) || !past.names.contains_key(&old.name));
    for files in files.chunks(FILES_AT_ONCE) {
        let copies = in_parallel(files, |&(&id, old)| {
            confirm()?;
            copy_undone_bytes(past, id, old, aside).map_err(explain("set aside", &old.name))
        })?;
        let copies = Vec::from_iter(copies.into_iter().flatten());
        in_parallel(&copies, |copy| copy.draft.file().sync_data())?;
        copies.into_iter().try_for_each(|copy| copy.draft.publish(&copy.place))?;
        in_parallel(files, |&(&id, old)| {
            confirm()?;
            restore_file(past, id, old).map_err(explain("restore", &old.name))
        })?;
    }
    let names = Vec::from_iter(&past.names);
    let uncleared = in_parallel(&names, |&(name, &was)| {
        confirm()?;
        clear_file(past, name, was, aside).map_err(explain("set aside", name))
    })?;
    let wanted = HashSet::from_iter(past.names.values().filter_map(|was| match was {
        Was::Directory { id, .. } => Some(id.inode),
        _ => None,
    }));
    for (&(name, _), _) in names.iter().zip(uncleared).rev().filter(|&(_, is_left)| is_left) {
        confirm()?;
        clear_directory(name, aside, &wanted).map_err(explain("remove", name))?;
    }
    let fill = |&(name, &was): &(&PathBuf, &Was)| {
        confirm()?;
        fill(past, name, was, aside).map_err(explain("restore", name))
    };
    let (directories, others): (Vec<_>, Vec<_>) = names
        .into_iter()
        .filter(|(_, was)| **was != Was::Absent)
        .partition(|(_, was)| matches!(was, Was::Directory { .. }));
    directories.iter().try_for_each(fill)?;
    in_parallel(&others, fill).map(drop)
}

/// Does `work` on an older regular file, if it is still there, with its path and present shape.
fn with_old_file<T: Default>(
    past: &Past,
    id: FileId,
    work: impl FnOnce(&Path, Shape) -> io::Result<T>,
) -> io::Result<T> {
    let whereabouts = past.locate(id)?;
    let path = match &whereabouts {
        Whereabouts::Kept(path) => *path,
        Whereabouts::InPlace(entry) => &entry.path,
        Whereabouts::New | Whereabouts::Gone => return Ok(T::default()),
    };
    let found = Found::named(path.into())?;
    if found.kind() == FileType::RegularFile {
        work(path, Shape::of(&found))
    } else {
        Ok(T::default())
    }
}

fn copy_undone_bytes(
    past: &Past,
    id: FileId,
    old: &OldFile,
    aside: &Aside,
) -> io::Result<Option<Pending>> {
    with_old_file(past, id, |path, now| {
        if !old.has_bytes() && now.size == old.shape.size {
            return Ok(None);
        }
        if now.mode & 0o600 != 0o600 {
            // This fails for another user's file, which the job can have written only if it needs none.
            let _ = std::fs::set_permissions(path, Permissions::from_mode(now.mode | 0o600));
        }
        set_bytes_aside(path, now.size, old, aside)
    })
}

fn restore_file(past: &Past, id: FileId, old: &OldFile) -> io::Result<()> {
    with_old_file(past, id, |path, now| {
        if old.has_bytes() || now.size != old.shape.size {
            put_bytes_back(path, old)?;
        }
        restore_attributes(past, id, old, path)
    })
}

fn restore_attributes(past: &Past, id: FileId, old: &OldFile, path: &Path) -> io::Result<()> {
    past.restore_attributes(Key::Attributes(id), path)?;
    // Only a file's owner can set these, and only its owner can have changed its mode.
    let modified = SystemTime::UNIX_EPOCH + old.shape.modified;
    let _ = File::open(path).and_then(|file| file.set_modified(modified));
    let mode = std::fs::set_permissions(path, Permissions::from_mode(old.shape.mode));
    tolerate(io::ErrorKind::PermissionDenied, mode)
}

fn set_bytes_aside(
    path: &Path,
    size: u64,
    old: &OldFile,
    aside: &Aside,
) -> io::Result<Option<Pending>> {
    let blocks = old.blocks.keys().map(|index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES);
    let mut pieces: Vec<Range<u64>> = Vec::new();
    for piece in blocks.chain(std::iter::once(old.shape.size..size)) {
        match pieces.last_mut() {
            _ if piece.start >= size => {}
            Some(last) if last.end >= piece.start => last.end = last.end.max(piece.end),
            _ => pieces.push(piece),
        }
    }
    let undone: u64 = pieces.iter().map(|piece| piece.end - piece.start).sum();
    if old.whole.is_some() || size <= BLOCK_BYTES.max(undone * WHOLE_COPY_RATIO_MAX) {
        return aside.copy(path, 0..size, &old.name, "").map(Some);
    }
    // A file may have more pieces than this process has descriptors.
    for piece in pieces {
        let suffix = format!(".from-byte-{}", piece.start);
        let Pending { draft, place } = aside.copy(path, piece, &old.name, &suffix)?;
        draft.file().sync_data()?;
        draft.publish(&place)?;
    }
    Ok(None)
}

fn put_bytes_back(path: &Path, old: &OldFile) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let blocks = old.blocks.iter().map(|(index, saved)| (index * BLOCK_BYTES, saved));
    for (offset, saved) in old.whole.iter().map(|saved| (0, saved)).chain(blocks) {
        file.seek(SeekFrom::Start(offset))?;
        io::copy(&mut File::open(saved)?.take(old.shape.size.saturating_sub(offset)), &mut file)?;
    }
    file.set_len(old.shape.size)?;
    // The saved bytes are about to be discarded, and `fsync` may once have confirmed them.
    if old.has_bytes() { file.sync_data() } else { Ok(()) }
}

/// Frees a name that stands for another file than it did. Says whether a directory must leave it instead.
fn clear_file(past: &Past, name: &Path, was: Was, aside: &Aside) -> io::Result<bool> {
    let Some((entry, found)) = Entry::taken(name)? else { return Ok(false) };
    let identity = |file: &Found| (file.device(), file.stat.stx_ino);
    let is_it = |kept: &PathBuf| {
        Found::named(kept.clone()).is_ok_and(|kept| identity(&kept) == identity(&found))
    };
    // Only a file on the store's own file system, which is volume zero, would be set aside by a link.
    let id = FileId { volume: 0, inode: found.stat.stx_ino };
    let is_in_place = || {
        past.files.contains_key(&id)
            && matches!(past.locate(id), Ok(Whereabouts::InPlace(old)) if is_it(&old.path))
    };
    match (found.kind(), was) {
        (FileType::Directory, _) => Ok(!matches!(was, Was::Directory { .. })),
        (_, Was::File(id)) if is_it(&past.kept[&id]) => Ok(false),
        // An older file stays or comes back under its old name, and must not gain a link.
        _ if past.kept.get(&id).is_some_and(is_it) || is_in_place() => {
            std::fs::remove_file(&entry.path).map(|()| false)
        }
        _ => aside.take(&entry, name).map(|()| false),
    }
}

/// `wanted` has the inode numbers of the directories that are to come back.
fn clear_directory(name: &Path, aside: &Aside, wanted: &HashSet<u64>) -> io::Result<()> {
    let Some((entry, found)) = Entry::taken(name)? else { return Ok(()) };
    let inode = found.stat.stx_ino;
    let is_movable = wanted.contains(&inode) && entry.path.read_dir()?.next().is_none();
    let is_parked = is_movable && std::fs::rename(&entry.path, aside.parked(inode)).is_ok();
    if is_parked { Ok(()) } else { std::fs::remove_dir(&entry.path) }
}

fn fill(past: &Past, name: &Path, was: Was, aside: &Aside) -> io::Result<()> {
    let entry = || {
        Entry::at(name)?
            .ok_or_else(|| io::Error::other("another process has removed its directory"))
    };
    match was {
        Was::Absent => Ok(()),
        Was::File(id) => disk::link_or_copy(&past.kept[&id], &entry()?.path),
        Was::Directory { mode, id } => {
            let entry = entry()?;
            if disk::look(&entry.path)?.is_none() {
                // A directory that was only renamed comes back as itself, with its group, lists and striping.
                let _ = std::fs::rename(aside.parked(id.inode), &entry.path);
            }
            tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&entry.path))?;
            past.restore_attributes(Key::of_directory_attributes(name), &entry.path)?;
            let mode = std::fs::set_permissions(&entry.path, Permissions::from_mode(mode));
            tolerate(io::ErrorKind::PermissionDenied, mode)
        }
    }
}
