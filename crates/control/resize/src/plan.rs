//! From a command's words to the change that it asks for, with what that will cost and bring.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_membership::{Amendment, Resize, Terms};
use causeway_placement::{
    Expectation, Forecast, GAIN_MIN, NamedTarget, PlacementError, Relocation, Share, Transfer,
};
use causeway_wire::{Change, DomainId, Epoch, MemberId, NodeId, RankMap};

use super::scene::Scene;
use super::survey::JobSurvey;
use super::{Command, Grow, refuse};

/// The default deadline is this, plus a multiple of the forecast stall that suits a link far slower
/// than the one assumed.
pub const DEADLINE_BASE: Duration = Duration::from_secs(30);
const DEADLINE_STALLS: u32 = 20;

/// Buffered sends give up a promise, so they are suggested only if they open a plan this much faster.
const BUFFERED_GAIN_MIN: f64 = 1.25;

pub type Moves = Vec<(MemberId, NodeId)>;

pub struct Plan {
    pub change: Change,
    /// The epoch that the change leads to.
    pub map: RankMap,
    pub offer: Vec<NodeId>,
    pub release: Vec<NodeId>,
    /// Nodes that were offered and would not help. The job does not hold them.
    pub unused: Vec<NodeId>,
    pub transfer: Transfer,
    /// The stall if the links that have never been full turn out fast.
    pub stall_min: Duration,
    /// That of the moves that would undo it.
    pub stall_back: Duration,
    /// These three are as in [`Resize`].
    pub by_snapshot: bool,
    pub takes_free_nodes: bool,
    pub is_drain: bool,
    pub forecast: Option<Forecast>,
    /// For a `grow` that the planner chose, what the console is to check afterwards.
    pub expectation: Option<Expectation>,
    pub amendment: Option<Amendment>,
}

impl Plan {
    pub async fn make(command: &Command, scene: &Scene<'_>) -> anyhow::Result<Self> {
        let (pool, map) = (&scene.pool, scene.job.map());
        if let Some(node) = command.targets().iter().find_map(|name| scene.silent_node(name)) {
            return refuse(scene.silence(node));
        }
        match command {
            Command::Grow(grow) => Box::pin(crate::sharing::plan_apart(scene, grow)).await,
            Command::Shrink { nodes, .. } => shrink(scene, nodes).await,
            Command::Move { moves, .. } => ordered(scene, moves).await,
            Command::Join { ranks, .. } => {
                require_elastic(scene)?;
                Self::of(scene, fits(pool.join(map, scene.job.next_member(), ranks))?)
            }
            Command::Leave { leavers, .. } => {
                require_elastic(scene)?;
                Self::of(scene, fits(pool.leave(map, leavers))?)
            }
        }
    }

    pub async fn grow(scene: &Scene<'_>, shares: &[Share], request: &Grow) -> anyhow::Result<Self> {
        let mut offered = fits(scene.pool.offered(scene.job.map(), shares))?;
        crate::standing::set_spares_aside(&mut offered, request, scene);
        if request.spread {
            spread(scene, offered).await
        } else {
            grow(scene, offered, request).await
        }
    }

    pub fn of(scene: &Scene, change: Change) -> anyhow::Result<Self> {
        let map = scene.job.map().apply(&change)?;
        let (
            offer,
            release,
            unused,
            transfer,
            stall_min,
            by_snapshot,
            takes_free_nodes,
            forecast,
            expectation,
        ) = Default::default();
        Ok(Self {
            change,
            map,
            offer,
            release,
            unused,
            transfer,
            stall_min,
            forecast,
            expectation,
            stall_back: Duration::ZERO,
            amendment: None,
            by_snapshot,
            takes_free_nodes,
            is_drain: false,
        })
    }

    /// Keeps the offer of the nodes that get a rank, and drops the rest.
    pub fn offering(self, offered: &[NodeId]) -> Self {
        let used: BTreeSet<_> = self.map.seats().iter().map(|seat| seat.node).collect();
        let (offer, unused) = offered.iter().partition(|node| used.contains(node));
        Self { offer, unused, ..self }
    }

    /// The request for it.
    pub fn resize(&self, base: Epoch, deadline: Duration) -> Resize {
        Resize {
            base,
            change: self.change.clone(),
            offer: self.offer.clone(),
            release: self.release.clone(),
            amendment: self.amendment.clone(),
            deadline,
            by_snapshot: self.by_snapshot,
            takes_free_nodes: self.takes_free_nodes,
            is_drain: self.is_drain,
        }
    }

    /// The plans of [`Resize::split_drain`], or else itself. Each has the whole's forecast, since they run together.
    pub fn split(self, scene: &Scene) -> anyhow::Result<Vec<Self>> {
        let whole = self.resize(scene.job.epoch(), Duration::MAX);
        if !whole.can_overlap() {
            return Ok(vec![self]);
        }
        let Self { transfer, stall_min, .. } = self;
        let plan = |Resize { change, offer, release, is_drain, .. }| {
            Ok(Self { offer, release, is_drain, transfer, stall_min, ..Self::of(scene, change)? })
        };
        whole.split_drain(scene.job.map()).into_iter().map(plan).collect()
    }

    /// The moves that would undo it.
    pub fn way_back(&self, before: &RankMap) -> Moves {
        let pairs = before.seats().iter().zip(self.map.seats());
        pairs
            .filter(|(old, new)| old.node != new.node)
            .map(|(old, _)| (old.member, old.node))
            .collect()
    }

    /// The nodes that the job lets go of: those released, and any other outside home that it empties.
    pub fn vacated(&self, before: &RankMap) -> BTreeSet<NodeId> {
        let nodes = |map: &RankMap| BTreeSet::from_iter(map.seats().iter().map(|seat| seat.node));
        let mut vacated = &nodes(before) - &nodes(&self.map);
        vacated.retain(|node| node.domain() != DomainId::HOME && !self.unused.contains(node));
        vacated.extend(&self.release);
        vacated
    }

    /// What is left of the user's deadline, or else the default. Refuses if that is too little.
    pub fn time_allowed(
        &self,
        deadline: Option<Duration>,
        spent: Duration,
        scene: &Scene,
    ) -> anyhow::Result<Duration> {
        let Some(deadline) = deadline else {
            return Ok(DEADLINE_BASE + self.transfer.stall * DEADLINE_STALLS);
        };
        let left = deadline.saturating_sub(spent);
        if left <= self.stall_min {
            let advice = match scene.options.link_mbit {
                None if self.transfer.wide_area_bytes > 0 => {
                    "; if the links are faster than they have been so far, pass --link-mbit"
                }
                _ => "",
            };
            return refuse(format!(
                "the deadline cannot be met: moving {:.0} MB takes about {:.1} s, and {:.1} s are left{advice}",
                self.transfer.bytes as f64 / 1e6,
                self.stall_min.as_secs_f64(),
                left.as_secs_f64()
            ));
        }
        if left <= self.transfer.stall {
            eprintln!(
                "causeway: the deadline can be met only if the links are faster than they have had to be so far"
            );
        }
        Ok(left)
    }
}

/// A domain with no live node may be cut off or still starting, so that is a refusal and not an error.
fn fits<T>(placed: Result<T, PlacementError>) -> anyhow::Result<T> {
    match placed {
        Err(
            error @ (PlacementError::NoNodes(_)
            | PlacementError::TooFewNodes { .. }
            | PlacementError::NoOwnNodes(_)
            | PlacementError::Drained(_)
            | PlacementError::NowhereLeft),
        ) => refuse(error.to_string()),
        placed => Ok(placed?),
    }
}

fn require_elastic(scene: &Scene) -> anyhow::Result<()> {
    if !scene.job.spec().settings.elastic {
        return refuse(
            "the job was started without --elastic, so its size is fixed; use grow, shrink or move",
        );
    }
    Ok(())
}

/// Moves that the user chose. The job is watched only to forecast a dry run.
async fn ordered(scene: &Scene<'_>, relocations: &[Relocation]) -> anyhow::Result<Plan> {
    let (pool, map) = (&scene.pool, scene.job.map());
    let moves = fits(pool.relocate(map, relocations))?;
    // A rank that was sent to a domain may take another node there, and one sent to a node may not.
    let (mut domains, mut named) = (BTreeMap::new(), BTreeSet::new());
    for Relocation { target, .. } in relocations {
        match pool.place(target)? {
            NamedTarget::Domain(domain) => drop(domains.insert(domain, pool.targets(target)?)),
            NamedTarget::Node(node) => drop(named.insert(node.id)),
        }
    }
    let planned: BTreeMap<_, _> = moves.iter().copied().collect();
    let alternatives = |member| {
        let target = Some(planned[&member]).filter(|target| !named.contains(target));
        target.and_then(|target| domains.get(&target.domain())).map_or(&[][..], Vec::as_slice)
    };
    let targets = Vec::from_iter(domains.values().flatten().copied());
    let ranks =
        JobSurvey::ask(scene, &sources(map, &moves), &targets, scene.options.dry_run).await?;
    // If the ranks fit nowhere, their targets say what they lack.
    let moves = ranks.consider(|planner| planner.refit(&moves, alternatives)).unwrap_or(moves);
    let takes_free_nodes = named.is_empty() && !domains.contains_key(&DomainId::HOME);
    Ok(Plan { takes_free_nodes, ..ranks.plan(moves)? })
}

fn sources(map: &RankMap, moves: &Moves) -> BTreeSet<NodeId> {
    moves.iter().filter_map(|&(member, _)| map.seat(member)).map(|seat| seat.node).collect()
}

async fn spread(scene: &Scene<'_>, offered: Vec<NodeId>) -> anyhow::Result<Plan> {
    let usable = scene.pool.usable(scene.job.map(), &offered, &[]);
    let ranks =
        JobSurvey::ask(scene, &scene.nodes_in_use(), &usable, scene.options.dry_run).await?;
    let moves = ranks.spread(&offered);
    match ranks.obstacle(|_| true) {
        Some(obstacle) if moves.is_empty() => return refuse(obstacle),
        Some(obstacle) => eprintln!("causeway: {obstacle}; the others are spread around it"),
        None => {}
    }
    // If no rank fits anywhere new, their targets say what they lack.
    let refitted = ranks.consider(|planner| planner.refit(&moves, |_| &usable));
    let moves = refitted.filter(|moves| !moves.is_empty()).unwrap_or(moves);
    Ok(ranks.plan(moves)?.offering(&offered))
}

async fn grow(scene: &Scene<'_>, offered: Vec<NodeId>, request: &Grow) -> anyhow::Result<Plan> {
    let usable = scene.pool.usable(scene.job.map(), &offered, &[]);
    let mut ranks = JobSurvey::ask(scene, &scene.nodes_in_use(), &usable, true).await?;
    ranks.burst = request.burst.unwrap_or(ranks.burst);
    let Some(workload) = &ranks.workload else {
        return refuse(
            "a rank gave no profile: it is stopped, or has not called MPI_Init; try again, or pass --spread",
        );
    };
    // Spares that the user asked for have been set aside, and an offer that ends with the command has none.
    let wants_usual_spares = request.spares.is_none() && !request.once;
    let spares = |nodes| if wants_usual_spares { Terms::spares_usual(nodes) } else { 0 };
    let (moves, spread_gain) = ranks.consider(|planner| {
        let spread = scene.pool.spread(scene.job.map(), &offered, |_| false);
        (
            planner.plan_with_spares(workload, &usable, spares).unwrap_or_default(),
            planner.forecast(workload, &spread).gain,
        )
    });
    let plan = ranks.plan(moves)?;
    let gain = plan.forecast.map_or(1.0, |forecast| forecast.gain);
    if let Some(buffered) =
        ranks.gain_if_buffered(&usable).filter(|&other| other > gain.max(1.0) * BUFFERED_GAIN_MIN)
    {
        eprintln!(
            "causeway: note: after `causeway set {} --sends buffered` a plan would run {buffered:.2} times as fast, not {gain:.2}. \
             A small send then completes before it has arrived, so it can succeed at the start of a cut",
            scene.options.job
        );
    }
    if let Some((bound, free)) =
        ranks.gain_if_free(&usable).filter(|&(_, other)| other > gain.max(1.0) * GAIN_MIN)
    {
        let shares = "They share memory or temporary files; --ranks-per-host 1 avoids that";
        eprintln!(
            "causeway: note: if {bound} ranks were not held where they are, a plan would run {free:.2} times as fast, not {gain:.2}. {}",
            ranks.obstacle(|_| true).map_or(shares.into(), |cause| format!("For one, {cause}"))
        );
    }
    let net_gain = plan.forecast.map_or(1.0, |at| at.net_gain(plan.transfer.stall, ranks.burst));
    if gain >= GAIN_MIN && net_gain < GAIN_MIN {
        return refuse(format!(
            "the job would run {gain:.2} times as fast, but stand still for {:.1} s each way, so over {} it would make {net_gain:.2} times the steps; give a longer --for or --until",
            plan.transfer.stall.as_secs_f64(),
            humantime::format_duration(ranks.burst)
        ));
    } else if gain < GAIN_MIN {
        let cause = match (ranks.obstacle(|_| true), ranks.hindrance(&usable)) {
            (_, Some(hindrance)) => hindrance.into(),
            (Some(obstacle), _) if spread_gain >= GAIN_MIN => obstacle,
            _ if spread_gain >= GAIN_MIN => {
                "the nodes lack memory or processor features that the ranks need".into()
            }
            _ if spread_gain < 1.0 / GAIN_MIN => format!(
                "its ranks wait for each other too often to be parted by a link (spread over all the nodes, it would run {:.1} times slower)",
                1.0 / spread_gain
            ),
            _ => "it is not short of cores".into(),
        };
        return refuse(format!(
            "growing would not help the job, because {cause}. The best placement found would run {gain:.2} times as fast; --spread uses the nodes regardless"
        ));
    }
    let (before, stall, burst) = (workload.speed, plan.transfer.stall, ranks.burst);
    let expectation = Some(Expectation { before, gain, stall, burst });
    Ok(Plan { expectation, ..plan.offering(&offered) })
}

async fn shrink(scene: &Scene<'_>, shares: &[Share]) -> anyhow::Result<Plan> {
    let (pool, map) = (&scene.pool, scene.job.map());
    let (silent, shares): (Vec<_>, Vec<_>) =
        shares.iter().cloned().partition(|share| scene.silent_node(&share.domain).is_some());
    let mut release: BTreeSet<_> = fits(pool.released(map, &shares))?.into_iter().collect();
    release.extend(silent.iter().filter_map(|share| scene.silent_node(&share.domain)));
    let mut scope = EvacuationScope::ReleasedOnly;
    for share in shares {
        let NamedTarget::Domain(domain) = pool.place(&share.domain)? else { continue };
        scope = EvacuationScope::AnyForGain;
        // A whole domain goes with every node that the job holds there, live or not.
        let held = scene.job.held_nodes().into_iter();
        release.extend(held.filter(|node| share.count.is_none() && node.domain() == domain));
    }
    evacuate(scene, release.into_iter().collect(), scope).await
}

/// Which ranks move when nodes are released.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EvacuationScope {
    ReleasedOnly,
    /// The same, but a node with a rank that cannot move is left as it is, unless all are such.
    WhatCanMove,
    /// Others too, if the job then runs much faster.
    AnyForGain,
}

pub async fn evacuate(
    scene: &Scene<'_>,
    release: Vec<NodeId>,
    scope: EvacuationScope,
) -> anyhow::Result<Plan> {
    let may_rearrange = scope == EvacuationScope::AnyForGain;
    let (pool, map) = (&scene.pool, scene.job.map());
    let dealt = fits(pool.evacuate(map, &release))?;
    if dealt.is_empty() {
        return Ok(Plan { release, ..Plan::of(scene, Change::Move(dealt))? });
    }
    let usable = pool.usable(map, &[], &release);
    let surveyed = if may_rearrange { scene.nodes_in_use() } else { sources(map, &dealt) };
    let mut ranks = JobSurvey::ask(scene, &surveyed, &usable, false).await?;
    let stuck = map.seats().iter().zip(&ranks.surveys).filter(|(_, at)| !at.obstacles.is_empty());
    let stuck = BTreeSet::from_iter(stuck.map(|(seat, _)| seat.node));
    if scope == EvacuationScope::WhatCanMove && (1..release.len()).contains(&stuck.len()) {
        let rest = release.into_iter().filter(|node| !stuck.contains(node)).collect();
        return Box::pin(evacuate(scene, rest, scope)).await;
    }
    ranks.require_movable(&dealt)?;
    let fewest = ranks.consider(|planner| planner.refit(&dealt, |_| &usable));

    // With one domain left, no tie can be cut, so there is little to gain by spending time on watching.
    let one_domain = usable.iter().all(|node| node.id.domain() == usable[0].id.domain());
    let searches = may_rearrange && !(one_domain && fewest.is_some());
    if searches || scene.options.dry_run {
        ranks.watch(&usable).await?;
    }
    let fastest = ranks.consider(|planner| {
        let workload = ranks.workload.as_ref().filter(|_| searches)?;
        let gain = |moves| planner.forecast(workload, moves).gain;
        let moves = planner.plan(workload, &usable)?;
        let is_worth_it =
            fewest.as_ref().is_none_or(|fewest| gain(&moves) > gain(fewest) * GAIN_MIN);
        is_worth_it.then_some(moves.clone())
    });
    match fastest.or(fewest) {
        Some(moves) => Ok(Plan { release, ..ranks.plan(moves)? }),
        None => refuse(
            "the nodes that would be left lack the free memory or processor features for the ranks",
        ),
    }
}
