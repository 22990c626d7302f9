//! The cluster as seen from this host: its file, credentials, ports, links, clocks and processors.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use causeway_membership::Overview;
use causeway_membership_driver::Client;
use causeway_mesh::{Carrier, Cluster, Credentials, Domain, Mesh, RelayReport};
use causeway_mover::Cpu;
use causeway_wire::{HostId, Role, codec};

use super::{Findings, Verdict};

/// Longer than a dial takes to fail.
const SETTLING: Duration = Duration::from_secs(7);
const ANSWER_WAIT: Duration = Duration::from_secs(3);
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(2);
/// 10 ms of a relay's third of 10 Gbit/s.
const UDP_BUFFER_BYTES_MIN: usize = 4 << 20;

pub async fn examine(file: &Path, domain: Option<&str>, findings: &mut Findings) {
    let cluster = match Cluster::load(file) {
        Ok(cluster) => cluster,
        Err(error) => return findings.add(Verdict::Failed, "cluster", error),
    };
    let names: Vec<_> = cluster.domains.iter().map(|domain| domain.name.as_str()).collect();
    findings.add(Verdict::Ok, "cluster", format!("{} has {}", file.display(), names.join(", ")));
    let (domain, role) = match credentials(&cluster, domain, findings) {
        Ok(found) => found,
        Err(error) => return findings.add(Verdict::Failed, "credentials", error),
    };
    let visit =
        async { Mesh::visitor(&cluster, &Credentials::load(&cluster, domain, role)?).await };
    let mesh = match visit.await {
        Ok(mesh) => mesh,
        Err(error) => return findings.add(Verdict::Failed, "relays", error),
    };
    own_relays(&mesh, findings).await;
    let before = SystemTime::now();
    let reports = mesh.relay_reports(ANSWER_WAIT).await;
    let cluster = mesh.cluster();
    clocks(&cluster, &reports, before, findings);
    links(&cluster, &reports, findings);
    tuning(&cluster, &reports, findings);
    neighbour_tables(&mesh, &reports, findings);
    if role == Role::Operator {
        nodes(&Client::new(&mesh), findings).await;
    }
}

/// Checks all that are here, and picks those to connect with.
fn credentials<'a>(
    cluster: &'a Cluster,
    wanted: Option<&str>,
    findings: &mut Findings,
) -> anyhow::Result<(&'a Domain, Role)> {
    let wanted = wanted.map(|name| cluster.domain_named(name)).transpose()?;
    let found = cluster.check_credentials();
    let problems =
        found.iter().filter_map(|(_, _, result)| Some(format!("{:#}", result.as_ref().err()?)));
    if !found.is_empty() {
        let well = format!("{} files are private and current", found.len());
        findings.add_all(Verdict::Failed, "credentials", problems.collect(), well);
    }
    let usable = found.iter().filter(|(domain, role, result)| {
        result.is_ok()
            && matches!(role, Role::Agent | Role::Operator)
            && wanted.is_none_or(|wanted| wanted == *domain)
    });
    let best = usable.min_by_key(|(domain, role, _)| (domain.id, *role != Role::Operator));
    best.map(|(domain, role, _)| (*domain, *role))
        .context(if found.iter().any(|(.., result)| result.is_err()) {
            "the network was not tested; if the key is root's, run this as root, with `--user` and the agent's user"
        } else {
            "to test the network, put this domain's agent.pem in credentials/DOMAIN/ beside the cluster file"
        })
}

async fn own_relays(mesh: &Mesh, findings: &mut Findings) {
    let cluster = mesh.cluster();
    let Some(domain) = cluster.domain(mesh.id().domain()) else { return };
    let silent = || {
        let answering = mesh.reach().borrow().relays.clone();
        domain.relay_ids().into_iter().filter(move |relay| !answering.contains(relay))
    };
    let settled = async {
        while silent().any(|relay| !mesh.failures().contains_key(&relay)) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let _ = tokio::time::timeout(SETTLING, settled).await;
    let cause = |relay| {
        mesh.failures()
            .remove(&relay)
            .unwrap_or_else(|| format!("{} is silent", name(&cluster, relay)))
    };
    let well = format!("this host reaches the {} of {}", domain.relays.len(), domain.name);
    findings.add_all(Verdict::Failed, "relays", silent().map(cause).collect(), well);
}

fn name(cluster: &Cluster, relay: HostId) -> &str {
    cluster.host_name(relay).unwrap_or("a replaced relay")
}

fn clocks(
    cluster: &Cluster,
    reports: &[RelayReport],
    asked_at: SystemTime,
    findings: &mut Findings,
) {
    let answered_at = SystemTime::now();
    let skewed = reports.iter().filter_map(|report| {
        let skew = report.clock.duration_since(answered_at).or(asked_at.duration_since(report.clock));
        let seconds = skew.ok().filter(|skew| *skew > CLOCK_SKEW_MAX)?.as_secs();
        let relay = name(cluster, report.relay);
        Some(format!("{relay} differs from this host by {seconds} s, which moved ranks and file times will show; run NTP"))
    });
    findings.add_all(
        Verdict::Warning,
        "clocks",
        skewed.collect(),
        "the relays agree with this host",
    );
}

fn links(cluster: &Cluster, reports: &[RelayReport], findings: &mut Findings) {
    for (place, near) in cluster.domains.iter().enumerate() {
        for relay in near
            .relay_ids()
            .into_iter()
            .filter(|relay| reports.iter().all(|each| each.relay != *relay))
        {
            findings.add(
                Verdict::Failed,
                "relays",
                format!("{} does not answer", name(cluster, relay)),
            );
        }
        for far in &cluster.domains[place + 1..] {
            pair(cluster, near, far, reports, findings);
        }
    }
}

fn pair(
    cluster: &Cluster,
    near: &Domain,
    far: &Domain,
    reports: &[RelayReport],
    findings: &mut Findings,
) {
    let joins = |from: HostId, to: HostId| {
        BTreeSet::from([from.domain(), to.domain()]) == BTreeSet::from([near.id, far.id])
    };
    let all = reports.iter().flat_map(|report| &report.links);
    let up: Vec<_> = all.filter(|link| link.up && joins(link.from, link.to)).collect();
    let pair = format!("{} - {}", near.name, far.name);
    let has_home = near.id == cluster.home().id;
    let verdict = if has_home && up.is_empty() { Verdict::Failed } else { Verdict::Warning };
    let mut blamed = BTreeSet::new();
    for report in reports {
        for (_, cause) in report
            .failures
            .iter()
            .filter(|(to, _)| joins(report.relay, **to) && blamed.insert(**to))
        {
            findings.add(verdict, "ports", format!("{}: {cause}", name(cluster, report.relay)));
        }
    }
    let Some(round_trip) = up.iter().map(|link| link.round_trip).min() else {
        let effect = if has_home { "" } else { ", so their traffic passes through home" };
        return findings.add(verdict, "links", format!("{pair}: no link is up{effect}"));
    };
    let chose_tcp = |relay| reports.iter().any(|report| report.relay == relay && report.tcp_only);
    let on_tcp = || up.iter().filter(|link| link.carrier == Carrier::Tcp);
    if let Some(link) = on_tcp().find(|link| !chose_tcp(link.from) && !chose_tcp(link.to)) {
        let (from, to) = (name(cluster, link.from), name(cluster, link.to));
        let text = format!(
            "{pair}: UDP does not pass between {from} and {to}, so each lost packet costs a round trip; open the relay port for UDP too"
        );
        findings.add(Verdict::Warning, "links", text);
    } else {
        let carrier = if on_tcp().next().is_some() { "TCP" } else { "QUIC" };
        findings.add(
            Verdict::Ok,
            "links",
            format!("{pair}: {carrier}, {round_trip:.1?} round trip"),
        );
    }
}

fn tuning(cluster: &Cluster, reports: &[RelayReport], findings: &mut Findings) {
    let mut warn = |lacks: &dyn Fn(&RelayReport) -> bool, advice: &str| {
        let relays: Vec<_> = reports
            .iter()
            .filter(|each| lacks(each))
            .map(|each| name(cluster, each.relay))
            .collect();
        if !relays.is_empty() {
            findings.add(Verdict::Warning, "tuning", format!("{}: {advice}", relays.join(", ")));
        }
    };
    let uses = |report: &RelayReport, carrier| {
        report.links.iter().any(|link| link.up && link.carrier == carrier)
    };
    warn(
        &|report| uses(report, Carrier::Quic) && report.udp_buffer_bytes < UDP_BUFFER_BYTES_MIN,
        "small UDP buffers limit the rate; set net.core.rmem_max and wmem_max to 8388608, and restart the relay",
    );
    warn(
        &|report| uses(report, Carrier::Tcp) && !report.has_bbr,
        "TCP is very slow under loss without BBR; run `modprobe tcp_bbr`, and add bbr to net.ipv4.tcp_allowed_congestion_control",
    );
}

/// A relay hears every host of its domain, and a node may come to.
fn neighbour_tables(mesh: &Mesh, reports: &[RelayReport], findings: &mut Findings) {
    let cluster = mesh.cluster();
    for domain in &cluster.domains {
        let relays = reports.iter().filter(|report| report.relay.domain() == domain.id);
        let mut tables =
            Vec::from_iter(relays.map(|it| (name(&cluster, it.relay), it.neighbour_table)));
        tables.extend(
            (mesh.id().domain() == domain.id).then(|| ("this host", mesh.neighbour_table())),
        );
        let hosts = tables.iter().map(|(_, table)| table.hosts).max().unwrap_or(0);
        let small = tables.iter().filter(|(_, table)| table.is_small_for(hosts));
        let names = Vec::from_iter(small.map(|(name, _)| *name)).join(", ");
        if !names.is_empty() {
            let text = format!(
                "{names}: the neighbour table is small for the {hosts} hosts of {}, and a full one drops packets; install Causeway's sysctl.conf, which raises gc_thresh3, on its relays and nodes",
                domain.name
            );
            findings.add(Verdict::Warning, "tuning", text);
        }
    }
}

async fn nodes(client: &Client, findings: &mut Findings) {
    let Overview { registrars, domains, overflow, .. } = match client.overview().await {
        Ok(overview) => overview,
        Err(error) => return findings.add(Verdict::Failed, "registrars", error),
    };
    findings.add(Verdict::Ok, "registrars", "one of them leads");
    for (registrar, _) in registrars.into_iter().filter(|(_, is_up)| !is_up) {
        let name = name(&client.mesh().cluster(), registrar).to_owned();
        let text = format!("{name} is down; start it before any other restarts");
        findings.add(Verdict::Warning, "registrars", text);
    }
    for objection in domains.iter().flat_map(|domain| &domain.objection).chain(&overflow) {
        findings.add(Verdict::Failed, "registrars", objection);
    }
    let counts: Vec<_> =
        domains.iter().map(|domain| format!("{} {}", domain.name, domain.nodes.len())).collect();
    let has_nodes = domains.first().is_some_and(|home| !home.nodes.is_empty());
    findings.add(
        if has_nodes { Verdict::Ok } else { Verdict::Warning },
        "nodes",
        counts.join(", "),
    );
    if let Some(home) = domains.first() {
        super::accounts::examine(&home.nodes, findings);
    }
    let nodes = domains.iter().flat_map(|domain| &domain.nodes);
    let processors: Vec<Cpu> =
        nodes.filter_map(|node| codec::decode(&node.cpu_features).ok()).collect();
    let Some(common) = processors.iter().copied().reduce(Cpu::common) else { return };
    if processors.iter().all(|each| *each == common) {
        findings.add(Verdict::Ok, "baseline", "all nodes have the same processor features");
    } else {
        let text = format!(
            "processors differ; ranks can move among all of them with `run --cpu-baseline {}`",
            common.as_baseline()
        );
        findings.add(Verdict::Warning, "baseline", text);
    }
}
