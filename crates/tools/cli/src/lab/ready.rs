//! Waiting until a lab can take a job.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use causeway_lab::{HostKind, Lab};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;

const TIME_MAX: Duration = Duration::from_secs(100);
/// A small lab is ready by then. After it, polls are rarer, and each looks for a daemon that has ended.
const TIME_USUAL: Duration = Duration::from_secs(1);
const POLL_PERIOD_FIRST: Duration = Duration::from_millis(15);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The cluster can be asked only from one of its hosts, so this runs [`wait_inside`] there.
pub fn wait(lab: &Lab) -> anyhow::Result<()> {
    let (program, directory) = (std::env::current_exe()?, lab.directory().path());
    let command = vec![program.into(), "lab".into(), "await".into(), directory.into()];
    ensure!(lab.exec(&lab.plan().login_host(), command)?.success(), "it did not become ready");
    Ok(())
}

pub fn wait_inside(lab: &Lab) -> anyhow::Result<()> {
    let cluster = Cluster::load(&lab.directory().cluster_file())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let start = Instant::now();
        let mut client = None;
        loop {
            let Err(missing) = ask(lab, &cluster, &mut client).await else { return Ok(()) };
            if start.elapsed() < TIME_USUAL {
                tokio::time::sleep(POLL_PERIOD_FIRST).await;
                continue;
            }
            lab.check_daemons()?;
            if start.elapsed() > TIME_MAX {
                bail!("after {} s, {missing:#}", TIME_MAX.as_secs());
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    })
}

/// Fails with the first host that the leading registrar does not have in service.
async fn ask(lab: &Lab, cluster: &Cluster, client: &mut Option<Client>) -> anyhow::Result<()> {
    let client = match client {
        Some(client) => client,
        None => client.insert(Client::connect(cluster).await?),
    };
    let overview = client.overview().await?;
    for host in &lab.plan().hosts {
        let name = lab.plan().domain_name(host.domain);
        let mut domain = overview.domains.iter().filter(|domain| domain.name == name);
        let is_host = |id| cluster.host_name(id) == Some(&host.name);
        let serves = match host.kind {
            HostKind::Node => {
                domain.any(|domain| domain.nodes.iter().any(|node| node.name == host.name))
            }
            HostKind::Relay => domain.any(|domain| domain.relays.iter().copied().any(is_host)),
            HostKind::Registrar => {
                overview.registrars.iter().any(|&(id, current)| current && is_host(id))
            }
            HostKind::Login => true,
        };
        ensure!(serves, "{} is not in service", host.name);
    }
    Ok(())
}
