//! Money, and what a domain's machines and bytes cost. Whole numbers, so that all registrars add up alike.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use causeway_wire::{DomainId, NodeId};
use serde::{Deserialize, Serialize};

const PARTS_PER_UNIT: f64 = 1e15;
const MILLISECONDS_PER_HOUR: u128 = 3_600_000;
const BYTES_PER_GB: u128 = 1_000_000_000;

/// An amount in the cluster file's one currency. Its parts are so small that a millisecond of a node is many.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Money(u128);

impl Money {
    pub const ZERO: Self = Self(0);

    pub fn new(amount: f64) -> Self {
        Self((amount * PARTS_PER_UNIT).round() as u128)
    }

    pub fn amount(self) -> f64 {
        self.0 as f64 / PARTS_PER_UNIT
    }

    /// What `time` costs at this price an hour.
    pub fn over(self, time: Duration) -> Self {
        Self(self.0.saturating_mul(time.as_millis()) / MILLISECONDS_PER_HOUR)
    }

    /// What `bytes` cost at this price a GB.
    pub fn for_bytes(self, bytes: u64) -> Self {
        Self(self.0.saturating_mul(bytes.into()) / BYTES_PER_GB)
    }

    /// The price an hour at which `time` costs this much.
    pub(crate) fn hourly(self, time: Duration) -> Self {
        Self(self.0.saturating_mul(MILLISECONDS_PER_HOUR) / time.as_millis().max(1))
    }

    /// How long this lasts at a price an hour, unless that is nothing.
    pub fn lasts(self, per_hour: Self) -> Option<Duration> {
        let milliseconds = self.0.saturating_mul(MILLISECONDS_PER_HOUR).checked_div(per_hour.0)?;
        Some(Duration::from_millis(milliseconds.try_into().unwrap_or(u64::MAX)))
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl std::ops::Add for Money {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl std::iter::Sum for Money {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, |sum, amount| sum + amount)
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = if self.0 > 0 && self.amount() < 0.1 { 4 } else { 2 };
        write!(f, "{:.digits$}", self.amount())
    }
}

/// One domain's prices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tariff {
    /// The price an hour of each machine that the cluster file lists, by its name there.
    pub listed: BTreeMap<NodeId, Money>,
    /// That of any other node: the highest of the domain's prices.
    pub per_node_hour: Money,
    pub per_gb_sent: Money,
}

pub type Tariffs = BTreeMap<DomainId, Tariff>;

impl Tariff {
    pub fn of(&self, node: NodeId) -> Money {
        self.listed.get(&node).copied().unwrap_or(self.per_node_hour)
    }

    /// The price an hour of each machine that is rented, used or both.
    ///
    /// An agent's name may differ from its machine's by a suffix. So each used node that is not listed is
    /// taken for one of the rentals that seem unused, while there are any.
    pub(crate) fn machines(
        &self,
        rented: &BTreeSet<NodeId>,
        used: &BTreeSet<NodeId>,
    ) -> Vec<Money> {
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            used.difference(rented).partition(|node| self.listed.contains_key(node));
        let strangers = unlisted.into_iter().skip(rented.difference(used).count());
        rented.iter().chain(listed).chain(strangers).map(|&node| self.of(node)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_charged_once_under_either_of_its_names() {
        let ids = |names: &[&str]| {
            BTreeSet::from_iter(names.iter().map(|name| NodeId::new(DomainId(1), name)))
        };
        let listed = ids(&["a", "b", "c"]).into_iter().map(|id| (id, Money::new(1.0))).collect();
        let tariff = Tariff { listed, per_node_hour: Money::new(10.0), ..Tariff::default() };
        let price = |rented, used| {
            tariff.machines(&ids(rented), &ids(used)).into_iter().sum::<Money>().amount()
        };
        assert_eq!(price(&["a", "b"], &["a"]), 2.0);
        assert_eq!(price(&["a", "b"], &["a.cloud", "b.cloud"]), 2.0);
        assert_eq!(price(&["a"], &["c"]), 2.0);
        assert_eq!(price(&["a"], &["a", "unlisted"]), 11.0);
    }

    #[test]
    fn many_short_times_cost_what_their_sum_does() {
        let cent = Money::new(0.01);
        let hour: Money = (0..3_600_000).map(|_| cent.over(Duration::from_millis(1))).sum();
        assert!((hour.amount() - 0.01).abs() < 1e-8, "{hour:?}");
        assert_eq!(Money::new(3.0).lasts(Money::new(6.0)), Some(Duration::from_secs(1800)));
        assert_eq!(cent.lasts(Money::ZERO), None);
    }
}
