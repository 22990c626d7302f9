//! Making the files what a [`Past`] says. Every step may be repeated, or stop at any instant.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use causeway_watch::Found;
use rustix::fs::FileType;

use crate::aside::{Aside, PIECE_INFIX, Pending};
use crate::deferred::defer;
use crate::disk::{self, Entry, explain, in_parallel, open_as_owner, tolerate};
use crate::identity::FileId;
use crate::passage::Passage;
use crate::past::{OldFile, Past, Whereabouts};
use crate::present::Present;
use crate::record::{BLOCK_BYTES, Key, NameId, Shape, Was};
use crate::store::Store;

/// A file is set aside whole if that takes at most this many times the bytes that are undone in it.
/// Otherwise a rollback would take time for all that the job has ever written.
const WHOLE_COPY_RATIO_MAX: u64 = 4;

/// Files whose copies go to the disk together, and so share one commit of its journal. Each holds a descriptor.
const FILES_AT_ONCE: usize = 256;

pub struct Restorer<'a> {
    pub store: &'a Store,
    pub past: &'a Past,
    pub present: &'a Present,
    /// The copy that takes the place of each file that is renewed.
    pub successors: &'a HashMap<FileId, PathBuf>,
    pub aside: &'a Aside<'a>,
    /// Where an emptied directory waits to get its old name back.
    pub parking: &'a Path,
    pub passage: &'a Passage,
    /// Comes before each change. It fails once another console has finished this rollback.
    pub confirm: &'a (dyn Fn() -> io::Result<()> + Sync),
}

/// Where a file that has no link waits to get its old name back. What is set aside outlasts a failure.
pub fn in_transit(aside: &Path, id: FileId) -> PathBuf {
    aside.join(transit_name(id))
}

fn transit_name(id: FileId) -> String {
    format!("in-transit-{id}")
}

impl Restorer<'_> {
    pub fn run(&self) -> io::Result<()> {
        self.restore_files()?;
        self.past.restore_special_files()?;
        let opened = self.open_directories()?;
        self.clear_names()?;
        self.fill_names()?;
        (self.confirm)()?;
        self.past.restore_directory_times()?;
        let recorded = self.past.names.iter().filter_map(|(name, was)| match *was {
            Was::Directory { mode, .. } => Some((name.as_path(), mode)),
            _ => None,
        });
        // The deepest first, since a mode may bar the way.
        for (name, mode) in BTreeSet::from_iter(recorded.chain(opened)).into_iter().rev() {
            (self.confirm)()?;
            self.close_directory(name, mode).map_err(explain("restore", name))?;
        }
        (self.confirm)()
    }

    fn restore_files(&self) -> io::Result<()> {
        let past = self.past;
        let mut files = Vec::from_iter(&past.files);
        files.retain(|(id, old)| past.kept.contains_key(id) || !past.names.contains_key(&old.name));
        // Several files may have had one name in turn.
        let first =
            HashMap::<_, _>::from_iter(files.iter().rev().map(|&(id, old)| (&old.name, id)));
        for files in files.chunks(FILES_AT_ONCE) {
            let copies = in_parallel(files, |&(id, old)| {
                (self.confirm)()?;
                let suffix = (first[&old.name] != id).then(|| format!(".inode-{}", id.inode));
                self.copy_undone_bytes(*id, old, &suffix.unwrap_or_default())
                    .map_err(explain("set aside", &old.name))
            })?;
            let copies = Vec::from_iter(copies.into_iter().flatten());
            in_parallel(&copies, |copy| copy.draft.file().sync_data())?;
            copies.into_iter().try_for_each(|copy| copy.draft.publish(&copy.place))?;
            in_parallel(files, |&(&id, old)| {
                self.restore_file(id).map_err(explain("restore", &old.name))
            })?;
        }
        Ok(())
    }

    fn copy_undone_bytes(
        &self,
        id: FileId,
        old: &OldFile,
        suffix: &str,
    ) -> io::Result<Option<Pending>> {
        let whereabouts = self.past.locate(id)?;
        let Some((path, size)) = regular(whereabouts.path())? else { return Ok(None) };
        if !old.has_bytes() && size == old.shape.size {
            return Ok(None);
        }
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
            return self.aside.copy(path, 0..size, &old.name, suffix).map(Some);
        }
        // A file may have more pieces than this process has descriptors.
        for piece in pieces {
            let suffix = format!("{suffix}{PIECE_INFIX}{}", piece.start);
            let Pending { draft, place } = self.aside.copy(path, piece, &old.name, &suffix)?;
            draft.file().sync_data()?;
            draft.publish(&place)?;
        }
        Ok(None)
    }

    fn restore_file(&self, id: FileId) -> io::Result<()> {
        let whereabouts = self.past.locate(id)?;
        let path = self.successors.get(&id).map(PathBuf::as_path).or(whereabouts.path());
        let Some((path, _)) = regular(path)? else { return Ok(()) };
        // Once another console has given the name to a copy, this one must not find that.
        let file = disk::pin(path)?;
        (self.confirm)()?;
        put_back(self.past, id, &disk::path_of(&file))
    }

    /// Lets the user change the names in each directory that has recorded ones, or may have to move.
    /// Returns the modes to put back that no record has.
    fn open_directories(&self) -> io::Result<Vec<(&Path, u32)>> {
        let names = self.past.names.keys().flat_map(|name| [disk::parent(name), name]);
        let mut opened = Vec::new();
        for name in BTreeSet::from_iter(names) {
            let Some((entry, found)) = Entry::taken(name)? else { continue };
            let mode = Shape::of(&found).mode;
            if found.kind() == FileType::Directory && found.is_own() && mode & 0o700 != 0o700 {
                (self.confirm)()?;
                std::fs::set_permissions(&entry.path, Permissions::from_mode(mode | 0o700))
                    .map_err(explain("open", name))?;
                opened.extend((!self.past.names.contains_key(name)).then_some((name, mode)));
            }
        }
        Ok(opened)
    }

    fn close_directory(&self, name: &Path, mode: u32) -> io::Result<()> {
        let entry = entry_at(name)?;
        self.past.restore_attributes(Key::DirectoryAttributes(NameId::of(name)), &entry.path)?;
        let mode = std::fs::set_permissions(&entry.path, Permissions::from_mode(mode));
        tolerate(io::ErrorKind::PermissionDenied, mode)
    }

    fn clear_names(&self) -> io::Result<()> {
        let names = Vec::from_iter(&self.past.names);
        let uncleared = in_parallel(&names, |&(name, &was)| {
            self.clear_file(name, was).map_err(explain("set aside", name))
        })?;
        let wanted = HashSet::from_iter(self.past.names.values().filter_map(|was| match was {
            Was::Directory { id, .. } => Some(id.inode),
            _ => None,
        }));
        for (&(name, _), _) in names.iter().zip(uncleared).rev().filter(|&(_, is_left)| is_left) {
            (self.confirm)()?;
            self.clear_directory(name, &wanted).map_err(explain("remove", name))?;
        }
        Ok(())
    }

    /// Frees a name that stands for another file than it did. Says whether a directory must leave it instead.
    fn clear_file(&self, name: &Path, was: Was) -> io::Result<bool> {
        let (past, Some((entry, found))) = (self.past, Entry::taken(name)?) else {
            return Ok(false);
        };
        let identity = |file: &Found| (file.device(), file.stat.stx_ino);
        let is_it = |path: &Path| {
            Found::named(path.into()).is_ok_and(|it| identity(&it) == identity(&found))
        };
        let id = self.present.0.get(name).map(|holder| holder.id);
        let is_older = |id| {
            past.kept.get(&id).is_some_and(|kept| is_it(kept))
                || past.files.contains_key(&id)
                    && matches!(past.locate(id), Ok(Whereabouts::InPlace(old)) if is_it(&old.path))
        };
        match (found.kind(), was) {
            (FileType::Directory, _) => return Ok(!matches!(was, Was::Directory { .. })),
            (_, Was::File { id, .. }) if is_it(self.source(id)) => return Ok(false),
            _ => (self.confirm)()?,
        }
        if let Some(id) = id.filter(|id| past.strays.contains(id)) {
            std::fs::create_dir_all(&self.aside.directory)?;
            let waiting = in_transit(&self.aside.directory, id);
            self.passage.rename(&entry.path, &waiting, &transit_name(id))?;
        } else if id.is_some_and(is_older) {
            // It stays or comes back under its old name, and must not gain a link.
            self.passage.unlink(&entry.path)?;
        } else {
            self.aside.take(&self.passage.take(&entry.path)?, &found, name)?;
        }
        Ok(false)
    }

    /// The file that comes back under the names of this one.
    fn source(&self, id: FileId) -> &Path {
        self.successors.get(&id).unwrap_or(&self.past.kept[&id])
    }

    fn parked(&self, inode: u64) -> PathBuf {
        self.parking.join(format!("parked-{inode}"))
    }

    /// `wanted` has the inode numbers of the directories that are to come back.
    fn clear_directory(&self, name: &Path, wanted: &HashSet<u64>) -> io::Result<()> {
        let Some((entry, found)) = Entry::taken(name)? else { return Ok(()) };
        let inode = found.stat.stx_ino;
        for inner in Vec::from_iter(entry.path.read_dir().into_iter().flatten()) {
            let last = inner?.file_name();
            (self.confirm)()?;
            defer(self.store, &entry.path.join(&last), &name.join(&last))?;
        }
        let path = self.passage.take(&entry.path)?;
        let is_parked =
            wanted.contains(&inode) && std::fs::rename(&path, self.parked(inode)).is_ok();
        if is_parked { Ok(()) } else { std::fs::remove_dir(path) }
    }

    fn fill_names(&self) -> io::Result<()> {
        let fill = |&(name, &was): &(&PathBuf, &Was)| {
            (self.confirm)()?;
            self.fill(name, was).map_err(explain("restore", name))
        };
        let taken = self.past.names.iter().filter(|(_, was)| **was != Was::Absent);
        let (directories, others): (Vec<_>, Vec<_>) =
            taken.partition(|(_, was)| matches!(was, Was::Directory { .. }));
        directories.iter().try_for_each(fill)?;
        in_parallel(&others, fill).map(drop)
    }

    fn fill(&self, name: &Path, was: Was) -> io::Result<()> {
        let entry = entry_at(name)?;
        if disk::look(&entry.path)?.is_some() {
            return Ok(());
        }
        match was {
            Was::Absent => Ok(()),
            Was::File { id, .. } if self.past.strays.contains(&id) => {
                let waiting = in_transit(&self.aside.directory, id);
                let source =
                    if disk::look(&waiting)?.is_some() { &waiting } else { self.source(id) };
                self.passage.rename(source, &entry.path, &transit_name(id))
            }
            Was::File { id, .. } => self.passage.link(self.source(id), &entry.path),
            // A directory that was only renamed comes back as itself, with its group, lists and striping.
            Was::Directory { id, .. } => std::fs::rename(self.parked(id.inode), &entry.path)
                .or_else(|_| std::fs::create_dir(&entry.path)),
        }
    }
}

fn entry_at(name: &Path) -> io::Result<Entry> {
    Entry::at(name)?.ok_or_else(|| io::Error::other("another process has removed its directory"))
}

/// The path and size of a regular file.
fn regular(path: Option<&Path>) -> io::Result<Option<(&Path, u64)>> {
    let Some(path) = path else { return Ok(None) };
    let found = Found::named(path.into())?;
    Ok((found.kind() == FileType::RegularFile).then_some((path, found.stat.stx_size)))
}

/// Gives a file, or a copy of it, its old bytes, time and attributes.
pub fn put_back(past: &Past, id: FileId, path: &Path) -> io::Result<()> {
    let (old, size) = (&past.files[&id], Found::at(path.into())?.afresh()?.stat.stx_size);
    if old.has_bytes() || size != old.shape.size {
        put_bytes_back(path, old)?;
    }
    // Only a file's owner can set its time.
    let modified = SystemTime::UNIX_EPOCH + old.shape.modified;
    let _ =
        open_as_owner(path, File::options().read(true)).and_then(|it| it.set_modified(modified));
    past.restore_attributes(Key::Attributes(id), path)
}

fn put_bytes_back(path: &Path, old: &OldFile) -> io::Result<()> {
    let mut file = open_as_owner(path, File::options().write(true))?;
    let blocks = old.blocks.iter().map(|(index, saved)| (index * BLOCK_BYTES, saved));
    for (offset, saved) in old.whole.iter().map(|saved| (0, saved)).chain(blocks) {
        file.seek(SeekFrom::Start(offset))?;
        io::copy(&mut File::open(saved)?.take(old.shape.size.saturating_sub(offset)), &mut file)?;
    }
    file.set_len(old.shape.size)?;
    // The saved bytes are about to be discarded, and `fsync` may once have confirmed them.
    if old.has_bytes() { file.sync_data() } else { Ok(()) }
}
