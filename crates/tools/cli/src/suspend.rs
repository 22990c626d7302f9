//! `causeway suspend`: has a job's console write it to a directory.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use causeway_console::{SUSPEND_SERVICE, SuspendOrder};
use causeway_membership::{Job, Life};
use causeway_membership_driver::{Client, JOB_FORGOTTEN};
use causeway_mesh::Cluster;
use causeway_wire::Lane;

use crate::Globals;

const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    job: String,
    /// A new or empty directory that the job's console sees [default: one in the job's hidden directory]
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
}

pub fn execute(options: Options, globals: &Globals) -> anyhow::Result<ExitCode> {
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let directory = runtime.block_on(async {
        let client = Client::connect(&cluster).await?;
        let place = options.to.as_ref().map(std::path::absolute).transpose()?.map(OsString::from);
        let suspended =
            async { suspend(&client, client.job(&options.job).await?, place).await }.await;
        client.mesh().close().await;
        suspended.with_context(|| format!("cannot suspend {}", options.job))
    })?;
    match globals.json {
        true => println!(
            "{}",
            serde_json::json!({ "outcome": "done", "directory": directory.to_string_lossy() })
        ),
        false => println!("{}", directory.display()),
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns once the job's nodes are free.
pub async fn suspend(
    client: &Client,
    job: Arc<Job>,
    place: Option<OsString>,
) -> anyhow::Result<OsString> {
    ensure!(job.life() == Life::Running, "it has ended, or is ending");
    let (console, mut versions) = (job.console(), client.watch(job));
    let ask = async || {
        let stream = client.mesh().connect(console, SUSPEND_SERVICE, Lane::Control);
        let (mut reader, mut writer) = stream.messages::<String, _>();
        let order = SuspendOrder::new(place.clone());
        writer.send(&order).await?;
        reader.expect().await
    };
    // A console that has just taken another's place does not listen yet.
    let refusal = async {
        loop {
            match ask().await {
                Ok(cause) => return cause,
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    };
    tokio::select! {
        cause = refusal => bail!("{cause}. The job runs on"),
        job = versions.wait_for(|job| job.is_closed() || job.console() != console) => {
            let job = job.ok().context(JOB_FORGOTTEN)?;
            match (job.kept(), job.failure()) {
                (Some(kept), _) if place.as_ref().is_some_and(|it| *it != kept.directory) => {
                    bail!("it was kept in {} meanwhile", kept.directory.display())
                }
                (Some(kept), _) => Ok(kept.directory.clone()),
                (None, Some(failure)) => bail!("it failed meanwhile: {failure}"),
                (None, None) if job.is_closed() => bail!("it finished meanwhile"),
                (None, None) => bail!("its console was replaced meanwhile; try again"),
            }
        }
    }
}
