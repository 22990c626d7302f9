//! The kernel's FUSE requests, as calls to home. None is waited for here: each reply follows its answer.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, Request as Caller, RequestId, SecurityContext, SetAttr,
    TimeOrNow, WriteFlags,
};

use super::inodes::Asked;
use super::replies::{attr, attributes, conflict, data, done, errno, kind, space, waypoint};
use super::volume::{Closer, Volume};
use crate::protocol::{
    Answer, Handle, Lock, NewMode, Outcome, Place, Records, Request, Target, Time,
};

/// How long the kernel may pass through a directory without asking. It asks about files every time.
pub const DIRECTORY_TRUST_TIME: Duration = Duration::from_secs(3);
const FOREVER: Duration = Duration::from_secs(1 << 32);

/// The kernel's page cache stays out of it, so that the volume alone decides what is current.
const OPENED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

pub struct Filesystem(pub Arc<Volume>);

fn new_mode(asked: Mode, umask: Mode) -> NewMode {
    NewMode { asked: asked.bits().into(), umask: umask.bits().into() }
}

fn lock_of(lock: LockType) -> Lock {
    match lock {
        LockType::Read => Lock::Shared,
        LockType::Write => Lock::Exclusive,
        _ => Lock::None,
    }
}

impl Filesystem {
    fn call(&self, request: Request, then: impl FnOnce(&Volume, Outcome) + Send + 'static) {
        let volume = self.0.clone();
        self.0.session.call(request, move |outcome| then(&volume, outcome));
    }

    fn target(&self, ino: INodeNo) -> Target {
        self.0.state().inodes.get(ino).target()
    }

    /// Makes a call whose answer describes the file at `path`.
    fn entry(&self, caller: &Caller, path: PathBuf, request: Request, reply: ReplyEntry) {
        let asker = (caller.pid(), self.0.asking());
        self.call(request, move |volume, outcome| entry(volume, asker, path, outcome, reply));
    }

    pub fn look_up(&self, thread: u32, path: PathBuf, reply: ReplyEntry) {
        self.look_up_in(INodeNo::ROOT, thread, path, reply);
    }

    fn look_up_in(&self, parent: INodeNo, thread: u32, path: PathBuf, reply: ReplyEntry) {
        let asker = (thread, self.0.asking());
        if let Some(stat) = self.0.successor(thread, &path) {
            return entry(&self.0, asker, path, Ok(Answer::Stat(stat)), reply);
        }
        let (volume, request) = (self.0.clone(), Request::Stat(Target::Path(path.clone().into())));
        self.0.call_about(parent, request, move |outcome| {
            entry(&volume, asker, path, outcome, reply)
        });
    }
}

fn entry(
    volume: &Volume,
    (thread, asked): (u32, Asked),
    path: PathBuf,
    outcome: Outcome,
    reply: ReplyEntry,
) {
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
    let generation = volume.found(thread, path, stat, asked);
    reply.entry_with_ttls(&Duration::ZERO, &trust, &attributes(&stat), generation);
}

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Caller, config: &mut KernelConfig) -> io::Result<()> {
        let wanted = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_DONT_MASK
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        let _ = config.set_max_write(1 << 20);
        config
            .add_capabilities(wanted & config.capabilities())
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.look_up_in(parent, caller.pid(), self.0.child(parent, name), reply);
    }

    fn forget(&self, _: &Caller, ino: INodeNo, lookups: u64) {
        self.0.state().inodes.forget(ino, lookups);
    }

    fn getattr(&self, caller: &Caller, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if let Some(stat) = self.0.take_fresh(caller.pid(), ino) {
            return attr(reply, Ok(Answer::Stat(stat)));
        }
        let volume = self.0.clone();
        self.0.call_about(ino, Request::Stat(self.target(ino)), move |outcome| {
            if let Ok(Answer::Stat(stat)) = &outcome {
                volume.state().inodes.get(ino).notice(stat);
            }
            attr(reply, outcome);
        });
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
            TimeOrNow::SpecificTime(time) => Some(Time::Since1970(
                time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default(),
            )),
            TimeOrNow::Now => Some(Time::Now),
        });
        let request = Request::Alter {
            target,
            mode: changes.mode.map(|mode| mode.bits().into()),
            size: changes.size,
            times,
        };
        self.0.call_about(ino, request, |outcome| attr(reply, outcome));
    }

    fn access(&self, _: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let request = Request::Access { target: self.target(ino), mask: mask.bits() as u32 };
        self.0.call_about(ino, request, |outcome| done(reply, outcome));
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
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let path = self.0.child(parent, name);
        self.entry(
            caller,
            path.clone(),
            Request::MakeDirectory { path: path.into(), mode: new_mode(mode, umask) },
            reply,
        );
    }

    fn unlink(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let request = Request::Remove { path: self.0.child(parent, name).into(), directory: false };
        self.call(request, |_, outcome| done(reply, outcome));
    }

    fn rmdir(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let request = Request::Remove { path: self.0.child(parent, name).into(), directory: true };
        self.call(request, |volume, outcome| {
            if let Ok(Answer::Stat(stat)) = &outcome {
                volume.state().inodes.removed(stat);
            }
            done(reply, outcome);
        });
    }

    fn symlink(
        &self,
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
        contents: &Path,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let path = self.0.child(parent, name);
        self.entry(
            caller,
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
        caller: &Caller,
        ino: INodeNo,
        new_parent: INodeNo,
        new_name: &OsStr,
        reply: ReplyEntry,
    ) {
        let from = self.0.state().inodes.get(ino).path.clone().into();
        let to = self.0.child(new_parent, new_name);
        self.entry(caller, to.clone(), Request::Link { from, to: to.into() }, reply);
    }

    fn open(&self, caller: &Caller, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.0.open(caller.pid(), ino, flags.0 as u32, |opened| match opened {
            Ok(handle) => reply.opened(FileHandle(handle.0), OPENED),
            Err(number) => reply.error(Errno::from_i32(number)),
        });
    }

    fn create(
        &self,
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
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
            mode: new_mode(mode, umask),
        };
        let (thread, asked) = (caller.pid(), self.0.asking());
        self.call(request, move |volume, outcome| match outcome {
            Ok(Answer::Opened(opened)) => {
                let file = (handle, flags.0 as u32);
                let generation = volume.created(thread, path, file, opened, asked);
                let (handle, stat) = (FileHandle(handle.0), opened.stat);
                reply.created(&Duration::ZERO, &attributes(&stat), generation, handle, OPENED);
            }
            other => reply.error(errno(other)),
        });
    }

    fn read(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (volume, thread, handle) = (self.0.clone(), caller.pid(), Handle(handle.0));
        self.0.runtime.spawn(async move {
            // The kernel names an owner for a program's own reads, and none for its page cache's.
            let outcome = match owner {
                Some(_) => volume.read(ino, handle, offset, length).await,
                None => volume.read_pages(thread, ino, handle, offset, length).await,
            };
            data(reply, outcome)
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
        let (handle, mapped) = (Handle(handle.0), how.contains(WriteFlags::FUSE_WRITE_CACHE));
        let place = match &self.0.state().inodes.get(ino).twin {
            Some(twin) if mapped => match twin.update(offset, bytes) {
                Ok(runs) => Place::Runs(offset, runs),
                Err(_) => Place::At(offset),
            },
            _ if !mapped && flags.0 & libc::O_APPEND != 0 => Place::End,
            _ => Place::At(offset),
        };
        let (volume, syncs) = (self.0.clone(), !mapped && flags.0 & libc::O_DSYNC != 0);
        let answer = move |written: Result<u32, i32>| match written {
            Ok(length) => reply.written(length),
            Err(number) => reply.error(Errno::from_i32(number)),
        };
        let write = (place, Bytes::copy_from_slice(bytes));
        if !syncs {
            return volume.write(ino, handle, write, true, answer);
        }
        let (written, outcome) = std::sync::mpsc::channel();
        volume.write(ino, handle, write, false, move |length| _ = written.send(length));
        volume.sync(ino, handle, flags.0 & libc::O_SYNC != libc::O_SYNC, move |synced| {
            answer(synced.and(outcome.try_recv().expect("calls are answered in order")))
        });
    }

    /// Left to the C library, this would write a byte to each block, and could undo another rank's write.
    fn fallocate(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.0.state().inodes.get(ino).change();
        let (handle, flags) = (Handle(handle.0), flags.bits() as u32);
        self.call(Request::Allocate { handle, offset, length, flags }, |_, outcome| {
            done(reply, outcome)
        });
    }

    fn flush(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let closer = Closer { thread: caller.pid(), lock_owner: owner.0 };
        self.0.flush(ino, Handle(handle.0), Some(closer), |outcome| done(reply, outcome));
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

    fn fsync(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.0.sync(ino, Handle(handle.0), data_only, |outcome| done(reply, outcome));
    }

    fn opendir(&self, _: &Caller, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = FileHandle(self.0.session.new_handle().0);
        let request = Request::Access { target: self.target(ino), mask: libc::R_OK as u32 };
        self.0.call_about(ino, request, move |outcome| match outcome {
            Ok(_) => reply.opened(handle, FopenFlags::empty()),
            failed => reply.error(errno(failed)),
        });
    }

    fn readdir(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        self.0.list(ino, Handle(handle.0), position, reply);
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

    fn fsyncdir(
        &self,
        _: &Caller,
        ino: INodeNo,
        _: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        let request = Request::Sync { target: self.target(ino), data_only };
        self.call(request, |_, outcome| done(reply, outcome));
    }

    fn statfs(&self, _: &Caller, ino: INodeNo, reply: ReplyStatfs) {
        self.call(Request::Space(self.target(ino)), |_, outcome| space(reply, outcome));
    }

    fn getlk(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock: LockType,
        reply: ReplyLock,
    ) {
        let (handle, records) = (Handle(handle.0), Records { owner: owner.0, bytes: start..=end });
        let request = Request::FindConflict { handle, lock: lock_of(lock), records };
        self.call(request, |_, outcome| conflict(reply, outcome));
    }

    fn setlk(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock: LockType,
        _: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let records = Some(Records { owner: owner.0, bytes: start..=end });
        let waiter = wait.then(|| caller.request_id().0);
        self.0.lock(ino, Handle(handle.0), lock_of(lock), records, waiter, reply);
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
        let waiter = wait.then(|| caller.request_id().0);
        self.0.lock(ino, Handle(handle.0), lock_of(lock), None, waiter, reply);
    }

    fn ioctl(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        _: IoctlFlags,
        command: u32,
        _: &[u8],
        room: u32,
        reply: ReplyIoctl,
    ) {
        self.0.describe_locks(Handle(handle.0), command, room, reply);
    }
}
