//! Which of a job's snapshots go on from memory to the disks, and their steps there. `journal/snapshot-levels.md` has the
//! reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use causeway_wire::{SnapshotId, SnapshotPolicy};

use super::ballot::Ballot;
use super::decide::clip;
use super::snapshots::{is_held, spoilt};
use crate::pace::{BACKUP_CYCLE_PER_COST, CALM_PERIOD_MIN};
use crate::{Estimate, Finding, Job, Protect, Strike};

/// A safe snapshot has a wider code and is copied once more, which takes the ranks' cores. So the disks rest for this many
/// times as long as the last one took, unless the user has set the period.
const REST_PER_WORK: u32 = 7;
const REST_MAX: Duration = Duration::from_secs(120);
/// They rest for longer if the job's progress shows that they cost it much. A power cut or the loss of a third of a cloud
/// undoes this much more, at most.
const COSTLY_REST_MAX: Duration = Duration::from_secs(300);
/// A measured cost counts in full if it stands out from its noise, or if that is well under this.
const COST_DOUBT_SECONDS: f64 = 1.0;

/// Says when the disks may have the next snapshot.
#[derive(Debug, Default)]
pub(super) struct DiskClock {
    /// The newest that is on its way there, and when it began.
    bound: Option<(SnapshotId, Duration)>,
    rests_until: Duration,
    /// When the last became safe, if it did, and the rest that its cost calls for.
    last_safe: Option<Duration>,
    costly_rest: Duration,
}

impl DiskClock {
    pub fn observe(&mut self, job: &Job, now: Duration) {
        let bound = job.snapshots().iter().rfind(|it| it.is_bound_for_disks()).map(|it| it.id);
        if let Some((id, began)) = self.bound.take_if(|(id, _)| Some(*id) != bound) {
            let is_safe = job.snapshot(id).is_some_and(|it| it.is_safe());
            self.last_safe = is_safe.then_some(now);
            self.rests_until = now
                + match job.snapshot_policy() {
                    _ if job.protection.disk_trouble.is_some() => CALM_PERIOD_MIN,
                    SnapshotPolicy::Auto if is_safe => REST_MAX.min((now - began) * REST_PER_WORK),
                    _ => Duration::ZERO,
                };
        }
        self.bound = self.bound.or(bound.map(|id| (id, now)));
    }

    /// Takes what the disks add to a snapshot's cost.
    pub fn note_cost(&mut self, measured: Option<Estimate>) {
        let rest =
            measured.map_or(0.0, |it| it.weigh(0.0, COST_DOUBT_SECONDS)) * BACKUP_CYCLE_PER_COST;
        self.costly_rest = Duration::from_secs_f64(rest.min(COSTLY_REST_MAX.as_secs_f64()));
    }

    pub fn allows(&self, job: &Job, now: Duration) -> bool {
        let is_too_costly = job.snapshot_policy() == SnapshotPolicy::Auto
            && self.last_safe.is_some_and(|at| now < at + self.costly_rest);
        let has_rested = now >= self.rests_until && !is_too_costly;
        job.writing_snapshot().is_none() && (has_rested || is_urgent(job))
    }
}

/// Whether the job's nodes have changed since a safe snapshot was last tried. A rollback that leaves it an ample
/// margin is no reason for haste.
fn is_urgent(job: &Job) -> bool {
    let has_rolled_back = job.recoveries().last().is_some_and(|it| it.epoch == job.epoch());
    let can_wait = has_rolled_back && job.has_ample_margin();
    !job.has_tried_snapshot() && !can_wait
}

/// The step that the votes call for, of the snapshot that is being written. Any step voids all votes, so none comes while
/// the ranks stand still for those.
pub(super) fn next_of_writing(job: &Job, ballot: &Ballot) -> Option<Protect> {
    let snapshot = job.writing_snapshot().filter(|_| !job.stands_still())?;
    if let Some(reason) = spoilt(ballot, snapshot) {
        return Some(Protect::NotWritten(reason));
    }
    let unable = ballot.findings().filter_map(|(domain, finding)| match finding {
        Finding::Unwritable(node, reason) if node.domain() == domain => Some((*node, reason)),
        _ => None,
    });
    let unable = BTreeMap::from_iter(unable.filter(|&(node, _)| snapshot.holds_for_others(node)));
    let Some((&node, reason)) = unable.first_key_value() else {
        return is_held(ballot, snapshot).then_some(Protect::Written);
    };
    let cause = format!("{}: {}", job.node_name(node), clip(reason));
    let strike = Strike { unable: unable.into_keys().collect(), ..Strike::default() };
    Some(match strike.leaves_margin(snapshot) {
        true => Protect::StrikeUnwritten(strike),
        false => Protect::NotWritten(cause),
    })
}
