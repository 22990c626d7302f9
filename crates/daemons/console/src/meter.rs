//! Measures a job's speed, wide-area bytes and cuts in each epoch, and logs them for `causeway report`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life, Measure, Phase};
use causeway_membership_driver::Client;
use causeway_mesh::{Payer, RelayReport};
use causeway_resize::LINKS_WAIT;
use causeway_wire::{DomainId, Epoch, HostId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::cuts::cut_domains;
use super::recent::{Sampler, ranks_read};

/// The pause between readings grows with the epoch from the first to the longest, so that a short epoch is
/// measured and a long one costs the log little.
const PAUSE_FIRST: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);
const READINGS_PER_AGE: u32 = 4;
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

/// Runs until the job is closed.
pub async fn measure(client: &Client, sampler: &Sampler, mut watch: watch::Receiver<Arc<Job>>) {
    let (mut meter, mut began) = (Meter::default(), Instant::now());
    // A resize's bytes belong to the epoch that it makes, so there is a reading as it begins and ends.
    let stage = |job: &Job| {
        (job.epoch(), job.attempt().is_some(), job.rollback().is_some(), job.is_closed())
    };
    let mut reach = client.mesh().reach();
    let is_cut = |job: &Job| !cut_domains(client.mesh(), job).is_empty();
    loop {
        let job = watch.borrow_and_update().clone();
        if job.epoch() != meter.epoch {
            meter.epoch = job.epoch();
            (meter.measure, meter.logged, meter.calls) = Default::default();
            (meter.cut_since, meter.unconfirmed_cut) = Default::default();
            began = Instant::now();
        }
        let was_cut = is_cut(&job);
        meter.read(client, sampler, &job, was_cut).await;
        if job.is_closed() {
            return;
        }
        let pause = (began.elapsed() / READINGS_PER_AGE).clamp(PAUSE_FIRST, PAUSE_MAX);
        let cut_changes =
            async { while is_cut(&job) == was_cut && reach.changed().await.is_ok() {} };
        tokio::select! {
            () = sleep(PAUSE_IN_CUT), if was_cut => {}
            () = sleep(pause), if job.attempt().is_none() => {}
            () = cut_changes => {}
            changed = watch.wait_for(|now| stage(now) != stage(&job)) => if changed.is_err() { return },
        }
    }
}

impl Meter {
    async fn read(&mut self, client: &Client, sampler: &Sampler, job: &Job, is_cut: bool) {
        // The account has a snapshot's or a move's own stall.
        let is_moving =
            job.attempt().is_some_and(|it| it.phase != Phase::Staging && !it.is_decided());
        let is_held_up = is_cut && job.life() == Life::Running && !job.stands_still() && !is_moving;
        if let Some(since) = std::mem::replace(&mut self.cut_since, is_held_up.then(Instant::now)) {
            let passed = since.elapsed();
            self.measure.cut += passed;
            self.unconfirmed_cut += passed;
        }
        self.read_links(client, job).await;
        let is_steady =
            job.life() == Life::Running && job.attempt().is_none() && job.rollback().is_none();
        if !is_steady {
            self.calls = None;
        } else if let Some(calls) = sampler.read(client, job).await {
            let (now, cut) = (Instant::now(), std::mem::take(&mut self.unconfirmed_cut));
            if let Some((then, before)) = self.calls.replace((now, calls)) {
                let calls = calls.saturating_sub(before);
                let ranks = ranks_read(job).len() as u32;
                let lost =
                    lost_to_cut(&self.measure, cut, now - then, calls / u64::from(ranks.max(1)));
                self.measure.cut -= cut - lost;
                let watched = (now - then - lost) * ranks;
                self.measure.calls += calls;
                self.measure.watched += watched;
                if self.epoch == Epoch(0) {
                    self.start_up.leave_out(&mut self.measure, calls, watched);
                }
            }
        }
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
