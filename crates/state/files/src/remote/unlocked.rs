//! The changes of names that keepers order without the kernel's lock on the directory; see
//! [`causeway_watch::mounted::Order`]. Each looks its names up first, as the kernel would.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use causeway_watch::mounted::Order;
use fuser::{Generation, INodeNo};
use tokio::sync::oneshot;

use super::inode_cache::InodeCache;
use super::lookup::{Found, Lookups};
use super::naming::NameCalls;
use super::opening::Opens;
use crate::protocol::{Answer, Handle, NewMode, Outcome, Stat};

type Name = (INodeNo, OsString);

/// What lies between two requests, by the keepers' threads.
#[derive(Default)]
pub struct Pending {
    made: HashMap<u32, Made>,
    aims: HashMap<u32, Name>,
}

/// A new file, which counts as looked up and open until its maker's kernel has opened it.
struct Made {
    name: Name,
    stat: Stat,
    handle: Handle,
}

/// Starts a call at once, and gives its answer.
fn answer_of<T: Send + 'static>(
    call: impl FnOnce(Box<dyn FnOnce(Result<T, i32>) + Send>),
) -> impl Future<Output = Result<T, i32>> {
    let (answered, answer) = oneshot::channel();
    call(Box::new(|outcome| _ = answered.send(outcome)));
    async { answer.await.unwrap_or(Err(libc::EIO)) }
}

/// Carries out the keepers' orders.
pub struct Unlocked {
    cache: Arc<InodeCache>,
    lookups: Arc<Lookups>,
    opens: Arc<Opens>,
    naming: Arc<NameCalls>,
}

impl Unlocked {
    pub fn new(
        cache: Arc<InodeCache>,
        lookups: Arc<Lookups>,
        opens: Arc<Opens>,
        naming: Arc<NameCalls>,
    ) -> Arc<Self> {
        Arc::new(Self { cache, lookups, opens, naming })
    }

    /// It fails with `ENODATA` whatever the cause, and has then changed nothing.
    pub fn obey(
        self: &Arc<Self>,
        thread: u32,
        (order, parent, name): (Order, INodeNo, &OsStr),
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (this, name) = (self.clone(), (parent, name.to_owned()));
        self.cache.run(async move {
            let done = match order {
                Order::Create { flags, mode, umask } => {
                    this.create_unlocked(thread, name, flags, NewMode { asked: mode, umask }).await
                }
                Order::Abandon => {
                    this.take_made(thread, None).map(|(file, handle)| this.let_go(file, handle))
                }
                Order::Aim => {
                    this.with_pending(|it| it.aims.insert(thread, name));
                    Some(())
                }
                Order::Rename { flags } => this.rename_unlocked(thread, name, flags).await,
                Order::Remove => this.remove_unlocked(thread, name).await,
            };
            let outcome = done.map(|()| Answer::Bytes(Bytes::new())).ok_or(libc::ENODATA);
            this.cache.with_fresh_pages(|| then(outcome));
        });
    }

    fn with_pending<T>(&self, work: impl FnOnce(&mut Pending) -> T) -> T {
        work(&mut self.cache.session.forwarded.lock().unwrap().unlocked)
    }

    async fn find_name(self: &Arc<Self>, thread: u32, (parent, name): &Name) -> Found {
        let path = self.cache.child(*parent, name);
        if self.cache.leads_to_local(&path) {
            return Err(libc::EBUSY);
        }
        answer_of(|then| self.lookups.look_for(thread, Some(*parent), path, then)).await
    }

    /// Whether it is a regular file that no process of the node has open.
    fn is_idle(&self, stat: &Stat) -> bool {
        let mut state = self.cache.state();
        let inode = state.inodes.find(INodeNo(stat.number()));
        stat.is_regular() && inode.is_none_or(|inode| inode.handles.is_empty())
    }

    async fn create_unlocked(
        self: &Arc<Self>,
        thread: u32,
        name: Name,
        flags: u32,
        mode: NewMode,
    ) -> Option<()> {
        // What neighbours hear while this call waits came after it began.
        let horizon = self.cache.horizon(thread);
        matches!(self.find_name(thread, &name).await, Err(libc::ENOENT)).then_some(())?;
        self.cache.tell_making(thread, name.0, &name.1);
        let (parent, last) = name.clone();
        let made = answer_of(|then| {
            let naming = self.naming.clone();
            self.cache
                .after_stores(move |_| naming.create(horizon, (parent, &last), flags, mode, then))
        });
        let (stat, _, handle) = made.await.ok()?;
        self.with_pending(|it| it.made.insert(thread, Made { name, stat, handle }));
        Some(())
    }

    async fn rename_unlocked(self: &Arc<Self>, thread: u32, old: Name, flags: u32) -> Option<()> {
        let new = self.with_pending(|it| it.aims.remove(&thread))?;
        let found = tokio::join!(self.find_name(thread, &old), self.find_name(thread, &new));
        let (moved, _) = found.0.ok()?;
        let is_ordinary = match found.1 {
            Ok((replaced, _)) => {
                flags == 0 && replaced.number() != moved.number() && self.is_idle(&replaced)
            }
            Err(error) => error == libc::ENOENT && flags & !libc::RENAME_NOREPLACE == 0,
        };
        (is_ordinary && self.is_idle(&moved)).then_some(())?;
        self.cache.session.fence.share(self.cache.horizon(thread));
        self.cache.tell_making(thread, new.0, &new.1);
        let renamed = answer_of(|then| {
            let naming = self.naming.clone();
            self.cache.after_stores(move |_| {
                naming.rename(((old.0, &old.1), (new.0, &new.1)), flags, then)
            })
        });
        renamed.await.ok().map(drop)
    }

    async fn remove_unlocked(self: &Arc<Self>, thread: u32, name: Name) -> Option<()> {
        self.find_name(thread, &name).await.ok().filter(|(stat, _)| self.is_idle(stat))?;
        let naming = self.naming.clone();
        let removed = answer_of(|then| {
            self.cache.after_stores(move |_| naming.unlink((name.0, &name.1), then))
        });
        removed.await.ok().map(drop)
    }

    /// Counts a lookup of the file that this thread has just made under the name, if it has.
    pub fn find_made(
        &self,
        thread: u32,
        parent: Option<INodeNo>,
        path: &Path,
    ) -> Option<(Stat, Generation)> {
        let is_it = |it: &&Made| Some(it.name.0) == parent && path.ends_with(&it.name.1);
        let made = self.with_pending(|it| Some(it.made.get(&thread).filter(is_it)?.stat))?;
        let (mut state, number) = (self.cache.state(), INodeNo(made.number()));
        let generation = Generation(state.inodes.keep(number)?);
        let known = state.inodes.get(number).knowledge.as_ref();
        Some((known.map_or(made, |known| known.stat), generation))
    }

    /// The opening that this thread has had made of this file, if it has.
    pub fn open_made(&self, thread: u32, file: INodeNo) -> Option<Handle> {
        let (_, handle) = self.take_made(thread, Some(file))?;
        self.cache.state().inodes.forget(file, 1);
        Some(handle)
    }

    fn take_made(&self, thread: u32, wanted: Option<INodeNo>) -> Option<(INodeNo, Handle)> {
        self.with_pending(|it| {
            let file = INodeNo(it.made.get(&thread)?.stat.number());
            wanted.is_none_or(|wanted| wanted == file).then_some(())?;
            Some((file, it.made.remove(&thread)?.handle))
        })
    }

    fn let_go(&self, file: INodeNo, handle: Handle) {
        self.opens.close(file, handle);
        self.cache.state().inodes.forget(file, 1);
    }
}
