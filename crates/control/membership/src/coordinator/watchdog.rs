//! Tells a snapshot that is stuck from one that is slow, by its progress. `journal/the-period.md` has the reasons.

use std::time::Duration;

use crate::timing::{BEAT, ObserverClock};

/// Watches one snapshot, from its start until its ranks run again.
#[derive(Clone, Copy, Debug)]
pub(super) struct Watchdog {
    /// How long the snapshot may go without progress.
    pub patience: Duration,
    began: Duration,
    last_progress: Duration,
    longest_wait: Duration,
}

impl Watchdog {
    pub fn new(patience: Duration, now: Duration) -> Self {
        Self { patience, began: now, last_progress: now, longest_wait: Duration::ZERO }
    }

    pub fn note_progress(&mut self, now: Duration) {
        (self.longest_wait, self.last_progress) = (self.longest_wait(now), now);
    }

    pub fn longest_wait(&self, now: Duration) -> Duration {
        self.longest_wait.max(now.saturating_sub(self.last_progress))
    }

    pub fn is_stuck(&self, clock: &ObserverClock) -> bool {
        clock.watched(self.last_progress) > self.patience
    }

    /// Nodes let their ranks go when `granted` has passed since the start, so that they need no registrar for it.
    /// This gives a longer time for the log, when that one is nearly over and the leader would wait on.
    pub fn extension(&self, granted: Duration, now: Duration) -> Option<Duration> {
        let (slack, verdict) = (self.patience / 2, self.last_progress + self.patience);
        let needed = verdict - self.began + 2 * BEAT;
        (needed > granted && now + slack >= self.began + granted).then_some(needed + slack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_is_dropped_by_the_leader_soon_after_its_last_progress_however_late_that_is() {
        let patience = Duration::from_secs(15);
        for last_progress in [1, 7, 20, 600] {
            let (mut granted, mut extensions) = (patience, 0);
            let (mut dog, mut clock) =
                (Watchdog::new(patience, Duration::ZERO), ObserverClock::new(Duration::ZERO));
            let dropped = (0..).find(|&second| {
                let now = Duration::from_secs(second);
                assert!(now < granted, "the nodes have let go");
                clock.observe(now);
                if second <= last_progress {
                    dog.note_progress(now);
                }
                if let Some(longer) = dog.extension(granted, now) {
                    (granted, extensions) = (longer, extensions + 1);
                }
                dog.is_stuck(&clock)
            });
            assert_eq!(dropped, Some(last_progress + 16));
            assert!(granted.as_secs() <= last_progress + 25);
            assert!(extensions <= 2 + last_progress / 14, "{extensions}");
        }
    }
}
