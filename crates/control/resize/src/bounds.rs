//! What `grow` and `set` do about a burst's bounds: they check them before anything is started, and log them.

mod options;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{bail, ensure};
use causeway_fleet::{Fleets, stopped_nodes};
use causeway_membership::{
    Amendment, Bounds, BoundsChange, BurstEvent, Job, Money, OfferEvent, OfferView, Tariffs,
    WallTime, WayHome,
};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_placement::{Availability, BURST_USUAL, GAIN_MIN, Prices};
use causeway_wire::{DomainId, NodeId, SnapshotPolicy};
use serde::Serialize;

pub use self::options::BoundOptions;
use crate::plan::Plan;
use crate::{Grow, Scene, refuse, standing};

/// What a `grow` is forecast to cost, with its spares and bytes, and when it ends.
#[derive(Clone, Default, Serialize)]
pub struct Quote {
    /// Both are absent if nothing that it uses has a price.
    cost_per_hour: Option<f64>,
    cost: Option<f64>,
    burst_seconds: Option<f64>,
    /// The option that ends the burst after that time.
    #[serde(skip)]
    bound: Option<&'static str>,
}

impl Quote {
    pub fn print(&self) {
        let Some(seconds) = self.burst_seconds else { return };
        let length = spell(Duration::from_secs_f64(seconds));
        if let Some((hour, all)) = self.cost_per_hour.zip(self.cost) {
            println!(
                "cost: about {} an hour, and {} in {length}",
                Money::new(hour),
                Money::new(all)
            );
        }
        if let Some(option) = self.bound {
            println!("to keep to its {option}, the job is home again in about {length}");
        }
    }
}

fn spell(time: Duration) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(time.as_secs_f64().round() as u64))
}

/// The way home, if it is this plan's move or that move's reverse.
pub fn way(plan: &Plan) -> WayHome {
    WayHome { stall: plan.transfer.stall, wide_area_bytes: plan.transfer.wide_area_bytes }
}

pub fn prices(tariffs: &Tariffs) -> Prices {
    let mut prices = Prices::default();
    for (&domain, tariff) in tariffs {
        let listed = tariff.listed.iter().map(|(&node, price)| (node, price.amount()));
        prices.insert(domain, tariff.per_node_hour.amount(), tariff.per_gb_sent.amount(), listed);
    }
    prices
}

/// Bounds are kept by the leading registrar's clock.
async fn leaders_time(client: &Client, job: &Job) -> anyhow::Result<WallTime> {
    match client.account(job.id()).await? {
        Some(account) => Ok(account.until()),
        None => Ok(WallTime(std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64)),
    }
}

fn standing_bounds(offer: Option<&OfferView>) -> Bounds {
    let burst = offer.map(|view| &view.offer.burst).filter(|burst| burst.is_under_way());
    burst.map(|burst| burst.bounds).unwrap_or_default()
}

async fn log(client: &Client, job: &Job, event: BurstEvent) -> anyhow::Result<Option<OfferView>> {
    client.offer(job.id(), Some(OfferEvent::Burst(event))).await
}

async fn log_prices(client: &Client, fleets: &Fleets, job: &Job) -> anyhow::Result<()> {
    let tariffs = fleets.tariffs();
    if !tariffs.is_empty() {
        log(client, job, BurstEvent::Price(tariffs)).await?;
    }
    Ok(())
}

/// The same `grow`, with its bounds on the leader's clock and its forecast's length. From here on the log counts
/// what its machines cost.
pub async fn resolve(
    client: &Client,
    fleets: &Fleets,
    job: &Job,
    grow: &Grow,
) -> anyhow::Result<Grow> {
    let now = leaders_time(client, job).await?;
    let bounds_change = grow.bounds.resolve(now)?;
    check_abandonment(Bounds::default().changed(bounds_change), job, job.snapshot_policy())?;
    let offer = client.offer(job.id(), None).await?;
    let until = standing_bounds(offer.as_ref()).changed(bounds_change).until;
    if !grow.options.dry_run && !grow.once {
        log_prices(client, fleets, job).await?;
    }
    let left = until.map(|until| until.since(now)).filter(|left| !left.is_zero());
    Ok(Grow { bounds_change, burst: grow.burst.or(left), ..grow.clone() })
}

fn check_abandonment(bounds: Bounds, job: &Job, snapshots: SnapshotPolicy) -> anyhow::Result<()> {
    ensure!(
        bounds.abandon_after.is_none()
            || job.spec().settings.elastic
            || snapshots != SnapshotPolicy::Off,
        "--abandon-after goes back to a snapshot, and the job takes none; see `causeway set --snapshots`"
    );
    Ok(())
}

/// Fails if the cluster file would keep the bounds from being met in these clouds.
fn check(
    bounds: Bounds,
    clouds: &BTreeSet<DomainId>,
    client: &Client,
    fleets: &Fleets,
    logged: &Tariffs,
) -> anyhow::Result<()> {
    ensure!(
        bounds == Bounds::default() || !clouds.is_empty(),
        "--until, --budget and --abandon-after bound a burst into a cloud, and the job has no node or offer in one"
    );
    for &cloud in clouds {
        let name = client.mesh().cluster().domain_name(cloud);
        let is_priced = match fleets.of(cloud).next() {
            Some(_) => fleets.of(cloud).all(|pool| pool.price_per_node_hour.is_some()),
            None => logged.contains_key(&cloud),
        };
        ensure!(
            bounds.budget.is_none() || is_priced,
            "--budget needs a `price_per_node_hour` in each nodes.{name} of the cluster file"
        );
        ensure!(
            !bounds.has_end() || fleets.of(cloud).all(|it| it.start.is_none() || it.stop.is_some()),
            "nodes.{name} has a `start` command and no `stop`, so the burst's end would leave its machines running"
        );
    }
    Ok(())
}

/// Refuses a plan that leaves no time or money for the burst. A budget shortens the plan's horizon.
pub async fn quote(
    plan: &mut Plan,
    grow: &Grow,
    scene: &Scene<'_>,
    client: &Client,
    fleets: &Fleets,
) -> anyhow::Result<Quote> {
    let offer = client.offer(scene.job.id(), None).await?;
    let now = leaders_time(client, &scene.job).await?;
    let mut burst = offer.map(|view| view.offer.burst).unwrap_or_default();
    if !burst.is_under_way() {
        burst = burst.successor(now);
    }
    let terms = standing::terms(grow, plan, scene, fleets);
    let mut nodes = BTreeSet::from_iter(plan.map.seats().iter().map(|seat| seat.node));
    let mut clouds = BTreeSet::from_iter(nodes.iter().map(|node| node.domain()));
    clouds.extend(terms.keys());
    clouds.remove(&DomainId::HOME);
    burst.bounds = burst.bounds.changed(grow.bounds_change);
    check(burst.bounds, &clouds, client, fleets, &burst.tariffs)?;
    burst.tariffs.extend(fleets.tariffs());
    burst.way_home.stall = burst.way_home.stall.max(plan.transfer.stall);
    burst.way_home.wide_area_bytes += plan.transfer.wide_area_bytes;

    let running = scene.pool.clone().only(|node| node.availability != Availability::Stopped);
    let all = running.with(stopped_nodes(&scene.domains, fleets));
    for (&domain, terms) in terms.iter().filter(|_| !grow.once) {
        let is_idle = |node: &NodeId| node.domain() == domain && !nodes.contains(node);
        let idle = all.nodes().iter().map(|node| node.id).filter(is_idle);
        let spares = idle.filter(|&node| terms.covers(node)).take(terms.spares_wanted());
        nodes.extend(Vec::from_iter(spares));
    }
    let bytes = plan.forecast.map_or(0.0, |forecast| forecast.wide_area_bytes_per_hour);
    let per_hour = Money::new(prices(&burst.tariffs).per_hour(&nodes, bytes));

    let mut length = grow.burst.unwrap_or(BURST_USUAL);
    let left = burst.time_left(per_hour, now);
    if let Some((left, bound)) = left {
        let (stall, lead) = (plan.transfer.stall, burst.lead(now));
        // The forecast charges a stall for each way.
        let net_gain =
            plan.expectation.and(plan.forecast).map(|it| it.net_gain(stall, left + stall));
        if left <= stall || net_gain.is_some_and(|gain| gain < GAIN_MIN) {
            let price = if per_hour == Money::ZERO {
                String::new()
            } else {
                format!(", at {per_hour} an hour")
            };
            return refuse(format!(
                "the burst's {0} leaves too little: the way out takes about {1:.1} s, and {2} are kept for the way home and the stop{price}; raise {0}, or ask for fewer nodes",
                bound.option(),
                stall.as_secs_f64(),
                spell(lead)
            ));
        }
        length = left + lead;
        let horizon = grow.burst.map_or(length, |asked| asked.min(length));
        plan.expectation.iter_mut().for_each(|expectation| expectation.burst = horizon);
        if let Some(Amendment::Stand { burst, .. }) = &mut plan.amendment {
            burst.length = horizon;
        }
    }
    let is_priced = clouds.iter().any(|cloud| burst.tariffs.contains_key(cloud));
    Ok(Quote {
        cost_per_hour: is_priced.then(|| per_hour.amount()),
        cost: is_priced.then(|| per_hour.over(length).amount()),
        burst_seconds: Some(length.as_secs_f64()),
        bound: left.map(|(_, bound)| bound.option()),
    })
}

/// A change by `set` that has passed its checks.
pub struct Rebinding(BoundsChange, Fleets);

impl Rebinding {
    /// There is none if the options change no bound. `snapshots` is the policy that the same command sets.
    pub async fn check(
        client: &Client,
        cluster: &Cluster,
        job: &Job,
        snapshots: Option<SnapshotPolicy>,
        options: &BoundOptions,
    ) -> anyhow::Result<Option<Self>> {
        let change = options.resolve(leaders_time(client, job).await?)?;
        if change == BoundsChange::default() {
            return Ok(None);
        }
        let (fleets, bounds) = (Fleets::load(cluster)?, Bounds::default().changed(change));
        check_abandonment(bounds, job, snapshots.unwrap_or(job.snapshot_policy()))?;
        ensure!(!job.is_closed(), "job {:?} has ended", job.spec().name);
        let offer = client.offer(job.id(), None).await?.map(|view| view.offer).unwrap_or_default();
        let mut clouds = job.domains();
        clouds.extend(offer.terms.keys());
        clouds.remove(&DomainId::HOME);
        check(bounds, &clouds, client, &fleets, &offer.burst.tariffs)?;
        Ok(Some(Self(change, fleets)))
    }

    pub async fn log(self, client: &Client, job: &Job) -> anyhow::Result<()> {
        log_prices(client, &self.1, job).await?;
        let view = log(client, job, BurstEvent::Bind(self.0)).await?;
        let Some(offer) = view.map(|view| view.offer).filter(|it| it.burst.is_under_way()) else {
            bail!("the job's burst has ended, so its bounds are unchanged");
        };
        if offer.terms.is_empty() && offer.burst.recall.is_none() {
            eprintln!(
                "causeway: no offer stands, so lost nodes are not replaced, and a move home that has begun goes on; `causeway grow` makes one"
            );
        }
        if let Some((left, bound)) =
            offer.burst.time_left(offer.burst.cost_per_hour(), offer.counted())
        {
            let (option, left) = (bound.option(), spell(left));
            eprintln!("causeway: to keep to its {option}, the job starts for home in about {left}");
        }
        Ok(())
    }
}
