//! How often home's copy of a job may cross the link, whose bytes are billed, and which the job's messages need.

use std::time::Duration;

use crate::Estimate;
use crate::pace::BACKUP_CYCLE_PER_COST;

/// Refreshes have the link for one part of the time in this many, so home's copy is one to five transfers old. See
/// `journal/homes-copy.md`.
pub(super) const TIME_PER_REFRESH: f64 = 4.0;
/// Those that replace a copy to which the files cannot go back may have this besides.
pub(super) const TIME_PER_REPAIR: f64 = 20.0;
/// The loss of a cloud undoes all that came after home's copy, so no cost puts a refresh off for longer.
const COSTLY_REST_MAX: Duration = Duration::from_secs(30 * 60);

/// The time for each of a refresh's seconds, if the job loses `cost` in each. Noise counts for nothing.
pub(super) fn time_per_costly_refresh(cost: Estimate) -> f64 {
    let affordable = TIME_PER_REFRESH / BACKUP_CYCLE_PER_COST;
    cost.weigh(0.0, affordable).clamp(affordable, 1.0) * BACKUP_CYCLE_PER_COST
}

/// Times the transfers of a job's images, and says when the next may begin.
#[derive(Debug)]
pub(super) struct HomeBudget {
    /// A change holds for the transfers that have yet to be paid off too, since their cost is known only afterwards.
    pub time_per_transfer: f64,
    crossing_since: Option<Duration>,
    /// The next transfer waits no longer than this after the last has ended.
    rest_max: Duration,
    last_ended: Duration,
    /// When the first of those that are owed began, and how long they took.
    owed_since: Duration,
    owed: Duration,
}

impl HomeBudget {
    pub fn new(time_per_transfer: f64) -> Self {
        let (last_ended, owed_since, owed) = Default::default();
        let rest_max = Duration::MAX;
        Self { time_per_transfer, crossing_since: None, rest_max, last_ended, owed_since, owed }
    }

    /// The budget of the job's own time. A cut can stretch a refresh by hours, which must not count forty times.
    pub fn of_cost() -> Self {
        Self { rest_max: COSTLY_REST_MAX, ..Self::new(TIME_PER_REFRESH) }
    }

    /// Notes whether images cross now. A move out counts as a refresh does, since it takes about as long.
    pub fn observe(&mut self, is_crossing: bool, now: Duration) {
        if is_crossing {
            self.crossing_since.get_or_insert(now);
        } else if let Some(began) = self.crossing_since.take() {
            // A refresh that gives way to a move crosses in several pieces.
            if began >= self.next_refresh() {
                (self.owed_since, self.owed) = (began, Duration::ZERO);
            }
            self.owed += now.saturating_sub(began);
            self.last_ended = now;
        }
    }

    fn next_refresh(&self) -> Duration {
        let paid_off = self.owed_since + self.owed.mul_f64(self.time_per_transfer);
        paid_off.min(self.last_ended.saturating_add(self.rest_max))
    }

    pub fn allows(&self, now: Duration) -> bool {
        self.crossing_since.is_none() && now >= self.next_refresh()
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
        assert_eq!(budget.next_refresh(), Duration::from_secs(120));
    }

    #[test]
    fn a_costly_refresh_that_a_cut_has_stretched_puts_the_next_off_by_half_an_hour() {
        let (mut budget, hour) = (HomeBudget::of_cost(), Duration::from_secs(3600));
        budget.time_per_transfer = time_per_costly_refresh(Estimate::new(1.0, 0.0));
        budget.observe(true, Duration::ZERO);
        budget.observe(false, hour);
        assert_eq!(budget.next_refresh(), hour + hour / 2);
    }

    #[test]
    fn only_a_refresh_that_surely_slows_the_job_puts_the_next_off() {
        let mut budget = HomeBudget::new(TIME_PER_REFRESH);
        budget.observe(true, Duration::ZERO);
        budget.observe(false, Duration::from_secs(30));
        let costs = [(0.5, 0.0), (7.0, 0.0), (0.08, 0.0), (-0.3, 0.01), (0.5, 0.3)];
        let next = costs.map(|(mean, error)| {
            budget.time_per_transfer = time_per_costly_refresh(Estimate::new(mean, error));
            budget.next_refresh().as_secs()
        });
        assert_eq!(next, [600, 1200, 120, 120, 120]);
    }
}
