//! What `status` and `top` show. These types are the JSON form.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_console::find_lost_snapshots;
use causeway_fleet::{NOT_STOPPED, NodeList};
use causeway_membership::{
    DomainView, EndedJob, Footprint, HomeCopy, Job, JobView, Life, Overview, Phase, Snapshot,
    Token, Verdict,
};
use causeway_membership_driver::Client;
use causeway_mesh::{Cluster, LinkStatistics};
use causeway_resize::failed_leavers;
use causeway_wire::{DomainId, HostId, NodeId, SnapshotId};
use futures::future::{join_all, try_join_all};
use serde::Serialize;

use super::offer::{BurstStatus, Note, OfferStatus};
use super::waits::{self, RankWait};

/// Over three times the longest round trip that Causeway is made for.
const LINKS_WAIT: Duration = Duration::from_millis(600);

#[derive(Serialize)]
pub struct Status {
    pub leader: String,
    pub registrars: Vec<HostStatus>,
    pub domains: Vec<DomainStatus>,
    pub links: Vec<LinkStatus>,
    /// Sent by the relays that answered, since each started.
    pub wide_area_bytes: u64,
    /// The jobs that have not ended, or the one that was named.
    pub jobs: Vec<JobStatus>,
    pub ended: Vec<EndedJob>,
    /// Warnings about machines that have outlasted their offer, or the command that started them.
    pub unstopped: Vec<String>,
    /// Why no job, resize or snapshot can begin.
    pub overflow: Option<String>,
}

#[derive(Serialize)]
pub struct HostStatus {
    pub name: String,
    pub up: bool,
}

#[derive(Serialize)]
pub struct DomainStatus {
    pub name: String,
    pub reachable: bool,
    pub relays: Vec<HostStatus>,
    /// The nodes that answer.
    pub nodes: Vec<NodeStatus>,
    /// The nodes that take no ranks, whether or not they answer.
    pub drained_nodes: Vec<String>,
    /// Why its relays do not believe the registrars.
    pub objection: Option<String>,
    /// Of all jobs, also on nodes that do not answer.
    pub ranks: usize,
}

#[derive(Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub cores: u32,
    pub memory_bytes: u64,
    /// Of all jobs.
    pub ranks: usize,
    /// The ids of the jobs that have ranks or snapshots on it.
    pub held_by: Vec<String>,
    pub drained: bool,
}

#[derive(Serialize)]
pub struct LinkStatus {
    pub from: String,
    pub to: String,
    pub from_domain: String,
    pub to_domain: String,
    pub up: bool,
    pub carrier: String,
    pub round_trip_ms: f64,
    pub loss_percent: f64,
    pub bytes_per_second: u64,
    pub queue_bytes: u64,
    pub queue_ms: f64,
    pub sent_bytes: u64,
}

#[derive(Serialize)]
pub struct JobStatus {
    pub id: String,
    pub name: String,
    pub state: &'static str,
    pub elastic: bool,
    /// The host of its console.
    pub console: Option<String>,
    pub detached: bool,
    pub epoch: u32,
    pub ranks: usize,
    pub domains: BTreeMap<String, Footprint>,
    /// The resize in progress, or the oldest of the drains that overlap.
    pub pending: Option<PendingResize>,
    /// The phase of each node that a drain in progress takes the job off.
    pub drains: BTreeMap<String, &'static str>,
    /// How the last resize that is over ended.
    pub last_resize: Option<ResizeFate>,
    pub snapshots: Snapshots,
    pub offer: Option<OfferStatus>,
    pub burst: Option<BurstStatus>,
    /// What the resize in progress, or the job's end, waits for.
    pub waits: Vec<String>,
    pub deaths: Vec<String>,
    pub exit_code: Option<u8>,
    /// Why it failed or was ended.
    pub cause: Option<String>,
    /// Only for a job that was named.
    pub rank_waits: Vec<RankWait>,
}

/// Snapshots are given by their numbers.
#[derive(Serialize)]
pub struct Snapshots {
    /// The one that the loss of a node would go back to, and the one that outlives a whole cloud.
    pub safe: Option<u32>,
    /// A newer one, which a rollback can use as long as its holders run.
    pub in_memory: Option<u32>,
    /// The one that is on its way from memory to the disks.
    pub writing: Option<u32>,
    /// The nodes that use their disks for want of memory.
    pub short_of_memory: Vec<String>,
    pub at_home: Option<u32>,
    /// The one that is to take its place.
    pub going_home: Option<u32>,
    /// Why the newest is not safe: it needs a file on some node's own disk. It is then neither of those two.
    pub exposure: Option<String>,
    /// Those whose images have gone from their holders' disks. Only a job that was named is checked.
    pub lost: Vec<u32>,
    /// The cloud nodes that the job holds for them, and that have none of its ranks.
    pub held_nodes: Vec<String>,
    /// From the end of one to the start of the next, if the job takes them unasked.
    pub period_seconds: Option<f64>,
    /// Why the last one failed.
    pub trouble: Option<String>,
    pub rolling_back: bool,
    pub rollbacks: u32,
}

#[derive(Serialize)]
pub struct PendingResize {
    pub kind: &'static str,
    pub phase: &'static str,
    /// Present once it is committed.
    pub epoch: Option<u32>,
    pub seconds: f64,
}

#[derive(Serialize)]
pub struct ResizeFate {
    pub request: String,
    pub outcome: &'static str,
    pub epoch: Option<u32>,
    pub reason: Option<String>,
}

impl Status {
    pub async fn gather(client: &Client, name: Option<&str>) -> anyhow::Result<Self> {
        let (mesh, cluster) = (client.mesh(), client.mesh().cluster());
        let (overview, links) = tokio::join!(client.overview(), mesh.all_links(LINKS_WAIT));
        let Overview { leader, registrars, domains, jobs, mut ended, strays, overflow, .. } =
            overview?;
        let mut shown = Vec::new();
        let mut offering =
            Vec::from_iter(jobs.iter().map(|view| (view.job.id(), view.job.spec().name.clone())));
        offering
            .extend(ended.iter().filter(|it| it.has_rentals).map(|it| (it.id, it.name.clone())));
        let live = BTreeSet::from_iter(domains.iter().flat_map(|it| &it.nodes).map(|it| it.id));
        if let Some(name) = name {
            let job = client.job(name).await?;
            let view =
                jobs.iter().find(|view| view.job.id() == job.id() && !job.is_closed()).cloned();
            let view = view.unwrap_or(JobView { job, attempt_age: None, waits: Vec::new() });
            let mut status = JobStatus::gather(client, &view).await;
            let ask_ranks = async {
                if view.job.life() == Life::Running {
                    let is_reachable =
                        |id| domains.iter().any(|at| at.id == id && at.is_reachable());
                    status.rank_waits = waits::ask(mesh, &view.job, is_reachable).await;
                }
            };
            let (lost, ()) = tokio::join!(find_lost_snapshots(client, &view.job, &live), ask_ranks);
            status.snapshots = Snapshots::of(&view.job, &lost?);
            shown = vec![status];
            ended.retain(|it| it.id == view.job.id() && it.kept.is_some());
            offering = vec![(view.job.id(), view.job.spec().name.clone())];
        } else {
            shown.extend(join_all(jobs.iter().map(|view| JobStatus::gather(client, view))).await);
        }
        let shelved = ended.iter_mut().filter(|it| it.shelved);
        try_join_all(shelved.map(|it| check_shelves(client, it, &live))).await?;
        let mut unstopped = Vec::from_iter((name.is_none() && !strays.is_empty()).then(|| {
            let names = strays.join(" ");
            format!(
                "{NOT_STOPPED}: {names}, which a lost command was starting; use `causeway stop`"
            )
        }));
        for (id, name) in offering {
            let Some(view) = client.offer(id, None).await? else { continue };
            let notes = Note::unstopped(&view, &domains);
            unstopped.extend(notes.iter().map(|note| format!("{name} ({id}): {}", note.line())));
            if let Some(status) = shown.iter_mut().find(|status| status.id == id.to_string()) {
                status.offer = OfferStatus::new(&view, &domains);
                status.burst = BurstStatus::new(&view.offer);
            }
        }
        let host = |&(id, up): &(HostId, bool)| HostStatus { name: host_name(&cluster, id), up };
        Ok(Self {
            leader: host_name(&cluster, leader),
            registrars: registrars.iter().map(host).collect(),
            domains: domains.iter().map(|view| DomainStatus::new(view, &jobs, &cluster)).collect(),
            wide_area_bytes: links.iter().map(|link| link.sent_bytes).sum(),
            links: links.iter().map(|link| LinkStatus::new(link, &cluster)).collect(),
            jobs: shown,
            ended,
            unstopped,
            overflow,
        })
    }
}

/// Takes back the log's advice if the job's nodes say that they no longer have what it rests on.
async fn check_shelves(
    client: &Client,
    ended: &mut EndedJob,
    live: &BTreeSet<NodeId>,
) -> anyhow::Result<()> {
    // The registrars may just have forgotten it.
    let Ok(job) = client.job_by_id(ended.id).await else { return Ok(()) };
    let lost = find_lost_snapshots(client, &job, live).await?;
    let Some(newest) = job.shelved().last().filter(|it| lost.contains(&it.id)) else {
        return Ok(());
    };
    let older = job.shelved().iter().rfind(|it| !lost.contains(&it.id));
    let rest = older.map_or_else(String::new, |it| {
        format!("; to go further back: causeway resume {} --snapshot {}", ended.name, it.id.0)
    });
    ended.kept = Some(format!("kept, but snapshot {} has gone from its nodes{rest}", newest.id.0));
    Ok(())
}

pub fn state(job: &Job) -> &'static str {
    match job.life() {
        Life::Running => "running",
        Life::Ending(_) => "ending",
        Life::Closed(_) => "ended",
    }
}

fn host_name(cluster: &Cluster, host: HostId) -> String {
    cluster.host_name(host).map_or_else(|| format!("{host:?}"), String::from)
}

impl DomainStatus {
    fn new(view: &DomainView, jobs: &[JobView], cluster: &Cluster) -> Self {
        let mut ranks: BTreeMap<_, usize> = BTreeMap::new();
        let seats = jobs.iter().flat_map(|view| view.job.map().seats());
        for seat in seats.filter(|seat| seat.node.domain() == view.id) {
            *ranks.entry(seat.node).or_default() += 1;
        }
        let relays = cluster.domain(view.id).into_iter().flat_map(|domain| domain.relay_ids());
        let relays = relays
            .map(|id| HostStatus { name: host_name(cluster, id), up: view.relays.contains(&id) });
        let is_drained = |node| view.uses.get(&node).is_some_and(|at| at.drain.is_some());
        let nodes = view.nodes.iter().map(|node| NodeStatus {
            name: node.name.clone(),
            cores: node.cores,
            memory_bytes: node.memory_bytes,
            ranks: ranks.get(&node.id).copied().unwrap_or(0),
            held_by: view
                .uses
                .get(&node.id)
                .iter()
                .flat_map(|at| &at.held_by)
                .map(|job| job.to_string())
                .collect(),
            drained: is_drained(node.id),
        });
        let known =
            view.nodes.iter().map(|node| (node.id, node.name.clone())).chain(view.silent.clone());
        let drained = NodeList::new(known).only(is_drained);
        Self {
            name: view.name.clone(),
            reachable: view.is_reachable(),
            relays: relays.collect(),
            nodes: nodes.collect(),
            drained_nodes: drained.names().into_iter().map(String::from).collect(),
            objection: view.objection.clone(),
            ranks: ranks.values().sum(),
        }
    }
}

impl LinkStatus {
    fn new(link: &LinkStatistics, cluster: &Cluster) -> Self {
        Self {
            from: host_name(cluster, link.from),
            to: host_name(cluster, link.to),
            from_domain: cluster.domain_name(link.from.domain()),
            to_domain: cluster.domain_name(link.to.domain()),
            up: link.up,
            carrier: format!("{:?}", link.carrier).to_lowercase(),
            round_trip_ms: link.round_trip.as_secs_f64() * 1e3,
            loss_percent: link.loss * 100.0,
            bytes_per_second: link.bytes_per_second,
            queue_bytes: link.queue_bytes,
            queue_ms: link.queue_delay.as_secs_f64() * 1e3,
            sent_bytes: link.sent_bytes,
        }
    }
}

impl JobStatus {
    async fn gather(client: &Client, view: &JobView) -> Self {
        let mut this = Self::new(view, &client.mesh().cluster());
        if let Some((token, verdict)) = view.job.verdicts().last() {
            this.last_resize =
                ResizeFate::find(client, &view.job, *token, Some(verdict)).await.ok();
        }
        this
    }

    fn new(JobView { job, attempt_age, waits }: &JobView, cluster: &Cluster) -> Self {
        let pending = job.attempt().map(|attempt| {
            let phase = attempt.phase.name();
            let epoch =
                if let Phase::Adopting(epoch) = attempt.phase { Some(epoch.0) } else { None };
            let seconds = attempt_age.unwrap_or_default().as_secs_f64();
            PendingResize { kind: attempt.kind(), phase, epoch, seconds }
        });
        let drains = job.open_attempts().filter(|it| it.resize.is_drain).flat_map(|drain| {
            let nodes = drain.resize.release.iter().filter(|node| job.hosts().contains(node));
            nodes.map(|&node| (job.node_name(node).to_owned(), drain.phase.name()))
        });
        let domains = job.footprint().into_iter().map(|(id, it)| (cluster.domain_name(id), it));
        Self {
            id: job.id().to_string(),
            name: job.spec().name.clone(),
            state: state(job),
            console: job.console_site().map(|site| site.host_name.clone()),
            detached: job.is_detached(),
            elastic: job.spec().settings.elastic,
            epoch: job.epoch().0,
            ranks: job.map().seats().len(),
            domains: domains.collect(),
            pending,
            drains: drains.collect(),
            last_resize: None,
            snapshots: Snapshots::of(job, &[]),
            offer: None,
            burst: None,
            waits: waits.clone(),
            deaths: job.deaths().map(|death| job.describe(death)).collect(),
            exit_code: job.is_closed().then(|| job.exit_code()),
            cause: job.failure(),
            rank_waits: Vec::new(),
        }
    }
}

impl Snapshots {
    fn of(job: &Job, lost: &[SnapshotId]) -> Self {
        let safe = job.snapshots().iter().rfind(|it| it.is_safe() && !lost.contains(&it.id));
        let at_home = job.home_copy().filter(|it| !lost.contains(&it.id));
        let is_sure = |it: &&Snapshot| it.needed_owners().next().is_none();
        let (safe, at_home) = (safe.filter(is_sure), at_home.filter(is_sure));
        let held = job.departing_holders().into_iter().filter(|at| at.domain() != DomainId::HOME);
        let held = NodeList::new(held.map(|node| (node, job.node_name(node).to_owned())));
        let short =
            job.short_of_memory().iter().map(|&node| (node, job.node_name(node).to_owned()));
        let short = NodeList::new(short);
        Self {
            held_nodes: held.names().into_iter().map(String::from).collect(),
            safe: safe.map(|snapshot| snapshot.id.0),
            in_memory: job.newest_snapshot().filter(|it| !it.is_safe()).map(|it| it.id.0),
            writing: job.writing_snapshot().map(|snapshot| snapshot.id.0),
            short_of_memory: short.names().into_iter().map(String::from).collect(),
            exposure: job.exposure(),
            lost: lost.iter().map(|id| id.0).collect(),
            at_home: at_home.map(|snapshot| snapshot.id.0),
            going_home: job
                .snapshots()
                .iter()
                .find(|it| it.home == HomeCopy::Sending)
                .map(|it| it.id.0),
            period_seconds: job.takes_snapshots().then(|| job.pace().period.as_secs_f64()),
            trouble: job.snapshot_trouble().map(String::from),
            rolling_back: job.rollback().is_some(),
            rollbacks: job.timeline().0,
        }
    }
}

impl ResizeFate {
    pub async fn find(
        client: &Client,
        job: &Job,
        request: Token,
        verdict: Option<&Verdict>,
    ) -> anyhow::Result<Self> {
        let (outcome, epoch, reason) = match verdict {
            Some(Verdict::Done { epoch, .. }) => match failed_leavers(client, job, *epoch)
                .await?
                .or_else(|| job.exposure_after(request))
            {
                Some(failure) => ("incomplete", Some(epoch.0), Some(failure)),
                None => ("done", Some(epoch.0), None),
            },
            Some(Verdict::Refused(reason)) => ("refused", None, Some(reason.clone())),
            Some(Verdict::Overtaken(epoch)) => ("cut short", Some(epoch.0), job.failure()),
            None => ("pending", None, None),
        };
        Ok(Self { request: request.to_string(), outcome, epoch, reason })
    }
}

impl std::fmt::Display for ResizeFate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "request {} is {}", self.request, self.outcome)?;
        self.epoch.iter().try_for_each(|epoch| write!(f, ": epoch {epoch}"))?;
        self.reason.iter().try_for_each(|reason| write!(f, ": {reason}"))
    }
}
