//! The kernel's FUSE requests, as calls to home. None is waited for here: each reply follows its answer.

use std::ffi::OsStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite,
    Request as Caller, RequestId, SecurityContext, SetAttr, TimeOrNow, WriteFlags,
};

use super::volume::Volume;
use crate::protocol::{Answer, Handle, Lock, Outcome, Request, Stat, Target};

/// How long the kernel may pass through a directory without asking. It asks about files every time.
const DIRECTORY_TRUST_TIME: Duration = Duration::from_secs(3);
const FOREVER: Duration = Duration::from_secs(1 << 32);

/// The kernel's page cache stays out of it, so that the volume alone decides what is current.
const OPENED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

/// Programs size their buffers by this, and each request costs a trip through this process.
const BLOCK_SIZE_HINT: u32 = 128 << 10;

pub struct Filesystem(pub Arc<Volume>);

/// The error in an outcome that is not the expected answer.
fn errno(outcome: Outcome) -> Errno {
    Errno::from_i32(outcome.err().unwrap_or(libc::EIO))
}

fn kind(mode: u32) -> FileType {
    match mode & libc::S_IFMT {
        libc::S_IFDIR => FileType::Directory,
        libc::S_IFLNK => FileType::Symlink,
        _ => FileType::RegularFile,
    }
}

/// Home's user ids mean nothing here. Home checks each access as the user who runs the job.
fn attributes(ino: INodeNo, stat: &Stat) -> FileAttr {
    let time = |since| SystemTime::UNIX_EPOCH + since;
    FileAttr {
        ino,
        size: stat.size,
        blocks: stat.blocks,
        atime: time(stat.accessed),
        mtime: time(stat.modified),
        ctime: time(stat.changed),
        crtime: SystemTime::UNIX_EPOCH,
        kind: kind(stat.mode),
        perm: stat.mode as u16 & 0o7777,
        nlink: stat.links,
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        rdev: 0,
        blksize: BLOCK_SIZE_HINT,
        flags: 0,
    }
}

/// A directory that home may lack, on the way to one of this node's own.
fn waypoint(path: &Path) -> Stat {
    let (inode, never) =
        (BuildHasherDefault::<DefaultHasher>::default().hash_one(path), Duration::ZERO);
    let mode = libc::S_IFDIR | 0o700;
    Stat {
        device: 0,
        inode,
        mode,
        links: 2,
        size: 0,
        blocks: 0,
        accessed: never,
        modified: never,
        changed: never,
    }
}

fn done(reply: ReplyEmpty, outcome: Outcome) {
    match outcome {
        Ok(_) => reply.ok(),
        failed => reply.error(errno(failed)),
    }
}

fn data(reply: ReplyData, outcome: Outcome) {
    match outcome {
        Ok(Answer::Bytes(bytes)) => reply.data(&bytes),
        other => reply.error(errno(other)),
    }
}

fn attr(reply: ReplyAttr, ino: INodeNo, outcome: Outcome) {
    match outcome {
        Ok(Answer::Stat(stat)) => reply.attr(&Duration::ZERO, &attributes(ino, &stat)),
        other => reply.error(errno(other)),
    }
}

impl Filesystem {
    fn call(&self, request: Request, then: impl FnOnce(&Volume, Outcome) + Send + 'static) {
        let volume = self.0.clone();
        self.0.session.call(request, move |outcome| then(&volume, outcome));
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Arc<Volume>) -> F) {
        self.0.runtime.spawn(work(self.0.clone()));
    }

    fn target(&self, ino: INodeNo) -> Target {
        self.0.state().inodes.get(ino).target()
    }

    /// Makes a call whose answer describes the file at `path`.
    fn entry(&self, path: PathBuf, request: Request, reply: ReplyEntry) {
        self.call(request, |volume, outcome| {
            // A rank must reach its agent's socket while home is cut off.
            let stays = volume.leads_to_local(&path);
            let stat = match outcome {
                Ok(Answer::Stat(stat)) => stat,
                Err(_) if stays => waypoint(&path),
                other => return reply.error(errno(other)),
            };
            let trust = match kind(stat.mode) {
                _ if stays => FOREVER,
                FileType::Directory => DIRECTORY_TRUST_TIME,
                _ => Duration::ZERO,
            };
            let attributes = attributes(volume.found(path, stat), &stat);
            reply.entry_with_ttls(&Duration::ZERO, &trust, &attributes, Generation(0));
        });
    }

    fn remove(&self, parent: INodeNo, name: &OsStr, directory: bool, reply: ReplyEmpty) {
        let path = self.0.child(parent, name).into();
        self.call(Request::Remove { path, directory }, |_, outcome| done(reply, outcome));
    }
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Caller, config: &mut KernelConfig) -> io::Result<()> {
        let wanted = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        let _ = config.set_max_write(1 << 20);
        config
            .add_capabilities(wanted & config.capabilities())
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let path = self.0.child(parent, name);
        self.entry(path.clone(), Request::Stat(Target::Path(path.into())), reply);
    }

    fn forget(&self, _: &Caller, ino: INodeNo, lookups: u64) {
        self.0.state().inodes.forget(ino, lookups);
    }

    fn getattr(&self, _: &Caller, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.0.take_fresh(ino) {
            Some(stat) => attr(reply, ino, Ok(Answer::Stat(stat))),
            None => self
                .call(Request::Stat(self.target(ino)), move |_, outcome| attr(reply, ino, outcome)),
        }
    }

    fn setattr(
        &self,
        _: &Caller,
        ino: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        self.0.state().inodes.get(ino).change();
        let target =
            handle.map_or_else(|| self.target(ino), |handle| Target::Open(Handle(handle.0)));
        let times = [changes.atime, changes.mtime].map(|time| match time? {
            TimeOrNow::SpecificTime(time) => Some(time.max(SystemTime::UNIX_EPOCH)),
            TimeOrNow::Now => Some(SystemTime::now()),
        });
        let request = Request::Alter {
            target,
            mode: changes.mode.map(|mode| mode.bits().into()),
            size: changes.size,
            times,
        };
        self.call(request, move |_, outcome| attr(reply, ino, outcome));
    }

    fn access(&self, _: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let request = Request::Access { target: self.target(ino), mask: mask.bits() as u32 };
        self.call(request, |_, outcome| done(reply, outcome));
    }

    /// Every other call ends once home answers, as a call to a disk does.
    fn interrupt(&self, _: &Caller, request: RequestId) -> Result<(), Errno> {
        self.0.state().lock_waiters.remove(&request.0);
        Ok(())
    }

    fn readlink(&self, _: &Caller, ino: INodeNo, reply: ReplyData) {
        self.call(Request::ReadLink(self.target(ino)), |_, outcome| data(reply, outcome));
    }

    fn mkdir(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let path = self.0.child(parent, name);
        self.entry(
            path.clone(),
            Request::MakeDirectory { path: path.into(), mode: mode.bits().into() },
            reply,
        );
    }

    fn unlink(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(parent, name, false, reply);
    }

    fn rmdir(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(parent, name, true, reply);
    }

    fn symlink(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        contents: &Path,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let path = self.0.child(parent, name);
        self.entry(
            path.clone(),
            Request::Symlink { path: path.into(), contents: contents.into() },
            reply,
        );
    }

    fn rename(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if flags.bits() & !libc::RENAME_NOREPLACE != 0 {
            return reply.error(Errno::EINVAL);
        }
        let (from, to) = (self.0.child(parent, name), self.0.child(new_parent, new_name));
        let request = Request::Rename {
            from: from.clone().into(),
            to: to.clone().into(),
            flags: flags.bits(),
        };
        self.call(request, move |volume, outcome| {
            if outcome.is_ok() {
                volume.state().inodes.renamed(&from, &to);
            }
            done(reply, outcome);
        });
    }

    fn link(
        &self,
        _: &Caller,
        ino: INodeNo,
        new_parent: INodeNo,
        new_name: &OsStr,
        reply: ReplyEntry,
    ) {
        let from = self.0.state().inodes.get(ino).path.clone().into();
        let to = self.0.child(new_parent, new_name);
        self.entry(to.clone(), Request::Link { from, to: to.into() }, reply);
    }

    fn open(&self, _: &Caller, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let (handle, changes) =
            (self.0.session.new_handle(), self.0.state().inodes.get(ino).changes);
        let request = Request::Open { target: self.target(ino), handle, flags: flags.0 as u32 };
        self.call(request, move |volume, outcome| match outcome {
            Ok(answer) => {
                volume.opened(ino, handle, &answer, Some(changes));
                reply.opened(FileHandle(handle.0), OPENED);
            }
            failed => reply.error(errno(failed)),
        });
    }

    fn create(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let (handle, path) = (self.0.session.new_handle(), self.0.child(parent, name));
        let request = Request::Create {
            path: path.clone().into(),
            handle,
            flags: flags.0 as u32,
            mode: mode.bits().into(),
        };
        self.call(request, move |volume, outcome| match outcome {
            Ok(answer @ Answer::Opened(stat, _)) => {
                let ino = volume.found(path, stat);
                volume.opened(ino, handle, &answer, None);
                reply.created(
                    &Duration::ZERO,
                    &attributes(ino, &stat),
                    Generation(0),
                    FileHandle(handle.0),
                    OPENED,
                );
            }
            other => reply.error(errno(other)),
        });
    }

    fn read(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.spawn(|volume| async move {
            data(reply, volume.read(ino, Handle(handle.0), offset, length).await)
        });
    }

    fn write(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        // Only home knows where a file that several nodes append to ends.
        let appends = flags.0 & libc::O_APPEND != 0 && !how.contains(WriteFlags::FUSE_WRITE_CACHE);
        let length = bytes.len() as u32;
        match self.0.write(
            ino,
            Handle(handle.0),
            (!appends).then_some(offset),
            Bytes::copy_from_slice(bytes),
        ) {
            Ok(()) => self.0.session.when_there_is_room(move || reply.written(length)),
            Err(number) => reply.error(Errno::from_i32(number)),
        }
    }

    fn flush(&self, _: &Caller, _: INodeNo, handle: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        self.spawn(|volume| async move { done(reply, volume.flush(Handle(handle.0)).await) });
    }

    fn release(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.close(ino, Handle(handle.0));
        reply.ok();
    }

    fn fsync(&self, _: &Caller, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        // MPI-IO also uses a sync to see what other ranks have written.
        self.0.state().inodes.get(ino).change();
        let handle = Handle(handle.0);
        self.spawn(|volume| async move {
            let synced = volume.session.ask(Request::Sync(Target::Open(handle))).await;
            done(reply, volume.flush(handle).await.and(synced));
        });
    }

    fn opendir(&self, _: &Caller, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = self.0.session.new_handle();
        self.call(Request::List(self.target(ino)), move |volume, outcome| match outcome {
            Ok(Answer::Entries(entries)) => {
                let dots = [".", ".."].map(|name| (name.into(), libc::S_IFDIR));
                volume.state().listings.insert(handle, dots.into_iter().chain(entries).collect());
                reply.opened(FileHandle(handle.0), FopenFlags::empty());
            }
            other => reply.error(errno(other)),
        });
    }

    fn readdir(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        /// The inode number by which FUSE says that an entry has not been looked up.
        const UNKNOWN: INodeNo = INodeNo(0xffff_ffff);
        let state = self.0.state();
        let entries = state
            .listings
            .get(&Handle(handle.0))
            .and_then(|entries| entries.get(offset as usize..));
        for (next, (name, mode)) in (offset + 1..).zip(entries.unwrap_or_default()) {
            if reply.add(UNKNOWN, next, kind(*mode), name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.0.state().listings.remove(&Handle(handle.0));
        reply.ok();
    }

    fn fsyncdir(&self, _: &Caller, ino: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.call(Request::Sync(self.target(ino)), |_, outcome| done(reply, outcome));
    }

    fn statfs(&self, _: &Caller, ino: INodeNo, reply: ReplyStatfs) {
        self.call(Request::Space(self.target(ino)), |_, outcome| match outcome {
            Ok(Answer::Space { blocks, blocks_free, files, files_free, block_bytes }) => {
                reply.statfs(
                    blocks,
                    blocks_free,
                    blocks_free,
                    files,
                    files_free,
                    block_bytes,
                    255,
                    block_bytes,
                );
            }
            other => reply.error(errno(other)),
        });
    }

    /// Refused, because left to the kernel a record lock would silently hold on this node alone.
    fn setlk(
        &self,
        _: &Caller,
        _: INodeNo,
        _: FileHandle,
        _: LockOwner,
        _: u64,
        _: u64,
        _: LockType,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        reply.error(Errno::ENOLCK);
    }

    fn flock(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        lock: LockType,
        _: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = match lock {
            LockType::Read => Lock::Shared,
            LockType::Write => Lock::Exclusive,
            _ => Lock::None,
        };
        let waiter = wait.then(|| caller.request_id().0);
        self.0.state().lock_waiters.extend(waiter);
        self.spawn(|volume| async move {
            done(reply, volume.lock(ino, Handle(handle.0), lock, waiter).await)
        });
    }
}
