//! A time that was read from a job's progress, which is as coarse as the job's steps.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// Noise can make it negative.
    mean_ms: i64,
    standard_error_ms: u64,
}

impl Estimate {
    pub fn new(seconds: f64, standard_error: f64) -> Self {
        Self { mean_ms: (seconds * 1e3) as i64, standard_error_ms: (standard_error * 1e3) as u64 }
    }

    pub fn seconds(self) -> f64 {
        self.mean_ms as f64 / 1e3
    }

    pub fn standard_error(self) -> f64 {
        self.standard_error_ms as f64 / 1e3
    }

    pub(crate) fn plus(self, seconds: f64) -> Self {
        Self::new(self.seconds() + seconds, self.standard_error())
    }

    /// The mean of this and a `guess` that may be off by `doubt`, each weighted by its precision. A difference that
    /// noise cannot explain adds to that doubt.
    pub(crate) fn weigh(self, guess: f64, doubt: f64) -> f64 {
        let (difference, variance) = (self.seconds() - guess, self.standard_error().powi(2));
        let doubt = doubt.powi(2) + (difference.powi(2) - 4.0 * variance).max(0.0);
        let weight = if variance > 0.0 { doubt / (doubt + variance) } else { 1.0 };
        (guess + weight * difference).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_measure_replaces_a_guess_as_far_as_it_stands_out_from_its_noise() {
        let weighed = |seconds, error| Estimate::new(seconds, error).weigh(2.0, 2.0).round();
        assert_eq!([0.0, 0.5, 10.0].map(|error| weighed(10.0, error)), [10.0, 10.0, 2.0]);
        assert_eq!(weighed(200.0, 10.0), 199.0);
        assert_eq!(weighed(-3.0, 0.1), 0.0);
    }
}
