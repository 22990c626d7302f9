//! Where the node stands with the lease on one file, or on one family of names.

use std::time::{Duration, Instant};

use causeway_fence::Stamp;

use crate::protocol::{Handle, LeaseKind};

/// How long a lease that was refused is not asked for.
pub const REFUSED_DELAY: Duration = Duration::from_secs(10);

/// How long after its last use a leased file is still checked for changes from outside the job.
const WATCH_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum FamilyLease {
    /// One file does not make a habit.
    UsedOnce,
    Sought,
    /// Since then, only this node can have added or removed a name.
    Leased(Stamp),
}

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
pub struct Lease {
    /// It ends when this is closed.
    pub handle: Handle,
    pub kind: LeaseKind,
    pub since: Stamp,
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

    /// Gives the handle under which to ask, unless there is no need or no hope.
    pub fn begin_seeking(&mut self, handle: Handle, kind: LeaseKind) -> Option<Handle> {
        if self.held.is_some_and(|lease| lease.kind >= kind) || self.is_seeking || self.is_refused()
        {
            return None;
        }
        self.is_seeking = true;
        Some(self.held.map_or(handle, |lease| lease.handle))
    }

    pub fn end_seeking(&mut self, is_refused: bool) {
        (self.is_seeking, self.refused) = (false, is_refused.then(Instant::now));
    }

    pub fn take(&mut self, lease: Lease) {
        self.held = Some(lease);
        // Most of these are logs, which nobody here reads.
        self.used.take_if(|_| lease.kind == LeaseKind::Exclusive);
    }

    /// Says whether this handle had the lease.
    pub fn end(&mut self, handle: Handle) -> bool {
        let has_ended = self.held.take_if(|lease| lease.handle == handle).is_some();
        self.covers_pages &= !has_ended;
        has_ended
    }

    /// Gives nothing once the lease has ended.
    pub fn is_in_use(&self, lease: Lease) -> Option<bool> {
        let is_in_use = self.used.is_some_and(|used| used.elapsed() < WATCH_TIME);
        (self.held == Some(lease)).then_some(is_in_use)
    }
}
