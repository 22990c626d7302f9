//! Leases on open files, for which this node's messages need not wait.
//!
//! While a node has a lease, home lets no other process of the job change the file, or with an exclusive one
//! even look at it, until the node has returned the lease. So a message cannot put what the node knows in
//! doubt, and cannot overtake its writes. A lease is asked for once it would have saved a wait, and never waited for.

use std::sync::Arc;
use std::time::Duration;

use causeway_fence::Stamp;
use fuser::INodeNo;

use super::describing;
use super::state::State;
use super::state::knowledge::TRUST_TIME;
use super::state::leasing::Lease;
use super::volume::Volume;
use crate::protocol::{Handle, LeaseKind, Request};

/// Between two requests that home has to check with its own nodes.
const PENDING_DELAY: Duration = Duration::from_millis(100);

#[derive(PartialEq)]
pub enum Failure {
    Unwanted,
    Refused,
}

pub fn seek_lease(
    volume: &Arc<Volume>,
    state: &mut State,
    number: INodeNo,
    handle: Handle,
    kind: LeaseKind,
) {
    if kind == LeaseKind::Exclusive {
        // It must end with the writer's close.
        let_go(volume, state, number);
    }
    let leasing = &mut state.inodes.get(number).leasing;
    let Some(handle) = leasing.begin_seeking(handle, kind) else { return };
    let owned = volume.clone();
    volume.runtime.spawn(async move {
        let (holder, lease) = (owned.clone(), move |since| Lease { handle, kind, since });
        let take = move |since| take_lease(&holder, number, lease(since));
        // A file that is closed again soon is not worth home's trouble.
        tokio::time::sleep(PENDING_DELAY).await;
        let is_open = || owned.state().files.contains_key(&handle);
        let outcome = negotiate(&owned, Request::Lease { handle, kind }, is_open, take).await;
        if let Some(inode) = owned.state().inodes.find(number) {
            inode.leasing.end_seeking(outcome == Err(Failure::Refused));
        }
        if let Ok(since) = outcome {
            watch(&owned, number, lease(since)).await;
        }
    });
}

/// Asks for a lease while it `is_wanted`, and gives the time from which it is held. `take` runs before
/// the next reply, which may recall the lease.
pub async fn negotiate(
    volume: &Volume,
    request: Request,
    is_wanted: impl Fn() -> bool,
    take: impl FnOnce(Stamp) + Clone + Send + 'static,
) -> Result<Stamp, Failure> {
    loop {
        is_wanted().then_some(()).ok_or(Failure::Unwanted)?;
        let next = tokio::time::sleep(PENDING_DELAY);
        let (take, since) = (take.clone(), volume.asking().stamp);
        let (answered, answer) = tokio::sync::oneshot::channel();
        volume.session.call(request.clone(), move |outcome| {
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

fn take_lease(volume: &Arc<Volume>, number: INodeNo, lease: Lease) {
    let mut state = volume.state();
    if state.inodes.find(number).is_none() {
        // Only a standing handle can outlast the kernel's interest in its file.
        let_go(volume, &mut state, number);
    }
    if state.files.contains_key(&lease.handle) {
        state.inodes.get(number).leasing.take(lease);
        let owned = volume.clone();
        volume.session.on_recall(lease.handle, move || {
            let mut state = owned.state();
            let_go(&owned, &mut state, number);
            end_lease(&owned, &mut state, number, lease.handle);
            owned.session.call(Request::Return(lease.handle), drop);
        });
    }
}

/// For a recall, or the close of a handle.
pub fn end_lease(volume: &Volume, state: &mut State, number: INodeNo, handle: Handle) {
    volume.session.forget_recall(handle);
    if state.inodes.find(number).is_some_and(|inode| inode.leasing.end(handle)) {
        volume.count_mappings(state);
    }
}

/// Keeps what is known of a leased file young, for as long as it is being read.
async fn watch(volume: &Arc<Volume>, number: INodeNo, lease: Lease) {
    let is_in_use = || volume.state().inodes.find(number)?.leasing.is_in_use(lease);
    while let Some(is_in_use) = is_in_use() {
        let next = tokio::time::sleep(TRUST_TIME / 2);
        if is_in_use {
            describing::look(volume, number, lease.handle, volume.asking()).await;
        }
        next.await;
    }
}

/// Closes the file's standing handle, if it has one. That returns its lease.
pub fn let_go(volume: &Volume, state: &mut State, number: INodeNo) {
    let Some(handle) = state.standing.remove(&number) else { return };
    state.inodes.find(number).into_iter().for_each(|inode| inode.standing = None);
    end_lease(volume, state, number, handle);
    state.files.remove(&handle);
    volume.session.call(Request::Close(handle), drop);
}
