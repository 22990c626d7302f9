//! What each step of a snapshot or rollback takes on a node, and where the job's time goes.

use std::collections::BTreeMap;
use std::time::Duration;

use causeway_membership::{Job, RollbackStep, Route, SnapshotStep};
use causeway_wire::{SnapshotId, Timeline};

use super::STEP;

/// The slowest node's times.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    pub staging: Duration,
    pub pause: Duration,
    /// With the narrow code, and with the wide one.
    pub copying: [Duration; 2],
    pub writing: Duration,
    /// The part of its speed that the job loses while images are copied.
    pub slowdown: f64,
    /// And while they are written.
    pub slowdown_in_writing: f64,
    pub fetching: Duration,
    pub restoring: Duration,
    /// For each rank in a cloud.
    pub sending_home: Duration,
    /// The part of its speed that the job loses meanwhile, since the link is full.
    pub slowdown_in_sending: f64,
}

impl Costs {
    /// In proportion to the lab's times in `bench/results/recovery.md`, with ports and a link of 10 Gbit/s. The
    /// disks write 3.3 images at 125 MB/s.
    pub fn measured(gigabytes: f64) -> Self {
        let time = |seconds_a_gigabyte| Duration::from_secs_f64(gigabytes * seconds_a_gigabyte);
        Self {
            staging: time(0.05),
            pause: time(0.3),
            copying: [time(1.5), time(2.7)],
            writing: time(26.4),
            slowdown: 0.5,
            slowdown_in_writing: 0.04,
            fetching: time(1.6),
            restoring: time(1.6),
            sending_home: time(0.24),
            slowdown_in_sending: 0.0,
        }
    }

    /// The seconds that a snapshot costs more if it goes on to the disks.
    pub(super) fn of_disks(&self) -> f64 {
        let [narrow, wide] = self.copying.map(|it| it.as_secs_f64());
        (wide - narrow) * self.slowdown + self.writing.as_secs_f64() * self.slowdown_in_writing
    }

    /// Of the step that the job is in.
    pub(super) fn time(&self, job: &Job) -> Duration {
        match (job.rollback().map(|it| it.step), job.unsafe_snapshot().map(|it| it.step)) {
            (Some(RollbackStep::Restoring), _) => self.fetching + self.restoring,
            (_, Some(SnapshotStep::Staging)) => self.staging,
            (_, Some(SnapshotStep::Freezing)) => self.pause,
            (_, Some(SnapshotStep::Copying)) => {
                let is_wide = job.unsafe_snapshot().is_some_and(|it| it.route != Route::Memory);
                self.copying[usize::from(is_wide)]
            }
            _ => Duration::ZERO,
        }
    }
}

/// The four times are in seconds, and add up to the burst's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Work that stands.
    pub kept: f64,
    pub undone: f64,
    pub in_snapshots: f64,
    /// From each death until the ranks ran again.
    pub in_recoveries: f64,
    pub snapshots: u32,
    pub refreshes: u32,
    pub nodes_lost: u32,
    pub rollbacks: u32,
    /// Those that went past the newest snapshot.
    pub rollbacks_to_home: u32,
}

impl Tally {
    /// Of the speed with no losses and no snapshots.
    pub fn share(&self) -> f64 {
        self.kept / (self.kept + self.undone + self.in_snapshots + self.in_recoveries)
    }
}

#[derive(Default)]
pub(super) struct Work {
    pub tally: Tally,
    timeline: Timeline,
    newest: Option<SnapshotId>,
    at_home: Option<SnapshotId>,
    /// The work that stood at each snapshot.
    marks: BTreeMap<SnapshotId, f64>,
}

impl Work {
    pub fn begin_tally(&mut self) {
        let done = std::mem::take(&mut self.tally).kept;
        self.marks.values_mut().for_each(|mark| *mark -= done);
    }

    /// The ranks are coupled, so all wait for one that has died.
    pub fn step(&mut self, job: &Job, has_all_hosts: bool, costs: Costs) {
        let (tally, time) = (&mut self.tally, STEP.as_secs_f64());
        if std::mem::replace(&mut self.timeline, job.timeline()) != job.timeline() {
            let snapshot = job.recoveries().last().expect("a timeline has a rollback").snapshot;
            tally.undone += tally.kept - self.marks[&snapshot];
            tally.kept = self.marks[&snapshot];
            tally.rollbacks += 1;
            tally.rollbacks_to_home += u32::from(Some(snapshot) != self.newest);
        }
        let newest = job.newest_snapshot().map(|snapshot| snapshot.id);
        tally.snapshots += u32::from(std::mem::replace(&mut self.newest, newest) < newest);
        let at_home = job.home_copy().map(|snapshot| snapshot.id);
        tally.refreshes += u32::from(std::mem::replace(&mut self.at_home, at_home) < at_home);
        let speed = match job.unsafe_snapshot().map(|snapshot| (snapshot.id, snapshot.step)) {
            Some((id, SnapshotStep::Freezing | SnapshotStep::Marking)) => {
                self.marks.insert(id, tally.kept);
                0.0
            }
            Some((_, SnapshotStep::Copying)) => 1.0 - costs.slowdown,
            _ if job.writing_snapshot().is_some() => 1.0 - costs.slowdown_in_writing,
            _ => 1.0,
        };
        let speed = speed * (1.0 - f64::from(job.is_refreshing_home()) * costs.slowdown_in_sending);
        if job.rollback().is_some() || !has_all_hosts {
            return tally.in_recoveries += time;
        }
        tally.kept += time * speed;
        tally.in_snapshots += time * (1.0 - speed);
    }
}
