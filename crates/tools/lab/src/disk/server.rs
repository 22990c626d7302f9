//! A FUSE file system whose root is its one file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, UNIX_EPOCH};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    WriteFlags,
};

use super::schedule::Schedule;
use crate::thread::lock;

/// It has one thread, which sleeps until each answer is due.
pub struct Server {
    memory: File,
    bytes: u64,
    schedule: Arc<Mutex<Schedule>>,
    started: Instant,
}

impl Server {
    pub fn new(memory: File, bytes: u64, schedule: Arc<Mutex<Schedule>>) -> Self {
        Self { memory, bytes, schedule, started: Instant::now() }
    }

    /// Does a request's `work` within the time that the disk takes for it.
    fn take<T>(
        &self,
        due: impl FnOnce(&mut Schedule, Duration) -> Duration,
        work: impl FnOnce() -> T,
    ) -> T {
        let due = due(&mut lock(&self.schedule), self.started.elapsed());
        let result = work();
        std::thread::sleep(due.saturating_sub(self.started.elapsed()));
        result
    }
}

impl Filesystem for Server {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: self.bytes,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // The file system above has the cache. One here would hide the rate.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut data = vec![0; size as usize];
        let read = || self.memory.read_at(&mut data, offset);
        match self.take(|schedule, now| schedule.read(size as usize, now), read) {
            Ok(length) => reply.data(&data[..length]),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let write = || self.memory.write_all_at(data, offset);
        match self.take(|schedule, now| schedule.write(data.len(), now), write) {
            Ok(()) => reply.written(data.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.take(|schedule, _| schedule.flush(), || ());
        reply.ok();
    }

    /// A loop device discards and zeroes blocks by this. Neither takes any of the disk's time.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !mode.intersects(zeroing) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let punch = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.memory, punch, offset, length) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(std::io::Error::from(error).into()),
        }
    }
}
