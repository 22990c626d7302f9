//! Compares a job's real speed after a `grow` with the forecast, and decides whether it should go back.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{GAIN_MIN, Observation};

/// Only so many ranks are read, whatever the size of the job.
const RANKS_READ_MAX: usize = 16;

/// Ranks that do this share of the work that was forecast are not held up by their placement.
const WORK_AS_FORECAST: f64 = 0.8;

/// How fast some of a job's ranks run, added up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    pub calls_per_second: f64,
    /// The cores that they keep at work, without those that spin.
    pub cores: f64,
}

impl Speed {
    /// The ranks that stand for a job. They are the same in each epoch of a fixed-size job.
    pub fn sample<T>(ranks: &[T]) -> impl Iterator<Item = &T> {
        ranks.iter().step_by(ranks.len().div_ceil(RANKS_READ_MAX).max(1))
    }

    pub fn of<'a>(sample: impl IntoIterator<Item = &'a Observation>) -> Self {
        sample.into_iter().map(Observation::speed).fold(Self::default(), |sum, one| Self {
            calls_per_second: sum.calls_per_second + one.calls_per_second,
            cores: sum.cores + one.cores,
        })
    }
}

/// What a `grow` promised.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// While the job was watched.
    pub before: Speed,
    pub gain: f64,
    pub stall: Duration,
    pub burst: Duration,
}

impl Expectation {
    /// A program that makes no calls has only its work to show.
    pub fn real_gain(&self, now: Speed) -> f64 {
        match self.before.calls_per_second {
            0.0 => self.work_gain(now),
            before => now.calls_per_second / before,
        }
    }

    fn work_gain(&self, now: Speed) -> f64 {
        now.cores / self.before.cores.max(1e-3)
    }

    /// `whole` is the speed over the time `elapsed` since the move, and `lately` over its later half.
    pub fn is_worth_undoing(&self, elapsed: Duration, whole: Speed, lately: Speed) -> bool {
        let gain = self.real_gain(whole).max(self.real_gain(lately));
        let is_slower = gain < 1.0 / GAIN_MIN;
        // Fewer calls for as much work mean that the program has entered another phase.
        let is_held_up = self.work_gain(lately) < self.gain * WORK_AS_FORECAST;
        // The way home is only brought forward, but it is counted in full, since the estimate is rough.
        let loss = self.burst.saturating_sub(elapsed).as_secs_f64() * (1.0 - gain);
        is_slower && is_held_up && loss > self.stall.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn speed(calls_per_second: f64, cores: f64) -> Speed {
        Speed { calls_per_second, cores }
    }

    fn expectation() -> Expectation {
        Expectation { before: speed(100.0, 2.0), gain: 4.0, stall: MINUTE, burst: 60 * MINUTE }
    }

    #[test]
    fn only_a_job_that_stays_slower_goes_back() {
        let undoes = |whole, lately| expectation().is_worth_undoing(MINUTE, whole, lately);
        assert!(undoes(speed(50.0, 1.0), speed(50.0, 1.0)));
        assert!(!undoes(speed(120.0, 2.4), speed(120.0, 2.4)), "it only missed the forecast");
        assert!(!undoes(speed(60.0, 1.2), speed(110.0, 2.2)), "it has recovered");
        assert!(!undoes(speed(200.0, 4.0), speed(10.0, 0.2)), "it had one bad spell");
    }

    #[test]
    fn a_phase_with_fewer_calls_is_not_taken_for_a_slow_one() {
        assert!(!expectation().is_worth_undoing(MINUTE, speed(5.0, 7.5), speed(5.0, 7.5)));
    }

    #[test]
    fn near_the_end_of_the_burst_the_stall_costs_more_than_it_saves() {
        let slow = speed(80.0, 1.6);
        let undoes = |minutes| expectation().is_worth_undoing(minutes * MINUTE, slow, slow);
        assert_eq!([undoes(54), undoes(56)], [true, false]);
    }

    #[test]
    fn a_program_with_no_calls_is_judged_by_its_work() {
        let silent = Expectation { before: speed(0.0, 2.0), ..expectation() };
        assert_eq!(silent.real_gain(speed(0.0, 7.0)), 3.5);
    }
}
