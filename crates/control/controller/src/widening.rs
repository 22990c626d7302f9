//! When a job looks at the idle nodes on offer, and which of them it may take.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use causeway_membership::{Aim, OfferEvent, OfferView, Stock, Terms};
use causeway_wire::{DomainId, Epoch, MemberId, NodeId, RankMap};

/// Nodes boot in batches, and one move serves a batch. So a look waits until no other has come for the
/// first time, or for the second at most.
const ARRIVALS_QUIET: Duration = Duration::from_secs(2);
const ARRIVALS_WAIT_MAX: Duration = Duration::from_secs(15);

/// After a move for late nodes, the job runs for this many times as long as that took.
const REST_PER_MOVE: u32 = 4;

/// The pause after a look that failed doubles from the first to the longest.
const RETRY_FIRST: Duration = Duration::from_secs(2);
const RETRY_MAX: Duration = Duration::from_secs(60);

/// The idle nodes that a job may take now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Openings {
    /// With their cores.
    pub nodes: BTreeMap<NodeId, u32>,
    /// Whether they are all to be used, with or without a gain.
    pub is_spread: bool,
    /// Whether ranks may change domains for them.
    pub may_rearrange: bool,
    /// Whether they make up for all that the job has lost, in some domain.
    is_repair: bool,
    /// With the nodes that have ranks, in each domain that has an opening.
    counts: BTreeMap<DomainId, u32>,
    epoch: Epoch,
}

impl Openings {
    /// `is_crowded` says that one of the job's nodes has more ranks than cores.
    fn of(view: &OfferView, is_crowded: bool) -> Self {
        let mut openings =
            Self { is_spread: true, may_rearrange: true, epoch: view.epoch, ..Self::default() };
        for (domain, stock) in &view.stocks {
            let (terms, working) = (&view.offer.terms[domain], stock.working.len());
            let (count, lacking) = (open_count(terms, stock, is_crowded), lacking(terms, stock));
            if count == 0 || lacking == 0 && working + count <= terms.weighed as usize {
                continue;
            }
            openings.nodes.extend(stock.idle[..count].iter().map(|node| (node.id, node.cores)));
            openings.counts.insert(*domain, (working + count) as u32);
            openings.is_spread &= terms.aim == Aim::Spread;
            openings.may_rearrange &= terms.aim != Aim::Replace || working == 0;
            openings.is_repair |= (1..=count).contains(&lacking);
        }
        openings
    }

    /// What the log is to be told once a plan has weighed them, and has left the job in `epoch`.
    pub fn weighed(&self, epoch: Epoch) -> OfferEvent {
        OfferEvent::Weighed(epoch, self.counts.clone())
    }

    /// The fewest moves that fill these nodes from the job's most crowded. A rank changes domains only
    /// if `across`, and only from a node that is more crowded than any in the target's domain.
    pub fn even_out(
        &self,
        map: &RankMap,
        across: bool,
        cores: impl Fn(NodeId) -> u32,
        can_move: impl Fn(usize) -> bool,
    ) -> Vec<(MemberId, NodeId)> {
        let crowding = |load: u64, cores: u32| (load << 20) / u64::from(cores.max(1));
        let mut seated: BTreeMap<NodeId, (u64, Vec<MemberId>)> = BTreeMap::new();
        for (rank, seat) in map.seats().iter().enumerate() {
            let (load, movable) = seated.entry(seat.node).or_default();
            *load += 1;
            movable.extend(can_move(rank).then_some(seat.member));
        }
        let mut sources: BTreeMap<DomainId, BinaryHeap<_>> = BTreeMap::new();
        let as_source = |node, (load, movable): &(u64, Vec<MemberId>)| {
            (*load > 1 && !movable.is_empty()).then(|| (crowding(*load, cores(node)), node))
        };
        for (&node, ranks) in &seated {
            sources.entry(node.domain()).or_default().extend(as_source(node, ranks));
        }
        let as_target =
            |node: NodeId, load: u64| Reverse((crowding(load + 1, self.nodes[&node]), node, load));
        let mut targets = BinaryHeap::from_iter(self.nodes.keys().map(|&node| as_target(node, 0)));
        let mut journeys: BTreeMap<_, (Vec<MemberId>, Vec<NodeId>)> = BTreeMap::new();
        while let Some(Reverse((after, target, load))) = targets.pop() {
            let allowed = sources.iter_mut().filter(|(at, _)| across || **at == target.domain());
            let best = allowed.filter_map(|(&domain, heap)| {
                let &(now, _) = heap.peek().filter(|&&(now, _)| now > after)?;
                Some(((now, domain == target.domain()), heap))
            });
            let Some((_, heap)) = best.max_by_key(|&(merit, _)| merit) else { continue };
            let (_, source) = heap.pop().expect("it was just seen");
            let ranks = seated.get_mut(&source).expect("a source has seats");
            let (movers, nodes) = journeys.entry((source.domain(), target.domain())).or_default();
            ranks.0 -= 1;
            movers.extend(ranks.1.pop());
            nodes.push(target);
            heap.extend(as_source(source, ranks));
            targets.push(as_target(target, load + 1));
        }
        // Neighbours in rank order share nodes.
        let in_order = |(mut movers, mut nodes): (Vec<_>, Vec<_>)| {
            movers.sort_unstable();
            nodes.sort_unstable();
            movers.into_iter().zip(nodes)
        };
        journeys.into_values().flat_map(in_order).collect()
    }
}

fn lacking(terms: &Terms, stock: &Stock) -> usize {
    (terms.wanted as usize).saturating_sub(stock.working.len())
}

/// A spare is kept only while the ranks have all the nodes that they are meant to.
pub(crate) fn open_count(terms: &Terms, stock: &Stock, is_crowded: bool) -> usize {
    let kept = if is_crowded && terms.spares.is_none() { 0 } else { terms.spares_wanted() };
    let allowed = stock.idle.len().min(terms.room(stock.working.len()));
    let beyond = if terms.aim == Aim::Replace { 0 } else { allowed.saturating_sub(kept) };
    beyond.max(lacking(terms, stock)).min(allowed)
}

/// Paces a job's looks at its openings. A look surveys and watches every rank, so none is repeated in vain.
#[derive(Debug, Default)]
pub struct Widening {
    /// The openings that wait for a look, since when, and when they last changed.
    waiting: Option<(Openings, Duration, Duration)>,
    /// A look has found no use for these.
    declined: Option<Openings>,
    rested: Duration,
    /// When to try again after a failure, and the pause that led there.
    retry: (Duration, Duration),
}

impl Widening {
    /// The openings to plan for now, if any. The caller then says how that went.
    pub fn poll(&mut self, view: &OfferView, is_crowded: bool, now: Duration) -> Option<Openings> {
        let openings = Openings::of(view, is_crowded);
        if openings.nodes.is_empty() || self.declined.as_ref() == Some(&openings) {
            self.waiting = None;
            return None;
        }
        let (seen, since, changed) = self.waiting.get_or_insert((Openings::default(), now, now));
        if seen.nodes != openings.nodes {
            (*seen, *changed) = (openings.clone(), now);
        }
        let have_come = now >= *changed + ARRIVALS_QUIET || now >= *since + ARRIVALS_WAIT_MAX;
        let is_due = openings.is_repair || have_come && now >= self.rested;
        (view.is_calm && is_due && now >= self.retry.0).then_some(openings)
    }

    pub fn moved(&mut self, stall: Duration, now: Duration) {
        *self = Self { rested: now + stall * REST_PER_MOVE, ..Self::default() };
    }

    pub fn declined(&mut self, openings: Openings) {
        *self = Self { declined: Some(openings), rested: self.rested, ..Self::default() };
    }

    /// `spent` is the time that the look took, for which the job may have stood still.
    pub fn failed(&mut self, spent: Duration, now: Duration) {
        let pause = (2 * self.retry.1).clamp(RETRY_FIRST, RETRY_MAX);
        self.retry = (now + pause.max(spent * REST_PER_MOVE), pause);
    }
}
