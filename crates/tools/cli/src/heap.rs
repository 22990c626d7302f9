//! How much freed memory glibc's allocator keeps.
//!
//! By default each thread has a heap, and each heap keeps its own peak. A daemon's buffers come from
//! whichever thread runs, so together those are twice what was ever in use.

#![allow(unsafe_code)]

use std::time::{Duration, Instant};

/// A relay that is larger than this gives back what is free.
const RESIDENT_BYTES_MAX: usize = 176 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A trim holds up the threads whose heap it walks, so a pause of this many times its length follows.
const PAUSE_PER_TRIM: u32 = 10;
/// A trim seems to take longer if the relay was stopped meanwhile.
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// Bulk data passes through in pieces of some 60 kB. By default glibc gives the heap's end back after
/// every few, and faulting it in again takes a quarter of a daemon's time.
pub fn keep_freed_memory() {
    // SAFETY: these only set two of the allocator's numbers, and no other thread exists yet.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 16 << 20);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
    }
}

/// For an agent, whose threads seldom allocate at the same time.
pub fn share_one_heap() {
    // SAFETY: this only sets one of the allocator's numbers, and no other thread exists yet.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

/// For a relay, which would forward a quarter fewer small messages with one heap.
pub fn trim_when_large() -> std::io::Result<()> {
    let watch = || {
        loop {
            let began = Instant::now();
            if resident_bytes().is_some_and(|bytes| bytes > RESIDENT_BYTES_MAX) {
                // SAFETY: it touches only memory that is free.
                unsafe { libc::malloc_trim(0) };
            }
            std::thread::sleep((began.elapsed() * PAUSE_PER_TRIM).clamp(LOOK_EVERY, PAUSE_MAX));
        }
    };
    std::thread::Builder::new().name("trim".to_owned()).spawn(watch).map(drop)
}

fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}
