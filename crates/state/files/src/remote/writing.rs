//! Writing to an open file, and closing it. The rank waits only for a sync, or when home's disk is nearly full.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{INodeNo, ReplyIoctl};

use super::caller;
use super::following::Reach;
use super::forwarded::{Append, appended_to};
use super::inode_cache::InodeCache;
use super::knowledge::Asked;
use super::leases::LeaseClient;
use super::mappings::Mappings;
use super::replies::errno;
use crate::protocol::{Answer, Handle, Outcome, Request, Stat, Target, WritePosition};

/// No file system refuses a size below this, so setting one need not wait.
const SURE_SIZE_MAX: u64 = 1 << 40;

/// Who closes a descriptor.
#[derive(Clone, Copy)]
pub struct Closer {
    pub thread: u32,
    /// The owner of its process's record locks.
    pub lock_owner: u64,
}

/// Whether a write waits for home, so that its caller meets any error.
#[derive(PartialEq)]
enum Wait {
    Always,
    /// Unless the disk is sure to have room for it.
    IfUnsure,
    /// A store to a mapping has long succeeded, and so its failure must end the job.
    Never,
}

/// Writes, resizes, flushes and syncs open files.
pub struct Writes {
    cache: Arc<InodeCache>,
    mappings: Arc<Mappings>,
    leases: Arc<LeaseClient>,
}

impl Writes {
    pub fn new(
        cache: Arc<InodeCache>,
        mappings: Arc<Mappings>,
        leases: Arc<LeaseClient>,
    ) -> Arc<Self> {
        Arc::new(Self { cache, mappings, leases })
    }

    /// A write by the kernel, with its descriptor's flags, or with none for a shared mapping's pages.
    pub fn take_write(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        (offset, bytes): (u64, &[u8]),
        flags: Option<i32>,
        then: impl FnOnce(Result<u32, i32>) + Send + 'static,
    ) {
        let has = |wanted| flags.is_some_and(|flags| flags & wanted == wanted);
        let position = match &self.cache.state().inodes.get(number).twin {
            Some(twin) if flags.is_none() => match twin.update(offset, bytes) {
                Ok(stores) => WritePosition::Runs(offset, stores),
                Err(_) => WritePosition::At(offset),
            },
            _ if has(libc::O_APPEND) => WritePosition::End,
            _ => WritePosition::At(offset),
        };
        if let (WritePosition::End, Some(file)) =
            (&position, self.cache.state().files.get_mut(&handle))
        {
            file.last_append =
                Some(Append { believed_end: offset + bytes.len() as u64, end: None });
        }
        let write = (position, Bytes::copy_from_slice(bytes));
        if !has(libc::O_DSYNC) {
            let wait = if flags.is_none() { Wait::Never } else { Wait::IfUnsure };
            return self.write(number, handle, write, wait, then);
        }
        let (this, data_only) = (self.clone(), !has(libc::O_SYNC));
        self.write(number, handle, write, Wait::Always, move |written| match written {
            Ok(_) => this.sync(handle, data_only, move |synced| then(synced.and(written))),
            failed => then(failed),
        });
    }

    /// Gives `then` the number of bytes written.
    fn write(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        (position, bytes): (WritePosition, Bytes),
        wait: Wait,
        then: impl FnOnce(Result<u32, i32>) + Send + 'static,
    ) {
        let (fence, mut state) = (&self.cache.session.fence, self.cache.state());
        let (device, length) = (state.inodes.get(number).device, bytes.len() as u32);
        let room = state.rooms.get(&device).copied().unwrap_or(0);
        let is_sure = !matches!(position, WritePosition::At(SURE_SIZE_MAX..))
            && self.cache.session.unanswered_bytes() + u64::from(length) <= room;
        let deferred = wait == Wait::Never || wait == Wait::IfUnsure && is_sure;
        let is_leased =
            state.inodes.get(number).leasing.is_held() && !self.mappings.has_pages(number);
        let inode = state.inodes.get(number);
        // Only home knows where a file ends that others may be appending to.
        let has_end = |asked: Asked| {
            inode.leasing.covers(asked.stamp) && asked.is_current(fence.horizon(None))
        };
        let known = inode.knowledge.as_mut().filter(|known| {
            deferred && (!matches!(position, WritePosition::End) || has_end(known.asked))
        });
        let size =
            known.and_then(|known| known.write(&position, &bytes).then_some(known.stat.size));
        match size {
            Some(_) => inode.changed = fence.stamp(),
            None => inode.change_blindly(fence),
        }
        let append = state.files.get_mut(&handle).and_then(|file| file.last_append.as_mut());
        if let (WritePosition::End, Some(append)) = (&position, append) {
            append.end = size;
        }
        state.inodes.count_kept(number);
        let this = self.clone();
        let note = move |outcome| match outcome {
            Ok(Answer::Written { bytes, room, .. }) => {
                this.cache.state().rooms.insert(device, room);
                Ok(bytes)
            }
            other => Err(other.err().unwrap_or(libc::EIO)),
        };
        let request = Request::Write { handle, position, bytes, deferred };
        if !deferred {
            drop(state);
            return self.cache.change(
                (number, Reach::Anyhow),
                move |_| request.clone(),
                move |outcome| then(note(outcome)),
            );
        }
        self.cache.session.call(request, move |outcome| _ = note(outcome));
        let Some(file) = state.files.get_mut(&handle) else { return then(Err(libc::EBADF)) };
        file.writes += 1;
        if !is_leased {
            let has_held_up = file.last_write.is_some_and(|mark| fence.wanted() >= mark);
            file.last_write = Some(self.cache.session.raise_fence());
            if has_held_up {
                self.leases.seek_lease(&mut state, number, handle);
            }
        }
        drop(state);
        self.cache.session.when_there_is_room(move || then(Ok(length)));
    }

    /// Sets the size of a file that is open for writing, and describes it. Gives nothing if home must be asked.
    pub fn resize_at_once(&self, number: INodeNo, handle: Handle, size: u64) -> Option<Stat> {
        let mut state = self.cache.state();
        state.files.get(&handle).filter(|file| file.is_writable && size < SURE_SIZE_MAX)?;
        let inode = state.inodes.get(number);
        let known = inode.knowledge.as_mut()?;
        known.resize(size);
        let (target, stat) = (Target::Open(handle), known.stat);
        inode.changed = self.cache.session.fence.stamp();
        let request =
            Request::Alter { target, mode: None, group: None, size: Some(size), times: [None; 2] };
        self.cache.session.defer(request.deferred(), drop);
        Some(stat)
    }

    /// What closing one descriptor does. Nothing that the rank does next is seen before the file's writes are
    /// home, and its locks have gone.
    pub fn flush(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        closer: Closer,
        then: impl FnOnce() + Send + 'static,
    ) {
        let mut state = self.cache.state();
        let unlocks = state.inodes.get(number).has_record_locks;
        let Some(file) = state.files.get_mut(&handle) else { return then() };
        if file.borrower.take_if(|thread| *thread == closer.thread).is_some() {
            return then();
        }
        // On NFS only this makes the writes visible before a name that the rank makes next.
        let has_written = std::mem::replace(&mut file.flushed_writes, file.writes) < file.writes;
        let (this, owner) = (self.clone(), closer.lock_owner);
        let unlock =
            move |last| this.cache.session.defer(Request::Flush { handle, owner, last }, drop);
        if file.has_locked {
            // The kernel tells of a last close only after it has returned. By then the rank may have told
            // another to go ahead, which would find the file still locked.
            drop(state);
            return self.cache.after_stores(move |cache| {
                cache.runtime.spawn(async move {
                    unlock(caller::has_let_go(closer.thread, number.0).await);
                    then();
                });
            });
        } else if unlocks {
            drop(state);
            return self.cache.after_stores(move |_| {
                unlock(false);
                then()
            });
        } else if has_written {
            unlock(false);
        }
        then();
    }

    /// Runs `then` once the file is on home's disk.
    pub fn sync(
        self: &Arc<Self>,
        handle: Handle,
        data_only: bool,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (this, state) = (self.clone(), self.cache.state());
        let writes = state.files.get(&handle).map(|file| file.writes);
        self.cache.session.call(
            Request::Sync { target: Target::Open(handle), data_only },
            move |outcome| {
                if let Some((file, writes)) = this.cache.state().files.get_mut(&handle).zip(writes)
                {
                    file.flushed_writes =
                        file.flushed_writes.max(if outcome.is_ok() { writes } else { 0 });
                }
                then(outcome)
            },
        );
    }

    pub fn tell_true_position(
        self: &Arc<Self>,
        (thread, number, handle): (u32, INodeNo, Handle),
        position: &[u8],
        reply: ReplyIoctl,
    ) {
        let (mut state, position) =
            (self.cache.state(), position.try_into().map(u64::from_ne_bytes));
        let (Some(file), Ok(position)) = (state.files.get_mut(&handle), position) else {
            return reply.error(fuser::Errno::EINVAL);
        };
        file.borrower = Some(thread);
        let append = file.last_append.take().filter(|append| append.believed_end == position);
        if let Some(end) = append.map_or(Some(position), |append| append.end) {
            return reply.ioctl(0, &end.to_ne_bytes());
        }
        // Python asks after each line of a log.
        self.leases.seek_lease(&mut state, number, handle);
        self.cache.session.call(Request::Room(handle), |outcome| match appended_to(outcome) {
            Ok(end) => reply.ioctl(0, &end.to_ne_bytes()),
            Err(error) => reply.error(errno(Err(error))),
        });
    }
}
