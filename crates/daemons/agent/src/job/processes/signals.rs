//! Passes the job's signals on to its ranks, each once.

use std::time::{Duration, Instant};

use causeway_keeper::ToKeeper;
use causeway_membership::Job;
use causeway_watch::ProcessStatus;

use super::{Process, Processes};

/// The least time between the signals that a rank is behind with. Its handler may only set a flag.
const GAP: Duration = Duration::from_millis(250);

/// A rank that leaves a signal pending for this long has blocked it, and would have merged the others anyway.
const PENDING_TIME_MAX: Duration = Duration::from_secs(3);

impl Processes {
    /// A stopped copy gets its signals when it runs again, and only the copy that lives ever does.
    /// Says whether some are left for later.
    pub fn pass_signals(&self, job: &Job) -> bool {
        let mut processes = self.table_mut();
        processes.values_mut().map(|process| process.pass_signals(job)).filter(|&it| it).count() > 0
    }
}

impl Process {
    /// The kernel merges like signals that are pending, so each waits until the one before is taken.
    fn pass_signals(&mut self, job: &Job) -> bool {
        let (tag, count) = (self.tag(), job.signals().len());
        let (mut passed, is_restored) = (tag.signals, tag.restored);
        let Some(pid) = self.pid.filter(|_| passed < count) else { return false };
        if tag.stopped_for.is_some() {
            self.last_of_backlog.iter_mut().for_each(|(_, since)| *since = Instant::now());
            return false;
        }
        let rank = tag.holder.map_or(pid, |holder| holder as u32);
        let mut batch = 1;
        if let Some((signal, since)) = self.last_of_backlog {
            let is_pending =
                ProcessStatus::read(rank).is_ok_and(|status| status.has_signal("ShdPnd", signal));
            match (since.elapsed(), is_pending) {
                (waited, true) if waited > PENDING_TIME_MAX => batch = count - passed,
                (waited, false) if waited > GAP => {}
                _ => return true,
            }
        }
        let message = if is_restored { ToKeeper::Signal } else { ToKeeper::SignalGroup };
        for signal in job.signals().skip(passed).take(batch) {
            self.send(message(signal));
            passed += 1;
            self.last_of_backlog = (passed < count).then(|| (signal, Instant::now()));
        }
        self.retag(|tag| tag.signals = passed);
        passed < count
    }
}
