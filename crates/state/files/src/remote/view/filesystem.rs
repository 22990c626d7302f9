//! The kernel's FUSE requests for the view. Those for a link's target go on to an ordinary volume.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_undo::system::is_system_data;
use causeway_undo::{Question, Seen};
use causeway_watch::mounted::{GROUP, LOCK_DIRECTORY};
use fuser::{
    AccessFlags, Errno, FileHandle, FileType, FopenFlags, Generation, INodeNo, IoctlFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, Request as Caller, RequestId, SecurityContext, SetAttr,
    WriteFlags, XattrFlags,
};

use super::numbers::stat_of;
use super::reading::Opened;
use super::{Node, View};
use crate::protocol::{Answer, Lock, Stat};
use crate::remote::filesystem::Filesystem;
use crate::remote::locks::directory_lock;
use crate::remote::replies::{attributes, done, errno, extended, group_attribute, kind, waypoint};
use crate::sight::{Change, Query, describes_machine};

#[derive(Clone)]
pub struct ViewFilesystem {
    view: Arc<View>,
    targets: Arc<Filesystem>,
    tables: Arc<Mutex<Tables>>,
}

#[derive(Default)]
struct Tables {
    /// With the count of lookups of each. Every other inode is a target's.
    nodes: HashMap<INodeNo, (PathBuf, Node, u64)>,
    files: HashMap<FileHandle, Opened>,
    listings: HashMap<FileHandle, Vec<(OsString, u32)>>,
}

impl ViewFilesystem {
    pub fn new(view: Arc<View>, targets: Filesystem) -> Self {
        let (mut tables, path) = (Tables::default(), PathBuf::from("/"));
        let root = Node::Directory(Stat { mode: libc::S_IFDIR | 0o755, ..waypoint(&path) });
        tables.nodes.insert(INodeNo::ROOT, (path, root, 1));
        Self { view, targets: Arc::new(targets), tables: Arc::new(Mutex::new(tables)) }
    }

    fn node(&self, ino: INodeNo) -> Option<(PathBuf, Node)> {
        let tables = self.tables.lock().unwrap();
        tables.nodes.get(&ino).map(|(path, node, _)| (path.clone(), node.clone()))
    }

    fn is_target(&self, ino: INodeNo) -> bool {
        !self.tables.lock().unwrap().nodes.contains_key(&ino)
    }

    fn path(&self, ino: INodeNo) -> PathBuf {
        let target = || self.targets.0.cache.state().inodes.get(ino).path.clone();
        self.node(ino).map_or_else(target, |(path, _)| path)
    }

    fn spawn<F: Future<Output = ()> + Send + 'static>(&self, work: impl FnOnce(Self) -> F) {
        self.targets.0.cache.runtime.spawn(work(self.clone()));
    }

    /// Home says whether a rank there could have made the change, and if so fails the job.
    fn refuse(&self, path: PathBuf, change: Change, reply: impl FnOnce(Errno) + Send + 'static) {
        let query = Query::Change(path.into(), change);
        self.spawn(async |this| reply(errno(this.view.ask(query).await)));
    }

    /// Home looks for itself, since the view shows some paths otherwise than it has them.
    async fn find(&self, thread: u32, path: &Path) -> Result<Node, i32> {
        let found = self.view.find(thread, path).await;
        let detail = match &found {
            Ok(Node::Code(stat, _) | Node::Copy(stat, _)) => (Some(Some(stat.version())), None),
            Ok(Node::Directory(_)) => (Some(None), None),
            Ok(Node::Link(text)) => (None, Some(text)),
            Err(libc::ENOENT) => (None, None),
            Ok(Node::Own(_) | Node::Target) | Err(_) => return found,
        };
        if !describes_machine(path) {
            self.view.session.tell_seen(thread, (path, Question::Status), Seen::Unknown, detail);
        }
        found
    }

    fn new_handle(&self) -> FileHandle {
        FileHandle(self.view.session.new_handle().0)
    }

    fn page(&self, handle: FileHandle, position: u64, mut reply: ReplyDirectory) {
        let tables = self.tables.lock().unwrap();
        let names = tables.listings.get(&handle).into_iter().flatten();
        for (next, (name, mode)) in (1..).zip(names).skip(position as usize) {
            // The number is not known before a lookup, and zero would hide the entry.
            if reply.add(INodeNo(u32::MAX.into()), next, kind(*mode), name) {
                break;
            }
        }
        reply.ok();
    }
}

impl fuser::Filesystem for ViewFilesystem {
    fn init(&mut self, caller: &Caller, config: &mut KernelConfig) -> io::Result<()> {
        Filesystem(self.targets.0.clone()).init(caller, config)
    }

    fn lookup(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (path, thread) = (self.path(parent).join(name), caller.pid());
        self.spawn(async move |this| match this.find(thread, &path).await {
            Err(number) => reply.error(Errno::from_i32(number)),
            Ok(Node::Target) => this.targets.0.entries.find_entry(thread, None, path, reply),
            Ok(node) => {
                let attributes = attributes(&stat_of(&path, &node));
                // The kernel would give the program such an answer too, however old it is.
                let trust = match this.view.session.is_saving(thread) {
                    true => Duration::ZERO,
                    false => this.view.trust_time(&path, &node),
                };
                let mut tables = this.tables.lock().unwrap();
                let lookups = tables.nodes.get(&attributes.ino).map_or(0, |known| known.2);
                tables.nodes.insert(attributes.ino, (path, node, lookups + 1));
                reply.entry(&trust, &attributes, Generation(0));
            }
        });
    }

    fn forget(&self, caller: &Caller, ino: INodeNo, lookups: u64) {
        let mut tables = self.tables.lock().unwrap();
        match tables.nodes.get_mut(&ino) {
            Some((.., left)) if *left > lookups => *left -= lookups,
            Some(_) => drop(tables.nodes.remove(&ino)),
            None => self.targets.forget(caller, ino, lookups),
        }
    }

    fn getattr(&self, caller: &Caller, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        match self.node(ino) {
            Some((path, node)) => {
                reply.attr(&self.view.trust_time(&path, &node), &attributes(&stat_of(&path, &node)))
            }
            None => self.targets.getattr(caller, ino, handle, reply),
        }
    }

    fn access(&self, caller: &Caller, ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        let Some((path, node)) = self.node(ino) else {
            return self.targets.access(caller, ino, mask, reply);
        };
        let stat = stat_of(&path, &node);
        let cannot_run = kind(stat.mode) == FileType::RegularFile && stat.mode & 0o111 == 0;
        if mask.contains(AccessFlags::X_OK) && cannot_run {
            reply.error(Errno::EACCES);
        } else if mask.contains(AccessFlags::W_OK) {
            self.spawn(async |this| done(reply, this.view.ask(Query::MayWrite(path.into())).await));
        } else {
            reply.ok();
        }
    }

    fn readlink(&self, _: &Caller, ino: INodeNo, reply: ReplyData) {
        match self.node(ino) {
            Some((_, Node::Link(contents))) => reply.data(contents.as_bytes()),
            _ => reply.error(Errno::ESTALE),
        }
    }

    /// Fortran opens its inputs for writing too, so where home allows that only the write itself fails.
    fn open(&self, caller: &Caller, ino: INodeNo, flags: OpenFlags, kills: bool, reply: ReplyOpen) {
        if flags.0 & libc::O_TRUNC != 0 {
            return self.refuse(self.path(ino), Change::Content, |error| reply.error(error));
        }
        let Some((path, node)) = self.node(ino) else {
            return self.targets.open(caller, ino, flags, kills, reply);
        };
        // The lookup has told of its status, in which a console on another host may differ.
        if is_system_data(&path) {
            let (asked, version) = ((&*path, Question::Contents), stat_of(&path, &node).version());
            self.view.session.tell_seen(caller.pid(), asked, Seen::Unknown, version);
        }
        self.spawn(async move |this| {
            if flags.0 & libc::O_ACCMODE != libc::O_RDONLY
                && let Err(number) = this.view.ask(Query::MayWrite(path.clone().into())).await
            {
                return reply.error(Errno::from_i32(number));
            }
            match this.view.open(&path, node).await {
                Ok(file) => {
                    let handle = this.new_handle();
                    this.tables.lock().unwrap().files.insert(handle, file);
                    reply.opened(handle, FopenFlags::FOPEN_KEEP_CACHE);
                }
                Err(number) => reply.error(Errno::from_i32(number)),
            }
        });
    }

    fn read(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let Some(file) = self.tables.lock().unwrap().files.get(&handle).cloned() else {
            return self.targets.read(caller, ino, handle, offset, length, flags, owner, reply);
        };
        let thread = caller.pid();
        self.spawn(async move |this| match this.view.read(thread, file, offset, length).await {
            Ok(bytes) => reply.data(&bytes),
            Err(number) => reply.error(Errno::from_i32(number)),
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
        let Some(file) = self.tables.lock().unwrap().files.get(&handle).cloned() else {
            return self.targets.flush(caller, ino, handle, owner, reply);
        };
        let thread = caller.pid();
        self.spawn(async move |this| {
            done(reply, this.view.read(thread, file, 0, 0).await.map(|_| Answer::Done))
        });
    }

    fn release(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        flush: bool,
        reply: ReplyEmpty,
    ) {
        let own = self.tables.lock().unwrap().files.remove(&handle);
        match own {
            Some(_) => reply.ok(),
            None => self.targets.release(caller, ino, handle, flags, owner, flush, reply),
        }
    }

    fn fsync(&self, _: &Caller, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn opendir(&self, _: &Caller, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(self.new_handle(), FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        if position > 0 {
            return self.page(handle, position, reply);
        }
        let path = self.path(ino);
        self.spawn(async move |this| match this.view.list(&path).await {
            Ok(names) => {
                let dots = [".", ".."].map(|name| (name.into(), libc::S_IFDIR));
                this.tables
                    .lock()
                    .unwrap()
                    .listings
                    .insert(handle, dots.into_iter().chain(names).collect());
                this.page(handle, 0, reply);
            }
            Err(number) => reply.error(Errno::from_i32(number)),
        });
    }

    fn releasedir(
        &self,
        _: &Caller,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.tables.lock().unwrap().listings.remove(&handle);
        reply.ok();
    }

    fn statfs(&self, _: &Caller, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(0, 0, 0, 0, 0, 4096, 255, 4096);
    }

    fn interrupt(&self, caller: &Caller, request: RequestId) -> Result<(), Errno> {
        self.targets.interrupt(caller, request)
    }

    fn getlk(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock: LockType,
        reply: ReplyLock,
    ) {
        match self.is_target(ino) {
            true => self.targets.getlk(caller, ino, handle, owner, start, end, lock, reply),
            false => reply.locked(start, end, LockType::Unlock, 0),
        }
    }

    /// A lock on a copy could keep nobody out, so one for writing is refused.
    fn setlk(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        lock: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        match lock {
            _ if self.is_target(ino) => {
                self.targets.setlk(caller, ino, handle, owner, start, end, lock, pid, wait, reply)
            }
            LockType::Write => {
                self.refuse(self.path(ino), Change::Content, |error| reply.error(error))
            }
            _ => reply.ok(),
        }
    }

    fn flock(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        match self.is_target(ino) {
            true => self.targets.flock(caller, ino, handle, owner, lock, pid, wait, reply),
            false => self.setlk(caller, ino, handle, owner, 0, 0, lock, pid, wait, reply),
        }
    }

    fn ioctl(
        &self,
        caller: &Caller,
        ino: INodeNo,
        handle: FileHandle,
        flags: IoctlFlags,
        command: u32,
        input: &[u8],
        room: u32,
        reply: ReplyIoctl,
    ) {
        match self.is_target(ino) {
            true => self.targets.ioctl(caller, ino, handle, flags, command, input, room, reply),
            // As for a file.
            false if command == LOCK_DIRECTORY => match directory_lock(input) {
                Some((Lock::Exclusive, _)) => {
                    self.refuse(self.path(ino), Change::Content, |error| reply.error(error))
                }
                _ => reply.ioctl(0, &[]),
            },
            false => reply.error(Errno::ENOTTY),
        }
    }

    fn write(
        &self,
        _: &Caller,
        ino: INodeNo,
        _: FileHandle,
        _: u64,
        _: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.refuse(self.path(ino), Change::Content, |error| reply.error(error));
    }

    fn setattr(
        &self,
        _: &Caller,
        ino: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let change = if changes.size.is_some() { Change::Content } else { Change::Attributes };
        self.refuse(self.path(ino), change, |error| reply.error(error));
    }

    fn create(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn mkdir(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn mknod(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        _: FileType,
        _: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn getxattr(&self, caller: &Caller, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        match self.node(ino) {
            None => self.targets.getxattr(caller, ino, name, room, reply),
            Some((path, node)) if name == GROUP => {
                extended((reply, room), Ok(group_attribute(&stat_of(&path, &node))))
            }
            Some(_) => reply.error(Errno::ENODATA),
        }
    }

    fn listxattr(&self, caller: &Caller, ino: INodeNo, room: u32, reply: ReplyXattr) {
        match self.is_target(ino) {
            true => self.targets.listxattr(caller, ino, room, reply),
            false => extended((reply, room), Ok(Answer::Bytes(Default::default()))),
        }
    }

    fn setxattr(
        &self,
        caller: &Caller,
        ino: INodeNo,
        name: &OsStr,
        _: &[u8],
        _: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.removexattr(caller, ino, name, reply);
    }

    fn removexattr(&self, _: &Caller, ino: INodeNo, _: &OsStr, reply: ReplyEmpty) {
        self.refuse(self.path(ino), Change::Attributes, |error| reply.error(error));
    }

    fn symlink(
        &self,
        _: &Caller,
        parent: INodeNo,
        name: &OsStr,
        _: &Path,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn link(&self, _: &Caller, _: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn unlink(&self, _: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.refuse(self.path(parent).join(name), Change::Name, |error| reply.error(error));
    }

    fn rmdir(&self, caller: &Caller, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(caller, parent, name, reply);
    }

    fn rename(
        &self,
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
        _: INodeNo,
        _: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        self.unlink(caller, parent, name, reply);
    }
}
