//! What must hold of a job and of the registry after every entry of the log.
//!
//! Debug builds and this crate's model checks assert it after each event and record. The simulator asserts it in every
//! build. A release daemon does not, since the check walks all ranks, and all registrars would stop at the same entry.

use std::collections::BTreeSet;

use causeway_wire::Timeline;

use crate::planted::is_any_planted;
use crate::{HomeCopy, Job, Life, Phase, Registry, Snapshot};

/// Returns the condition's name as an error unless it holds.
macro_rules! require {
    ($name:literal, $holds:expr) => {
        if !$holds {
            return Err($name);
        }
    };
}

type Checked = Result<(), &'static str>;

/// Whether each event and record is followed by the check.
pub(crate) const ARE_ASSERTED: bool = cfg!(any(debug_assertions, test));

impl Registry {
    /// Panics if the registry breaks an invariant. Each job has [its own check](Job::assert_invariants).
    pub fn assert_invariants(&self) {
        if let Err(broken) = check_registry(self) {
            panic!("the registry at entry {} breaks an invariant: {broken}", self.position.index);
        }
    }
}

impl Job {
    /// Panics if the job breaks an invariant. A planted bug is left for the checker under test to find.
    pub fn assert_invariants(&self) {
        if is_any_planted() {
            return;
        }
        let checks = [check_members, check_attempts, check_snapshots, check_life];
        if let Err(broken) = checks.iter().try_for_each(|check| check(self)) {
            panic!("job {} at version {} breaks an invariant: {broken}", self.id, self.version());
        }
    }
}

fn check_registry(registry: &Registry) -> Checked {
    let Registry { live, ended, pasts, accounts, offers, origins, released, .. } = registry;
    let ids = BTreeSet::from_iter(live.values().chain(ended).map(|job| job.id));
    require!("no two jobs share a number", ids.len() == live.len() + ended.len());
    require!("no job's number is given out again", ids.last() <= Some(&registry.last_job));
    require!("no live job is closed", live.values().all(|job| !job.is_closed()));
    require!("every ended job is closed", ended.iter().all(|job| job.is_closed()));
    let mut described =
        pasts.keys().chain(accounts.keys()).chain(offers.keys()).chain(origins.keys());
    require!("nothing is kept of a forgotten job", described.all(|id| ids.contains(id)));
    require!("only live jobs have released nodes", released.keys().all(|id| live.contains_key(id)));
    Ok(())
}

fn check_members(job: &Job) -> Checked {
    let (map, epoch, next) = (job.map(), job.epoch(), job.next_member());
    let remembered = job.epochs.first().epoch().index() + job.epochs.changes().len();
    require!("the remembered changes lead to the current epoch", remembered == epoch.index());
    require!("no seated member's number is free", map.seats().iter().all(|it| it.member < next));
    require!("no future epoch is drained", job.members.drained() <= epoch);
    for leaver in job.leavers() {
        require!("a leaver has no seat", map.seat(leaver.seat.member).is_none());
        require!("a leaver left in an epoch that has begun", leaver.epoch <= epoch);
    }
    Ok(())
}

fn check_attempts(job: &Job) -> Checked {
    let open = job.open_attempts();
    let order = open.clone().map(|it| (it.is_decided(), it.id));
    require!("undecided attempts come first, oldest first", order.is_sorted_by(|a, b| a < b));
    let is_alone = open.clone().count() <= 1;
    require!("only drains overlap", is_alone || open.clone().all(|it| it.resize.can_overlap()));
    let mut taken = BTreeSet::new();
    for attempt in open {
        require!("an attempt has a number that was given out", attempt.id <= job.attempts.last_id);
        if let Phase::Adopting(epoch) = attempt.phase {
            require!("a committed attempt has made its epoch", epoch <= job.epoch());
        } else {
            let nodes = BTreeSet::from_iter(attempt.resize.drain_nodes());
            require!(
                "no node is in two undecided drains",
                nodes.into_iter().all(|it| taken.insert(it))
            );
        }
    }
    Ok(())
}

fn check_snapshots(job: &Job) -> Checked {
    let all = job.snapshots();
    let count = |is: fn(&Snapshot) -> bool| all.iter().filter(|it| is(it)).count();
    require!("snapshots are in order of age", all.is_sorted_by(|a, b| a.id < b.id));
    require!("only the newest is incomplete", all.iter().rev().skip(1).all(Snapshot::is_complete));
    require!("one snapshot at most is being written", count(Snapshot::is_being_written) <= 1);
    require!("one snapshot at most is going home", count(|it| it.home == HomeCopy::Sending) <= 1);
    for snapshot in all {
        let epochs = job.epochs.first().epoch()..=job.epoch();
        require!("a snapshot's epoch is remembered", epochs.contains(&snapshot.epoch));
        require!(
            "a snapshot's holders are hosts",
            snapshot.holders().all(|it| job.hosts().contains(&it))
        );
    }
    require!("only safe snapshots are shelved", job.shelved().iter().all(Snapshot::is_safe));
    let is_taking = job.unsafe_snapshot().is_some();
    require!("no snapshot is taken during a rollback", !is_taking || job.rollback().is_none());
    let last = job.recoveries().last().map_or(Timeline::default(), |it| it.timeline);
    require!("the last rollback began the current timeline", last == job.timeline());
    Ok(())
}

fn check_life(job: &Job) -> Checked {
    if job.life == Life::Running {
        let mut seated = job.map().seats().iter().map(|seat| &seat.node);
        require!(
            "a running job's ranks are on its hosts",
            seated.all(|it| job.hosts().contains(it))
        );
    } else {
        require!("an ending job has no undecided attempt", job.undecided().is_none());
    }
    if job.is_doomed() {
        require!(
            "a doomed job cannot roll back",
            job.snapshots().is_empty() && job.rollback().is_none()
        );
    }
    if job.is_closed() {
        require!("a closed job has no node", job.hosts().is_empty() && job.offered().is_empty());
        require!("a closed job has no attempt", job.attempt().is_none());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use causeway_wire::JobId;

    use super::*;

    #[test]
    #[should_panic(expected = "only live jobs have released nodes")]
    fn a_record_that_leaves_a_broken_registry_panics_with_the_invariants_name() {
        let mut registry = Registry::default();
        registry.released.insert(JobId(1), BTreeSet::new());
        registry.apply(&crate::Record::Found { lineage: 1 });
    }
}
