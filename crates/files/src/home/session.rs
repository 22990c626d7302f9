//! One mount's open files, and the calls that it makes.

use std::collections::{HashMap, VecDeque};
use std::fs::{File, FileTimes, Permissions};
use std::io::{self, IoSlice, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::Arc;
use std::time::SystemTime;

use rustix::fs::{Access, AtFlags, FileType, FlockOperation, Mode, OFlags, RenameFlags};
use rustix::io::{Errno, ReadWriteFlags};

use super::Home;
use super::blobs::Blob;
use super::tree::path_of;
use crate::protocol::{Answer, BLOCK_BYTES, Call, Handle, Lock, Reply, Request, Stat, Target};

#[derive(Default)]
pub struct Session {
    next: u64,
    /// Replies that the mount may have missed.
    replies: VecDeque<Reply>,
    open: HashMap<Handle, OpenFile>,
}

struct OpenFile {
    file: Arc<File>,
    _offered: Option<Arc<Blob>>,
    /// After one failed write no later one runs, or the file would have a hole that looks like data.
    failure: Option<i32>,
}

impl Session {
    /// Runs a call, or repeats its reply. A call whose reply the mount has already gets none.
    pub fn answer(&mut self, home: &Home, call: Call) -> Option<Reply> {
        while self.replies.pop_front_if(|reply| reply.number < call.answered).is_some() {}
        if call.number < self.next {
            let first = self.replies.front()?.number;
            return self.replies.get(call.number.checked_sub(first)? as usize).cloned();
        }
        self.next = call.number + 1;
        let reply =
            Reply { number: call.number, outcome: self.run(home, call.request).map_err(number) };
        self.replies.push_back(reply.clone());
        Some(reply)
    }

    fn run(&mut self, home: &Home, request: Request) -> io::Result<Answer> {
        let tree = &home.tree;
        let stat = |path| stat_of(&tree.open(path, OFlags::PATH, Mode::empty())?.into());
        match request {
            Request::Stat(target) => return stat_of(&self.find(home, &target)?),
            Request::Alter { target, mode, size, times } => {
                return alter(&self.find(home, &target)?, mode, size, times);
            }
            Request::ReadLink(target) => {
                let contents = rustix::fs::readlinkat(self.find(home, &target)?, "", Vec::new())?;
                return Ok(Answer::Bytes(contents.into_bytes().into()));
            }
            Request::List(target) => return list(&self.find(home, &target)?),
            Request::Space(target) => return space(&self.find(home, &target)?),
            Request::Open { target, handle, flags } => {
                let file = reopen(&self.find(home, &target)?, allowed(flags))?;
                return self.opened(home, handle, file.into(), flags);
            }
            Request::Create { path, handle, flags, mode } => {
                let exclusive = OFlags::from_bits_retain(flags) & OFlags::EXCL;
                let file = tree.open(
                    &path,
                    allowed(flags) | OFlags::CREATE | exclusive,
                    permissions(mode),
                )?;
                return self.opened(home, handle, file, flags);
            }
            Request::Read { handle, offset, length } => {
                return read(&self.file(handle)?.file, offset, length);
            }
            Request::Write { handle, offset, bytes } => self.write(home, handle, offset, &bytes)?,
            Request::Lock { handle, lock } => {
                let operation = match lock {
                    Lock::Shared => FlockOperation::NonBlockingLockShared,
                    Lock::Exclusive => FlockOperation::NonBlockingLockExclusive,
                    Lock::None => FlockOperation::Unlock,
                };
                rustix::fs::flock(&self.file(handle)?.file, operation)?;
            }
            Request::Sync(Target::Open(handle)) => self.file(handle)?.file.sync_all()?,
            Request::Sync(target) => {
                reopen(&self.find(home, &target)?, OFlags::RDONLY)?.sync_all()?
            }
            Request::Close(handle) => {
                // The caches may go on reading through this descriptor, but its lock must go now.
                self.open.remove(&handle).map(|open| open.file.unlock()).transpose()?;
            }
            Request::Access { target, mask } => {
                let found = self.find(home, &target)?;
                rustix::fs::access(path_of(&found), Access::from_bits_truncate(mask))?;
            }
            Request::Barrier => {}
            Request::MakeDirectory { path, mode } => {
                let (parent, name) = tree.parent(&path)?;
                rustix::fs::mkdirat(parent, name, permissions(mode))?;
                return stat(&path);
            }
            Request::Symlink { path, contents } => {
                let (parent, name) = tree.parent(&path)?;
                rustix::fs::symlinkat(contents, parent, name)?;
                return stat(&path);
            }
            Request::Link { from, to } => {
                let (old, new) = (tree.parent(&from)?, tree.parent(&to)?);
                rustix::fs::linkat(old.0, old.1, new.0, new.1, AtFlags::empty())?;
                return stat(&to);
            }
            Request::Rename { from, to, flags } => {
                let (old, new) = (tree.parent(&from)?, tree.parent(&to)?);
                let flags = RenameFlags::from_bits_retain(flags) & RenameFlags::NOREPLACE;
                rustix::fs::renameat_with(old.0, old.1, new.0, new.1, flags)?;
            }
            Request::Remove { path, directory } => {
                let (parent, name) = tree.parent(&path)?;
                rustix::fs::unlinkat(
                    parent,
                    name,
                    if directory { AtFlags::REMOVEDIR } else { AtFlags::empty() },
                )?;
            }
        }
        Ok(Answer::Done)
    }

    fn file(&mut self, handle: Handle) -> io::Result<&mut OpenFile> {
        Ok(self.open.get_mut(&handle).ok_or(Errno::STALE)?)
    }

    fn find(&mut self, home: &Home, target: &Target) -> io::Result<File> {
        match target {
            Target::Path(path) => Ok(home.tree.open(path, OFlags::PATH, Mode::empty())?.into()),
            Target::Open(handle) => self.file(*handle)?.file.try_clone(),
        }
    }

    fn opened(
        &mut self,
        home: &Home,
        handle: Handle,
        file: OwnedFd,
        flags: u32,
    ) -> io::Result<Answer> {
        let file = Arc::new(File::from(file));
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Err(Errno::NXIO.into());
        }
        let stat = Stat::from(&metadata);
        let readable = !OFlags::from_bits_retain(flags).contains(OFlags::WRONLY);
        let offered = readable.then(|| home.blobs.offer(&file, stat)).flatten();
        let blob = offered.as_ref().map(|blob| blob.id);
        self.open.insert(handle, OpenFile { file, _offered: offered, failure: None });
        Ok(Answer::Opened(stat, blob))
    }

    fn write(
        &mut self,
        home: &Home,
        handle: Handle,
        offset: Option<u64>,
        bytes: &[u8],
    ) -> io::Result<()> {
        let open = self.file(handle)?;
        if open.failure.is_none()
            && let Err(error) = write(&open.file, offset, bytes)
        {
            let path = std::fs::read_link(path_of(&open.file)).unwrap_or_default();
            (home.on_failed_write)(format!(
                "a remote rank's write to {} failed at home: {error}",
                path.display()
            ));
            open.failure = Some(number(error));
        }
        open.failure.map_or(Ok(()), |number| Err(io::Error::from_raw_os_error(number)))
    }
}

fn number(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

/// The part of a rank's flags that matters at home. Opening never waits, as it would for a pipe.
fn allowed(flags: u32) -> OFlags {
    OFlags::from_bits_retain(flags) & (OFlags::RWMODE | OFlags::TRUNC) | OFlags::NONBLOCK
}

/// A node cannot plant a set-user-id program at home.
fn permissions(mode: u32) -> Mode {
    Mode::from_bits_truncate(mode) - Mode::SUID - Mode::SGID
}

fn stat_of(file: &File) -> io::Result<Answer> {
    Ok(Answer::Stat(Stat::from(&file.metadata()?)))
}

/// Opens a regular file or directory for real.
fn reopen(found: &File, flags: OFlags) -> io::Result<File> {
    let kind = found.metadata()?.file_type();
    if !kind.is_file() && !kind.is_dir() {
        return Err(Errno::NXIO.into());
    }
    Ok(rustix::fs::open(path_of(found), flags | OFlags::CLOEXEC, Mode::empty())?.into())
}

fn alter(
    found: &File,
    mode: Option<u32>,
    size: Option<u64>,
    times: [Option<SystemTime>; 2],
) -> io::Result<Answer> {
    if let Some(mode) = mode {
        std::fs::set_permissions(path_of(found), Permissions::from_mode(permissions(mode).bits()))?;
    }
    if let Some(size) = size {
        // A file that was created read-only can still be cut through the descriptor that created it.
        found.set_len(size).or_else(|_| reopen(found, OFlags::WRONLY)?.set_len(size))?;
    }
    if times != [None; 2] && !found.metadata()?.is_symlink() {
        let accessed =
            times[0].map_or(FileTimes::new(), |time| FileTimes::new().set_accessed(time));
        reopen(found, OFlags::RDONLY)?
            .set_times(times[1].map_or(accessed, |time| accessed.set_modified(time)))?;
    }
    stat_of(found)
}

fn list(found: &File) -> io::Result<Answer> {
    let describe = |entry: io::Result<std::fs::DirEntry>| {
        let entry = entry?;
        let kind = match entry.file_type()? {
            kind if kind.is_dir() => FileType::Directory,
            kind if kind.is_symlink() => FileType::Symlink,
            _ => FileType::RegularFile,
        };
        Ok((entry.file_name(), kind.as_raw_mode()))
    };
    let directory = reopen(found, OFlags::RDONLY | OFlags::DIRECTORY)?;
    Ok(Answer::Entries(
        std::fs::read_dir(path_of(&directory))?.map(describe).collect::<io::Result<_>>()?,
    ))
}

fn space(found: &File) -> io::Result<Answer> {
    let space = rustix::fs::fstatvfs(found)?;
    Ok(Answer::Space {
        blocks: space.f_blocks,
        blocks_free: space.f_bavail,
        files: space.f_files,
        files_free: space.f_favail,
        block_bytes: space.f_frsize as u32,
    })
}

fn read(mut file: &File, offset: u64, length: u32) -> io::Result<Answer> {
    io::Seek::seek(&mut file, io::SeekFrom::Start(offset))?;
    let mut bytes = Vec::new();
    file.take(u64::from(length).min(16 * BLOCK_BYTES)).read_to_end(&mut bytes)?;
    Ok(Answer::Bytes(bytes.into()))
}

fn write(file: &File, offset: Option<u64>, mut bytes: &[u8]) -> io::Result<()> {
    if let Some(offset) = offset {
        return file.write_all_at(bytes, offset);
    }
    while !bytes.is_empty() {
        bytes = &bytes
            [rustix::io::pwritev2(file, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND)?..];
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;
    use crate::{Scope, Server};

    fn call(number: u64, request: Request) -> Call {
        Call { number, answered: 0, request }
    }

    #[test]
    fn a_repeated_append_runs_once() {
        let root = tempfile::tempdir().unwrap();
        let server = Server::new(
            Scope { directories: vec![root.path().into()], ..Scope::default() },
            |_| {},
        )
        .unwrap();
        let (path, handle) = (root.path().join("log"), Handle(1));
        let create = Request::Create { path: path.clone().into(), handle, flags: 1, mode: 0o600 };
        let append =
            |text: &'static str| Request::Write { handle, offset: None, bytes: text.into() };
        let mut session = Session::default();
        for (number, request) in
            [(0, create), (1, append("a")), (2, append("b")), (1, append("a")), (3, append("c"))]
        {
            let reply = session.answer(&server.home, call(number, request)).unwrap();
            assert!(reply.number == number && reply.outcome.is_ok());
        }
        assert_eq!(std::fs::read_to_string(path).unwrap(), "abc");
    }

    #[test]
    fn a_failed_write_is_reported_once_and_stops_later_ones() {
        let root = tempfile::tempdir().unwrap();
        let reports = Arc::new(Mutex::new(Vec::new()));
        let sink = reports.clone();
        let server = Server::new(
            Scope { directories: vec![root.path().into()], ..Scope::default() },
            move |text| sink.lock().unwrap().push(text),
        )
        .unwrap();
        let (path, handle) = (root.path().join("field"), Handle(1));
        let write = |offset| Request::Write { handle, offset: Some(offset), bytes: "data".into() };
        let mut session = Session::default();
        let create = Request::Create { path: path.clone().into(), handle, flags: 1, mode: 0o600 };
        session.answer(&server.home, call(0, create));
        for (number, offset) in [(1, i64::MAX as u64), (2, 0)] {
            assert!(
                session.answer(&server.home, call(number, write(offset))).unwrap().outcome.is_err()
            );
        }
        assert_eq!((reports.lock().unwrap().len(), std::fs::metadata(path).unwrap().len()), (1, 0));
    }
}
