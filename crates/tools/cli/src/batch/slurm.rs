//! What Slurm says of an allocation, and what it is asked to do.

use std::process::{Command, Stdio};

use anyhow::Context;

use super::allocation::{Allocation, System, ask, variable};

pub const JOB_VARIABLE: &str = "SLURM_JOB_ID";

fn scontrol(arguments: &[&str]) -> anyhow::Result<String> {
    ask("scontrol", arguments)
}

/// The nodes of a list. With none, those of the allocation's first component.
fn expand(list: Option<&str>) -> anyhow::Result<Vec<String>> {
    let arguments = Vec::from_iter(["show", "hostnames"].into_iter().chain(list));
    Ok(scontrol(&arguments)?.lines().map(Into::into).collect())
}

/// The nodes of each component of this job.
fn components(job: &str) -> anyhow::Result<Vec<Vec<String>>> {
    // A job that a heterogeneous one has submitted inherits these variables.
    if variable("SLURM_JOB_ID_HET_GROUP_0").is_none_or(|leader| leader != job) {
        return Ok(vec![expand(None)?]);
    }
    let named = |name: &str| variable(name).with_context(|| format!("Slurm has not set {name}"));
    let nodes_of = |at| expand(Some(&named(&format!("SLURM_JOB_NODELIST_HET_GROUP_{at}"))?));
    (0..named("SLURM_HET_SIZE")?.parse::<u32>()?).map(nodes_of).collect()
}

/// How many ports the site lets `srun` listen on. Nothing, if it sets no range.
pub fn srun_ports() -> Option<usize> {
    let settings = scontrol(&["show", "config"]).ok()?;
    let range = settings.lines().find_map(|line| line.strip_prefix("SrunPortRange"))?;
    let (first, last) = range.trim_start_matches([' ', '=']).trim_end().split_once('-')?;
    let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
    (first > 0).then(|| (first..=last).count())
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

pub fn allocation() -> anyhow::Result<Allocation> {
    let member = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
    let number = variable(JOB_VARIABLE).context("this is no Slurm allocation; use sbatch")?;
    // A job that a member has submitted inherits those two variables.
    let is_own = |(array, task): &(String, String)| {
        let words = format!("JobId={number} ArrayJobId={array} ArrayTaskId={task} ");
        scontrol(&["show", "job", &number]).map(|shown| shown.contains(&words))
    };
    let components = components(&number)?;
    let job = match member {
        Some(member) if is_own(&member)? => format!("{}_{}", member.0, member.1),
        _ => number,
    };
    let parent = std::os::unix::process::parent_id();
    let step = find_step(parent);
    Ok(Allocation {
        system: System::Slurm,
        job,
        cluster: variable("SLURM_CLUSTER_NAME").unwrap_or_default(),
        restarts: variable("SLURM_RESTART_COUNT").map_or(Ok(0), |count| count.parse())?,
        step,
        is_all_of_script: step == Some(parent),
        submit_directory: std::env::var_os("SLURM_SUBMIT_DIR").map(Into::into),
        components,
    })
}

/// Slurm takes a node that has failed out of the allocation.
pub fn remaining_nodes(allocation: &Allocation) -> anyhow::Result<Vec<String>> {
    let job = format!("--jobs={}", allocation.job);
    let lists = ask("squeue", &["--noheader", "--states=RUNNING", "--format=%N", &job])?;
    lists.lines().try_fold(Vec::new(), |nodes, list| Ok([nodes, expand(Some(list))?].concat()))
}

/// The user's own, on these nodes.
pub fn paused_jobs(allocation: &Allocation) -> anyhow::Result<String> {
    let nodes = format!("--nodelist={}", Vec::from_iter(allocation.nodes()).join(","));
    ask("squeue", &["--noheader", "--me", "--states=SUSPENDED", &nodes])
}

/// The text that was submitted. An allocation of `salloc` has none.
pub fn script(allocation: &Allocation) -> Option<String> {
    scontrol(&["write", "batch_script", &allocation.job, "-"]).ok()
}

pub fn requeue(allocation: &Allocation) -> anyhow::Result<()> {
    scontrol(&["requeue", &allocation.job]).map(drop)
}

/// Runs `causeway` on each of these nodes of one component. All its tasks get its input.
pub fn step(allocation: &Allocation, component: usize, nodes: &[String]) -> Command {
    let count = nodes.len().to_string();
    // srun answers SIGTERM by killing its step, so it stays out of the script's process group.
    let mut srun = Command::new("setsid");
    srun.args(["srun", "--export=ALL", "--nodelist", &nodes.join(",")]);
    srun.args(["--nodes", &count, "--ntasks", &count, "--ntasks-per-node=1"]);
    srun.args(["--cpu-bind=none", "--kill-on-bad-exit=0", "--wait=0"]);
    srun.args((nodes.len() > 1).then_some("--no-kill"));
    srun.args((allocation.components.len() > 1).then(|| format!("--het-group={component}")));
    for name in ["SLURM_CPUS_PER_TASK", "SRUN_CPUS_PER_TASK", "SLURM_TRES_PER_TASK"] {
        srun.env_remove(name);
    }
    srun.arg("causeway").stdin(Stdio::piped());
    srun
}
