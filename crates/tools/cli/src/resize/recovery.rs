//! `snapshot` and `shrink --abandon`, which need no plan and end as a resize does.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use causeway_membership::{Job, Outcome};
use causeway_membership_driver::Client;
use causeway_placement::Share;
use causeway_wire::DomainId;

use super::node_list::NodeList;
use super::report::Report;
use crate::Globals;

pub fn snapshot(job: &str, globals: &Globals) -> anyhow::Result<ExitCode> {
    super::conclude(globals, false, async |client, _, _, _| {
        Ok(Some(client.snapshot(client.job(job).await?.id()).await))
    })
}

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
    report.plan_abandonment(ranks.count(), released);
    if is_dry_run {
        return Ok(None);
    }
    Ok(Some(client.abandon_domains(job.id(), domains).await))
}
