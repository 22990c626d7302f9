//! Once the faults have ended, each job makes one more burst. The cloud's own clock and meter judge its bounds.

use std::time::Duration;

use causeway_membership::WallTime;
use causeway_wire::DomainId;

use crate::world::Context;

pub const MACHINE_PRICE_PER_SECOND: f64 = 1.0;

/// By then the claims of killed commands have lapsed, and the last notices have run out.
const AFTERMATH: Duration = Duration::from_secs(35);

pub enum Trial {
    /// Since the faults ended.
    Awaited(Duration),
    /// A budget is watched until `ends`, and from then on the burst is ended like any other.
    Running {
        until: Option<Duration>,
        budget: Option<f64>,
        spent: f64,
        ends: Duration,
    },
    Over,
}

/// What a registrar's clock shows at a true time, but for its skew.
pub fn wall_time(time: Duration) -> WallTime {
    WallTime((time + Duration::from_secs(3600)).as_millis() as u64)
}

impl Trial {
    pub fn is_due(&self, now: Duration) -> bool {
        matches!(*self, Self::Awaited(since) if now >= since + AFTERMATH)
    }
}

impl Context {
    /// `elapsed` is the time since the last call.
    pub fn judge_trials(&mut self, elapsed: Duration) {
        for job in Vec::from_iter(self.checks.jobs().cloned()) {
            let (id, machines) = (job.id(), self.cloud.rented_for(job.id()));
            let Some(trial) = self.cloud.trials.get_mut(&id) else { continue };
            let Trial::Running { until, budget, spent, ends } = trial else { continue };
            *spent += machines as f64 * MACHINE_PRICE_PER_SECOND * elapsed.as_secs_f64();
            let is_away = job.map().seats().iter().any(|it| it.node.domain() != DomainId::HOME);
            if budget.is_some_and(|budget| *spent > budget) {
                self.checks.fail(format!("{id} has spent {spent:.1}, which is over its budget"));
            } else if self.agenda.now >= *ends {
                if until.is_some() && (machines > 0 || is_away) {
                    self.checks.fail(format!(
                        "{id} is away, with {machines} machines, after its burst's end"
                    ));
                }
                self.checks.summary.bounds_kept += u64::from(*spent > 0.0 && machines == 0);
                *trial = Trial::Over;
            }
        }
    }
}
