//! `supply`, which starts and stops nodes for a standing offer. It is a process of its own, on the operator's
//! host, so that the clouds' credentials stay out of the job's console.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};

use anyhow::Context;
use causeway_fleet::{Fleets, NodeList, Supplier};
use causeway_membership::OfferEvent;
use causeway_membership_driver::Client;
use causeway_wire::JobId;

#[derive(clap::Args)]
pub struct Arguments {
    job: String,
    /// `grow` has started it. The job is given by its id, and a line on standard output says that it has begun
    #[arg(long, hide = true)]
    background: bool,
}

pub async fn serve(
    client: &Client,
    fleets: &Fleets,
    Arguments { job, background }: &Arguments,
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
        rustix::process::setsid()?;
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
    let mut command = Command::new("/proc/self/exe");
    command
        .arg0("causeway")
        .arg("--cluster")
        .arg(std::path::absolute(&client.mesh().cluster().file)?);
    command.args(["supply", "--background", &serde_json::to_string(&job)?]).current_dir("/");
    let mut child =
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let mut output = child.stdout.take().expect("it is piped");
    let begun = tokio::task::spawn_blocking(move || output.read_exact(&mut [0]));
    begun.await?.context("it ended at once")
}
