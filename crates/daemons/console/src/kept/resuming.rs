//! The command line of `resume`, and a directory that has been found fit for it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use causeway_membership::{Job, Origin};
use causeway_membership_driver::Client;
use causeway_undo::Journal;
use causeway_wire::{Allowances, NodeId, Seat, SnapshotId};
use serde::{Deserialize, Serialize};

use super::ShelvedJob;
use super::directory::{Directory, Invocation, State};
use super::handover::load_transcript;
use super::shelved::bar_restart;
use super::ticket::TicketLock;
use crate::allowed::Allowed;
use crate::input::SavedInput;
use crate::options::{Options, Placement};
use crate::output::OutputMode;
use crate::programs;
use crate::transcript::Transcript;

#[derive(clap::Args)]
pub struct ResumeOptions {
    /// What `suspend` or `run` printed: a directory, or the name of a job that ran in this one
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The job's name [default: the one that it had]
    #[arg(long, value_name = "JOB")]
    name: Option<String>,
    #[command(flatten)]
    pub placement: Placement,
    #[command(flatten)]
    allowed: Allowed,
    /// Serve this directory too, as for `run`
    #[arg(long, value_name = "DIR")]
    files: Vec<PathBuf>,
    /// Go back to this older snapshot of a shelved job, whose newest is gone for good
    #[arg(long, value_name = "NUMBER")]
    snapshot: Option<u32>,
    /// When standard output gets its lines, as for `run`
    #[arg(long, env = "CAUSEWAY_OUTPUT", value_enum, default_value_t = OutputMode::Safe)]
    output: OutputMode,
    /// Leave the job to a console on a home node, and print its name, as for `run`
    #[arg(long)]
    pub detach: bool,
    /// Leave the ranks where they were, and print as the first `run` did
    #[arg(long, hide = true)]
    as_before: bool,
    /// It is the job's restart after an outage, which the registrars refuse once a user has cancelled or resumed it
    #[arg(long, hide = true, requires_all = ["as_before", "detach"])]
    pub unattended: bool,
}

/// What `resume --detach` tells the job's consoles, whose command line is the first `run`'s.
#[derive(Clone, Serialize, Deserialize)]
pub struct Resumption {
    pub cluster_file: OsString,
    directory: OsString,
    allowances: Allowances,
    served: Vec<OsString>,
    name: Option<String>,
    is_output_live: bool,
    pub(crate) places: (Vec<Seat>, BTreeSet<NodeId>),
}

impl Resumption {
    pub fn adapt(&self, options: &mut Options) {
        options.name.clone_from(&self.name);
        options.output = if self.is_output_live { OutputMode::Live } else { OutputMode::Safe };
    }

    pub(crate) fn open(&self) -> anyhow::Result<KeptJob> {
        KeptJob::open_at(self.directory.clone().into(), &self.allowances, &self.served)
    }

    /// For a console that takes another's place.
    pub(super) fn directory(&self) -> io::Result<Directory> {
        Directory::at(self.directory.clone().into()).map_err(|error| {
            io::Error::other(format!("{} has its images: {error}", self.directory.display()))
        })
    }
}

impl ResumeOptions {
    /// The job, if it has to be gathered before it can be [opened](KeptJob::open).
    pub fn find_shelved(&mut self) -> anyhow::Result<Option<ShelvedJob>> {
        let named = refusal(&self.directory);
        ShelvedJob::find(&mut self.directory, self.snapshot.map(SnapshotId)).context(named)
    }
}

/// No other command can resume it while this exists.
pub struct KeptJob {
    pub(super) directory: Directory,
    pub(super) state: State,
    pub(super) claim: TicketLock,
    /// It takes the place of the directory's, if that was lost.
    pub(super) repeated_input: Option<File>,
    job: Job,
    transcript: Transcript,
    allowances: Allowances,
}

impl KeptJob {
    /// Changes nothing.
    pub fn open(options: &ResumeOptions) -> anyhow::Result<Self> {
        let files = options.files.iter().map(|path| Ok(programs::directory(path)?.into()));
        let files = files.collect::<anyhow::Result<Vec<_>>>()?;
        let this = Self::open_at(
            std::path::absolute(&options.directory)?,
            &options.allowed.resolve()?,
            &files,
        )?;
        let (own, refused) = (this.snapshot().0, refusal(&options.directory));
        ensure!(
            options.snapshot.is_none_or(|it| it == own),
            "{refused}: it has only snapshot {own}"
        );
        Ok(this)
    }

    fn open_at(path: PathBuf, more: &Allowances, files: &[OsString]) -> anyhow::Result<Self> {
        let open = || {
            let (directory, job, mut state) = Directory::open(path.clone())?;
            state.invocation.check_original(&path.join("..").canonicalize()?)?;
            state.check_stores()?;
            let served = &mut state.invocation.served;
            served.extend(Vec::from_iter(files.iter().filter(|it| !served.contains(it)).cloned()));
            let claim = TicketLock::take(state.invocation.journal()?, state.ticket)?;
            let allowances = job.spec().allowances.and(more);
            let transcript = load_transcript(state.invocation.journal()?, state.snapshot)?;
            let causes =
                Vec::from_iter(transcript.effects.obstacles(state.snapshot, &job, &allowances));
            ensure!(causes.is_empty(), "{}", causes.join("\n  and "));
            anyhow::Ok(Self {
                directory,
                state,
                claim,
                repeated_input: None,
                job,
                transcript,
                allowances,
            })
        };
        open().with_context(|| refusal(&path))
    }

    /// Takes on the first `run`'s environment and directory, and gives its command line. No other thread may exist yet.
    #[allow(unsafe_code)]
    pub fn assume(&self) -> anyhow::Result<&[OsString]> {
        let Invocation { arguments, environment, working_directory, .. } = self.invocation();
        // With `--wdir`, the job outlives the directory of its start.
        let is_needed =
            self.job.spec().programs.iter().any(|it| it.directory == *working_directory);
        let start = Path::new(working_directory);
        let directory =
            if is_needed || start.is_dir() { start } else { self.invocation().journal()? };
        std::env::set_current_dir(directory)
            .with_context(|| format!("cannot enter {}", directory.display()))
            .with_context(|| refusal(&self.directory.path))?;
        // A name may begin with `=`, but cannot be set so.
        let is_plain = |name: &OsString| !name.as_encoded_bytes().contains(&b'=');
        // SAFETY: no thread exists yet when a command starts.
        unsafe {
            let own = Vec::from_iter(std::env::vars_os().map(|(name, _)| name).filter(is_plain));
            own.into_iter().for_each(|name| std::env::remove_var(name));
            let saved = environment.iter().filter(|(name, _)| is_plain(name));
            saved.for_each(|(name, value)| std::env::set_var(name, value));
        }
        Ok(arguments)
    }

    /// See [`bar_restart`]. What it gives outlives this.
    pub fn restart_bar(&self) -> impl AsyncFnOnce(&Client) + use<> {
        let seen = self.job.clone();
        async move |client| bar_restart(client, &seen).await
    }

    /// The first `run`'s options, but for those that `resume` has too.
    pub fn adapt(&self, options: &mut Options, resuming: ResumeOptions) -> anyhow::Result<()> {
        options.name = resuming.name.or_else(|| Some(self.job.spec().name.clone()));
        options.detach = resuming.detach;
        if resuming.as_before {
            options.placement.former = Some(Box::new(self.job.clone()));
            options.placement.is_unattended = resuming.unattended;
            return options.placement.read_host_file();
        }
        (options.placement, options.output) = (resuming.placement, resuming.output);
        Ok(())
    }

    /// Lets go of the directory, for a detached console to open.
    pub(crate) fn pass_on(
        self,
        cluster_file: &Path,
        options: &Options,
        places: (Vec<Seat>, BTreeSet<NodeId>),
    ) -> Resumption {
        Resumption {
            cluster_file: cluster_file.into(),
            directory: self.directory.path.into(),
            allowances: self.allowances,
            served: self.state.invocation.served,
            name: options.name.clone(),
            is_output_live: options.output == OutputMode::Live,
            places,
        }
    }

    /// For when nothing more can refuse it. Gives what its last console left.
    pub(crate) fn take_over(&mut self) -> anyhow::Result<Transcript> {
        self.directory.settle().with_context(|| refusal(&self.directory.path))?;
        Ok(std::mem::replace(&mut self.transcript, Transcript::unprinted()))
    }

    pub(crate) fn invocation(&self) -> &Invocation {
        &self.state.invocation
    }

    pub(crate) fn store_name(&self) -> String {
        let name = self.invocation().journal().ok().and_then(Path::file_name);
        name.unwrap_or_default().to_string_lossy().into_owned()
    }

    pub(crate) fn job(&self) -> &Job {
        &self.job
    }

    pub(crate) fn allowances(&self) -> &Allowances {
        &self.allowances
    }

    pub(crate) fn snapshot(&self) -> SnapshotId {
        self.state.snapshot
    }

    pub(crate) fn ranks(&self) -> u32 {
        self.job.snapshot(self.snapshot()).map_or(0, |snapshot| snapshot.members().count() as u32)
    }

    pub(crate) fn input(&self) -> io::Result<(File, SavedInput)> {
        let repeated = self.repeated_input.as_ref().map(File::try_clone);
        Ok((repeated.unwrap_or_else(|| self.directory.open_input())?, self.state.input))
    }

    /// Refuses it if the job's files cannot go back to its snapshot. That changes nothing.
    pub(crate) fn origin(&self, journal: &Journal) -> anyhow::Result<Arc<Origin>> {
        let check = || {
            let journal = journal.with_feeds(&self.allowances.feeds);
            let causes = Vec::from_iter(journal.obstacles_to_resuming(self.snapshot())?);
            ensure!(causes.is_empty(), "{}", causes.join("\n  and "));
            Ok(Origin {
                job: self.job.clone(),
                snapshot: self.snapshot(),
                timeline: journal.timeline()?,
            })
        };
        check().map(Arc::new).with_context(|| refusal(&self.directory.path))
    }
}

pub(super) fn refusal(directory: &Path) -> String {
    format!("cannot resume {}", directory.display())
}
