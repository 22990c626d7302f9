//! Lets an agent tell a rank that its earlier lives never started from one that is lost.
//!
//! The log names one life of an agent to start each founder and joiner. A later life may do so only on the word of
//! this record, which must therefore be current or absent, and never old. A disk can be set back, so the record is
//! kept in the machine's memory. See `journal/starting-a-rank-once.md`.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{AttemptId, JobId, MemberId};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::{CopyId, Incarnation};

const LIVES_MAX: usize = 8;
const JOBS_MAX: usize = 256;

/// What the lives of one agent have started. Whatever it has forgotten counts as started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts {
    /// The latest lives. Each has noted all its starts here.
    lives: Vec<Incarnation>,
    /// For the newest jobs: the last attempt that has started processes here, and their members.
    jobs: BTreeMap<JobId, (AttemptId, BTreeSet<MemberId>)>,
}

impl Starts {
    pub fn begin_life(&mut self, life: Incarnation) {
        self.lives.push(life);
        self.lives.drain(..self.lives.len().saturating_sub(LIVES_MAX));
        if planted(Bug::StartsOnDisk) {
            self.jobs.clear();
        }
    }

    /// Whether neither the life that the log has `named` nor a later one has started this copy.
    pub fn is_unstarted(&self, job: JobId, copy: CopyId, named: Incarnation) -> bool {
        let is_unnoted = match self.jobs.get(&job) {
            Some((attempt, members)) if *attempt == copy.made_by => !members.contains(&copy.member),
            Some((attempt, _)) => *attempt < copy.made_by,
            None => self.jobs.len() < JOBS_MAX || self.jobs.keys().next() < Some(&job),
        };
        is_unnoted && self.lives.contains(&named)
    }

    /// Call this, and store the record, before the process can exist.
    pub fn note(&mut self, job: JobId, copy: CopyId) {
        let (attempt, members) = self.jobs.entry(job).or_default();
        if *attempt < copy.made_by {
            (*attempt, *members) = (copy.made_by, BTreeSet::new());
        }
        members.extend((*attempt == copy.made_by).then_some(copy.member));
        if self.jobs.len() > JOBS_MAX {
            self.jobs.pop_first();
        }
    }

    /// Takes a note back, for a process that has not been started and now cannot be.
    pub fn withdraw(&mut self, job: JobId, copy: CopyId) {
        if let Some((_, members)) = self.jobs.get_mut(&job).filter(|(at, _)| *at == copy.made_by) {
            members.remove(&copy.member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFE: Incarnation = Incarnation(1);

    fn copy(member: u32, attempt: u32) -> CopyId {
        CopyId { member: MemberId(member), made_by: AttemptId(attempt) }
    }

    fn record() -> Starts {
        let mut starts = Starts::default();
        starts.begin_life(LIFE);
        starts
    }

    #[test]
    fn only_a_known_life_that_has_not_reached_a_copy_has_left_it_unstarted() {
        let (mut starts, job) = (record(), JobId(4));
        starts.note(job, copy(0, 0));
        starts.begin_life(Incarnation(2));
        assert!(!starts.is_unstarted(job, copy(0, 0), LIFE));
        assert!(starts.is_unstarted(job, copy(1, 0), LIFE));
        assert!(starts.is_unstarted(JobId(3), copy(0, 0), LIFE));
        assert!(!starts.is_unstarted(job, copy(1, 0), Incarnation(0)));

        starts.note(job, copy(5, 2));
        starts.withdraw(job, copy(5, 1));
        assert!(starts.is_unstarted(job, copy(6, 2), LIFE));
        for earlier in [copy(0, 0), copy(4, 1), copy(5, 2)] {
            assert!(!starts.is_unstarted(job, earlier, LIFE));
        }
    }

    #[test]
    fn a_job_that_is_forgotten_counts_as_started() {
        let (mut starts, last) = (record(), JOBS_MAX as u32 + 9);
        (1..=last).for_each(|job| starts.note(JobId(job), copy(0, 0)));
        starts.note(JobId(1), copy(1, 0));
        assert!((1..=last).all(|job| !starts.is_unstarted(JobId(job), copy(0, 0), LIFE)));
        assert!(starts.is_unstarted(JobId(last + 1), copy(0, 0), LIFE));
    }
}
