//! From a command's words to the change that it asks for, with what that will cost and bring.

use std::collections::BTreeSet;
use std::time::Duration;

use causeway_placement::{
    Cargo, Forecast, GAIN_MIN, Links, PlacementError, Share, Situation, Transfer, Workload,
};
use causeway_snapshot::Survey;
use causeway_wire::{Change, MemberId, NodeId, RankMap};

use super::scene::{LINK_ASSUMED, LINK_HOPED, Scene};
use super::{Command, refuse};

/// The default deadline is this, plus a multiple of the forecast stall that suits a link far slower
/// than the one assumed.
const DEADLINE_BASE: Duration = Duration::from_secs(30);
const DEADLINE_STALLS: u32 = 20;

type Moves = Vec<(MemberId, NodeId)>;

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
    stall_min: Duration,
    pub forecast: Option<Forecast>,
}

impl Plan {
    pub async fn make(command: &Command, scene: &Scene<'_>) -> anyhow::Result<Self> {
        let (pool, map) = (&scene.pool, scene.job.map());
        match command {
            Command::Grow { nodes, spread: false, .. } => {
                grow(scene, fits(pool.offered(map, nodes))?).await
            }
            Command::Grow { nodes, spread: true, .. } => {
                spread(scene, fits(pool.offered(map, nodes))?).await
            }
            Command::Shrink { nodes, .. } => shrink(scene, nodes).await,
            Command::Move { moves, .. } => ordered(scene, fits(pool.relocate(map, moves))?).await,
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

    fn of(scene: &Scene, change: Change) -> anyhow::Result<Self> {
        let map = scene.job.map().apply(&change)?;
        let (offer, release, unused, transfer, stall_min) = Default::default();
        Ok(Self { change, map, offer, release, unused, transfer, stall_min, forecast: None })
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

/// What the ranks said of themselves.
struct Ranks<'a> {
    scene: &'a Scene<'a>,
    links: Links,
    links_hoped: Links,
    surveys: Vec<Survey>,
    workload: Option<Workload>,
}

impl<'a> Ranks<'a> {
    /// Surveys the ranks on `nodes`, and perhaps watches them all.
    async fn ask(
        scene: &'a Scene<'a>,
        nodes: &BTreeSet<NodeId>,
        watch: bool,
    ) -> anyhow::Result<Self> {
        let surveys = scene.survey(nodes).await?;
        let workload = if watch { scene.watch().await? } else { None };
        let (links, links_hoped) =
            (scene.link_model(LINK_ASSUMED).await, scene.link_model(LINK_HOPED).await);
        Ok(Self { scene, links, links_hoped, surveys, workload })
    }

    fn consider<T>(&self, question: impl FnOnce(&Situation) -> T) -> T {
        let cargo =
            |survey: &Survey| Cargo { bytes: survey.bytes, movable: survey.obstacles.is_empty() };
        question(&Situation {
            pool: &self.scene.pool,
            map: self.scene.job.map(),
            links: &self.links,
            cargo: &self.surveys.iter().map(cargo).collect::<Vec<_>>(),
            runs_on: &|rank, node| self.scene.can_run(node, &self.surveys[rank]),
        })
    }

    /// The first of the chosen ranks that cannot move, and why.
    fn obstacle(&self, chosen: impl Fn(MemberId) -> bool) -> Option<String> {
        let map = self.scene.job.map();
        let mut ranks = map.seats().iter().zip(&self.surveys);
        let (seat, survey) =
            ranks.find(|(seat, survey)| !survey.obstacles.is_empty() && chosen(seat.member))?;
        let (rank, node) = (map.rank(seat.member)?, self.scene.node_name(seat.node));
        Some(format!("rank {rank} on {node} cannot move: {}", survey.obstacles.join("; ")))
    }

    fn require_movable(&self, moves: &Moves) -> anyhow::Result<()> {
        let movers: BTreeSet<_> = moves.iter().map(|&(member, _)| member).collect();
        self.obstacle(|member| movers.contains(&member)).map_or(Ok(()), refuse)
    }

    fn plan(&self, moves: Moves) -> anyhow::Result<Plan> {
        self.require_movable(&moves)?;
        let (transfer, stall_min, forecast) = self.consider(|situation| {
            let forecast =
                self.workload.as_ref().map(|workload| situation.forecast(workload, &moves));
            let hoped = Situation { links: &self.links_hoped, ..*situation };
            (situation.transfer(&moves), hoped.transfer(&moves).stall, forecast)
        });
        Ok(Plan { transfer, stall_min, forecast, ..Plan::of(self.scene, Change::Move(moves))? })
    }
}

/// Moves that need no planning. The job is watched only to forecast a dry run.
async fn ordered(scene: &Scene<'_>, moves: Moves) -> anyhow::Result<Plan> {
    let sources =
        moves.iter().filter_map(|&(member, _)| scene.job.seat(member)).map(|seat| seat.node);
    Ranks::ask(scene, &sources.collect(), scene.options.dry_run).await?.plan(moves)
}

async fn spread(scene: &Scene<'_>, offer: Vec<NodeId>) -> anyhow::Result<Plan> {
    let ranks = Ranks::ask(scene, &scene.nodes_in_use(), scene.options.dry_run).await?;
    let stays = |rank: usize| !ranks.surveys[rank].obstacles.is_empty();
    let moves = scene.pool.spread(scene.job.map(), &offer, stays);
    match ranks.obstacle(|_| true) {
        Some(obstacle) if moves.is_empty() => return refuse(obstacle),
        Some(obstacle) => eprintln!("causeway: {obstacle}; the others are spread around it"),
        None => {}
    }
    Ok(Plan { offer, ..ranks.plan(moves)? })
}

async fn grow(scene: &Scene<'_>, offered: Vec<NodeId>) -> anyhow::Result<Plan> {
    let ranks = Ranks::ask(scene, &scene.nodes_in_use(), true).await?;
    let Some(workload) = &ranks.workload else {
        return refuse(
            "a rank gave no profile: it is stopped, or has not called MPI_Init; try again, or pass --spread",
        );
    };
    let usable = scene.pool.usable(scene.job.map(), &offered, &[]);
    let (moves, spread_gain) = ranks.consider(|situation| {
        let spread = scene.pool.spread(scene.job.map(), &offered, |_| false);
        (
            situation.plan(workload, &usable).unwrap_or_default(),
            situation.forecast(workload, &spread).gain,
        )
    });
    let plan = ranks.plan(moves)?;
    let gain = plan.forecast.map_or(1.0, |forecast| forecast.gain);
    if gain < GAIN_MIN {
        let cause = match ranks.obstacle(|_| true) {
            Some(obstacle) if spread_gain >= GAIN_MIN => obstacle,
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
    let used: BTreeSet<_> = plan.map.seats().iter().map(|seat| seat.node).collect();
    let (offer, unused) = offered.iter().partition(|node| used.contains(node));
    Ok(Plan { offer, unused, ..plan })
}

async fn shrink(scene: &Scene<'_>, shares: &[Share]) -> anyhow::Result<Plan> {
    let (pool, map) = (&scene.pool, scene.job.map());
    // A whole domain goes with every node that the job holds there, live or not.
    let mut release: BTreeSet<_> = fits(pool.released(map, shares))?.into_iter().collect();
    for share in shares.iter().filter(|share| share.count.is_none()) {
        let domain = pool.domain(&share.domain)?;
        let held = scene.job.offered().iter().chain(scene.job.hosts());
        release.extend(held.filter(|node| node.domain() == domain));
    }
    let release: Vec<_> = release.into_iter().collect();
    let plain = fits(pool.evacuate(map, &release))?;
    if plain.is_empty() {
        return Ok(Plan { release, ..Plan::of(scene, Change::Move(plain))? });
    }

    let mut ranks = Ranks::ask(scene, &scene.nodes_in_use(), false).await?;
    ranks.require_movable(&plain)?;
    let usable = pool.usable(map, &[], &release);
    // With one domain left, no tie can be cut, so there is little to gain by spending time on watching.
    let one_domain = usable.iter().all(|node| node.id.domain() == usable[0].id.domain());
    let simple = one_domain && ranks.consider(|situation| situation.has_room(&plain));
    if !simple || scene.options.dry_run {
        ranks.workload = scene.watch().await?;
    }
    let moves = match &ranks.workload {
        Some(workload) if !simple => {
            match ranks.consider(|situation| situation.plan(workload, &usable)) {
                Some(moves) => moves,
                None => {
                    return refuse(
                        "the nodes that would be left lack the memory or processor features for the ranks",
                    );
                }
            }
        }
        _ => plain,
    };
    Ok(Plan { release, ..ranks.plan(moves)? })
}
