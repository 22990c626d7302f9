//! Keeps a stop from finding a thread that holds one of the loader's locks to start another.
//!
//! Those locks know their owner by its id. A thread that came back with a new id could not release one, and the next
//! to start a thread would wait for good. Only a process that allows new ids takes part. Nothing here needs the heap.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::shared::text::{Failure, failure};
use crate::{birth, clock};

const POLL: Duration = Duration::from_micros(200);

/// The process that is being stopped, which a forked child is not, or zero.
static HELD: AtomicU32 = AtomicU32::new(0);
/// The threads that are inside [`with_steady_id`].
static INSIDE: AtomicU32 = AtomicU32::new(0);

fn is_held() -> bool {
    HELD.load(SeqCst) == std::process::id()
}

fn pause() {
    let _ = rustix::thread::nanosleep(&POLL.try_into().expect("it is short"));
}

/// The calling thread keeps its id during `work`, which must be short.
pub fn with_steady_id<T>(work: impl FnOnce() -> T) -> T {
    if !birth::allows_new_ids() {
        return work();
    }
    INSIDE.fetch_add(1, SeqCst);
    while is_held() {
        INSIDE.fetch_sub(1, SeqCst);
        while is_held() {
            pause();
        }
        INSIDE.fetch_add(1, SeqCst);
    }
    let result = work();
    INSIDE.fetch_sub(1, SeqCst);
    result
}

/// No thread is at such work while this lasts.
pub struct IdWorkBar(());

impl IdWorkBar {
    /// The other threads must run meanwhile, since the work may need a lock of theirs.
    pub fn begin(patience: Duration) -> Result<Self, Failure> {
        HELD.store(std::process::id(), SeqCst);
        let (hold, deadline) = (Self(()), clock::now() + patience);
        while INSIDE.load(SeqCst) > 0 {
            if clock::now() > deadline {
                return Err(failure!("a new thread did not start within {patience:?}"));
            }
            pause();
        }
        Ok(hold)
    }
}

impl Drop for IdWorkBar {
    fn drop(&mut self) {
        HELD.store(0, SeqCst);
    }
}
