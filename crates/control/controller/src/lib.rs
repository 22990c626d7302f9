//! What is done with a standing offer, with no I/O and no clock.
//!
//! The leading registrar holds the spares, and gives them a lost node's ranks. The job's console asks
//! [`Widening`] when to use idle nodes, [`Stragglers`] which nodes to leave, [`Balancing`] which to relieve, and
//! [`Homing`] when to leave the clouds. A command with the operator's credentials asks [`Supply`] which to start and
//! stop. All that must outlive them is in the registrars' log.

mod balancing;
mod homing;
mod stragglers;
mod supply;
mod widening;

use std::time::Duration;

pub use balancing::{BALANCE_GAIN_MIN, BalanceTargets, Balancing, RankLoad, Rebalance};
use causeway_membership::OfferView;
pub use homing::{Homing, HomingTask, forsaken};
pub use stragglers::{Lag, RankTimes, Stragglers};
pub use supply::{Machine, Orders, Supply};
pub use widening::{Openings, Widening};

/// A burst that has outlasted its `--for` is taken to last this much longer.
const HORIZON_MIN: Duration = Duration::from_secs(600);

/// The time in which a move must repay its stall.
pub fn horizon(view: &OfferView) -> Duration {
    Some(view.offer.until.since(view.now)).filter(|left| !left.is_zero()).unwrap_or(HORIZON_MIN)
}
