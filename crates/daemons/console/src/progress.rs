//! How much time a job loses to snapshots, refreshes of home's copy, resizes, rollbacks and cuts, by its own progress.
//!
//! Readings of the ranks' calls divide the job's time into spans. The calm spans give its speed, and any other
//! has lost what it took beyond that. See `journal/cost-by-progress.md`.

use std::collections::VecDeque;
use std::time::Duration;

use causeway_membership::{Estimate, Loss};
use causeway_wire::{Epoch, SnapshotId};

/// The speed is that of so many calm spans, and fewer than the least say nothing of its noise.
const CALM_SPANS_MAX: usize = 24;
const CALM_SPANS_MIN: usize = 3;
/// A span's loss is final once so many calm spans have followed it, or so many others.
const SPANS_TO_SETTLE: usize = 8;
const SNAPSHOTS_REMEMBERED: usize = 16;
/// Other events divide a refresh into several spans, so this is about the last two.
const REFRESH_SPANS_REMEMBERED: usize = 4;
/// A shorter one says nothing of what refreshes cost, since a busy machine may hold a job up for as long.
const REFRESH_SECONDS_MIN: f64 = 3.0;
/// The last spans before a rollback were waiting for the dead node if they had less than this of the speed.
const STALLED_SPEED: f64 = 0.75;

#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub at: Duration,
    /// A rollback takes these back with the ranks.
    pub calls: u64,
    /// Grows by one with each snapshot, and also with each resize and rollback.
    pub events: u32,
    /// The newest snapshot that is on disks.
    pub safe: Option<SnapshotId>,
    /// Whether none of those was in progress.
    pub is_calm: bool,
    /// Whether home's copy was being refreshed, which goes on beside those.
    pub is_refreshing: bool,
    /// Readings with equal values are of the same ranks, and of placements that are about as fast.
    pub ranks: u64,
    pub placement: u64,
    /// Those with equal values have as many ranks in each domain, so that their snapshots cost about the same.
    pub spread: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Span {
    seconds: f64,
    calls: f64,
}

/// Seconds, and their variance.
#[derive(Clone, Copy, Debug, Default)]
struct Lost(f64, f64);

impl std::iter::Sum for Lost {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self(sum.0 + it.0, sum.1 + it.1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    /// One snapshot by itself, which stayed in memory or became safe.
    MemorySnapshot,
    SafeSnapshot,
    /// Nothing but a refresh of home's copy.
    Refresh,
    Other,
}

/// A span that was not calm.
#[derive(Clone, Copy, Debug)]
struct Disturbance {
    span: Span,
    /// The one in which it ended.
    epoch: Epoch,
    cause: Cause,
    calm_spans_since: usize,
}

impl Disturbance {
    fn prices_refresh(&self) -> bool {
        self.cause == Cause::Refresh && self.span.seconds >= REFRESH_SECONDS_MIN
    }
}

#[derive(Clone, Copy)]
struct Speed {
    calls_per_second: f64,
    /// Of the time that a span's calls stand for. It comes from where in a step the readings fall.
    variance: f64,
    /// The same for the speed, over its square.
    relative_variance: f64,
}

impl Speed {
    fn of(spans: &VecDeque<Span>) -> Option<Self> {
        let (count, seconds) = (spans.len() as f64, spans.iter().map(|it| it.seconds).sum::<f64>());
        let calls_per_second = spans.iter().map(|it| it.calls).sum::<f64>() / seconds;
        let squares = spans.iter().map(|it| (it.seconds - it.calls / calls_per_second).powi(2));
        let variance = squares.sum::<f64>() / (count - 1.0);
        let relative_variance = variance * count / seconds.powi(2);
        (spans.len() >= CALM_SPANS_MIN && calls_per_second > 0.0).then_some(Self {
            calls_per_second,
            variance,
            relative_variance,
        })
    }

    fn lost(self, Span { seconds, calls }: Span) -> Lost {
        let worked = calls / self.calls_per_second;
        Lost(seconds - worked, self.variance + self.relative_variance * worked.powi(2))
    }
}

#[derive(Default)]
pub struct Progress {
    epoch: Epoch,
    /// The last reading, and its epoch.
    last: Option<(Reading, Epoch)>,
    /// Whether something that no reading shows has happened since.
    is_disturbed: bool,
    /// These two are of the present placement, oldest first.
    calm: VecDeque<Span>,
    unsettled: VecDeque<Disturbance>,
    /// The settled spans of single snapshots, in the present spread.
    snapshots: VecDeque<(Cause, Lost)>,
    /// What the last spans of refreshes lost, and their seconds. They are too rare to be forgotten with a placement.
    refreshes: VecDeque<(Lost, f64)>,
    /// Whether the last span is the last unsettled one, and its refresh goes on.
    is_in_refresh: bool,
    /// How many of the calm spans have come since the last other.
    calm_in_a_row: usize,
    calm_seconds: f64,
    /// What the present epoch's settled spans have lost, unless some went unmeasured.
    settled: Option<Lost>,
    /// As in [`Loss`].
    since: Option<Epoch>,
}

impl Progress {
    /// A console that takes another's place has missed a part of its epoch.
    pub fn new(epoch: Epoch, has_missed_events: bool) -> Self {
        let (settled, since) = ((!has_missed_events).then(Lost::default), Some(epoch));
        Self { epoch, settled, since: since.filter(|_| epoch == Epoch(0)), ..Self::default() }
    }

    pub fn note_disturbance(&mut self) {
        self.is_disturbed = true;
    }

    /// Ranks wait for a dead node before the log knows of it. That time belongs to the rollback.
    pub fn note_rollback(&mut self) {
        if std::mem::take(&mut self.is_in_refresh)
            && let Some(last) = self.unsettled.back_mut()
        {
            last.cause = Cause::Other;
        }
        while self.calm_in_a_row > 0
            && let Some((last, _)) = &mut self.last
            && let Some(span) = self.calm.pop_back()
        {
            // Stalled spans lower the mean, so the comparison is without this one.
            let speed = Speed::of(&self.calm).map_or(0.0, |it| it.calls_per_second);
            if span.calls >= STALLED_SPEED * speed * span.seconds {
                return self.calm.push_back(span);
            }
            last.at = last.at.saturating_sub(Duration::from_secs_f64(span.seconds));
            last.calls -= span.calls as u64;
            self.calm_in_a_row -= 1;
        }
    }

    pub fn begin_epoch(&mut self, epoch: Epoch) {
        (self.epoch, self.settled, self.since) = (epoch, Some(Lost::default()), None);
    }

    pub fn has_read_epoch(&self) -> bool {
        self.last.is_some_and(|(_, epoch)| epoch == self.epoch)
    }

    /// Takes a reading of the present epoch. Says whether it ends a span that was not calm.
    pub fn note(&mut self, now: Reading) -> bool {
        // Only an epoch's first reading divides a disturbance, since the speed may differ on its two sides.
        if !now.is_calm && self.has_read_epoch() {
            return false;
        }
        let is_disturbed = std::mem::take(&mut self.is_disturbed);
        let Some((last, epoch)) = self.last.replace((now, self.epoch)) else { return false };
        let seconds = now.at.saturating_sub(last.at).as_secs_f64();
        let span = Span { seconds, calls: now.calls as f64 - last.calls as f64 };
        let is_plain = last.is_calm && !is_disturbed && epoch == self.epoch;
        let cause = match (is_plain, now.events.wrapping_sub(last.events), last.is_refreshing) {
            (true, 0, false) => {
                self.note_calm(span);
                return false;
            }
            (true, 0, true) => Cause::Refresh,
            (true, 1, false) if now.safe == last.safe => Cause::MemorySnapshot,
            (true, 1, false) => Cause::SafeSnapshot,
            _ => Cause::Other,
        };
        self.calm_in_a_row = 0;
        let goes_on = cause == Cause::Refresh && now.is_refreshing;
        // As one span, a refresh is off by a step only at its two ends.
        if std::mem::replace(&mut self.is_in_refresh, goes_on)
            && cause == Cause::Refresh
            && let Some(Disturbance { span: whole, .. }) = self.unsettled.back_mut()
        {
            *whole =
                Span { seconds: whole.seconds + span.seconds, calls: whole.calls + span.calls };
            return !goes_on;
        }
        let is_measured = Speed::of(&self.calm).is_some() && now.ranks == last.ranks;
        if epoch == self.epoch || is_measured {
            let ended = Disturbance { span, epoch: self.epoch, cause, calm_spans_since: 0 };
            self.unsettled.push_back(ended);
            self.since = if epoch == self.epoch { self.since } else { Some(epoch) };
        }
        if (now.ranks, now.placement) != (last.ranks, last.placement) {
            self.settle(self.unsettled.len());
            self.calm.clear();
        }
        if (now.ranks, now.spread) != (last.ranks, last.spread) {
            self.snapshots.clear();
        }
        self.settle(self.unsettled.len().saturating_sub(SPANS_TO_SETTLE));
        !goes_on
    }

    fn note_calm(&mut self, span: Span) {
        self.calm.push_back(span);
        self.calm.drain(..self.calm.len().saturating_sub(CALM_SPANS_MAX));
        self.calm_seconds += span.seconds;
        // A job begins with calls that are no steps, so only the later half of its first epoch counts.
        while self.epoch == Epoch(0)
            && self.calm.len() > 2 * CALM_SPANS_MIN
            && self.calm.iter().skip(1).map(|it| it.seconds).sum::<f64>() > self.calm_seconds / 2.0
        {
            self.calm.pop_front();
        }
        self.calm_in_a_row += 1;
        self.unsettled.iter_mut().for_each(|it| it.calm_spans_since += 1);
        self.settle(self.unsettled.partition_point(|it| it.calm_spans_since >= SPANS_TO_SETTLE));
    }

    /// Fixes the losses of the oldest so many, at the present speed.
    fn settle(&mut self, count: usize) {
        let speed = Speed::of(&self.calm);
        for disturbance in self.unsettled.drain(..count) {
            let lost = speed.map(|speed| speed.lost(disturbance.span));
            if disturbance.epoch == self.epoch {
                self.settled = [self.settled, lost].into_iter().sum();
            }
            match disturbance.cause {
                cause @ (Cause::MemorySnapshot | Cause::SafeSnapshot) => {
                    self.snapshots.extend(lost.map(|lost| (cause, lost)));
                }
                _ if disturbance.prices_refresh() => {
                    self.refreshes.extend(lost.zip(Some(disturbance.span.seconds)));
                }
                _ => {}
            }
        }
        self.refreshes.drain(..self.refreshes.len().saturating_sub(REFRESH_SPANS_REMEMBERED));
        self.snapshots.drain(..self.snapshots.len().saturating_sub(SNAPSHOTS_REMEMBERED));
    }

    /// What the present epoch has lost so far.
    pub fn loss(&self) -> Option<Loss> {
        let speed = Speed::of(&self.calm);
        let own = self.unsettled.iter().filter(|it| it.epoch == self.epoch);
        let own = own.map(|it| speed.map(|speed| speed.lost(it.span)));
        let Lost(seconds, variance) = own.chain([self.settled]).sum::<Option<Lost>>()?;
        self.has_read_epoch()
            .then(|| Loss { time: Estimate::new(seconds, variance.sqrt()), since: self.since })
    }

    /// What one more snapshot would cost. That one stays in memory, unless all go on to the disks.
    pub fn snapshot_cost(&self) -> Option<Estimate> {
        let mean = self.mean_loss(Cause::MemorySnapshot).or(self.mean_loss(Cause::SafeSnapshot));
        mean.map(|Lost(seconds, variance)| Estimate::new(seconds, variance.sqrt()))
    }

    /// How much more a snapshot costs if it goes on to the disks.
    pub fn disk_cost(&self) -> Option<Estimate> {
        let (safe, memory) =
            (self.mean_loss(Cause::SafeSnapshot)?, self.mean_loss(Cause::MemorySnapshot)?);
        Some(Estimate::new(safe.0 - memory.0, (safe.1 + memory.1).sqrt()))
    }

    /// That of the last few snapshots of one kind.
    fn mean_loss(&self, kind: Cause) -> Option<Lost> {
        let speed = Speed::of(&self.calm);
        let latest = self.unsettled.iter().filter_map(|it| Some((it.cause, speed?.lost(it.span))));
        let all = self.snapshots.iter().copied().chain(latest);
        let losses = all.filter(|&(cause, _)| cause == kind).map(|(_, lost)| lost);
        let (count, Lost(seconds, variance)) = (losses.clone().count() as f64, losses.sum());
        (count > 0.0).then(|| Lost(seconds / count, variance / count.powi(2)))
    }

    /// The loss in each second for which the last refreshes had the job to themselves.
    pub fn refresh_cost(&self) -> Option<Estimate> {
        let speed = Speed::of(&self.calm);
        let latest = self.unsettled.iter().filter(|it| it.prices_refresh());
        let latest = latest.filter_map(|it| Some((speed?.lost(it.span), it.span.seconds)));
        let all = self.refreshes.iter().copied().chain(latest).rev().take(REFRESH_SPANS_REMEMBERED);
        let (losses, spans): (Vec<_>, Vec<_>) = all.unzip();
        let (Lost(lost, variance), seconds) = (losses.into_iter().sum(), spans.iter().sum::<f64>());
        (seconds > 0.0).then(|| Estimate::new(lost / seconds, variance.sqrt() / seconds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes 100 calls at the end of each step.
    struct Model {
        progress: Progress,
        step: f64,
        steps: f64,
        reading: Reading,
    }

    impl Model {
        fn new(step: f64) -> Self {
            let reading = Reading { is_calm: true, ..Reading::default() };
            let mut model =
                Self { progress: Progress::new(Epoch(0), false), step, steps: 0.0, reading };
            model.pass(0.0, 0.0);
            model.run(8);
            model
        }

        fn pass(&mut self, seconds: f64, lost: f64) {
            self.steps += (seconds - lost) / self.step;
            self.reading.at += Duration::from_secs_f64(seconds);
            self.reading.calls = 100 * self.steps as u64;
            self.progress.note(self.reading);
        }

        fn run(&mut self, readings: u32) {
            (0..readings).for_each(|at| self.pass(0.53 * 1.5_f64.powi(at as i32), 0.0));
        }

        fn take_snapshot(&mut self, seconds: f64, lost: f64) {
            self.reading.events += 1;
            self.pass(seconds, lost);
        }

        fn lost(&self) -> f64 {
            self.progress.loss().unwrap().time.seconds()
        }
    }

    #[test]
    fn snapshots_that_cost_less_than_a_step_are_measured_together() {
        for step in [0.013, 0.31, 2.17] {
            let mut model = Model::new(step);
            for _ in 0..100 {
                model.take_snapshot(5.0, 1.0);
                model.run(6);
            }
            assert!((model.lost() - 100.0).abs() < 10.0, "{step}: {}", model.lost());
            let cost = model.progress.snapshot_cost().unwrap();
            assert!(
                (cost.seconds() - 1.0).abs() < 2.0 * cost.standard_error() + 0.002,
                "{step}: {cost:?}"
            );
            assert!(cost.standard_error() < step / 4.0 + 0.001, "{step}: {cost:?}");
        }
    }

    #[test]
    fn a_refresh_is_lost_time_and_lowers_neither_the_calm_speed_nor_a_snapshots_cost() {
        let mut model = Model::new(0.31);
        model.take_snapshot(5.0, 1.0);
        model.reading.is_refreshing = true;
        model.pass(1.0, 0.0);
        (0..10).for_each(|_| model.pass(2.0, 1.0));
        model.take_snapshot(10.0, 6.0);
        (0..9).for_each(|_| model.pass(2.0, 1.0));
        model.reading.is_refreshing = false;
        model.pass(2.0, 1.0);
        for _ in 0..2 {
            assert!((model.lost() - 27.0).abs() < 0.5, "{}", model.lost());
            let costs = [model.progress.snapshot_cost(), model.progress.refresh_cost()];
            let [snapshot, refresh] = costs.map(|it| it.unwrap().seconds());
            assert!((snapshot - 1.0).abs() < 0.31 && (refresh - 0.5).abs() < 0.02, "{costs:?}");
            model.run(8);
        }
    }

    #[test]
    fn the_disks_have_a_cost_of_their_own_and_a_drain_leaves_both_known() {
        let mut model = Model::new(0.01);
        let costs = |model: &Model| {
            let costs = [model.progress.snapshot_cost(), model.progress.disk_cost()];
            costs.map(|cost| cost.map(|it| it.seconds().round()))
        };
        model.reading.safe = Some(SnapshotId(1));
        model.take_snapshot(16.0, 8.0);
        assert_eq!(costs(&model), [Some(8.0), None]);
        model.take_snapshot(7.0, 3.0);
        model.progress.begin_epoch(Epoch(1));
        model.reading.placement = 1;
        model.pass(3.0, 1.0);
        assert_eq!(costs(&model), [Some(3.0), Some(5.0)]);
    }

    #[test]
    fn a_rollback_has_the_wait_for_its_node_and_the_work_that_it_undid() {
        let mut model = Model::new(0.01);
        (0..3).for_each(|_| model.pass(1.5, 1.5));
        model.progress.note_rollback();
        assert_eq!(model.lost(), 0.0);
        model.progress.begin_epoch(Epoch(1));
        assert_eq!(model.progress.loss(), None);
        model.pass(2.0, 2.0 + 7.0);
        assert!((model.lost() - 13.5).abs() < 0.1, "{}", model.lost());
        assert_eq!(model.progress.loss().unwrap().since, Some(Epoch(0)));
    }

    #[test]
    fn each_side_of_a_resize_counts_at_its_own_speed() {
        let mut model = Model::new(0.04);
        model.progress.begin_epoch(Epoch(1));
        (model.reading.placement, model.reading.spread, model.reading.is_calm) = (1, 1, false);
        model.pass(10.0, 4.0);
        (model.step, model.reading.is_calm) = (0.01, true);
        model.take_snapshot(10.0, 2.0);
        assert_eq!(model.progress.loss(), None, "the new speed is unknown");
        model.run(5);
        assert!((model.lost() - 6.0).abs() < 0.1, "{}", model.lost());
        assert_eq!(model.progress.snapshot_cost(), None);
    }

    #[test]
    fn a_program_that_makes_no_calls_is_not_measured() {
        let mut model = Model::new(1e6);
        model.take_snapshot(5.0, 1.0);
        model.run(5);
        assert_eq!((model.progress.loss(), model.progress.snapshot_cost()), (None, None));
    }
}
