//! Runs the detached jobs on that an outage has kept. That takes the operator's key and a process that starts with its
//! host, so it is the work of `supply --standby`. See `journal/restarting-by-itself.md`.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Context;
use causeway_console::ShelvedJob;
use causeway_membership::messages::ProtectionRequest;
use causeway_membership::{Job, Restart, Snapshot};
use causeway_membership_driver::{Client, NoLeader};
use causeway_wire::{DomainId, JobId, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::run::own_program;

const LOOKING_PERIOD: Duration = Duration::from_secs(2);
/// Without some of the job's nodes, home is back once no other has come for this long.
const SETTLING_TIME: Duration = Duration::from_secs(60);
/// The pause after a failure to gather the job doubles up to this.
const PAUSE_MAX: Duration = Duration::from_secs(600);

pub async fn serve(client: &Client) -> Infallible {
    let (mut seen, mut restarts) = (BTreeSet::new(), FuturesUnordered::new());
    let look = async || {
        sleep(LOOKING_PERIOD).await;
        client.overview().await.map(|it| it.ended)
    };
    loop {
        tokio::select! {
            Some(()) = restarts.next() => {}
            ended = look() => if let Ok(ended) = ended {
                let due = BTreeSet::from_iter(ended.iter().filter(|it| it.awaits_restart).map(|it| it.id));
                restarts.extend(due.difference(&seen).map(|&id| restart(client, id)));
                seen = due;
            },
        }
    }
}

/// Returns once the job has had its one try, here or elsewhere.
async fn restart(client: &Client, id: JobId) {
    let mut pause = LOOKING_PERIOD;
    loop {
        match try_to_restart(client, id).await {
            Ok(()) => return,
            Err(error) if error.is::<NoLeader>() => {}
            Err(error) => {
                eprintln!("causeway: job {id} cannot run on yet: {error:#}");
                pause = PAUSE_MAX.min(2 * pause);
            }
        }
        sleep(pause).await;
    }
}

/// An error leaves the job's one try unused.
async fn try_to_restart(client: &Client, id: JobId) -> anyhow::Result<()> {
    let taken = Restart::Taken(client.mesh().id());
    let job = client.job_by_id(id).await?;
    if job.restart() != Some(&taken) {
        if !await_home(client, &job).await? {
            return Ok(());
        }
        // The job may have been suspended, or stopped by a guard, in the part that the log has lost.
        if ShelvedJob::is_ahead_of(&*client.job_by_id(id).await?)? {
            let name = &job.spec().name;
            eprintln!("causeway: job {name} stays kept: the registrars' log has been set back");
            return client.protect(id, ProtectionRequest::Restart(Restart::Barred)).await;
        }
        if !job.shelved().is_empty()
            && let Some(shelved) = ShelvedJob::of(&job)?
        {
            shelved.gather(client).await?;
        }
        // Another user's standby may be the one that can.
        ShelvedJob::place_of(&*client.job_by_id(id).await?)?;
        client.protect(id, ProtectionRequest::Restart(taken.clone())).await?;
    }
    let job = client.job_by_id(id).await?;
    if job.restart() != Some(&taken) {
        return Ok(());
    }
    match resume(&client.mesh().cluster().file, &job).await {
        Ok(()) => eprintln!("causeway: job {} runs on, after an outage", job.spec().name),
        Err(error) => {
            eprintln!("causeway: job {} stays kept: {error:#}", job.spec().name);
            let refused = ProtectionRequest::Restart(Restart::Refused(format!("{error:#}")));
            while client.protect(id, refused.clone()).await.is_err_and(|it| it.is::<NoLeader>()) {}
        }
    }
    Ok(())
}

/// False if the job has meanwhile ceased to wait for it.
async fn await_home(client: &Client, job: &Job) -> anyhow::Result<bool> {
    let is_home = |node: &NodeId| node.domain() == DomainId::HOME;
    let holders = job.shelved().iter().flat_map(Snapshot::holders);
    let own = job.map().seats().iter().map(|seat| seat.node).chain(holders);
    let own = BTreeSet::from_iter(own.filter(is_home));
    let (mut most_at_home, mut last_arrival) = (0, Instant::now());
    loop {
        let overview = client.overview().await?;
        if !overview.ended.iter().any(|it| it.id == job.id() && it.awaits_restart) {
            return Ok(false);
        }
        let live =
            BTreeSet::from_iter(overview.domains.iter().flat_map(|it| &it.nodes).map(|it| it.id));
        let at_home = live.iter().copied().filter(is_home).count();
        if at_home > most_at_home {
            (most_at_home, last_arrival) = (at_home, Instant::now());
        }
        let is_back =
            at_home > 0 && (own.is_subset(&live) || last_arrival.elapsed() >= SETTLING_TIME);
        let job = client.job_by_id(job.id()).await?;
        if is_back
            && job.shelved().last().is_none_or(|it| it.survives(|node| !live.contains(&node)))
        {
            return Ok(true);
        }
        sleep(LOOKING_PERIOD).await;
    }
}

/// In a process of its own, which takes on the job's environment and directory.
async fn resume(cluster_file: &Path, job: &Job) -> anyhow::Result<()> {
    causeway_process::withhold_descriptors()?;
    let mut command = own_program();
    command.args(["resume", "--as-before", "--detach", "--unattended", "--cluster"]);
    command.args([std::path::absolute(cluster_file)?, ShelvedJob::place_of(job)?]);
    command.current_dir("/").stdin(Stdio::null());
    let output = tokio::task::spawn_blocking(move || command.output()).await?;
    let output = output.context("cannot start `causeway resume`")?;
    let words = String::from_utf8_lossy(&output.stderr);
    anyhow::ensure!(output.status.success(), "{}", words.trim().trim_start_matches("causeway: "));
    Ok(())
}
