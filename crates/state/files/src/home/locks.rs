//! A mount's locks, as real locks on home's files, so that they also hold against ranks at home.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Instant;

use causeway_undo::BYTE_MAX;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{FlockOperation, OFlags};
use rustix::io::Errno;

use super::deadlocks::{Wait, Waiters};
use super::open_file::OpenFile;
use crate::descriptors::reopen;
use crate::lock_waits::{LockWaiter, LockedFile, Region};
use crate::protocol::{Answer, Handle, Lock, Records};

/// Past this many, waiters only try again from time to time.
const WAITING_THREADS_MAX: usize = 1024;
static WAITING_THREADS: AtomicUsize = AtomicUsize::new(0);

/// All ranks' locks are held by one process here. So each owner gets an open file of its own, whose
/// locks conflict with every other's.
#[derive(Default)]
pub struct Locks {
    /// By the file and the owner.
    holders: HashMap<(LockedFile, u64), Holder>,
    /// A thread waits for each of these with an open file of its own. If nobody is left to take
    /// that, it is closed, and the lock goes to the next in line.
    queued: HashMap<Handle, Receiver<File>>,
    /// The open files that have come to hold a handle's `flock` in that way.
    granted: HashMap<Handle, File>,
    /// The owners that wait for a record lock, each with the handle through which it asked.
    waiting: HashMap<u64, (Handle, Arc<Wait>)>,
    /// The handles of ranks that are being moved, each with the byte whose lock evicts it.
    moving: HashMap<Handle, Records>,
}

/// The open file that holds one owner's record locks.
struct Holder {
    /// The one through which it first locked.
    handle: Handle,
    file: File,
    /// It is the handle's own open file, since the file's mode allows no other, or it holds a move's marker.
    is_borrowed: bool,
}

impl Drop for Holder {
    fn drop(&mut self) {
        if let (true, Ok(all)) = (self.is_borrowed, region(Lock::None, &(0..=BYTE_MAX))) {
            let _ = fcntl(&self.file, FcntlArg::F_OFD_SETLK(&all));
        }
    }
}

impl Locks {
    /// Fails with `EACCES` if the file can no longer be opened, and another owner has borrowed the handle's.
    fn new_holder(&self, handle: Handle, open: &OpenFile) -> io::Result<Holder> {
        let is_lent = || self.holders.values().any(|it| it.is_borrowed && it.handle == handle);
        let (file, is_borrowed) =
            match reopen(&open.file, OFlags::RDWR).or_else(|_| open_again(open)) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    (!is_lent()).then_some((open.file.try_clone(), true)).ok_or(error)?
                }
                opened => (opened, false),
            };
        Ok(Holder { handle, file: file.map_err(|_| Errno::NOLCK)?, is_borrowed })
    }

    /// On NFS a marker is a part of the handle's `flock`, and any other open file's would conflict with that.
    fn new_marker_holder(&mut self, handle: Handle, open: &OpenFile) -> io::Result<Holder> {
        // A new copy's wait for its `flock` may outlast the handle, so it needs a file that the caches do not keep open.
        if !self.granted.contains_key(&handle) && lock_lines(&open.file)?.is_empty() {
            self.granted.extend(open_again(open).ok().map(|file| (handle, file)));
        }
        let file = self.granted.get(&handle).unwrap_or(&open.file).try_clone()?;
        Ok(Holder { handle, file, is_borrowed: true })
    }

    pub fn set(
        &mut self,
        handle: Handle,
        open: &OpenFile,
        lock: Lock,
        records: Option<Records>,
    ) -> io::Result<()> {
        let Some(Records { owner, bytes }) = records else {
            let operation = match lock {
                Lock::Shared => FlockOperation::NonBlockingLockShared,
                Lock::Exclusive => FlockOperation::NonBlockingLockExclusive,
                Lock::None => FlockOperation::Unlock,
            };
            let file = self.granted.get(&handle).unwrap_or(&open.file);
            return Ok(rustix::fs::flock(file, operation)?);
        };
        self.waiting.remove(&owner);
        let eviction_byte = causeway_checkpoint::eviction_byte(*bytes.start());
        if let Some(byte) = eviction_byte {
            match lock {
                Lock::None => self.moving.remove(&handle),
                _ => self.moving.insert(handle, Records { owner, bytes: byte..=byte }),
            };
        }
        let key = (locked_file(open), owner);
        if !self.holders.contains_key(&key) {
            if lock == Lock::None {
                return Ok(());
            }
            let holder = match eviction_byte {
                Some(_) if !rustix::fs::fcntl_getfl(&open.file)?.contains(OFlags::WRONLY) => {
                    self.new_marker_holder(handle, open)?
                }
                _ => self.new_holder(handle, open)?,
            };
            self.holders.insert(key, holder);
        }
        match fcntl(&self.holders[&key].file, FcntlArg::F_OFD_SETLK(&region(lock, &bytes)?)) {
            // Either error may mean that another holds the lock.
            Err(nix::Error::EACCES) => Err(Errno::AGAIN.into()),
            result => Ok(result.map(drop)?),
        }
    }

    pub fn await_records(
        &mut self,
        waiters: &Waiters,
        handle: Handle,
        open: &OpenFile,
        lock: Lock,
        records: Records,
    ) -> io::Result<()> {
        let (file, bytes) = (locked_file(open), records.bytes.clone());
        let wanted = Region { file, is_exclusive: lock == Lock::Exclusive, bytes };
        let last_try =
            self.waiting.get(&records.owner).filter(|(_, it)| it.waiter.wanted == wanted);
        let since = last_try.map_or_else(Instant::now, |(_, wait)| wait.since);
        let taken = self.set(handle, open, lock, Some(records.clone()));
        if taken.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            let mut held = Vec::new();
            for (&(file, _), holder) in
                self.holders.iter().filter(|(key, _)| key.1 == records.owner)
            {
                held.extend(
                    lock_lines(&holder.file)?.lines().filter_map(|line| Region::parse(file, line)),
                );
            }
            let wait = waiters.add(LockWaiter { wanted, held }, since).ok_or(Errno::DEADLK)?;
            self.waiting.insert(records.owner, (handle, wait));
        }
        taken
    }

    /// Waiting in home's kernel gives a remote rank the same chance as one at home.
    pub fn queue(&mut self, handle: Handle, open: &OpenFile, lock: Lock) -> io::Result<()> {
        self.waiting.retain(|_, (through, _)| *through != handle || lock != Lock::None);
        if let Some(place) = self.queued.remove(&handle).filter(|_| lock != Lock::None) {
            match place.try_recv() {
                Ok(file) => drop(self.granted.insert(handle, file)),
                Err(TryRecvError::Empty) => {
                    self.queued.insert(handle, place);
                    return Err(Errno::AGAIN.into());
                }
                Err(TryRecvError::Disconnected) => {}
            }
        }
        let taken = if lock == Lock::None { Ok(()) } else { self.set(handle, open, lock, None) };
        if taken.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            // Changing a lock's kind gives the old one up first.
            self.set(handle, open, Lock::None, None)?;
            let marked = self.granted.get(&handle).filter(|_| self.moving.contains_key(&handle));
            let file = marked.map_or_else(|| open_again(open), File::try_clone);
            self.queued.extend(file.ok().and_then(|file| Some((handle, wait_for(file, lock)?))));
        }
        taken
    }

    pub fn find_conflict(
        &self,
        open: &OpenFile,
        lock: Lock,
        records: Records,
    ) -> io::Result<Answer> {
        let holder = self.holders.get(&(locked_file(open), records.owner));
        let mut found = region(lock, &records.bytes)?;
        fcntl(
            holder.map_or(&*open.file, |holder| &holder.file),
            FcntlArg::F_OFD_GETLK(&mut found),
        )?;
        let lock = match i32::from(found.l_type) {
            libc::F_RDLCK => Lock::Shared,
            libc::F_WRLCK => Lock::Exclusive,
            _ => Lock::None,
        };
        let (start, length) = (found.l_start as u64, found.l_len as u64);
        Ok(Answer::Conflict(lock, start..=if length == 0 { BYTE_MAX } else { start + length - 1 }))
    }

    pub fn describe(&self, handle: Handle, open: &OpenFile) -> io::Result<Answer> {
        let holders = self.holders.values().filter(|it| it.handle == handle && !it.is_borrowed);
        let mut lines = String::new();
        for file in
            holders.map(|holder| &holder.file).chain(self.granted.get(&handle)).chain([&*open.file])
        {
            lines += &lock_lines(file)?;
        }
        Ok(Answer::Bytes(lines.into()))
    }

    pub fn count_users(&self, handle: Handle, open: &OpenFile) -> io::Result<Answer> {
        let own = lock_lines(self.granted.get(&handle).unwrap_or(&open.file))?;
        // Reading the kernel's table holds up all of this host's locks.
        let is_exclusive = own.lines().any(|line| line.contains("FLOCK") && line.contains("WRITE"));
        let waiters = if is_exclusive { causeway_checkpoint::lock_waiters(open.inode)? } else { 0 };
        Ok(Answer::Bytes([open.handles(), waiters].map(usize::to_le_bytes).concat().into()))
    }

    pub fn has_moving(&self) -> bool {
        !self.moving.is_empty()
    }

    /// Drops the locks of a copy that has lost its move. In a cut its node cannot.
    pub fn drop_if_evicted(&mut self, handle: Handle, open: &OpenFile) {
        if let Some(records) = self.moving.get(&handle)
            && let Ok(Answer::Conflict(Lock::Shared, bytes)) =
                self.find_conflict(open, Lock::Exclusive, records.clone())
            && bytes == records.bytes
        {
            self.drop_handle(handle, open);
        }
    }

    pub fn drop_owner(&mut self, open: &OpenFile, owner: u64) {
        self.holders.remove(&(locked_file(open), owner));
        self.waiting.remove(&owner);
    }

    pub fn drop_handle(&mut self, handle: Handle, open: &OpenFile) {
        self.waiting.retain(|_, (through, _)| *through != handle);
        self.queued.remove(&handle);
        // A marker's holder may keep it open.
        let _ = self.granted.remove(&handle).map(|file| file.unlock());
        self.moving.remove(&handle);
        // The caches may go on reading through this descriptor, so closing it would not be enough.
        let _ = open.file.unlock();
        // A moved rank runs on as soon as its old copy's marker is gone, so that goes last.
        self.holders.retain(|_, holder| holder.handle != handle);
    }
}

fn lock_lines(file: &File) -> io::Result<String> {
    let facts = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    Ok(facts.split_inclusive('\n').filter(|line| line.starts_with("lock:")).collect())
}

fn locked_file(open: &OpenFile) -> LockedFile {
    LockedFile { inode: open.inode, number: Some(open.number) }
}

fn open_again(open: &OpenFile) -> io::Result<File> {
    reopen(&open.file, rustix::fs::fcntl_getfl(&open.file)? & OFlags::RWMODE)
}

fn wait_for(file: File, lock: Lock) -> Option<Receiver<File>> {
    (WAITING_THREADS.load(Ordering::Relaxed) < WAITING_THREADS_MAX).then_some(())?;
    let (sender, place) = mpsc::channel();
    let wait = move || {
        WAITING_THREADS.fetch_add(1, Ordering::Relaxed);
        let taken = if lock == Lock::Shared { file.lock_shared() } else { file.lock() };
        WAITING_THREADS.fetch_sub(1, Ordering::Relaxed);
        taken.map(|()| sender.send(file).is_ok())
    };
    std::thread::Builder::new().spawn(wait).ok().map(|_| place)
}

fn region(lock: Lock, bytes: &RangeInclusive<u64>) -> io::Result<libc::flock> {
    let (start, end) = (*bytes.start(), *bytes.end());
    if start > end || end > BYTE_MAX {
        return Err(Errno::INVAL.into());
    }
    let kind = match lock {
        Lock::Shared => libc::F_RDLCK,
        Lock::Exclusive => libc::F_WRLCK,
        Lock::None => libc::F_UNLCK,
    };
    Ok(libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: start as i64,
        l_len: if end == BYTE_MAX { 0 } else { (end - start + 1) as i64 },
        l_pid: 0,
    })
}
