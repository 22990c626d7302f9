//! How often home's copy of a job may cross the link, whose bytes are billed.

use std::time::Duration;

/// Refreshes have the link for one part of the time in this many, so home's copy is one to five transfers old. See
/// `journal/homes-copy.md`.
pub(super) const TIME_PER_REFRESH: u32 = 4;
/// Those that replace a copy to which the files cannot go back may have this besides.
pub(super) const TIME_PER_REPAIR: u32 = 20;

/// Times the transfers of a job's images, and says when the next may begin.
#[derive(Debug)]
pub(super) struct HomeBudget {
    time_per_transfer: u32,
    crossing_since: Option<Duration>,
    next_refresh: Duration,
}

impl HomeBudget {
    pub fn new(time_per_transfer: u32) -> Self {
        Self { time_per_transfer, crossing_since: None, next_refresh: Duration::ZERO }
    }

    /// Notes whether images cross now. A move out counts as a refresh does, since it takes about as long.
    pub fn observe(&mut self, is_crossing: bool, now: Duration) {
        if is_crossing {
            self.crossing_since.get_or_insert(now);
        } else if let Some(began) = self.crossing_since.take() {
            // A refresh that gives way to a move crosses in several pieces.
            self.next_refresh =
                self.next_refresh.max(began) + now.saturating_sub(began) * self.time_per_transfer;
        }
    }

    pub fn allows(&self, now: Duration) -> bool {
        self.crossing_since.is_none() && now >= self.next_refresh
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refreshes_follow_a_move_out_and_take_a_quarter_of_the_time() {
        let (mut budget, mut begun) = (HomeBudget::new(TIME_PER_REFRESH), Vec::new());
        // The move takes 90 s, and each refresh 30.
        let mut crossing_until = 90;
        for second in 0..700 {
            let now = Duration::from_secs(second);
            budget.observe(second < crossing_until, now);
            if budget.allows(now) {
                begun.push(second);
                crossing_until = second + 30;
                budget.observe(true, now);
            }
        }
        assert_eq!(begun, [360, 480, 600]);
    }

    #[test]
    fn the_time_for_which_a_refresh_gives_way_does_not_count() {
        let mut budget = HomeBudget::new(TIME_PER_REFRESH);
        for (second, is_crossing) in [(0, true), (10, false), (15, true), (35, false)] {
            budget.observe(is_crossing, Duration::from_secs(second));
        }
        assert_eq!(budget.next_refresh, Duration::from_secs(120));
    }
}
