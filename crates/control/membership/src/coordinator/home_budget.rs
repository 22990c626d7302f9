//! How often home's copy of a job may cross the link, whose bytes are billed.

use std::time::Duration;

/// Home's copy has the link for one part of the time in this many, which is 5%.
const TIME_PER_TRANSFER: u32 = 20;

/// Times the transfers of a job's images, and says when the next may begin.
#[derive(Debug, Default)]
pub(super) struct HomeBudget {
    crossing_since: Option<Duration>,
    next_refresh: Duration,
}

impl HomeBudget {
    /// Notes whether images cross now. A move out counts as a refresh does, since it takes about as long.
    pub fn observe(&mut self, is_crossing: bool, now: Duration) {
        if is_crossing {
            self.crossing_since.get_or_insert(now);
        } else if let Some(began) = self.crossing_since.take() {
            let due = began + now.saturating_sub(began) * TIME_PER_TRANSFER;
            self.next_refresh = self.next_refresh.max(due);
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
    fn refreshes_follow_a_move_out_and_take_a_twentieth_of_the_time() {
        let (mut budget, mut begun) = (HomeBudget::default(), Vec::new());
        // The move takes 90 s, and each refresh 30.
        let mut crossing_until = 90;
        for second in 0..3500 {
            let now = Duration::from_secs(second);
            budget.observe(second < crossing_until, now);
            if budget.allows(now) {
                begun.push(second);
                crossing_until = second + 30;
                budget.observe(true, now);
            }
        }
        assert_eq!(begun, [1800, 2400, 3000]);
    }
}
