//! Holds a rank's calls from its stop for a snapshot until the mark, so that it can run on in between.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use causeway_undo::LockRecorder;

use super::{CallMonitor, Shared};

/// Counts them, since one may begin while the last is still being ended.
#[derive(Default)]
pub struct Holds {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl Holds {
    pub fn is_any_open(&self) -> bool {
        self.ended.load(SeqCst) < self.begun.load(SeqCst)
    }
}

impl CallMonitor {
    pub fn hold_calls(&self) {
        self.shared.holds.begun.fetch_add(1, SeqCst);
    }

    /// The main thread must not wait for the journal's file system.
    pub fn let_calls_through(&self) {
        let (shared, hold) = (self.shared.clone(), self.shared.holds.begun.load(SeqCst));
        causeway_process::thread::spawn(move || {
            shared.enter_interval();
            shared.holds.ended.fetch_max(hold, SeqCst);
        });
    }
}

impl Shared {
    /// For a rank that runs on after a mark or a move. Its node may next be paused until the job has ended, and only a
    /// recorder that has seen the journal knows what it means that it is gone.
    pub(super) fn enter_interval(&self) {
        if let Some(recorder) = &*self.recorder.lock().unwrap() {
            recorder.pause();
            let _ = recorder.check();
        }
        self.lock_recorder.lock().unwrap().iter().for_each(LockRecorder::review);
    }
}
