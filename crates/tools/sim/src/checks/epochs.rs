//! Promises 2 and 5 for resizes: one history, every vote, and outcomes that mean what they say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_membership::{
    Attempt, CopyId, Job, Outcome, Phase, Snapshot, SnapshotStep, Token, Verdict, VersionHash,
};
use causeway_wire::{AttemptId, Change, DomainId, Epoch, JobId, MemberId, RankMap, WorldId};

use super::{Checks, copied};
use crate::network::Network;

#[derive(Default)]
pub struct Epochs {
    marks: BTreeMap<(JobId, u64), VersionHash>,
    maps: BTreeMap<(JobId, Epoch), Arc<RankMap>>,
    adopted: BTreeMap<(JobId, MemberId), Epoch>,
    gathered: BTreeSet<(JobId, AttemptId, MemberId)>,
    pub(super) asked: BTreeMap<Token, Duration>,
    committed: BTreeMap<Token, (Epoch, Attempt)>,
    refused: BTreeSet<Token>,
    /// For each drain, the members that other drains could stop when it was last open, and those drains.
    still_moving: BTreeMap<Token, BTreeMap<MemberId, AttemptId>>,
}

impl Epochs {
    pub(super) fn inherit(&mut self, jobs: (JobId, JobId), first_own: Epoch) {
        let earlier = self.maps.iter().filter(|((_, epoch), _)| *epoch < first_own);
        self.maps.extend(copied(earlier.map(|(key, map)| (key, map.clone())), jobs));
    }
}

impl Checks {
    /// Any host's copy of a job.
    pub fn see_version(&mut self, job: &Job) {
        let is_same =
            *self.epochs.marks.entry((job.id(), job.version())).or_insert(job.mark()) == job.mark();
        self.require(is_same, || {
            format!("{} has two versions numbered {}", job.id(), job.version())
        });
    }

    /// A registrar's copy of a job. True if it is news.
    pub fn see_logged(&mut self, job: &Arc<Job>, network: &Network, now: Duration) -> bool {
        self.see_version(job);
        let before = self.latest(job.id()).cloned();
        if before.as_ref().is_some_and(|before| before.version() >= job.version()) {
            return false;
        }
        self.latest.insert(job.id(), job.clone());
        self.share(job.id(), job.map().clone());
        for attempt in job.open_attempts() {
            let (Phase::Adopting(epoch), Some(before)) = (attempt.phase, &before) else { continue };
            if before.epoch() >= epoch {
                continue;
            }
            let is_rollback = job.timeline() > before.timeline();
            self.summary.moves_by_snapshot += u64::from(before.transit().is_some());
            self.summary.moves_by_rollback += u64::from(is_rollback);
            match self.epochs.committed.get_mut(&attempt.token).filter(|_| is_rollback) {
                Some((made, _)) => *made = epoch,
                None => self.judge_commit(before, attempt, (epoch, is_rollback), network),
            }
        }
        if let Some(before) = &before {
            let [then, now_to] = [before, job].map(|it| it.transit().map(|id| it.moves_by(id)));
            let is_open = job.attempt().is_some_and(|it| !it.is_decided());
            self.summary.redirections +=
                u64::from(is_open && then.zip(now_to).is_some_and(|(a, b)| a != b));
            self.count_votes(before, job);
            self.judge_overlap(before, job);
            self.judge_protection(before, job, now);
        }
        self.judge_fate(before.as_deref(), job);
        true
    }

    /// No node is in two undecided moves, ranks hear of each, and no notice aborts a drain.
    fn judge_overlap(&mut self, before: &Job, job: &Job) {
        let mut movers = BTreeMap::new();
        for attempt in job.undecided_attempts() {
            let ends = attempt.moves().iter().flat_map(|&(member, to)| {
                job.seat(member).map(|it| it.node).into_iter().chain([to])
            });
            let shared =
                ends.filter(|&node| *movers.entry(node).or_insert(attempt.id) != attempt.id).last();
            self.require(shared.is_none(), || {
                format!("{shared:?} is in two moves of {}", job.id())
            });
        }
        // A rank's library reads a warning only if its number is new.
        if let [Some(old), Some(new)] = [before, job].map(|it| it.notice(MemberId(0)).moving) {
            let known = BTreeSet::from_iter(&old.targets);
            let is_heard =
                new.attempt > old.attempt || new.targets.iter().all(|it| known.contains(it));
            self.require(is_heard, || format!("{}'s ranks are not warned of a move", job.id()));
        }
        for drain in job.committed_since(before) {
            self.summary.overtakings += u64::from(job.decided() < drain.id);
        }
        let stopped = job.open_attempts().filter(|it| it.is_preparing());
        let stopped = stopped.flat_map(|it| it.moves().iter().map(|&(member, _)| (member, it.id)));
        let stopped = BTreeMap::from_iter(stopped);
        for drain in job.open_attempts().filter(|it| it.resize.is_drain) {
            self.epochs.still_moving.insert(drain.token, stopped.clone());
        }
        for drain in before.undecided_attempts().filter(|it| it.resize.is_drain) {
            let gave_way = matches!(job.fate_of(drain.token), Some(Some(Verdict::Refused(why))) if why.contains("asked to be drained,"));
            self.require(!gave_way || job.rollback().is_some(), || {
                format!("a notice aborts a drain of {}", job.id())
            });
        }
    }

    fn count_votes(&mut self, before: &Job, job: &Job) {
        let phases = |job: &Job| Vec::from_iter(job.open_attempts().map(|it| (it.id, it.phase)));
        let has_stepped = phases(before).iter().any(|phase| !phases(job).contains(phase));
        let taking = before
            .unsafe_snapshot()
            .or(before.writing_snapshot())
            .map(|then| (then, job.snapshot(then.id)));
        let has_advanced = taking
            .is_some_and(|(then, now)| then.step != SnapshotStep::Marking && now != Some(then));
        self.summary.votes += u64::from(has_stepped || has_advanced);
        let is_struck =
            |then: &Snapshot, now: &Snapshot| now.holder_entries() < then.holder_entries();
        self.summary.strikes += u64::from(
            taking.is_some_and(|(then, now)| now.is_some_and(|now| is_struck(then, now))),
        );
        self.summary.spoilt += u64::from(
            taking.is_some_and(|(then, now)| now.is_none_or(|now| now.route != then.route)),
        );
    }

    fn judge_commit(
        &mut self,
        before: &Job,
        attempt: &Attempt,
        (epoch, is_rollback): (Epoch, bool),
        network: &Network,
    ) {
        let (job, id) = (before.id(), attempt.id);
        match &attempt.resize.change {
            // The rollback makes the copies, and is judged by itself.
            Change::Move(_) if is_rollback => {}
            Change::Move(moves) => {
                moves
                    .iter()
                    .for_each(|&(member, _)| self.judge_move(job, CopyId { member, made_by: id }));
            }
            Change::Join(seats) => {
                let all_exist = seats.iter().all(|seat| self.was_started(job, seat.member));
                self.require(all_exist, || {
                    format!("{job}'s {id} admits a rank that never started")
                });
            }
            Change::Leave(_) | Change::Failure(_) | Change::Rollback { .. } => {}
        }
        if let Some(spawn) = &attempt.spawn {
            self.see_spawn(job, (spawn.parent, spawn.serial));
            return self.summary.spawns += 1;
        }
        let is_absent = |member: &MemberId| !self.epochs.gathered.contains(&(job, id, *member));
        let absent = before.map().world(WorldId(0)).map(|seat| seat.member).find(is_absent);
        let is_move = matches!(attempt.resize.change, Change::Move(_));
        self.require(is_move || absent.is_none(), || {
            format!("{job}'s {id} was committed without {absent:?}")
        });

        let seats = before.map().seats().iter().map(|seat| &seat.node);
        let voters =
            seats.chain(before.offered()).chain(&attempt.resize.offer).map(|node| node.domain());
        let asked = self.epochs.asked[&attempt.token];
        let was_cut = |pair| network.cuts.get(&pair).is_some_and(|&since| since <= asked);
        let home = DomainId::HOME;
        let silent =
            voters.into_iter().find(|&voter| was_cut((home, voter)) || was_cut((voter, home)));
        self.require(silent.is_none(), || {
            format!("{job}'s {id} was committed with {silent:?} cut off")
        });

        let is_first =
            self.epochs.committed.insert(attempt.token, (epoch, attempt.clone())).is_none();
        let was_refused = self.epochs.refused.contains(&attempt.token);
        self.require(is_first && !was_refused, || {
            format!("{job}'s {id} was committed after its outcome")
        });
    }

    pub fn see_request(&mut self, token: Token, now: Duration) {
        self.epochs.asked.insert(token, now);
    }

    pub fn see_gathered(&mut self, job: JobId, member: MemberId, attempt: AttemptId) {
        self.epochs.gathered.insert((job, attempt, member));
    }

    pub fn see_outcome(&mut self, job: JobId, token: Token, outcome: &Outcome) {
        let committed = self.epochs.committed.get(&token).cloned();
        let logged = committed.as_ref().map(|(epoch, _)| *epoch);
        let is_true = match outcome {
            Outcome::Done { epoch, .. } => logged == Some(*epoch),
            Outcome::Refused(_) => self.epochs.refused.insert(token) && logged.is_none(),
            Outcome::Pending { epoch, .. } => {
                epoch.is_none() || *epoch == logged || self.was_superseded(job, *epoch, logged)
            }
            Outcome::JobEnded(_) => self.latest(job).is_some_and(|job| job.is_doomed()),
        };
        self.require(is_true, || {
            format!("a resize of {job} says {outcome:?}, and the log {logged:?}")
        });
        match (outcome, committed, self.latest(job).cloned()) {
            (Outcome::Done { .. }, Some((epoch, attempt)), Some(job)) => {
                self.judge_done(&job, &attempt, epoch)
            }
            (Outcome::Refused(_), ..) => self.summary.refused += 1,
            _ => self.summary.pending += 1,
        }
    }

    /// Every rank has the epoch, and what the resize left behind is gone.
    fn judge_done(&mut self, job: &Job, attempt: &Attempt, epoch: Epoch) {
        self.summary.done += 1;
        let (id, map) = (job.id(), &self.epochs.maps[&(job.id(), epoch)]);
        let (mut moved, mut left) = (BTreeSet::new(), BTreeSet::new());
        match &attempt.resize.change {
            Change::Move(moves) => moved.extend(moves.iter().map(|&(member, _)| member)),
            Change::Leave(members) => left.extend(members.iter().copied()),
            Change::Join(_) | Change::Failure(_) | Change::Rollback { .. } => {}
        }
        let fault = self.alive(job).find(|(copy, _)| {
            let has_finished = job.map().seat(copy.member).is_none() || job.ending().is_some();
            let adopted = self.epochs.adopted.get(&(id, copy.member));
            let is_moving = self
                .epochs
                .still_moving
                .get(&attempt.token)
                .and_then(|it| it.get(&copy.member))
                .is_some_and(|&drain| self.has_been_frozen(id, copy.member, drain));
            let is_behind = !is_moving
                && map.seat(copy.member).is_some()
                && adopted.is_some_and(|&at| at < epoch);
            let is_old_copy = moved.contains(&copy.member) && copy.made_by < attempt.id;
            let is_gone = is_old_copy || left.contains(&copy.member);
            (is_gone || is_behind && !has_finished) && !self.is_dead(id, copy.member)
        });
        self.require(fault.is_none(), || {
            format!("{id}'s epoch {epoch} is done, but for {fault:?}")
        });
    }

    /// These three give the map that every rank shares, which keeps a large run small.
    pub fn see_first_map(&mut self, job: JobId, member: MemberId, map: RankMap) -> Arc<RankMap> {
        self.require(map.seat(member).is_some(), || {
            format!("{job}'s {member} is not in its first map")
        });
        let before =
            map.epoch().0.checked_sub(1).and_then(|at| self.epochs.maps.get(&(job, Epoch(at))));
        let is_late = before.is_some_and(|before| before.seat(member).is_some());
        self.require(!is_late, || format!("{job}'s {member} skips its first epochs"));
        self.epochs.adopted.insert((job, member), map.epoch());
        self.share(job, Arc::new(map))
    }

    pub fn see_rollback_map(&mut self, job: JobId, member: MemberId, map: RankMap) -> Arc<RankMap> {
        self.judge_adoption(job, member, map.epoch());
        self.epochs.adopted.insert((job, member), map.epoch());
        self.share(job, Arc::new(map))
    }

    pub fn see_change(
        &mut self,
        job: JobId,
        member: MemberId,
        map: &RankMap,
        change: &Change,
    ) -> Arc<RankMap> {
        let epoch = map.epoch().next();
        self.judge_adoption(job, member, epoch);
        self.epochs.adopted.insert((job, member), epoch);
        let known = self
            .epochs
            .maps
            .get(&(job, epoch))
            .filter(|next| next.digest() == map.digest().chain(change));
        known.cloned().unwrap_or_else(|| {
            self.share(job, Arc::new(map.apply(change).expect("the change fits")))
        })
    }

    pub(super) fn map_in(&self, job: JobId, epoch: Epoch) -> &RankMap {
        &self.epochs.maps[&(job, epoch)]
    }

    fn share(&mut self, job: JobId, map: Arc<RankMap>) -> Arc<RankMap> {
        let known =
            self.epochs.maps.entry((job, map.epoch())).or_insert_with(|| map.clone()).clone();
        self.require(known == map, || format!("{job} has two epochs numbered {}", map.epoch()));
        known
    }
}
