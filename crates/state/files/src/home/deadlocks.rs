//! Finds ranks that wait for each other's record locks. No kernel can, since a mount waits by asking again.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, Weak};

use crate::protocol::Lock;

/// A lock on some bytes of the file with this number.
pub struct Region {
    pub file: u64,
    pub lock: Lock,
    pub bytes: RangeInclusive<u64>,
}

/// An owner that waits for a lock, for as long as this lives.
pub struct Waiter {
    pub wanted: Region,
    pub held: Vec<Region>,
}

#[derive(Default)]
pub struct Waiters(Mutex<Vec<Weak<Waiter>>>);

impl Region {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.file == other.file
            && [self.lock, other.lock].contains(&Lock::Exclusive)
            && self.bytes.start() <= other.bytes.end()
            && other.bytes.start() <= self.bytes.end()
    }
}

impl Waiter {
    fn waits_for(&self, other: &Self) -> bool {
        other.held.iter().any(|held| held.conflicts_with(&self.wanted))
    }
}

impl Waiters {
    /// Gives nothing if that would close a circle of waits.
    pub fn add(&self, waiter: Waiter) -> Option<Arc<Waiter>> {
        let waiter = Arc::new(waiter);
        if waiter.held.is_empty() {
            return Some(waiter);
        }
        let mut all = self.0.lock().unwrap();
        all.retain(|other| other.strong_count() > 0);
        let mut unreached: Vec<_> = all.iter().filter_map(Weak::upgrade).collect();
        let mut pending = vec![waiter.clone()];
        while let Some(next) = pending.pop() {
            let awaited: Vec<_> = unreached.extract_if(.., |other| next.waits_for(other)).collect();
            if awaited.iter().any(|other| other.waits_for(&waiter)) {
                return None;
            }
            pending.extend(awaited);
        }
        all.push(Arc::downgrade(&waiter));
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiter(held: u64, wanted: u64, lock: Lock) -> Waiter {
        let region = |byte| Region { file: 1, lock, bytes: byte..=byte };
        Waiter { wanted: region(wanted), held: vec![region(held)] }
    }

    #[test]
    fn only_the_wait_that_closes_a_circle_is_refused() {
        let waiters = Waiters::default();
        let first = waiters.add(waiter(0, 1, Lock::Exclusive));
        let second = waiters.add(waiter(1, 2, Lock::Exclusive));
        assert!(first.is_some() && second.is_some());
        assert!(waiters.add(waiter(2, 0, Lock::Exclusive)).is_none());
        assert!(waiters.add(waiter(3, 0, Lock::Exclusive)).is_some());
        drop(second);
        assert!(waiters.add(waiter(2, 0, Lock::Exclusive)).is_some());
    }

    #[test]
    fn readers_do_not_wait_for_each_other() {
        let waiters = Waiters::default();
        let _first = waiters.add(waiter(0, 1, Lock::Shared));
        assert!(waiters.add(waiter(1, 0, Lock::Shared)).is_some());
    }
}
