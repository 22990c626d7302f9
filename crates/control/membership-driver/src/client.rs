//! How a command talks to the registrars.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use causeway_membership::messages::{Changes, ConsoleRequest, ProtectionRequest, Reply, Request};
use causeway_membership::timing::{LEADER_WAIT, TICK};
use causeway_membership::{
    Account, AlarmEvent, Alarms, ConsoleSite, DomainView, History, Job, Measure, OfferEvent,
    OfferView, Origin, Outcome, Overview, PidGrant, PidRequest, Requester, Resize, Switch,
    Switched, Token, Unanswered,
};
use causeway_mesh::{Cluster, Mesh};
use causeway_wire::{DomainId, Epoch, JobId, JobSpec, NodeId, Seat};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{COMMAND_SERVICE, Clock, Links};

type Answer = Result<Reply, Unanswered>;

enum Call {
    Request(Token, Request, oneshot::Sender<Answer>),
    Watch(watch::Sender<Arc<Job>>),
}

/// No registrar leads, or none can be reached. A resize that meets this while it plans is refused.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoLeader {
    /// The user's own request was sent, so it is neither done nor refused.
    pub may_have_acted: bool,
}

impl std::fmt::Display for NoLeader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "no leading registrar answered for {} s; check that the registrars run. After a \
             restart, one waits for a leader or for all the others",
            LEADER_WAIT.as_secs()
        )?;
        if self.may_have_acted {
            write!(f, ". The request may have taken effect; see `causeway status`")?;
        }
        Ok(())
    }
}

impl std::error::Error for NoLeader {}

/// Why the channel of [`Client::watch`] closes.
pub const JOB_FORGOTTEN: &str = "the registrars do not know the job any more, so their disks were lost or set back: see \"Registrars\" in docs/how-to/errors.md";

/// A cheap handle. Requests survive a change of leader, and take effect at most once.
///
/// A job lives only while a client on the mesh of its `console` does. Make one client a mesh.
#[derive(Clone)]
pub struct Client {
    mesh: Mesh,
    calls: mpsc::UnboundedSender<Call>,
}

impl Client {
    /// `mesh` is a command's or a registrar's.
    pub fn new(mesh: &Mesh) -> Self {
        let (calls, queue) = mpsc::unbounded_channel();
        tokio::spawn(serve(mesh.clone(), queue));
        Self { mesh: mesh.clone(), calls }
    }

    /// Joins the mesh as an operator. The daemons would refuse a reader too, but only after the command had planned and waited.
    pub async fn connect(cluster: &Cluster) -> anyhow::Result<Self> {
        let mesh = Mesh::operator(cluster).await?;
        anyhow::ensure!(!mesh.id().is_reader(), "operator.pem has credentials that can only read");
        Ok(Self::new(&mesh))
    }

    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    pub async fn overview(&self) -> anyhow::Result<Overview> {
        match self.ask(Request::Overview).await? {
            Reply::Overview(overview) => Ok(overview),
            other => Err(unexpected(other)),
        }
    }

    /// Every domain and its nodes. If one of `wanted` is cut off, it gets a few seconds to return.
    pub async fn domains(&self, wanted: &[DomainId]) -> anyhow::Result<Vec<DomainView>> {
        match self.ask(Request::Domains { wanted: wanted.to_vec() }).await? {
            Reply::Domains(domains) => Ok(domains),
            other => Err(unexpected(other)),
        }
    }

    pub async fn job_by_id(&self, job: JobId) -> anyhow::Result<Arc<Job>> {
        self.ask_for_job(Request::Job(job)).await
    }

    /// The newest job with this name, ended or not, or else the job with this id. It is for the
    /// user's words only: a name can look like another job's id.
    pub async fn job(&self, name: &str) -> anyhow::Result<Arc<Job>> {
        self.ask_for_job(Request::Find(name.to_owned())).await
    }

    pub async fn history(&self, job: JobId) -> anyhow::Result<History> {
        match self.ask(Request::History(job)).await? {
            Reply::History(history) => Ok(history),
            other => Err(unexpected(other)),
        }
    }

    /// Logs a job, which starts its ranks. Agents may call its console before this returns.
    pub async fn create(
        &self,
        spec: JobSpec,
        seats: Vec<Seat>,
        site: Option<ConsoleSite>,
    ) -> anyhow::Result<Arc<Job>> {
        self.ask_for_job(Request::Create { spec, seats, site: site.map(Box::new) }).await
    }

    /// As [`Self::create`], for a job that was kept. It begins in a rollback.
    pub async fn resume(
        &self,
        spec: JobSpec,
        seats: Vec<Seat>,
        origin: Arc<Origin>,
        is_unattended: bool,
    ) -> anyhow::Result<Arc<Job>> {
        self.ask_for_job(Request::Resume { spec, seats, origin, is_unattended }).await
    }

    /// Follows a job from the version given, through any fault, until it is closed. The
    /// channel closes if the registrars have lost the job.
    pub fn watch(&self, job: Arc<Job>) -> watch::Receiver<Arc<Job>> {
        let (sender, receiver) = watch::channel(job);
        self.calls.send(Call::Watch(sender)).ok();
        receiver
    }

    /// Submits a change and waits for its outcome, which comes in bounded time.
    pub async fn resize(&self, token: Token, job: JobId, resize: Resize) -> Outcome {
        self.outcome(token, Request::Resize(job, resize)).await
    }

    /// Takes a snapshot, and waits until it is safe.
    pub async fn snapshot(&self, job: JobId) -> Outcome {
        self.snapshot_as(Token(rand::random()), job).await
    }

    /// The same, under a token by which the user can look it up.
    pub async fn snapshot_as(&self, token: Token, job: JobId) -> Outcome {
        self.outcome(token, Request::Protect(job, ProtectionRequest::Snapshot)).await
    }

    /// The same, but the ranks then stay stopped.
    pub async fn hold(&self, job: JobId) -> Outcome {
        self.outcome(Token(rand::random()), Request::Protect(job, ProtectionRequest::Hold)).await
    }

    /// Gives domains up, and waits until the job runs without them.
    pub async fn abandon_domains(
        &self,
        token: Token,
        job: JobId,
        domains: BTreeSet<DomainId>,
    ) -> Outcome {
        self.outcome(token, Request::Protect(job, ProtectionRequest::Abandon(domains))).await
    }

    /// Returns once the log has a new policy or the console's word, or no longer needs it.
    pub async fn protect(&self, job: JobId, request: ProtectionRequest) -> anyhow::Result<()> {
        self.ask(Request::Protect(job, request)).await.map(drop)
    }

    /// Returns once the log has the request, or will not take it now. The job shows which.
    pub async fn console(&self, job: JobId, request: ConsoleRequest) -> anyhow::Result<()> {
        self.ask(Request::Console(job, request)).await.map(drop)
    }

    async fn outcome(&self, token: Token, request: Request) -> Outcome {
        match self.call(token, request).await {
            Ok(Reply::Outcome(outcome)) => outcome,
            Err(Unanswered { was_sent: false }) => {
                Outcome::Refused(NoLeader::default().to_string())
            }
            Err(_) => Outcome::Pending { epoch: None, reason: NoLeader::default().to_string() },
            Ok(other) => Outcome::Pending { epoch: None, reason: unexpected(other).to_string() },
        }
    }

    /// Holds the job's spawns back, so that a resize can be planned and begun.
    pub async fn reserve_turn(&self, job: JobId) -> anyhow::Result<()> {
        self.ask(Request::ReserveTurn(job)).await.map(drop)
    }

    /// Returns once the job's end is logged. Watch it to learn when its processes are gone.
    pub async fn cancel(&self, job: JobId) -> anyhow::Result<()> {
        self.ask(Request::Cancel(job)).await.map(drop)
    }

    /// Stops waiting for a cancelled job's nodes in the domains that are cut off now. They kill its
    /// ranks whenever they return.
    pub async fn abandon(&self, job: JobId) -> anyhow::Result<()> {
        self.ask(Request::Abandon(job)).await.map(drop)
    }

    /// Returns once all are logged. Each rank switches as it hears.
    pub async fn set(&self, job: JobId, changes: Changes) -> anyhow::Result<()> {
        self.ask(Request::Set(job, changes)).await.map(drop)
    }

    /// Sends a signal to every rank, once.
    pub async fn signal(&self, job: JobId, signal: i32) -> anyhow::Result<()> {
        // It is repeated until a leader answers, and its token keeps it from being logged twice.
        let token = Token(rand::random());
        loop {
            match self.call(token, Request::Signal(job, signal)).await {
                Ok(Reply::Error(reason)) => bail!(reason),
                Ok(_) => return Ok(()),
                Err(_) => tokio::time::sleep(TICK).await,
            }
        }
    }

    /// Keeps nodes, with their names, from taking ranks. It moves none.
    pub async fn drain(&self, nodes: Vec<(NodeId, String)>) -> anyhow::Result<()> {
        self.ask(Request::Drain(nodes)).await.map(drop)
    }

    /// Gives those of the nodes that have drained themselves, which only their agents can end.
    pub async fn undrain(&self, nodes: Vec<NodeId>) -> anyhow::Result<Vec<NodeId>> {
        self.ask_for_nodes(Request::Undrain(nodes)).await
    }

    /// Gives those of the nodes that this command may switch, until [`Self::end_switching`].
    pub async fn begin_switching(
        &self,
        token: Token,
        switch: Switch,
        nodes: Vec<(NodeId, String)>,
    ) -> anyhow::Result<Vec<NodeId>> {
        self.ask_for_nodes(Request::BeginSwitching(token, switch, nodes)).await
    }

    pub async fn end_switching(&self, token: Token, switched: Switched) -> anyhow::Result<()> {
        self.ask(Request::EndSwitching(token, switched)).await.map(drop)
    }

    /// For [`ConsoleRequest::Check`]. True if a standby must be replaced.
    pub async fn check_console(
        &self,
        job: JobId,
        unmounted_at: Option<u64>,
    ) -> anyhow::Result<bool> {
        let request = Request::Console(job, ConsoleRequest::Check { unmounted_at });
        Ok(!self.ask_for_nodes(request).await?.is_empty())
    }

    /// Returns when a node that the job holds has drained itself, or the job is ending.
    pub async fn await_warning(&self, job: JobId) -> anyhow::Result<()> {
        self.ask(Request::AwaitWarning(job)).await.map(drop)
    }

    /// A job that an older release started has none.
    pub async fn account(&self, job: JobId) -> anyhow::Result<Option<Account>> {
        match self.ask(Request::Account(job)).await? {
            Reply::Account(account) => Ok(account),
            other => Err(unexpected(other)),
        }
    }

    /// The job's standing offer, if it has ever had one, once the log has `event`.
    pub async fn offer(
        &self,
        job: JobId,
        event: Option<OfferEvent>,
    ) -> anyhow::Result<Option<OfferView>> {
        match self.ask(Request::Offer(job, event)).await? {
            Reply::Offer(view) => Ok(view.map(|view| *view)),
            other => Err(unexpected(other)),
        }
    }

    /// For [`Request::Alarms`].
    pub async fn alarms(&self, event: AlarmEvent) -> anyhow::Result<Alarms> {
        match self.ask(Request::Alarms(event)).await? {
            Reply::Alarms(alarms) => Ok(alarms),
            other => Err(unexpected(other)),
        }
    }

    /// For [`Request::Reserve`].
    pub async fn reserve(
        &self,
        job: JobId,
        nodes: Vec<NodeId>,
        age: Duration,
    ) -> anyhow::Result<Vec<NodeId>> {
        self.ask_for_nodes(Request::Reserve(job, nodes, age)).await
    }

    /// Adds to a job's account, unless the leader changes just then.
    pub async fn measure(&self, job: JobId, epoch: Epoch, measure: Measure) -> anyhow::Result<()> {
        self.ask(Request::Measure(job, epoch, measure)).await.map(drop)
    }

    /// Gives the pids of a job's ranks, and returns those of all other jobs.
    pub async fn exchange_pids(&self, job: JobId, claim: PidRequest) -> anyhow::Result<PidGrant> {
        match self.ask(Request::Console(job, ConsoleRequest::Pids(claim))).await? {
            Reply::Pids(grant) => Ok(grant),
            other => Err(unexpected(other)),
        }
    }

    async fn ask_for_job(&self, request: Request) -> anyhow::Result<Arc<Job>> {
        match self.ask(request).await? {
            Reply::Job(job) => Ok(job),
            other => Err(unexpected(other)),
        }
    }

    async fn ask_for_nodes(&self, request: Request) -> anyhow::Result<Vec<NodeId>> {
        match self.ask(request).await? {
            Reply::Nodes(nodes) => Ok(nodes),
            other => Err(unexpected(other)),
        }
    }

    async fn ask(&self, request: Request) -> anyhow::Result<Reply> {
        use Request::*;
        let is_act = matches!(
            request,
            Create { .. }
                | Resume { .. }
                | Cancel(_)
                | Abandon(_)
                | Drain(_)
                | Undrain(_)
                | Set(..)
        );
        match self.call(Token(rand::random()), request).await {
            Ok(Reply::Error(reason)) => bail!(reason),
            Ok(reply) => Ok(reply),
            Err(Unanswered { was_sent }) => bail!(NoLeader { may_have_acted: is_act && was_sent }),
        }
    }

    async fn call(&self, token: Token, request: Request) -> Answer {
        let (sender, answer) = oneshot::channel();
        self.calls.send(Call::Request(token, request, sender)).ok();
        answer.await.unwrap_or(Err(Unanswered { was_sent: true }))
    }
}

fn unexpected(reply: Reply) -> anyhow::Error {
    match reply {
        Reply::Error(reason) => anyhow!(reason),
        _ => anyhow!("the registrar's reply does not fit the request"),
    }
}

/// Runs until the last handle and the last watcher are gone.
async fn serve(mesh: Mesh, mut calls: mpsc::UnboundedReceiver<Call>) {
    let mut clock = Clock::new(TICK);
    let mut requester = Requester::new(clock.now());
    let mut registrars = Links::new(&mesh, COMMAND_SERVICE);
    let mut waiting = BTreeMap::new();
    let mut watchers: BTreeMap<JobId, Vec<watch::Sender<Arc<Job>>>> = BTreeMap::new();
    while !(calls.is_closed() && calls.is_empty() && watchers.is_empty()) {
        tokio::select! {
            (registrar, link) = registrars.next() => requester.handle(registrar, link, clock.now()),
            Some(call) = calls.recv() => match call {
                Call::Request(token, request, answer) => {
                    waiting.insert(token, answer);
                    requester.request(token, request, clock.now());
                }
                Call::Watch(watcher) => {
                    let job = watcher.borrow().id();
                    watchers.entry(job).or_default().push(watcher);
                    requester.watch(job);
                }
            },
            now = clock.tick() => {
                registrars.dial(mesh.cluster().registrar_ids());
                requester.tick(now);
                watchers.retain(|&job, each| {
                    each.retain(|watcher| !watcher.is_closed());
                    if each.is_empty() {
                        requester.unwatch(job);
                    }
                    !each.is_empty()
                });
            }
        }
        let output = requester.poll();
        registrars.post(output.posts);
        for job in output.jobs {
            let behind = watchers.get(&job.id()).into_iter().flatten();
            for watcher in behind.filter(|watcher| watcher.borrow().version() < job.version()) {
                watcher.send_replace(job.clone());
            }
        }
        watchers.retain(|job, _| !output.forgotten.contains(job));
        for (token, answer) in output.replies {
            if let Some(sender) = waiting.remove(&token) {
                sender.send(answer).ok();
            }
        }
    }
}
