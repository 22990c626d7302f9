//! Runs the operator's commands that start and stop nodes, and sees what comes of them.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use causeway_membership::Drain;
use causeway_membership_driver::Client;
use causeway_wire::NodeId;
use futures::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use super::file::Program;
use super::{Fleet, Fleets};
use crate::resize::NodeList;

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// A start command that fails may have started some nodes, as when a cloud runs out. They get this
/// share of the usual wait.
const WAIT_SHARE_AFTER_FAILURE: f64 = 0.4;

#[derive(Default, Serialize)]
pub struct Stopped {
    pub stopped_nodes: NodeList,
    /// They may still be running, and stay drained.
    pub unstopped_nodes: NodeList,
}

impl Stopped {
    /// Names the nodes that were stopped, and those of `free` that have no command to stop them.
    pub fn print(&self, free: &NodeList) {
        let left = free.only(|node| {
            !self.stopped_nodes.contains(node) && !self.unstopped_nodes.contains(node)
        });
        for (what, nodes) in [("stopped", &self.stopped_nodes), ("free to switch off", &left)] {
            if !nodes.is_empty() {
                println!("{what}: {}", nodes.names().join(" "));
            }
        }
    }
}

/// Starts nodes of one fleet, and waits until they have all come, or for `wait`.
pub async fn start(
    client: &Client,
    fleet: &Fleet,
    nodes: &NodeList,
    wait: Duration,
) -> anyhow::Result<()> {
    let program = fleet.start.as_ref().expect("only a fleet with a start command is started");
    let began = Instant::now();
    let mut until = began + wait;
    eprintln!("causeway: starting {}", nodes.describe());
    if let Err(error) = run(fleet, program, nodes, until).await {
        eprintln!("causeway: {error:#}");
        until = began + wait.mul_f64(WAIT_SHARE_AFTER_FAILURE);
    }
    await_nodes(client, nodes, true, until).await.map(drop)
}

/// Stops those of `nodes` that have a stop command and that no job holds. It says loudly what fails.
pub async fn stop(client: &Client, fleets: &Fleets, nodes: &NodeList) -> Stopped {
    let stop_fleet = async |fleet: &Fleet| {
        let mut stopped_nodes = nodes.only(|node| fleet.names.contains_key(&node));
        let program = fleet.stop.as_ref().filter(|_| !stopped_nodes.is_empty())?;
        let mut unstopped_nodes = NodeList::default();
        if let Err(error) =
            stop_free(client, fleet, program, &mut stopped_nodes, &mut unstopped_nodes).await
        {
            eprintln!("causeway: {error:#}");
            unstopped_nodes.append(std::mem::take(&mut stopped_nodes));
        }
        Some(Stopped { stopped_nodes, unstopped_nodes })
    };
    let mut all = Stopped::default();
    for each in join_all(fleets.iter().map(stop_fleet)).await.into_iter().flatten() {
        all.stopped_nodes.append(each.stopped_nodes);
        all.unstopped_nodes.append(each.unstopped_nodes);
    }
    if !all.unstopped_nodes.is_empty() {
        eprintln!(
            "causeway: NOT STOPPED, AND MAY STILL COST MONEY: {}\n\
             causeway: they are kept drained; try `causeway stop`, and then `causeway undrain`",
            all.unstopped_nodes.names().join(" ")
        );
    }
    all
}

/// The nodes are drained meanwhile, so that no job takes one between the check and its end.
async fn stop_free(
    client: &Client,
    fleet: &Fleet,
    program: &Program,
    nodes: &mut NodeList,
    remaining: &mut NodeList,
) -> anyhow::Result<()> {
    let before = client.domains(&[]).await?;
    nodes.keep_free(&before);
    let drain_of = |node| before.iter().find_map(|domain| domain.uses.get(&node)?.drain);
    let fenced = nodes.only(|node| drain_of(node) != Some(Drain::ByOperator));
    client.drain(fenced.to_vec()).await?;
    nodes.keep_free(&client.domains(&[]).await?);
    if !nodes.is_empty() {
        program.require_out_of_reach(client).await?;
        eprintln!("causeway: stopping {}", nodes.describe());
        let until = Instant::now() + fleet.wait;
        run(fleet, program, nodes, until).await?;
        let live = await_nodes(client, nodes, false, until).await?;
        if !live.is_empty() {
            eprintln!(
                "causeway: some nodes still answer, {:.0?} after their stop command began",
                fleet.wait
            );
        }
        *remaining = nodes.only(|node| live.contains(&node));
        *nodes = nodes.only(|node| !live.contains(&node));
    }
    let unfenced = fenced.only(|node| !remaining.contains(node));
    client.undrain(unfenced.ids().collect()).await
}

/// Waits until all the nodes are live, or none is. Gives those that are not as wanted at `until`.
async fn await_nodes(
    client: &Client,
    nodes: &NodeList,
    wants_live: bool,
    until: Instant,
) -> anyhow::Result<BTreeSet<NodeId>> {
    loop {
        let domains = client.domains(&[]).await?;
        let live = BTreeSet::from_iter(domains.iter().flat_map(|at| &at.nodes).map(|node| node.id));
        let awaited =
            BTreeSet::from_iter(nodes.ids().filter(|node| live.contains(node) != wants_live));
        if awaited.is_empty() || Instant::now() >= until {
            return Ok(awaited);
        }
        sleep(POLL_PERIOD).await;
    }
}

/// Names are arguments, and pass through no shell. The working directory is not the operator's, which
/// is often the job's, and from which interpreters load code.
async fn run(
    fleet: &Fleet,
    program: &Program,
    nodes: &NodeList,
    until: Instant,
) -> anyhow::Result<()> {
    let path = program.path.display();
    let mut command = tokio::process::Command::new(&program.path);
    command.args(&program.arguments).args(nodes.names());
    command.env("CAUSEWAY_DOMAIN", &fleet.domain_name).current_dir("/");
    // Standard output is kept for this command's own JSON.
    command.stdin(Stdio::null()).stdout(std::io::stderr().as_fd().try_clone_to_owned()?);
    let mut child =
        command.kill_on_drop(true).spawn().with_context(|| format!("cannot run {path}"))?;
    match timeout_at(until, child.wait()).await {
        Ok(status) => {
            let status = status?;
            ensure!(status.success(), "{path} failed, with {status}");
            Ok(())
        }
        Err(_) => bail!("{path} did not end in time, and was killed"),
    }
}

impl Program {
    /// Refuses a command with a file in a running job's directory. `run` hides the files themselves
    /// from clouds, but not what a script finds beside it.
    pub async fn require_out_of_reach(&self, client: &Client) -> anyhow::Result<()> {
        for view in client.overview().await?.jobs {
            let spec = view.job.spec();
            let directories = spec.programs.iter().map(|program| PathBuf::from(&program.directory));
            for directory in directories.chain(spec.settings.history.clone()) {
                if let Some(file) = self.files().find(|file| leads_through(file, &directory)) {
                    bail!(
                        "will not run {}: {} is in {}, where the clouds can write for job {:?}; move it elsewhere",
                        self.path.display(),
                        file.display(),
                        directory.display(),
                        spec.name
                    );
                }
            }
        }
        Ok(())
    }
}

/// Whether a path, or a directory on the way to it, is in `directory` once its links are followed.
fn leads_through(path: &Path, directory: &Path) -> bool {
    let directory = directory.canonicalize().unwrap_or_else(|_| directory.into());
    path.ancestors()
        .filter_map(|step| step.canonicalize().ok())
        .any(|step| step.starts_with(&directory))
}
