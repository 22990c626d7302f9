//! The time, as the protocol takes it.

use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior};

/// A monotonic clock that ticks. No two hosts' clocks are ever compared.
pub struct Clock {
    start: Instant,
    ticks: Interval,
}

impl Clock {
    pub fn new(period: Duration) -> Self {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { start: Instant::now(), ticks }
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    /// Brings the next tick forward to now.
    pub fn hasten(&mut self) {
        self.ticks.reset_immediately();
    }

    /// Waits for the next tick, and gives its time. Safe to cancel.
    pub async fn tick(&mut self) -> Duration {
        self.ticks.tick().await;
        self.now()
    }
}
