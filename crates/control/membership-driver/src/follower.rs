//! The follower that each agent runs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use causeway_membership::timing::{BEAT, TICK};
use causeway_membership::{self as membership, Bookmark, Incarnation, Jobs, NodeInfo, Report};
use causeway_mesh::Mesh;
use causeway_wire::{JobId, NodeId, codec, stored};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use crate::drain::DrainMark;
use crate::parcel_transport::ParcelTransport;
use crate::{Clock, FEED_SERVICE, Links};

const BOOKMARK_FILE: &str = "bookmark";

/// A relay that is there answers sooner, and knows better than the agent's last life.
const RELAY_WAIT: Duration = Duration::from_secs(1);

/// The most by which a life's number, in microseconds, passes the last one's when the clock has gone back.
const LIFE_STEP_MAX: u64 = 1 << 24;

/// What a node has to offer.
#[derive(Clone, Debug)]
pub struct Capacity {
    pub cores: u32,
    pub memory_bytes: u64,
    /// In the encoding of the crate that moves processes.
    pub cpu_features: Vec<u8>,
}

/// A cheap handle on the task that keeps a node in the cluster. It ends with its last handle.
#[derive(Clone)]
pub struct Follower {
    node: NodeId,
    incarnation: Incarnation,
    jobs: watch::Receiver<Option<Jobs>>,
    position: watch::Receiver<FeedPosition>,
    reports: mpsc::UnboundedSender<(JobId, Report)>,
    mark: DrainMark,
    drain: watch::Sender<DrainState>,
}

/// How far the node has read the log, and which jobs have released it. This is published before the jobs are.
struct FeedPosition {
    bookmark: Bookmark,
    released_by: Vec<JobId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DrainState {
    Open,
    Draining,
    /// No job holds the node, and none will.
    Vacated,
}

impl Follower {
    /// Announces the node under the mesh's name. `state` is the agent's own directory, and
    /// `recalled` are the bookmarks that its running processes were started with. `last_jobs` are
    /// those that its last life held.
    pub fn start(
        mesh: &Mesh,
        capacity: Capacity,
        state: &Path,
        recalled: Vec<Bookmark>,
        last_jobs: Jobs,
    ) -> anyhow::Result<Self> {
        let path = state.join(BOOKMARK_FILE);
        let mut file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path)
            .with_context(|| format!("cannot open {}", path.display()))?;
        // It is never synced, so only a power loss can damage it, and that ends the ranks too.
        let (former, bookmark, format): (Incarnation, Bookmark, u32) =
            codec::read(&mut file).unwrap_or_default();
        // A job's hashes change with the log's format, and no rank outlives an upgrade.
        let bookmark = if format == stored::FORMAT { bookmark } else { Bookmark::default() };
        let has_processes = !recalled.is_empty();
        let bookmark = recalled.into_iter().fold(bookmark, Bookmark::or_later);
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        // With a clock that is behind, two lives that begin from the same old disk must still differ.
        let step = if wall > former.0 { 1 } else { rand::random_range(1..LIFE_STEP_MAX) };
        let incarnation = Incarnation(wall.max(former.0.saturating_add(step)));
        store(&file, incarnation, &bookmark)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let Capacity { cores, memory_bytes, cpu_features } = capacity;
        let (id, name) = (NodeId(mesh.id()), mesh.name().to_owned());
        let mark = DrainMark::new(state);
        let is_drained = mark.is_set();
        let drain =
            watch::Sender::new(if is_drained { DrainState::Draining } else { DrainState::Open });
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let info = NodeInfo {
            id,
            name,
            host_name,
            incarnation,
            cores,
            memory_bytes,
            cpu_features,
            is_drained,
        };
        let (publisher, jobs) = watch::channel(None);
        let (reports, queue) = mpsc::unbounded_channel();
        let mut core = membership::Follower::new(info, bookmark.clone());
        if !has_processes {
            core.note_no_process();
        }
        let (marker, position) = watch::channel(FeedPosition { bookmark, released_by: Vec::new() });
        tokio::spawn(keep_bookmark(mesh.name().into(), file, incarnation, position.clone()));
        tokio::spawn(follow(
            mesh.clone(),
            (core, last_jobs),
            (publisher, marker),
            queue,
            drain.clone(),
        ));
        Ok(Self { node: id, incarnation, jobs, position, reports, mark, drain })
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// The jobs of which this node is a host. They never go back, not even across a restart.
    ///
    /// The channel holds no jobs until a relay has answered or the last life's jobs stand in: leave every process alone
    /// until then. After that, kill and forget all processes of any job that it does not hold.
    pub fn jobs(&self) -> watch::Receiver<Option<Jobs>> {
        self.jobs.clone()
    }

    /// Marks how far [`Self::jobs`] has come.
    pub fn bookmark(&self) -> Bookmark {
        self.position.borrow().bookmark.clone()
    }

    /// Whether a job that has gone let this node go in good order. If not, it may yet want the node's images.
    pub fn was_released_by(&self, job: JobId) -> bool {
        self.position.borrow().released_by.contains(&job)
    }

    /// Says how a job stands here. Call it after every review: repeats go no further.
    pub fn report(&self, job: JobId, report: Report) {
        self.reports.send((job, report)).ok();
    }

    /// Asks that the node be emptied and take no more ranks, or ends that. After an error it holds
    /// all the same, but only for this life of the agent.
    pub fn set_drained(&self, is_drained: bool) -> anyhow::Result<()> {
        self.drain.send_modify(|state| match (*state, is_drained) {
            (_, false) => *state = DrainState::Open,
            (DrainState::Open, true) => *state = DrainState::Draining,
            (_, true) => {}
        });
        self.mark.set(is_drained)
    }

    /// Waits until the node has drained itself and no job holds it.
    pub async fn vacated(&self) {
        self.drain.subscribe().wait_for(|&state| state == DrainState::Vacated).await.ok();
    }
}

/// Overwrites in place, which needs no free block and cannot be torn by the death of the process.
fn store(file: &File, incarnation: Incarnation, bookmark: &Bookmark) -> io::Result<()> {
    file.write_all_at(&codec::frame(&(incarnation, bookmark, stored::FORMAT)), 0)
}

/// Even that waits for the file system's journal while images are written, so it has a thread of its own. The file may
/// then lag, as it does after a loss of power. The keepers of living processes have the bookmark too.
async fn keep_bookmark(
    name: String,
    file: File,
    incarnation: Incarnation,
    mut position: watch::Receiver<FeedPosition>,
) {
    let file = Arc::new(file);
    while position.changed().await.is_ok() {
        let (file, bookmark) = (file.clone(), position.borrow_and_update().bookmark.clone());
        if let Ok(Err(error)) = spawn_blocking(move || store(&file, incarnation, &bookmark)).await {
            tracing::warn!("{name} cannot write its {BOOKMARK_FILE}: {error}");
        }
    }
}

async fn follow(
    mesh: Mesh,
    (mut core, mut last_jobs): (membership::Follower, Jobs),
    (publisher, marker): (watch::Sender<Option<Jobs>>, watch::Sender<FeedPosition>),
    mut reports: mpsc::UnboundedReceiver<(JobId, Report)>,
    drain: watch::Sender<DrainState>,
) {
    let mut drain_changes = drain.subscribe();
    drain_changes.mark_changed();
    let mut clock = Clock::new(BEAT);
    let mut aggregators = Links::new(&mesh, FEED_SERVICE);
    let (mut parcel_transport, mut waiting_clock) = (ParcelTransport::new(&mesh), Clock::new(TICK));
    loop {
        tokio::select! {
            (aggregator, link) = aggregators.next() => core.handle_aggregator(aggregator, link),
            (node, message) = parcel_transport.next() => core.handle_agent(node, message),
            _ = waiting_clock.tick(), if core.is_waiting() => core.tick(clock.now()),
            _ = drain_changes.changed() => core.set_drained(*drain.borrow() != DrainState::Open),
            report = reports.recv() => match report {
                Some((job, report)) => core.report(job, report),
                None => return,
            },
            now = clock.tick() => {
                let cluster = mesh.cluster();
                aggregators.dial(cluster.domain(mesh.id().domain()).iter().flat_map(|at| at.relay_ids()));
                core.tick(now);
                if now >= RELAY_WAIT {
                    core.recall(std::mem::take(&mut last_jobs));
                }
            }
        }
        let output = core.poll();
        parcel_transport.post(output.to_agents);
        aggregators.post(output.to_aggregators);
        for (aggregator, rejection) in output.rejected {
            let cluster = mesh.cluster();
            let name = cluster.host_name(aggregator).unwrap_or("a relay");
            tracing::warn!("{} does not follow {name}: {rejection}", mesh.name());
        }
        if output.is_vacated {
            drain.send_if_modified(|state| {
                let is_news = *state == DrainState::Draining;
                *state = if is_news { DrainState::Vacated } else { *state };
                is_news
            });
        }
        if output.is_changed {
            marker.send_replace(FeedPosition {
                bookmark: core.bookmark(),
                released_by: core.released_by().into(),
            });
            publisher.send_replace(core.jobs().cloned());
        }
    }
}
