//! A burst's bounds: the operator who sets them, and the console's errands.

use std::time::Duration;

use causeway_controller::HomingTask;
use causeway_membership::messages::{ProtectionRequest, Request};
use causeway_membership::{
    Amendment, BoundsChange, BurstEvent, Job, Life, Money, OfferEvent, OfferView, Outcome, Tariff,
    WallTime, WayHome,
};
use causeway_wire::DomainId;
use rand::Rng;

use super::Controller;
use crate::cloud::{BOOT_TIME_MAX, CLOUD};
use crate::trial::{MACHINE_PRICE_PER_SECOND, Trial};
use crate::world::Context;

/// The planner is not simulated. This is what a move takes on the worst of the simulated links.
const STALL: Duration = Duration::from_secs(2);

/// With the way home, a burst of this length leaves some seconds in the cloud.
const LENGTH: Duration = Duration::from_secs(30);

impl Controller {
    /// What a `grow` logs before it starts anything.
    pub(super) fn log_prices(&mut self, context: &Context) {
        if context.scenario.has_bounds {
            let price = Money::new(MACHINE_PRICE_PER_SECOND * 3600.0);
            let listed = context.cloud.machines.iter().map(|&machine| (machine, price)).collect();
            let tariffs = [(CLOUD, Tariff { listed, ..Tariff::default() })].into();
            self.log(OfferEvent::Burst(BurstEvent::Price(tariffs)));
            self.log(OfferEvent::Burst(BurstEvent::Booted(BOOT_TIME_MAX / 2)));
        }
    }

    /// Those of a `grow` or a `set`. Under faults they may be too tight to be kept.
    pub(super) fn bounds(&self, context: &mut Context) -> BoundsChange {
        if !context.scenario.has_bounds {
            return BoundsChange::default();
        } else if let Some(Trial::Running { until, budget, .. }) =
            context.cloud.trials.get(&self.job)
        {
            let until = until.map(crate::trial::wall_time);
            return BoundsChange {
                until: Some(until),
                budget: Some(budget.map(Money::new)),
                ..Default::default()
            };
        }
        let (now, random) = (context.agenda.now, &mut context.agenda.random);
        let until = crate::trial::wall_time(now + LENGTH.mul_f64(random.random()));
        let (budget, patience) = (random.random_range(1.0..100.0), random.random_range(1..6));
        BoundsChange {
            until: random.random_bool(0.6).then_some(Some(until)),
            budget: random.random_bool(0.5).then_some(Some(Money::new(budget))),
            abandon_after: Some(random.random_bool(0.8).then_some(Duration::from_secs(patience))),
        }
    }

    /// Whether the job still has a burst to end, or its trial to make.
    pub(super) fn keep_bounds(
        &mut self,
        job: &Job,
        view: &OfferView,
        context: &mut Context,
        now: Duration,
    ) -> bool {
        if !context.scenario.has_bounds {
            return false;
        }
        let burst = &view.offer.burst;
        burst.recall.inspect(|&(time, _)| context.checks.see_recall(self.job, time));
        if let Some(errand) = self.homing.poll(job, view, now).filter(|_| self.errand.is_none()) {
            self.begin_errand(errand, job, view, context, now);
        }
        let bind = |change| OfferEvent::Burst(BurstEvent::Bind(change));
        if !context.is_calm {
            if context.agenda.chance(0.01) {
                self.log(bind(self.bounds(context)));
            }
            return burst.is_under_way();
        }
        let trial =
            context.cloud.trials.entry(self.job).or_insert(Trial::Awaited(context.agenda.now));
        if burst.is_under_way() {
            if !matches!(trial, Trial::Running { .. })
                && burst.bounds.until.is_none_or(|it| it > view.now)
            {
                let until = WallTime(view.now.0 + 1);
                self.log(bind(BoundsChange { until: Some(Some(until)), ..Default::default() }));
            }
            return !matches!(trial, Trial::Over) || burst.bounds.has_end();
        }
        if trial.is_due(context.agenda.now) && view.is_calm && job.life() == Life::Running {
            let by_time = context.agenda.chance(0.5);
            let (until, budget) =
                (context.agenda.now + LENGTH, 25.0 * f64::from(context.cloud.limit));
            let (until, budget) = (by_time.then_some(until), (!by_time).then_some(budget));
            let ends = context.agenda.now + LENGTH;
            context
                .cloud
                .trials
                .insert(self.job, Trial::Running { until, budget, spent: 0.0, ends });
            self.log_prices(context);
            let first = context.scenario.node_ids().into_iter().find(|node| node.domain() == CLOUD);
            self.grow_onto(
                job,
                first.expect("each domain has a node"),
                Default::default(),
                context,
            );
        }
        !matches!(context.cloud.trials[&self.job], Trial::Over)
    }

    fn begin_errand(
        &mut self,
        errand: HomingTask,
        job: &Job,
        view: &OfferView,
        context: &mut Context,
        now: Duration,
    ) {
        match &errand {
            HomingTask::Forecast(_) => {
                let way_home = WayHome { stall: STALL, wide_area_bytes: 0 };
                self.log(OfferEvent::Burst(BurstEvent::Forecast(way_home)));
                return self.homing.succeeded(&errand, view, now);
            }
            HomingTask::Await(_) => return,
            _ if !self.requests.is_empty() => return,
            HomingTask::Leave(clouds) => {
                let domains = self.seen.1.iter().filter(|domain| domain.id == DomainId::HOME);
                let Some(home) = domains.flat_map(|it| &it.nodes).next() else { return };
                let away = job.map().seats().iter().filter(|it| clouds.contains(&it.node.domain()));
                let moves = away.map(|seat| (seat.member, home.id)).collect();
                let release = job.hosts() | job.offered();
                let release = release.into_iter().filter(|node| clouds.contains(&node.domain()));
                self.resize(job, moves, release.collect(), Some(Amendment::Fix(clouds.clone())));
            }
            HomingTask::Abandon(clouds) => {
                let (nodes, spares) = context.scenario.nodes_and_spares();
                let nodes = nodes.into_iter().chain(spares);
                context.checks.see_abandon(nodes.filter(|node| clouds.contains(&node.domain())));
                let request = ProtectionRequest::Abandon(clouds.clone());
                self.requests.push_back(Request::Protect(self.job, request));
            }
        }
        context.trace(|| format!("the console of {} begins {errand:?}", self.job));
        self.errand = Some((errand, view.clone()));
    }

    /// The errand's request was the first in line, so the next outcome is its own.
    pub(super) fn end_errand(&mut self, outcome: &Outcome, context: &mut Context, now: Duration) {
        let (errand, view) = self.errand.take().expect("one is open");
        context.trace(|| format!("{errand:?} of {} ends with {outcome:?}", self.job));
        if !matches!(outcome, Outcome::Done { .. }) {
            return self.homing.failed(&errand, &view, now);
        }
        self.homing.succeeded(&errand, &view, now);
        match errand {
            HomingTask::Abandon(_) => context.checks.summary.abandoned += 1,
            _ => context.checks.summary.recalled += 1,
        }
    }
}
