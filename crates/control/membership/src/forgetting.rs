//! Keeps what a node gets of a job, and what each event copies, from growing with the job's age.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{MemberId, NodeId, WorldId, codec};

use crate::ending::DEATHS_NAMED_MAX;
use crate::{Death, Job, Life};

/// After this many events with no resize that forgets them, an event of its own does.
const CLUTTER_MAX: usize = 32;

/// A job remembers this many of its latest deaths, beside those that it needs.
const DEATHS_KEPT: usize = 256;

pub(crate) type SpawnAnswer = Result<WorldId, String>;

impl Job {
    pub(crate) fn is_cluttered(&self) -> bool {
        self.chain.remembered() > CLUTTER_MAX
            && self.life == Life::Running
            && self.attempt.is_none()
    }

    /// Call this only when no process has or needs an earlier epoch.
    pub(crate) fn forget_history(&mut self) {
        self.tidy();
        // A rollback needs its snapshot's epoch, and the spawns since.
        let kept = self.snapshots().first().map_or(self.epoch(), |snapshot| snapshot.epoch);
        let count = kept.index() - self.first.epoch().index();
        if let Some(latest) = self.latest.take_if(|latest| latest.epoch() == kept) {
            self.first = latest;
        } else if let Some(first) = { self.maps().nth(count) } {
            self.first = Arc::new(first);
        }
        let changes = self.changes.drain(..count).map(|change| codec::encode(&change).len()).sum();
        self.kept_bytes = self.kept_bytes.saturating_sub(changes);
        // Every founder has been started.
        self.founders = Arc::default();
        let graves: BTreeSet<_> = self.deaths().map(|death| death.node).collect();
        let is_used = |node: &NodeId| {
            self.hosts.contains(node) || self.offered.contains(node) || graves.contains(node)
        };
        // The registrars copy the names only together with the epochs that are forgotten.
        if count > 0 && !self.names.keys().all(is_used) {
            Arc::make_mut(&mut self.names).retain(|node, _| is_used(node));
        }
    }

    /// Call this only when every host has reported on the newest version.
    pub(crate) fn tidy(&mut self) {
        if !self.noticed.is_empty() {
            // A node that has ranks again has been undrained.
            self.noticed =
                Arc::new(&*self.noticed - &(&self.occupied_hosts() - &self.draining_nodes()));
        }
        let freed = self.chain.forget() + self.forget_spawns() + self.forget_deaths();
        self.kept_bytes = self.kept_bytes.saturating_sub(freed);
    }

    /// A rank has one spawn open at a time, so it has had the answers to its earlier ones.
    pub(crate) fn answer_spawn(&mut self, parent: MemberId, serial: u32, answer: SpawnAnswer) {
        if self.spawned(parent, serial).is_none() {
            let earlier = self.spawns.extract_if((parent, 0)..(parent, serial), |_, _| true);
            let freed = earlier.map(|(_, answer)| codec::encode(&answer).len()).sum();
            self.kept_bytes =
                (self.kept_bytes + codec::encode(&answer).len()).saturating_sub(freed);
            self.spawns.insert((parent, serial), answer);
        }
    }

    /// Drops the programs, greetings and answers that belong to no member, now or in a snapshot.
    /// Returns their bytes.
    fn forget_spawns(&mut self) -> usize {
        if self.spawns.is_empty() && self.greetings.count() == 0 {
            return 0;
        }
        let map = self.map().clone();
        let mut unseated = self.seats_in_snapshots();
        unseated.extend(self.leavers().map(|leaver| leaver.seat));
        let seats = || map.seats().iter().chain(&unseated);
        let worlds: BTreeSet<_> = seats().map(|seat| seat.world.index()).collect();
        let programs: BTreeSet<_> = seats().map(|seat| seat.program.index()).collect();
        let first_program = self.spec.programs.len();
        let answers = self.spawns.extract_if(.., |&(parent, _), _| map.seat(parent).is_none());
        answers.map(|(_, answer)| codec::encode(&answer).len()).sum::<usize>()
            + Arc::make_mut(&mut self.greetings).retain(|at, _| worlds.contains(&(at + 1)))
            + Arc::make_mut(&mut self.spawned_programs)
                .retain(|at, _| programs.contains(&(first_program + at)))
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
