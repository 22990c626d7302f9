//! A detached job that an outage has kept is restarted once, with no user. See `journal/restarting-by-itself.md`.
//!
//! ```text
//! Open ─▶ Taken ─▶ a job that is resumed from it    or Refused, or Barred at any time before
//! ```

use causeway_wire::HostId;
use serde::{Deserialize, Serialize};

use crate::{Cause, Ending, Exit, Job, Misfit};

/// `SIGHUP`, `SIGINT`, `SIGQUIT` and `SIGTERM`.
const ENDING_SIGNALS: [i32; 4] = [1, 2, 3, 15];

/// How far the one try has come. It means something only once an outage has kept the job.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Restart {
    #[default]
    Open,
    /// By this command.
    Taken(HostId),
    /// `resume` has failed, for this reason.
    Refused(String),
    /// A user has cancelled the job, or has begun to resume it.
    Barred,
}

impl Job {
    /// Absent unless it is detached, and kept for no other cause than that its consoles or its nodes were gone.
    pub fn restart(&self) -> Option<&Restart> {
        let protection = &self.protection;
        let is_outage = match self.ending()? {
            Ending::ConsoleLost => true,
            Ending::Failed => protection.has_timed_out,
            Ending::Finished | Ending::Cancelled => false,
        };
        let newest = self.shelved().last().map(|it| it.id).or(self.kept().map(|it| it.snapshot))?;
        // Ranks may have saved their work at a signal, and only their user may have that undone.
        let has_vanished =
            |cause: &Cause| matches!(cause, Cause::NodeLost | Cause::Exited(Exit::Vanished));
        let was_stopped = self.fault.is_some()
            || protection.held >= Some(newest)
            || self.signals().any(|signal| ENDING_SIGNALS.contains(&signal))
            || self.deaths().any(|death| !death.forgiven && !has_vanished(&death.cause));
        // A batch system requeues its own jobs.
        let is_ours =
            self.is_detached() && self.batch.is_none() && self.format.restarts_by_itself();
        (is_outage && !was_stopped && is_ours).then_some(&protection.restart)
    }

    pub(crate) fn may_enter_restart(&self, next: &Restart) -> bool {
        use Restart::*;
        matches!(
            (self.restart(), next),
            (Some(Open), Taken(_) | Barred) | (Some(Taken(_)), Refused(_) | Barred)
        )
    }

    pub(crate) fn enter_restart(&mut self, next: &Restart) -> Result<(), Misfit> {
        self.may_enter_restart(next)
            .then(|| self.protection.restart = next.clone())
            .ok_or(Misfit::Step)
    }
}
