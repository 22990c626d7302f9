//! The nodes that a batch system has given a job, and what that system is asked to do.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use rustix::process::{Resource, Rlimit, setrlimit};

use super::record::Record;
use super::{pbs, slurm};

#[derive(Clone, Copy, PartialEq)]
pub enum System {
    Slurm,
    Pbs,
}

impl System {
    /// Slurm comes first, since its wrappers for `qsub` set PBS's variables too.
    pub fn find() -> anyhow::Result<Self> {
        match (variable(slurm::JOB_VARIABLE), variable(pbs::JOB_VARIABLE)) {
            (Some(_), _) => Ok(Self::Slurm),
            (None, Some(_)) => Ok(Self::Pbs),
            (None, None) => bail!("this is no Slurm allocation or PBS job; use sbatch or qsub"),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Slurm => "Slurm",
            Self::Pbs => "PBS",
        }
    }

    /// The one in `packaging` by which users call `batch`.
    pub fn script(self) -> &'static str {
        match self {
            Self::Slurm => "slurm.sbatch",
            Self::Pbs => "pbs.sh",
        }
    }
}

pub struct Allocation {
    pub system: System,
    /// The batch job. A member of an array is named as one, since the last's own number names the whole array.
    pub job: String,
    pub cluster: String,
    /// Differs between the job's allocations, together with `step`. It is zero only in one that is known to be the first.
    pub restarts: u32,
    /// The process that runs the job's script. It tells the job from an earlier one with its number.
    pub step: Option<u32>,
    /// Whether the job's script has nothing to do but this call.
    pub is_all_of_script: bool,
    pub submit_directory: Option<PathBuf>,
    /// The nodes of each component of a heterogeneous job. Any other job has one.
    pub components: Vec<Vec<String>>,
}

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

pub fn domain() -> String {
    variable("CAUSEWAY_DOMAIN").unwrap_or_else(|| "home".into())
}

/// Runs one of the batch system's commands, and gives its output.
pub fn ask(program: &str, arguments: &[&str]) -> anyhow::Result<String> {
    let output = Command::new(program).args(arguments).stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    // The end of the allocation, which it has asked for, may reach it first.
    let has_failed = output.status.code().is_some_and(|code| code != 0);
    ensure!(!has_failed, "`{program} {}` has failed", arguments.join(" "));
    Ok(String::from_utf8(output.stdout)?)
}

impl Allocation {
    pub fn find() -> anyhow::Result<Self> {
        match System::find()? {
            System::Slurm => slurm::allocation(),
            System::Pbs => pbs::allocation(),
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &str> {
        self.components.iter().flatten().map(String::as_str)
    }

    /// What sets its agents' names apart from those of a job that is paused on its nodes. Under the same
    /// names they would count as that job's agents, back without their ranks. Images that were left under such
    /// names, by `holders`, are found only under them.
    pub fn suffix_for(&self, holders: &BTreeSet<String>) -> String {
        let mut rests = self
            .nodes()
            .flat_map(|node| holders.iter().filter_map(move |it| it.strip_prefix(node)));
        if let Some(suffix) = rests.find(|it| it.starts_with('_')) {
            return suffix.into();
        }
        let paused = match self.system {
            System::Slurm => slurm::paused_jobs(self),
            System::Pbs => pbs::paused_jobs(),
        };
        if paused.is_ok_and(|jobs| jobs.is_empty()) {
            String::new()
        } else {
            format!("_{}", self.job)
        }
    }

    /// The value of `--hosts`.
    pub fn hosts(&self, suffix: &str) -> String {
        let domain = domain();
        Vec::from_iter(self.nodes().map(|node| format!("{domain}/{node}{suffix}"))).join(",")
    }

    pub fn cancel(&self) -> anyhow::Result<()> {
        match self.system {
            System::Slurm => ask("scancel", &[&self.job]).map(drop),
            System::Pbs => pbs::cancel(),
        }
    }

    /// Ends this allocation, and has the script run again in another.
    pub fn requeue(&self, record: &Record) -> anyhow::Result<()> {
        let queued = match self.system {
            System::Slurm => slurm::requeue(self),
            System::Pbs => pbs::submit_successor(self, record),
        };
        let script = self.system.script();
        queued.with_context(|| {
            format!("the job is kept but not queued again; submit `{script} resume`")
        })
    }
}

#[allow(unsafe_code)]
pub fn limit_descriptors(command: &mut Command, limit: Rlimit) {
    // SAFETY: it makes one system call, and allocates nothing.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
}
