//! The kernel's FUSE requests, as calls to home. None is waited for here: each reply follows its answer.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, Generation, INodeNo,
    InitFlags, IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags,
    ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, Request as Caller, RequestId, SecurityContext,
    SetAttr, TimeOrNow, WriteFlags,
};

use super::knowledge::Asked;
use super::lookup::stat_in;
use super::naming::NUMBER_AT_HOME;
use super::replies::{attr, attributes, conflict, data, done, errno, kind, space, waypoint};
use super::volume::Volume;
use super::writing::Closer;
use crate::protocol::{
    Answer, Handle, Lock, NewMode, Outcome, Place, Records, Request, Stat, Target, Time,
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

    /// Makes a call that gives a name to a file, and whose answer describes it.
    fn add_name(&self, parent: INodeNo, path: PathBuf, request: Request, reply: ReplyEntry) {
        self.0.change_names(request, move |volume, outcome| {
            let found = stat_in(outcome).map(|stat| (stat, Some(volume.asking())));
            entry(volume, Some(parent), path, found, reply)
        });
    }

    pub fn look_up(&self, thread: u32, path: PathBuf, reply: ReplyEntry) {
        self.look_up_in(None, thread, path, reply);
    }

    fn look_up_in(&self, parent: Option<INodeNo>, thread: u32, path: PathBuf, reply: ReplyEntry) {
        if let Some(stat) = self.0.successor(thread, &path) {
            return entry(&self.0, parent, path, Ok((stat, None)), reply);
        }
        let volume = self.0.clone();
        self.0.look_up(self.0.horizon(thread), parent, path.clone(), move |found| {
            entry(&volume, parent, path, found, reply)
        });
    }
}

/// With a time, what was `found` is home's word and is kept.
fn entry(
    volume: &Volume,
    parent: Option<INodeNo>,
    path: PathBuf,
    found: Result<(Stat, Option<Asked>), i32>,
    reply: ReplyEntry,
) {
    // A rank must reach its agent's socket while home is cut off.
    let stays = volume.leads_to_local(&path);
    let (stat, asked) = match found {
        Ok(found) => found,
        Err(_) if stays => (waypoint(&path), None),
        Err(number) => return reply.error(Errno::from_i32(number)),
    };
    let trust = match kind(stat.mode) {
        _ if stays => FOREVER,
        FileType::Directory => DIRECTORY_TRUST_TIME,
        _ => Duration::ZERO,
    };
    let mut state = volume.state();
    let inode = state.inodes.found(path, &stat);
    inode.parent = parent;
    let generation = Generation(inode.generation);
    asked.inspect(|&asked| volume.learn(&mut state, INodeNo(stat.number()), (stat, None), asked));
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
        self.look_up_in(Some(parent), caller.pid(), self.0.child(parent, name), reply);
    }

    fn forget(&self, _: &Caller, ino: INodeNo, lookups: u64) {
        self.0.state().inodes.forget(ino, lookups);
    }

    fn getattr(&self, caller: &Caller, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.0.describe(self.0.horizon(caller.pid()), ino, |outcome| attr(reply, outcome));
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
        let only_resizes = changes.mode.is_none() && changes.atime.or(changes.mtime).is_none();
        if let Some((handle, size)) = handle.zip(changes.size).filter(|_| only_resizes)
            && let Some(stat) = self.0.resize_at_once(ino, Handle(handle.0), size)
        {
            return attr(reply, Ok(Answer::Stat(stat)));
        }
        self.0.state().inodes.get(ino).change_blindly(&self.0.session.fence);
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

    fn access(&self, caller: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        if self.0.is_known_to_permit(self.0.horizon(caller.pid()), ino, mask.bits() as u32) {
            return reply.ok();
        }
        let request = Request::Access { target: self.target(ino), mask: mask.bits() as u32 };
        self.0.call_about(ino, request, |outcome| done(reply, outcome));
    }

    /// Every other call ends once home answers, as a call to a disk does.
    fn interrupt(&self, _: &Caller, request: RequestId) -> Result<(), Errno> {
        self.0.state().lock_waiters.remove(&request.0);
        Ok(())
    }

    fn readlink(&self, caller: &Caller, ino: INodeNo, reply: ReplyData) {
        self.0.read_link(self.0.horizon(caller.pid()), ino, |outcome| data(reply, outcome));
    }

    fn mkdir(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let path = self.0.child(parent, name);
        self.add_name(
            parent,
            path.clone(),
            Request::MakeDirectory { path: path.into(), mode: new_mode(mode, umask) },
            reply,
        );
    }

    fn unlink(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.unlink((parent, name), |outcome| done(reply, outcome));
    }

    fn rmdir(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let request = Request::Remove { path: self.0.child(parent, name).into(), directory: true };
        self.0.change_names(request, |volume, outcome| {
            if let Ok(Answer::Stat(stat)) = &outcome {
                volume.state().inodes.removed(stat);
            }
            done(reply, outcome);
        });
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
        self.add_name(
            parent,
            path.clone(),
            Request::Symlink { path: path.into(), contents: contents.into() },
            reply,
        );
    }

    fn rename(
        &self,
        caller: &Caller,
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
        self.0.session.fence.share(self.0.horizon(caller.pid()));
        let names = ((parent, name), (new_parent, new_name));
        self.0.rename(names, flags.bits(), |outcome| done(reply, outcome));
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
        self.add_name(new_parent, to.clone(), Request::Link { from, to: to.into() }, reply);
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
        self.0.create(
            self.0.horizon(caller.pid()),
            (parent, name),
            flags.0 as u32,
            new_mode(mode, umask),
            |made| match made {
                Ok((stat, generation, handle)) => {
                    let handle = FileHandle(handle.0);
                    reply.created(&Duration::ZERO, &attributes(&stat), generation, handle, OPENED);
                }
                Err(number) => reply.error(Errno::from_i32(number)),
            },
        );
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
                Some(_) => volume.read(volume.horizon(thread), ino, handle, offset, length).await,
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
        let data_only = flags.0 & libc::O_SYNC != libc::O_SYNC;
        self.0.write(ino, handle, write, false, move |written| match written {
            Ok(_) => volume.sync(handle, data_only, move |synced| answer(synced.and(written))),
            failed => answer(failed),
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
        self.0.state().inodes.get(ino).change_blindly(&self.0.session.fence);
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
        self.0.flush(ino, Handle(handle.0), closer, || reply.ok());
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
        _: INodeNo,
        handle: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.0.sync(Handle(handle.0), data_only, |outcome| done(reply, outcome));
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
        ino: INodeNo,
        handle: FileHandle,
        _: IoctlFlags,
        command: u32,
        _: &[u8],
        room: u32,
        reply: ReplyIoctl,
    ) {
        match command {
            NUMBER_AT_HOME => self.0.tell_number_at_home(ino, Handle(handle.0), reply),
            _ => self.0.describe_locks(Handle(handle.0), command, room, reply),
        }
    }
}
