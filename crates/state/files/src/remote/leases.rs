//! Leases on open files, for which this node's messages need not wait.
//!
//! While a node has a lease, home lets no other process of the job change the file, or with an exclusive one
//! even look at it, until the node has returned the lease. So a message cannot put what the node knows in
//! doubt, and cannot overtake its writes. A lease is asked for once it would have saved a wait, and never waited for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::knowledge::TRUST_TIME;
use super::volume::{State, Volume};
use crate::protocol::{Handle, LeaseKind, Request};

/// Between two requests that home has to check with its own nodes, and after a refusal.
const PENDING_DELAY: Duration = Duration::from_millis(100);
pub const REFUSED_DELAY: Duration = Duration::from_secs(10);

/// How long after its last use a leased file is still checked for changes from outside the job.
const WATCH_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Leasing {
    held: Option<Lease>,
    /// The kernel has no page of the file from before the lease.
    pub covers_pages: bool,
    is_seeking: bool,
    refused: Option<Instant>,
    used: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
struct Lease {
    /// It ends when this is closed.
    handle: Handle,
    kind: LeaseKind,
    since: Stamp,
}

#[derive(PartialEq)]
pub enum Failure {
    Unwanted,
    Refused,
}

impl Leasing {
    pub fn is_refused(&self) -> bool {
        self.refused.is_some_and(|then| then.elapsed() < REFUSED_DELAY)
    }

    pub fn covers(&self, asked: Stamp) -> bool {
        self.held.is_some_and(|lease| asked >= lease.since)
    }

    pub fn is_exclusive(&self) -> bool {
        self.held.is_some_and(|lease| lease.kind == LeaseKind::Exclusive)
    }

    pub fn note_use(&mut self) {
        self.used = Some(Instant::now());
    }
}

impl Volume {
    pub fn seek_lease(
        self: &Arc<Self>,
        state: &mut State,
        number: INodeNo,
        handle: Handle,
        kind: LeaseKind,
    ) {
        if kind == LeaseKind::Exclusive {
            // It must end with the writer's close.
            self.let_go(state, number);
        }
        let leasing = &mut state.inodes.get(number).leasing;
        if leasing.held.is_some_and(|lease| lease.kind >= kind)
            || leasing.is_seeking
            || leasing.is_refused()
        {
            return;
        }
        leasing.is_seeking = true;
        let (volume, handle) = (self.clone(), leasing.held.map_or(handle, |lease| lease.handle));
        self.runtime.spawn(async move {
            let (holder, lease) = (volume.clone(), move |since| Lease { handle, kind, since });
            let take = move |since| holder.take_lease(number, lease(since));
            // A file that is closed again soon is not worth home's trouble.
            tokio::time::sleep(PENDING_DELAY).await;
            let is_open = || volume.state().files.contains_key(&handle);
            let outcome = volume.negotiate(Request::Lease { handle, kind }, is_open, take).await;
            if let Some(inode) = volume.state().inodes.find(number) {
                inode.leasing.is_seeking = false;
                inode.leasing.refused = (outcome == Err(Failure::Refused)).then(Instant::now);
            }
            if let Ok(since) = outcome {
                volume.watch(number, lease(since)).await;
            }
        });
    }

    /// Asks for a lease while it `is_wanted`, and gives the time from which it is held. `take` runs before
    /// the next reply, which may recall the lease.
    pub async fn negotiate(
        &self,
        request: Request,
        is_wanted: impl Fn() -> bool,
        take: impl FnOnce(Stamp) + Clone + Send + 'static,
    ) -> Result<Stamp, Failure> {
        loop {
            is_wanted().then_some(()).ok_or(Failure::Unwanted)?;
            let next = tokio::time::sleep(PENDING_DELAY);
            let (take, since) = (take.clone(), self.asking().stamp);
            let (answered, answer) = tokio::sync::oneshot::channel();
            self.session.call(request.clone(), move |outcome| {
                let _ = answered.send(outcome.map(|_| take(since)));
            });
            match answer.await.unwrap_or(Err(libc::EIO)) {
                Ok(()) => return Ok(since),
                Err(libc::EINPROGRESS) => next.await,
                Err(_) if is_wanted() => return Err(Failure::Refused),
                Err(_) => return Err(Failure::Unwanted),
            }
        }
    }

    fn take_lease(self: &Arc<Self>, number: INodeNo, lease: Lease) {
        let mut state = self.state();
        if state.inodes.find(number).is_none() {
            // Only a standing handle can outlast the kernel's interest in its file.
            self.let_go(&mut state, number);
        }
        if state.files.contains_key(&lease.handle) {
            let leasing = &mut state.inodes.get(number).leasing;
            leasing.held = Some(lease);
            // Most of these are logs, which nobody here reads.
            leasing.used.take_if(|_| lease.kind == LeaseKind::Exclusive);
            let volume = self.clone();
            self.session.on_recall(lease.handle, move || {
                let mut state = volume.state();
                volume.let_go(&mut state, number);
                volume.end_lease(&mut state, number, lease.handle);
                volume.session.call(Request::Return(lease.handle), drop);
            });
        }
    }

    /// For a recall, or the close of a handle.
    pub fn end_lease(&self, state: &mut State, number: INodeNo, handle: Handle) {
        self.session.forget_recall(handle);
        if let Some(inode) = state.inodes.find(number)
            && inode.leasing.held.take_if(|lease| lease.handle == handle).is_some()
        {
            inode.leasing.covers_pages = false;
            self.count_mappings(state);
        }
    }

    /// Keeps what is known of a leased file young, for as long as it is being read.
    async fn watch(self: &Arc<Self>, number: INodeNo, lease: Lease) {
        while let Some(is_in_use) = self.is_in_use(number, lease) {
            let next = tokio::time::sleep(TRUST_TIME / 2);
            if is_in_use {
                self.look(number, lease.handle, self.asking()).await;
            }
            next.await;
        }
    }

    /// Gives nothing once the lease has ended.
    fn is_in_use(&self, number: INodeNo, lease: Lease) -> Option<bool> {
        let mut state = self.state();
        let leasing = &state.inodes.find(number)?.leasing;
        let is_in_use = leasing.used.is_some_and(|used| used.elapsed() < WATCH_TIME);
        (leasing.held == Some(lease)).then_some(is_in_use)
    }
}
