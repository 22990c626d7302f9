//! Runs a job's console as a child, and acts on the batch system's signals until the job has ended.

use std::ffi::OsString;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use causeway_keeper::RANKS_SIGNALS;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership::timing::NODE_TIMEOUT;
use causeway_membership::{Batch, Job};
use causeway_membership_driver::{Client, NoLeader};
use causeway_wire::HostId;
use causeway_wire::environment::CHANGES_VARIABLE;
use futures::FutureExt;
use rustix::process::Rlimit;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::record::Record;
use super::{RETRY_DELAY, results, settle};
use crate::signals::{self, Caught};

/// Besides the ranks': the warning of the time limit, and what Slurm sends before and after a pause.
pub const SIGNALS: &[i32] = &[libc::SIGALRM, libc::SIGTSTP, libc::SIGCONT];

/// Names the pipe on which a console's parent awaits its id.
const PIPE_VARIABLE: &str = "CAUSEWAY_BATCH_PIPE";

const OUTLIVED: &str = "the attendant outlives its tasks";

const LOOK_PERIOD: Duration = Duration::from_millis(250);
/// Each try at a suspension stops the ranks for a moment.
const SUSPEND_DELAY: Duration = Duration::from_secs(3);

/// Tells `batch` which job is its own, if that is this process's parent. A name may be another job's.
pub fn announce_console(variables: &[(OsString, OsString)], id: HostId) -> anyhow::Result<()> {
    let parent = format!("/proc/{}/fd", std::os::unix::process::parent_id());
    let pipe = variables.iter().find(|(name, _)| name == PIPE_VARIABLE);
    let Some(pipe) = pipe.map(|it| PathBuf::from(&it.1)).filter(|it| it.starts_with(parent)) else {
        return Ok(());
    };
    let pipe = std::fs::File::options().write(true).open(pipe);
    pipe.and_then(|mut it| it.write_all(&id.0.to_le_bytes()))
        .context("cannot reach the batch script")
}

pub struct Ended {
    pub status: u8,
    pub is_kept: bool,
}

pub struct BatchSupervisor {
    client: Client,
    signals: Caught,
    /// The limit on descriptors that the script had, which the ranks get.
    limit: Rlimit,
    is_warned: watch::Sender<bool>,
    is_paused: watch::Sender<bool>,
    is_terminated: bool,
}

impl BatchSupervisor {
    pub fn new(client: &Client, signals: Caught, limit: Rlimit) -> Self {
        let (is_warned, is_paused, is_terminated) = Default::default();
        Self { client: client.clone(), signals, limit, is_warned, is_paused, is_terminated }
    }

    /// The next signal that is meant for the ranks.
    async fn next_signal(&mut self) -> i32 {
        loop {
            let number = self.signals.next().await;
            self.is_terminated |= number == libc::SIGTERM;
            match number {
                number if RANKS_SIGNALS.contains(&number) => return number,
                libc::SIGALRM => _ = self.is_warned.send_replace(true),
                number => _ = self.is_paused.send_replace(number == libc::SIGTSTP),
            }
        }
    }

    /// For while there are no ranks. One of their signals ends the work, and gives an exit status.
    pub async fn unless_ended<T>(&mut self, work: impl Future<Output = T>) -> Result<T, u8> {
        tokio::select! {
            done = work => Ok(done),
            number = self.next_signal() => Err(128 | number as u8),
        }
    }

    /// `line` is `run` or `resume`, with its arguments.
    pub async fn attend(
        &mut self,
        line: &[OsString],
        record: &mut Record,
        may_prepare: bool,
    ) -> anyhow::Result<Ended> {
        let (consoles, pipe) = hear_consoles()?;
        let mut command = crate::run::own_program();
        let pipe_path = format!("/proc/{}/fd/{}", std::process::id(), pipe.as_raw_fd());
        command.args(line).env(PIPE_VARIABLE, pipe_path);
        super::allocation::limit_descriptors(&mut command, self.limit);
        if may_prepare {
            command.env(CHANGES_VARIABLE, results::begin_changes(record)?);
        }
        record.begin()?;
        results::begin_output(record)?;
        let mut child = tokio::process::Command::from(command).spawn()?;

        let client = self.client.clone();
        let news = (self.is_warned.subscribe(), self.is_paused.subscribe());
        let pid = child.id();
        let forward = async {
            loop {
                let number = self.next_signal().await;
                pid.into_iter().for_each(|pid| signals::send(pid, number));
            }
        };
        let exit = tokio::select! {
            exit = child.wait() => exit?,
            never = forward => never,
            never = follow_consoles(&client, consoles.clone(), record, news) => match never {},
        };
        let status = exit.code().or(exit.signal().map(|number| 128 | number)).unwrap_or(1) as u8;

        // The pipe ends after the last id that is in it.
        drop(pipe);
        consoles.clone().wait_for(|_| false).await.ok();
        let console = *consoles.borrow();
        let conclude = async {
            let last = match console {
                Some(console) => find_job(&client, console, true).await?,
                None => None,
            };
            match last {
                Some(job) => note(record, &job)?,
                None => record.take_back()?,
            }
            settle(&client, record).await
        };
        let job = conclude.await.unwrap_or_else(|error| {
            eprintln!("causeway: {error:#}");
            None
        });
        let is_kept = job.is_some_and(|it| it.keeping_advice().is_some() || !it.is_past_resuming());
        Ok(Ended { status, is_kept })
    }

    /// Whether the time limit is near. After SIGTERM, Slurm has itself decided whether the job is queued again.
    pub fn wants_another_allocation(&mut self) -> bool {
        while self.next_signal().now_or_never().is_some() {}
        *self.is_warned.borrow() && !self.is_terminated
    }
}

type Consoles = watch::Receiver<Option<HostId>>;

/// A child has a new id each time that it starts itself again.
fn hear_consoles() -> std::io::Result<(Consoles, std::io::PipeWriter)> {
    let ((mut reader, writer), (sender, consoles)) = (std::io::pipe()?, watch::channel(None));
    std::thread::spawn(move || {
        let mut id = [0; 8];
        while reader.read_exact(&mut id).is_ok() {
            sender.send_replace(Some(HostId(u64::from_le_bytes(id))));
        }
    });
    Ok((consoles, writer))
}

async fn find_job(
    client: &Client,
    console: HostId,
    may_have_ended: bool,
) -> anyhow::Result<Option<Arc<Job>>> {
    let overview = client.overview().await?;
    if let Some(view) = overview.jobs.into_iter().find(|it| it.job.spec().console == console) {
        return Ok(Some(view.job));
    }
    for ended in overview.ended.iter().rev().filter(|_| may_have_ended) {
        let job = client.job_by_id(ended.id).await?;
        if job.spec().console == console {
            return Ok(Some(job));
        }
    }
    Ok(None)
}

async fn follow_consoles(
    client: &Client,
    mut consoles: Consoles,
    record: &mut Record,
    (is_warned, is_paused): (watch::Receiver<bool>, watch::Receiver<bool>),
) -> std::convert::Infallible {
    loop {
        let console = *consoles.borrow_and_update();
        let follow = async {
            let job = loop {
                if let Some(console) = console
                    && let Ok(Some(job)) = find_job(client, console, false).await
                {
                    break job;
                }
                sleep(LOOK_PERIOD).await;
            };
            tokio::join!(
                keep_record(client.watch(job.clone()), record),
                tell_pauses(client, &job, is_paused.clone()),
                suspend_when_warned(client, &job, is_warned.clone()),
                std::future::pending::<()>(),
            )
        };
        tokio::select! {
            _ = follow => {}
            Ok(()) = consoles.changed() => {}
        }
    }
}

/// Takes in a version of a job that prints to this process's streams.
fn note(record: &mut Record, job: &Job) -> anyhow::Result<()> {
    record.follow(job)?;
    results::note_output(record)
}

/// The job runs on if this fails: the record says already that it has begun.
async fn keep_record(mut versions: watch::Receiver<Arc<Job>>, record: &mut Record) {
    loop {
        let job = versions.borrow_and_update().clone();
        if note(record, &job).is_err() {
            sleep(RETRY_DELAY).await;
        } else if versions.changed().await.is_err() {
            return;
        }
    }
}

pub async fn tell(client: &Client, job: &Job, batch: Batch) {
    let request = || client.console(job.id(), ConsoleRequest::Batch(batch));
    while request().await.is_err_and(|error| error.is::<NoLeader>()) {}
}

/// Slurm leaves 2 s between SIGTSTP and SIGSTOP.
async fn tell_pauses(client: &Client, job: &Arc<Job>, mut is_paused: watch::Receiver<bool>) {
    let versions = client.watch(job.clone());
    loop {
        tell(client, job, Batch::Running).await;
        is_paused.wait_for(|&it| it).await.expect(OUTLIVED);
        loop {
            let timeline = versions.borrow().timeline();
            tell(client, job, Batch::Paused(timeline)).await;
            is_paused.wait_for(|&it| !it).await.expect(OUTLIVED);
            // The nodes get their usual time to be heard again.
            if timeout(NODE_TIMEOUT, is_paused.wait_for(|&it| it)).await.is_err() {
                break;
            }
        }
    }
}

/// Tries until the job has ended, since most refusals pass.
async fn suspend_when_warned(client: &Client, job: &Job, mut is_warned: watch::Receiver<bool>) {
    is_warned.wait_for(|&it| it).await.expect(OUTLIVED);
    let mut last_cause = String::new();
    loop {
        let outcome = match client.job_by_id(job.id()).await {
            Ok(now) if now.is_closed() || now.spec().console != job.spec().console => return,
            Ok(now) => crate::suspend::suspend(client, now, None).await,
            Err(error) => Err(error),
        };
        let Err(cause) = outcome.map_err(|error| format!("{error:#}")) else { return };
        if cause != last_cause {
            eprintln!("causeway: cannot suspend {} yet, and will try on: {cause}", job.spec().name);
        }
        last_cause = cause;
        sleep(SUSPEND_DELAY).await;
    }
}
