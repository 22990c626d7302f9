//! Makes [twins](super::twins) take turns: while one is open for writing, no other is open at all.
//!
//! Ranks may keep a lock file open for good. So twins may overlap while all are empty, and no descriptor can read them.
//! Nobody may read what is written to such a name.

use std::path::Path;
use std::time::{Duration, Instant};

use causeway_watch::{AccessMode, CallKind, Intent, Naming};

use super::Guard;
use crate::Testimony;
use crate::holders::{Hold, carries_data, has_bytes};
use crate::marks::Mark;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A rank waits for its turn until the open twin has not changed for this long, or for the second time in all.
const IDLE_WAIT_MAX: Duration = Duration::from_secs(15);
const WAIT_MAX: Duration = Duration::from_secs(600);

impl Guard {
    pub(super) fn is_overlapped(&self, name: &Path) -> bool {
        self.is_on_shared_disk(name) && self.journal.has_mark(Mark::Overlapped, name)
    }

    /// Whether twins that have overlapped hold anything. Even equal ones may each lack the other's lines.
    pub(super) fn has_diverged(&self, name: &Path, testimony: &Testimony) -> bool {
        (self.is_overlapped(name) || testimony.any(|it| it.is_overlapped))
            && !are_empty(name, testimony)
    }

    /// Hears again until no twin is open in a way that excludes the call. Nothing, if that does not come.
    pub(super) fn await_turn(
        &mut self,
        call: &Naming,
        name: &Path,
        mut testimony: Testimony,
        hear: impl Fn(&mut Self) -> Testimony,
    ) -> Option<Testimony> {
        let wanted = match (call.kind, call.access) {
            _ if !call.kind.opens() || call.intent == Intent::Make => return Some(testimony),
            (CallKind::Open, Some(AccessMode::ReadOnly)) => Hold::Shared,
            _ => Hold::Exclusive,
        };
        let (began, mut changed_at) = (Instant::now(), Instant::now());
        while wanted.excludes(testimony.hold()) {
            // A file that is being staged is empty at first too.
            let is_idle = changed_at.elapsed() > IDLE_WAIT_MAX;
            let is_marked = self.is_overlapped(name);
            if (is_idle || is_marked || testimony.any(|it| it.is_overlapped))
                && may_overlap(call, name, &testimony)
            {
                if is_marked {
                    break;
                }
                // The next hearing tells the others.
                self.journal.set_mark(Mark::Overlapped, name).ok()?;
            } else if began.elapsed() > WAIT_MAX || is_idle && !self.is_locked_elsewhere(name) {
                // Its holder may have closed it since it was heard.
                self.withdraw_claims(call.thread);
                return Some(hear(self)).filter(|it| !wanted.excludes(it.hold()));
            }
            self.withdraw_claims(call.thread);
            std::thread::sleep(RETRY_DELAY);
            let earlier = self.twins(name, &testimony);
            testimony = hear(self);
            if is_idle || self.twins(name, &testimony) != earlier {
                changed_at = Instant::now();
            }
        }
        Some(testimony)
    }
}

fn may_overlap(call: &Naming, name: &Path, testimony: &Testimony) -> bool {
    call.access == Some(AccessMode::WriteOnly)
        && !testimony.any(|it| it.carries_data)
        && !carries_data(name)
}

/// For the testimony about a twinned name.
pub(super) fn are_empty(name: &Path, testimony: &Testimony) -> bool {
    !has_bytes(name) && !testimony.any(|it| it.has_bytes)
}
