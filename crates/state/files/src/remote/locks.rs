//! Locks, which are taken at home so that they hold for all nodes.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use causeway_watch::ProcessStatus;
use fuser::{Errno, INodeNo, ReplyEmpty, ReplyIoctl};

use super::inode_cache::{InodeCache, State};
use super::replies::{done, errno};
use crate::protocol::{Answer, Handle, Lock, Outcome, Records, Request};

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// `_IOR('C', 1, char[4096])`. The kernel lists no locks for a FUSE file, so a rank that is about to
/// move asks with this for the lines that `/proc/self/fdinfo` lacks. The call returns their length.
const DESCRIBE_LOCKS: u32 = 0x9000_4301;

/// `_IOR('C', 16, uint64_t[2])`: see [`Request::CountUsers`].
const COUNT_USERS: u32 = 0x8010_4310;

/// The lock that a keeper asks for on a directory, and whether that is about its place in the queue.
pub fn directory_lock(operation: &[u8]) -> Option<(Lock, bool)> {
    let operation = i32::from_ne_bytes(operation.try_into().ok()?);
    let lock = match operation & !libc::LOCK_NB {
        libc::LOCK_SH => Lock::Shared,
        libc::LOCK_EX => Lock::Exclusive,
        _ => Lock::None,
    };
    Some((lock, operation & (libc::LOCK_NB | libc::LOCK_UN) == 0))
}

fn process_of(thread: u32) -> Option<u32> {
    ProcessStatus::read(thread).ok()?.number("Tgid")
}

impl State {
    fn forget_locks(&mut self, handle: Handle) {
        self.files.get_mut(&handle).into_iter().for_each(|file| file.known_locks = None);
    }
}

/// Takes and describes locks.
pub struct LockClient {
    cache: Arc<InodeCache>,
    /// The requests that wait for a lock and have not been interrupted.
    waiters: Mutex<HashSet<u64>>,
    /// The open directories that home has open too, since a lock was asked for.
    directories: Mutex<HashSet<Handle>>,
}

impl LockClient {
    pub fn new(cache: Arc<InodeCache>) -> Arc<Self> {
        Arc::new(Self { cache, waiters: Mutex::default(), directories: Mutex::default() })
    }

    fn waiters(&self) -> MutexGuard<'_, HashSet<u64>> {
        self.waiters.lock().unwrap()
    }

    fn directories(&self) -> MutexGuard<'_, HashSet<Handle>> {
        self.directories.lock().unwrap()
    }

    /// Ends the wait of this request, if it is one for a lock.
    pub fn interrupt(&self, request: u64) {
        self.waiters().remove(&request);
    }

    /// With a `waiter`, tries until it has the lock or that request is interrupted.
    pub fn lock(
        self: &Arc<Self>,
        (thread, inode, handle): (u32, INodeNo, Handle),
        lock: Lock,
        records: Option<Records>,
        waiter: Option<u64>,
        reply: ReplyEmpty,
    ) {
        self.waiters().extend(waiter);
        let mut state = self.cache.state();
        state.inodes.get(inode).has_record_locks |= records.is_some();
        if let Some(file) = state.files.get_mut(&handle).filter(|file| !file.has_locked) {
            (file.has_locked, file.locker) = (true, process_of(thread));
        }
        state.forget_locks(handle);
        let request = match (waiter.is_some() && lock != Lock::None, records) {
            (true, None) => Request::Queue { handle, lock },
            (true, Some(records)) => Request::AwaitRecords { handle, lock, records },
            (false, records) => Request::Lock { handle, lock, records },
        };
        drop(state);
        let this = self.clone();
        let negotiate = async move {
            let outcome = loop {
                match (this.try_lock(inode, handle, request.clone()).await, waiter) {
                    (Err(libc::EWOULDBLOCK), Some(waiter)) => {
                        if !this.waiters().contains(&waiter) {
                            this.cache
                                .session
                                .call(Request::Queue { handle, lock: Lock::None }, drop);
                            break Err(libc::EINTR);
                        }
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    (outcome, _) => break outcome,
                }
            };
            this.cache.state().forget_locks(handle);
            this.waiters().retain(|&other| Some(other) != waiter);
            this.cache.with_fresh_pages(|| done(reply, outcome));
        };
        self.cache.after_stores(|cache| drop(cache.runtime.spawn(negotiate)));
    }

    /// Whoever held the lock before may have changed any file. A look at this one follows in the same round trip.
    async fn try_lock(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        request: Request,
    ) -> Outcome {
        let outcome = self.cache.session.ask(request);
        self.cache.session.fence.doubt();
        self.cache.look(inode, handle, self.cache.asking()).await;
        outcome.await
    }

    /// Answers a keeper's [`LOCK_DIRECTORY`](causeway_watch::mounted::LOCK_DIRECTORY).
    pub fn lock_directory(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        operation: &[u8],
        reply: ReplyIoctl,
    ) {
        let request = match directory_lock(operation) {
            Some((lock, true)) => Request::Queue { handle, lock },
            Some((lock, false)) => Request::Lock { handle, lock, records: None },
            None => return reply.error(Errno::EINVAL),
        };
        if self.directories().insert(handle) {
            // If this fails, so does the lock.
            self.cache.call_about(
                inode,
                move |target| Request::OpenDirectory { target, handle },
                drop,
            );
        }
        self.cache.after_stores(|cache| {
            cache.change_names(request, |cache, _, outcome| {
                cache.with_fresh_pages(|| match outcome {
                    Ok(_) => reply.ioctl(0, &[]),
                    Err(libc::ESTALE) => reply.error(Errno::ENOLCK),
                    failed => reply.error(errno(failed)),
                })
            })
        });
    }

    pub fn close_directory(self: &Arc<Self>, handle: Handle) {
        if self.directories().remove(&handle) {
            self.cache.after_stores(move |cache| cache.session.defer(Request::Close(handle), drop));
        }
    }

    /// Answers [`OWN_LOCKS`](causeway_watch::mounted::OWN_LOCKS).
    pub fn describe_own_locks(
        self: &Arc<Self>,
        thread: u32,
        inode: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (process, mut state) = (process_of(thread), self.cache.state());
        let mut handles = state.inodes.get(inode).handles.clone();
        handles.retain(|handle| {
            state.files.get(handle).is_some_and(|file| file.has_locked && file.locker == process)
        });
        drop(state);
        let this = self.clone();
        let gather = async move {
            let mut lines = Vec::new();
            for handle in handles {
                match this.cache.session.ask(Request::DescribeLocks(handle)).await {
                    Ok(Answer::Bytes(more)) => lines.extend(more),
                    // It has been closed meanwhile.
                    Err(libc::ESTALE) => {}
                    _ => return Err(libc::EIO),
                }
            }
            Ok(Answer::Bytes(lines.into()))
        };
        self.cache.runtime.spawn(async move { then(gather.await) });
    }

    pub fn describe_locks(
        self: &Arc<Self>,
        (thread, handle): (u32, Handle),
        command: u32,
        room: u32,
        reply: ReplyIoctl,
    ) {
        let state = self.cache.state();
        let known = state.files.get(&handle).and_then(|file| file.known_locks.clone());
        let has_locked = state.files.get(&handle).is_some_and(|file| file.has_locked)
            || self.directories().contains(&handle);
        drop(state);
        let request = match command {
            DESCRIBE_LOCKS
                if let Some(lines) = known.filter(|_| self.cache.session.is_saving(thread)) =>
            {
                return reply.ioctl(lines.len() as i32, &lines);
            }
            DESCRIBE_LOCKS if has_locked => Request::DescribeLocks(handle),
            DESCRIBE_LOCKS => return reply.ioctl(0, &[]),
            COUNT_USERS => Request::CountUsers(handle),
            _ => return reply.error(Errno::ENOTTY),
        };
        let this = self.clone();
        self.cache.session.call(request, move |outcome| match outcome {
            Ok(Answer::Bytes(lines)) if lines.len() > room as usize => {
                reply.error(Errno::EOVERFLOW)
            }
            Ok(Answer::Bytes(lines)) => {
                if command == DESCRIBE_LOCKS
                    && String::from_utf8_lossy(&lines).lines().all(|line| line.contains("FLOCK"))
                    && let Some(file) = this.cache.state().files.get_mut(&handle)
                {
                    file.known_locks = Some(lines.clone());
                }
                reply.ioctl(lines.len() as i32, &lines)
            }
            other => reply.error(errno(other)),
        });
    }
}
