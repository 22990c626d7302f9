//! What one batch job's script has begun. It is on the disk before any rank starts.

use std::ffi::OsString;
use std::fs::{File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use causeway_membership::{Cause, Exit, Job};
use causeway_process::own::OwnDirectory;
use causeway_wire::{HostId, JobId};
use serde::{Deserialize, Serialize};

use super::NOT_AGAIN;
use super::allocation::Allocation;
use super::results::Left;

/// Like a job's hidden directories, it is out of the reach of ranks and clouds.
const PREFIX: &str = ".causeway-job-slurm-";

/// Slurm does not say whether a script has queued itself again, or was preempted after its last call.
const CHAIN_VARIABLE: &str = "CAUSEWAY_CHAIN";

/// What makes a call of `slurm.sbatch` the same as one in an earlier allocation.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub directory: OsString,
    pub name: Option<String>,
    pub arguments: Vec<OsString>,
}

impl Identity {
    /// Other arguments may change with the allocation, as a date does.
    fn is_namesake_of(&self, other: &Self) -> bool {
        self.name.is_some() && self.name == other.name && self.directory == other.directory
    }
}

/// The last job that a call has made.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Begun {
    pub job: JobId,
    pub console: HostId,
    pub name: String,
    pub directory: OsString,
    /// The argument for `resume`, in that directory. None, if it is still the script's own.
    pub source: Option<OsString>,
    is_on_nodes: bool,
    /// It has ended, and was not kept.
    is_over: bool,
    programs: Vec<OsString>,
    /// How many ranks it has, if each has had one keeper from the job's start.
    pub first_keepers: Option<usize>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Call {
    identity: Identity,
    /// None, until the registrars have named its job. It may have run all the same.
    begun: Option<Begun>,
    /// Whether it has needed more than one allocation.
    is_carried_over: bool,
    /// With which the program has ended by itself.
    status: Option<u8>,
    #[serde(default)]
    left: Left,
}

impl Call {
    fn new(identity: Identity) -> Self {
        Self { identity, begun: None, is_carried_over: false, status: None, left: Left::default() }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Script {
    /// The last allocation's restarts and step.
    allocation: (u32, Option<u32>),
    calls: Vec<Call>,
    /// How many of them that allocation has reached.
    reached: usize,
    /// The calls that needed more than one allocation when the script last came to its end.
    spent: Vec<Identity>,
    /// Its other calls of that time.
    passed: Vec<Identity>,
    /// The calls that it has made again after they had finished. So they go on from their own restart files.
    links: Vec<Identity>,
    /// What the last call has added to its nodes' names.
    #[serde(default)]
    suffix: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Turn {
    New,
    Begun,
    /// It has ended, and another call of the script has not.
    Finished,
}

impl Script {
    fn take_turn(
        &mut self,
        allocation: (u32, Option<u32>),
        identity: &Identity,
        is_link: bool,
    ) -> anyhow::Result<Turn> {
        if allocation != self.allocation {
            self.enter(allocation);
        }
        ensure!(
            is_link || self.links.contains(identity) || !self.spent.contains(identity),
            "the job has finished in an earlier allocation, with the same arguments. {NOT_AGAIN}. \
             If it goes on from restart files of its own, set {CHAIN_VARIABLE}=1 in its script"
        );
        let ahead = &mut self.calls[self.reached..];
        let Some(at) = find_call(ahead, identity) else {
            if let Some(at) = ahead.iter().position(|call| call.identity == *identity) {
                self.reached += at + 1;
                return Ok(Turn::Finished);
            }
            ensure!(
                ahead.iter().all(|call| call.status.is_some()),
                "an earlier allocation has begun the job with another --name, directory or arguments, or in another order. {NOT_AGAIN}"
            );
            let succeeded = self.calls.iter().filter(|call| call.status == Some(0));
            let mut finished = succeeded.map(|call| &call.identity).chain(&self.passed);
            if finished.any(|it| it == identity) && !self.links.contains(identity) {
                self.links.push(identity.clone());
            }
            self.reached = self.calls.len();
            return Ok(Turn::New);
        };
        self.reached += at + 1;
        ahead[at].is_carried_over = true;
        Ok(Turn::Begun)
    }

    /// Whether the finished call that the script has reached only leads up to its last, which can go on. Otherwise
    /// the script may have come to its end, and mean the next month. A program that has run again may have rewritten
    /// its files anywhere.
    fn is_preparing(&self) -> bool {
        let jobs = self.calls[self.reached - 1..].iter().map(|call| call.begun.as_ref());
        let jobs: Option<Vec<_>> = jobs.collect();
        let Some([this, later @ ..]) = jobs.as_deref() else { return false };
        later.last().is_some_and(|last| !last.is_over)
            && later.iter().flat_map(|job| &job.programs).all(|it| !this.programs.contains(it))
    }

    fn enter(&mut self, allocation: (u32, Option<u32>)) {
        if allocation.0 == 0 {
            *self = Self::default();
        } else if !self.calls.is_empty() && self.calls.iter().all(|call| call.status.is_some()) {
            // Programs that end within each allocation go on from restart files of their own, as under any MPI.
            (self.spent, self.passed) = Default::default();
            for call in self.calls.drain(..) {
                if call.is_carried_over {
                    self.spent.push(call.identity);
                } else if call.status == Some(0) {
                    self.passed.push(call.identity);
                }
            }
        }
        (self.allocation, self.reached) = (allocation, 0);
    }
}

/// The unfinished call that this one may be. Of several that look the same, the script has left all but the last behind.
fn find_call(calls: &[Call], identity: &Identity) -> Option<usize> {
    if let Some(at) = calls.iter().rposition(|call| call.identity == *identity) {
        return calls[at].status.is_none().then_some(at);
    }
    let mut namesakes = (0..calls.len()).filter(|&at| calls[at].identity.is_namesake_of(identity));
    namesakes.next().filter(|&at| calls[at].status.is_none() && namesakes.next().is_none())
}

pub struct Record {
    directory: OwnDirectory,
    name: String,
    /// For messages.
    path: PathBuf,
    allocation: (u32, Option<u32>),
    script: Script,
    /// This call, while it is not in the script.
    unbegun: Option<Identity>,
}

/// Another user could make a directory first whose name can be foreseen.
pub fn private_directory(parent: &Path, prefix: &str) -> io::Result<tempfile::TempDir> {
    tempfile::Builder::new()
        .prefix(prefix)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(parent)
}

pub fn publish(directory: &Path, name: &str, mut content: impl Read) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(directory)?;
    io::copy(&mut content, draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    draft.persist(directory.join(name))?;
    File::open(directory)?.sync_all()
}

/// Where a record may be, best first. The next allocation may not see this node's own disks.
fn parents(allocation: &Allocation) -> Vec<PathBuf> {
    let disk = |path: &Path| path.metadata().map(|it| it.dev()).ok();
    let own_disks = ["/", "/tmp"].map(|path| disk(path.as_ref()));
    let all =
        [allocation.submit_directory.clone(), std::env::current_dir().ok(), std::env::home_dir()];
    let mut all = Vec::from_iter(all.into_iter().flatten());
    if !own_disks.contains(&disk(".".as_ref())) {
        all.sort_by_key(|path| own_disks.contains(&disk(path)));
    }
    all
}

/// 953f10fe's script kept no record, but left a link to a job that it had suspended.
pub fn kept_by_former_script(allocation: &Allocation) -> Option<PathBuf> {
    let number = std::env::var("SLURM_JOB_ID").ok().filter(|_| allocation.restarts > 0)?;
    let stores = OwnDirectory::all_in(".".as_ref(), ".causeway-job-");
    stores.iter().find_map(|(_, store)| store.join(format!("slurm-{number}")).read_link().ok())
}

/// The file that has the name of the record which a job has been submitted to go on with.
fn link_name(cluster: &str, job: &str) -> String {
    format!("{cluster}-{job}.continues")
}

/// The first of the `parents`' files of that name, with its directory.
fn find(
    parents: &[PathBuf],
    name: &str,
) -> anyhow::Result<Option<(PathBuf, OwnDirectory, Vec<u8>)>> {
    for (path, directory) in parents.iter().flat_map(|it| OwnDirectory::all_in(it, PREFIX)) {
        match directory.read_trusted(name) {
            Ok(text) => return Ok(Some((path, directory, text))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => bail!(unreadable(&path.join(name), error)),
        }
    }
    Ok(None)
}

fn unreadable(path: &Path, cause: impl std::fmt::Display) -> String {
    format!("cannot read {}: {cause}. {NOT_AGAIN}", path.display())
}

impl Record {
    pub fn open(allocation: &Allocation) -> anyhow::Result<Self> {
        let (Allocation { cluster, job, .. }, parents) = (allocation, parents(allocation));
        let link = find(&parents, &link_name(cluster, job))?;
        let name = match &link {
            Some((.., name)) => String::from_utf8_lossy(name).into_owned(),
            None => format!("{cluster}-{job}.json"),
        };
        let with = |(path, directory): (PathBuf, _), script| Self {
            directory,
            path: path.join(&name),
            name: name.clone(),
            allocation: (allocation.restarts, allocation.step),
            script,
            unbegun: None,
        };
        if let Some((path, directory, text)) = find(&parents, &name)? {
            return match serde_json::from_slice(&text) {
                Ok(script) => Ok(with((path, directory), script)),
                Err(error) => bail!(unreadable(&path.join(&name), error)),
            };
        } else if let Some((path, ..)) = link {
            bail!(unreadable(&path.join(&name), "it is gone"));
        }
        let find_or_make = |parent: &PathBuf| {
            OwnDirectory::all_in(parent, PREFIX).pop().or_else(|| {
                let path = private_directory(parent, PREFIX).ok()?.keep();
                File::open(parent).and_then(|it| it.sync_all()).ok()?;
                OwnDirectory::open(&path).ok().map(|directory| (path, directory))
            })
        };
        let place = parents.iter().find_map(find_or_make);
        let place = place.context(
            "cannot record that the job has begun; submit it from a directory that you may write",
        )?;
        Ok(with(place, Script::default()))
    }

    /// Lets another batch job go on with this record.
    pub fn hand_over(&self, cluster: &str, job: &str) -> io::Result<()> {
        publish(&self.directory.path(), &link_name(cluster, job), self.name.as_bytes())
    }

    /// After a failure the record is as it was.
    fn change<T>(&mut self, edit: impl FnOnce(&mut Script) -> T) -> anyhow::Result<T> {
        let mut script = self.script.clone();
        let result = edit(&mut script);
        if script != self.script {
            publish(&self.directory.path(), &self.name, &serde_json::to_vec(&script)?[..])
                .with_context(|| format!("cannot write {}", self.path.display()))?;
            self.script = script;
        }
        Ok(result)
    }

    /// Comes first, and says what earlier allocations have made of this call.
    pub fn take_turn(&mut self, identity: Identity) -> anyhow::Result<Turn> {
        let allocation = self.allocation;
        let is_link = std::env::var_os(CHAIN_VARIABLE).is_some_and(|value| value == "1");
        let turn = self.change(|script| script.take_turn(allocation, &identity, is_link))??;
        self.unbegun = (turn == Turn::New).then_some(identity);
        Ok(turn)
    }

    fn call(&self) -> Option<&Call> {
        self.script.calls[..self.script.reached].last().filter(|_| self.unbegun.is_none())
    }

    pub fn begun(&self) -> Option<&Begun> {
        self.call()?.begun.as_ref()
    }

    /// Whether the job's last images may be with its agents.
    pub fn may_be_on_nodes(&self) -> bool {
        self.begun().is_some_and(|begun| begun.is_on_nodes)
    }

    /// What this call adds to its nodes' names. Images are found only under the names that they were left under.
    pub fn choose_suffix(&mut self, new: impl FnOnce() -> String) -> anyhow::Result<String> {
        if !self.may_be_on_nodes() {
            self.change(|script| script.suffix = new())?;
        }
        Ok(self.script.suffix.clone())
    }

    /// Comes before the console starts.
    pub fn begin(&mut self) -> anyhow::Result<()> {
        let Some(identity) = self.unbegun.clone() else { return Ok(()) };
        self.change(|script| {
            script.calls.push(Call::new(identity));
            script.reached += 1;
        })?;
        self.unbegun = None;
        Ok(())
    }

    /// For a console that is known to have made no job.
    pub fn take_back(&mut self) -> anyhow::Result<()> {
        if self.call().is_some_and(|call| call.begun.is_none() && !call.is_carried_over) {
            self.unbegun = self.change(|script| {
                script.reached -= 1;
                script.calls.pop().map(|call| call.identity)
            })?;
        }
        Ok(())
    }

    pub fn left(&self) -> Left {
        self.call().map(|call| call.left.clone()).unwrap_or_default()
    }

    pub fn change_left(&mut self, edit: impl FnOnce(&mut Left)) -> anyhow::Result<()> {
        self.change(|script| edit(&mut script.calls[script.reached - 1].left))
    }

    pub fn has_succeeded_at_once(&self) -> bool {
        self.call().is_some_and(|call| call.status == Some(0) && !call.is_carried_over)
    }

    /// The place for the keepers' lists of what this call has changed.
    pub fn place_of_changes(&self) -> PathBuf {
        self.path.with_extension(format!("changed-{}", std::process::id()))
    }

    pub fn is_preparing(&self) -> bool {
        self.script.is_preparing()
    }

    /// The place for a copy of what this call has printed to one stream.
    pub fn place_of_copy(&self, stream: usize) -> (PathBuf, String) {
        (self.directory.path(), format!("{}.printed-{}-{stream}", self.name, self.script.reached))
    }

    /// Takes in a version of the call's job.
    pub fn follow(&mut self, job: &Job) -> anyhow::Result<()> {
        let (spec, earlier) = (job.spec(), self.begun().and_then(|begun| begun.source.clone()));
        let running = job.is_past_resuming().then(|| spec.name.clone().into());
        let is_as_begun = (job.epoch().0, job.timeline().0) == (0, 0);
        let begun = Begun {
            job: job.id(),
            console: spec.console,
            name: spec.name.clone(),
            directory: spec.programs[0].directory.clone(),
            source: job.kept().map(|kept| kept.directory.clone()).or(running).or(earlier),
            is_on_nodes: !job.is_closed() || !job.shelved().is_empty(),
            is_over: is_over(job),
            programs: spec.programs.iter().map(|it| it.path.clone()).collect(),
            first_keepers: is_as_begun.then(|| job.map().seats().len()),
        };
        self.change(|script| {
            let call = &mut script.calls[script.reached - 1];
            (call.begun, call.status) =
                (Some(begun), has_ended_by_itself(job).then(|| job.exit_code()));
        })
    }
}

fn is_over(job: &Job) -> bool {
    job.is_closed() && job.is_past_resuming() && job.keeping_advice().is_none()
}

/// Many a runtime turns SIGTERM into an exit code or a crash, so only success counts after that.
fn has_ended_by_itself(job: &Job) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
    let has_exited = job.deaths().next().is_some_and(|first| match first.cause {
        Cause::Aborted(_) | Cause::Exited(Exit::Code(_) | Exit::NotStarted(_)) => true,
        Cause::Exited(Exit::Signal(number)) => {
            matches!(number, SIGABRT | SIGBUS | SIGFPE | SIGILL | SIGSEGV)
        }
        _ => false,
    });
    is_over(job) && (job.failure().is_none() || has_exited && !job.was_sent_sigterm())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity(line: &str) -> Identity {
        let name = line.split(' ').next().map(Into::into);
        Identity { directory: "/".into(), name, arguments: vec![line.into()] }
    }

    /// The turns of these calls in an allocation, after a first that has left those.
    fn turns(
        left: &[(&str, Option<u8>, bool)],
        restarts: u32,
        calls: &[&str],
    ) -> Vec<Option<Turn>> {
        let call = |&(name, status, is_carried_over)| Call {
            is_carried_over,
            status,
            ..Call::new(identity(name))
        };
        let mut script = Script {
            allocation: (0, Some(1)),
            calls: left.iter().map(call).collect(),
            reached: left.len(),
            ..Script::default()
        };
        calls
            .iter()
            .map(|name| script.take_turn((restarts, Some(2)), &identity(name), false).ok())
            .collect()
    }

    #[test]
    fn a_finished_call_is_told_from_the_one_that_was_cut_short() {
        let left = [("month 1", Some(0), false), ("month 2", None, false)];
        let wanted = [Turn::Finished, Turn::Begun, Turn::New].map(Some);
        assert_eq!(turns(&left, 1, &["month 1", "month 2", "month 3"]), wanted);
        assert_eq!(turns(&left, 1, &["other"]), [None]);
    }

    #[test]
    fn a_call_that_may_be_the_unfinished_one_is_resumed_or_refused() {
        for (first, second, call, wanted) in [
            ("month 1", "month 2", "month 2", Some(Turn::Begun)),
            ("month", "month", "month", Some(Turn::Begun)),
            ("prepare", "month monday", "month tuesday", Some(Turn::Begun)),
            ("month 1 monday", "month 2 monday", "month 2 tuesday", None),
        ] {
            let left = [(first, Some(0), false), (second, None, false)];
            assert_eq!(turns(&left, 1, &[call]), [wanted], "{call}");
        }
        let left = [("crashed", None, false), ("month", Some(0), false)];
        assert_eq!(turns(&left, 1, &["month"]), [Some(Turn::Finished)]);
    }

    #[test]
    fn a_finished_call_that_was_resumed_bars_only_itself() {
        let left = [("month 1", Some(0), true)];
        assert_eq!(turns(&left, 1, &["month 2", "month 1"]), [Some(Turn::New), None]);
    }

    #[test]
    fn only_a_program_that_ends_within_each_allocation_runs_again() {
        assert_eq!(turns(&[("model", Some(0), false)], 1, &["model"]), [Some(Turn::New)]);
        assert_eq!(turns(&[("model", Some(0), true)], 1, &["model"; 2]), [None; 2]);
    }

    #[test]
    fn a_call_that_has_been_repeated_is_repeated_after_a_suspension_too() {
        let (mut script, month) = (Script::default(), identity("month"));
        for (restarts, is_carried_over) in [(0, false), (1, true), (3, true), (5, false)] {
            assert_eq!(script.take_turn((restarts, Some(1)), &month, false).unwrap(), Turn::New);
            script.calls.push(Call {
                is_carried_over,
                status: Some(0),
                ..Call::new(month.clone())
            });
        }
    }

    #[test]
    fn a_new_slurm_job_with_an_old_number_inherits_nothing() {
        assert_eq!(turns(&[("model", None, true)], 0, &["model"]), [Some(Turn::New)]);
    }
}
