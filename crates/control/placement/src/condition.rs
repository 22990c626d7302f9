//! How much of a node a job would really get: its cores' speed, less what other jobs take.

use std::collections::BTreeMap;

use causeway_wire::NodeId;
use serde::{Deserialize, Serialize};

/// Kinds of processor that measure this close count as equal, since the measurement is a short one.
const SAME_SPEED: f64 = 1.1;

/// A node's answer to `NodeQuestion::Condition`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeReading {
    /// The processor's model name.
    pub model: String,
    /// Runs of a fixed computation in a second of processor time.
    pub runs_per_second: f64,
    /// How many threads of other jobs are running or ready to run, on average.
    pub foreign_threads: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Condition {
    /// One core's speed, as a multiple of the typical node's.
    pub speed: f64,
    pub foreign_threads: f64,
}

impl Default for Condition {
    fn default() -> Self {
        Self { speed: 1.0, foreign_threads: 0.0 }
    }
}

impl Condition {
    /// Nodes of one model get their median speed, because one node's reading varies with whatever ran
    /// beside it by more than such nodes differ.
    pub(crate) fn of(
        readings: &BTreeMap<NodeId, NodeReading>,
    ) -> impl Iterator<Item = (NodeId, Self)> {
        let mut by_model: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
        for reading in readings.values().filter(|reading| reading.runs_per_second.is_normal()) {
            by_model.entry(&reading.model).or_default().push(reading.runs_per_second.abs().recip());
        }
        let run_seconds =
            BTreeMap::from_iter(by_model.into_iter().map(|(model, times)| (model, median(times))));
        let known = readings.values().filter_map(|reading| run_seconds.get(&*reading.model));
        let typical = median(known.copied());
        readings.iter().map(move |(&node, reading)| {
            let speed = run_seconds.get(&*reading.model).map(|seconds| typical / seconds);
            let speed = speed.filter(|speed| speed.max(speed.recip()) > SAME_SPEED);
            let foreign_threads = reading.foreign_threads.max(0.0);
            (node, Self { speed: speed.unwrap_or(1.0), foreign_threads })
        })
    }

    /// How much longer work takes for other jobs' threads. The kernel gives all threads equal shares.
    pub(crate) fn stretch(&self, cores: u32, own_threads: u32) -> f64 {
        let all = f64::from(own_threads) + self.foreign_threads;
        (all / f64::from(cores.max(own_threads).max(1))).max(1.0)
    }
}

/// Of nodes' times, or their ratios. It is the lower one of an even number, so that one slow node of two stands
/// out, and 1 if there are none.
pub fn median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(1.0)
}
