//! Measures a job's speed, lost time, wide-area bytes and cuts in each epoch, and logs them for `causeway report`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life, Measure, Phase};
use causeway_membership_driver::Client;
use causeway_mesh::{Payer, RelayReport};
use causeway_resize::LINKS_WAIT;
use causeway_wire::{DomainId, Epoch, HostId, NodeId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::cuts::cut_domains;
use super::progress::{Progress, Reading};
use super::recent::{Sampler, ranks_read};

/// The pause between readings grows with the epoch from the first to the longest, so that a short epoch is
/// measured and a long one costs the log little.
const PAUSE_FIRST: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);
const READINGS_PER_AGE: u32 = 4;
/// The ranks of a job with snapshots are read more often, by the age of the calm that is left between those.
const READINGS_PER_CALM: u32 = 2;
const PAUSE_IN_CUT: Duration = Duration::from_secs(2);
const LOGGING_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Meter {
    epoch: Epoch,
    measure: Measure,
    logged: Measure,
    /// The job's domains at the last reading, and what each of their relays had sent.
    domains: BTreeSet<DomainId>,
    sent: BTreeMap<HostId, Sent>,
    /// The ranks' calls at the last reading of this epoch.
    calls: Option<(Instant, u64)>,
    start_up: StartUp,
    /// The time of the last reading, if a cut held the job up then.
    cut_since: Option<Instant>,
    /// The part of the measure's cuts that came after the ranks were last read.
    unconfirmed_cut: Duration,
    progress: Progress,
}

/// A job begins by reading and spreading its input, with calls that are no steps. Nothing shows where that
/// ends, so the first epoch's speed is that of its later half.
#[derive(Default)]
struct StartUp {
    /// The calls and the time of each reading that still counts.
    counted: VecDeque<(u64, Duration)>,
    left_out: Duration,
}

impl StartUp {
    /// Takes the readings out of `measure` that lie in the first half, now that it has this one.
    fn leave_out(&mut self, measure: &mut Measure, calls: u64, watched: Duration) {
        self.counted.push_back((calls, watched));
        while self.counted.len() > 1
            && self.left_out < measure.watched
            && let Some((calls, watched)) = self.counted.pop_front()
        {
            measure.calls -= calls;
            measure.watched -= watched;
            self.left_out += watched;
        }
    }
}

/// Whether nothing that the log knows of is in the ranks' way, but perhaps a refresh of home's copy.
fn is_calm(job: &Job) -> bool {
    let is_changing =
        job.attempt().is_some() || job.rollback().is_some() || job.stranded_by().is_some();
    let is_saving = job.unsafe_snapshot().is_some() || job.writing_snapshot().is_some();
    !(is_changing || is_saving || job.stands_still() || job.is_paused())
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// How many ranks the nodes of each domain have. A spare that takes a node's place changes nothing.
fn placement(job: &Job) -> u64 {
    let mut ranks = BTreeMap::<NodeId, u32>::new();
    job.map().seats().iter().for_each(|seat| *ranks.entry(seat.node).or_default() += 1);
    let mut loads = Vec::from_iter(ranks.into_iter().map(|(node, ranks)| (node.domain(), ranks)));
    loads.sort_unstable();
    hash(loads)
}

/// How many ranks each domain has.
fn spread(job: &Job) -> u64 {
    let mut ranks = BTreeMap::<DomainId, u32>::new();
    job.map().seats().iter().for_each(|seat| *ranks.entry(seat.node.domain()).or_default() += 1);
    hash(ranks)
}

/// Runs until the job is closed.
pub async fn measure(client: &Client, sampler: &Sampler, mut watch: watch::Receiver<Arc<Job>>) {
    let first = watch.borrow().clone();
    let has_missed_events = first.safe_snapshot().is_some() && first.rollback().is_none();
    let progress = Progress::new(first.epoch(), has_missed_events);
    let mut meter = Meter { epoch: first.epoch(), progress, ..Meter::default() };
    let (origin, mut timeline) = (Instant::now(), first.timeline());
    let (mut began, mut calm_since, mut logging_due) = (origin, origin, origin);
    // A resize's bytes belong to the epoch that it makes, so there is a reading as it begins and ends.
    let stage = |job: &Job| {
        (job.epoch(), job.attempt().is_some(), job.rollback().is_some(), job.is_closed())
    };
    let (mut reach, mut last_stage) = (client.mesh().reach(), None);
    let is_cut = |job: &Job| !cut_domains(client.mesh(), job).is_empty();
    loop {
        let job = watch.borrow_and_update().clone();
        if std::mem::replace(&mut timeline, job.timeline()) != job.timeline() {
            meter.progress.note_rollback();
        }
        if job.epoch() != meter.epoch {
            meter.log(client, &job).await;
            meter.begin_epoch(job.epoch());
            began = Instant::now();
        }
        let was_cut = is_cut(&job);
        if was_cut || job.is_paused() || job.stranded_by().is_some() {
            meter.progress.note_disturbance();
        }
        meter.count_cut(&job, was_cut);
        let calls = meter.read_calls(client, sampler, &job).await;
        let latest = watch.borrow().clone();
        let reading = calls.filter(|_| latest.epoch() == job.epoch()).map(|calls| Reading {
            at: origin.elapsed(),
            calls,
            events: latest.decided().0,
            safe: latest.safe_snapshot().map(|snapshot| snapshot.id),
            is_calm: !was_cut
                && is_calm(&job)
                && is_calm(&latest)
                && job.decided() == latest.decided(),
            is_refreshing: latest.is_refreshing_home(),
            ranks: hash(ranks_read(&job)),
            placement: placement(&job),
            spread: spread(&job),
        });
        let has_calmed = reading.is_some_and(|it| meter.progress.note(it));
        if has_calmed {
            calm_since = Instant::now();
        }
        let is_new_stage =
            last_stage.replace((stage(&job), was_cut)) != Some((stage(&job), was_cut));
        if has_calmed || is_new_stage || was_cut || Instant::now() >= logging_due {
            meter.read_links(client, &job).await;
            meter.log(client, &job).await;
            logging_due = Instant::now() + pause(began, READINGS_PER_AGE);
        }
        if job.is_closed() {
            return;
        }
        let mut wait = logging_due.saturating_duration_since(Instant::now());
        if job.takes_snapshots() {
            wait = wait.min(pause(calm_since, READINGS_PER_CALM));
        }
        let is_awaited = job.attempt().is_none() || !meter.progress.has_read_epoch();
        let cut_changes =
            async { while is_cut(&job) == was_cut && reach.changed().await.is_ok() {} };
        let has_news = |now: &Arc<Job>| {
            let is_calm_anew = is_calm(now) && (now.decided() != job.decided() || !is_calm(&job));
            let has_turned =
                is_calm(now) && now.is_refreshing_home() != latest.is_refreshing_home();
            stage(now) != stage(&job) || is_calm_anew || has_turned
        };
        tokio::select! {
            () = sleep(PAUSE_IN_CUT), if was_cut => {}
            () = sleep(wait), if is_awaited => {}
            () = cut_changes => {}
            changed = watch.wait_for(has_news) => if changed.is_err() { return },
        }
    }
}

fn pause(since: Instant, readings_per_age: u32) -> Duration {
    (since.elapsed() / readings_per_age).clamp(PAUSE_FIRST, PAUSE_MAX)
}

impl Meter {
    fn begin_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
        (self.measure, self.logged, self.calls) = Default::default();
        (self.cut_since, self.unconfirmed_cut) = Default::default();
        self.progress.begin_epoch(epoch);
    }

    fn count_cut(&mut self, job: &Job, is_cut: bool) {
        // The account has a snapshot's or a move's own stall.
        let is_moving =
            job.attempt().is_some_and(|it| it.phase != Phase::Staging && !it.is_decided());
        let is_held_up = is_cut && job.life() == Life::Running && !job.stands_still() && !is_moving;
        if let Some(since) = std::mem::replace(&mut self.cut_since, is_held_up.then(Instant::now)) {
            let passed = since.elapsed();
            self.measure.cut += passed;
            self.unconfirmed_cut += passed;
        }
    }

    /// Gives the ranks' calls, if they run in the job's epoch and answer.
    async fn read_calls(&mut self, client: &Client, sampler: &Sampler, job: &Job) -> Option<u64> {
        let runs = job.life() == Life::Running && job.rollback().is_none();
        if !runs || job.attempt().is_some() {
            self.calls = None;
            let has_moved = job.undecided_attempts().next().is_none() && job.transit().is_none();
            let is_wanted = runs && has_moved && !self.progress.has_read_epoch();
            return if is_wanted { sampler.read(client, job).await } else { None };
        }
        let total = sampler.read(client, job).await?;
        let (now, cut) = (Instant::now(), std::mem::take(&mut self.unconfirmed_cut));
        if let Some((then, before)) = self.calls.replace((now, total)) {
            let calls = total.saturating_sub(before);
            let ranks = ranks_read(job).len() as u32;
            let lost = lost_to_cut(&self.measure, cut, now - then, calls / u64::from(ranks.max(1)));
            self.measure.cut -= cut - lost;
            let watched = (now - then - lost) * ranks;
            self.measure.calls += calls;
            self.measure.watched += watched;
            if self.epoch == Epoch(0) {
                self.start_up.leave_out(&mut self.measure, calls, watched);
            }
        }
        Some(total)
    }

    async fn log(&mut self, client: &Client, job: &Job) {
        self.measure.loss = self.progress.loss();
        self.measure.snapshot_cost = self.progress.snapshot_cost();
        self.measure.disk_cost = self.progress.disk_cost();
        self.measure.refresh_cost = self.progress.refresh_cost();
        if self.measure != self.logged {
            let logged = client.measure(job.id(), self.epoch, self.measure.clone());
            if let Ok(Ok(())) = timeout(LOGGING_WAIT, logged).await {
                self.logged = self.measure.clone();
            }
        }
    }

    async fn read_links(&mut self, client: &Client, job: &Job) {
        let mut now = job.domains();
        now.insert(DomainId::HOME);
        let lately = &std::mem::replace(&mut self.domains, now) | &self.domains;
        if lately.len() == 1 {
            return;
        }
        for report in client.mesh().relay_reports(LINKS_WAIT).await {
            let now = Sent::of(&report, job);
            if let Some(before) = self.sent.insert(report.relay, now) {
                *self.measure.sent_bytes.entry(report.relay.domain()).or_default() +=
                    now.share_since(before);
            }
        }
        self.sent.retain(|relay, _| self.domains.contains(&relay.domain()));
    }
}

/// The part of a `cut` that cost the job time, if each rank made so many `calls` in the `span` around it. Ranks that
/// need nothing from across it run on.
fn lost_to_cut(earlier: &Measure, cut: Duration, span: Duration, calls: u64) -> Duration {
    let usual = earlier.watched.as_secs_f64() * calls as f64 / earlier.calls as f64;
    cut.min(span.saturating_sub(Duration::try_from_secs_f64(usual).unwrap_or_default()))
}

/// One relay's counts of bytes.
#[derive(Clone, Copy)]
struct Sent {
    /// With all that the links add: headers, acknowledgements, parity and repairs.
    on_links: u64,
    in_packets: u64,
    /// The job's own packets, and its console's.
    own: [u64; 2],
}

impl Sent {
    fn of(report: &RelayReport, job: &Job) -> Self {
        let payers = [Payer::Job(job.id()), Payer::Operator(job.console())];
        Self {
            on_links: report.links.iter().map(|link| link.sent_bytes).sum(),
            in_packets: report.usage.bytes,
            own: payers.map(|payer| report.usage.by_payer.get(&payer).copied().unwrap_or(0)),
        }
    }

    /// The job bears the part of what the links sent that its packets have of all packets.
    fn share_since(self, before: Self) -> u64 {
        // A relay that has restarted, or has forgotten an idle job, counts from zero.
        let growth = |now: u64, before| u128::from(now.checked_sub(before).unwrap_or(now));
        let own = growth(self.own[0], before.own[0]) + growth(self.own[1], before.own[1]);
        let all = growth(self.in_packets, before.in_packets).max(own).max(1);
        (growth(self.on_links, before.on_links).saturating_mul(own) / all) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_a_stall_only_as_far_as_the_ranks_fell_behind() {
        let seconds = Duration::from_secs;
        let earlier = Measure { calls: 100, watched: seconds(10), ..Measure::default() };
        let lost = |earlier, calls| lost_to_cut(earlier, seconds(60), seconds(70), calls).as_secs();
        assert_eq!([50, 400, 700, 900].map(|calls| lost(&earlier, calls)), [60, 30, 0, 0]);
        assert_eq!(lost(&Measure::default(), 700), 60);
    }

    #[test]
    fn a_busy_start_is_left_out_of_the_first_epochs_speed() {
        let (mut start_up, mut measure) = (StartUp::default(), Measure::default());
        let second = Duration::from_secs(1);
        let rates = [5000, 5000, 2000, 10, 10, 10].map(|calls| {
            measure.calls += calls;
            measure.watched += second;
            start_up.leave_out(&mut measure, calls, second);
            measure.calls / measure.watched.as_secs()
        });
        assert_eq!(rates, [5000, 5000, 2000, 1005, 10, 10]);
    }
}
