//! Directories that wait in the store, with other processes' files in them, until the replay wants their names.
//!
//! A directory that the job has made since the snapshot has to go, so that the replay can make it. The call that next
//! puts a directory under that name brings it back, or at least what it holds.

use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use causeway_watch::is_unwritable;

use crate::base::attributes::Attributes;
use crate::base::disk::{self, Entry, move_to_free_name, tolerate};
use crate::base::identity::hash;
use crate::base::store::Store;

const PARKING: &str = "parked";
/// Ends the name of the link that says where a directory belongs.
const HOME: &str = "home";

pub struct Parking {
    store: Store,
    directory: PathBuf,
}

/// There are none in a directory that has gone.
fn entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

impl Parking {
    pub fn of(store: &Store) -> Self {
        Self { store: store.clone(), directory: store.directory.join(PARKING) }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn place(&self, name: &Path) -> PathBuf {
        self.directory.join(format!("{:032x}", hash(name.as_os_str().as_bytes())))
    }

    /// Comes before a directory is put in a name's place.
    pub fn reserve(&self, name: &Path) -> io::Result<()> {
        tolerate(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(&self.directory))?;
        tolerate(ErrorKind::NotFound, std::fs::remove_dir(self.place(name)))?;
        tolerate(
            ErrorKind::AlreadyExists,
            std::os::unix::fs::symlink(name, self.place(name).with_extension(HOME)),
        )
    }

    /// The names that have been reserved. A directory comes before what it holds.
    fn names(&self) -> io::Result<BTreeSet<PathBuf>> {
        Ok(entries(&self.directory)?.iter().flat_map(|link| link.read_link()).collect())
    }

    /// The names that the files here have had.
    pub fn waiting(&self) -> io::Result<Vec<PathBuf>> {
        self.names()?.iter().try_fold(Vec::new(), |mut all, name| {
            all.extend(
                entries(&self.place(name))?.iter().flat_map(|it| Some(name.join(it.file_name()?))),
            );
            Ok(all)
        })
    }

    /// Takes the place of a call that would make a directory, as `make` does at any path. Says false if that is
    /// still to be done.
    pub fn return_whole(&self, name: &Path, make: impl FnOnce(&Path) -> io::Result<()>) -> bool {
        let give_back = || {
            let entry = Entry::reach(name)?;
            let sample = entry.path.with_file_name(self.store.hidden_name(rand::random()));
            make(&sample)?;
            let wanted = Attributes::of(&sample);
            std::fs::remove_dir(sample)?;
            self.take_on(name, &wanted?)?;
            move_to_free_name(&self.place(name), &entry.path)
        };
        self.place(name).exists() && name.symlink_metadata().is_err() && give_back().is_ok()
    }

    /// The lost course may have changed them since it made the directory.
    fn take_on(&self, name: &Path, attributes: &Attributes) -> io::Result<()> {
        attributes.restore(&self.place(name))?;
        match Attributes::of(&self.place(name))? == *attributes {
            true => Ok(()),
            false => Err(ErrorKind::PermissionDenied.into()),
        }
    }

    /// Moves what waits for a name into the directory that has that name, or is about to get it. What cannot go
    /// there stays.
    pub fn return_into(&self, name: &Path, directory: &Path) -> io::Result<()> {
        let (place, waiting) = (self.place(name), entries(&self.place(name))?);
        if waiting.is_empty() {
            return Ok(());
        }
        let entry = Entry::reach(directory)?;
        let pinned = disk::pin(&entry.path)?;
        // Another user's directory cannot leave the one that it is in.
        if waiting.iter().any(|it| !it.is_symlink() && it.is_dir() && is_unwritable(it))
            && self
                .take_on(name, &Attributes::of(&entry.path)?)
                .and_then(|()| std::fs::rename(place, &entry.path))
                .is_ok()
        {
            return Ok(());
        }
        for file in waiting {
            let _ = move_to_free_name(
                &file,
                &disk::path_of(&pinned).join(file.file_name().unwrap_or_default()),
            );
        }
        Ok(())
    }

    /// For when a directory has got this name. What it cannot take must not go to a later one.
    pub fn settle(&self, name: &Path) -> io::Result<()> {
        self.return_into(name, name)?;
        let place = self.place(name);
        let settled = std::fs::remove_dir(&place).or_else(|error| match error.kind() {
            ErrorKind::DirectoryNotEmpty => std::fs::rename(
                &place,
                place.with_extension(format!("rest-{:x}", rand::random::<u32>())),
            ),
            _ => Err(error),
        });
        tolerate(ErrorKind::NotFound, settled)
    }

    /// Removes the directories that hold nothing.
    pub fn tidy(&self) -> io::Result<()> {
        for place in self.names()?.iter().map(|name| self.place(name)) {
            if tolerate(ErrorKind::NotFound, std::fs::remove_dir(&place)).is_ok() {
                std::fs::remove_file(place.with_extension(HOME))?;
            }
        }
        Ok(())
    }

    /// For a job that has ended. Gives the directories of the files that stay, as when their name has been taken.
    pub fn return_all(&self) -> io::Result<Vec<PathBuf>> {
        for name in BTreeSet::from_iter(self.waiting()?.iter().map(|file| disk::parent(file))) {
            // If this fails, they are among those that stay.
            let _ = self.make_directory(name).and_then(|()| self.return_into(name, name));
        }
        self.tidy()?;
        let mut staying = entries(&self.directory)?;
        if staying.is_empty() {
            tolerate(ErrorKind::NotFound, std::fs::remove_dir(&self.directory))?;
        }
        staying.retain(|path| !path.is_symlink());
        Ok(staying)
    }

    /// Each that is missing comes back as itself, or else for the user alone.
    fn make_directory(&self, name: &Path) -> io::Result<()> {
        if Entry::taken(name)?.is_some() {
            return Ok(());
        }
        self.make_directory(disk::parent(name))?;
        let entry = Entry::reach(name)?;
        move_to_free_name(&self.place(name), &entry.path)
            .or_else(|_| DirBuilder::new().mode(0o700).create(&entry.path))
    }
}
