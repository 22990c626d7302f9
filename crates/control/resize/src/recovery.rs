//! `shrink --abandon`, which needs no plan and ends as a resize does.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{bail, ensure};
use causeway_fleet::NodeList;
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use causeway_placement::Share;
use causeway_wire::{DomainId, Lane};

use super::report::Report;

/// `shrink --abandon` sends the console a snapshot's id, and gets what would stop a rollback to it, if anything.
pub const OBSTACLE_SERVICE: &str = "obstacle";

/// The console must read the whole journal. If it has not answered by then, the rollback will find out.
const OBSTACLE_WAIT: Duration = Duration::from_secs(60);

/// There is no outcome in a dry run.
pub async fn abandon(
    client: &Client,
    job: &Job,
    shares: &[Share],
    is_dry_run: bool,
    report: &mut Report,
) -> anyhow::Result<Option<Outcome>> {
    let (cluster, mut domains) = (client.mesh().cluster(), BTreeSet::new());
    for Share { domain, count } in shares {
        let id = cluster.domain_named(domain)?.id;
        ensure!(count.is_none(), "--abandon gives up whole domains; write {domain} with no count");
        if id == DomainId::HOME {
            bail!("home cannot be abandoned, since it has the job's files and its log");
        }
        domains.insert(id);
    }
    let nodes = job.hosts().iter().filter(|node| domains.contains(&node.domain()));
    let ranks = job.map().seats().iter().filter(|seat| domains.contains(&seat.node.domain()));
    let released = NodeList::new(nodes.map(|&node| (node, job.node_name(node).to_owned())));
    let ranks = ranks.count();
    report.plan_abandonment(ranks, released, job.spec().settings.elastic);
    if ranks > 0
        && let Some(cause) = find_obstacle(client, job, &domains).await
    {
        return super::refuse(format!(
            "the job could not roll back, since {cause}; mend that, wait for the ranks, or use `causeway cancel --force`"
        ));
    }
    if !is_dry_run {
        return Ok(Some(client.abandon_domains(report.new_request(), job.id(), domains).await));
    }
    match client.protect(job.id(), ProtectionRequest::CheckAbandon(domains)).await {
        Ok(()) => Ok(None),
        Err(error) => super::refuse(error.to_string()),
    }
}

/// A rollback that fails ends the job, whose ranks may yet be heard again.
async fn find_obstacle(client: &Client, job: &Job, domains: &BTreeSet<DomainId>) -> Option<String> {
    let mut snapshots = job.snapshots().iter().rev();
    let snapshot = snapshots.find(|it| it.survives(|node| domains.contains(&node.domain())))?;
    let stream = client.mesh().connect(job.console(), OBSTACLE_SERVICE, Lane::Control);
    let (mut reader, mut writer) = stream.messages();
    let exchange = async {
        writer.send(&snapshot.id).await?;
        reader.expect().await
    };
    tokio::time::timeout(OBSTACLE_WAIT, exchange).await.ok()?.ok()?
}
