//! The leader's part in standing offers: it picks the spares, and keeps jobs from taking the same idle nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{DomainId, HostId, JobId, NodeId};

use super::{ClusterView, Coordinator};
use crate::job::span;
use crate::messages::Reply;
use crate::{
    BurstEvent, Job, Life, NodeInfo, Offer, OfferEvent, OfferView, Record, Stock, Switch, Terms,
};

/// A reserved node is left to its job for this long, in which the resize begins.
const RESERVATION_TIME: Duration = Duration::from_secs(2);

/// No plan takes longer from its look at the nodes to its reservation.
const RESERVATION_MEMORY: Duration = Duration::from_secs(300);

/// The job that last reserved each node, and until when. A new leader knows none, which at worst makes two
/// jobs share a node.
pub(super) type Reservations = BTreeMap<NodeId, (JobId, Duration)>;

impl Offer {
    /// Whether other offers leave its machines alone. A recalled burst pays for them until they are stopped.
    fn claims_rentals(&self) -> bool {
        !self.terms.is_empty() || self.burst.recall.is_some()
    }
}

impl ClusterView {
    /// As [`Self::usable`], with an idle node on offer for each of `count` that have gone. More would
    /// scatter one node's ranks over all the spares.
    pub(super) fn usable_with_spares(
        &self,
        job: &Job,
        domain: DomainId,
        count: usize,
    ) -> Vec<&NodeInfo> {
        let idle = (count > 0).then(|| self.idle_on_offer(job, domain)).into_iter().flatten();
        let mut nodes = Vec::from_iter(self.usable(job, domain));
        let known = BTreeSet::from_iter(nodes.iter().map(|node| node.id));
        nodes.extend(idle.take(count).filter(|node| !known.contains(&node.id)));
        nodes
    }

    /// A `grow` has its spares before it commits.
    fn terms<'a>(&'a self, job: &'a Job, domain: DomainId) -> Option<&'a Terms> {
        let logged = || self.registry.offers().get(&job.id())?.terms.get(&domain);
        job.proposed_terms().and_then(|terms| terms.get(&domain)).or_else(logged)
    }

    /// The nodes on offer that no job uses or has a claim to: the spares, then those rented for the job, and
    /// then the largest.
    pub(super) fn idle_on_offer(&self, job: &Job, domain: DomainId) -> Vec<&NodeInfo> {
        let Some(terms) = self.terms(job, domain) else { return Vec::new() };
        let (offers, uses, unmade) =
            (self.registry.offers(), self.registry.node_uses(), Offer::default());
        let own = offers.get(&job.id()).unwrap_or(&unmade);
        let others = offers.iter().filter(|(id, at)| **id != job.id() && at.claims_rentals());
        let claimed = BTreeSet::from_iter(others.flat_map(|(_, at)| at.spares.union(&at.rented)));
        let is_idle = |node: NodeId| {
            let is_unused = uses.get(&node).is_none_or(|used| {
                used.held_by.is_empty() && used.allocated_to.iter().all(|&id| id == job.id())
            });
            let is_claimed = claimed.contains(&node) && !own.spares.contains(&node);
            is_unused && !is_claimed && !self.is_reserved(node, job.id(), Duration::ZERO)
        };
        let mut nodes = self.open_nodes(domain);
        nodes.retain(|at| terms.covers(at.id) && !own.barred.contains(&at.id) && is_idle(at.id));
        nodes.sort_by_key(|at| {
            std::cmp::Reverse((own.spares.contains(&at.id), own.rented.contains(&at.id), at.cores))
        });
        nodes
    }

    fn stock(&self, job: &Job, domain: DomainId) -> Stock {
        let mut used = job.occupied_hosts();
        used.extend(job.undecided_attempts().flat_map(|it| it.moves()).map(|&(_, node)| node));
        let working = self.open_nodes(domain).into_iter().filter(|node| used.contains(&node.id));
        Stock {
            working: working.map(|node| (node.id, node.cores)).collect(),
            idle: self.idle_on_offer(job, domain).into_iter().cloned().collect(),
        }
    }

    /// A domain that is cut off keeps what it had.
    fn restocking(&self, job: &Job, offer: &Offer) -> OfferEvent {
        let (now, mut spares) = (self.clock.now(), BTreeSet::new());
        for (&domain, terms) in &offer.terms {
            if self.domains.is_live(domain, now) {
                let Stock { working, idle } = self.stock(job, domain);
                let count = terms.spares_wanted().min(terms.room(working.len()));
                spares.extend(idle.iter().take(count).map(|node| node.id));
            } else {
                spares.extend(offer.spares.range(span(domain)));
            }
        }
        let has_gone = |node: &NodeId| {
            self.domains.lists_all_nodes(node.domain(), now)
                && self.domains.node(*node, now).is_none()
        };
        let unbarred = offer.barred.iter().copied().filter(has_gone).collect();
        OfferEvent::Restock { spares, unbarred }
    }

    /// Clouds are heard through home's relays, so no time counts in which those were away.
    fn cut_off(&self, job: &Job, offer: &Offer) -> BTreeMap<DomainId, Duration> {
        let heard = self.domains.steady_time(DomainId::HOME, Duration::ZERO, self.clock.now());
        let rented = offer.rented.iter().map(|node| node.domain());
        let clouds = job.domains().into_iter().chain(offer.terms.keys().copied()).chain(rented);
        let cut =
            clouds.filter(|&it| it != DomainId::HOME && self.domains.is_cut_off(it, &self.clock));
        cut.map(|domain| (domain, self.domains.silence(domain, &self.clock).min(heard))).collect()
    }

    /// Each spare that is not drained, with its job.
    pub(super) fn spares(&self) -> impl Iterator<Item = (NodeId, JobId)> {
        let offers = self.registry.offers().iter();
        let spares = offers.flat_map(|(&job, at)| at.spares.iter().map(move |&node| (node, job)));
        spares.filter(|&(node, _)| self.drain_of(node).is_none())
    }

    /// Reserves all of `nodes` for a plan that began `age` ago, or else gives those that other jobs
    /// have had reserved since.
    pub(super) fn reserve(&mut self, job: JobId, nodes: &[NodeId], age: Duration) -> Vec<NodeId> {
        let taken = nodes.iter().copied().filter(|&node| self.is_reserved(node, job, age));
        let (taken, now) = (Vec::from_iter(taken), self.clock.now());
        if taken.is_empty() {
            let live = nodes.iter().filter(|&&node| self.domains.node(node, now).is_some());
            self.reservations.extend(live.map(|&node| (node, (job, now + RESERVATION_TIME))));
        }
        taken
    }

    fn is_reserved(&self, node: NodeId, asker: JobId, age: Duration) -> bool {
        let since = self.clock.now().saturating_sub(age);
        self.reservations.get(&node).is_some_and(|&(job, until)| job != asker && until > since)
    }
}

impl Coordinator {
    /// Logs a change to the job's offer. True once the log has it.
    pub(super) fn log_offer(&mut self, job: &Job, event: OfferEvent) -> bool {
        let offer = self.cluster.registry.offers().get(&job.id());
        offer.map_or(!event.makes_offer(), |offer| offer.has_taken(&event, job)) || {
            let record = Record::Offer(job.id(), event, self.cluster.wall_time());
            self.log_drains(false, BTreeSet::new(), record)
        }
    }

    fn restock(&mut self, job: &Job) -> bool {
        let offer = self.cluster.registry.offers().get(&job.id()).filter(|at| !at.terms.is_empty());
        let event = offer
            .filter(|_| !self.cluster.disks_full)
            .map(|offer| self.cluster.restocking(job, offer));
        event.is_none_or(|event| self.log_offer(job, event))
    }

    /// Logs a recall or an overrun. The leader does that, since it alone is sure to be there.
    fn keep_bounds(&mut self) {
        let (now, live) = (self.cluster.wall_time(), self.cluster.registry.live());
        let due = self.cluster.registry.offers().iter().find_map(|(&job, offer)| {
            Some(Record::Offer(job, offer.due(live.contains_key(&job), now)?, now))
        });
        if let Some(record) = due.filter(|_| !self.cluster.disks_full) {
            self.log_drains(false, BTreeSet::new(), record);
        }
    }

    pub(super) fn tend_offers(&mut self) {
        self.keep_bounds();
        for job in Vec::from_iter(self.cluster.registry.live().values().cloned()) {
            self.restock(&job);
        }
        let (now, jobs) = (self.cluster.clock.now(), self.cluster.registry.live());
        self.cluster.reservations.retain(|node, (job, until)| {
            // Until the ranks run there, a planner would find the node idle.
            let is_moving = |job: &Job| job.attempt().is_some() && job.hosts().contains(node);
            if *until > now && jobs.get(job).is_some_and(|job| is_moving(job)) {
                *until = now + 2 * crate::timing::TICK;
            }
            now < *until + RESERVATION_MEMORY
        });
    }

    pub(super) fn serve_offer(
        &mut self,
        command: HostId,
        job: &Job,
        event: Option<&OfferEvent>,
    ) -> Option<Reply> {
        let is_allowed = |event: &OfferEvent| match event {
            OfferEvent::Restock { .. }
            | OfferEvent::Burst(BurstEvent::Recall(_) | BurstEvent::Overrun(_)) => false,
            OfferEvent::Burst(BurstEvent::Forecast(_))
            | OfferEvent::Weighed(..)
            | OfferEvent::Note(_)
            | OfferEvent::Withdraw(_) => true,
            // A detached console has no say in what is rented.
            OfferEvent::Supply(_)
            | OfferEvent::Rent(..)
            | OfferEvent::RentAhead(_)
            | OfferEvent::Burst(
                BurstEvent::Price(_) | BurstEvent::Bind(_) | BurstEvent::Booted(_),
            )
            | OfferEvent::Return(_) => command.delegation().is_none(),
        };
        if !event.is_none_or(is_allowed) {
            return Some(Reply::Error("these credentials do not allow that".into()));
        } else if let Some(reason) = event.and(self.cluster.overflow()) {
            return Some(Reply::Error(reason));
        }
        let is_logged = event.is_none_or(|event| self.log_offer(job, event.clone()));
        (is_logged && self.restock(job)).then(|| Reply::Offer(self.offer_view(job).map(Box::new)))
    }

    fn offer_view(&self, job: &Job) -> Option<OfferView> {
        let (mut offer, now) =
            (self.cluster.registry.offers().get(&job.id())?.clone(), self.cluster.clock.now());
        offer.advance(self.cluster.wall_time());
        let in_touch =
            offer.terms.keys().filter(|&&domain| self.cluster.domains.is_live(domain, now));
        let is_well = |node| {
            self.cluster.domains.node(node, now).is_some() && self.cluster.drain_of(node).is_none()
        };
        let power = self.cluster.registry.power();
        let is_switched =
            |node| power.is_under(Switch::Start, node) || power.is_under(Switch::Stop, node);
        Some(OfferView {
            now: self.cluster.wall_time(),
            epoch: job.epoch(),
            is_calm: job.life() == Life::Running
                && job.attempt().is_none()
                && job.rollback().is_none()
                && job.occupied_hosts().into_iter().all(is_well),
            is_supplier_connected: offer.supplier.is_some_and(|at| self.commands.contains_key(&at)),
            rented_by_others: (self
                .cluster
                .registry
                .offers()
                .iter()
                .filter(|(id, _)| **id != job.id()))
            .filter(|(_, other)| other.claims_rentals())
            .flat_map(|(_, other)| other.rented.iter().copied())
            .collect(),
            switching: offer.rented.iter().copied().filter(|&node| is_switched(node)).collect(),
            stocks: in_touch.map(|&domain| (domain, self.cluster.stock(job, domain))).collect(),
            cut_off: self.cluster.cut_off(job, &offer),
            offer,
        })
    }
}
