//! `supply`, which starts and stops nodes for a standing offer. It is a process of its own, on the operator's
//! host, so that the clouds' credentials stay out of the job's console.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use causeway_console::ResumeOptions;
use causeway_fleet::{Fleets, Supplier};
use causeway_membership::OfferView;
use causeway_membership_driver::Client;
use causeway_wire::JobId;
use clap::{Args, FromArgMatches};
use tokio::time::sleep;

/// The pause before each try at gathering a shelved job doubles from the first to the second.
const GATHER_PAUSE_MIN: Duration = Duration::from_secs(2);
const GATHER_PAUSE_MAX: Duration = Duration::from_secs(600);

const STANDBY_PERIOD: Duration = Duration::from_secs(1);

/// A supplier finds a new leader within this time.
const ORPHAN_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(required_unless_present = "standby")]
    job: Option<String>,
    /// Run for good: supply each job whose own supplier has gone, and resume the detached jobs that an outage has kept
    #[arg(long, conflicts_with = "job")]
    standby: bool,
    /// `grow` has started it. The job is given by its id, and a line on standard output says that it has begun
    #[arg(long, hide = true)]
    background: bool,
}

pub async fn serve(
    client: &Client,
    fleets: &Fleets,
    Arguments { job, background, .. }: &Arguments,
) -> anyhow::Result<ExitCode> {
    let Some(job) = job else {
        tokio::select! {
            never = stand_by(client, fleets), if fleets.have_commands() => match never {},
            never = super::restart::serve(client) => match never {},
        }
    };
    anyhow::ensure!(
        fleets.have_commands(),
        "the cluster file has no `start` command, and no `stop`"
    );
    let id = match background {
        true => serde_json::from_str(job)?,
        false => client.job(job).await?.id(),
    };
    let supplier = Supplier::take_over(client, fleets, id).await?;
    let supplier =
        supplier.with_context(|| format!("job {job:?} has no offer; `causeway grow` makes one"))?;
    if *background {
        rustix::process::setsid()?;
        println!("begun");
    }
    tokio::select! {
        served = supplier.serve() => served.map(|()| ExitCode::SUCCESS),
        never = gather_once_shelved(client, id) => match never {},
    }
}

/// Each job gets a process of its own, since gathering one changes the working directory.
async fn stand_by(client: &Client, fleets: &Fleets) -> Infallible {
    let mut orphaned = BTreeMap::new();
    loop {
        sleep(STANDBY_PERIOD).await;
        let mut offers = causeway_fleet::offers(client).await.unwrap_or_default();
        // An offer that has never had a supplier is for nodes that something else starts.
        offers.retain(|(_, OfferView { offer, is_supplier_connected, .. })| {
            let was_supplied = offer.supplier.is_some() || !offer.rented.is_empty();
            was_supplied && !is_supplier_connected && fleets.have_work_for(offer)
        });
        let since = |job| orphaned.get(&job).copied().unwrap_or_else(Instant::now);
        orphaned = offers.iter().map(|&(job, _)| (job, since(job))).collect();
        for (job, _) in orphaned.extract_if(.., |_, since| since.elapsed() >= ORPHAN_TIME_MAX) {
            eprintln!("causeway: supplying job {job}, whose supplier has gone");
            leave_running(client, fleets, job).await;
        }
    }
}

/// No machine is stopped while it keeps a job, and the job's console may have gone.
async fn gather_once_shelved(client: &Client, id: JobId) -> Infallible {
    let mut pause = GATHER_PAUSE_MIN;
    loop {
        let gather = async {
            let mut versions = client.watch(client.job_by_id(id).await?);
            versions.wait_for(|job| job.is_closed()).await?;
            // A console that is still there goes first.
            sleep(pause).await;
            let job = client.job_by_id(id).await?;
            let Some(program) = job.shelved().first().and(job.spec().programs.first()) else {
                return Ok(());
            };
            std::env::set_current_dir(&program.directory)?;
            let resume = ResumeOptions::augment_args(clap::Command::new("resume"));
            let words = resume.try_get_matches_from(["resume", "--", &job.spec().name])?;
            match ResumeOptions::from_arg_matches(&words)?.find_shelved()? {
                Some(shelved) => shelved.gather(client).await,
                None => Ok(()),
            }
        };
        match gather.await {
            Ok(()) => return std::future::pending().await,
            // The supplier tells of the machines that this leaves running.
            Err(error) => tracing::info!("cannot gather the job's images: {error:#}"),
        }
        sleep(GATHER_PAUSE_MIN).await;
        pause = GATHER_PAUSE_MAX.min(2 * pause);
    }
}

/// Leaves a `supply` running for the job, if its offer needs one.
pub async fn leave_running(client: &Client, fleets: &Fleets, job: JobId) {
    if let Err(error) = start_supply(client, fleets, job).await {
        eprintln!(
            "causeway: no nodes will be started or stopped for the offer, since `causeway supply` cannot be left running: {error:#}"
        );
    }
}

/// After `set` has changed a burst's bounds. A supplier that runs is left in charge.
pub async fn follow_bounds(client: &Client, fleets: &Fleets, job: JobId) -> anyhow::Result<()> {
    if client.offer(job, None).await?.is_some_and(|view| view.is_supplier_connected) {
        return causeway_fleet::adopt(client, fleets, job).await;
    }
    start_supply(client, fleets, job).await
}

async fn start_supply(client: &Client, fleets: &Fleets, job: JobId) -> anyhow::Result<()> {
    causeway_fleet::adopt(client, fleets, job).await?;
    if !client.offer(job, None).await?.is_some_and(|view| fleets.have_work_for(&view.offer)) {
        return Ok(());
    }
    causeway_process::withhold_descriptors()?;
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0("causeway")
        .arg("--cluster")
        .arg(std::path::absolute(&client.mesh().cluster().file)?);
    command.args(["supply", "--background", &serde_json::to_string(&job)?]).current_dir("/");
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let mut output = child.stdout.take().expect("it is piped");
    // A standby lives long, and must leave no zombies.
    std::thread::spawn(move || child.wait());
    let begun = tokio::task::spawn_blocking(move || output.read_exact(&mut [0]));
    begun.await?.context("it ended at once")
}
