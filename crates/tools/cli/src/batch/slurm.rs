//! What Slurm says of an allocation, and what it is asked to do.

use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::{sleep, timeout};

use super::node::{CLEAR, KEEP};
use crate::signals;

/// A node that is lost would keep its `srun` for long.
const STEP_END_TIME_MAX: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(50);

pub struct Allocation {
    /// The Slurm job. A member of an array is named as one, since the last's own number names the whole array.
    pub job: String,
    pub cluster: String,
    /// How often the job has been queued again.
    pub restarts: u32,
    /// The process that runs the job's script. It tells the job from an earlier one with its number.
    pub step: Option<u32>,
    pub submit_directory: Option<PathBuf>,
    domain: String,
    nodes: Vec<String>,
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn scontrol(arguments: &[&str]) -> anyhow::Result<String> {
    ask("scontrol", arguments)
}

fn ask(program: &str, arguments: &[&str]) -> anyhow::Result<String> {
    let output = Command::new(program).args(arguments).stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run Slurm's {program}"))?;
    // The end of the allocation, which it has asked for, may reach it first.
    let has_failed = output.status.code().is_some_and(|code| code != 0);
    ensure!(!has_failed, "`{program} {}` has failed", arguments.join(" "));
    Ok(String::from_utf8(output.stdout)?)
}

/// The nearest ancestor that is `slurmstepd`, or is hidden as another user's.
fn find_step(pid: u32) -> Option<u32> {
    let Ok(status) = std::fs::read_to_string(format!("/proc/{pid}/status")) else {
        return Some(pid);
    };
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    if field("Name:")? == "slurmstepd" {
        Some(pid)
    } else {
        find_step(field("PPid:")?.parse().ok()?)
    }
}

impl Allocation {
    pub fn find() -> anyhow::Result<Self> {
        let member = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
        let number = variable("SLURM_JOB_ID").context("this is no Slurm allocation; use sbatch")?;
        // A job that a member has submitted inherits those two variables.
        let is_own = |(array, task): &(String, String)| {
            let words = format!("JobId={number} ArrayJobId={array} ArrayTaskId={task} ");
            scontrol(&["show", "job", &number]).map(|shown| shown.contains(&words))
        };
        let job = match member {
            Some(member) if is_own(&member)? => format!("{}_{}", member.0, member.1),
            _ => number,
        };
        Ok(Self {
            job,
            cluster: variable("SLURM_CLUSTER_NAME").unwrap_or_default(),
            restarts: variable("SLURM_RESTART_COUNT").map_or(Ok(0), |count| count.parse())?,
            step: find_step(std::os::unix::process::parent_id()),
            submit_directory: std::env::var_os("SLURM_SUBMIT_DIR").map(Into::into),
            domain: variable("CAUSEWAY_DOMAIN").unwrap_or_else(|| "home".into()),
            nodes: scontrol(&["show", "hostnames"])?.lines().map(Into::into).collect(),
        })
    }

    /// What sets its agents' names apart from those of a job that Slurm has paused on its nodes. Under the same
    /// names they would count as that job's agents, back without their ranks. Images that were left under such
    /// names, by `holders`, are found only under them.
    pub fn suffix_for(&self, holders: &BTreeSet<String>) -> String {
        let mut rests = self
            .nodes
            .iter()
            .flat_map(|node| holders.iter().filter_map(move |it| it.strip_prefix(node)));
        if let Some(suffix) = rests.find(|it| it.starts_with('_')) {
            return suffix.into();
        }
        let nodes = format!("--nodelist={}", self.nodes.join(","));
        let paused = ask("squeue", &["--noheader", "--me", "--states=SUSPENDED", &nodes]);
        if paused.is_ok_and(|jobs| jobs.is_empty()) {
            String::new()
        } else {
            format!("_{}", self.job)
        }
    }

    /// The value of `--hosts`.
    pub fn hosts(&self, suffix: &str) -> String {
        let hosts = self.nodes.iter().map(|node| format!("{}/{node}{suffix}", self.domain));
        Vec::from_iter(hosts).join(",")
    }

    /// The text that was submitted. An allocation of `salloc` has none.
    pub fn script(&self) -> Option<String> {
        scontrol(&["write", "batch_script", &self.job, "-"]).ok()
    }

    pub fn cancel(&self) -> anyhow::Result<()> {
        ask("scancel", &[&self.job]).map(drop)
    }

    pub fn requeue(&self) -> anyhow::Result<()> {
        let queued = scontrol(&["requeue", &self.job]);
        queued
            .map(drop)
            .context("the job is kept but not queued again; submit `slurm.sbatch resume`")
    }
}

#[allow(unsafe_code)]
pub fn limit_descriptors(command: &mut Command, limit: Rlimit) {
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
}

/// Each has a step of its own, since `srun` ends all of a step when one of its nodes comes back from a crash.
pub struct Agents {
    steps: Vec<Child>,
    /// The limit on descriptors, before it was raised for the steps.
    pub first_limit: Rlimit,
}

impl Agents {
    pub fn start(
        Allocation { job, domain, nodes, .. }: &Allocation,
        suffix: &str,
    ) -> anyhow::Result<Self> {
        let first_limit = getrlimit(Resource::Nofile);
        crate::raise_descriptor_limit()?;
        let start = |(number, node): (usize, &String)| {
            // srun answers SIGTERM by killing its step, so it stays out of the script's process group.
            let mut step = Command::new("setsid");
            step.args(["srun", "--export=ALL", "--nodelist", node, "--nodes=1", "--ntasks=1"]);
            step.args([
                "--ntasks-per-node=1",
                "--cpu-bind=none",
                "--kill-on-bad-exit=0",
                "--wait=0",
            ]);
            step.args([
                "causeway",
                "batch-node",
                domain,
                &format!("{node}{suffix}"),
                &format!("{job}-{number}"),
            ]);
            let is_here = variable("SLURMD_NODENAME").as_ref() == Some(node);
            step.args(is_here.then(|| std::process::id().to_string()));
            for name in ["SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"] {
                step.env_remove(name);
            }
            step.stdin(Stdio::piped()).spawn().context("cannot run `setsid srun`")
        };
        let steps = nodes.iter().enumerate().map(start).collect::<anyhow::Result<_>>()?;
        Ok(Self { steps, first_limit })
    }

    pub async fn end(mut self, keeps_state: bool) {
        for mut input in self.steps.iter().flat_map(|step| &step.stdin) {
            // The step may have ended with its node.
            let _ = writeln!(input, "{}", if keeps_state { KEEP } else { CLEAR });
        }
        let ended = async {
            while !self.steps.is_empty() {
                sleep(LOOK_PERIOD).await;
                self.steps.retain_mut(|step| matches!(step.try_wait(), Ok(None)));
            }
        };
        timeout(STEP_END_TIME_MAX, ended).await.ok();
        self.steps.iter().for_each(|step| signals::send(step.id(), libc::SIGTERM));
    }
}
