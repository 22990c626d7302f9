//! The events for `on_event`. They are part of the log's state, so a new leader tells what the last one did not.

use std::collections::{BTreeMap, VecDeque};

use causeway_wire::JobId;
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::{BurstEvent, Cause, Event, Exit, Job, OfferEvent, Protect, WallTime};

/// Past this many untold alarms the oldest is dropped, which leaves a gap in the numbers.
const UNTOLD_MAX: usize = 1024;
const TEXT_CHARACTERS_MAX: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlarmKind {
    Loss,
    FailedSnapshot,
    JobEnd,
    Cut,
    Stall,
    /// The job is called home, for its `--budget` or its `--until`.
    BudgetEnd,
    Overrun,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub kind: AlarmKind,
    /// Whether the alarm tells that a condition, such as a cut, has passed.
    pub is_over: bool,
    /// The job that the alarm concerns, with its name.
    pub job: Option<(JobId, String)>,
    pub domain: Option<String>,
    pub exit_code: Option<u8>,
    pub text: String,
}

/// From the leader to the log. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AlarmEvent {
    /// Alarms are collected from now on. A cluster with no `on_event` has none.
    Want,
    /// A condition that only the leader can see has begun, or is over.
    Note(Alarm),
    /// The program has had the alarms up to this number.
    Told(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarms {
    is_wanted: bool,
    /// The number of the newest. The first is 1.
    last: u64,
    untold: VecDeque<(u64, WallTime, Alarm)>,
    /// The conditions that have begun and are not over.
    standing: Vec<Alarm>,
}

/// What one registrar knows of the programs that it has run for untold alarms. Losing it only repeats some.
#[derive(Debug, Default)]
pub struct Deliveries {
    has_ended: BTreeMap<u64, bool>,
}

impl Deliveries {
    /// The alarms whose programs are to be started now, in this order.
    pub fn begin(&mut self, alarms: &Alarms) -> Vec<(u64, WallTime, Alarm)> {
        let known = std::mem::take(&mut self.has_ended);
        let state = |&(number, ..): &(u64, _, _)| (number, known.get(&number) == Some(&true));
        self.has_ended = alarms.untold().map(state).collect();
        alarms.untold().filter(|(number, ..)| !known.contains_key(number)).cloned().collect()
    }

    pub fn end(&mut self, number: u64) {
        self.has_ended.entry(number).and_modify(|has_ended| *has_ended = true);
    }

    /// It stops short of the first program that still runs, which may yet be lost with its registrar.
    pub fn told(&self) -> Option<AlarmEvent> {
        let ended = self.has_ended.iter().take_while(|it| *it.1 || planted(Bug::ToldTooSoon));
        ended.last().map(|(&number, _)| AlarmEvent::Told(number))
    }
}

impl Alarm {
    pub fn new(kind: AlarmKind, text: &str) -> Self {
        let text = text.chars().take(TEXT_CHARACTERS_MAX).collect();
        Self { kind, is_over: false, job: None, domain: None, exit_code: None, text }
    }

    pub fn of_job(kind: AlarmKind, job: &Job, text: &str) -> Self {
        Self { job: Some((job.id(), job.spec().name.clone())), ..Self::new(kind, text) }
    }

    /// Whether both are about one condition.
    pub fn matches(&self, other: &Self) -> bool {
        (self.kind, &self.job, &self.domain) == (other.kind, &other.job, &other.domain)
    }
}

impl Alarms {
    /// Oldest first, each with its number.
    pub fn untold(&self) -> impl Iterator<Item = &(u64, WallTime, Alarm)> {
        self.untold.iter()
    }

    pub fn standing(&self) -> &[Alarm] {
        &self.standing
    }

    /// Whether the event would change nothing.
    pub fn has_taken(&self, event: &AlarmEvent) -> bool {
        match event {
            AlarmEvent::Want => self.is_wanted,
            AlarmEvent::Note(alarm) => {
                self.standing.iter().any(|it| it.matches(alarm)) != alarm.is_over
            }
            AlarmEvent::Told(told) => self.untold.front().is_none_or(|(first, ..)| first > told),
        }
    }

    pub(crate) fn apply(&mut self, event: &AlarmEvent, time: WallTime) {
        match event {
            _ if self.has_taken(event) => {}
            AlarmEvent::Want => self.is_wanted = true,
            AlarmEvent::Note(alarm) => {
                self.standing.retain(|it| !it.matches(alarm));
                self.standing.extend((!alarm.is_over).then(|| alarm.clone()));
                self.raise(alarm.clone(), time);
            }
            AlarmEvent::Told(told) => self.untold.retain(|(number, ..)| number > told),
        }
    }

    /// Takes in the event that turned `before` into `after`.
    pub(crate) fn follow(&mut self, before: &Job, event: &Event, after: &Job, time: WallTime) {
        if !self.is_wanted {
            return;
        }
        if let Some(text) = loss(before, event, after) {
            self.raise(Alarm::of_job(AlarmKind::Loss, after, &text), time);
        }
        if let Event::Protect(
            Protect::Spoil(why) | Protect::Forgo(why) | Protect::NotSentHome(why),
        ) = event
        {
            self.raise(Alarm::of_job(AlarmKind::FailedSnapshot, after, why), time);
        }
        if after.is_closed() {
            let outcome = after.failure().unwrap_or_else(|| "it has finished".into());
            let kept = after.keeping_advice().map(|advice| format!("; it is {advice}"));
            let end =
                Alarm::of_job(AlarmKind::JobEnd, after, &(outcome + &kept.unwrap_or_default()));
            self.raise(Alarm { exit_code: Some(after.exit_code()), ..end }, time);
        }
    }

    /// Takes in a change to the job's offer that has this news for the operator.
    pub(crate) fn follow_offer(
        &mut self,
        job: &Job,
        event: &OfferEvent,
        text: &str,
        time: WallTime,
    ) {
        let kind = match event {
            _ if !self.is_wanted => return,
            OfferEvent::Burst(BurstEvent::Recall(_)) => AlarmKind::BudgetEnd,
            OfferEvent::Burst(BurstEvent::Overrun(_)) => AlarmKind::Overrun,
            _ => return,
        };
        self.raise(Alarm::of_job(kind, job, text), time);
    }

    fn raise(&mut self, alarm: Alarm, time: WallTime) {
        if self.untold.len() == UNTOLD_MAX {
            self.untold.pop_front();
        }
        self.last += 1;
        self.untold.push_back((self.last, time, alarm));
    }
}

/// What has taken ranks from the job, if the event says so. A program's own failure is no loss.
fn loss(before: &Job, event: &Event, after: &Job) -> Option<String> {
    match event {
        // A long move ends in a rollback too.
        Event::Protect(Protect::RollBack(plan))
            if before.transit().is_none() || !plan.lost.is_empty() =>
        {
            Some(format!("{}; the job rolls back to snapshot {}", plan.cause, plan.snapshot.0))
        }
        Event::Protect(Protect::Strand(Some(cause)) | Protect::GiveUp(cause)) => {
            Some(cause.clone())
        }
        _ => {
            let mut lost = after.deaths_since(before.death_count()).filter(|death| {
                death.forgiven
                    || matches!(death.cause, Cause::NodeLost | Cause::Exited(Exit::Vanished))
            });
            let first = after.describe(lost.next()?);
            Some(match lost.count() {
                0 => first,
                more => format!("{first}, and {more} more ranks"),
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(domain: &str, is_over: bool) -> AlarmEvent {
        AlarmEvent::Note(Alarm {
            domain: Some(domain.into()),
            is_over,
            ..Alarm::new(AlarmKind::Cut, "")
        })
    }

    fn untold(alarms: &Alarms) -> Vec<(u64, bool)> {
        alarms.untold().map(|(number, _, alarm)| (*number, alarm.is_over)).collect()
    }

    #[test]
    fn a_repeated_event_changes_nothing_and_a_condition_can_begin_again() {
        let mut alarms = Alarms::default();
        let told = AlarmEvent::Told(1);
        for event in [
            cut("east", true),
            cut("east", false),
            cut("west", false),
            told,
            cut("east", true),
            cut("east", false),
        ] {
            alarms.apply(&event, WallTime(1));
            let once = alarms.clone();
            alarms.apply(&event, WallTime(2));
            assert!(alarms == once && alarms.has_taken(&event));
        }
        assert_eq!(untold(&alarms), [(2, false), (3, true), (4, false)]);
        assert_eq!(alarms.standing().len(), 2);
    }

    #[test]
    fn untold_alarms_are_bounded_and_the_newest_stay() {
        let mut alarms = Alarms::default();
        (0..2 * UNTOLD_MAX).for_each(|turn| alarms.apply(&cut("east", turn % 2 == 1), WallTime(1)));
        let untold = untold(&alarms);
        assert_eq!((untold.len(), untold[0].0), (UNTOLD_MAX, UNTOLD_MAX as u64 + 1));
    }
}
