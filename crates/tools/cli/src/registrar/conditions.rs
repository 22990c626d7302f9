//! Finds the cuts and stalls that have begun or passed. No entry of the log shows those.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use causeway_console::{CUT_TIME_MIN, ask_recent};
use causeway_membership::{Alarm, AlarmKind, DomainView, Job, Life, Overview};
use causeway_membership_driver::Client;
use causeway_wire::DomainId;
use futures::future::join_all;

/// It lasts for one term, since a new leader has yet to hear from every domain.
#[derive(Default)]
pub struct Conditions {
    unreachable_since: BTreeMap<DomainId, Instant>,
}

impl Conditions {
    /// An alarm for each condition that holds, and for each that is `standing` and known to be over.
    pub async fn review(
        &mut self,
        client: &Client,
        standing: &[Alarm],
        stall: Duration,
    ) -> anyhow::Result<Vec<Alarm>> {
        let overview = client.overview().await?;
        let mut found =
            Vec::from_iter(overview.domains.iter().filter_map(|it| self.cut(it, &overview)));
        let running =
            overview.jobs.iter().map(|view| &view.job).filter(|job| job.life() == Life::Running);
        let stalls = join_all(running.clone().map(|job| stall_of(client, job, stall))).await;
        found.extend(stalls.into_iter().flatten());
        let is_left = |alarm: &&Alarm| match (&alarm.job, &alarm.domain) {
            (Some((id, _)), _) => running.clone().all(|job| job.id() != *id),
            (None, name) => overview.domains.iter().all(|it| Some(&it.name) != name.as_ref()),
        };
        let over = |alarm: &Alarm| Alarm {
            is_over: true,
            text: "it is no longer in use".into(),
            ..alarm.clone()
        };
        found.extend(standing.iter().filter(is_left).map(over));
        Ok(found)
    }

    /// A cloud's relays are off between bursts, so only a domain that jobs use can be cut off.
    fn cut(&mut self, domain: &DomainView, overview: &Overview) -> Option<Alarm> {
        let jobs = overview
            .jobs
            .iter()
            .map(|view| &view.job)
            .filter(|job| job.domains().contains(&domain.id));
        let users = Vec::from_iter(jobs.map(|job| job.spec().name.as_str()));
        let (name, is_over) = (&domain.name, domain.is_reachable() || users.is_empty());
        let text = if is_over {
            self.unreachable_since.remove(&domain.id);
            format!(
                "{name} {}",
                if domain.is_reachable() { "is back" } else { "is no longer in use" }
            )
        } else if self.unreachable_since.entry(domain.id).or_insert_with(Instant::now).elapsed()
            < CUT_TIME_MIN
        {
            return None;
        } else {
            format!("{name} is cut off, and is used by {}", users.join(", "))
        };
        Some(Alarm { is_over, domain: Some(name.clone()), ..Alarm::new(AlarmKind::Cut, &text) })
    }
}

/// Nothing, if the console does not say.
async fn stall_of(client: &Client, job: &Job, stall: Duration) -> Option<Alarm> {
    let still = ask_recent(client, job).await?.still_seconds?;
    let is_over = still < stall.as_secs_f64();
    let text = match is_over {
        true => "it makes MPI calls again".into(),
        false => format!("it has not been seen to make an MPI call for {still:.0} s"),
    };
    Some(Alarm { is_over, ..Alarm::of_job(AlarmKind::Stall, job, &text) })
}
