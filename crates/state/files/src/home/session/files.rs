//! The files that one mount's requests can name: by a handle, or by a path and its anchor.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use causeway_checkpoint::carrier::provisional_number;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::home::directories::Whereabouts;
use crate::home::open_file::OpenFile;
use crate::home::pool::Pooled;
use crate::home::{Home, calls, nfs};
use crate::protocol::{Anchor, Answer, Handle, Identity, Request, Stat, Target, inode_number};

#[derive(Default)]
pub struct Files {
    pub open: HashMap<Handle, OpenFile>,
    /// The files that were only looked up.
    pub held: HashMap<Handle, Arc<Pooled>>,
    /// The number that the mount gave each file that it made without waiting, by home's own.
    pub provisional: HashMap<u64, u64>,
    /// What the present request's anchors have led to. A rename that comes between cannot change that.
    anchored: Vec<(PathBuf, Arc<File>)>,
}

impl Files {
    pub fn get(&mut self, handle: Handle) -> io::Result<&mut OpenFile> {
        Ok(self.open.get_mut(&handle).ok_or(Errno::STALE)?)
    }

    /// For taking a lock.
    pub fn get_own(&mut self, home: &Home, handle: Handle) -> io::Result<&mut OpenFile> {
        self.get(handle)?.leave_pool(home).map_err(|_| Errno::NOLCK.into())
    }

    pub fn find(&self, home: &Home, target: &Target) -> io::Result<Arc<File>> {
        match target {
            Target::Path(path) => match self.anchored_at(path.as_ref()) {
                Some(file) => Ok(file.clone()),
                None => {
                    Ok(Arc::new(self.open_path(home, path, OFlags::PATH, Mode::empty())?.into()))
                }
            },
            Target::Open(handle) => {
                let open = self.open.get(handle).map(|open| &open.file);
                Ok(open
                    .or(self.held.get(handle).map(|held| &held.file))
                    .ok_or(Errno::STALE)?
                    .clone())
            }
        }
    }

    pub fn stat(&self, home: &Home, path: &OsStr) -> io::Result<Stat> {
        calls::stat(&*self.find(home, &Target::Path(path.into()))?)
    }

    /// Describes what a call has just made, whose mode has the type bits `kind`. If another process has taken that
    /// away already, the call has still succeeded, and the description is of a file that nothing leads to.
    pub fn stat_of_made(&self, home: &Home, path: &OsStr, kind: u32) -> io::Result<Stat> {
        match self.stat(home, path) {
            Ok(stat) if stat.mode & libc::S_IFMT == kind => return Ok(stat),
            Err(error) if !matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESTALE)) => {
                return Err(error);
            }
            _ => {}
        }
        let directory = calls::stat(&self.parent(home, path)?.0.into())?;
        let inode = inode_number(directory.device, provisional_number(rand::random()));
        Ok(Stat { inode, mode: kind | directory.mode & 0o777, links: 1, size: 0, ..directory })
    }

    fn anchored_at(&self, path: &Path) -> Option<&Arc<File>> {
        self.anchored.iter().find(|(place, _)| place == path).map(|(_, file)| file)
    }

    /// As [`crate::home::tree::Tree::open`].
    pub fn open_path(
        &self,
        home: &Home,
        path: &OsStr,
        flags: OFlags,
        mode: Mode,
    ) -> io::Result<OwnedFd> {
        let whole = Path::new(path);
        let directory = whole.parent().and_then(|parent| self.anchored_at(parent));
        match directory.zip(whole.file_name()).filter(|_| !home.tree.is_private(whole)) {
            Some((directory, name)) => {
                let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                Ok(rustix::fs::openat(directory, name, flags, mode)?)
            }
            None => home.tree.open(path, flags, mode),
        }
    }

    /// As [`crate::home::tree::Tree::parent`].
    pub fn parent<'a>(&self, home: &Home, path: &'a OsStr) -> io::Result<(OwnedFd, &'a OsStr)> {
        let (parent, name) = home.tree.split(path)?;
        match self.anchored_at(parent) {
            Some(directory) => Ok((directory.try_clone()?.into(), name)),
            None => home.tree.parent(path),
        }
    }

    pub fn add(
        &mut self,
        home: &Home,
        handle: Handle,
        file: File,
        flags: OFlags,
    ) -> io::Result<Answer> {
        let mut file = OpenFile::new(home, file, !flags.contains(OFlags::WRONLY))?;
        if !flags.intersects(OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::TMPFILE) {
            file.join_pool(home, flags)?;
        }
        let answer = file.look(home)?;
        self.open.insert(handle, file);
        Ok(answer)
    }

    /// A file keeps the number that its mount gave it, for as long as the mount lasts.
    pub fn renumber(&self, stat: &mut Stat) {
        if let Some(&number) = self.provisional.get(&stat.number()).filter(|_| stat.is_regular()) {
            stat.inode = inode_number(stat.device, number);
        }
    }

    /// Gives a request the present paths of what its anchors stand for. The paths reach just that, until
    /// [`Self::weigh_anchors`].
    pub fn anchor(
        &mut self,
        home: &Home,
        anchors: &[Anchor],
        request: &mut Request,
    ) -> io::Result<()> {
        let paths = request.paths_mut().into_iter().zip(anchors);
        for (path, anchor) in paths.filter_map(|(path, &anchor)| Some((path?, anchor))) {
            match anchor {
                // The request itself is refused, with the cause.
                _ if home.tree.is_private(path.as_ref()) => {}
                Anchor::None => self.anchor_name(home, path, None)?,
                Anchor::In(directory) => self.anchor_name(home, path, Some(directory))?,
                Anchor::Directory(directory) => {
                    let found = match home.directories.find(&home.tree, path.as_ref(), directory)? {
                        Whereabouts::At(place, found) => {
                            *path = place.into();
                            found
                        }
                        Whereabouts::Removed(found) => found.ok_or(Errno::NOENT)?,
                    };
                    self.anchored.push((PathBuf::from(&*path), found));
                }
                Anchor::File { directory, file } => {
                    let anchored = self.anchor_name(home, path, directory);
                    match anchored.and_then(|()| self.anchor_file(home, path, file)) {
                        Err(error) if error.kind() == io::ErrorKind::NotFound => {
                            return Err(Errno::STALE.into());
                        }
                        result => result?,
                    }
                }
            }
        }
        Ok(())
    }

    pub fn weigh_anchors(&mut self) {
        self.anchored.clear();
    }

    fn anchor_name(
        &mut self,
        home: &Home,
        path: &mut OsString,
        directory: Option<Identity>,
    ) -> io::Result<()> {
        let whole = Path::new(path);
        let Some((parent, name)) = whole.parent().zip(whole.file_name()) else { return Ok(()) };
        let Some(directory) = directory else {
            nfs::refresh_names(&home.tree, parent);
            return Ok(());
        };
        let Whereabouts::At(place, found) = home.directories.find(&home.tree, parent, directory)?
        else {
            return Err(Errno::NOENT.into());
        };
        *path = place.join(name).into();
        self.anchored.push((place, found));
        Ok(())
    }

    fn anchor_file(&mut self, home: &Home, path: &OsStr, wanted: Identity) -> io::Result<()> {
        let found = match home.tree.holds(path.as_ref()) {
            true => self.find(home, &Target::Path(path.into()))?,
            false => home.open_target(path.as_ref())?.into(),
        };
        let mut stat = calls::stat(&found)?;
        self.renumber(&mut stat);
        if !stat.identity().matches(wanted) {
            return Err(Errno::STALE.into());
        }
        self.anchored.extend(home.tree.holds(path.as_ref()).then(|| (path.into(), found)));
        Ok(())
    }
}
