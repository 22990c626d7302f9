//! What a link does to packets, and the options that change it.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// [`Adjustment`] says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Conditions {
    pub rtt_ms: f64,
    pub loss_percent: f64,
    pub mbit: f64,
    pub flow_mbit: f64,
    pub queue_ms: f64,
    pub jitter_ms: f64,
    pub reorder_percent: f64,
    pub reorder_ms: f64,
    pub bursts_per_s: f64,
    pub burst_ms: f64,
    pub drop_above_bytes: f64,
    pub police_per_s: f64,
    pub police_packets: f64,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            rtt_ms: 60.0,
            loss_percent: 0.0,
            mbit: 10_000.0,
            flow_mbit: 0.0,
            queue_ms: 20.0,
            jitter_ms: 0.0,
            reorder_percent: 0.0,
            reorder_ms: 2.0,
            bursts_per_s: 0.0,
            burst_ms: 10.0,
            drop_above_bytes: 0.0,
            police_per_s: 0.0,
            police_packets: 100.0,
        }
    }
}

/// A change to some of a link's conditions.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Adjustment {
    /// The round trip between domains; each direction takes half [at first: 60]
    #[arg(long, value_name = "MS")]
    pub rtt_ms: Option<f64>,
    /// Packets lost in each direction [at first: 0]
    #[arg(long, value_name = "PERCENT")]
    pub loss_percent: Option<f64>,
    /// The rate of each direction between two domains, in Mbit/s [at first: 10000]
    #[arg(long)]
    pub mbit: Option<f64>,
    /// Drop what one pair of ports sends beyond this rate, as clouds do; 0 is no limit [at first: 0]
    #[arg(long, value_name = "MBIT")]
    pub flow_mbit: Option<f64>,
    /// The longest wait for a busy link, after which packets are dropped [at first: 20]
    #[arg(long, value_name = "MS")]
    pub queue_ms: Option<f64>,
    /// Delay packets by up to this much more, and keep their order [at first: 0]
    #[arg(long, value_name = "MS")]
    pub jitter_ms: Option<f64>,
    /// Packets that are held back, so that others pass them [at first: 0]
    #[arg(long, value_name = "PERCENT")]
    pub reorder_percent: Option<f64>,
    /// How long those are held [at first: 2]
    #[arg(long, value_name = "MS")]
    pub reorder_ms: Option<f64>,
    /// How often a burst of loss begins, on average. It takes every packet [at first: 0]
    #[arg(long, value_name = "N")]
    pub bursts_per_s: Option<f64>,
    /// How long a burst lasts [at first: 10]
    #[arg(long, value_name = "MS")]
    pub burst_ms: Option<f64>,
    /// Drop larger IP packets, and tell nobody; 0 is no limit [at first: 0]
    #[arg(long, value_name = "BYTES")]
    pub drop_above_bytes: Option<f64>,
    /// Drop what one host sends beyond this many packets a second; 0 is no limit [at first: 0]
    #[arg(long, value_name = "N")]
    pub police_per_s: Option<f64>,
    /// How many packets a host may then send at once [at first: 100]
    #[arg(long, value_name = "N")]
    pub police_packets: Option<f64>,
}

impl Conditions {
    pub fn adjusted(mut self, change: &Adjustment) -> anyhow::Result<Self> {
        for (name, field, value, least, most) in [
            ("--rtt-ms", &mut self.rtt_ms, change.rtt_ms, 0.0, 2000.0),
            ("--loss-percent", &mut self.loss_percent, change.loss_percent, 0.0, 100.0),
            ("--mbit", &mut self.mbit, change.mbit, 0.01, 100_000.0),
            ("--queue-ms", &mut self.queue_ms, change.queue_ms, 0.0, 2000.0),
            ("--jitter-ms", &mut self.jitter_ms, change.jitter_ms, 0.0, 2000.0),
            ("--reorder-percent", &mut self.reorder_percent, change.reorder_percent, 0.0, 100.0),
            ("--reorder-ms", &mut self.reorder_ms, change.reorder_ms, 0.0, 2000.0),
            ("--burst-ms", &mut self.burst_ms, change.burst_ms, 0.0, 60_000.0),
            ("--police-packets", &mut self.police_packets, change.police_packets, 1.0, 1e6),
        ] {
            *field = value.unwrap_or(*field);
            ensure!((least..=most).contains(field), "{name} must be from {least} to {most}");
        }
        for (name, field, value, least, most) in [
            ("--flow-mbit", &mut self.flow_mbit, change.flow_mbit, 0.01, 100_000.0),
            ("--bursts-per-s", &mut self.bursts_per_s, change.bursts_per_s, 0.001, 1000.0),
            ("--drop-above-bytes", &mut self.drop_above_bytes, change.drop_above_bytes, 68.0, 9e3),
            ("--police-per-s", &mut self.police_per_s, change.police_per_s, 1.0, 1e8),
        ] {
            *field = value.unwrap_or(*field);
            ensure!(
                *field == 0.0 || (least..=most).contains(field),
                "{name} must be from {least} to {most}, or 0 for none"
            );
        }
        Ok(self)
    }

    /// How many threads read a line that starts like this. One has enough to do at 10 Gbit/s, and flows
    /// fall unevenly on more.
    pub(crate) fn readers(&self) -> usize {
        if self.mbit <= 10_000.0 { 1 } else { ((self.mbit / 5000.0).ceil() as usize).min(8) }
    }
}
