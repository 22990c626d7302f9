//! `causeway attach`: a detached job's output from its start, and its exit status.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use causeway_keeper::Channel;
use causeway_membership::Job;
use causeway_membership_driver::{Client, JOB_FORGOTTEN, NoLeader};
use tokio::task::spawn_blocking;

use super::output::OutputMode;
use super::supervise::Signals;
use super::transcript::{Entry, Transcript};
use super::{primary, spool, supervise};

/// How often to look for new output. No shared file system tells of it.
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// By then a standby has finished the transcript of a closed job, or added to it, if there is one left.
const FINISH_TIME_MAX: Duration = Duration::from_secs(15);

pub async fn attach(
    client: &Client,
    name: &str,
    label: bool,
    mode: Option<OutputMode>,
) -> anyhow::Result<u8> {
    let mut versions = match client.job(name).await {
        Ok(job) => client.watch(job),
        // The registrars forget old jobs, whose output stays.
        Err(error) => {
            let spool = spool::find(name).filter(|_| !error.is::<NoLeader>()).ok_or(error)?;
            let status = spawn_blocking(move || print(&spool, label, mode, |_| true)).await??;
            return status.context("the job's output is cut short, and its status is not known");
        }
    };
    let is_known = |job: &Arc<Job>| job.console_site().is_some() || job.is_closed();
    let job = versions.wait_for(is_known).await.ok().context(JOB_FORGOTTEN)?.clone();
    // A machine that shuts down sends the others, and the job is to outlive this one.
    let signals = Signals::catch(&[libc::SIGINT, libc::SIGQUIT, libc::SIGUSR1, libc::SIGUSR2])?;
    let follow = async {
        let mut is_cut_short = false;
        if let Some(spool) = job.console_site().and_then(|site| site.spool.clone()) {
            let (versions, spool) = (versions.clone(), PathBuf::from(spool));
            let (mut closed_since, read) = (None, spool.clone());
            let is_abandoned = move |has_grown: bool| {
                closed_since.take_if(|_| has_grown);
                (versions.borrow().is_closed() || versions.has_changed().is_err())
                    && closed_since.get_or_insert_with(Instant::now).elapsed() > FINISH_TIME_MAX
            };
            if let Some(status) =
                spawn_blocking(move || print(&read, label, mode, is_abandoned)).await??
            {
                return Ok(status);
            }
            is_cut_short = true;
            eprintln!("causeway: the job's output in {} is cut short", spool.display());
        } else {
            eprintln!(
                "causeway: note: job {name} was not detached, so its output goes to its `run` command"
            );
        }
        let job = versions.wait_for(|job| job.is_closed()).await.ok().context(JOB_FORGOTTEN)?;
        Ok(supervise::conclude(&job).max(is_cut_short.into()))
    };
    tokio::select! {
        status = follow => status,
        status = supervise::pass_signals(client, job.id(), signals) => Ok(status),
    }
}

/// The numbers of the entries that rollbacks have taken back, if the job has succeeded. Only that shows
/// that it has passed those points again.
fn undone_entries(spool: &Path) -> io::Result<Vec<Range<u64>>> {
    let (mut marks, mut undone, mut number) = (HashMap::new(), Vec::new(), 0);
    let mut has_succeeded = false;
    if spool::is_finished(spool) {
        spool::Reader::of_whole_job(spool).read(|entry| {
            match entry {
                Entry::Mark(snapshot) => _ = marks.entry(snapshot).or_insert(number),
                Entry::RollBack(_, snapshot)
                | Entry::RollBackToMemory(_, snapshot)
                | Entry::Resumed(snapshot, _) => {
                    marks.retain(|&other, _| other <= snapshot);
                    undone.extend(marks.get(&snapshot).map(|&at| at..number))
                }
                Entry::Exit(status) => has_succeeded = status == 0,
                _ => {}
            }
            number += 1;
            Ok(())
        })?;
    }
    Ok(if has_succeeded { undone } else { Vec::new() })
}

/// Returns the status at the transcript's end, unless no console has lived to write it.
fn print(
    spool: &Path,
    label: bool,
    mode: Option<OutputMode>,
    mut is_abandoned: impl FnMut(bool) -> bool,
) -> anyhow::Result<Option<u8>> {
    let (mut transcript, mut reader) =
        (primary::printing_transcript(label)?, spool::Reader::of_whole_job(spool));
    if mode == Some(OutputMode::Live) {
        transcript.printer.go_live()?;
    }
    let unreadable = || format!("cannot read the job's output in {}", spool.display());
    let (undone, mut numbers) = (undone_entries(spool).with_context(unreadable)?, 0..);
    let mut apply = |transcript: &mut Transcript, mut entry| {
        let is_undone = numbers.next().is_some_and(|at| undone.iter().any(|it| it.contains(&at)));
        match &mut entry {
            Entry::Output(_, chunk) if is_undone && chunk.channel == Channel::Output => {
                chunk.bytes = Default::default()
            }
            Entry::Live if mode.is_some() => return Ok(()),
            // The spool keeps what is cut.
            Entry::RollBack(_, snapshot)
            | Entry::RollBackToMemory(_, snapshot)
            | Entry::Kept(snapshot)
            | Entry::Resumed(snapshot, None) => {
                transcript.printer.cut_back(*snapshot, |_, _| Ok(()))?
            }
            _ => {}
        }
        transcript.apply(&entry)
    };
    let mut has_grown = false;
    let printed = loop {
        let (is_last, mut printed) = (is_abandoned(std::mem::take(&mut has_grown)), Ok(()));
        let read = reader.read(|entry| {
            has_grown = true;
            printed = apply(&mut transcript, entry);
            printed.as_ref().copied().map_err(|error| error.kind().into())
        });
        if printed.is_err() {
            break printed;
        }
        read.with_context(unreadable)?;
        if transcript.exit_status.is_some() || is_last {
            // The entry that closes a transcript prints all that `resume` will not.
            break if transcript.is_closed { Ok(()) } else { transcript.printer.finish() };
        }
        std::thread::sleep(POLL_PERIOD);
    };
    match printed {
        Ok(()) => {
            let is_spoilt = transcript.printer.is_spoilt();
            Ok(transcript.exit_status.map(|status| status.max(is_spoilt.into())))
        }
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(Some(supervise::BROKEN_PIPE)),
        Err(error) => Err(error)
            .context(format!("cannot write the job's output, which stays in {}", spool.display())),
    }
}
