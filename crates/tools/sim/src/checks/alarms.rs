//! No event for `on_event` is lost or invented. One may come twice, with the same number and words.

use std::collections::{BTreeMap, BTreeSet};

use causeway_membership::{Alarm, AlarmKind, Job, WallTime};
use causeway_wire::JobId;

use super::Checks;

#[derive(Default)]
pub(super) struct Alarms {
    /// The jobs that had closed before the log was known to collect alarms. Absent until then.
    excused: Option<BTreeSet<JobId>>,
    told: BTreeMap<u64, (WallTime, Alarm)>,
    recalls: BTreeSet<(JobId, WallTime)>,
}

impl Alarms {
    fn of(&self, kind: AlarmKind, job: JobId) -> impl Iterator<Item = &(WallTime, Alarm)> {
        let is_of_job = move |alarm: &Alarm| alarm.job.as_ref().is_some_and(|it| it.0 == job);
        self.told.values().filter(move |(_, alarm)| alarm.kind == kind && is_of_job(alarm))
    }
}

impl Checks {
    pub fn see_alarms_wanted(&mut self) {
        let closed = self.latest.values().filter(|job| job.is_closed());
        self.alarms.excused.get_or_insert_with(|| closed.map(|job| job.id()).collect());
    }

    /// The first sight of a recall may be long after it, so only one that follows a told alarm is owed.
    pub fn see_recall(&mut self, job: JobId, time: WallTime) {
        if self.alarms.told.values().next().is_some_and(|(first, _)| *first < time) {
            self.alarms.recalls.insert((job, time));
        }
    }

    pub fn see_told(&mut self, number: u64, time: WallTime, alarm: Alarm) {
        if let Some(earlier) = self.alarms.told.insert(number, (time, alarm.clone())) {
            self.summary.repeated_alarms += 1;
            return self.require(earlier == (time, alarm), || format!("two alarms are {number}"));
        }
        self.summary.alarms += 1;
        let job = alarm.job.as_ref().and_then(|(id, _)| self.latest.get(id));
        let alike = |job: &Job| self.alarms.of(alarm.kind, job.id());
        let is_true = match (alarm.kind, job) {
            (AlarmKind::JobEnd, Some(job)) => {
                job.is_closed()
                    && alarm.exit_code == Some(job.exit_code())
                    && alike(job).count() == 1
            }
            (AlarmKind::Loss, Some(job)) => {
                let rollbacks = alike(job).filter(|(_, it)| it.text.contains("rolls back to"));
                rollbacks.count() <= job.timeline().0 as usize
            }
            (AlarmKind::Cut, None) => self.summary.faults > 0,
            (_, job) => job.is_some(),
        };
        self.require(is_true, || format!("alarm {number} is invented: {alarm:?}"));
    }

    /// What is wrong with the told alarms, if all jobs have closed and all cuts are healed.
    pub fn untold(&self) -> Option<String> {
        let Alarms { excused, told, recalls } = &self.alarms;
        let Some(excused) = excused else { return Some("no alarms are collected".into()) };
        let gap = told.keys().zip(1..).find(|&(&number, place)| number != place);
        let mut owed = self.latest.keys().filter(|job| !excused.contains(job));
        let end = owed.find(|&&job| self.alarms.of(AlarmKind::JobEnd, job).next().is_none());
        let recall = recalls.iter().find(|&&(job, time)| {
            self.alarms.of(AlarmKind::BudgetEnd, job).all(|(told, _)| *told != time)
        });
        let mut cut = BTreeSet::new();
        for (number, (_, alarm)) in told.iter().filter(|(_, it)| it.1.kind == AlarmKind::Cut) {
            let is_news =
                if alarm.is_over { cut.remove(&alarm.domain) } else { cut.insert(&alarm.domain) };
            if !is_news && gap.is_none() {
                return Some(format!("alarm {number} repeats the last one of its domain"));
            }
        }
        gap.map(|(_, number)| format!("alarm {number} is untold"))
            .or(end.map(|job| format!("the end of {job} is untold")))
            .or(recall.map(|(job, _)| format!("a recall of {job} is untold")))
            .or(cut.first().map(|domain| format!("the return of {domain:?} is untold")))
    }
}
