//! A detached job's console, and the standbys on other nodes that take its place when it falls silent.
//!
//! Each is `run` again, with the same arguments, directory and environment. They hand those and
//! their credentials on to each other, so none of them is ever on a disk or in the log.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use causeway_agent::consoles::{self, Invocation, Outcome};
use causeway_fleet::reach::identity;
use causeway_keeper::Limits;
use causeway_membership::messages::ConsoleRequest;
use causeway_membership::timing::CONSOLE_SUSPECT;
use causeway_membership::{ConsoleSite, Job, usable_nodes};
use causeway_membership_driver::Client;
use causeway_mesh::Delegated;
use causeway_mover::Landmark;
use causeway_wire::socket::Stem;
use causeway_wire::{DomainId, HostId, JobId, Lane, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::hosts::Host;
use super::input::Feeder;
use super::kept::Resumption;
use super::primary::Primary;
use super::protection::has_lost_files;
use super::scope::Served;
use super::spool::{self, Reader, Writer};
use super::supervise::StderrCapture;
use super::transcriber::Transcriber;
use super::transcript::{Entry, Transcript};

/// With the console itself they outlast the loss of any two nodes, as a snapshot does.
const STANDBYS: usize = 2;

/// How often the console makes sure that it has them. Each time starts a process on their nodes.
const RECRUITING_PERIOD: Duration = Duration::from_secs(10);

/// A node that has not started a standby in this time is passed over.
const RECRUITING_TIME_MAX: Duration = Duration::from_secs(5);

/// How often a standby asks whether the console has fallen silent, and the console whether a standby's
/// node is drained.
const CLAIM_PERIOD: Duration = Duration::from_millis(500);

/// What `causeway console` is started for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Duty {
    /// The command line of `run`.
    pub arguments: Vec<OsString>,
    /// As `run` has read them. Its host file may be on no other machine.
    pub hosts: Vec<Host>,
    pub limits: Limits,
    pub credentials: Delegated,
    /// The `run` that creates the job for the first console.
    pub sponsor: HostId,
    pub spool: OsString,
    /// The directories of `--files`, as `run` has found them.
    pub named: Vec<Landmark>,
    /// The first console has none, and creates it.
    pub job: Option<JobId>,
    /// The node on which this process runs.
    pub node: Option<(NodeId, String)>,
    /// The first console has none, and finds it.
    pub served: Option<Served>,
    /// For a job that `resume --detach` began.
    pub resumption: Option<Resumption>,
}

impl Duty {
    /// Reads it, and takes on its environment and directory. No other thread may exist yet.
    #[allow(unsafe_code)]
    pub fn assume() -> anyhow::Result<Self> {
        let Invocation { environment, directory, input } = codec::read(&mut io::stdin())?;
        let duty: Self = codec::decode(&input)?;
        // A job outlives the directory of its start. In the spool, a relative name finds nothing either.
        std::env::set_current_dir(&directory)
            .or_else(|error| {
                duty.job.map_or(Err(error), |_| std::env::set_current_dir(&duty.spool))
            })
            .with_context(|| format!("cannot enter {}", directory.display()))?;
        // A name may begin with `=`, but cannot be set so.
        for (name, value) in
            environment.iter().filter(|it| !it.0.as_encoded_bytes().contains(&b'='))
        {
            // SAFETY: no thread exists yet when a command starts.
            unsafe { std::env::set_var(name, value) };
        }
        Ok(duty)
    }

    /// Has a node start a console or standby in this process's directory and environment.
    pub async fn assign(&self, client: &Client, node: &(NodeId, String)) -> io::Result<Outcome> {
        let invocation = Invocation {
            environment: std::env::vars_os().collect(),
            directory: std::env::current_dir().unwrap_or_default().into(),
            input: codec::encode(&Self { node: Some(node.clone()), ..self.clone() }),
        };
        let (mut reader, mut writer) =
            client.mesh().connect(node.0.0, consoles::SERVICE, Lane::Control).messages();
        writer.send(&invocation).await?;
        reader.expect().await
    }
}

/// The live nodes at home that a job may use. One that has yet to start has only its allocation.
pub async fn home_nodes(
    client: &Client,
    job: Option<&Job>,
    allocation: &BTreeSet<NodeId>,
) -> anyhow::Result<Vec<(NodeId, String)>> {
    let domains = client.domains(&[DomainId::HOME]).await?;
    let home = domains
        .into_iter()
        .find(|domain| domain.id == DomainId::HOME)
        .context("there is no home")?;
    let allowed = home.nodes.iter().map(|node| node.id);
    let allowed = allowed.filter(|node| allocation.is_empty() || allocation.contains(node));
    let usable = usable_nodes(job, allowed, &home.uses);
    let nodes = home.nodes.iter().filter(|node| usable.contains(&node.id));
    Ok(nodes.map(|node| (node.id, node.name.clone())).collect())
}

pub struct Daemon {
    duty: Duty,
    spool: File,
    served: OnceLock<Served>,
    /// Copies what this process says into the transcript.
    stderr_capture: Mutex<Option<StderrCapture>>,
}

impl Daemon {
    /// Returns once this process is to be the console, or with nothing if it never will be.
    pub async fn await_turn(
        duty: Duty,
        client: &Client,
        label: bool,
    ) -> anyhow::Result<Option<Primary>> {
        const UNSEEN: &str = "it does not see the job's directory";
        let named = Path::new(&duty.spool);
        let store = named.parent().filter(|_| duty.resumption.is_some()).unwrap_or(named);
        let store = store.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let spool = File::open(named).context(UNSEEN)?;
        let is_other =
            |it: &&Landmark| if duty.job.is_none() { !it.is_here() } else { it.is_shadowed() };
        if let Some(directory) = duty.named.iter().find(is_other) {
            anyhow::bail!(
                "it does not see the {} that `run` saw; put that on shared storage, or leave out --detach",
                directory.path.display()
            );
        }
        let daemon = Arc::new(Self {
            duty,
            spool,
            served: OnceLock::new(),
            stderr_capture: Mutex::default(),
        });
        let spool = &daemon.spool();
        let input = File::open(spool::input_path(spool)).context(UNSEEN)?;
        let mut inherited = None;
        if let Some(id) = daemon.duty.job {
            let job = client.job_by_id(id).await?;
            let post = free_post(&job).context("it cannot look for another standby")?;
            report_ready(id)?;
            let Some(post) = post else { return Ok(None) };
            inherited = tokio::select! {
                job = daemon.stand_by(client, job) => job?,
                never = answer_callers(post) => match never {},
            };
            let Some(_) = inherited else { return Ok(None) };
        } else {
            daemon.require_open_node(client).await?;
        }
        let writer = Writer::succeed(spool, inherited.as_ref().map_or(0, |job| job.version()));
        let Some(writer) = writer.context("cannot write in the job's directory")? else {
            return Ok(None);
        };
        ensure!(writer.is_first() || inherited.is_some(), "the job has a console already");
        let mut transcript = Transcript::unprinted();
        Reader::new(spool).read(|entry| transcript.apply(&entry))?;
        let transcriber = Arc::new(Transcriber::new(transcript, Some(writer)));
        if label {
            transcriber.enter(Entry::Labelled);
        }
        if let Some(job) = &inherited {
            transcriber.fence(job);
            daemon.capture_stderr(&transcriber)?;
        }
        let broken = transcriber.clone();
        let feeder = Arc::new(Feeder::of_file(input, move |error| broken.fail(error)));
        Ok(Some(Primary { transcriber, feeder, store, daemon: Some(daemon), inherited }))
    }

    /// What the job's first console served, which is kept for this one's standbys.
    pub fn served(&self, find: impl FnOnce() -> anyhow::Result<Served>) -> anyhow::Result<Served> {
        let served = self.duty.served.clone().map_or_else(find, Ok)?;
        Ok(self.served.get_or_init(|| served).clone())
    }

    pub fn resumption(&self) -> Option<&Resumption> {
        self.duty.resumption.as_ref()
    }

    pub fn sponsor(&self) -> HostId {
        self.duty.sponsor
    }

    /// A path to the spool that holds if a directory above it is renamed.
    fn spool(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.spool.as_raw_fd()).into()
    }

    /// Where other processes find the spool now.
    fn spool_for_others(&self) -> OsString {
        let renamed = || self.spool().canonicalize().ok();
        let is_own =
            |path: &PathBuf| path.exists() && identity(path) == identity(self.spool().as_ref());
        let path = Some(PathBuf::from(&self.duty.spool)).filter(is_own);
        path.or_else(renamed).map_or_else(|| self.duty.spool.clone(), Into::into)
    }

    pub fn site(&self) -> ConsoleSite {
        let (node, host_name) = self.duty.node.clone().unzip();
        let spool = Some(self.spool_for_others());
        ConsoleSite { host_name: host_name.unwrap_or_default(), node, spool }
    }

    /// The leader would refuse the job, and by then `run` could not try another node.
    async fn require_open_node(&self, client: &Client) -> anyhow::Result<()> {
        let domains = client.domains(&[]).await?;
        let used = |(node, _): &(NodeId, String)| domains.iter().find_map(|at| at.uses.get(node));
        let drain = self.duty.node.as_ref().and_then(used).and_then(|used| used.drain);
        ensure!(drain.is_none(), "it is drained");
        Ok(())
    }

    /// Also returns a job that has closed with no console left to finish its transcript.
    async fn stand_by(&self, client: &Client, job: Arc<Job>) -> anyhow::Result<Option<Arc<Job>>> {
        let (id, mut versions) = (job.id(), client.watch(job));
        loop {
            let is_news = |job: &Arc<Job>| job.is_closed() || job.console() == client.mesh().id();
            let Ok(news) = timeout(CLAIM_PERIOD, async {
                versions.wait_for(is_news).await.map(|job| job.clone())
            })
            .await
            else {
                // One that cannot reach the spool could not carry on.
                if !spool::is_finished(&self.spool()) {
                    // With no registrar to answer, the next try may find one.
                    let _ = client.console(id, ConsoleRequest::Claim(self.site())).await;
                }
                continue;
            };
            let job = news.context("the registrars have lost the job")?;
            if job.is_closed() {
                sleep(CONSOLE_SUSPECT).await;
            }
            return Ok((!spool::is_finished(&self.spool())).then_some(job));
        }
    }

    /// Settles in as the console of a job, and lets a `run --detach` that waits for that go.
    pub async fn take_over(
        self: &Arc<Self>,
        client: &Client,
        job: &Arc<Job>,
        transcriber: &Arc<Transcriber>,
    ) -> anyhow::Result<()> {
        if self.duty.job.is_none() {
            if !job.is_detached() {
                client.console(job.id(), ConsoleRequest::Claim(self.site())).await?;
            }
            spool::name(&self.spool(), &job.spec().name)?;
            self.recruit(client, job).await;
            report_ready(job.id())?;
            self.capture_stderr(transcriber)?;
        }
        let (this, client, job, transcriber) =
            (self.clone(), client.clone(), job.clone(), transcriber.clone());
        tokio::spawn(async move {
            let mut versions = client.watch(job.clone());
            let (latest, is_short) = (versions.clone(), Notify::new());
            let recruiting = async {
                loop {
                    let job = latest.borrow().clone();
                    this.recruit(&client, &job).await;
                    timeout(RECRUITING_PERIOD, is_short.notified()).await.ok();
                }
            };
            let is_replaced = |later: &Arc<Job>| {
                later.version() > job.version() && later.console() != client.mesh().id()
            };
            tokio::select! {
                () = recruiting => {}
                () = check(&client, &latest, &transcriber, &is_short) => {}
                Ok(_) = versions.wait_for(is_replaced) => std::process::exit(0),
            }
        });
        Ok(())
    }

    /// A node that has a standby already answers at once. This node comes last.
    async fn recruit(&self, client: &Client, job: &Job) {
        let Ok(mut nodes) = home_nodes(client, Some(job), &job.spec().allocation).await else {
            return;
        };
        // Ranks fill a domain's nodes from the first.
        nodes.reverse();
        let is_new = |node: NodeId| !job.standbys().contains(&node);
        nodes.sort_by_key(|node| (Some(node) == self.duty.node.as_ref(), is_new(node.0)));
        let (served, spool) = (self.served.get().cloned(), self.spool_for_others());
        let duty = Duty { job: Some(job.id()), served, spool, ..self.duty.clone() };
        let mut standbys = Vec::new();
        while standbys.len() < STANDBYS && !nodes.is_empty() {
            let asked: Vec<_> = nodes.drain(..nodes.len().min(STANDBYS - standbys.len())).collect();
            let ask = async |node: &(NodeId, String)| {
                let outcome = timeout(RECRUITING_TIME_MAX, duty.assign(client, node)).await;
                (!outcome.ok()?.ok()?.answer.is_empty()).then_some(node.0)
            };
            standbys.extend(
                futures::future::join_all(asked.iter().map(ask)).await.into_iter().flatten(),
            );
        }
        // A standby outlives its node's agent, so one that gives no answer is better than none.
        let silent = Vec::from_iter(job.standbys().iter().filter(|node| !standbys.contains(node)));
        standbys.extend(silent.into_iter().take(STANDBYS - standbys.len()));
        standbys.sort_unstable();
        // The next round says it again.
        client.console(job.id(), ConsoleRequest::Standbys(standbys)).await.ok();
    }

    /// From now on, what this process writes to its standard error goes to whoever attaches.
    fn capture_stderr(&self, transcriber: &Arc<Transcriber>) -> io::Result<()> {
        *self.stderr_capture.lock().unwrap() = Some(StderrCapture::start(transcriber)?);
        Ok(())
    }

    /// Ends the transcript, if the job is over. Otherwise a standby takes over.
    pub fn leave(
        &self,
        transcriber: &Transcriber,
        outcome: anyhow::Result<u8>,
    ) -> anyhow::Result<u8> {
        let Some(stderr_capture) = self.stderr_capture.lock().unwrap().take() else {
            return outcome;
        };
        outcome.as_ref().err().inspect(|error| eprintln!("causeway: {error:#}"));
        drop(stderr_capture);
        if transcriber.open().is_closed {
            transcriber.enter(Entry::Exit(outcome.unwrap_or(1)));
            let is_kept = transcriber.open().is_kept;
            spool::finish(&self.spool(), is_kept)?;
        }
        Ok(0)
    }
}

/// The socket that shows a job's standby on this machine, unless it has one already.
fn free_post(job: &Job) -> io::Result<Option<UnixListener>> {
    // A resumed job has its predecessor's journal, and another cluster's job may have its id.
    let stem = Stem::new(&format!("standby-{:016x}", job.spec().console.0));
    let listen = || UnixListener::from_std(stem.listen(rand::random())?);
    stem.connect()?.is_none().then(listen).transpose()
}

/// A socket whose queue is full would not be found.
async fn answer_callers(post: UnixListener) -> std::convert::Infallible {
    loop {
        if post.accept().await.is_err() {
            sleep(CLAIM_PERIOD).await;
        }
    }
}

/// Tells the leader whether a standby could take over with no rollback, and learns of drained standbys.
async fn check(
    client: &Client,
    job: &watch::Receiver<Arc<Job>>,
    transcriber: &Arc<Transcriber>,
    is_short: &Notify,
) {
    loop {
        let (job, transcriber) = (job.borrow().clone(), transcriber.clone());
        let id = job.id();
        let unmounted_at = move || (!has_lost_files(&transcriber, &job)).then(|| job.version());
        let unmounted_at = tokio::task::spawn_blocking(unmounted_at).await.ok().flatten();
        if client.check_console(id, unmounted_at).await.unwrap_or(false) {
            is_short.notify_one();
        }
        sleep(CLAIM_PERIOD).await;
    }
}

/// Answers the agent that started this process, and lets go of it.
fn report_ready(job: JobId) -> io::Result<()> {
    io::stdout().write_all(&codec::encode(&job))?;
    io::stdout().flush()?;
    let nowhere = File::create("/dev/null")?;
    rustix::stdio::dup2_stdout(&nowhere)?;
    Ok(rustix::stdio::dup2_stderr(&nowhere)?)
}
