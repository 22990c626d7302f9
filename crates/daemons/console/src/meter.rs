//! Measures a job's speed and wide-area bytes in each epoch, and logs them for `causeway report`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use causeway_membership::{Job, Life, Measure};
use causeway_membership_driver::Client;
use causeway_mesh::{Payer, RelayReport};
use causeway_placement::Speed;
use causeway_resize::{LINKS_WAIT, inquire};
use causeway_wire::local::Question;
use causeway_wire::{DomainId, Epoch, HostId, MemberId, codec};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;

/// The pause between readings grows with the epoch from the first to the longest, so that a short epoch is
/// measured and a long one costs the log little.
const PAUSE_FIRST: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(30);
const READINGS_PER_AGE: u32 = 4;
const INQUIRY_WAIT: Duration = Duration::from_secs(2);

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
pub async fn measure(client: &Client, mut watch: watch::Receiver<Arc<Job>>) {
    let (mut meter, mut began) = (Meter::default(), Instant::now());
    // A resize's bytes belong to the epoch that it makes, so there is a reading as it begins and ends.
    let stage = |job: &Job| {
        (job.epoch(), job.attempt().is_some(), job.rollback().is_some(), job.is_closed())
    };
    loop {
        let job = watch.borrow_and_update().clone();
        if job.epoch() != meter.epoch {
            meter.epoch = job.epoch();
            (meter.measure, meter.logged, meter.calls) = Default::default();
            began = Instant::now();
        }
        meter.read(client, &job).await;
        if job.is_closed() {
            return;
        }
        let pause = (began.elapsed() / READINGS_PER_AGE).clamp(PAUSE_FIRST, PAUSE_MAX);
        let wait = if job.attempt().is_some() { Duration::MAX } else { pause };
        if let Ok(Err(_)) = timeout(wait, watch.wait_for(|now| stage(now) != stage(&job))).await {
            return;
        }
    }
}

impl Meter {
    async fn read(&mut self, client: &Client, job: &Job) {
        self.read_links(client, job).await;
        let is_steady =
            job.life() == Life::Running && job.attempt().is_none() && job.rollback().is_none();
        if !is_steady {
            self.calls = None;
        } else if let Some(calls) = read_calls(client, job).await {
            let now = Instant::now();
            if let Some((then, before)) = self.calls.replace((now, calls)) {
                let calls = calls.saturating_sub(before);
                let watched = (now - then) * ranks_read(job).len() as u32;
                self.measure.calls += calls;
                self.measure.watched += watched;
                if self.epoch == Epoch(0) {
                    self.start_up.leave_out(&mut self.measure, calls, watched);
                }
            }
        }
        if self.measure != self.logged {
            let logged = client.measure(job.id(), self.epoch, self.measure.clone());
            if let Ok(Ok(())) = timeout(INQUIRY_WAIT, logged).await {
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

fn ranks_read(job: &Job) -> BTreeSet<MemberId> {
    Speed::sample(job.map().seats()).map(|seat| seat.member).collect()
}

/// The calls that the ranks have made, if all of them answer.
async fn read_calls(client: &Client, job: &Job) -> Option<u64> {
    let members = ranks_read(job);
    let nodes = BTreeSet::from_iter(
        members.iter().filter_map(|&member| job.seat(member)).map(|seat| seat.node),
    );
    let ask = |node| timeout(INQUIRY_WAIT, inquire(client.mesh(), job.id(), node, Question::Calls));
    let answers =
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().flatten().flatten();
    let answers = BTreeMap::from_iter(answers);
    members.iter().map(|member| codec::decode::<u64>(answers.get(member)?).ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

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
