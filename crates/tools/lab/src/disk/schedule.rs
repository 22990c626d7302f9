//! Decides when a disk answers each request.

use std::time::Duration;

/// A disk takes writes this far ahead of its rate, as a real one's cache does. It then keeps its
/// rate although the threads that feed it wait for a processor.
const CACHE_TIME: Duration = Duration::from_millis(20);

/// Reads and writes share one rate. Each method gives the time of the answer.
pub struct Schedule {
    pub mb_per_s: f64,
    /// When the disk will have done all that it has taken.
    free_at: Duration,
}

impl Schedule {
    pub fn new(mb_per_s: f64) -> Self {
        Self { mb_per_s, free_at: Duration::ZERO }
    }

    pub fn read(&mut self, bytes: usize, now: Duration) -> Duration {
        let time = Duration::from_nanos((bytes as f64 * 1000.0 / self.mb_per_s).round() as u64);
        self.free_at = self.free_at.max(now) + time;
        self.free_at
    }

    pub fn write(&mut self, bytes: usize, now: Duration) -> Duration {
        self.read(bytes, now).saturating_sub(CACHE_TIME)
    }

    pub fn flush(&self) -> Duration {
        self.free_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_flush_comes_when_the_rate_says_though_the_writer_is_late_each_time() {
        let (mut schedule, mut now) = (Schedule::new(125.0), Duration::ZERO);
        for _ in 0..125 {
            now = now.max(schedule.write(1_000_000, now)) + 5 * MS;
        }
        assert_eq!((now, schedule.flush()), (985 * MS, 1000 * MS));
    }

    #[test]
    fn an_idle_disk_saves_no_time_up_and_a_read_waits_behind_writes() {
        let mut schedule = Schedule::new(100.0);
        assert!(schedule.write(1_000_000, 5000 * MS) <= 5000 * MS);
        assert_eq!(schedule.read(500_000, 5000 * MS), 5015 * MS);
    }
}
