//! The steps that keep an agent on each node of an allocation. See `journal/slurms-steps.md`.

use std::io::Write;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::allocation::{Allocation, System, domain, variable};
use super::node::{CLEAR, KEEP};
use super::{pbs, slurm};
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
        let size = match allocation.system {
            System::Slurm => nodes_per_step(&sizes, slurm::srun_ports()),
            System::Pbs => 1,
        };
        let mut this = Self { allocation, suffix, running: Vec::new(), first_limit };
        for (component, nodes) in allocation.components.iter().enumerate() {
            for nodes in nodes.chunks(size) {
                let (number, started) = (this.running.len(), Instant::now());
                this.launch(Step { number, started, component, nodes: nodes.into() })?;
            }
        }
        Ok(this)
    }

    /// Names a PBS task among those of all the script's calls.
    fn task_label(step: &Step) -> String {
        format!("{}-{}", std::process::id(), step.number)
    }

    fn launch(&mut self, step: Step) -> anyhow::Result<()> {
        let mut command = match self.allocation.system {
            System::Slurm => slurm::step(self.allocation, step.component, &step.nodes),
            System::Pbs => pbs::task(&step.nodes[0], &Self::task_label(&step))?,
        };
        let label = format!("{}-{}", self.allocation.job, step.number);
        command.args(["batch-node", &domain(), self.suffix, &label]);
        if self.allocation.system == System::Pbs {
            command.args(["--node", &step.nodes[0]]);
        } else if let Some(here) = variable("SLURMD_NODENAME") {
            command.args([here, std::process::id().to_string()]);
        }
        let child = command.spawn().context("cannot run `setsid`")?;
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
            let Ok(remaining) = block_in_place(|| slurm::remaining_nodes(self.allocation)) else {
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
        let (order, mut messengers) = (if keeps_state { KEEP } else { CLEAR }, Vec::new());
        // A step may have ended with its node.
        for (step, child) in &self.running {
            match child.stdin.as_ref() {
                Some(mut input) => _ = writeln!(input, "{order}"),
                None => messengers
                    .extend(pbs::order(&step.nodes[0], &Self::task_label(step), order).spawn()),
            }
        }
        let ended = async {
            while !self.running.is_empty() {
                sleep(LOOK_PERIOD).await;
                self.reap();
            }
        };
        timeout(STEP_END_TIME_MAX, ended).await.ok();
        let children = self.running.iter().map(|(_, child)| child).chain(&messengers);
        children.for_each(|child| signals::send(child.id(), libc::SIGTERM));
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
