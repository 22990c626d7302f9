//! Which of one domain's machines to start for an offer, and which to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_membership::{DomainView, Drain, NodeInfo, OfferView};
use causeway_wire::{DomainId, NodeId};

/// A node that is one too many is kept for this long, since the next loss would start it again.
const SURPLUS_TIME_MAX: Duration = Duration::from_secs(60);

/// An agent that restarts is back within this time, and its machine is not stopped for that.
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// A `shrink` stops what it releases by itself, and begins within this time.
const RELEASE_GRACE: Duration = Duration::from_secs(2);

/// After a machine has failed to come or go, the pause doubles from the first to the longest.
const RETRY_FIRST: Duration = Duration::from_secs(5);
const RETRY_MAX: Duration = Duration::from_secs(300);

/// A pool that has failed to give a machine comes after the others for this long.
const POOL_REST: Duration = Duration::from_secs(600);

/// A machine that the cluster file lists.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machine {
    /// Its pool's place among the domain's, and its own in the pool. Lower numbers are started first.
    pub pool: usize,
    pub order: usize,
    pub is_live: bool,
    /// By any job, and not just as this one's spare.
    pub is_held: bool,
    /// It has images of a shelved job.
    pub is_keeper: bool,
    pub is_drained: bool,
    /// An operator has drained it, and so decides when it stops.
    pub is_set_aside: bool,
    pub is_on_offer: bool,
    /// It is among the idle nodes that the job could take.
    pub is_idle: bool,
}

impl Machine {
    /// `listed` is its name in the cluster file, and `names` has that and any other that its agent is known by.
    pub fn of(listed: NodeId, names: &[NodeId], domain: &DomainView, view: &OfferView) -> Self {
        let uses = || names.iter().filter_map(|id| domain.uses.get(id));
        let is_among = |nodes: &[NodeInfo]| nodes.iter().any(|node| names.contains(&node.id));
        let stock = view.stocks.get(&domain.id);
        let is_idle = stock.is_some_and(|stock| is_among(&stock.idle));
        // The view is the later of the two.
        let is_working = stock.is_some_and(|at| names.iter().any(|id| at.working.contains_key(id)));
        let terms = view.offer.terms.get(&domain.id);
        Self {
            pool: 0,
            order: 0,
            is_live: is_among(&domain.nodes),
            is_held: is_working || !is_idle && uses().any(|used| !used.held_by.is_empty()),
            is_keeper: uses().any(|used| !used.keeps.is_empty()),
            is_drained: uses().any(|used| used.drain.is_some()),
            is_set_aside: uses()
                .any(|used| used.drain == Some(Drain::ByOperator) && !used.is_stop_unconfirmed),
            is_on_offer: terms.is_some_and(|terms| names.iter().any(|&id| terms.covers(id)))
                && !view.rented_by_others.contains(&listed),
            is_idle,
        }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Orders {
    /// To be logged as rented, and started only if the log takes that.
    pub start: BTreeSet<NodeId>,
    pub stop: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rental {
    /// It has until then to come and be of use.
    Booting(Duration),
    /// When it was last heard.
    Up(Duration),
    Stopping,
    /// Its stop has failed, and is tried again then.
    Stuck(Duration),
}

#[derive(Debug)]
pub struct Supply {
    domain: DomainId,
    boot_time_max: Duration,
    rentals: BTreeMap<NodeId, Rental>,
    /// When each machine last failed to come. Others are tried first.
    failures: BTreeMap<NodeId, Duration>,
    /// When a job last held each rental.
    last_held: BTreeMap<NodeId, Duration>,
    surplus_since: Option<Duration>,
    /// No machine is started until then, and the pause that led there.
    retry: (Duration, Duration),
}

impl Supply {
    pub fn new(domain: DomainId, boot_time_max: Duration) -> Self {
        let (rentals, failures, last_held, surplus_since, retry) = Default::default();
        Self { domain, boot_time_max, rentals, failures, last_held, surplus_since, retry }
    }

    /// Whether to [poll](Self::poll). Machines that are cut off are left alone, unless their cloud is given up.
    pub fn can_judge(domain: &DomainView, view: &OfferView) -> bool {
        domain.lists_all_nodes || crate::forsaken(view).contains(&domain.id)
    }

    /// Call this only if it [can judge](Self::can_judge), and with the last starts in `view`.
    pub fn poll(
        &mut self,
        view: &OfferView,
        machines: &BTreeMap<NodeId, Machine>,
        now: Duration,
    ) -> Orders {
        self.observe(view, machines, now);
        let (terms, stock) = (view.offer.terms.get(&self.domain), view.stocks.get(&self.domain));
        let mut orders = Orders::default();
        if terms.is_some() && stock.is_none() {
            return orders;
        }
        let may_stop = |id: &NodeId| {
            let was_held = self.last_held.get(id).is_some_and(|&at| now < at + RELEASE_GRACE);
            !was_held && !machines[id].is_keeper && !view.switching.contains(id)
        };
        for (&id, &rental) in self.rentals.iter().filter(|(id, _)| may_stop(id)) {
            let machine = machines[&id];
            let is_useless = match rental {
                Rental::Booting(_) | Rental::Up(_) if machine.is_live => {
                    !machine.is_idle && !machine.is_set_aside
                }
                // An earlier stop could overtake the start, and leave it running.
                Rental::Booting(until) => now >= until,
                Rental::Stopping => false,
                Rental::Up(heard) => now >= heard + SILENCE_MAX,
                Rental::Stuck(until) => now >= until,
            };
            orders.stop.extend(is_useless.then_some(id));
        }
        // One that comes drained would otherwise be started and stopped without end.
        let was_booting = |id: &&NodeId| matches!(self.rentals[id], Rental::Booting(_));
        let failed = Vec::from_iter(orders.stop.iter().filter(was_booting).map(|&id| (id, now)));
        if !failed.is_empty() {
            self.failures.extend(failed);
            self.back_off(now);
        }
        if let Some((terms, stock)) = terms.zip(stock) {
            let needed = terms.wanted as usize + terms.spares_wanted();
            let present = stock.working.len() + stock.idle.len();
            let is_booting = |rental: &&Rental| matches!(rental, Rental::Booting(_));
            let booting = self.rentals.values().filter(is_booting).count();

            // A rented machine counts against the limit until it is known to have stopped.
            let serves = |at: &Machine| at.is_idle || at.is_held && at.is_live && !at.is_drained;
            let serving = self.rentals.keys().filter(|id| serves(&machines[id])).count();
            let room = terms.room(self.rentals.len() + present.saturating_sub(serving));
            let lacking = needed.saturating_sub(present + booting).min(room);
            if now >= self.retry.0 {
                orders.start.extend(self.startable(machines, now).into_iter().take(lacking));
            }

            let surplus = if view.is_calm { present.saturating_sub(needed) } else { 0 };
            self.surplus_since = (surplus > 0).then(|| self.surplus_since.unwrap_or(now));
            if self.surplus_since.is_some_and(|since| now >= since + SURPLUS_TIME_MAX) {
                let is_extra = |(id, rental): &(&NodeId, &Rental)| {
                    matches!(rental, Rental::Up(_))
                        && machines[id].is_idle
                        && !machines[id].is_keeper
                        && !view.offer.spares.contains(id)
                };
                let extra = self.rentals.iter().filter(is_extra).take(surplus);
                orders.stop.extend(extra.map(|(&id, _)| id));
            }
        }
        self.rentals.extend(orders.stop.iter().map(|&id| (id, Rental::Stopping)));
        orders
    }

    /// A rental that an earlier supplier made gets a whole boot's time, since nothing says when it began.
    fn observe(&mut self, view: &OfferView, machines: &BTreeMap<NodeId, Machine>, now: Duration) {
        self.rentals.retain(|id, _| view.offer.rented.contains(id));
        for (&id, machine) in machines.iter().filter(|(id, _)| view.offer.rented.contains(id)) {
            let rental =
                self.rentals.entry(id).or_insert(Rental::Booting(now + self.boot_time_max));
            self.last_held.extend(machine.is_held.then_some((id, now)));
            let is_set_aside = machine.is_live && machine.is_set_aside;
            match rental {
                Rental::Booting(_) if machine.is_idle || machine.is_held || is_set_aside => {
                    (*rental, self.retry.1) = (Rental::Up(now), Duration::ZERO);
                }
                Rental::Up(heard) if machine.is_live => *heard = now,
                _ => {}
            }
        }
    }

    fn startable(&self, machines: &BTreeMap<NodeId, Machine>, now: Duration) -> Vec<NodeId> {
        let is_off = |at: &Machine| at.is_on_offer && !at.is_live && !at.is_held && !at.is_drained;
        let off = machines.iter().filter(|(id, at)| is_off(at) && !self.rentals.contains_key(id));
        let mut off = Vec::from_iter(off.map(|(&id, _)| id));
        let mut resting = BTreeMap::new();
        for (id, &failed) in self.failures.iter().filter(|(_, at)| now < **at + POOL_REST) {
            let latest = resting.entry(machines[id].pool).or_insert(failed);
            *latest = failed.max(*latest);
        }
        off.sort_by_key(|id| {
            let Machine { pool, order, .. } = machines[id];
            (resting.get(&pool), pool, self.failures.get(id), order)
        });
        off
    }

    fn back_off(&mut self, now: Duration) {
        let pause = (2 * self.retry.1).clamp(RETRY_FIRST, RETRY_MAX);
        self.retry = (now + pause, pause);
    }

    /// These are no longer waited for. A start may fail before any poll has seen its rental.
    pub fn start_failed(&mut self, nodes: impl IntoIterator<Item = NodeId>, now: Duration) {
        for id in nodes {
            if let Rental::Booting(until) = self.rentals.entry(id).or_insert(Rental::Booting(now)) {
                *until = now;
            }
        }
    }

    /// A stop has ended. Those of its machines that the log still has as rented get another later.
    pub fn stop_ended(&mut self, nodes: impl IntoIterator<Item = NodeId>, now: Duration) {
        let again = Rental::Stuck(now + self.boot_time_max.min(RETRY_MAX));
        for id in nodes {
            if let Some(rental @ Rental::Stopping) = self.rentals.get_mut(&id) {
                *rental = again;
            }
        }
    }
}
