//! Watching a job to its end: passing signals on, and saying what went wrong.

mod signals;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use causeway_membership::{Job, KEPT_STATUS};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_wire::JobId;

use super::book::describe_break;
use super::console::Console;
use super::kept::Custodian;
use super::protection::Protector;
use super::transcript::Entry;
pub use signals::Signals;

/// After this long, a job that is ending is said to be held up.
const ENDING_TIME_USUAL: Duration = Duration::from_secs(10);

/// The exit status when the reader of the output has left.
pub const BROKEN_PIPE: u8 = 128 | libc::SIGPIPE as u8;

/// Returns the job's exit status.
pub async fn until_closed(
    client: &Client,
    job: Arc<Job>,
    console: &Console,
    protector: &Arc<Protector>,
    custodian: &Arc<Custodian>,
) -> anyhow::Result<u8> {
    let (mut deaths_told, mut delay_told) = (job.death_count(), false);
    let mut versions = client.watch(job);
    tokio::spawn(protector.clone().follow(client.clone(), custodian.clone(), versions.clone()));
    let job = loop {
        let job = versions.borrow_and_update().clone();
        console.follow(&job);
        for death in job.deaths_since(deaths_told).filter(|death| death.forgiven) {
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
    }
    let (shelved, job) = custodian.gather_shelved(job).await;
    match shelved.or(job.kept().map(|kept| kept.snapshot)).or(custodian.unused_origin(&job)) {
        Some(snapshot) => protector.leave_streams_at(job.timeline(), snapshot),
        None => console.book.enter(Entry::Closed(Vec::new())),
    }
    let have_files_failed = console.book.open().have_files_failed;
    protector.close(|| custodian.finish(&job));
    match console.book.broken.borrow().as_ref() {
        _ if job.keeping_advice().is_some() => {}
        Some(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(BROKEN_PIPE),
        Some(error) => anyhow::bail!(describe_break(error)),
        None => {}
    }
    let is_spoilt = console.book.open().printer.is_spoilt();
    let is_sound = !have_files_failed && !is_spoilt && console.book.broken.borrow().is_none();
    if let Some(returned) = custodian.returned(&job).filter(|_| is_sound) {
        return Err(returned.into());
    }
    Ok(conclude(&job).max((have_files_failed || is_spoilt).into()))
}

async fn keep_forgotten(
    job: &Job,
    console: &Console,
    protector: &Protector,
    custodian: &Custodian,
) -> anyhow::Result<u8> {
    anyhow::ensure!(job.safe_snapshot().is_some(), JOB_FORGOTTEN);
    let name = &job.spec().name;
    let (snapshot, directory) = custodian.gather_forgotten(job).await.with_context(|| {
        format!("{JOB_FORGOTTEN}. Once its agents have restarted, try `causeway resume {name}`. It cannot be copied now")
    })?;
    console.book.stop_printing();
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

/// The first interrupt goes to the ranks, which may want to save their state. The second cancels
/// the job, and the third returns, with the status with which to leave without waiting for that.
pub async fn pass_signals(client: &Client, job: JobId, mut signals: Signals) -> u8 {
    let mut interrupts = 0;
    loop {
        let number = signals.next().await;
        let interrupted = signals.is_interrupt(number);
        interrupts += u32::from(interrupted);
        match interrupts {
            2 if interrupted => order(client, job, None),
            3 => return 128 | number as u8,
            _ => order(client, job, Some(number)),
        }
    }
}

/// Sends the ranks a signal, or with none cancels the job, without holding up the console.
fn order(client: &Client, job: JobId, signal: Option<i32>) {
    let client = client.clone();
    tokio::spawn(async move {
        let sent = match signal {
            Some(signal) => client.signal(job, signal).await,
            None => client.cancel(job).await,
        };
        if let Err(error) = sent {
            eprintln!("causeway: cannot reach the job's ranks: {error:#}");
        }
    });
}
