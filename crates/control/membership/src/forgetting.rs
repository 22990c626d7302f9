//! Keeps what a node gets of a job, and what each event copies, from growing with the job's age.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::ending::DEATHS_NAMED_MAX;
use crate::{Death, Job, Life};

/// After this many events with no resize that forgets them, an event of its own does.
const CLUTTER_MAX: usize = 32;

/// A job remembers this many of its latest deaths, beside those that it needs.
const DEATHS_KEPT: usize = 256;

impl Job {
    pub(crate) fn is_cluttered(&self) -> bool {
        self.chain.remembered() > CLUTTER_MAX
            && self.life == Life::Running
            && self.attempt().is_none()
    }

    /// Call this only when no process has or needs an earlier epoch.
    pub(crate) fn forget_history(&mut self) {
        self.tidy();
        // A rollback needs its snapshot's epoch, and the spawns since.
        let kept = self.snapshots().first().map_or(self.epoch(), |snapshot| snapshot.epoch);
        let forgets_epochs = kept > self.epochs.first().epoch();
        self.kept_bytes = self.kept_bytes.saturating_sub(self.epochs.forget_before(kept));
        // Every founder has been started.
        self.nodes.founders = Arc::default();
        // The registrars copy the names only together with the epochs that are forgotten.
        if forgets_epochs {
            self.nodes.forget_unused_names(&self.deaths().map(|death| death.node).collect());
        }
    }

    /// Call this only when every host has reported on the newest version.
    pub(crate) fn tidy(&mut self) {
        if !self.nodes.noticed.is_empty() {
            // A node that has ranks again has been undrained.
            self.nodes.noticed =
                Arc::new(&*self.nodes.noticed - &(&self.occupied_hosts() - &self.draining_nodes()));
        }
        let freed = self.chain.forget() + self.forget_spawns() + self.forget_deaths();
        self.kept_bytes = self.kept_bytes.saturating_sub(freed);
    }

    /// The first fatal ones decide the job's status, and a node repeats those that still have a seat.
    fn forget_deaths(&mut self) -> usize {
        let Some(recent) = self.deaths.count().checked_sub(DEATHS_KEPT) else { return 0 };
        let fatal = self.deaths().filter(|death| !death.forgiven).take(DEATHS_NAMED_MAX);
        let seated = self.deaths().filter(|death| self.seat(death.member).is_some());
        let needed: BTreeSet<_> = fatal.chain(seated).map(|death| death.member).collect();
        let is_wanted = |number, death: &Death| number >= recent || needed.contains(&death.member);
        Arc::make_mut(&mut self.deaths).retain(is_wanted)
    }
}
