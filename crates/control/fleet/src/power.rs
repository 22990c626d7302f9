//! Runs the operator's commands that start and stop nodes, and sees what comes of them.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_membership::{DomainView, Switch, Switched, Token};
use causeway_membership_driver::Client;
use causeway_process::check_line_ends;
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::NodeList;
use super::file::Program;
use super::last_copies::unlogged_keepers;
use super::names::Machine;
use super::reach::CloudWritable;
use super::start_output::StartOutput;
use super::watchdog::GuardedCommand;
use super::{Fleet, Fleets};

const POLL_PERIOD: Duration = Duration::from_millis(500);

/// What a command has left running in the background may hold its output open.
const LAST_WORDS_WAIT: Duration = Duration::from_millis(200);

/// How long an interrupted command waits to hear which nodes jobs hold.
const LAST_LOOK_WAIT: Duration = Duration::from_secs(1);

/// A start command that fails may have started some nodes, as when a cloud runs out. They get this
/// share of the usual wait.
const WAIT_SHARE_AFTER_FAILURE: f64 = 0.4;

#[derive(Default, Serialize)]
pub struct Stopped {
    pub stopped_nodes: NodeList,
    /// They may still be running.
    pub unstopped_nodes: NodeList,
}

impl Stopped {
    /// What is known when the stop of `nodes` has been cut short.
    pub async fn interrupted(client: &Client, fleets: &Fleets, nodes: &NodeList) -> Self {
        eprintln!("causeway: interrupted");
        let mut stopped = Self::default();
        for fleet in fleets.iter().filter(|fleet| fleet.stop.is_some()) {
            stopped.unstopped_nodes.append(fleet.among(nodes));
        }
        if let Ok(Ok(domains)) = timeout(LAST_LOOK_WAIT, client.domains(&[])).await {
            stopped.unstopped_nodes.keep_free(&domains);
        }
        stopped.warn();
        stopped
    }

    fn warn(&self) {
        if !self.unstopped_nodes.is_empty() {
            eprintln!(
                "causeway: NOT STOPPED, AND MAY STILL COST MONEY: {}\n\
             causeway: try `causeway stop`, and then `causeway undrain` those that are kept drained",
                self.unstopped_nodes.names().join(" ")
            );
        }
    }

    /// Names the nodes that were stopped, and those of `free` that have no command to stop them.
    pub fn print(&self, free: &NodeList) {
        let left = free.only(|node| {
            !self.stopped_nodes.contains(node) && !self.unstopped_nodes.contains(node)
        });
        for (what, nodes) in [("stopped", &self.stopped_nodes), ("free to switch off", &left)] {
            if !nodes.is_empty() {
                println!("{what}: {}", nodes.names().join(" "));
            }
        }
    }
}

/// The nodes that one `grow` starts. No other command stops them until it has finished.
#[derive(Default)]
pub struct Starts {
    tokens: Vec<Token>,
    /// Their start command has not ended by itself. To kill it recalls no request that it has made.
    in_doubt: Mutex<NodeList>,
}

impl Starts {
    /// Gives those of the nodes that no other command is stopping.
    pub async fn reserve(&mut self, client: &Client, nodes: &NodeList) -> anyhow::Result<NodeList> {
        let token = Token(rand::random());
        self.tokens.push(token);
        begin(client, token, Switch::Start, nodes).await
    }

    /// Starts nodes of one fleet, and waits until they have all come, or for `wait`. Gives the others.
    /// If the command says which of them it got, only those are waited for.
    pub async fn start(
        &self,
        client: &Client,
        fleet: &Fleet,
        reach: &CloudWritable,
        nodes: &NodeList,
        wait: Duration,
    ) -> anyhow::Result<NodeList> {
        let program = fleet.start.as_ref().expect("only a fleet with a start command is started");
        let began = Instant::now();
        let mut until = began + wait;
        eprintln!("causeway: starting {}", nodes.describe());
        self.in_doubt.lock().unwrap().append(nodes.clone());
        let got = StartOutput::default();
        let ended = run(fleet, program, reach, nodes, until, got.clone()).await;
        let got = got.among(nodes).filter(|_| matches!(ended, Ok(Some(_))));
        if !matches!(ended, Ok(None)) {
            self.in_doubt.lock().unwrap().remove(nodes);
        }
        if let Err(error) = ended.and_then(|status| program.require_success(status)) {
            eprintln!("causeway: {error:#}");
            if got.is_none() {
                until = began + wait.mul_f64(WAIT_SHARE_AFTER_FAILURE);
            }
        }
        let awaited = got.as_ref().unwrap_or(nodes);
        let mut missing = await_none(client, until, |domains| {
            fleet.select(domains, |machine| machine.is_among(awaited) && !machine.is_live)
        })
        .await?;
        missing.append(nodes.only(|node| !awaited.contains(node)));
        Ok(missing)
    }

    /// As [`Self::start`], for the nodes of several fleets at once.
    pub async fn start_all(
        &self,
        client: &Client,
        fleets: &Fleets,
        reach: &CloudWritable,
        nodes: &NodeList,
        wait: impl Fn(&Fleet) -> Duration,
    ) -> anyhow::Result<NodeList> {
        let parts = fleets.iter().map(|fleet| (fleet, fleet.among(nodes)));
        let start = async |(fleet, nodes): (&Fleet, NodeList)| {
            self.start(client, fleet, reach, &nodes, wait(fleet)).await
        };
        let missing = try_join_all(parts.filter(|(_, nodes)| !nodes.is_empty()).map(start)).await?;
        let missing = NodeList::new(missing.iter().flat_map(NodeList::to_vec));
        if !missing.is_empty() {
            eprintln!("causeway: {} did not come in time", missing.describe());
        }
        Ok(missing)
    }

    /// Lets go of the nodes, and does as [`stop`].
    pub async fn finish(self, client: &Client, fleets: &Fleets, idle: &NodeList) -> Stopped {
        let mut in_doubt = self.in_doubt.into_inner().unwrap();
        for &token in &self.tokens {
            // If this fails the claim stays, and `stop` names the nodes.
            client.end_switching(token, Switched::default()).await.ok();
        }
        if !self.tokens.is_empty() {
            let domains = client.domains(&[]).await.unwrap_or_default();
            fleets
                .iter()
                .for_each(|fleet| in_doubt.remove(&fleet.select(&domains, |at| at.is_live)));
        }
        stop_unless_starting(client, fleets, idle, &in_doubt).await
    }
}

impl Fleets {
    /// Fails unless the commands that start and stop `nodes` may be run, also once `to_serve` are served.
    pub async fn admit_starts(
        &self,
        client: &Client,
        nodes: &NodeList,
        to_serve: &[PathBuf],
    ) -> anyhow::Result<CloudWritable> {
        let mut reach = if nodes.is_empty() {
            CloudWritable::default()
        } else {
            CloudWritable::of_jobs(client).await?
        };
        to_serve.iter().for_each(|directory| reach.add(directory, "about to begin"));
        let starting = self.iter().filter(|fleet| !fleet.among(nodes).is_empty());
        let mut programs = starting.flat_map(|fleet| fleet.start.iter().chain(&fleet.stop));
        programs.try_for_each(|program| reach.admit(program))?;
        Ok(reach)
    }
}

async fn begin(
    client: &Client,
    token: Token,
    switch: Switch,
    nodes: &NodeList,
) -> anyhow::Result<NodeList> {
    let granted = client.begin_switching(token, switch, nodes.to_vec()).await?;
    Ok(nodes.only(|node| granted.binary_search(&node).is_ok()))
}

/// Stops those of `nodes` that have a stop command and that no job holds. It says loudly what fails.
pub async fn stop(client: &Client, fleets: &Fleets, nodes: &NodeList) -> Stopped {
    stop_unless_starting(client, fleets, nodes, &NodeList::default()).await
}

/// The nodes `in_doubt` may yet be started, so they get the stop command and count as not stopped.
async fn stop_unless_starting(
    client: &Client,
    fleets: &Fleets,
    nodes: &NodeList,
    in_doubt: &NodeList,
) -> Stopped {
    let stop_fleet = async |fleet: &Fleet| {
        let nodes = fleet.among(nodes);
        let program = fleet.stop.as_ref().filter(|_| !nodes.is_empty())?;
        let stopped = stop_free(client, fleet, program, &nodes).await;
        Some(stopped.unwrap_or_else(|error| {
            eprintln!("causeway: {error:#}");
            Stopped { unstopped_nodes: nodes, ..Stopped::default() }
        }))
    };
    let mut all = Stopped::default();
    for each in join_all(fleets.iter().map(stop_fleet)).await.into_iter().flatten() {
        all.stopped_nodes.append(each.stopped_nodes);
        all.unstopped_nodes.append(each.unstopped_nodes);
    }
    all.unstopped_nodes.append(all.stopped_nodes.only(|node| in_doubt.contains(node)));
    all.stopped_nodes.remove(in_doubt);
    all.warn();
    all
}

/// The log closes the nodes meanwhile, and leaves out any that a job holds.
async fn stop_free(
    client: &Client,
    fleet: &Fleet,
    program: &Program,
    nodes: &NodeList,
) -> anyhow::Result<Stopped> {
    let free = |domains: &[DomainView]| {
        let machines = fleet.machines(domains).into_values();
        Vec::from_iter(machines.filter(|machine| machine.is_among(nodes) && !machine.is_held))
    };
    let domains = client.domains(&[]).await?;
    let mut wanted = names_of(&free(&domains));
    if wanted.is_empty() {
        return Ok(Stopped::default());
    }
    let reach = CloudWritable::of_jobs(client).await?;
    reach.admit(program)?;
    let unlogged = unlogged_keepers(client, &domains, &wanted).await?;
    wanted.remove(&unlogged);
    let token = Token(rand::random());
    let granted = begin(client, token, Switch::Stop, &wanted).await?;
    let mut switched = Switched { untouched: granted.ids().collect(), ..Switched::default() };
    let stopping = async {
        let before = client.domains(&[]).await?;
        let (machines, withheld): (Vec<_>, Vec<_>) = (free(&before).into_iter())
            .partition(|machine| machine.names.ids().all(|node| granted.contains(node)));
        let (names, mut unstopped) = (names_of(&machines), names_of(&withheld));
        let kept = BTreeSet::from_iter(withheld.iter().flat_map(|machine| &machine.keeps));
        for job in &kept {
            eprintln!(
                "causeway: job {job} is kept on nodes that were to stop; `resume` or `cancel` it first"
            );
        }
        if !unstopped.is_empty() && kept.is_empty() && unlogged.is_empty() {
            eprintln!("causeway: another command is starting {}", unstopped.describe());
        }
        switched.untouched.retain(|&node| !names.contains(node));
        if !names.is_empty() {
            unstopped.append(switch_off(client, fleet, program, &reach, &names, &before).await?);
        }
        let stopped = names.only(|node| !unstopped.contains(node));
        switched.stopped = stopped.ids().collect();
        anyhow::Ok(Stopped {
            stopped_nodes: nodes.only(|node| stopped.contains(node)),
            unstopped_nodes: nodes.only(|node| unstopped.contains(node)),
        })
    };
    let stopped = stopping.await;
    let ended = client.end_switching(token, switched).await;
    stopped.and_then(|stopped| ended.map(|()| stopped))
}

fn names_of(machines: &[Machine]) -> NodeList {
    NodeList::new(machines.iter().flat_map(|machine| machine.names.to_vec()))
}

/// Gives the nodes that are not known to have gone. A domain that is cut off says nothing of its own.
async fn switch_off(
    client: &Client,
    fleet: &Fleet,
    program: &Program,
    reach: &CloudWritable,
    nodes: &NodeList,
    before: &[DomainView],
) -> anyhow::Result<NodeList> {
    let listed = nodes.only(|node| fleet.names.contains_key(&node));
    eprintln!("causeway: stopping {}", listed.describe());
    let until = Instant::now() + fleet.wait;
    program.require_success(
        run(fleet, program, reach, &listed, until, StartOutput::default()).await?,
    )?;
    let is = |domains: &[DomainView], test: fn(&DomainView) -> bool| {
        domains.iter().any(|domain| domain.id == fleet.domain && test(domain))
    };
    // A domain that was gone before is not waited for.
    ensure!(
        is(before, DomainView::is_reachable)
            || is(&client.domains(&[fleet.domain]).await?, DomainView::is_reachable),
        "domain {} is cut off, so nothing shows that its nodes have stopped",
        fleet.domain_name
    );
    let remaining = await_none(client, until, |domains| {
        let is_known = is(domains, |domain| domain.lists_all_nodes);
        let machines = fleet.machines(domains).into_values();
        names_of(&Vec::from_iter(
            machines.filter(|at| at.is_among(nodes) && (at.is_live || !is_known)),
        ))
    })
    .await?;
    if !remaining.is_empty() {
        eprintln!(
            "causeway: some nodes still answer or are cut off, {:.0?} after their stop command began",
            fleet.wait
        );
    }
    Ok(remaining)
}

/// Waits until no node is `awaited`. Gives those that still are at `until`.
async fn await_none(
    client: &Client,
    until: Instant,
    awaited: impl Fn(&[DomainView]) -> NodeList,
) -> anyhow::Result<NodeList> {
    loop {
        let is_late = Instant::now() >= until;
        match client.domains(&[]).await.map(|domains| awaited(&domains)) {
            Ok(nodes) if nodes.is_empty() => return Ok(nodes),
            last if is_late => return last,
            // The registrars may be back in time.
            _ => sleep(POLL_PERIOD).await,
        }
    }
}

/// Names are arguments, and pass through no shell. The working directory is not the operator's, which
/// is often the job's, and from which interpreters load code. There is no status if it was killed.
async fn run(
    fleet: &Fleet,
    program: &Program,
    reach: &CloudWritable,
    nodes: &NodeList,
    until: Instant,
    got: StartOutput,
) -> anyhow::Result<Option<ExitStatus>> {
    let path = program.path.display();
    let mut command = tokio::process::Command::new(&program.path);
    command.args(&program.arguments).args(nodes.names());
    command.envs(reach.search_paths()).env("CAUSEWAY_DOMAIN", &fleet.domain_name).current_dir("/");
    let (output, input) = io::pipe()?;
    command.stdin(Stdio::null()).stdout(input.try_clone()?).stderr(input);
    let child = check_line_ends(&program.path).and_then(|()| GuardedCommand::spawn(command, until));
    let child = child.with_context(|| format!("cannot run {path}"))?;
    let (copying, copied) = oneshot::channel::<()>();
    causeway_process::thread::spawn(move || {
        copy_to_errors(output, &got);
        drop(copying);
    });
    let status = child.wait().await?;
    timeout(LAST_WORDS_WAIT, copied).await.ok();
    Ok(status)
}

/// Standard output is kept for this command's own JSON. A standard error that is closed or full must
/// not end the operator's command halfway, so that never gets it itself.
fn copy_to_errors(mut output: io::PipeReader, got: &StartOutput) {
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = output.read(&mut buffer) {
        got.hear(&buffer[..length]);
        io::stderr().write_all(&buffer[..length]).ok();
    }
}

impl Program {
    fn require_success(&self, status: Option<ExitStatus>) -> anyhow::Result<()> {
        let path = self.path.display();
        let status =
            status.with_context(|| format!("{path} did not end in time, and was killed"))?;
        ensure!(status.success(), "{path} failed, with {status}");
        Ok(())
    }
}
