//! How far mounts may write ahead of home, so that a program meets a full disk in its own `write`.

use std::collections::HashMap;
use std::fs::File;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Asking a network file system for its free space is a call to its server.
const MEASURE_PERIOD: Duration = Duration::from_millis(100);

/// The free space of each of home's devices, shared out among the mounts.
#[derive(Default)]
pub struct Rooms {
    free: Mutex<HashMap<u64, (u64, Instant)>>,
    mounts: AtomicU64,
}

impl Rooms {
    pub fn set_mounts(&self, mounts: usize) {
        self.mounts.store(mounts as u64, Ordering::Relaxed);
    }

    /// One mount's share, after it has `written` more. Half is left for home's own writers.
    pub fn share(&self, file: &File, device: u64, written: usize) -> u64 {
        let mut devices = self.free.lock().unwrap();
        let known = devices.get(&device).filter(|(_, when)| when.elapsed() < MEASURE_PERIOD);
        let (free, when) = match known {
            Some(&(free, when)) => (free.saturating_sub(written as u64), when),
            None => (free_bytes(file), Instant::now()),
        };
        devices.insert(device, (free, when));
        free / (2 * self.mounts.load(Ordering::Relaxed).max(1))
    }
}

/// Some file systems state no size at all.
fn free_bytes(file: &File) -> u64 {
    let space = rustix::fs::fstatvfs(file).ok().filter(|space| space.f_blocks > 0);
    space.map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize))
}
