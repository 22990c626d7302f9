//! A job's present or last burst, as `status` and `report` show it. This type is the JSON form.

use causeway_membership::{Bound, Money, Offer};
use serde::Serialize;

use crate::inspect::report::{brief, timestamp};

#[derive(Serialize)]
pub struct BurstStatus {
    /// `running`, `going home` or `ended`.
    pub state: &'static str,
    pub began: String,
    pub ended: Option<String>,
    pub until: Option<String>,
    pub budget: Option<f64>,
    pub abandon_after_seconds: Option<f64>,
    /// Both are absent if the log has no price.
    pub cost: Option<f64>,
    pub cost_per_hour: Option<f64>,
    /// How long until the job starts for home, at the present prices.
    pub seconds_left: Option<f64>,
    /// The bound for which the job was called home, and the one that the burst has passed: `until` or `budget`.
    pub recalled_by: Option<&'static str>,
    pub overrun: Option<&'static str>,
}

fn name(bound: Bound) -> &'static str {
    bound.option().trim_start_matches('-')
}

impl BurstStatus {
    /// There is none if the log has counted nothing outside home.
    pub fn new(offer: &Offer) -> Option<Self> {
        let (burst, now) = (&offer.burst, offer.counted());
        let priced = |money: Money| (!burst.tariffs.is_empty()).then(|| money.amount());
        let left = burst.time_left(burst.cost_per_hour(), now).map(|(left, _)| left.as_secs_f64());
        let state = match (burst.ended, burst.recall) {
            (Some(_), _) => "ended",
            (None, Some(_)) => "going home",
            (None, None) => "running",
        };
        Some(Self {
            state,
            began: timestamp(burst.began?),
            ended: burst.ended.map(timestamp),
            until: burst.bounds.until.map(timestamp),
            budget: burst.bounds.budget.map(Money::amount),
            abandon_after_seconds: burst.bounds.abandon_after.map(|time| time.as_secs_f64()),
            cost: priced(burst.cost()),
            cost_per_hour: priced(burst.cost_per_hour()),
            seconds_left: left.filter(|_| state == "running"),
            recalled_by: burst.recall.map(|(_, bound)| name(bound)),
            overrun: burst.overrun(now).map(name),
        })
    }

    /// There is none for a burst with no price and no bound.
    pub fn line(&self) -> Option<String> {
        let time = |seconds: f64| {
            humantime::format_duration(std::time::Duration::from_secs(seconds as u64))
        };
        let per_hour = self.cost_per_hour.filter(|_| self.ended.is_none());
        let facts = [
            self.cost.map(|cost| format!("cost {}", Money::new(cost))),
            per_hour.map(|cost| format!("{} an hour", Money::new(cost))),
            self.budget.map(|budget| format!("--budget {}", Money::new(budget))),
            self.until.as_deref().map(|until| format!("--until {}", brief(until))),
            self.abandon_after_seconds.map(|it| format!("--abandon-after {}", time(it))),
            self.seconds_left.map(|left| format!("it starts for home in {}", time(left))),
            self.overrun.map(|bound| format!("OVERRUN of --{bound}")),
        ];
        let facts = Vec::from_iter(facts.into_iter().flatten());
        let state = match &self.ended {
            Some(ended) => format!("ended at {}", brief(ended)),
            None => format!("is {}", self.state),
        };
        (!facts.is_empty()).then(|| format!("the burst {state}: {}", facts.join("; ")))
    }
}
