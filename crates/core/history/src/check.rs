//! Judges a history against the promises.
//!
//! A verdict of *broken* is a proof: no correct run could have left these records. Where a record may
//! be missing, because its writer was killed or an outcome was unknown, the history gets the benefit
//! of the doubt, and the report counts how often.

mod collectives;
mod cuts;
mod epochs;
mod messages;
#[cfg(test)]
mod tests;

use std::fmt;

use serde::Serialize;

pub use self::cuts::{Cut, Network};
use crate::History;

/// The violations of each promise that a report spells out.
const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Promises 1 and 4: a history cannot tell whether a relay was to blame.
    ExactlyOnceInOrder,
    SameEpochs,
    DeliveredOrReturned,
    NoSuccessAcrossACut,
    SameBits,
    NoFalseSuccess,
}

impl Promise {
    pub const ALL: [Self; 6] = [
        Self::ExactlyOnceInOrder,
        Self::SameEpochs,
        Self::DeliveredOrReturned,
        Self::NoSuccessAcrossACut,
        Self::SameBits,
        Self::NoFalseSuccess,
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::ExactlyOnceInOrder => "1, 4  exactly once and in order",
            Self::SameEpochs => "2     the same epochs everywhere",
            Self::DeliveredOrReturned => "3     delivered or returned",
            Self::NoSuccessAcrossACut => "5     no success across a cut",
            Self::SameBits => "6     the same bits",
            Self::NoFalseSuccess => "7     no false success",
        })
    }
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    pub violations: u64,
    pub examples: Vec<String>,
}

/// How much evidence there was.
#[derive(Debug, Default, Serialize)]
pub struct Counts {
    pub members: u64,
    pub members_cut_short: u64,
    pub epochs: u64,
    pub resizes: u64,
    pub sent: u64,
    pub received: u64,
    pub returned: u64,
    pub unknown: u64,
    pub sent_across_a_cut: u64,
    pub resizes_during_a_cut: u64,
    pub collective_calls: u64,
    /// Reductions whose inputs had been reduced before, here or in the reference.
    pub reductions_repeated: u64,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub verdicts: [Verdict; 6],
    pub counts: Counts,
}

impl Report {
    pub fn kept(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.violations == 0)
    }

    fn broken(&mut self, promise: Promise, how: fmt::Arguments) {
        let verdict = &mut self.verdicts[promise as usize];
        verdict.violations += 1;
        if verdict.examples.len() < EXAMPLES_MAX {
            verdict.examples.push(how.to_string());
        }
    }
}

/// `reference` is another run of the same job, whose reductions must give the same bits.
pub fn check(history: &History, network: &Network, reference: Option<&History>) -> Report {
    let verdicts =
        Promise::ALL.map(|promise| Verdict { promise, violations: 0, examples: Vec::new() });
    let mut report = Report { verdicts, counts: Counts::default() };
    messages::check(history, &mut report);
    epochs::check(history, &mut report);
    collectives::check(history, reference, &mut report);
    cuts::check(history, network, &mut report);
    report
}
