//! What each resize does to the job's standing offer, and the spares that it may use.

use std::collections::{BTreeMap, BTreeSet};

use causeway_fleet::{Fleets, NodeDirectory};
use causeway_membership::{Aim, Amendment, Intent, OfferEvent, Terms};
use causeway_membership_driver::Client;
use causeway_placement::{Availability, BURST_USUAL, NamedTarget};
use causeway_wire::{DomainId, JobId, NodeId, RankMap};

use crate::plan::Plan;
use crate::{Command, Grow, Scene};

/// The nodes that have ranks, by domain.
pub fn nodes_by_domain(map: &RankMap) -> BTreeMap<DomainId, BTreeSet<NodeId>> {
    let mut nodes: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for seat in map.seats() {
        nodes.entry(seat.node.domain()).or_default().insert(seat.node);
    }
    nodes
}

pub fn amendment(
    command: &Command,
    plan: &Plan,
    scene: &Scene,
    fleets: &Fleets,
) -> Option<Amendment> {
    Some(match command {
        Command::Grow(_) if !command.makes_standing_offer() => return None,
        Command::Grow(grow) => Amendment::Stand {
            terms: terms(grow, plan, scene, fleets),
            burst: Box::new(Intent {
                length: grow.burst.unwrap_or(BURST_USUAL),
                bounds: grow.bounds_change,
            }),
            started: grow.gathered.started.clone(),
        },
        Command::Shrink { nodes, no_stop, .. } => {
            let named = nodes.iter().filter_map(|share| scene.pool.domain(&share.domain).ok());
            let domains = named.chain(plan.release.iter().map(|node| node.domain())).collect();
            if !no_stop {
                return Some(Amendment::Fix(domains));
            }
            let released = scene.named(plan.release.iter().copied());
            Amendment::FixAndReturn(domains, fleets.listed_ids(&released))
        }
        Command::Move { .. } | Command::Join { .. } | Command::Leave { .. } => fix_all(scene),
    })
}

pub fn fix_all(scene: &Scene) -> Amendment {
    Amendment::Fix(scene.domains.iter().map(|domain| domain.id).collect())
}

/// A `grow` adds to the nodes that the job has in each domain that it names, and to the offer there.
pub fn terms(
    grow: &Grow,
    plan: &Plan,
    scene: &Scene,
    fleets: &Fleets,
) -> BTreeMap<DomainId, Terms> {
    let known = NodeDirectory::new(&scene.domains, fleets);
    let (before, after) = (nodes_by_domain(scene.job.map()), nodes_by_domain(&plan.map));
    let mut all = BTreeMap::new();
    for share in &grow.nodes {
        let (domain, node) = match scene.pool.place(&share.domain) {
            Ok(NamedTarget::Domain(domain)) => (domain, None),
            Ok(NamedTarget::Node(node)) => (node.id.domain(), Some(node.id)),
            Err(_) if let Ok((late, _)) = known.find(&share.domain) => (late.domain(), Some(late)),
            // It has never come, and is not in the cluster file. Nothing says which domain it would be in.
            Err(_) => continue,
        };
        let terms = all.entry(domain).or_insert_with(|| {
            let used = before.get(&domain).cloned().unwrap_or_default();
            Terms { limit: Some(used.len() as u32), named: Some(used), ..Terms::default() }
        });
        match node {
            None => {
                terms.named = None;
                terms.limit = terms.limit.zip(share.count).map(|(limit, more)| limit + more);
            }
            Some(node) if before.get(&domain).is_some_and(|used| used.contains(&node)) => {}
            Some(node) => {
                let is_new = terms.named.as_mut().is_none_or(|named| named.insert(node));
                terms.limit = terms.limit.map(|limit| limit + u32::from(is_new));
            }
        }
    }
    for (domain, terms) in &mut all {
        let old = scene.offer.as_ref().and_then(|view| view.offer.terms.get(domain));
        if let Some(old) = old {
            terms.named = terms.named.take().zip(old.named.as_ref()).map(|(new, old)| &new | old);
            terms.limit = terms.limit.zip(old.limit).map(|(new, old)| new.max(old));
        }
        terms.spares = grow.spares.or(old.and_then(|old| old.spares));
        terms.aim = if grow.spread { Aim::Spread } else { Aim::Speed };
        let used = after.get(domain).map_or(0, BTreeSet::len);
        terms.wanted = grow.gathered.wanted.get(domain).copied().unwrap_or(0).max(used) as u32;
        terms.wanted = terms.wanted.min(terms.limit.unwrap_or(u32::MAX));
        terms.weighed =
            (used + plan.unused.iter().filter(|at| at.domain() == *domain).count()) as u32;
    }
    all
}

/// Takes the last nodes without a rank out of each domain's offer, for `--spares`, but leaves the job one there.
pub fn set_spares_aside(offered: &mut Vec<NodeId>, grow: &Grow, scene: &Scene) {
    let used = nodes_by_domain(scene.job.map());
    let mut spares = BTreeSet::new();
    for nodes in offered.chunk_by(|a, b| a.domain() == b.domain()) {
        let used = used.get(&nodes[0].domain());
        let unused = nodes.iter().filter(|node| used.is_none_or(|used| !used.contains(node)));
        let unused = Vec::from_iter(unused.copied().skip(usize::from(used.is_none())));
        let off = grow.gathered.unstarted.iter().filter(|node| node.domain() == nodes[0].domain());
        let count = (grow.spares.unwrap_or(0) as usize).saturating_sub(off.count());
        spares.extend(unused.into_iter().rev().take(count));
    }
    offered.retain(|node| !spares.contains(node));
}

impl Scene<'_> {
    /// Makes an idle node on offer the job's own for each of `leaving` that has ranks, and gives those.
    /// More would scatter one node's ranks over all the spares.
    pub async fn take_spares(&mut self, leaving: &[NodeId]) -> anyhow::Result<Vec<NodeId>> {
        let (used, mut shunned) = (self.nodes_in_use(), BTreeSet::new());
        loop {
            let stocks = self.offer.iter().flat_map(|view| &view.stocks);
            let spares = Vec::from_iter(stocks.flat_map(|(&domain, stock)| {
                let there = leaving.iter().filter(|at| at.domain() == domain && used.contains(at));
                let idle = stock.idle.iter().map(|node| node.id).filter(|at| !shunned.contains(at));
                idle.take(there.count())
            }));
            let taken = self.reserve(&spares).await?;
            if taken.is_empty() {
                self.pool.set_availability(&spares, Availability::Own);
                return Ok(spares);
            }
            shunned.extend(taken);
        }
    }

    /// As [`Self::take_spares`], but refuses unless there are enough.
    pub async fn take_spare_for_each(&mut self, leaving: &[NodeId]) -> anyhow::Result<Vec<NodeId>> {
        let spares = self.take_spares(leaving).await?;
        if self.offer.is_none() || spares.len() < leaving.len() {
            return crate::refuse(
                "too few idle nodes are on offer; see `causeway grow` and `causeway drain`",
            );
        }
        Ok(spares)
    }
}

/// Adds to what `run`, `status` and `report` tell of the offer. With no offer, it is only printed.
pub async fn note(client: &Client, job: JobId, text: String) {
    if !matches!(client.offer(job, Some(OfferEvent::Note(text.clone()))).await, Ok(Some(_))) {
        eprintln!("causeway: {text}");
    }
}
