//! Standing offers: the nodes that a job may take by itself, from a `grow` until a `shrink`.
//!
//! Only the registrars keep them. So a change of spares makes no new version of the job, and costs no vote.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::{DomainId, Epoch, HostId, NodeId};
use serde::{Deserialize, Serialize};

use crate::job::span;
use crate::{BoundsChange, Burst, BurstEvent, Event, Job, NodeInfo, Protect, Resize, WallTime};

/// An offer keeps this many of its latest notes, each of at most so many bytes.
const NOTES_MAX: usize = 32;
const NOTE_BYTES_MAX: usize = 240;

/// What a resize does to the job's standing offer, if and when it commits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Amendment {
    /// From `grow`. It leaves the offer in other domains as it is.
    Stand {
        terms: BTreeMap<DomainId, Terms>,
        burst: Box<Intent>,
        /// The nodes that `grow` has started, by their names in the cluster file.
        started: BTreeSet<NodeId>,
    },
    /// The operator has chosen the placement in these domains. The offer there ends if no rank is left,
    /// and otherwise only replaces nodes.
    Fix(BTreeSet<DomainId>),
    /// As `Fix`, and the operator takes over these rentals, which are to be left running.
    FixAndReturn(BTreeSet<DomainId>, BTreeSet<NodeId>),
}

/// What a `grow` says of its burst.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Intent {
    /// How long it is expected to last.
    pub length: Duration,
    pub bounds: BoundsChange,
}

/// What is on offer in one domain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    /// Only these nodes, or else any of the domain's.
    pub named: Option<BTreeSet<NodeId>>,
    /// The most nodes at a time, spares included.
    pub limit: Option<u32>,
    /// The spares that were asked for. Those that a job gets unasked give way to its ranks.
    pub spares: Option<u32>,
    pub aim: Aim,
    /// How many nodes the ranks are meant to have.
    pub wanted: u32,
    /// How many nodes the last plan could choose from. Only more than that call for another.
    pub weighed: u32,
}

/// What nodes that come late are used for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Aim {
    /// The fastest placement.
    #[default]
    Speed,
    /// An even spread, whether or not that helps.
    Spread,
    /// Only to take the place of nodes that have gone.
    Replace,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Offer {
    /// Empty once it has ended.
    pub terms: BTreeMap<DomainId, Terms>,
    /// When the burst is expected to end.
    pub until: WallTime,
    /// Idle nodes that the job holds.
    pub spares: BTreeSet<NodeId>,
    /// Nodes that the job has released. It takes none of them again while that node stays up.
    pub barred: BTreeSet<NodeId>,
    /// The command that starts and stops nodes for it.
    pub supplier: Option<HostId>,
    /// The nodes that were started for it and have not been stopped, by their names in the cluster file.
    pub rented: BTreeSet<NodeId>,
    /// What was done, and why. Oldest first.
    pub notes: Vec<(WallTime, String)>,
    /// The time for which each spare was held, added up until `counted`.
    pub spare_time: BTreeMap<DomainId, Duration>,
    pub(crate) counted: WallTime,
    pub burst: Burst,
}

/// A change to an offer between resizes. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferEvent {
    /// From the leader alone.
    Restock {
        spares: BTreeSet<NodeId>,
        unbarred: BTreeSet<NodeId>,
    },
    /// A plan could choose from so many nodes in each domain, and this epoch is what came of it.
    Weighed(Epoch, BTreeMap<DomainId, u32>),
    Note(String),
    Withdraw(BTreeSet<DomainId>),
    /// Replaces the supplier.
    Supply(HostId),
    /// Comes before a start. It has no effect if that command is not the supplier, or past the limit.
    Rent(HostId, BTreeSet<NodeId>),
    /// Comes after a stop.
    Return(BTreeSet<NodeId>),
    /// Comes before the starts of a `grow`, whose offer does not stand yet.
    RentAhead(BTreeSet<NodeId>),
    Burst(BurstEvent),
}

impl OfferEvent {
    /// Whether the event is logged even for a job that has never had an offer.
    pub(crate) fn makes_offer(&self) -> bool {
        matches!(self, Self::RentAhead(_) | Self::Burst(BurstEvent::Price(_) | BurstEvent::Bind(_)))
    }
}

/// An offer, and its nodes as the leader sees them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferView {
    pub offer: Offer,
    pub now: WallTime,
    pub epoch: Epoch,
    /// Whether the job runs, with no resize or rollback, and every node with a rank answers and is not drained.
    pub is_calm: bool,
    pub is_supplier_connected: bool,
    pub rented_by_others: BTreeSet<NodeId>,
    /// The rentals that a command is starting or stopping.
    pub switching: BTreeSet<NodeId>,
    /// For each domain on offer that is in touch.
    pub stocks: BTreeMap<DomainId, Stock>,
    /// For how long each of the burst's clouds has been cut off, if it is.
    pub cut_off: BTreeMap<DomainId, Duration>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stock {
    /// The nodes that have the job's ranks or are about to, answer and are not drained, with their cores.
    pub working: BTreeMap<NodeId, u32>,
    /// The nodes on offer that no job uses. The spares come first.
    pub idle: Vec<NodeInfo>,
}

impl Terms {
    pub fn covers(&self, node: NodeId) -> bool {
        self.named.as_ref().is_none_or(|named| named.contains(&node))
    }

    /// How many more nodes the limit allows beside `taken`.
    pub fn room(&self, taken: usize) -> usize {
        self.limit.map_or(usize::MAX, |limit| (limit as usize).saturating_sub(taken))
    }

    /// Spares must cover the losses during one boot. By default there is one for up to 16 nodes, and 7
    /// for 750, which lose one or two in that time.
    pub fn spares_usual(nodes: usize) -> usize {
        ((nodes as f64).sqrt() / 4.0).ceil() as usize
    }

    pub fn spares_wanted(&self) -> usize {
        let wanted = self.wanted as usize;
        let spares = self.spares.map_or_else(|| Self::spares_usual(wanted), |it| it as usize);
        spares.min(self.room(wanted))
    }
}

/// How many of a domain's nodes have the job's ranks.
fn in_use(job: &Job, domain: DomainId) -> u32 {
    job.occupied_hosts().range(span(domain)).count() as u32
}

impl Offer {
    /// Takes in the event that has made `job`.
    pub(crate) fn follow(
        &mut self,
        event: &Event,
        committed: &[&Resize],
        job: &Job,
        now: WallTime,
    ) {
        self.advance(now);
        committed.iter().for_each(|resize| self.commit(resize, job));
        match event {
            _ if job.is_closed() => self.terms.clear(),
            Event::Abandon(_, nodes) => self.abandon(nodes),
            Event::Protect(Protect::RollBack(plan)) if plan.token.is_some() => {
                self.abandon(&plan.lost);
            }
            Event::Protect(Protect::RollBack(plan)) => {
                let taken = plan.targets.iter().filter(|node| self.spares.contains(&node.id));
                let names = Vec::from_iter(taken.map(|node| node.name.as_str())).join(",");
                let text = format!("epoch {} restarts lost ranks on spares: {names}", job.epoch());
                if !names.is_empty() {
                    self.apply(&OfferEvent::Note(text), job, now);
                }
            }
            _ => {}
        }
        self.prune(job);
        self.observe(job);
    }

    /// Brings the burst up to what the job has now. Its time must have been counted.
    fn observe(&mut self, job: &Job) {
        let used = if job.is_closed() { BTreeSet::new() } else { &job.held_nodes() | &self.spares };
        let has_offer = self.terms.keys().any(|&domain| domain != DomainId::HOME);
        self.burst.observe(&self.rented, &used, has_offer, self.counted);
        if job.is_closed() && self.rented.is_empty() {
            self.burst.forget_machines();
        }
    }

    fn prune(&mut self, job: &Job) {
        let is_on_offer = |node: &NodeId| self.terms.contains_key(&node.domain());
        self.spares.retain(|node| is_on_offer(node) && !job.hosts().contains(node));
        self.barred.retain(is_on_offer);
    }

    fn abandon(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|node| drop(self.terms.remove(&node.domain())));
    }

    fn commit(&mut self, resize: &Resize, job: &Job) {
        self.barred.extend(&resize.release);
        resize.release.iter().for_each(|node| _ = self.spares.remove(node));
        match &resize.amendment {
            None => {}
            Some(Amendment::Stand { terms, burst, started }) => {
                self.terms.extend(terms.clone());
                self.until =
                    WallTime(self.counted.0.saturating_add(burst.length.as_millis() as u64));
                self.rented.extend(started);
                self.barred.retain(|node| !terms.contains_key(&node.domain()));
                self.observe(job);
                self.burst.renew(burst.bounds);
            }
            Some(amendment @ (Amendment::Fix(domains) | Amendment::FixAndReturn(domains, _))) => {
                for (&domain, terms) in self.terms.iter_mut().filter(|at| domains.contains(at.0)) {
                    let kept = in_use(job, domain);
                    let given_up = terms.wanted.saturating_sub(kept);
                    terms.limit = terms.limit.map(|limit| limit.saturating_sub(given_up));
                    (terms.aim, terms.wanted) = (Aim::Replace, kept);
                }
                self.terms.retain(|domain, terms| terms.wanted > 0 || !domains.contains(domain));
                if matches!(amendment, Amendment::Fix(_)) && !job.format.keeps_released_rentals() {
                    resize.release.iter().for_each(|node| _ = self.rented.remove(node));
                }
            }
        }
        for (&domain, terms) in &mut self.terms {
            let used = in_use(job, domain);
            terms.wanted = terms.wanted.max(used);
            // A `move` may name more nodes than `grow` did. A `grow` states its own limit.
            terms.limit = terms.limit.map(|limit| match resize.amendment {
                Some(Amendment::Stand { .. }) if job.format.keeps_stated_limit() => limit,
                Some(_) => limit.max(used),
                None => limit,
            });
        }
    }

    /// Gives what the operator is to be told of the burst.
    pub(crate) fn apply(&mut self, event: &OfferEvent, job: &Job, now: WallTime) -> Option<String> {
        self.advance(now);
        self.observe(job);
        let mut news = None;
        match event {
            OfferEvent::Restock { spares, unbarred } => {
                self.barred.retain(|node| !unbarred.contains(node));
                let is_open = |node: &NodeId| {
                    self.terms.contains_key(&node.domain()) && !self.barred.contains(node)
                };
                self.spares = spares.difference(job.hosts()).copied().filter(is_open).collect();
            }
            OfferEvent::Weighed(epoch, _) if *epoch != job.epoch() => {}
            OfferEvent::Weighed(_, counts) => {
                for (&domain, &count) in counts {
                    let Some(terms) = self.terms.get_mut(&domain) else { continue };
                    // With too few to choose from, the plan says nothing of how many would help.
                    if count >= terms.wanted {
                        terms.wanted = in_use(job, domain);
                    }
                    terms.weighed = count;
                }
            }
            OfferEvent::Note(text) => {
                let text = &text[..text.floor_char_boundary(NOTE_BYTES_MAX)];
                if self.notes.last().is_none_or(|(_, last)| last != text) {
                    self.notes.push((self.counted, text.into()));
                    self.notes.drain(..self.notes.len().saturating_sub(NOTES_MAX));
                }
            }
            OfferEvent::Withdraw(domains) => {
                self.terms.retain(|domain, _| !domains.contains(domain));
                self.prune(job);
            }
            OfferEvent::Supply(supplier) => self.supplier = Some(*supplier),
            OfferEvent::Rent(supplier, _) if self.supplier != Some(*supplier) => {}
            OfferEvent::Rent(_, nodes) => {
                for &node in nodes {
                    let rented = self.rented.range(span(node.domain())).count();
                    if self.terms.get(&node.domain()).is_some_and(|at| at.room(rented) > 0) {
                        self.rented.insert(node);
                        self.barred.remove(&node);
                    }
                }
            }
            OfferEvent::RentAhead(nodes) => self.rented.extend(nodes),
            OfferEvent::Return(nodes) => self.rented.retain(|node| !nodes.contains(node)),
            OfferEvent::Burst(event) => {
                news = self.burst.apply(event, self.counted);
                if let Some(text) = news.clone() {
                    self.apply(&OfferEvent::Note(text), job, now);
                }
                if let BurstEvent::Bind(BoundsChange { until: Some(Some(until)), .. }) = event {
                    self.until = *until;
                }
                if self.burst.is_under_way() && self.burst.recall.is_some() {
                    self.terms.retain(|&domain, _| domain == DomainId::HOME);
                    self.prune(job);
                }
            }
        }
        self.observe(job);
        news
    }

    /// The time up to which spares and costs are counted. In a view, that is the view's.
    pub fn counted(&self) -> WallTime {
        self.counted
    }

    /// What the leader has to log of the burst at `now`. Only a live job is recalled.
    pub(crate) fn due(&self, is_live: bool, now: WallTime) -> Option<OfferEvent> {
        let mut burst = self.burst.bounds.has_end().then(|| self.burst.clone())?;
        burst.charge_time(now.since(self.counted));
        let now = now.max(self.counted);
        burst.due_recall(now).filter(|_| is_live).or(burst.due_overrun(now)).map(OfferEvent::Burst)
    }

    /// Whether the event would change nothing.
    pub(crate) fn has_taken(&self, event: &OfferEvent, job: &Job) -> bool {
        let mut after = self.clone();
        after.apply(event, job, self.counted);
        after == *self
    }

    /// Counts the spares' time and the burst's cost until `now`. A new leader's clock may be behind.
    pub(crate) fn advance(&mut self, now: WallTime) {
        for spare in &self.spares {
            *self.spare_time.entry(spare.domain()).or_default() += now.since(self.counted);
        }
        self.spare_time.retain(|_, time| !time.is_zero());
        self.burst.charge_time(now.since(self.counted));
        self.counted = self.counted.max(now);
    }
}

impl Job {
    /// The terms that the resize in progress would set.
    pub(crate) fn proposed_terms(&self) -> Option<&BTreeMap<DomainId, Terms>> {
        match self.attempt()?.resize.amendment.as_ref()? {
            Amendment::Stand { terms, .. } => Some(terms),
            Amendment::Fix(_) | Amendment::FixAndReturn(..) => None,
        }
    }
}
