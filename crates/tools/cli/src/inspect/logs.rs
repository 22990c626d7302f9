//! `causeway logs`: a daemon's recent log, fetched through the relays.

use std::time::Duration;

use anyhow::{Context, bail};
use causeway_membership_driver::Client;
use causeway_mesh::recent_log;
use causeway_wire::HostId;

const ANSWER_WAIT: Duration = Duration::from_secs(10);

/// `name` is a node's, a relay's or a registrar's, and may follow its domain and a slash.
pub async fn fetch(client: &Client, name: &str) -> anyhow::Result<Vec<String>> {
    let host = find(client, name).await?;
    let silent = || {
        let domain = client.mesh().cluster().domain_name(host.domain());
        match client.mesh().reach().borrow().is_cut_from(host.domain()) {
            true => format!("{name} does not answer, since {domain} is cut off"),
            false => format!("{name} does not answer; its log is on its standard error too"),
        }
    };
    let lines = tokio::time::timeout(ANSWER_WAIT, recent_log::fetch(client.mesh(), host)).await;
    lines.ok().with_context(silent)?.with_context(|| format!("{name} did not give its log"))
}

/// Relays and registrars are found without a leader, since their logs may say why there is none.
async fn find(client: &Client, name: &str) -> anyhow::Result<HostId> {
    let cluster = client.mesh().cluster();
    let (domain, short) = match name.split_once('/') {
        Some((domain, short)) => (Some(cluster.domain_named(domain)?.id), short),
        None => (None, name),
    };
    let is_meant = |host: &HostId| domain.is_none_or(|domain| domain == host.domain());
    let listed = cluster.domains.iter().flat_map(|domain| domain.relay_ids());
    let listed = listed.chain(cluster.registrar_ids()).filter(is_meant);
    let mut found = Vec::from_iter(listed.filter(|&host| cluster.host_name(host) == Some(short)));
    if found.is_empty() {
        for view in client.domains(&[]).await? {
            let known = view.nodes.into_iter().map(|node| (node.id, node.name)).chain(view.silent);
            found.extend(known.filter(|(_, name)| name == short).map(|(node, _)| node.0));
        }
        found.retain(is_meant);
    }
    match found[..] {
        [host] => Ok(host),
        [] => bail!("no node, relay or registrar is named {name:?}; see `causeway status --json`"),
        [first, ..] => bail!(
            "several domains have a {name}; write it as in {}/{name}",
            cluster.domain_name(first.domain())
        ),
    }
}
