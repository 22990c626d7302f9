//! Keeps the library's connections out of a child of `fork`. It must not speak for its parent, and could not move with them.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::RawFd;
use std::time::Duration;

use causeway_interpose::Fork;
use causeway_mpi::runtime::{self, Library};

/// The thread that forks may have the lock itself, in a signal handler. Its child then keeps the connections.
/// The wait is counted in tries, so that a move takes only one of them.
const LOCK_PATIENCE: Duration = Duration::from_millis(100);
const LOCK_TRIES_MAX: u32 = 50;

/// The lock keeps the descriptors and ranges true until the child has its own.
type Held = ManuallyDrop<(Library, (Vec<RawFd>, Vec<Range<usize>>), Fork)>;

thread_local!(static FORK: Cell<Option<Held>> = const { Cell::new(None) });

pub fn prepare() {
    // SAFETY: the library is never unloaded.
    unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
}

extern "C" fn before() {
    let fork = Fork::begin();
    let library = (0..LOCK_TRIES_MAX).find_map(|_| runtime::lock_within(LOCK_PATIENCE));
    FORK.set(library.map(|library| {
        let footprint = library.footprint();
        ManuallyDrop::new((library, footprint, fork))
    }));
}

extern "C" fn in_parent() {
    drop(FORK.take().map(ManuallyDrop::into_inner));
}

extern "C" fn in_child() {
    runtime::disown();
    let Some(fork) = FORK.take() else { return };
    let (descriptors, ranges) = &fork.1;
    // SAFETY: the child never gets the library's lock, so nothing uses these again.
    unsafe {
        descriptors.iter().for_each(|&number| _ = libc::close(number));
        ranges.iter().for_each(|range| _ = libc::munmap(range.start as *mut _, range.len()));
    }
}
