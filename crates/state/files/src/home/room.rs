//! How far mounts may write ahead of home, so that a program meets a full disk in its own `write`.

use std::collections::HashMap;
use std::fs::File;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

/// Asking a network file system for its free space is a call to its server.
const MEASURE_PERIOD: Duration = Duration::from_millis(100);

/// The free space of each of home's devices, shared out among the mounts.
#[derive(Default)]
pub struct Rooms {
    devices: Mutex<HashMap<u64, Free>>,
    mounts: AtomicUsize,
}

#[derive(Clone, Copy)]
struct Free {
    bytes: u64,
    files: u64,
    measured: Instant,
}

impl Rooms {
    pub fn set_mounts(&self, mounts: usize) {
        self.mounts.store(mounts, Ordering::Relaxed);
    }

    pub fn mounts(&self) -> usize {
        self.mounts.load(Ordering::Relaxed).max(1)
    }

    /// One mount's share of the bytes, after it has `written` more. Half is left for home's own writers.
    pub fn share(&self, file: &File, device: u64, written: usize) -> u64 {
        let mut devices = self.devices.lock().unwrap();
        let free =
            match devices.get(&device).filter(|free| free.measured.elapsed() < MEASURE_PERIOD) {
                Some(&free) => Free { bytes: free.bytes.saturating_sub(written as u64), ..free },
                None => Free::measure(file),
            };
        devices.insert(device, free);
        free.bytes / (2 * self.mounts() as u64)
    }

    /// As of the last [`Self::share`].
    pub fn free_files(&self, device: u64) -> u64 {
        self.devices.lock().unwrap().get(&device).map_or(0, |free| free.files)
    }
}

impl Free {
    /// Some file systems state no size, or no limit on files.
    fn measure(file: &File) -> Self {
        let space = rustix::fs::fstatvfs(file).ok();
        let sized = space.as_ref().filter(|space| space.f_blocks > 0);
        let counted = space.as_ref().filter(|space| space.f_files > 0);
        Self {
            bytes: sized.map_or(u64::MAX, |space| space.f_bavail.saturating_mul(space.f_frsize)),
            files: counted.map_or(u64::MAX, |space| space.f_favail),
            measured: Instant::now(),
        }
    }
}
