//! Keeping a file that is about to lose a name, by a link. It then keeps its owner and its inode number too.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_process::own::OwnDirectory;
use causeway_watch::{ANNEX_PREFIX, Found, KEPT_PREFIX};

use crate::base::disk::{self, make_private_directory, tolerate};
use crate::base::identity::{ancestors_on, hash};
use crate::base::store::Store;
use crate::base::store::interval::Interval;

/// In an interval: the inode numbers of the files whose time of change the journal has moved since it began.
const UNLINKED: &str = "unlinked";

pub fn kept_name(inode: u64) -> String {
    format!("{KEPT_PREFIX}{inode:x}")
}

/// The file's own mode may let all read it, so the link goes only where no other user can look.
fn link(file: &Path, directory: &Path, id: FileId) -> io::Result<()> {
    let directory = OwnDirectory::open(directory)?;
    directory.make_private()?;
    let linked = std::fs::hard_link(file, directory.join(kept_name(id.inode)));
    tolerate(io::ErrorKind::AlreadyExists, linked)
}

/// Says false if the user may not link the file, but could move it into the store.
pub fn keep(interval: &Interval, file: &Path, name: &Path, id: FileId) -> io::Result<bool> {
    match link(file, &interval.directory, id) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            keep_in_annex(interval, file, name, id).map(|()| true)
        }
        Err(error) => Err(error),
    }
}

/// The annex goes as high as it can, where the job cannot want to remove its directory.
fn keep_in_annex(interval: &Interval, file: &Path, name: &Path, id: FileId) -> io::Result<()> {
    let store = interval.store();
    let link_in = |annex: &Path| {
        let annex = OwnDirectory::open(annex)?;
        let directory = interval.within(&annex.path());
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
        link(file, &directory, id)
    };
    if Annexes::of(&store)?.on(id.volume).any(|annex| link_in(annex).is_ok()) {
        return Ok(());
    }
    let device = Found::named(file.into())?.device();
    let mut outcome = Err(io::ErrorKind::CrossesDevices.into());
    for directory in Vec::from_iter(ancestors_on(device, name)).into_iter().rev() {
        let mut annex = directory.join(store.directory.file_name().unwrap_or_default());
        annex.as_mut_os_string().push("-annex");
        // Any name will do, since the store points to it.
        if make_private_directory(&annex).is_err() && annex.symlink_metadata().is_ok() {
            annex.as_mut_os_string().push(format!("-{:016x}", rand::random::<u64>()));
        }
        let number = hash(annex.as_os_str().as_bytes()) as u64;
        let pointer = store.directory.join(format!("{ANNEX_PREFIX}{:x}-{number:x}", id.volume));
        outcome = make_private_directory(&annex).and_then(|()| {
            tolerate(io::ErrorKind::AlreadyExists, std::os::unix::fs::symlink(&annex, pointer))?;
            link_in(&annex)
        });
        // A bind mount or a project's quota may lie between.
        let is_too_high =
            |error: &io::Error| error.kind() == io::ErrorKind::CrossesDevices || !annex.is_dir();
        if !outcome.as_ref().is_err_and(is_too_high) {
            break;
        }
    }
    outcome
}

/// A store's directories on other mounts, each with its volume.
pub struct Annexes(Vec<(u64, PathBuf)>);

impl Annexes {
    pub fn of(store: &Store) -> io::Result<Self> {
        let mut annexes = Vec::new();
        for name in store.names()? {
            let numbers = name.to_str().and_then(|name| name.strip_prefix(ANNEX_PREFIX));
            let volume = numbers.and_then(|it| u64::from_str_radix(it.split_once('-')?.0, 16).ok());
            if let Some(volume) = volume {
                annexes.push((volume, store.directory.join(name).read_link()?));
            }
        }
        Ok(Self(annexes))
    }

    fn on(&self, volume: u64) -> impl Iterator<Item = &Path> {
        self.0.iter().filter(move |annex| annex.0 == volume).map(|annex| annex.1.as_path())
    }

    pub fn all(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(|annex| annex.1.as_path())
    }

    /// The link by which an interval keeps a file.
    pub fn find(&self, interval: &Interval, id: FileId) -> io::Result<Option<PathBuf>> {
        let own = (id.volume == 0).then(|| interval.directory.clone());
        for directory in own.into_iter().chain(self.on(id.volume).map(|it| interval.within(it))) {
            if let Some(found) = disk::look(&directory.join(kept_name(id.inode)))? {
                return Ok(Some(found.path));
            }
        }
        Ok(None)
    }

    /// Has one interval keep what another does.
    pub fn hand_over(&self, from: &Interval, to: &Interval, id: FileId) -> io::Result<()> {
        let Some(kept) = self.find(from, id)? else { return Ok(()) };
        let directory = to.within(disk::parent(disk::parent(&kept)));
        tolerate(io::ErrorKind::AlreadyExists, std::fs::create_dir(&directory))?;
        link(&kept, &directory, id)
    }

    /// All of an interval's links.
    pub fn links(&self, interval: &Interval) -> Vec<PathBuf> {
        let directories =
            self.all().map(|annex| interval.within(annex)).chain([interval.directory.clone()]);
        let entries = directories.flat_map(|directory| directory.read_dir()).flatten().flatten();
        let links =
            entries.filter(|it| it.file_name().as_bytes().starts_with(KEPT_PREFIX.as_bytes()));
        links.map(|entry| entry.path()).collect()
    }

    /// Removes them. Whoever counts them can follow that, unlike a move of their directory.
    pub fn release(&self, interval: &Interval) -> io::Result<()> {
        let links = self.links(interval);
        note_unlinking(&interval.store(), &links);
        for link in links {
            tolerate(io::ErrorKind::NotFound, std::fs::remove_file(link))?;
        }
        self.all().try_for_each(|annex| {
            tolerate(io::ErrorKind::NotFound, std::fs::remove_dir_all(interval.within(annex)))
        })
    }
}

/// Comes before the journal removes these links of its own. If this fails, a rollback is only refused sooner.
pub fn note_unlinking(store: &Store, links: &[PathBuf]) {
    let files = links.iter().flat_map(|link| link.symlink_metadata()).filter(|it| it.nlink() > 1);
    let inodes = Vec::from_iter(files.flat_map(|file| file.ino().to_le_bytes()));
    for interval in store.intervals().iter().flat_map(|all| &all.0).filter(|_| !inodes.is_empty()) {
        let list =
            File::options().create(true).append(true).open(interval.directory.join(UNLINKED));
        let _ = list.and_then(|mut list| list.write_all(&inodes));
    }
}

pub fn unlinked_since(interval: &Interval) -> HashSet<u64> {
    let list = std::fs::read(interval.directory.join(UNLINKED)).unwrap_or_default();
    list.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}
