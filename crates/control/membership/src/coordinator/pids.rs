//! Tells each job's console the pids of the other jobs' ranks, so that its own ranks avoid them.
//!
//! The pids are not logged. Each console repeats its own, so a new leader soon has them all.

use causeway_wire::JobId;

use super::Coordinator;
use crate::MEMBERS_MAX;
use crate::messages::Reply;

impl Coordinator {
    pub(super) fn exchange_pids(&mut self, job: JobId, pids: &[u32]) -> Reply {
        if pids.len() > MEMBERS_MAX {
            return Reply::Error(format!("a job has at most {MEMBERS_MAX} pids"));
        }
        self.pids.insert(job, pids.to_vec());
        self.pids.retain(|job, _| self.registry.live().contains_key(job));
        let others = self.pids.iter().filter(|(other, _)| **other != job);
        Reply::Pids(others.flat_map(|(_, pids)| pids).copied().collect())
    }
}
