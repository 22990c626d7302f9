//! The kernel's FUSE requests, as calls to home. None is waited for here: each reply follows its answer.

mod replying;

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use causeway_watch::mounted::{LOCK_DIRECTORY, TRUE_POSITION};
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock,
    ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request as Caller, RequestId, SecurityContext,
    SetAttr, WriteFlags, XattrFlags,
};

use super::following::Reach;
use super::forwarded::is_forwarded;
use super::links;
use super::numbers::NUMBER_AT_HOME;
use super::replies::{
    attr, conflict, created, data, done, errno, extended, opened, opened_aside, space, written,
};
use super::volume::Volume;
use super::writing::Closer;
use crate::protocol::{Answer, Handle, Lock, NewMode, Outcome, Records, Request};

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

/// Set by each mount, since only a mount is told.
static SHARES_MAPPINGS: AtomicBool = AtomicBool::new(true);

/// Before Linux 6.6, `MAP_SHARED` fails for a file whose reads and writes go past the page cache.
pub fn kernel_shares_mappings() -> bool {
    SHARES_MAPPINGS.load(Ordering::Relaxed)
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
        SHARES_MAPPINGS.store(shares, Ordering::Relaxed);
        let _ = config.set_max_write(1 << 20);
        config
            .add_capabilities(wanted & config.capabilities())
            .map_err(|_| io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.0.entries.find_entry(
            caller.pid(),
            Some(parent),
            self.0.cache.child(parent, name),
            reply,
        );
    }

    fn forget(&self, _: &Caller, ino: INodeNo, lookups: u64) {
        self.0.cache.state().inodes.forget(ino, lookups);
    }

    fn getattr(&self, caller: &Caller, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let (volume, thread, then) =
            (self.0.clone(), caller.pid(), self.reply(caller, reply, attr));
        // With a handle, the kernel asks for its own sake, as before a read.
        let then = move |outcome: Outcome| {
            if let (Ok(Answer::Stat(stat)), None) = (&outcome, handle) {
                volume.cache.tell_described(thread, ino, stat);
            }
            then(outcome)
        };
        match handle.is_none()
            && self.0.cache.has_guessed_times(ino)
            && !super::caller::is_causeways(thread)
        {
            true => self.0.lookups.describe_to(thread, ino, then),
            false => self.0.cache.describe(self.0.cache.horizon(thread), ino, then),
        }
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
        self.0.alter(caller.pid(), ino, handle, changes, self.reply(caller, reply, attr));
    }

    fn getxattr(&self, caller: &Caller, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        self.0.get_attribute(
            caller.pid(),
            ino,
            Some(name),
            room,
            self.reply(caller, (reply, room), extended),
        );
    }

    fn listxattr(&self, caller: &Caller, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.0.get_attribute(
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
        if name == causeway_undo::RelayedNote::ATTRIBUTE {
            return match self.0.cache.tell_relayed(caller.pid(), value) {
                Ok(()) => reply.ok(),
                Err(_) => reply.error(Errno::EINVAL),
            };
        }
        if is_forwarded(name) {
            self.0.cache.session.fence.share(self.0.cache.horizon(caller.pid()));
            let (thread, name, value) = (caller.pid(), name.to_owned(), value.to_owned());
            return self.change_name(caller, (reply, done), move |volume, then| {
                volume.naming.take_forwarded((thread, ino), (&name, &value), then)
            });
        }
        let flags = flags.bits() as u32;
        self.0.set_attribute(ino, (name, Some(value)), flags, self.reply(caller, reply, done));
    }

    fn removexattr(&self, caller: &Caller, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.set_attribute(ino, (name, None), 0, self.reply(caller, reply, done));
    }

    fn access(&self, caller: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        if self.0.cache.is_known_to_permit(
            self.0.cache.horizon(caller.pid()),
            ino,
            mask.bits() as u32,
        ) {
            return reply.ok();
        }
        let request = move |target| Request::Access { target, mask: mask.bits() as u32 };
        self.0.cache.call_about(ino, request, self.reply(caller, reply, done));
    }

    /// Every other call ends once home answers, as a call to a disk does.
    fn interrupt(&self, _: &Caller, request: RequestId) -> Result<(), Errno> {
        self.0.locks.interrupt(request.0);
        Ok(())
    }

    fn readlink(&self, caller: &Caller, ino: INodeNo, reply: ReplyData) {
        links::read_link(&self.0.cache, caller.pid(), ino, self.reply(caller, reply, data));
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
        self.0.entries.add_name(caller.pid(), (parent, name), reply, |path| {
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
        self.0.entries.add_name(caller.pid(), (parent, name), reply, |path| Request::MakeNode {
            path,
            kind,
            mode,
        });
    }

    fn unlink(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        self.change_name(caller, (reply, done), move |volume, then| {
            volume.naming.unlink((parent, &name), then)
        });
    }

    fn rmdir(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_owned();
        self.change_name(caller, (reply, done), move |volume, then| {
            volume.naming.remove_directory((parent, &name), then)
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
        self.0.entries.add_name(caller.pid(), (parent, name), reply, |path| Request::Symlink {
            path,
            contents,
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
        self.0.cache.session.forwarded.lock().unwrap().have_renamed.insert(caller.pid());
        if flags.bits() & !(libc::RENAME_NOREPLACE | libc::RENAME_EXCHANGE) != 0 {
            return reply.error(Errno::EINVAL);
        }
        self.0.cache.session.fence.share(self.0.cache.horizon(caller.pid()));
        self.0.cache.tell_making(caller.pid(), new_parent, new_name);
        let (name, new_name) = (name.to_owned(), new_name.to_owned());
        self.change_name(caller, (reply, done), move |volume, then| {
            volume.naming.rename(((parent, &name), (new_parent, &new_name)), flags.bits(), then)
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
        self.0.cache.tell_making(caller.pid(), parent, name);
        self.0.entries.link(caller.pid(), ino, (parent, name), reply);
    }

    fn open(&self, caller: &Caller, ino: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let send =
            if self.0.cache.session.is_describing(caller.pid()) { opened_aside } else { opened };
        let then = self.reply(caller, reply, send);
        match self.0.unlocked.open_made(caller.pid(), ino) {
            Some(handle) => then(Ok(handle)),
            None => self.0.opens.open(caller.pid(), ino, flags.0 as u32, then),
        }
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
        self.0.cache.tell_making(caller.pid(), parent, name);
        let (horizon, mode) = (self.0.cache.horizon(caller.pid()), new_mode(mode, umask));
        let name = name.to_owned();
        self.change_name(caller, (reply, created), move |volume, then| {
            volume.naming.create(horizon, (parent, &name), flags.0 as u32, mode, then)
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
        self.0.naming.create_unnamed(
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
        let (volume, thread, handle) = (self.0.clone(), caller.pid(), Handle(handle.0));
        let reply = self.reply(caller, reply, data);
        self.0.cache.run(async move {
            // The kernel names an owner for a program's own reads, and none for its page cache's.
            reply(match owner {
                Some(_) => {
                    let outcome =
                        volume.reads.read_for((thread, ino, handle), offset, length).await;
                    volume.reads.read_next_records((thread, ino, handle), offset, length);
                    outcome
                }
                None => volume.mappings.read_pages(ino, handle, offset, length).await,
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
        self.0.writes.take_write(ino, Handle(handle.0), (offset, bytes), flags, answer);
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
        let (volume, reply) = (self.0.clone(), self.reply(caller, reply, done));
        // The kernel would clear a hole's part of a page that it keeps, which would pass for a store.
        self.0.cache.change((ino, Reach::Anyhow), request, move |outcome| {
            let has_twin = volume.cache.state().inodes.get(ino).twin.is_some();
            if has_twin {
                volume.mappings.after_dropping_pages(ino, || reply(outcome))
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
        self.0.writes.flush(ino, Handle(handle.0), closer, || reply.ok());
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
        self.0.opens.close(ino, Handle(handle.0));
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
        self.0.writes.sync(Handle(handle.0), data_only, self.reply(caller, reply, done));
    }

    fn opendir(&self, _: &Caller, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = FileHandle(self.0.cache.session.new_handle().0);
        let request = |target| Request::Access { target, mask: libc::R_OK as u32 };
        self.0.cache.call_about(ino, request, move |outcome| match outcome {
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
        self.0.listings.list(ino, Handle(handle.0), position, reply);
    }

    fn releasedir(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.0.listings.close(Handle(handle.0));
        self.0.locks.close_directory(Handle(handle.0));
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
        self.0.cache.call_about(ino, request, |outcome| done(reply, outcome));
    }

    fn statfs(&self, _: &Caller, ino: INodeNo, reply: ReplyStatfs) {
        self.0.cache.call_about(ino, Request::Space, |outcome| space(reply, outcome));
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
        self.0.cache.session.call(request, |outcome| conflict(reply, outcome));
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
        self.0.locks.lock(
            (caller.pid(), ino, Handle(handle.0)),
            lock_of(lock),
            records,
            waiter,
            reply,
        );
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
        self.0.locks.lock(
            (caller.pid(), ino, Handle(handle.0)),
            lock_of(lock),
            None,
            waiter,
            reply,
        );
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
            TRUE_POSITION => self.0.writes.tell_true_position(
                (caller.pid(), ino, Handle(handle.0)),
                input,
                reply,
            ),
            LOCK_DIRECTORY => self.0.locks.lock_directory(ino, Handle(handle.0), input, reply),
            NUMBER_AT_HOME => self.0.numbers.tell_number_at_home(ino, Handle(handle.0), reply),
            _ => {
                self.0.locks.describe_locks((caller.pid(), Handle(handle.0)), command, room, reply)
            }
        }
    }
}
