//! Jobs that grow together share the nodes, whether one command names them all or each has its own.

use std::collections::BTreeSet;

use anyhow::ensure;
use causeway_fleet::{Fleets, pool, stopped_nodes};
use causeway_membership::{DomainView, Job};
use causeway_membership_driver::Client;
use causeway_placement::{Availability, NamedTarget, Pool, Share};
use causeway_wire::{JobId, NodeId};

use crate::plan::Plan;
use crate::start::await_starting;
use crate::{Grow, Scene};

/// Plans again without the nodes that another job takes meanwhile. Their load would show too late.
pub async fn plan_apart(scene: &Scene<'_>, grow: &Grow) -> anyhow::Result<Plan> {
    let mut scene = scene.clone();
    scene.pool = takeable(scene.pool, &scene.domains, &scene.job, grow);
    loop {
        let plan = Plan::grow(&scene, &grow.gathered.shares, grow).await?;
        let is_named = |node: NodeId| {
            let mut places = grow.nodes.iter().filter_map(|at| scene.pool.place(&at.domain).ok());
            places.any(|place| matches!(place, NamedTarget::Node(named) if named.id == node))
        };
        let new = &BTreeSet::from_iter(plan.offer.iter().copied()) - &scene.nodes_in_use();
        let mut taken = scene.reserve(&Vec::from_iter(new)).await?;
        taken.retain(|&node| !is_named(node));
        if taken.is_empty() || grow.spread {
            return Ok(plan);
        }
        let names = scene.named(taken.iter().copied()).describe();
        eprintln!("causeway: planning again, since another job is taking {names}");
        scene.pool = scene.pool.only(|node| !taken.contains(&node.id));
    }
}

/// The nodes that a `grow` may count, start and plan with. Those of other jobs are among them only for a
/// job that grows alone, and asks for a whole domain, for them by name, or for more than run idle.
pub fn takeable(pool: Pool, domains: &[DomainView], job: &Job, grow: &Grow) -> Pool {
    let others = held_by_others(domains, Some(job.id()));
    let free = pool.clone().only(|node| !others.contains(&node.id));
    let is_counted = grow.nodes.iter().all(|share| share.count.is_some());
    let idle = free.clone().only(|node| node.availability != Availability::Stopped);
    if grow.is_part || is_counted && idle.offered(job.map(), &grow.nodes).is_ok() {
        free
    } else {
        pool
    }
}

fn held_by_others(domains: &[DomainView], job: Option<JobId>) -> BTreeSet<NodeId> {
    let uses = domains.iter().flat_map(|domain| &domain.uses);
    let is_others = |jobs: &[JobId]| !jobs.is_empty() && job.is_none_or(|job| !jobs.contains(&job));
    uses.filter(|(_, used)| is_others(&used.held_by)).map(|(&node, _)| node).collect()
}

/// Each job's name and part of a `grow a,b,c`: of each domain's free nodes, as many as its ranks' share.
/// There are no parts if one job has that whole name.
pub async fn divide(
    client: &Client,
    fleets: &Fleets,
    grow: &Grow,
) -> anyhow::Result<Vec<(String, Grow)>> {
    if client.job(&grow.options.job).await.is_ok() {
        return Ok(Vec::new());
    }
    let (mut jobs, mut parts) = (Vec::new(), Vec::new());
    for name in grow.options.job.split(',') {
        let job = client.job(name).await?;
        ensure!(!job.is_closed(), "job {name:?} has ended");
        ensure!(parts.iter().all(|(known, _)| known != name), "job {name:?} is named twice");
        let mut part = Grow { nodes: Vec::new(), is_part: true, ..grow.clone() };
        part.options.job = name.into();
        jobs.push(job);
        parts.push((name.to_owned(), part));
    }
    let shares = match grow.wait {
        Some(wait) => await_starting(client, fleets, &jobs[0], &grow.nodes, wait).await?,
        None => grow.nodes.clone(),
    };
    let domains = client.domains(&[]).await?;
    let pool = pool(&domains, None).with(stopped_nodes(&domains, fleets));
    let held = held_by_others(&domains, None);
    let sizes = Vec::from_iter(jobs.iter().map(|job| job.map().seats().len()));
    for Share { domain: name, count } in shares {
        let NamedTarget::Domain(domain) = pool.place(&name)? else {
            anyhow::bail!("{name} is one node; name a domain for several jobs to share");
        };
        if domains.iter().any(|view| view.id == domain && !view.is_reachable()) {
            return crate::refuse(format!("{name} is cut off"));
        }
        let free = pool.nodes().iter().filter(|node| {
            let is_open =
                !matches!(node.availability, Availability::Foreign | Availability::Drained);
            node.id.domain() == domain && is_open && !held.contains(&node.id)
        });
        let (free, needed) = (free.count(), count.unwrap_or(0).max(jobs.len() as u32));
        let total = count.map_or(free, |count| count as usize);
        ensure!(
            total.min(free) >= needed as usize,
            "{} jobs cannot share {total} nodes of {name}, which has {free} that no job holds",
            jobs.len()
        );
        for ((_, part), count) in parts.iter_mut().zip(apportion(total, &sizes)) {
            part.nodes.push(Share { domain: name.clone(), count: Some(count as u32) });
        }
    }
    let nodes = |part: &Grow| f64::from(part.nodes.iter().filter_map(|it| it.count).sum::<u32>());
    let total: f64 = parts.iter().map(|(_, part)| nodes(part)).sum();
    for (_, part) in &mut parts {
        part.bounds.divide_budget(nodes(part) / total);
    }
    Ok(parts)
}

/// Each gets one, and each further node goes to the job with the most ranks a node.
fn apportion(nodes: usize, sizes: &[usize]) -> Vec<usize> {
    let mut counts = vec![1; sizes.len()];
    for _ in sizes.len()..nodes {
        let by_need = |&a: &usize, &b: &usize| (sizes[a] * counts[b]).cmp(&(sizes[b] * counts[a]));
        let neediest = (0..sizes.len()).rev().max_by(by_need).expect("a job was named");
        counts[neediest] += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::apportion;

    #[test]
    fn nodes_go_by_ranks_and_every_job_gets_one() {
        assert_eq!(apportion(12, &[4, 4, 16]), [2, 2, 8]);
        assert_eq!(apportion(3, &[1, 1000]), [1, 2]);
        assert_eq!(apportion(5, &[2, 2]), [3, 2]);
    }
}
