//! The machines that `run` and `resume` start. There is no job yet whose offer could name them, so a process of its own
//! starts them. That outlives its parent: it hands each to the job that takes it, and stops the others.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::Read;
use std::path::PathBuf;
use std::process::{ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use causeway_console::{Demand, Launch};
use causeway_fleet::{Fleets, NodeList, Spent, Starts, lacking};
use causeway_membership::{BurstEvent, OfferEvent};
use causeway_membership_driver::Client;
use causeway_mesh::Cluster;
use causeway_placement::Share;
use causeway_resize::seconds;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use super::supply::leave_running;

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// Once a job has taken some machines, the others are kept for this long. That job may be another than ours.
const LEFTOVER_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    places: Vec<Share>,
    /// A directory that the job will serve to the clouds
    #[arg(long)]
    serves: Vec<PathBuf>,
    #[arg(long, value_parser = seconds)]
    wait: Option<Duration>,
}

/// The parent's side. The child's standard input stays open for as long as this lives.
pub struct Renter(tokio::process::Child);

impl Renter {
    /// Returns once the machines have come. There is none if the job lacks none. The commands get `variables`, since
    /// `resume` has taken on its job's.
    pub async fn start(
        client: &Client,
        cluster: &Cluster,
        launch: &Launch<'_>,
        variables: &[(OsString, OsString)],
    ) -> anyhow::Result<Option<Self>> {
        let fleets = if launch.names_places() { Fleets::load(cluster)? } else { Fleets::default() };
        if !fleets.can_start() {
            return Ok(None);
        }
        let Demand { places, directories, wait } = launch.demand()?;
        let named = places.iter().filter_map(|share| cluster.domain_named(&share.domain).ok());
        let (named, began) = (Vec::from_iter(named.map(|domain| domain.id)), Instant::now());
        let domains = loop {
            let domains = client.domains(&named).await?;
            let are_up = domains.iter().all(|it| it.is_reachable() || !named.contains(&it.id));
            if are_up || began.elapsed() >= wait.unwrap_or_default() {
                break domains;
            }
            sleep(POLL_PERIOD).await;
        };
        if lacking(&domains, &fleets, &places, &Spent::default()).is_empty() {
            return Ok(None);
        }
        let directory = causeway_fleet::NodeDirectory::new(&domains, &fleets);
        for share in places.iter().filter(|_| wait.is_none()) {
            directory.pool().place(&share.domain)?;
        }
        let mut command = tokio::process::Command::from(crate::run::own_program());
        command.arg("--cluster").arg(std::path::absolute(&cluster.file)?).arg("rent");
        for directory in &directories {
            command.arg("--serves").arg(std::path::absolute(directory)?);
        }
        command.args(wait.map(|wait| format!("--wait={}", wait.as_secs_f64()))).arg("--");
        command.args(places.iter().map(Share::to_string));
        command.env_clear().envs(variables.iter().cloned()).current_dir("/");
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let came = child.stdout.take().expect("it is piped").read_u8().await;
        came.ok().context("the job did not begin, for want of machines")?;
        Ok(Some(Self(child)))
    }

    /// Returns once each machine is a job's, or has had its stop command.
    pub async fn finish(mut self) {
        // Waiting closes its standard input first.
        self.0.wait().await.ok();
    }
}

/// The child's side. A line on standard output says that the machines have come.
pub async fn serve(
    client: &Client,
    fleets: &Fleets,
    arguments: &Arguments,
) -> anyhow::Result<ExitCode> {
    rustix::process::setsid()?;
    let (parent, mut has_parent) = tokio::sync::watch::channel(());
    std::thread::spawn(move || {
        std::io::stdin().read_to_end(&mut Vec::new()).ok();
        drop(parent);
    });
    let (mut starts, mut rented, began) = (Starts::default(), NodeList::default(), Instant::now());
    let started = tokio::select! {
        started = start(client, fleets, arguments, &mut starts, &mut rented) => started,
        _ = has_parent.changed() => Err(anyhow::anyhow!("interrupted")),
    };
    if started.is_ok() {
        println!("up");
        let (boot_time, mut taken_at) = (began.elapsed(), None);
        while !rented.is_empty() {
            let is_last = has_parent.has_changed().is_err()
                || taken_at.is_some_and(|time: Instant| time.elapsed() >= LEFTOVER_TIME_MAX);
            match hand_over(client, fleets, &mut rented, boot_time).await {
                Ok(true) => taken_at = taken_at.or(Some(Instant::now())),
                Ok(false) => {}
                Err(error) if is_last => eprintln!(
                    "causeway: nothing will stop {} at its job's end, so use `causeway stop`: {error:#}",
                    rented.describe()
                ),
                Err(_) => {}
            }
            if is_last {
                break;
            }
            sleep(POLL_PERIOD).await;
        }
    }
    starts.finish(client, fleets, &rented).await;
    started.map(|()| ExitCode::SUCCESS)
}

/// `rented` gets each machine before its start.
async fn start(
    client: &Client,
    fleets: &Fleets,
    Arguments { places, serves, wait }: &Arguments,
    starts: &mut Starts,
    rented: &mut NodeList,
) -> anyhow::Result<()> {
    let (mut spent, mut has_any) = (Spent::default(), false);
    loop {
        let needed = lacking(&client.domains(&[]).await?, fleets, places, &spent);
        let reach = fleets.admit_starts(client, &needed, serves).await?;
        let reserved = starts.reserve(client, &needed).await?;
        rented.append(reserved.clone());
        ensure!(
            reserved.len() == needed.len(),
            "another command is stopping some of the machines; try again"
        );
        let missing = starts
            .start_all(client, fleets, &reach, &reserved, |it| wait.unwrap_or(it.wait))
            .await?;
        has_any |= missing.len() < reserved.len();
        if !spent.fall_back(fleets, &missing) {
            ensure!(has_any || rented.is_empty(), "none of the nodes that were started came");
            return Ok(());
        }
    }
}

/// Takes the machines that a job has out of `rented`, and leaves a supplier to stop them. Tells whether there were any.
async fn hand_over(
    client: &Client,
    fleets: &Fleets,
    rented: &mut NodeList,
    boot_time: Duration,
) -> anyhow::Result<bool> {
    let (domains, mut taken) = (client.domains(&[]).await?, BTreeMap::<_, NodeList>::new());
    for (id, machine) in fleets.iter().flat_map(|fleet| fleet.machines(&domains)) {
        let mut uses =
            domains.iter().flat_map(|it| machine.names.ids().filter_map(|id| it.uses.get(&id)));
        let user = uses.find_map(|used| used.held_by.iter().chain(&used.keeps).next());
        if let Some(&job) = user.filter(|_| rented.contains(id)) {
            taken.entry(job).or_default().append(rented.only(|node| node == id));
        }
    }
    for (&job, nodes) in &taken {
        let facts = [BurstEvent::Price(fleets.tariffs()), BurstEvent::Booted(boot_time)];
        let rent = OfferEvent::RentAhead(nodes.ids().collect());
        for event in std::iter::once(rent).chain(facts.map(OfferEvent::Burst)) {
            client.offer(job, Some(event)).await?;
        }
        leave_running(client, fleets, job).await;
        rented.remove(nodes);
    }
    Ok(!taken.is_empty())
}
