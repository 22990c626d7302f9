//! Watching a job to its end: passing signals on, and saying what went wrong.

mod signals;
mod stderr_capture;
mod warnings;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership::{Job, KEPT_STATUS};
use causeway_membership_driver::{Client, JOB_FORGOTTEN, NoLeader};

use super::console::Console;
use super::kept::Custodian;
use super::primary::Primary;
use super::protection::Protector;
use super::transcriber::describe_break;
use super::transcript::Entry;
pub use signals::{Signals, pass_signals};
pub use stderr_capture::StderrCapture;

/// After this long, a job that is ending is said to be held up.
const ENDING_TIME_USUAL: Duration = Duration::from_secs(10);

/// How long a console that has nothing else to do waits for a leader.
const LAST_LOGGING_TIME_MAX: Duration = Duration::from_secs(60);

const SIGN_OF_LIFE_PERIOD: Duration = Duration::from_secs(8);

/// The exit status when the reader of the output has left.
pub const BROKEN_PIPE: u8 = 128 | libc::SIGPIPE as u8;

/// Returns the job's exit status.
pub async fn until_closed(
    client: &Client,
    job: Arc<Job>,
    (console, primary): (&Console, &Primary),
    protector: &Arc<Protector>,
    custodian: &Arc<Custodian>,
) -> anyhow::Result<u8> {
    tokio::spawn(warnings::warn_if_unprotected(client.watch(job.clone())));
    let (mut deaths_told, mut delay_told, mut has_reader) = (job.death_count(), false, true);
    let mut versions = client.watch(job);
    tokio::spawn(protector.clone().follow(client.clone(), custodian.clone(), versions.clone()));
    let job = loop {
        let job = versions.borrow_and_update().clone();
        console.follow(&job);
        if has_reader && job.goes_on_without_reader() {
            has_reader = false;
            warnings::fail_at_any_input(primary);
        }
        for death in job.deaths_since(deaths_told).filter(|it| it.forgiven && it.rank.is_some()) {
            eprintln!("causeway: {}; the job goes on without it", job.describe(death));
        }
        let untold = job.death_count() - deaths_told - job.deaths_since(deaths_told).count();
        if untold > 0 {
            eprintln!("causeway: {untold} more ranks have died");
        }
        deaths_told = job.death_count();
        if job.is_closed() {
            break job;
        }
        tokio::select! {
            changed = versions.changed() => if changed.is_err() {
                return keep_forgotten(&job, console, protector, custodian).await;
            },
            () = tokio::time::sleep(ENDING_TIME_USUAL), if job.is_doomed() && !delay_told => {
                delay_told = true;
                let cause = job.failure().unwrap_or_default();
                eprintln!("causeway: the job is ending ({cause}), but some nodes have not confirmed that; see `causeway status`, and `causeway cancel --force` if they are gone for good");
            }
        }
    };
    console.take_last_words(&job).await;
    if job.failure().is_none() {
        tokio::task::block_in_place(|| protector.check_replay(&job));
        if job.kept().is_none() {
            protector.tell_of_ended_replay();
        }
    }
    let (shelved, job) = custodian.gather_shelved(job).await;
    match shelved.or(job.kept().map(|kept| kept.snapshot)).or(custodian.unused_origin(&job)) {
        Some(snapshot) => protector.leave_streams_at(job.timeline(), snapshot),
        None => console.transcriber.enter(Entry::Closed(Vec::new())),
    }
    let have_files_failed = console.transcriber.open().have_files_failed;
    protector.close(|| custodian.finish(&job));
    log_last_failure(client, &job, console).await;
    match console.transcriber.broken.borrow().as_ref() {
        _ if job.keeping_advice().is_some() => {}
        Some(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(BROKEN_PIPE),
        Some(error) => anyhow::bail!(describe_break(error)),
        None => {}
    }
    let is_spoilt = console.transcriber.open().printer.is_spoilt();
    let is_sound =
        !have_files_failed && !is_spoilt && console.transcriber.broken.borrow().is_none();
    if let Some(returned) = custodian.returned(&job).filter(|_| is_sound) {
        return Err(returned.into());
    }
    Ok(conclude(&job).max((have_files_failed || is_spoilt).into()))
}

/// Held and unfinished lines are printed once the job is closed. If that fails, `status` and `attach` must say so too.
async fn log_last_failure(client: &Client, job: &Job, console: &Console) {
    let broken = console.transcriber.broken.borrow().as_ref().map(describe_break);
    let is_spoilt = console.transcriber.open().printer.is_spoilt();
    let spoilt = is_spoilt.then(|| "its output has lines that a rollback took back".to_owned());
    if let Some(cause) = broken.or(spoilt).filter(|_| job.keeping_advice().is_none()) {
        let request = || client.console(job.id(), ConsoleRequest::Fail(cause.clone()));
        let logged = async { while request().await.is_err_and(|error| error.is::<NoLeader>()) {} };
        tokio::time::timeout(LAST_LOGGING_TIME_MAX, logged).await.ok();
    }
}

async fn keep_forgotten(
    job: &Job,
    console: &Console,
    protector: &Protector,
    custodian: &Custodian,
) -> anyhow::Result<u8> {
    anyhow::ensure!(job.safe_snapshot().is_some(), JOB_FORGOTTEN);
    let name = &job.spec().name;
    // With no log to ask, only these lines tell `attach` that the console lives.
    let signs_of_life = async {
        loop {
            tokio::time::sleep(SIGN_OF_LIFE_PERIOD).await;
            eprintln!(
                "causeway: the registrars have lost job {name}; its snapshot is being copied"
            );
        }
    };
    let gathered = tokio::select! {
        gathered = custodian.gather_forgotten(job) => gathered,
        never = signs_of_life => never,
    };
    let (snapshot, directory) = gathered.with_context(|| {
        format!("{JOB_FORGOTTEN}. Once its agents have restarted, try `causeway resume {name}`. It cannot be copied now")
    })?;
    console.transcriber.stop_printing();
    protector.leave_streams_at(job.timeline(), snapshot);
    eprintln!("causeway: job {name} failed: {JOB_FORGOTTEN}");
    eprintln!(
        "causeway: job {name} is kept; to run it on: causeway resume {}",
        directory.display()
    );
    Ok(KEPT_STATUS)
}

/// Says why a closed job has failed, and returns its exit status.
pub fn conclude(job: &Job) -> u8 {
    let name = &job.spec().name;
    if let Some(failure) =
        job.failure().filter(|_| job.kept().is_none_or(|kept| kept.refusal.is_some()))
    {
        // The stream that has failed may be this one.
        let _ = writeln!(io::stderr(), "causeway: job {name} failed: {failure}");
    }
    if let Some(advice) = job.keeping_advice() {
        let _ = writeln!(io::stderr(), "causeway: job {name} is {advice}");
    }
    job.exit_code()
}
