//! Counts how often a process turns to its files, so that a planner can tell what they would cost it far from home.
//!
//! A *turn* is a run of file calls with no computing between them. Far from home a turn costs a few
//! round trips, however many files it has. All of this is safe in a signal handler.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

/// Formatting one small file takes less processor time than this, and a model's step takes more.
const GAP_MIN: Duration = Duration::from_millis(5);

/// Nothing under these is served from home call by call.
const NODES_OWN: [&[u8]; 6] = [b"/proc/", b"/sys/", b"/dev/", b"/etc/", b"/usr/", b"/run/"];

/// When the latest turns began, in microseconds of [`crate::now`].
static TURNS: [AtomicU64; 128] = [const { AtomicU64::new(0) }; 128];
static TURN_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The calling thread's processor time at the last call, in microseconds.
static LAST_CALL: AtomicU64 = AtomicU64::new(0);

/// A file outside the temporary directories has been opened.
pub(crate) fn note_path(path: &[u8]) {
    if path.starts_with(b"/") && !NODES_OWN.iter().any(|prefix| path.starts_with(prefix)) {
        note_call();
    }
}

/// A file call that is part of a turn, unless the process has computed since the last one.
pub fn note_call() {
    let spent = crate::clock::thread_time().as_micros() as u64;
    if LAST_CALL.swap(spent, Relaxed).abs_diff(spent) >= GAP_MIN.as_micros() as u64 {
        note_turn();
    }
}

/// A call that is a turn by itself, because other ranks wait for its end.
pub fn note_turn() {
    let slot = TURN_COUNT.fetch_add(1, Relaxed) % TURNS.len();
    TURNS[slot].store(crate::now().as_micros() as u64, Relaxed);
}

/// Turns a second over the later half of a life of this length, which leaves the program's start out.
pub fn per_second(life: Duration) -> f64 {
    let now = crate::now();
    let stamps = TURNS.iter().map(|stamp| stamp.load(Relaxed)).filter(|&stamp| stamp > 0);
    let ages = stamps.map(|stamp| now.saturating_sub(Duration::from_micros(stamp)));
    let recent = ages.filter(|&age| age < life / 2);
    let (count, oldest) = recent.fold((0, Duration::ZERO), |(n, most), age| (n + 1, most.max(age)));
    let span = if count == TURNS.len() { oldest } else { life / 2 };
    count as f64 / span.as_secs_f64().max(1e-3)
}
