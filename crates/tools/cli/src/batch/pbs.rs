//! What PBS says of an allocation, and what it is asked to do. See `journal/pbs.md`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};

use super::allocation::{Allocation, System, ask, variable};
use super::record::Record;

pub const JOB_VARIABLE: &str = "PBS_JOBID";
/// The arguments with which `qsub` submits the script again. Only an operator may run `qrerun`.
const RESUBMIT_VARIABLE: &str = "CAUSEWAY_RESUBMIT";
/// PBS gives no warning of the time limit.
const WARNING_VARIABLE: &str = "CAUSEWAY_WARN_SECONDS";
const WARNING_SECONDS: u64 = 600;

fn own_id() -> anyhow::Result<String> {
    variable(JOB_VARIABLE).context("this is no PBS job; use qsub")
}

/// The server and the job in an id such as `123[4].server`, in a form that suits a node's name.
fn split_id(id: &str) -> (String, String) {
    let (number, server) = id.split_once('.').unwrap_or((id, ""));
    (server.into(), number.replace('[', "_").replace(']', ""))
}

/// The shell that PBS has started for this run of the job, and when, in the kernel's ticks.
fn session() -> anyhow::Result<(u32, u64)> {
    let leader = rustix::process::getsid(None)?.as_raw_pid() as u32;
    let status = std::fs::read_to_string(format!("/proc/{leader}/stat"));
    let ticks = status.ok().and_then(|it| it.rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok());
    Ok((leader, ticks.context("the job's shell has ended")?))
}

pub fn allocation() -> anyhow::Result<Allocation> {
    let ((cluster, job), (leader, ticks)) = (split_id(&own_id()?), session()?);
    let file = variable("PBS_NODEFILE").context("PBS has not set PBS_NODEFILE")?;
    let list = std::fs::read_to_string(&file).with_context(|| format!("cannot read {file}"))?;
    let mut seen = BTreeSet::new();
    let nodes = list.split_whitespace().filter(|node| seen.insert(*node));
    let nodes = Vec::from_iter(nodes.map(String::from));
    ensure!(!nodes.is_empty(), "{file} names no node");
    Ok(Allocation {
        system: System::Pbs,
        job,
        cluster,
        // A user can set `run_count` back, so no run is known to be the first.
        restarts: (ticks as u32).max(1),
        step: Some(leader),
        is_all_of_script: false,
        submit_directory: std::env::var_os("PBS_O_WORKDIR").map(Into::into),
        components: vec![nodes],
    })
}

/// The user's own, on any nodes.
pub fn paused_jobs() -> anyhow::Result<String> {
    ask("qselect", &["-s", "SU", "-u", &variable("PBS_O_LOGNAME").context("no user is named")?])
}

/// Reads `[[HOURS:]MINUTES:]SECONDS` in what `qstat -f` has printed.
fn walltime(attributes: &str) -> Option<Duration> {
    let mut lines = attributes.lines().map(str::trim);
    let text = lines.find_map(|line| line.strip_prefix("Resource_List.walltime = "))?;
    let add = |sum: u64, part: &str| sum.checked_mul(60)?.checked_add(part.parse().ok()?);
    text.split(':').try_fold(0, add).map(Duration::from_secs)
}

/// How long the job may run until it is suspended for its time limit, if it has asked for that.
pub fn time_until_warning() -> anyhow::Result<Option<Duration>> {
    let (resubmits, seconds) = (variable(RESUBMIT_VARIABLE).is_some(), variable(WARNING_VARIABLE));
    if !resubmits && seconds.is_none() {
        return Ok(None);
    }
    let id = own_id()?;
    ensure!(
        !resubmits || !id.contains('['),
        "a member of an array cannot set {RESUBMIT_VARIABLE}, since that would submit the whole array"
    );
    let seconds = seconds.map_or(Ok(WARNING_SECONDS), |text| text.parse());
    let seconds = seconds.with_context(|| format!("{WARNING_VARIABLE} is no number of seconds"))?;
    let limit = walltime(&ask("qstat", &["-f", &id])?)
        .context("the job has no time limit to be suspended before; give qsub `-l walltime`")?;
    let usable = limit.saturating_sub(Duration::from_secs(seconds));
    ensure!(
        !usable.is_zero(),
        "the job would be suspended {seconds} s before a time limit of {} s; lower {WARNING_VARIABLE}",
        limit.as_secs()
    );
    // `resources_used.walltime` may be two minutes old.
    let began = Duration::from_secs(session()?.1 / rustix::param::clock_ticks_per_second());
    let now = Duration::from_secs(rustix::system::sysinfo().uptime as u64);
    Ok(Some(usable.saturating_sub(now.saturating_sub(began))))
}

pub fn cancel() -> anyhow::Result<()> {
    ask("qdel", &[&own_id()?]).map(drop)
}

/// The next job is held until it is sure to find the record, since it would otherwise start anew.
pub fn submit_successor(allocation: &Allocation, record: &Record) -> anyhow::Result<()> {
    let words =
        variable(RESUBMIT_VARIABLE).with_context(|| format!("{RESUBMIT_VARIABLE} is not set"))?;
    if let Some(directory) = &allocation.submit_directory {
        std::env::set_current_dir(directory)?;
    }
    let order = format!("depend=afterany:{}", own_id()?);
    let arguments = ["-h", "-W", &order].into_iter().chain(words.split_whitespace());
    let printed = ask("qsub", &Vec::from_iter(arguments))?;
    let next = printed.split_whitespace().last().context("qsub has named no job")?;
    let (server, job) = split_id(next);
    record.hand_over(&server, &job).with_context(|| format!("{next} is held; delete it"))?;
    ask("qrls", &[next])?;
    eprintln!("causeway: the job goes on as {next}");
    cancel().unwrap_or_else(|error| eprintln!("causeway: {error:#}"));
    Ok(())
}

/// Runs a shell's `script` on a node, where `$0` is a name in the job's own temporary directory. PBS signals the
/// script's session, which this stays out of.
fn on_node(node: &str, script: &str, label: &str) -> Command {
    let mut command = Command::new("setsid");
    command.args(["pbs_tmrsh", node, "/bin/sh", "-c", script, &format!("causeway-{label}")]);
    command.stdin(Stdio::null()).stdout(std::io::stderr());
    command
}

/// A task has no input, so its order comes by a FIFO. It has none of the script's variables either. Its agent's state
/// must outlast the job's `$TMPDIR`.
pub fn task(node: &str, label: &str) -> anyhow::Result<Command> {
    let script =
        r#"orders=${TMPDIR:?}/$0; unset TMPDIR; mkfifo "$orders" && exec env "$@" <>"$orders""#;
    let mut command = on_node(node, script, label);
    let is_needed =
        |name: &OsString| name == "PATH" || name.as_encoded_bytes().starts_with(b"CAUSEWAY_");
    for (name, value) in std::env::vars_os().filter(|(name, _)| is_needed(name)) {
        let value =
            if name == "CAUSEWAY_CLUSTER" { std::path::absolute(value)?.into() } else { value };
        command.arg([name, value].join("=".as_ref()));
    }
    command.arg(std::env::current_exe()?);
    Ok(command)
}

/// An order that comes before its task takes the FIFO's name, so that the task does not start.
pub fn order(node: &str, label: &str, order: &str) -> Command {
    let mut command = on_node(node, r#"echo "$1" 1<>"${TMPDIR:?}/$0""#, label);
    command.arg(order);
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_and_time_limits_are_read() {
        assert_eq!(split_id("123[4].pbs.site"), ("pbs.site".into(), "123_4".into()));
        assert_eq!(split_id("123"), (String::new(), "123".into()));
        let shown =
            "    resources_used.walltime = 00:00:09\n    Resource_List.walltime = 100:02:03\n";
        assert_eq!(walltime(shown), Some(Duration::from_secs(360_123)));
        assert_eq!(walltime("    Resource_List.ncpus = 4\n"), None);
    }
}
