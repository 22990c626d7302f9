//! A detached job's consoles may act only for a job that exists. So `run --detach`, which has the operator's
//! rights, creates it for the first of them.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use causeway_membership::{ConsoleSite, Job, Origin, name_taken};
use causeway_membership_driver::Client;
use causeway_mesh::{Listener, Stream};
use causeway_wire::{Delegation, HostId, JobSpec, Lane, Seat};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::waiting::check_name;

pub const SERVICE: &str = "create-job";

/// The registrars answer far sooner, so `run` has gone.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
pub struct Creation {
    pub spec: JobSpec,
    pub seats: Vec<Seat>,
    pub site: Option<ConsoleSite>,
    pub origin: Option<Arc<Origin>>,
    /// Whether it is to follow the last job with its name.
    pub is_queued: bool,
}

impl Creation {
    /// It takes the operator's rights.
    pub async fn submit(self, client: &Client, is_unattended: bool) -> anyhow::Result<Arc<Job>> {
        let Self { spec, seats, site, origin, is_queued } = self;
        // While no registrar answers, the name may be taken.
        if is_queued && check_name(client, &spec.name).await.is_err() {
            bail!(name_taken(&spec.name));
        }
        match origin {
            Some(origin) => client.resume(spec, seats, origin, is_unattended).await,
            None => client.create(spec, seats, site).await,
        }
    }
}

/// A number that no job has which the registrars know.
pub async fn draw_delegation(client: &Client) -> anyhow::Result<Delegation> {
    let taken = client.overview().await?.delegations;
    loop {
        let drawn = Delegation(rand::random_range(0..Delegation::READER.0));
        if !taken.contains(&drawn) {
            return Ok(drawn);
        }
    }
}

pub async fn ask(client: &Client, sponsor: HostId, creation: Creation) -> anyhow::Result<Arc<Job>> {
    let (mut reader, mut writer) =
        client.mesh().connect(sponsor, SERVICE, Lane::Control).messages();
    let exchange = async {
        writer.send(&creation).await?;
        reader.expect().await
    };
    let answer: std::io::Result<Result<Arc<Job>, String>> =
        timeout(ANSWER_TIME_MAX, exchange).await.map_err(Into::into).flatten();
    answer.context("`run --detach` has gone")?.map_err(|cause| anyhow!(cause))
}

/// Fills `job` before the console can start any rank.
pub async fn serve(
    client: &Client,
    mut listener: Listener,
    delegation: Delegation,
    is_unattended: bool,
    job: &OnceLock<Arc<Job>>,
) -> Infallible {
    loop {
        let stream = listener.accept().await;
        if stream.peer().delegation() != Some(delegation) {
            stream.abort();
        } else {
            // A console that hears nothing says so itself.
            create(client, stream, is_unattended, job).await.ok();
        }
    }
}

async fn create(
    client: &Client,
    stream: Stream,
    is_unattended: bool,
    job: &OnceLock<Arc<Job>>,
) -> std::io::Result<()> {
    let (mut reader, mut writer) = stream.messages();
    let created = Creation::submit(reader.expect().await?, client, is_unattended).await;
    created.iter().for_each(|created| _ = job.set(created.clone()));
    writer.send(&created.map_err(|error| format!("{error:#}"))).await
}
