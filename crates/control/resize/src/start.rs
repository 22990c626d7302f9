//! What `grow` does before it plans for good: it waits for nodes that are starting, and starts others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_fleet::{Fleet, Fleets, NodeList, Spent, pool, stopped_nodes};
use causeway_membership::{BurstEvent, Job, OfferEvent};
use causeway_membership_driver::Client;
use causeway_placement::{Availability, NamedTarget, Node, Pool, Share};
use causeway_wire::{DomainId, JobId, NodeId};

use super::plan::Plan;
use super::sharing::takeable;
use super::{Grow, Refusal, Report, Scene, bounds};

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// Nothing says how many nodes a domain that is named without a count will have. They have all come when
/// no other has for this long.
const ARRIVALS_QUIET: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Gathered {
    /// The shares to grow by: the user's, less the nodes that did not come.
    pub shares: Vec<Share>,
    /// Those that were started, and came.
    pub started: BTreeSet<NodeId>,
    /// Those that were offered and left off, which can be the spares.
    pub unstarted: BTreeSet<NodeId>,
    /// If some did not come, how many nodes the job would have had in their domains.
    pub wanted: BTreeMap<DomainId, usize>,
}

/// `None` is the end of a dry run.
pub async fn gather(
    client: &Client,
    fleets: &Fleets,
    job: &Arc<Job>,
    grow: &Grow,
    report: &mut Report,
    leave_supplier: impl AsyncFnOnce(JobId),
) -> anyhow::Result<Option<Gathered>> {
    // The deadline must leave time for the resize itself.
    let limited =
        |wait: Duration| grow.options.deadline.map_or(wait, |deadline| wait.min(deadline / 2));
    let mut shares = grow.nodes.clone();
    if let Some(wait) = grow.wait {
        shares = await_starting(client, fleets, job, &shares, limited(wait)).await?;
    }
    if !fleets.can_start() {
        return Ok(Some(Gathered { shares, ..Gathered::default() }));
    }
    let domains = client.domains(&[]).await?;
    let with_stopped = pool(&domains, Some(job)).with(stopped_nodes(&domains, fleets));
    let with_stopped = takeable(with_stopped, &domains, job, grow);
    let is_stopped = |pool: &Pool, node| {
        pool.node(node).is_some_and(|at| at.availability == Availability::Stopped)
    };
    let offered = with_stopped.offered(job.map(), &shares).unwrap_or_default();
    let stopped =
        BTreeSet::from_iter(offered.into_iter().filter(|&node| is_stopped(&with_stopped, node)));
    let clouds = BTreeSet::from_iter(stopped.iter().map(|node| node.domain()));
    // A dry run starts nothing, so it needs no relay there.
    let wanted = clouds.iter().filter(|_| !grow.options.dry_run);
    let wanted = Vec::from_iter(wanted.map(|&cloud| with_stopped.domain_name(cloud)));
    let is_too_many =
        |share: &Share| share.count.is_some() && startable(&with_stopped, fleets, share);
    if stopped.is_empty() && !shares.iter().any(is_too_many) {
        return Ok(Some(Gathered { shares, ..Gathered::default() }));
    }

    let named = Vec::from_iter(wanted.iter().map(String::as_str));
    let (mut spent, mut supplier) = (Spent::default(), Some(leave_supplier));
    let mut wanted = BTreeMap::new();
    loop {
        let job = client.job_by_id(job.id()).await?;
        let mut scene = Scene::look(client, job, &grow.options, &named).await?.priced(fleets);
        clouds.iter().for_each(|&cloud| scene.tell_if_unmeasured(cloud));
        let is_left = |node: &Node| !spent.has(node);
        let left = stopped_nodes(&scene.domains, fleets).into_iter().filter(is_left);
        scene.pool = takeable(scene.pool.with(left), &scene.domains, &scene.job, grow);
        let asked = if spent.is_empty() {
            shares.clone()
        } else {
            available(&scene.pool, &scene.job, &shares)
        };
        let planned = async {
            let mut plan = Plan::grow(&scene, &asked, grow).await?;
            let quote = bounds::quote(&mut plan, grow, &scene, client, fleets).await?;
            anyhow::Ok((plan, quote))
        };
        let (plan, quote) = match planned.await {
            Err(error) if !spent.is_empty() && error.is::<Refusal>() => {
                eprintln!("causeway: not starting the next pool, since {error}");
                break;
            }
            planned => planned?,
        };
        let needed = plan.offer.iter().filter(|&&node| is_stopped(&scene.pool, node));
        let needed = NodeList::new(needed.map(|&node| (node, scene.node_name(node).to_owned())));
        if grow.options.dry_run {
            report.quote = quote;
            report.plan(&plan, &scene);
            report.would_start(needed);
            return Ok(None);
        }
        let reach = fleets.admit_starts(client, &needed, &[]).await?;
        let reserved = report.starts.reserve(client, &needed).await?;
        report.started_nodes.append(reserved.clone());
        let is_rental = !grow.once && !reserved.is_empty();
        if is_rental {
            // Whatever becomes of this command, another will then stop them.
            let rent = OfferEvent::RentAhead(reserved.ids().collect());
            client.offer(scene.job.id(), Some(rent)).await?;
            if let Some(leave_supplier) = supplier.take() {
                leave_supplier(scene.job.id()).await;
            }
        }
        let (began, wait) =
            (Instant::now(), |fleet: &Fleet| limited(grow.wait.unwrap_or(fleet.wait)));
        let missing = report.starts.start_all(client, fleets, &reach, &reserved, wait).await?;
        if is_rental && missing.len() < reserved.len() {
            let booted = OfferEvent::Burst(BurstEvent::Booted(began.elapsed()));
            client.offer(scene.job.id(), Some(booted)).await?;
        }
        let planned = crate::standing::nodes_by_domain(&plan.map);
        for domain in missing.ids().map(NodeId::domain) {
            wanted.entry(domain).or_insert(planned[&domain].len());
        }
        report.missing_nodes.append(missing.clone());
        if !spent.fall_back(fleets, &missing) {
            break;
        }
    }
    let (job, domains) = (client.job_by_id(job.id()).await?, client.domains(&[]).await?);
    let live = takeable(pool(&domains, Some(&job)), &domains, &job, grow);
    let came = available(&live, &job, &shares);
    if came.is_empty() {
        return super::refuse("none of the nodes that were started came");
    }
    let started = report.started_nodes.ids().filter(|&node| !report.missing_nodes.contains(node));
    let unstarted = stopped.into_iter().filter(|&it| !report.started_nodes.contains(it)).collect();
    Ok(Some(Gathered { shares: came, started: started.collect(), unstarted, wanted }))
}

/// Whether a start command can supply the share.
fn startable(pool: &Pool, fleets: &Fleets, share: &Share) -> bool {
    match pool.place(&share.domain) {
        Ok(NamedTarget::Domain(domain)) => fleets.of(domain).any(|fleet| fleet.start.is_some()),
        Ok(NamedTarget::Node(node)) => node.availability == Availability::Stopped,
        Err(_) => false,
    }
}

/// How many nodes a share's domain or node can add to the job now.
fn supply(pool: &Pool, job: &Job, share: &Share) -> u32 {
    let all =
        pool.offered(job.map(), &[Share { count: None, ..share.clone() }]).unwrap_or_default();
    let used = BTreeSet::from_iter(job.map().seats().iter().map(|seat| seat.node));
    all.iter().filter(|node| !used.contains(node)).count() as u32
}

/// The shares, cut down to the nodes that there are.
fn available(pool: &Pool, job: &Job, shares: &[Share]) -> Vec<Share> {
    let cut_down = |share: &Share| {
        let supply = Some(supply(pool, job, share)).filter(|&supply| supply > 0)?;
        Some(Share { count: share.count.map(|count| count.min(supply)), ..share.clone() })
    };
    shares.iter().filter_map(cut_down).collect()
}

/// Waits for the nodes that someone else is starting, and for their relays.
pub async fn await_starting(
    client: &Client,
    fleets: &Fleets,
    job: &Job,
    shares: &[Share],
    wait: Duration,
) -> anyhow::Result<Vec<Share>> {
    let began = Instant::now();
    let (mut supplies, mut changed) = (Vec::new(), began);
    loop {
        let domains = client.domains(&[]).await?;
        let reachable = Vec::from_iter(domains.iter().filter(|at| at.is_reachable()).cloned());
        let pool = pool(&domains, Some(job)).with(stopped_nodes(&reachable, fleets));
        let now = Vec::from_iter(shares.iter().map(|share| supply(&pool, job, share)));
        if now != supplies {
            (supplies, changed) = (now, Instant::now());
        }
        let is_complete =
            |(share, &supply): (&Share, &u32)| match (share.count, pool.place(&share.domain)) {
                (Some(count), _) => supply >= count,
                (None, Ok(NamedTarget::Node(_))) => true,
                (None, Ok(NamedTarget::Domain(_))) if supply > 0 => {
                    startable(&pool, fleets, share) || changed.elapsed() >= ARRIVALS_QUIET
                }
                (None, _) => false,
            };
        if shares.iter().zip(&supplies).all(is_complete) {
            return Ok(shares.to_vec());
        } else if began.elapsed() >= wait {
            let came = available(&pool, job, shares);
            if came.is_empty() {
                return Ok(shares.to_vec());
            } else if came != shares {
                eprintln!(
                    "causeway: not all the nodes came in {wait:.0?}; going on with those that did"
                );
            }
            return Ok(came);
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
