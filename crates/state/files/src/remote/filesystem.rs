//! The kernel's FUSE requests, as calls to home. None is waited for here: each reply follows its answer.

mod replying;

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use causeway_watch::mounted::{HAS_RENAMED, LOCK_DIRECTORY, TRUE_POSITION};
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request as Caller, RequestId, SecurityContext,
    SetAttr, WriteFlags, XattrFlags,
};

use super::following::Reach;
use super::forwarded::{Forwarded, is_forwarded};
use super::listing::Listings;
use super::locks::Locks;
use super::numbers::NUMBER_AT_HOME;
use super::replies::{
    attr, conflict, created, data, done, errno, extended, opened, space, written,
};
use super::volume::Volume;
use super::writing::Closer;
use super::{
    attributes, describing, entries, following, forwarded, links, mappings, naming, numbers,
    opening, special, writing,
};
use crate::protocol::{Answer, Handle, Lock, NewMode, Records, Request};

#[derive(Clone)]
pub struct Filesystem {
    pub volume: Arc<Volume>,
    locks: Arc<Locks>,
    listings: Arc<Listings>,
    forwarded: Arc<Forwarded>,
}

impl Filesystem {
    pub fn new(volume: Arc<Volume>, forwarded: Arc<Forwarded>) -> Self {
        let (locks, listings) = (Locks::new(volume.clone()), Listings::new(volume.clone()));
        Self { volume, locks, listings, forwarded }
    }
}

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

impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Caller, config: &mut KernelConfig) -> io::Result<()> {
        let wanted = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_DONT_MASK
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        let shares = config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        mappings::SHARES_MAPPINGS.store(shares, Ordering::Relaxed);
        let _ = config.set_max_write(1 << 20);
        config
            .add_capabilities(wanted & config.capabilities())
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        entries::find_entry(
            &self.volume,
            caller.pid(),
            Some(parent),
            self.volume.child(parent, name),
            reply,
        );
    }

    fn forget(&self, _: &Caller, ino: INodeNo, lookups: u64) {
        self.volume.state().inodes.forget(ino, lookups);
    }

    fn getattr(&self, caller: &Caller, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let (volume, thread, then) =
            (self.volume.clone(), caller.pid(), self.reply(caller, reply, attr));
        describing::describe_to(&self.volume, thread, ino, move |outcome| {
            // With a handle, the kernel asks for its own sake, as before a read.
            if let (Ok(Answer::Stat(stat)), None) = (&outcome, handle) {
                describing::tell_described(&volume, thread, ino, stat);
            }
            then(outcome)
        });
    }

    fn setattr(
        &self,
        caller: &Caller,
        ino: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let handle = handle.map(|handle| Handle(handle.0));
        attributes::alter(
            &self.volume,
            caller.pid(),
            ino,
            handle,
            changes,
            self.reply(caller, reply, attr),
        );
    }

    fn getxattr(&self, caller: &Caller, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if name == HAS_RENAMED {
            return extended((reply, room), self.forwarded.take_has_renamed(caller.pid()));
        }
        attributes::get_attribute(
            &self.volume,
            caller.pid(),
            ino,
            Some(name),
            room,
            self.reply(caller, (reply, room), extended),
        );
    }

    fn listxattr(&self, caller: &Caller, ino: INodeNo, room: u32, reply: ReplyXattr) {
        attributes::get_attribute(
            &self.volume,
            caller.pid(),
            ino,
            None,
            room,
            self.reply(caller, (reply, room), extended),
        );
    }

    fn setxattr(
        &self,
        caller: &Caller,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if is_forwarded(name) {
            self.volume.session.fence.share(self.volume.horizon(caller.pid()));
            let (thread, name, value) = (caller.pid(), name.to_owned(), value.to_owned());
            let forwarded = self.forwarded.clone();
            return self.change_name(caller, (reply, done), move |volume, then| {
                forwarded.take(volume, (thread, ino), (&name, &value), then)
            });
        }
        let flags = flags.bits() as u32;
        attributes::set_attribute(
            &self.volume,
            ino,
            (name, Some(value)),
            flags,
            self.reply(caller, reply, done),
        );
    }

    fn removexattr(&self, caller: &Caller, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        attributes::set_attribute(
            &self.volume,
            ino,
            (name, None),
            0,
            self.reply(caller, reply, done),
        );
    }

    fn access(&self, caller: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        if describing::is_known_to_permit(
            &self.volume,
            self.volume.horizon(caller.pid()),
            ino,
            mask.bits() as u32,
        ) {
            return reply.ok();
        }
        let request = move |target| Request::Access { target, mask: mask.bits() as u32 };
        following::call_about(&self.volume, ino, request, self.reply(caller, reply, done));
    }

    /// Every other call ends once home answers, as a call to a disk does.
    fn interrupt(&self, _: &Caller, request: RequestId) -> Result<(), Errno> {
        self.locks.interrupt(request.0);
        Ok(())
    }

    fn readlink(&self, caller: &Caller, ino: INodeNo, reply: ReplyData) {
        links::read_link(&self.volume, caller.pid(), ino, self.reply(caller, reply, data));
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
        let mode = new_mode(mode, umask);
        entries::add_name(&self.volume, caller.pid(), (parent, name), reply, |path| {
            Request::MakeDirectory { path, mode }
        });
    }

    fn mknod(
        &self,
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        umask: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let kind = match kind {
            FileType::NamedPipe => libc::S_IFIFO,
            FileType::Socket => libc::S_IFSOCK,
            FileType::RegularFile => libc::S_IFREG,
            _ => return reply.error(Errno::EPERM),
        };
        let mode = new_mode(mode, umask);
        entries::add_name(&self.volume, caller.pid(), (parent, name), reply, |path| {
            Request::MakeNode { path, kind, mode }
        });
    }

    fn unlink(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        self.change_name(caller, (reply, done), move |volume, then| {
            naming::unlink(volume, (parent, &name), then)
        });
    }

    fn rmdir(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        self.change_name(caller, (reply, done), move |volume, then| {
            naming::remove_directory(volume, (parent, &name), then)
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
        let contents = contents.into();
        entries::add_name(&self.volume, caller.pid(), (parent, name), reply, |path| {
            Request::Symlink { path, contents }
        });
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
        self.forwarded.note_rename(caller.pid());
        if flags.bits() & !(libc::RENAME_NOREPLACE | libc::RENAME_EXCHANGE) != 0 {
            return reply.error(Errno::EINVAL);
        }
        self.volume.session.fence.share(self.volume.horizon(caller.pid()));
        describing::tell_making(&self.volume, caller.pid(), new_parent, new_name);
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        self.change_name(caller, (reply, done), move |volume, then| {
            naming::rename(volume, ((parent, &name), (new_parent, &new_name)), flags.bits(), then)
        });
    }

    fn link(
        &self,
        caller: &Caller,
        ino: INodeNo,
        parent: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        entries::link(&self.volume, caller.pid(), ino, (parent, name), reply);
    }

    fn open(&self, caller: &Caller, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        opening::open(
            &self.volume,
            caller.pid(),
            ino,
            flags.0 as u32,
            self.reply(caller, reply, opened),
        );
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
        describing::tell_making(&self.volume, caller.pid(), parent, name);
        let (horizon, mode) = (self.volume.horizon(caller.pid()), new_mode(mode, umask));
        let name = name.to_owned();
        self.change_name(caller, (reply, created), move |volume, then| {
            naming::create(volume, horizon, (parent, &name), flags.0 as u32, mode, then)
        });
    }

    fn tmpfile(
        &self,
        caller: &Caller,
        parent: INodeNo,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let mode = new_mode(mode, umask);
        special::create_unnamed(
            &self.volume,
            parent,
            flags.0 as u32,
            mode,
            self.reply(caller, reply, created),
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
        let (volume, thread, handle) = (self.volume.clone(), caller.pid(), Handle(handle.0));
        let reply = self.reply(caller, reply, data);
        self.volume.run(async move {
            // The kernel names an owner for a program's own reads, and none for its page cache's.
            reply(match owner {
                Some(_) => {
                    forwarded::read_for(&volume, (thread, ino, handle), offset, length).await
                }
                None => mappings::read_pages(&volume, ino, handle, offset, length).await,
            })
        });
    }

    fn write(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let is_mapped = how.contains(WriteFlags::FUSE_WRITE_CACHE);
        let flags = (!is_mapped).then_some(flags.0);
        let answer = self.reply(caller, reply, written);
        writing::take_write(&self.volume, ino, Handle(handle.0), (offset, bytes), flags, answer);
    }

    /// Left to the C library, this would write a byte to each block, and could undo another rank's write.
    fn fallocate(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (handle, flags) = (Handle(handle.0), flags.bits() as u32);
        let request = move |_| Request::Allocate { handle, offset, length, flags };
        let (volume, reply) = (self.volume.clone(), self.reply(caller, reply, done));
        // The kernel would clear a hole's part of a page that it keeps, which would pass for a store.
        writing::change(&self.volume, (ino, Reach::Anyhow), request, move |outcome| {
            let has_twin = volume.state().inodes.get(ino).twin.is_some();
            if has_twin {
                mappings::after_dropping_pages(&volume, ino, || reply(outcome))
            } else {
                reply(outcome)
            }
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
        writing::flush(&self.volume, ino, Handle(handle.0), closer, || reply.ok());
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
        writing::close(&self.volume, ino, Handle(handle.0));
        reply.ok();
    }

    fn fsync(
        &self,
        caller: &Caller,
        _: INodeNo,
        handle: FileHandle,
        data_only: bool,
        reply: ReplyEmpty,
    ) {
        writing::sync(&self.volume, Handle(handle.0), data_only, self.reply(caller, reply, done));
    }

    fn opendir(&self, _: &Caller, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = FileHandle(self.volume.session.new_handle().0);
        let request = |target| Request::Access { target, mask: libc::R_OK as u32 };
        following::call_about(&self.volume, ino, request, move |outcome| match outcome {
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
        self.listings.list(ino, Handle(handle.0), position, reply);
    }

    fn releasedir(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.close(Handle(handle.0));
        self.locks.close_directory(Handle(handle.0));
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
        let request = move |target| Request::Sync { target, data_only };
        following::call_about(&self.volume, ino, request, |outcome| done(reply, outcome));
    }

    fn statfs(&self, _: &Caller, ino: INodeNo, reply: ReplyStatfs) {
        following::call_about(&self.volume, ino, Request::Space, |outcome| space(reply, outcome));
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
        self.volume.session.call(request, |outcome| conflict(reply, outcome));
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
        self.locks.lock(ino, Handle(handle.0), lock_of(lock), records, waiter, reply);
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
        self.locks.lock(ino, Handle(handle.0), lock_of(lock), None, waiter, reply);
    }

    fn ioctl(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        _: IoctlFlags,
        command: u32,
        input: &[u8],
        room: u32,
        reply: ReplyIoctl,
    ) {
        match command {
            TRUE_POSITION => forwarded::tell_true_position(
                &self.volume,
                (caller.pid(), ino, Handle(handle.0)),
                input,
                reply,
            ),
            LOCK_DIRECTORY => self.locks.lock_directory(ino, Handle(handle.0), input, reply),
            NUMBER_AT_HOME => {
                numbers::tell_number_at_home(&self.volume, ino, Handle(handle.0), reply)
            }
            _ => self.locks.describe(Handle(handle.0), command, room, reply),
        }
    }
}
