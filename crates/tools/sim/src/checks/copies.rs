//! A member starts once, and only the copy that the log chose ever runs.

use std::collections::{BTreeMap, BTreeSet};

use causeway_membership::{CopyId, ImageId, Incarnation, Job, SnapshotStep};
use causeway_wire::{AttemptId, DomainId, JobId, MemberId, NodeId};

use super::{Checks, copied};

#[derive(Default)]
pub struct Copies {
    /// Each process that has not exited, and where it is.
    alive: BTreeMap<(JobId, CopyId), NodeId>,
    started: BTreeSet<(JobId, MemberId)>,
    /// New copies for which the old one was frozen, and those that arrived whole.
    frozen: BTreeSet<(JobId, CopyId)>,
    held: BTreeSet<(JobId, CopyId)>,
    committed: BTreeSet<(JobId, CopyId)>,
    /// The last move that each member was frozen for, and the last that was committed.
    last_frozen: BTreeMap<(JobId, MemberId), AttemptId>,
    last_moved: BTreeMap<(JobId, MemberId), AttemptId>,
    last_rollback: BTreeMap<JobId, AttemptId>,
}

impl Copies {
    pub(super) fn inherit(&mut self, jobs: (JobId, JobId)) {
        let started = copied(self.started.iter().map(|key| (key, ())), jobs);
        self.started.extend(started.into_iter().map(|(key, ())| key));
    }
}

impl Checks {
    pub fn see_start(&mut self, replica: &Job, copy: CopyId, node: NodeId) {
        let job = replica.id();
        let is_first = self.is_abandoned(job, replica.timeline())
            || self.copies.started.insert((job, copy.member));
        self.require(is_first, || format!("{job}'s {} was started twice", copy.member));
        self.copies.alive.insert((job, copy), node);
    }

    /// `copy` is the one that the frozen process is to become.
    pub fn see_frozen(&mut self, job: JobId, copy: CopyId) {
        self.copies.frozen.insert((job, copy));
        self.copies.last_frozen.insert((job, copy.member), copy.made_by);
    }

    /// Whether a member has been stopped for this attempt, or for a later one.
    pub(super) fn has_been_frozen(&self, job: JobId, member: MemberId, attempt: AttemptId) -> bool {
        self.copies.last_frozen.get(&(job, member)) >= Some(&attempt)
    }

    pub fn see_held(&mut self, job: JobId, copy: CopyId, node: NodeId) {
        // A node that reboots in a rollback restores the same copy again.
        self.fates.killed.entry((job, copy)).and_modify(|was_alive| *was_alive = false);
        self.copies.held.insert((job, copy));
        self.copies.alive.insert((job, copy), node);
    }

    pub fn see_exit(&mut self, job: JobId, copy: CopyId) {
        self.copies.alive.remove(&(job, copy));
    }

    pub fn see_running(&mut self, job: JobId, copy: CopyId) {
        let frozen_for = self.copies.last_frozen.get(&(job, copy.member));
        let is_decided =
            frozen_for.is_none_or(|&it| self.latest(job).is_some_and(|job| job.has_decided(it)));
        let may_run = is_decided && self.is_chosen(job, copy);
        self.judge_running(job, copy.member);
        self.require(may_run, || format!("{job}'s {copy:?} runs, and the log did not choose it"));
    }

    /// Whether the last committed move of a member made this copy, or none did and it is the first.
    pub(super) fn is_chosen(&self, job: JobId, copy: CopyId) -> bool {
        match self.copies.last_moved.get(&(job, copy.member)) {
            Some(&attempt) => copy.made_by == attempt,
            // An abandoned timeline may have spawned another member with this number.
            None if self.copies.last_rollback.get(&job) > Some(&copy.made_by) => false,
            None => !self.copies.held.contains(&(job, copy)),
        }
    }

    pub(super) fn judge_move(&mut self, job: JobId, copy: CopyId) {
        let is_prepared =
            self.copies.frozen.contains(&(job, copy)) && self.copies.held.contains(&(job, copy));
        self.require(is_prepared, || {
            format!("{job}'s {copy:?} was committed before it was copied")
        });
        self.copies.committed.insert((job, copy));
        self.copies.last_moved.insert((job, copy.member), copy.made_by);
    }

    /// `job` has just begun a rollback, which makes a new copy of each member.
    pub(super) fn choose_restored_copies(&mut self, job: &Job) {
        let (id, made_by) = (job.id(), job.decided());
        let is_kept = |&(at, member): &(JobId, MemberId)| at != id || member < job.next_member();
        self.copies.last_rollback.insert(id, made_by);
        self.copies.started.retain(is_kept);
        self.copies.last_moved.retain(|key, _| is_kept(key));
        for seat in job.map().seats() {
            self.copies.last_moved.insert((id, seat.member), made_by);
            self.copies.committed.insert((id, CopyId { member: seat.member, made_by }));
        }
    }

    /// `job` is the node's own copy. The votes on a move speak for the lives that it names, so no other may make a copy.
    pub fn see_restoring(&mut self, job: &Job, copy: CopyId, node: NodeId, life: Incarnation) {
        let moving =
            job.attempt().filter(|attempt| attempt.id == copy.made_by && !attempt.is_decided());
        let is_named = moving.is_none_or(|attempt| attempt.agents.get(&node) == Some(&life));
        self.require(is_named, || {
            format!("{node:?} restores {copy:?} in a life that is not named")
        });
    }

    /// A cloud's rank needs the link for its files until it is captured, so no image may take that from it.
    pub fn see_fetch(&mut self, job: &Job, image: ImageId) {
        let is_in_cloud = job.map().seats().iter().any(|it| it.node.domain() != DomainId::HOME);
        let is_capturing =
            job.snapshot(image.snapshot).is_some_and(|it| it.step <= SnapshotStep::Freezing);
        self.require(!(is_in_cloud && is_capturing), || {
            format!("{image:?} is fetched while a cloud's ranks are being captured")
        });
    }

    pub(super) fn was_restored(&self, job: &Job, member: MemberId) -> bool {
        self.copies.held.contains(&(job.id(), CopyId { member, made_by: job.decided() }))
    }

    pub(super) fn was_started(&self, job: JobId, member: MemberId) -> bool {
        self.copies.started.contains(&(job, member))
    }

    /// The processes of `job` that have not exited, on nodes that were never out for long. Nobody
    /// waits for the copies that an aborted move made, and they never run.
    pub(super) fn alive(&self, job: &Job) -> impl Iterator<Item = (CopyId, NodeId)> {
        let own =
            self.copies.alive.iter().filter(|((at, _), node)| {
                *at == job.id() && !self.may_be_given_up(job.id(), **node)
            });
        let is_abandoned =
            |key| self.copies.held.contains(key) && !self.copies.committed.contains(key);
        own.filter(move |(key, _)| !is_abandoned(*key)).map(|(&(_, copy), &node)| (copy, node))
    }
}
