//! A job's last minute: its speed, and where its time went. `top` and the registrars' metrics ask the console for it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_files::Server;
use causeway_membership::Job;
use causeway_membership_driver::{Client, ask_agent};
use causeway_mesh::Listener;
use causeway_placement::{Profile, Speed};
use causeway_resize::inquire;
use causeway_wire::inquiry::NodeQuestion;
use causeway_wire::local::Question;
use causeway_wire::{Epoch, Lane, MemberId, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::cuts::cut_domains;

/// The console's service. A stream carries one [`Recent`].
pub const SERVICE: &str = "recent";

const WINDOW: Duration = Duration::from_secs(60);
/// However many ask, the ranks are read no more often than this.
const READING_GAP: Duration = Duration::from_millis(900);
const INQUIRY_WAIT: Duration = Duration::from_secs(2);
const ANSWER_WAIT: Duration = Duration::from_secs(3);

/// This is also the JSON form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recent {
    /// For how long no rank that is read has been seen to send or to join a collective, if any ever has.
    pub still_seconds: Option<f64>,
    /// Absent until the ranks have been read twice in this epoch, and while they do not answer.
    pub time: Option<TimeSpent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeSpent {
    /// The time that these figures cover.
    pub seconds: f64,
    /// Sends and collective calls for each rank.
    pub calls_per_second: f64,
    /// The shares of the mean rank's time, which add up to 1.
    pub computing_ratio: f64,
    pub messages_ratio: f64,
    pub files_ratio: f64,
    pub snapshots_ratio: f64,
    /// The share of the rank that waited longest for files.
    pub files_max_ratio: f64,
    /// The file for which ranks waited for home most often, and how often.
    pub worst_file: Option<String>,
    pub worst_file_calls: u64,
}

/// Nothing, if the console does not answer in time.
pub async fn ask_recent(client: &Client, job: &Job) -> Option<Recent> {
    let stream = client.mesh().connect(job.console(), SERVICE, Lane::Control);
    let (mut reader, _writer) = stream.messages::<_, ()>();
    timeout(ANSWER_WAIT, reader.expect()).await.ok()?.ok()
}

/// One rank's counters, which only grow during an epoch.
#[derive(Clone, Copy, Debug, Default)]
struct Clocks {
    calls: u64,
    now: Duration,
    /// The time outside MPI's waits, of which `files` is a part.
    worked: Duration,
    files: Duration,
}

struct Reading {
    at: Instant,
    ranks: BTreeMap<MemberId, Clocks>,
    /// How long the job has stood still for snapshots.
    stood: Duration,
    /// The awaited calls for each file since the reading before.
    files: Vec<(String, u64)>,
}

/// Reads a sample of the ranks, for the meter and for whoever asks.
pub struct Sampler {
    files: Server,
    epoch: Cell<Epoch>,
    /// Oldest first. Only the first is older than the window.
    readings: RefCell<VecDeque<Reading>>,
    last_try: Cell<Option<Instant>>,
    calls: RefCell<BTreeMap<MemberId, u64>>,
    last_advance: Cell<Option<Instant>>,
    stood: Cell<Duration>,
    standing_since: Cell<Option<Instant>>,
}

pub fn ranks_read(job: &Job) -> BTreeSet<MemberId> {
    Speed::sample(job.map().seats()).map(|seat| seat.member).collect()
}

impl Sampler {
    pub fn new(files: Server) -> Self {
        let (epoch, readings, last_try, calls, last_advance, stood, standing_since) =
            Default::default();
        Self { files, epoch, readings, last_try, calls, last_advance, stood, standing_since }
    }

    /// Gives the calls that the ranks have made, if all of them answer.
    pub async fn read(&self, client: &Client, job: &Job) -> Option<u64> {
        self.last_try.set(Some(Instant::now()));
        let (ranks, at) = (read_clocks(client, job).await, Instant::now());
        let mut readings = self.readings.borrow_mut();
        if job.epoch() < self.epoch.get() {
            return None;
        } else if self.epoch.replace(job.epoch()) != job.epoch() {
            readings.clear();
            self.calls.borrow_mut().clear();
        }
        for (&member, clocks) in &ranks {
            if self.calls.borrow_mut().insert(member, clocks.calls).unwrap_or(0) < clocks.calls {
                self.last_advance.set(Some(at));
            }
        }
        if ranks.len() < ranks_read(job).len() {
            return None;
        }
        let calls = ranks.values().map(|clocks| clocks.calls).sum();
        let stood =
            self.stood.get() + self.standing_since.get().map_or(Duration::ZERO, |it| at - it);
        readings.push_back(Reading { at, ranks, stood, files: self.files.take_awaited_files() });
        while readings.get(1).is_some_and(|next| at - next.at >= WINDOW) {
            readings.pop_front();
        }
        Some(calls)
    }

    /// Answers until the job is closed.
    pub async fn serve(
        &self,
        client: &Client,
        mut listener: Listener,
        versions: watch::Receiver<Arc<Job>>,
    ) {
        let answer = async {
            loop {
                let (stream, job) = (listener.accept().await, versions.borrow().clone());
                if !stream.peer().sees_all_jobs() {
                    stream.abort();
                    continue;
                }
                let is_due = self.last_try.get().is_none_or(|at| at.elapsed() >= READING_GAP);
                if is_due && job.attempt().is_none() && job.rollback().is_none() {
                    self.read(client, &job).await;
                }
                let (recent, (_, mut writer)) = (self.recent(&job), stream.messages::<(), _>());
                tokio::spawn(async move { writer.send(&recent).await });
            }
        };
        tokio::select! {
            () = self.time_snapshots(versions.clone()) => {}
            never = answer => never,
        }
    }

    async fn time_snapshots(&self, mut versions: watch::Receiver<Arc<Job>>) {
        while versions.changed().await.is_ok() {
            let (job, now) = (versions.borrow_and_update().clone(), Instant::now());
            let since = self.standing_since.replace(job.stands_still().then_some(now));
            self.stood.set(self.stood.get() + since.map_or(Duration::ZERO, |it| now - it));
            if job.is_closed() {
                return;
            }
        }
    }

    fn recent(&self, job: &Job) -> Recent {
        let readings = self.readings.borrow();
        let is_current = self.epoch.get() == job.epoch()
            && readings.back().is_some_and(|last| last.at.elapsed() < 2 * INQUIRY_WAIT);
        Recent {
            still_seconds: self.last_advance.get().map(|at| at.elapsed().as_secs_f64()),
            time: TimeSpent::over(&readings).filter(|_| is_current),
        }
    }
}

/// Of the sampled ranks that answer.
async fn read_clocks(client: &Client, job: &Job) -> BTreeMap<MemberId, Clocks> {
    let (mesh, members) = (client.mesh(), ranks_read(job));
    let cut = cut_domains(mesh, job);
    let nodes = members.iter().filter_map(|&member| job.seat(member)).map(|seat| seat.node);
    let nodes = BTreeSet::from_iter(nodes.filter(|node| !cut.contains(&node.domain())));
    let ask = async |node| {
        let (answers, files) = tokio::join!(
            inquire(mesh, job.id(), node, Question::Clocks),
            ask_agent::<BTreeMap<MemberId, Duration>>(
                mesh,
                node,
                NodeQuestion::FileWaits(job.id())
            )
        );
        let files = files.ok()?;
        let read = move |(member, answer): (_, Vec<u8>)| {
            let Profile { calls, now, worked, .. } = codec::decode(&answer).ok()?;
            let files = files.get(&member).copied().unwrap_or_default();
            Some((member, Clocks { calls, now, worked, files }))
        };
        Some(answers.ok()?.into_iter().filter_map(read))
    };
    let answers = join_all(nodes.into_iter().map(|node| timeout(INQUIRY_WAIT, ask(node)))).await;
    let answers = answers.into_iter().flatten().flatten().flatten();
    answers.filter(|(member, _)| members.contains(member)).collect()
}

impl TimeSpent {
    fn over(readings: &VecDeque<Reading>) -> Option<Self> {
        let (first, last) = (readings.front()?, readings.back()?);
        let span = Some(last.at - first.at).filter(|span| !span.is_zero())?;
        let snapshots = last.stood.saturating_sub(first.stood).div_duration_f64(span).min(1.0);
        let (mut calls, mut working, mut files, mut files_max) = (0, 0.0, 0.0, 0.0_f64);
        for (before, after) in first.ranks.values().zip(last.ranks.values()) {
            let passed = after.now.saturating_sub(before.now).max(Duration::from_nanos(1));
            let share = |of: fn(&Clocks) -> Duration| {
                of(after).saturating_sub(of(before)).div_duration_f64(passed)
            };
            // A rank's clocks do not tell in which state a snapshot found it, so each state gives up its part.
            let own_work = share(|it| it.worked).min(1.0) * (1.0 - snapshots);
            let own_files = share(|it| it.files).min(own_work);
            calls += after.calls.saturating_sub(before.calls);
            (working, files, files_max) =
                (working + own_work, files + own_files, files_max.max(own_files));
        }
        let mut awaited = BTreeMap::<&str, u64>::new();
        for (path, calls) in readings.iter().skip(1).flat_map(|reading| &reading.files) {
            *awaited.entry(path).or_default() += calls;
        }
        let worst = awaited.into_iter().max_by_key(|&(_, calls)| calls);
        let ranks = last.ranks.len().max(1) as f64;
        Some(Self {
            seconds: span.as_secs_f64(),
            calls_per_second: calls as f64 / ranks / span.as_secs_f64(),
            computing_ratio: (working - files) / ranks,
            messages_ratio: (1.0 - snapshots - working / ranks).max(0.0),
            files_ratio: files / ranks,
            snapshots_ratio: snapshots,
            files_max_ratio: files_max,
            worst_file: worst.map(|(path, _)| path.into()),
            worst_file_calls: worst.map_or(0, |(_, calls)| calls),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writers_waits_are_files_and_its_peers_are_messages() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let reading = |passed, [writer, peer]: [(u64, u64); 2], stood, files: &[(&str, u64)]| {
            let clocks = |(worked, files)| Clocks {
                calls: 3 * passed,
                now: seconds(passed),
                worked: seconds(worked),
                files: seconds(files),
            };
            Reading {
                at: start + seconds(passed),
                ranks: [(MemberId(0), clocks(writer)), (MemberId(1), clocks(peer))].into(),
                stood: seconds(stood),
                files: files.iter().map(|&(path, calls)| (path.into(), calls)).collect(),
            }
        };
        let readings = [
            reading(8, [(8, 0), (8, 0)], 1, &[("before the window", 99)]),
            reading(16, [(16, 4), (12, 0)], 1, &[("a", 5), ("b", 4)]),
            reading(24, [(24, 8), (16, 0)], 5, &[("b", 4)]),
        ];
        let expected = TimeSpent {
            seconds: 16.0,
            calls_per_second: 3.0,
            computing_ratio: 0.3125,
            messages_ratio: 0.1875,
            files_ratio: 0.25,
            snapshots_ratio: 0.25,
            files_max_ratio: 0.5,
            worst_file: Some("b".into()),
            worst_file_calls: 8,
        };
        assert_eq!(TimeSpent::over(&readings.into()), Some(expected));
    }
}
