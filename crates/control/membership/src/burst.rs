//! A burst: the time in which a job has nodes, rentals or an offer outside home. This is what it has cost,
//! the bounds that the operator has set, and the rule for when the job must start for home to keep them.
//!
//! It is part of the job's [`Offer`](crate::Offer), so it outlives consoles, suppliers and leaders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{DomainId, NodeId};
use serde::{Deserialize, Serialize};

use crate::job::span;
use crate::planted::{Bug, planted};
use crate::{Money, Tariffs, WallTime};

/// The way home is a snapshot that may be in progress, the move, and a snapshot that frees the last holders.
const STALLS_ON_THE_WAY: u32 = 3;
/// From the recall to the move's request, and from the release to the stop command.
const HANDOVERS: Duration = Duration::from_secs(5);
/// A stop is confirmed only once the machine's agent has been missed.
const STOP_TIME_MIN: Duration = Duration::from_secs(5);
/// A fiftieth of the burst, up to this, is kept for a fault on the way.
const SLACK_MAX: Duration = Duration::from_secs(300);
const SLACK_DIVISOR: u32 = 50;
/// The console logs the bytes that have crossed at least this often.
const BYTES_LAG: Duration = Duration::from_secs(30);

/// What the operator allows a burst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The job is home, and its machines are stopped, by then.
    pub until: Option<WallTime>,
    /// The same, before the burst has cost this much.
    pub budget: Option<Money>,
    /// A cloud that has been cut off for this long is given up.
    pub abandon_after: Option<Duration>,
}

/// Sets, lifts or leaves each of the [`Bounds`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BoundsChange {
    pub until: Option<Option<WallTime>>,
    pub budget: Option<Option<Money>>,
    pub abandon_after: Option<Option<Duration>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    Until,
    Budget,
}

/// The forecast for the move that takes all ranks home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WayHome {
    pub stall: Duration,
    pub wide_area_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BurstEvent {
    /// Replaces the prices of these domains from now on.
    Price(Tariffs),
    Bind(BoundsChange),
    Forecast(WayHome),
    /// Machines took this long to come. Nothing else tells how long they will take to go.
    Booted(Duration),
    /// From the leader alone: the offer outside home ends, and the job is to come home.
    Recall(Bound),
    /// From the leader alone: the operator is told that the burst has passed this bound.
    Overrun(Bound),
}

/// A job's present burst, or else its last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    pub began: Option<WallTime>,
    pub ended: Option<WallTime>,
    pub bounds: Bounds,
    /// Since when the job is to come home, and for which bound.
    pub recall: Option<(WallTime, Bound)>,
    has_told_overrun: bool,
    pub way_home: WayHome,
    node_cost: Money,
    byte_cost: Money,
    pub tariffs: Tariffs,
    boot_time: Duration,
    /// How many machines are paid for in each domain, and their price an hour.
    running: BTreeMap<DomainId, (u32, Money)>,
    /// The machines' time and its cost, over all of the job's bursts.
    charged: BTreeMap<DomainId, (Duration, Money)>,
}

impl Bounds {
    pub fn changed(self, change: BoundsChange) -> Self {
        Self {
            until: change.until.unwrap_or(self.until),
            budget: change.budget.unwrap_or(self.budget),
            abandon_after: change.abandon_after.unwrap_or(self.abandon_after),
        }
    }

    pub fn has_end(&self) -> bool {
        self.until.is_some() || self.budget.is_some()
    }
}

impl Bound {
    pub fn option(self) -> &'static str {
        match self {
            Self::Until => "--until",
            Self::Budget => "--budget",
        }
    }
}

impl Burst {
    pub fn is_under_way(&self) -> bool {
        self.began.is_some() && self.ended.is_none()
    }

    pub fn cost(&self) -> Money {
        self.node_cost + self.byte_cost
    }

    /// Of the machines that are paid for now.
    pub fn cost_per_hour(&self) -> Money {
        self.running.values().map(|&(_, price)| price).sum()
    }

    /// What the job has paid for a node-hour in a domain whose pools differ.
    pub fn mean_price(&self, domain: DomainId) -> Option<Money> {
        let charged = self.charged.get(&domain).filter(|(time, _)| !time.is_zero());
        charged.map(|&(time, cost)| cost.hourly(time))
    }

    /// The time from a recall at `now` until the last machine is stopped.
    pub fn lead(&self, now: WallTime) -> Duration {
        if planted(Bug::RecallAtTheEnd) {
            return Duration::ZERO;
        }
        let slack = (self.age(now) / SLACK_DIVISOR).min(SLACK_MAX);
        let moving = self.way_home.stall.saturating_mul(STALLS_ON_THE_WAY);
        moving.saturating_add(HANDOVERS + slack).saturating_add(self.boot_time.max(STOP_TIME_MIN))
    }

    fn age(&self, now: WallTime) -> Duration {
        self.began.map_or(Duration::ZERO, |began| now.since(began))
    }

    /// How long the job may stay before its recall, with machines that cost `per_hour`, and which bound sets that.
    pub fn time_left(&self, per_hour: Money, now: WallTime) -> Option<(Duration, Bound)> {
        let by_time = self.bounds.until.map(|until| (until.since(now), Bound::Until));
        let by_money = self.bounds.budget.and_then(|budget| {
            let bytes_per_hour = self.byte_cost.hourly(self.age(now).max(BYTES_LAG));
            let dearest = self.tariffs.values().map(|tariff| tariff.per_gb_sent).max();
            let images = dearest.unwrap_or_default().for_bytes(self.way_home.wide_area_bytes);
            let owed = self.cost() + bytes_per_hour.over(BYTES_LAG) + images;
            let lasts = budget.saturating_sub(owed).lasts(per_hour + bytes_per_hour);
            Some((lasts.or((owed >= budget).then_some(Duration::ZERO))?, Bound::Budget))
        });
        let (left, bound) = by_time.into_iter().chain(by_money).min_by_key(|&(left, _)| left)?;
        Some((left.saturating_sub(self.lead(now)), bound))
    }

    /// The bound that the burst has passed, whether or not it has ended since.
    pub fn overrun(&self, now: WallTime) -> Option<Bound> {
        let is_late = self.bounds.until.is_some_and(|until| self.ended.unwrap_or(now) > until);
        let is_dear = self.bounds.budget.is_some_and(|budget| self.cost() > budget);
        is_dear.then_some(Bound::Budget).or(is_late.then_some(Bound::Until))
    }

    /// The cost must be counted until `now`, here and in [`Self::due_overrun`].
    pub(crate) fn due_recall(&self, now: WallTime) -> Option<BurstEvent> {
        let (left, bound) = self.time_left(self.cost_per_hour(), now)?;
        let is_due = self.is_under_way() && self.recall.is_none() && left.is_zero();
        is_due.then_some(BurstEvent::Recall(bound))
    }

    /// An overrun needs no recall before it: machines can outlast their job, and bytes are logged after a burst's end.
    pub(crate) fn due_overrun(&self, now: WallTime) -> Option<BurstEvent> {
        self.overrun(now).filter(|_| !self.has_told_overrun).map(BurstEvent::Overrun)
    }

    /// Gives what the operator is to be told.
    pub(crate) fn apply(&mut self, event: &BurstEvent, now: WallTime) -> Option<String> {
        match *event {
            BurstEvent::Price(ref tariffs) => self.tariffs.extend(tariffs.clone()),
            BurstEvent::Booted(time) => self.boot_time = self.boot_time.max(time),
            // The bounds may have been changed since the leader looked.
            BurstEvent::Overrun(_) if self.due_overrun(now).as_ref() != Some(event) => {}
            BurstEvent::Overrun(bound) => {
                self.has_told_overrun = true;
                let cause = match self.is_under_way() {
                    true => "since the job is not home or its machines are not stopped",
                    false => "and has ended",
                };
                let option = bound.option();
                return Some(format!("OVERRUN: the burst has passed its {option}, {cause}"));
            }
            _ if !self.is_under_way() => {}
            BurstEvent::Forecast(way_home) => self.way_home = way_home,
            BurstEvent::Bind(change) => {
                let before = self.bounds;
                self.bounds = before.changed(change);
                if (before.until, before.budget) != (self.bounds.until, self.bounds.budget) {
                    (self.recall, self.has_told_overrun) = (None, false);
                }
            }
            BurstEvent::Recall(_) if self.due_recall(now).as_ref() != Some(event) => {}
            BurstEvent::Recall(bound) => {
                self.recall = Some((now, bound));
                let (option, cost) = (bound.option(), self.cost());
                let cost = if self.tariffs.is_empty() {
                    String::new()
                } else {
                    format!("; it has cost {cost}")
                };
                return Some(format!(
                    "the burst ends, to keep to its {option}, and the job goes home{cost}"
                ));
            }
        }
        None
    }

    /// A `grow` has made an offer again, so the job is recalled anew if its bounds still call for that.
    pub(crate) fn renew(&mut self, change: BoundsChange) {
        (self.bounds, self.recall) = (self.bounds.changed(change), None);
        self.has_told_overrun = false;
    }

    /// Takes in what the job has outside home from `now` on.
    pub(crate) fn observe(
        &mut self,
        rented: &BTreeSet<NodeId>,
        used: &BTreeSet<NodeId>,
        has_offer: bool,
        now: WallTime,
    ) {
        let mut domains = BTreeSet::from_iter(rented.iter().chain(used).map(|node| node.domain()));
        domains.remove(&DomainId::HOME);
        match (self.is_under_way(), has_offer || !domains.is_empty()) {
            (true, false) => self.ended = Some(now),
            (false, true) => *self = std::mem::take(self).successor(now),
            _ => {}
        }
        let running = domains.into_iter().filter_map(|domain| {
            let there = |nodes: &BTreeSet<NodeId>| nodes.range(span(domain)).copied().collect();
            let prices = self.tariffs.get(&domain)?.machines(&there(rented), &there(used));
            Some((domain, (prices.len() as u32, prices.into_iter().sum())))
        });
        self.running = running.collect();
    }

    /// The burst that begins at `now`, with no cost and no bounds.
    pub fn successor(self, now: WallTime) -> Self {
        let Self { tariffs, boot_time, charged, .. } = self;
        Self { began: Some(now), tariffs, boot_time, charged, ..Self::default() }
    }

    pub(crate) fn charge_time(&mut self, elapsed: Duration) {
        for (&domain, &(count, price)) in self.running.iter().filter(|_| !elapsed.is_zero()) {
            let (time, cost) = self.charged.entry(domain).or_default();
            *time += elapsed * count;
            *cost = *cost + price.over(elapsed);
            self.node_cost = self.node_cost + price.over(elapsed);
        }
    }

    /// The last bytes of a burst are logged just after its end.
    pub(crate) fn charge_bytes(&mut self, domain: DomainId, bytes: u64) {
        let price = self.tariffs.get(&domain).map_or(Money::ZERO, |tariff| tariff.per_gb_sent);
        self.byte_cost = self.byte_cost + price.for_bytes(bytes);
    }

    /// The registrars remember hundreds of ended jobs, and have no room for each one's list of machines.
    pub(crate) fn forget_machines(&mut self) {
        self.tariffs.values_mut().for_each(|tariff| tariff.listed.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tariff;

    const EAST: DomainId = DomainId(1);

    fn at(seconds: u64) -> WallTime {
        WallTime(1000 * seconds)
    }

    /// Two machines that cost 1 a second together, and bytes at 1 a GB.
    fn burst(change: BoundsChange) -> Burst {
        let (per_node_hour, per_gb_sent) = (Money::new(1800.0), Money::new(1.0));
        let tariff = Tariff { per_node_hour, per_gb_sent, ..Tariff::default() };
        let mut burst = Burst::default();
        burst.apply(&BurstEvent::Price([(EAST, tariff)].into()), at(0));
        let rented = ["a", "b"].map(|name| NodeId::new(EAST, name)).into();
        burst.observe(&rented, &BTreeSet::new(), true, at(0));
        burst.renew(change);
        burst
    }

    fn until(seconds: u64) -> BoundsChange {
        BoundsChange { until: Some(Some(at(seconds))), ..BoundsChange::default() }
    }

    fn budget(amount: f64) -> BoundsChange {
        BoundsChange { budget: Some(Some(Money::new(amount))), ..BoundsChange::default() }
    }

    /// Runs from `from` until the leader logs something, and gives that and its second.
    fn run(burst: &mut Burst, from: u64, bytes_per_second: u64) -> (BurstEvent, u64) {
        let step = |second| {
            burst.charge_time(Duration::from_secs(1));
            burst.charge_bytes(EAST, bytes_per_second);
            let event = burst.due_recall(at(second)).or(burst.due_overrun(at(second)))?;
            assert!(burst.apply(&event, at(second)).is_some());
            Some((event, second))
        };
        (from + 1..10_000).find_map(step).expect("a bound is reached")
    }

    #[test]
    fn the_recall_leaves_time_for_the_move_and_the_stop_and_an_overrun_is_told_once() {
        let mut burst = burst(until(1000));
        let way_home = WayHome { stall: Duration::from_secs(100), wide_area_bytes: 0 };
        burst.apply(&BurstEvent::Forecast(way_home), at(0));
        burst.apply(&BurstEvent::Booted(Duration::from_secs(90)), at(0));
        assert_eq!(run(&mut burst, 0, 0), (BurstEvent::Recall(Bound::Until), 594));
        assert_eq!(run(&mut burst, 594, 0), (BurstEvent::Overrun(Bound::Until), 1001));
        assert_eq!(burst.due_recall(at(1002)).or(burst.due_overrun(at(1002))), None);
        assert_eq!(burst.cost().amount(), 1001.0);
    }

    #[test]
    fn a_budget_also_pays_for_bytes_and_for_the_images_that_go_home() {
        assert_eq!(run(&mut burst(budget(1000.0)), 0, 0), (BurstEvent::Recall(Bound::Budget), 971));
        assert_eq!(run(&mut burst(budget(1000.0)), 0, 1_000_000_000).1, 466);
        let mut burst = burst(budget(1000.0));
        let way_home = WayHome { stall: Duration::ZERO, wide_area_bytes: 500_000_000_000 };
        burst.apply(&BurstEvent::Forecast(way_home), at(0));
        assert_eq!(run(&mut burst, 0, 0).1, 481);
    }

    #[test]
    fn an_extension_overtakes_a_recall_that_is_on_its_way_to_the_log() {
        let mut burst = burst(until(100));
        let recall = burst.due_recall(at(95)).unwrap();
        burst.apply(&BurstEvent::Bind(until(200)), at(95));
        assert_eq!((burst.apply(&recall, at(95)), burst.recall), (None, None));
    }

    #[test]
    fn bytes_that_pass_the_budget_after_the_end_are_told_once() {
        let (mut burst, none) = (burst(budget(5.0)), BTreeSet::new());
        burst.observe(&none, &none, false, at(1));
        assert_eq!(burst.due_overrun(at(2)), None);
        burst.charge_bytes(EAST, 6_000_000_000);
        assert_eq!(run(&mut burst, 2, 0), (BurstEvent::Overrun(Bound::Budget), 3));
        assert_eq!(burst.due_overrun(at(4)), None);
    }

    #[test]
    fn the_next_burst_has_no_bounds_and_no_cost_of_the_last() {
        let (mut burst, none) = (burst(budget(5.0)), BTreeSet::new());
        burst.charge_time(Duration::from_secs(10));
        burst.observe(&none, &none, false, at(10));
        assert_eq!((burst.due_recall(at(20)), burst.overrun(at(20))), (None, Some(Bound::Budget)));
        burst.observe(&none, &none, true, at(30));
        assert_eq!((burst.bounds, burst.cost()), Default::default());
        assert_eq!(burst.mean_price(EAST), Some(Money::new(1800.0)));
    }
}
