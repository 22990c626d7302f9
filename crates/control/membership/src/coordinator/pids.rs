//! Tells each job's console the pids of the other jobs' ranks, so that its own ranks avoid them.
//!
//! Ranks that are starting have no pids yet. So their job holds one of a few classes of pids until they have, and
//! further jobs wait. Nothing here is logged. Each console repeats its pids, so a new leader soon has them all.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use causeway_wire::JobId;
use serde::{Deserialize, Serialize};

use super::Coordinator;
use crate::MEMBERS_MAX;
use crate::messages::Reply;

/// A pid's class is its remainder by this.
pub const PID_CLASSES: u32 = 4;

/// A console repeats its claim every second. One that is silent for this long loses its class.
const CLAIM_AGE_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PidRequest {
    pub pids: Vec<u32>,
    /// The class that the job would like, while some of its ranks are starting.
    pub class: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PidGrant {
    pub taken: BTreeSet<u32>,
    /// Absent if none was claimed, or if other jobs hold them all.
    pub class: Option<u32>,
}

/// What each live job was last granted, and when.
#[derive(Debug, Default)]
pub(super) struct PidGrants(BTreeMap<JobId, (PidRequest, Duration)>);

impl PidGrants {
    fn grant(&mut self, job: JobId, claim: &PidRequest, now: Duration) -> PidGrant {
        let earlier = self.0.remove(&job).and_then(|(earlier, _)| earlier.class);
        let fresh = self.0.values().filter(|(_, at)| now < *at + CLAIM_AGE_MAX);
        let held: BTreeSet<_> = fresh.filter_map(|(other, _)| other.class).collect();
        let class = claim.class.and_then(|liked| {
            let mut classes =
                earlier.into_iter().chain([liked % PID_CLASSES]).chain(0..PID_CLASSES);
            classes.find(|class| !held.contains(class))
        });
        let taken = self.0.values().flat_map(|(other, _)| &other.pids).copied().collect();
        self.0.insert(job, (PidRequest { pids: claim.pids.clone(), class }, now));
        PidGrant { taken, class }
    }
}

impl Coordinator {
    pub(super) fn exchange_pids(&mut self, job: JobId, claim: &PidRequest) -> Reply {
        if claim.pids.len() > MEMBERS_MAX {
            return Reply::Error(format!("a job has at most {MEMBERS_MAX} pids"));
        }
        self.pids.0.retain(|job, _| self.cluster.registry.live().contains_key(job));
        Reply::Pids(self.pids.grant(job, claim, self.cluster.clock.now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fifth_job_gets_a_class_once_another_has_its_pids_or_falls_silent() {
        let (mut claims, starting) =
            (PidGrants::default(), PidRequest { pids: vec![], class: Some(1) });
        let mut grant = |job, claim: &PidRequest, now| claims.grant(JobId(job), claim, now);
        let classes = [0, 1, 2, 3, 4, 2].map(|job| grant(job, &starting, Duration::ZERO).class);
        assert_eq!(classes, [Some(1), Some(0), Some(2), Some(3), None, Some(2)]);

        grant(3, &PidRequest { pids: vec![403], class: None }, Duration::ZERO);
        let fifth = grant(4, &starting, Duration::ZERO);
        assert_eq!((fifth.class, fifth.taken), (Some(3), [403].into()));

        assert_eq!(grant(5, &starting, Duration::ZERO).class, None);
        assert_eq!(grant(5, &starting, CLAIM_AGE_MAX).class, Some(1));
    }
}
