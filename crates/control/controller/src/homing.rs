//! What a job's console does to keep its burst within bounds. The leader decides when the burst ends.

use std::collections::BTreeSet;
use std::time::Duration;

use causeway_membership::{Job, Life, OfferView, WallTime};
use causeway_wire::{DomainId, Epoch};

/// Ranks grow and links slow down, so the way home is forecast again this often.
const FORECAST_PERIOD: Duration = Duration::from_secs(60);

/// After an errand has failed, the pause doubles from the first to the longest.
const RETRY_FIRST: Duration = Duration::from_secs(1);
const RETRY_MAX: Duration = Duration::from_secs(16);

/// Each names clouds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HomingTask {
    /// Log what it would take to leave them.
    Forecast(BTreeSet<DomainId>),
    /// Move all ranks home, and release their nodes.
    Leave(BTreeSet<DomainId>),
    /// Tell the operator that the job cannot leave while these are cut off.
    Await(BTreeSet<DomainId>),
    Abandon(BTreeSet<DomainId>),
}

/// All that it remembers may be lost: a new console only repeats an errand.
#[derive(Debug, Default)]
pub struct Homing {
    forecast: Option<(Epoch, Duration)>,
    /// The recall for which the clouds were released. Holders of last copies are let go without another resize.
    left_for: Option<WallTime>,
    /// No errand is begun until then, and the pause that led there.
    retry: (Duration, Duration),
}

/// The clouds that have been cut off for the burst's `--abandon-after`.
pub fn forsaken(view: &OfferView) -> BTreeSet<DomainId> {
    let patience = view.offer.burst.bounds.abandon_after;
    let lost = view.cut_off.iter().filter(|(_, cut)| patience.is_some_and(|most| **cut >= most));
    lost.map(|(&domain, _)| domain).collect()
}

impl Homing {
    pub fn poll(&self, job: &Job, view: &OfferView, now: Duration) -> Option<HomingTask> {
        let burst = &view.offer.burst;
        if !burst.is_under_way() || job.is_closed() || job.is_doomed() || now < self.retry.0 {
            return None;
        }
        let mut clouds = job.domains();
        clouds.remove(&DomainId::HOME);
        let mut lost = forsaken(view);
        lost.retain(|domain| clouds.contains(domain) || view.offer.terms.contains_key(domain));
        if !lost.is_empty() {
            return Some(HomingTask::Abandon(lost));
        } else if clouds.is_empty() || job.life() != Life::Running || view.epoch != job.epoch() {
            return None;
        }
        let cut = &clouds & &view.cut_off.keys().copied().collect();
        let is_away = job.map().seats().iter().any(|seat| seat.node.domain() != DomainId::HOME);
        let is_fresh = |(epoch, time)| epoch == job.epoch() && now < time + FORECAST_PERIOD;
        match burst.recall {
            Some(_) if !cut.is_empty() => Some(HomingTask::Await(cut)),
            Some((since, _)) => {
                (is_away || self.left_for != Some(since)).then_some(HomingTask::Leave(clouds))
            }
            None if burst.bounds.has_end()
                && view.is_calm
                && !self.forecast.is_some_and(is_fresh) =>
            {
                Some(HomingTask::Forecast(clouds))
            }
            None => None,
        }
    }

    /// `view` is the one that led to the errand.
    pub fn succeeded(&mut self, errand: &HomingTask, view: &OfferView, now: Duration) {
        self.retry = Default::default();
        match errand {
            HomingTask::Forecast(_) => self.forecast = Some((view.epoch, now)),
            HomingTask::Leave(_) => self.left_for = view.offer.burst.recall.map(|(since, _)| since),
            HomingTask::Await(_) | HomingTask::Abandon(_) => {}
        }
    }

    /// A forecast that has failed waits for its next turn, and holds up no recall.
    pub fn failed(&mut self, errand: &HomingTask, view: &OfferView, now: Duration) {
        if let HomingTask::Forecast(_) = errand {
            return self.succeeded(errand, view, now);
        }
        let pause = (2 * self.retry.1).clamp(RETRY_FIRST, RETRY_MAX);
        self.retry = (now + pause, pause);
    }
}
