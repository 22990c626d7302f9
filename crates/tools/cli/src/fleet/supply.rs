//! `supply`, which starts and stops nodes for a standing offer. It is a process of its own, on the operator's
//! host, so that the clouds' credentials stay out of the job's console.

use std::io::Read;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use causeway_fleet::{Fleets, NodeList, Supplier};
use causeway_membership::OfferEvent;
use causeway_membership_driver::Client;
use causeway_wire::JobId;

const RESTART_DELAY: Duration = Duration::from_secs(5);
/// After so many failed starts in a row, the cluster or the offer is taken to be gone.
const STARTS_MAX: u32 = 100;

#[derive(clap::Args)]
pub struct Arguments {
    job: String,
    /// `grow` has started it. The job is given by its id, and a line on standard output says that it has begun
    #[arg(long, hide = true)]
    background: bool,
    /// As `--background`, in a child that is started again if it dies
    #[arg(long, hide = true)]
    pub restarting: bool,
}

pub async fn serve(
    client: &Client,
    fleets: &Fleets,
    Arguments { job, background, .. }: &Arguments,
) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(fleets.can_start(), "the cluster file has no `start` command");
    let id = match background {
        true => serde_json::from_str(job)?,
        false => client.job(job).await?.id(),
    };
    let supplier = Supplier::take_over(client, fleets, id).await?;
    let supplier =
        supplier.with_context(|| format!("job {job:?} has no offer; `causeway grow` makes one"))?;
    if *background {
        println!("begun");
    }
    supplier.serve().await.map(|()| ExitCode::SUCCESS)
}

/// Leaves a `supply` running for the job, if its offer needs one. `grow` has stopped some nodes itself.
pub async fn leave_running(
    client: &Client,
    fleets: &Fleets,
    job: JobId,
    stopped: &NodeList,
) -> anyhow::Result<()> {
    let returned = OfferEvent::Return(stopped.ids().collect());
    if !client
        .offer(job, Some(returned))
        .await?
        .is_some_and(|view| fleets.have_work_for(&view.offer))
    {
        return Ok(());
    }
    let file = std::path::absolute(&client.mesh().cluster().file)?;
    let job = serde_json::to_string(&job)?;
    tokio::task::spawn_blocking(move || start(&file, "--restarting", &job)).await?.map(drop)
}

/// Keeps a supplier running until it has no more to do, or is told to end. Machines cost money until one stops them.
pub fn keep_running(cluster_file: &Path, arguments: &Arguments) -> anyhow::Result<ExitCode> {
    rustix::process::setsid()?;
    let start = || start(cluster_file, "--background", &arguments.job);
    let mut supplier = start()?;
    println!("begun");
    loop {
        let status = supplier.wait()?;
        if status.success() || status.signal() == Some(libc::SIGTERM) {
            return Ok(ExitCode::SUCCESS);
        }
        let restart = |_| {
            std::thread::sleep(RESTART_DELAY);
            start().ok()
        };
        supplier = (0..STARTS_MAX).find_map(restart).context("it cannot be started again")?;
    }
}

/// Returns once the process has begun to supply the job.
fn start(cluster_file: &Path, mode: &str, job: &str) -> anyhow::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("causeway").arg("--cluster").arg(cluster_file);
    command.args(["supply", mode, job]).current_dir("/");
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    if child.stdout.take().expect("it is piped").read_exact(&mut [0]).is_err() {
        anyhow::bail!("it ended at once, with {}", child.wait()?);
    }
    Ok(child)
}
