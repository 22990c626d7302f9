//! `causeway set`: changes a running job's options.

use std::process::ExitCode;

use anyhow::Context;
use causeway_console::{Allowed, Sends, snapshot_policy};
use causeway_fleet::Fleets;
use causeway_membership::messages;
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_resize::{BoundOptions, Rebinding};
use causeway_wire::{SendMode, SnapshotPolicy};

use crate::Globals;
use crate::fleet::supply::follow_bounds;

/// Clap makes no group of options that come from two structs.
const CHANGES: [&str; 5] = ["sends", "snapshots", "feed", "may_repeat", "kill_leftovers"];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").required(true).multiple(true).args(CHANGES).args(BoundOptions::IDS))]
pub struct Options {
    job: String,
    #[command(flatten)]
    changes: Changes,
}

#[derive(clap::Args)]
struct Changes {
    /// When a send to another domain completes
    #[arg(long, value_enum)]
    sends: Option<Sends>,
    /// When to take snapshots, as for `run`
    #[arg(long, value_name = "auto|off|SECONDS", value_parser = snapshot_policy)]
    snapshots: Option<SnapshotPolicy>,
    #[command(flatten)]
    allowed: Allowed,
    #[command(flatten)]
    bounds: BoundOptions,
}

pub fn execute(options: Options, globals: &Globals) -> anyhow::Result<ExitCode> {
    let cluster = Cluster::load(globals.cluster_file()?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let job = runtime.block_on(async {
        let client = Client::connect(&cluster).await?;
        let changed = change(&client, &cluster, options).await;
        client.mesh().close().await;
        changed
    })?;
    if globals.json {
        println!("{}", serde_json::json!({ "outcome": "done", "job": job }));
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the job's id.
async fn change(
    client: &Client,
    cluster: &Cluster,
    Options { job, changes }: Options,
) -> anyhow::Result<String> {
    let allowances = changes.allowed.resolve()?;
    let (sends, snapshots) = (changes.sends.map(SendMode::from), changes.snapshots);
    let job = client.job(&job).await?;
    let rebinding = Rebinding::check(client, cluster, &job, snapshots, &changes.bounds).await?;
    client.set(job.id(), messages::Changes { sends, snapshots, allowances }).await?;
    if let Some(rebinding) = rebinding {
        rebinding.log(client, &job).await?;
        let supplied = follow_bounds(client, &Fleets::load(cluster)?, job.id()).await;
        supplied.context("the bounds are set, but nothing may stop the machines at their end")?;
    }
    Ok(job.id().to_string())
}
