//! Shares the console's descriptors out, so that a rank meets their end in an `open` that can fail.

use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};

const COUNT_PERIOD: Duration = Duration::from_millis(100);

pub struct Budget {
    /// The last count, and one for each open since.
    used: AtomicU64,
    counted: Mutex<Instant>,
}

pub fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Before Linux 6.2 the directory has no size. If it cannot even be read, none is left.
fn count() -> u64 {
    const OPEN: &str = "/proc/self/fd";
    match std::fs::metadata(OPEN).map(|directory| directory.size()) {
        Ok(size @ 1..) => size,
        _ => std::fs::read_dir(OPEN).map_or(limit(), |all| all.count() as u64),
    }
}

impl Budget {
    pub fn new() -> Self {
        Self { used: count().into(), counted: Instant::now().into() }
    }

    /// An eighth is kept for the console's own streams, and for the calls that were promised.
    pub fn spare(&self) -> u64 {
        let limit = limit();
        (limit - limit / 8).saturating_sub(self.used.load(Ordering::Relaxed))
    }

    /// Counts one more descriptor, and says whether it was spare.
    pub fn take(&self) -> bool {
        self.recount(self.spare() == 0);
        let is_spare = self.spare() > 0;
        self.used.fetch_add(1, Ordering::Relaxed);
        is_spare
    }

    /// As [`Self::take`], for one that would only save a round trip.
    pub fn take_if_plenty(&self) -> bool {
        self.recount(false);
        self.used.load(Ordering::Relaxed) < limit() / 2 && self.take()
    }

    fn recount(&self, at_once: bool) {
        let mut counted = self.counted.lock().unwrap();
        if at_once || counted.elapsed() > COUNT_PERIOD {
            self.used.store(count(), Ordering::Relaxed);
            *counted = Instant::now();
        }
    }
}
