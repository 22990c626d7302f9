//! How fast a host's own port and disk are.

use std::ops::RangeInclusive;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

const PORT_MBIT: RangeInclusive<f64> = 0.1..=100_000.0;
const DISK_MB_PER_S: RangeInclusive<f64> = 0.1..=100_000.0;

#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct Rates {
    /// The rate of a host's port in each direction, in Mbit/s; 0 is no limit [at first: 0]
    #[arg(long, value_name = "MBIT")]
    pub port_mbit: Option<f64>,
    /// The rate of a daemon's disk, in MB/s. With this, `up` gives each a disk of its own, in memory
    #[arg(long, value_name = "MB")]
    pub disk_mb_per_s: Option<f64>,
}

impl Rates {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        for (name, value, range) in [
            ("--port-mbit", self.port_mbit.filter(|&mbit| mbit != 0.0), PORT_MBIT),
            ("--disk-mb-per-s", self.disk_mb_per_s, DISK_MB_PER_S),
        ] {
            let (least, most) = (range.start(), range.end());
            ensure!(
                value.is_none_or(|value| range.contains(&value)),
                "{name} must be from {least} to {most}"
            );
        }
        Ok(())
    }
}
