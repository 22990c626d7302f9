//! What Slurm says of an allocation, and what it is asked to do.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, setrlimit};

pub struct Allocation {
    /// The Slurm job. A member of an array is named as one, since the last's own number names the whole array.
    pub job: String,
    pub cluster: String,
    /// How often the job has been queued again.
    pub restarts: u32,
    /// The process that runs the job's script. It tells the job from an earlier one with its number.
    pub step: Option<u32>,
    pub submit_directory: Option<PathBuf>,
    pub domain: String,
    /// The nodes of each component of a heterogeneous job. Any other job has one.
    pub components: Vec<Vec<String>>,
}

pub fn variable(name: &str) -> Option<String> {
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

impl Allocation {
    pub fn find() -> anyhow::Result<Self> {
        let member = variable("SLURM_ARRAY_JOB_ID").zip(variable("SLURM_ARRAY_TASK_ID"));
        let number = variable("SLURM_JOB_ID").context("this is no Slurm allocation; use sbatch")?;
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
        Ok(Self {
            job,
            cluster: variable("SLURM_CLUSTER_NAME").unwrap_or_default(),
            restarts: variable("SLURM_RESTART_COUNT").map_or(Ok(0), |count| count.parse())?,
            step: find_step(std::os::unix::process::parent_id()),
            submit_directory: std::env::var_os("SLURM_SUBMIT_DIR").map(Into::into),
            domain: variable("CAUSEWAY_DOMAIN").unwrap_or_else(|| "home".into()),
            components,
        })
    }

    fn nodes(&self) -> impl Iterator<Item = &str> {
        self.components.iter().flatten().map(String::as_str)
    }

    /// Slurm takes a node that has failed out of the allocation.
    pub fn remaining_nodes(&self) -> anyhow::Result<Vec<String>> {
        let job = format!("--jobs={}", self.job);
        let lists = ask("squeue", &["--noheader", "--states=RUNNING", "--format=%N", &job])?;
        lists.lines().try_fold(Vec::new(), |nodes, list| Ok([nodes, expand(Some(list))?].concat()))
    }

    /// What sets its agents' names apart from those of a job that Slurm has paused on its nodes. Under the same
    /// names they would count as that job's agents, back without their ranks. Images that were left under such
    /// names, by `holders`, are found only under them.
    pub fn suffix_for(&self, holders: &BTreeSet<String>) -> String {
        let mut rests = self
            .nodes()
            .flat_map(|node| holders.iter().filter_map(move |it| it.strip_prefix(node)));
        if let Some(suffix) = rests.find(|it| it.starts_with('_')) {
            return suffix.into();
        }
        let nodes = format!("--nodelist={}", Vec::from_iter(self.nodes()).join(","));
        let paused = ask("squeue", &["--noheader", "--me", "--states=SUSPENDED", &nodes]);
        if paused.is_ok_and(|jobs| jobs.is_empty()) {
            String::new()
        } else {
            format!("_{}", self.job)
        }
    }

    /// The value of `--hosts`.
    pub fn hosts(&self, suffix: &str) -> String {
        let hosts = self.nodes().map(|node| format!("{}/{node}{suffix}", self.domain));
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
