//! The steps that keep an agent on each node of an allocation. See `journal/slurms-steps.md`.

use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::node::{CLEAR, KEEP};
use super::slurm::{Allocation, srun_ports, variable};
use crate::signals;

/// A node that is lost would keep its `srun` for long.
const STEP_END_TIME_MAX: Duration = Duration::from_secs(5);
/// A step that ends sooner could not start, and is not tried again.
const STEP_START_TIME: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// As few as the ports allow, since `srun` ends all of a step when one of its nodes comes back from a crash.
fn nodes_per_step(component_sizes: &[usize], ports: Option<usize>) -> usize {
    let most = component_sizes.iter().copied().max().unwrap_or(1);
    let needed = |size: usize| {
        let steps: usize = component_sizes.iter().map(|nodes| nodes.div_ceil(size)).sum();
        // The manual of slurm.conf gives this count.
        steps * (3 + 2 * size.div_ceil(48))
    };
    (1..most).find(|&size| ports.is_none_or(|ports| needed(size) <= ports)).unwrap_or(most)
}

struct Step {
    number: usize,
    started: Instant,
    component: usize,
    nodes: Vec<String>,
}

pub struct Agents<'a> {
    allocation: &'a Allocation,
    suffix: &'a str,
    running: Vec<(Step, Child)>,
    /// The limit on descriptors, before it was raised for the steps.
    pub first_limit: Rlimit,
}

impl<'a> Agents<'a> {
    pub fn start(allocation: &'a Allocation, suffix: &'a str) -> anyhow::Result<Self> {
        let first_limit = getrlimit(Resource::Nofile);
        crate::raise_descriptor_limit()?;
        let sizes = Vec::from_iter(allocation.components.iter().map(Vec::len));
        let size = nodes_per_step(&sizes, srun_ports());
        let mut this = Self { allocation, suffix, running: Vec::new(), first_limit };
        for (component, nodes) in allocation.components.iter().enumerate() {
            for nodes in nodes.chunks(size) {
                let (number, started) = (this.running.len(), Instant::now());
                this.launch(Step { number, started, component, nodes: nodes.into() })?;
            }
        }
        Ok(this)
    }

    fn launch(&mut self, step: Step) -> anyhow::Result<()> {
        let Allocation { job, domain, components, .. } = self.allocation;
        let count = step.nodes.len().to_string();
        // srun answers SIGTERM by killing its step, so it stays out of the script's process group.
        let mut srun = Command::new("setsid");
        srun.args(["srun", "--export=ALL", "--nodelist", &step.nodes.join(",")]);
        srun.args(["--nodes", &count, "--ntasks", &count, "--ntasks-per-node=1"]);
        srun.args(["--cpu-bind=none", "--kill-on-bad-exit=0", "--wait=0"]);
        srun.args((step.nodes.len() > 1).then_some("--no-kill"));
        srun.args((components.len() > 1).then(|| format!("--het-group={}", step.component)));
        let label = format!("{job}-{}", step.number);
        srun.args(["causeway", "batch-node", domain, self.suffix, &label]);
        if let Some(here) = variable("SLURMD_NODENAME") {
            srun.args([here, std::process::id().to_string()]);
        }
        for name in ["SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"] {
            srun.env_remove(name);
        }
        let child = srun.stdin(Stdio::piped()).spawn().context("cannot run `setsid srun`")?;
        self.running.push((step, child));
        Ok(())
    }

    /// Gives the steps that have ended since the last look.
    fn reap(&mut self) -> Vec<Step> {
        let ended = self.running.extract_if(.., |(_, srun)| !matches!(srun.try_wait(), Ok(None)));
        ended.map(|(step, _)| step).collect()
    }

    /// Starts a shared step again that one node's crash has ended. Its agents find their state, with the job's snapshots.
    pub async fn outlast_crashes(&mut self) -> std::convert::Infallible {
        let mut ended = Vec::new();
        loop {
            sleep(super::RETRY_DELAY).await;
            let is_due = |it: &Step| it.nodes.len() > 1 && it.started.elapsed() > STEP_START_TIME;
            ended.extend(self.reap().into_iter().filter(is_due));
            if ended.is_empty() {
                continue;
            }
            let Ok(remaining) = block_in_place(|| self.allocation.remaining_nodes()) else {
                continue;
            };
            for mut step in std::mem::take(&mut ended) {
                step.started = Instant::now();
                step.nodes.retain(|node| remaining.contains(node));
                if !step.nodes.is_empty() {
                    self.launch(step).unwrap_or_else(|error| eprintln!("causeway: {error:#}"));
                }
            }
        }
    }

    pub async fn end(mut self, keeps_state: bool) {
        for mut input in self.running.iter().flat_map(|(_, srun)| &srun.stdin) {
            // The step may have ended with its node.
            let _ = writeln!(input, "{}", if keeps_state { KEEP } else { CLEAR });
        }
        let ended = async {
            while !self.running.is_empty() {
                sleep(LOOK_PERIOD).await;
                self.reap();
            }
        };
        timeout(STEP_END_TIME_MAX, ended).await.ok();
        self.running.iter().for_each(|(_, srun)| signals::send(srun.id(), libc::SIGTERM));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_share_a_step_only_as_far_as_the_ports_demand() {
        for (components, ports, wanted) in [
            (&[512][..], None, 1),
            (&[512], Some(3000), 1),
            (&[512], Some(1000), 3),
            (&[400, 112], Some(1000), 3),
            (&[512], Some(50), 74),
            (&[4], Some(1), 4),
        ] {
            assert_eq!(nodes_per_step(components, ports), wanted, "{components:?} {ports:?}");
        }
    }
}
