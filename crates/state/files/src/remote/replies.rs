//! Home's answers, as replies to the kernel.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::time::{Duration, SystemTime};

use causeway_watch::mounted::{BLOCK_BYTES, OWN_ID, REGROUPED_BLOCK_BYTES};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, LockType, ReplyAttr,
    ReplyCreate, ReplyData, ReplyEmpty, ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr,
};

use crate::protocol::{Answer, FileTime, Handle, Lock, Outcome, Stat};

const NAME_BYTES_MAX: u32 = 255;

/// The error in an outcome that is not the expected answer.
pub fn errno(outcome: Outcome) -> Errno {
    Errno::from_i32(outcome.err().unwrap_or(libc::EIO))
}

pub fn kind(mode: u32) -> FileType {
    match mode & libc::S_IFMT {
        libc::S_IFDIR => FileType::Directory,
        libc::S_IFLNK => FileType::Symlink,
        libc::S_IFIFO => FileType::NamedPipe,
        libc::S_IFSOCK => FileType::Socket,
        // A device too, so that opening it reaches home, which says why it cannot work.
        _ => FileType::RegularFile,
    }
}

/// Home checks each access as the user who runs the job. The keeper shows the owner and the group.
pub fn attributes(stat: &Stat) -> FileAttr {
    FileAttr {
        ino: INodeNo(stat.number()),
        size: stat.size,
        blocks: stat.blocks,
        atime: stat.accessed.into(),
        mtime: stat.modified.into(),
        ctime: SystemTime::UNIX_EPOCH.checked_add(stat.changed).unwrap_or(SystemTime::UNIX_EPOCH),
        crtime: SystemTime::UNIX_EPOCH,
        kind: kind(stat.mode),
        perm: stat.mode as u16 & 0o7777,
        nlink: stat.links,
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        rdev: 0,
        blksize: stat.owner.or(stat.group).map_or(BLOCK_BYTES, |_| REGROUPED_BLOCK_BYTES),
        flags: 0,
    }
}

/// The value of [`GROUP`](causeway_watch::mounted::GROUP).
pub fn group_attribute(stat: &Stat) -> Answer {
    let ids = [stat.owner, stat.group].map(|id| id.unwrap_or(OWN_ID).to_ne_bytes());
    Answer::Bytes([&stat.number().to_ne_bytes(), ids.as_flattened()].concat().into())
}

/// A directory that home may lack, on the way to one of this node's own.
pub fn waypoint(path: &Path) -> Stat {
    let inode = BuildHasherDefault::<DefaultHasher>::default().hash_one(path);
    let mode = libc::S_IFDIR | 0o700;
    Stat {
        device: 0,
        inode,
        generation: 0,
        mode,
        owner: None,
        group: None,
        links: 2,
        size: 0,
        blocks: 0,
        accessed: FileTime::default(),
        modified: FileTime::default(),
        changed: Duration::ZERO,
    }
}

pub fn done(reply: ReplyEmpty, outcome: Outcome) {
    match outcome {
        Ok(_) => reply.ok(),
        failed => reply.error(errno(failed)),
    }
}

pub fn data(reply: ReplyData, outcome: Outcome) {
    match outcome {
        Ok(Answer::Bytes(bytes)) => reply.data(&bytes),
        other => reply.error(errno(other)),
    }
}

/// A caller with no `room` asks for the length.
pub fn extended((reply, room): (ReplyXattr, u32), outcome: Outcome) {
    match outcome {
        Ok(Answer::Bytes(bytes)) if room == 0 => reply.size(bytes.len() as u32),
        Ok(Answer::Bytes(bytes)) if bytes.len() > room as usize => reply.error(Errno::ERANGE),
        Ok(Answer::Bytes(bytes)) => reply.data(&bytes),
        other => reply.error(errno(other)),
    }
}

pub fn attr(reply: ReplyAttr, outcome: Outcome) {
    match outcome {
        Ok(Answer::Stat(stat)) => reply.attr(&Duration::ZERO, &attributes(&stat)),
        other => reply.error(errno(other)),
    }
}

pub fn space(reply: ReplyStatfs, outcome: Outcome) {
    match outcome {
        Ok(Answer::Space { blocks, blocks_free: free, files, files_free, block_bytes: size }) => {
            reply.statfs(blocks, free, free, files, files_free, size, NAME_BYTES_MAX, size);
        }
        other => reply.error(errno(other)),
    }
}

/// The holder's process id would mean nothing on this node.
pub fn conflict(reply: ReplyLock, outcome: Outcome) {
    match outcome {
        Ok(Answer::Conflict(lock, bytes)) => {
            let lock = match lock {
                Lock::Shared => LockType::Read,
                Lock::Exclusive => LockType::Write,
                Lock::None => LockType::Unlock,
            };
            reply.locked(*bytes.start(), *bytes.end(), lock, 0);
        }
        other => reply.error(errno(other)),
    }
}

/// The kernel's page cache stays out of it, so that the volume alone decides what is current.
const OPENED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

pub fn created(reply: ReplyCreate, made: Result<(Stat, Generation, Handle), i32>) {
    match made {
        Ok((stat, generation, Handle(handle))) => {
            let handle = FileHandle(handle);
            reply.created(&Duration::ZERO, &attributes(&stat), generation, handle, OPENED);
        }
        Err(number) => reply.error(Errno::from_i32(number)),
    }
}

pub fn opened(reply: ReplyOpen, opened: Result<Handle, i32>) {
    match opened {
        Ok(Handle(handle)) => reply.opened(FileHandle(handle), OPENED),
        Err(number) => reply.error(Errno::from_i32(number)),
    }
}

/// Leaves the pages of the file's mappings in place. A rank that runs its code would wait for home at each one.
pub fn opened_aside(reply: ReplyOpen, opened: Result<Handle, i32>) {
    match opened {
        Ok(Handle(handle)) => {
            reply.opened(FileHandle(handle), OPENED | FopenFlags::FOPEN_KEEP_CACHE)
        }
        Err(number) => reply.error(Errno::from_i32(number)),
    }
}

pub fn written(reply: ReplyWrite, written: Result<u32, i32>) {
    match written {
        Ok(length) => reply.written(length),
        Err(number) => reply.error(Errno::from_i32(number)),
    }
}
