//! What every FUSE request passes before its file system sees it.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, INodeNo, IoctlFlags, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen, ReplyStatfs,
    ReplyWrite, ReplyXattr, Request as Caller, RequestId, SecurityContext, SetAttr, WriteFlags,
    XattrFlags,
};

use super::by_number::{
    DIRECTORY, OWN_HANDLE, is_first_thread, is_own_name, open_for_first_thread,
};
use super::replies::attr;
use super::stranded::LastRequests;
use super::volume::Volume;

/// fuser has no hook before its dispatch, so a request that is not listed here never reaches the file system.
pub struct Front<F> {
    pub filesystem: F,
    pub requests: Arc<LastRequests>,
    /// Has the files that the mount itself opens [by number](super::by_number).
    pub volume: Arc<Volume>,
}

/// After a request may come what answers it in the file system's place, and when.
macro_rules! noted {
    ($self:ident, $caller:ident, $reply:ident: $($request:ident($inode:ident: INodeNo, $($name:ident: $type:ty),*) $(if $is_own:expr => $answer:expr)?;)*) => {$(
        fn $request(&$self, $caller: &Caller, $inode: INodeNo, $($name: $type),*) {
            $self.requests.note($caller);
            $(if $is_own {
                return $answer;
            })?
            // `lsof` comes to it through `/proc`.
            if $inode == DIRECTORY {
                return $reply.error(Errno::EACCES);
            }
            $self.filesystem.$request($caller, $inode, $($name),*)
        }
    )*};
}

impl<F: fuser::Filesystem> fuser::Filesystem for Front<F> {
    fn init(&mut self, caller: &Caller, config: &mut KernelConfig) -> io::Result<()> {
        self.filesystem.init(caller, config)
    }

    fn forget(&self, caller: &Caller, ino: INodeNo, lookups: u64) {
        if ino != DIRECTORY {
            self.filesystem.forget(caller, ino, lookups)
        }
    }

    fn interrupt(&self, caller: &Caller, request: RequestId) -> Result<(), Errno> {
        self.filesystem.interrupt(caller, request)
    }

    noted! { self, caller, reply:
        lookup(parent: INodeNo, name: &OsStr, reply: ReplyEntry)
            if is_own_name(caller, parent, name) => self.volume.mappings.find_by_number(name, reply);
        getattr(ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr)
            if is_first_thread(caller) && self.volume.mappings.is_mapped(ino) => self.volume.mappings.describe_for_pages(ino, |it| attr(reply, it));
        setattr(ino: INodeNo, changes: SetAttr, handle: Option<FileHandle>, kills: bool, reply: ReplyAttr);
        getxattr(ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr);
        listxattr(ino: INodeNo, room: u32, reply: ReplyXattr);
        setxattr(ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, position: u32, kills: bool, reply: ReplyEmpty);
        removexattr(ino: INodeNo, name: &OsStr, reply: ReplyEmpty);
        access(ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty);
        readlink(ino: INodeNo, reply: ReplyData);
        mkdir(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, contexts: &[SecurityContext], reply: ReplyEntry);
        mknod(parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, device: u32, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyEntry);
        unlink(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        rmdir(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        symlink(parent: INodeNo, name: &OsStr, contents: &Path, owner: Owner, contexts: &[SecurityContext], reply: ReplyEntry);
        rename(parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr, flags: RenameFlags, owner: Option<Owner>,
            reply: ReplyEmpty);
        link(ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry);
        open(ino: INodeNo, flags: OpenFlags, kills: bool, reply: ReplyOpen) if is_first_thread(caller) => open_for_first_thread(reply);
        create(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, kills: bool, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyCreate);
        tmpfile(parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, kills: bool, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyCreate);
        read(ino: INodeNo, handle: FileHandle, offset: u64, length: u32, flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyData);
        write(ino: INodeNo, handle: FileHandle, offset: u64, bytes: &[u8], how: WriteFlags, flags: OpenFlags,
            owner: Option<LockOwner>, reply: ReplyWrite);
        fallocate(ino: INodeNo, handle: FileHandle, offset: u64, length: u64, flags: FallocateFlags, reply: ReplyEmpty);
        flush(ino: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty) if handle == OWN_HANDLE => reply.ok();
        release(ino: INodeNo, handle: FileHandle, flags: OpenFlags, owner: Option<LockOwner>, flush: bool, reply: ReplyEmpty)
            if handle == OWN_HANDLE => reply.ok();
        fsync(ino: INodeNo, handle: FileHandle, data_only: bool, reply: ReplyEmpty);
        opendir(ino: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        readdir(ino: INodeNo, handle: FileHandle, position: u64, reply: ReplyDirectory);
        releasedir(ino: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        fsyncdir(ino: INodeNo, handle: FileHandle, data_only: bool, reply: ReplyEmpty);
        statfs(ino: INodeNo, reply: ReplyStatfs);
        getlk(ino: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, lock: LockType, reply: ReplyLock);
        setlk(ino: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, lock: LockType, pid: u32, wait: bool,
            reply: ReplyEmpty);
        flock(ino: INodeNo, handle: FileHandle, owner: LockOwner, lock: LockType, pid: u32, wait: bool, reply: ReplyEmpty);
        ioctl(ino: INodeNo, handle: FileHandle, flags: IoctlFlags, command: u32, input: &[u8], room: u32, reply: ReplyIoctl);
    }
}
