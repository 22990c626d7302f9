//! Leases on open files, for which this node's messages need not wait.
//!
//! While a node has a lease, home lets no other process of the job use the file until the node has returned the
//! lease. So a message cannot overtake its writes. A lease is asked for once it would have saved a wait, and never
//! waited for. It vouches for nothing that the node knows of the file, since a process outside the job recalls none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::inode_cache::{InodeCache, State};
use crate::protocol::{Handle, Request};

/// Between two requests that home has to check with its own nodes, and after a refusal.
const PENDING_DELAY: Duration = Duration::from_millis(100);
const REFUSED_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Leasing {
    /// With the handle whose close ends it.
    held: Option<(Handle, Stamp)>,
    is_seeking: bool,
    refused: Option<Instant>,
}

impl Leasing {
    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// Whether no other node can have used the file since then.
    pub fn covers(&self, asked: Stamp) -> bool {
        self.held.is_some_and(|(_, since)| asked >= since)
    }
}

/// Asks for leases and returns them. Each inode has its own [`Leasing`].
pub struct LeaseClient {
    cache: Arc<InodeCache>,
}

impl LeaseClient {
    pub fn new(cache: Arc<InodeCache>) -> Arc<Self> {
        Arc::new(Self { cache })
    }

    pub fn seek_lease(self: &Arc<Self>, state: &mut State, number: INodeNo, handle: Handle) {
        let leasing = &mut state.inodes.get(number).leasing;
        let is_refused = leasing.refused.is_some_and(|then| then.elapsed() < REFUSED_DELAY);
        if leasing.is_held() || leasing.is_seeking || is_refused {
            return;
        }
        leasing.is_seeking = true;
        let this = self.clone();
        self.cache.runtime.spawn(async move {
            let refused = this.negotiate(number, handle).await;
            if let Some(inode) = this.cache.state().inodes.find(number) {
                (inode.leasing.is_seeking, inode.leasing.refused) = (false, refused);
            }
        });
    }

    /// Asks for a lease while the handle is open. Gives the time of a refusal.
    async fn negotiate(self: &Arc<Self>, number: INodeNo, handle: Handle) -> Option<Instant> {
        let is_open = || self.cache.state().files.contains_key(&handle);
        // A file that is closed again soon is not worth home's trouble.
        let mut next = tokio::time::sleep(PENDING_DELAY);
        loop {
            next.await;
            is_open().then_some(())?;
            next = tokio::time::sleep(PENDING_DELAY);
            let (this, (answered, answer)) = (self.clone(), tokio::sync::oneshot::channel());
            // The lease is taken before the next reply, which may recall it.
            self.cache.session.call_stamped(Request::Lease(handle), move |asked, outcome| {
                let take = |_| this.take_lease(number, handle, asked.stamp);
                let _ = answered.send(outcome.map(take));
            });
            match answer.await.unwrap_or(Err(libc::EIO)) {
                Ok(()) => return None,
                Err(libc::EINPROGRESS) => {}
                Err(_) => return is_open().then(Instant::now),
            }
        }
    }

    fn take_lease(self: &Arc<Self>, number: INodeNo, handle: Handle, since: Stamp) {
        let mut state = self.cache.state();
        if state.files.contains_key(&handle) {
            state.inodes.get(number).leasing.held = Some((handle, since));
            let this = self.clone();
            self.cache.session.on_recall(handle, move || {
                let mut state = this.cache.state();
                this.end_lease(&mut state, number, handle);
                this.cache.session.call(Request::Return(handle), drop);
            });
        }
    }

    /// For a recall, or the close of a handle.
    pub fn end_lease(&self, state: &mut State, number: INodeNo, handle: Handle) {
        self.cache.session.forget_recall(handle);
        if let Some(inode) = state.inodes.find(number) {
            inode.leasing.held.take_if(|(holder, _)| *holder == handle);
        }
    }
}
