//! `causeway plan`: a `grow --dry-run` whose clouds may be only described, and whose job may be only a recording.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_fleet::{Fleet, Fleets, stopped_nodes};
use causeway_membership::DomainView;
use causeway_membership_driver::Client;
use causeway_placement::{NamedTarget, Share};
use causeway_wire::{DomainId, NodeId};

use crate::plan::Plan;
use crate::recording::Recording;
use crate::request::{duration, seconds};
use crate::scene::RoundTrips;
use crate::sharing::takeable;
use crate::{Grow, Options, Report, Scene, bounds, refuse};

const NODES_MAX: u32 = 100_000;

#[derive(clap::Args)]
pub struct WhatIf {
    /// It may have ended
    job: String,
    /// As for `grow`. With --cores, a cloud need not be in the cluster file
    #[arg(required = true, value_name = "DOMAIN[:NODES]")]
    clouds: Vec<Share>,
    #[command(flatten)]
    machines: Machines,
    /// The round trip to each cloud [default: as measured, or 60]
    #[arg(long, value_name = "MS", value_parser = number(0.0, 1e4), allow_negative_numbers = true)]
    rtt_ms: Option<f64>,
    /// How much longer than at home a round trip between two of a cloud's nodes takes
    #[arg(long, value_name = "MS", default_value = "0", value_parser = number(0.0, 1e4), allow_negative_numbers = true)]
    node_rtt_ms: f64,
    /// The links' rate [default: as measured; at least 1000 if they have never been full]
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..), allow_negative_numbers = true)]
    link_mbit: Option<u32>,
    /// How long the burst would last, in seconds or as 90m or 2h [default: 4h]
    #[arg(long = "for", value_name = "DURATION", value_parser = duration)]
    burst: Option<Duration>,
    /// Watch a running job for this long [default: until it repeats itself]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    watch: Option<Duration>,
}

/// Any of these puts imagined machines in the place of each cloud's own.
#[derive(Default, PartialEq, clap::Args)]
struct Machines {
    /// The most nodes in each cloud that has no count [default: as it has, or a core for each rank]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(NODES_MAX)), allow_negative_numbers = true)]
    nodes: Option<u32>,
    /// Each node's cores [default: as the cloud's nodes have]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..=4096), allow_negative_numbers = true)]
    cores: Option<u32>,
    /// Each node's memory [default: as much for each core as the cloud's nodes have, or enough]
    #[arg(long, value_name = "GB", value_parser = number(0.001, 1e6), allow_negative_numbers = true)]
    memory_gb: Option<f64>,
    /// A node's price for an hour [default: as much for each core as in the cluster file]
    #[arg(long, value_name = "AMOUNT", value_parser = number(0.0, 1e9), allow_negative_numbers = true)]
    price: Option<f64>,
}

fn number(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| format!("expected a number from {least} to {most}"))
    }
}

impl WhatIf {
    /// Puts the plan into `report`, or refuses as `grow` would. It changes nothing.
    pub async fn forecast(
        &self,
        client: &Client,
        mut fleets: Fleets,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let (job, watch, link_mbit) = (self.job.clone(), self.watch, self.link_mbit);
        let options = Options { job, dry_run: true, deadline: None, watch, link_mbit };
        let mut scene = self.look(client, &options).await?;
        let shares = self.clouds.iter().map(|share| self.provide(share, &mut scene, &mut fleets));
        let shares = shares.collect::<anyhow::Result<Vec<_>>>()?;
        let grow = &Grow::of(options.clone(), shares, self.burst);
        let mut scene = scene.with_stopped(&fleets).priced(&fleets);
        scene.pool = takeable(scene.pool, &scene.domains, &scene.job, grow);
        for share in &grow.nodes {
            let cloud = match scene.pool.place(&share.domain)? {
                NamedTarget::Domain(domain) => domain,
                NamedTarget::Node(node) => node.id.domain(),
            };
            let time = |ms: f64| Duration::from_secs_f64(ms / 1e3);
            let (outside, inside) = (self.rtt_ms.map(time), time(self.node_rtt_ms));
            scene.round_trips.insert(cloud, RoundTrips { outside, inside });
            if outside.is_none() {
                scene.tell_if_unmeasured(cloud);
            }
        }
        let mut plan = Plan::grow(&scene, &grow.nodes, grow).await?;
        report.quote = bounds::quote(&mut plan, grow, &scene, client, &fleets).await?;
        report.plan(&plan, &scene);
        report.whole_burst(&plan, scene.recording.map(|recording| recording.taken));
        Ok(())
    }

    async fn look<'a>(
        &self,
        client: &'a Client,
        options: &'a Options,
    ) -> anyhow::Result<Scene<'a>> {
        let job = client.job(&self.job).await?;
        if !job.is_closed() && !client.mesh().id().is_reader() {
            return Scene::look(client, job, options, &[]).await;
        }
        let cause = if job.is_closed() { "has ended" } else { "cannot be watched by a reader" };
        let Some(recording) = Recording::fetch(client, &job).await else {
            return refuse(format!(
                "job {:?} {cause}, and no registrar has a recording of it. The first is made after about 15 s with all ranks at home",
                self.job
            ));
        };
        let age = Duration::from_secs(recording.taken.elapsed().unwrap_or_default().as_secs());
        let age = humantime::format_duration(age);
        eprintln!(
            "causeway: job {:?} {cause}, so this is for the job as it ran {age} ago",
            self.job
        );
        Scene::replay(client, Arc::new(recording), options).await
    }

    /// Makes the share's nodes known to `scene` and `fleets`, if they are imagined. Gives the share to grow by.
    fn provide(
        &self,
        share: &Share,
        scene: &mut Scene,
        fleets: &mut Fleets,
    ) -> anyhow::Result<Share> {
        let name = &share.domain;
        let known = scene.domains.iter().position(|domain| domain.name == *name);
        if self.machines == Machines::default() {
            let pool = scene.pool.clone().with(stopped_nodes(&scene.domains, fleets));
            let place = pool
                .place(name)
                .map_err(|error| anyhow::anyhow!("{error}; --cores describes a new cloud"))?;
            if matches!(place, NamedTarget::Node(_))
                || pool
                    .nodes()
                    .iter()
                    .any(|it| Some(it.id.domain()) == known.map(|at| scene.domains[at].id))
            {
                return Ok(share.clone());
            }
        }
        ensure!(
            known.is_some() || scene.pool.place(name).is_err(),
            "{name} is one node, and only a cloud can be described"
        );
        let at = match known {
            Some(at) => at,
            None => add_domain(&mut scene.domains, name)?,
        };
        ensure!(
            scene.domains[at].id != DomainId::HOME,
            "{name} is home, and only a cloud can be described"
        );
        let fleet =
            self.imagine(share, &scene.domains[at], scene.job.map().seats().len(), fleets)?;
        fleets.replace(fleet);
        let used = scene.nodes_in_use();
        scene.domains[at].nodes.retain(|node| used.contains(&node.id));
        Ok(share.clone())
    }

    /// What the options leave open is as in the cloud's first pool, or else as its running nodes are.
    fn imagine(
        &self,
        share: &Share,
        cloud: &DomainView,
        ranks: usize,
        fleets: &Fleets,
    ) -> anyhow::Result<Fleet> {
        let (machines, name, first) = (&self.machines, &cloud.name, fleets.of(cloud.id).next());
        let listed = first.filter(|it| it.cores > 0).map(|it| (it.cores, it.memory_bytes));
        let model = listed.or(cloud.nodes.first().map(|it| (it.cores, it.memory_bytes)));
        let cores = machines.cores.or(model.map(|(cores, _)| cores.max(1))).with_context(|| {
            format!("no node of {name} runs, and the cluster file does not give their size; pass --cores")
        })?;
        let scale = model.map_or(1.0, |(own, _)| f64::from(cores) / f64::from(own.max(1)));
        let memory = model.map(|(_, bytes)| bytes as f64 * scale).filter(|&bytes| bytes > 0.0);
        let memory = machines.memory_gb.map(|gb| gb * 1e9).or(memory).unwrap_or(f64::MAX);
        let existing =
            fleets.of(cloud.id).map(|it| it.names.len()).sum::<usize>().max(cloud.nodes.len());
        let usual = if existing > 0 { existing } else { ranks.div_ceil(cores as usize) };
        let count = share.count.or(machines.nodes).unwrap_or(usual as u32);
        ensure!(count <= NODES_MAX, "{share} has more than {NODES_MAX} nodes");
        let names = (0..count).map(|at| format!("{name}-imagined-{at}"));
        let listed_price = first.and_then(|it| it.price_per_node_hour).map(|price| price * scale);
        Ok(Fleet {
            domain: cloud.id,
            domain_name: name.clone(),
            names: names.map(|name| (NodeId::new(cloud.id, &name), name)).collect(),
            cores,
            memory_bytes: memory as u64,
            is_imagined: true,
            price_per_node_hour: machines.price.or(listed_price),
            price_per_gb_sent: fleets.of(cloud.id).find_map(|it| it.price_per_gb_sent),
            ..Fleet::default()
        })
    }
}

/// Gives its position. Its id is the highest that is free, which no job's past is likely to have.
fn add_domain(domains: &mut Vec<DomainView>, name: &str) -> anyhow::Result<usize> {
    let is_free = |id: &DomainId| domains.iter().all(|domain| domain.id != *id);
    let id =
        (0..u8::MAX).rev().map(DomainId).find(is_free).context("there are too many domains")?;
    let (relays, nodes, uses, silent, lists_all_nodes, objection) = Default::default();
    let name = name.into();
    domains.push(DomainView { id, name, relays, nodes, uses, silent, lists_all_nodes, objection });
    Ok(domains.len() - 1)
}
