//! The pids that the ranks of all jobs on this node see as their own.

use std::cell::RefCell;
use std::rc::Weak;

use causeway_wire::{JobId, MemberId};

/// One job's ranks here.
pub trait PidOwners {
    fn ranks_with(&self, pid: u32) -> Vec<(JobId, MemberId)>;
}

#[derive(Default)]
pub struct Pids(RefCell<Vec<Weak<dyn PidOwners>>>);

impl Pids {
    pub fn add(&self, job: Weak<dyn PidOwners>) {
        let mut jobs = self.0.borrow_mut();
        jobs.retain(|job| job.strong_count() > 0);
        jobs.push(job);
    }

    /// Jobs can have a pid in common if they started together and pids were scarce.
    pub fn admit(&self, mover: (JobId, MemberId), pid: Option<u32>) -> Result<(), String> {
        let jobs = self.0.borrow();
        let mut ranks =
            jobs.iter().filter_map(|job| Some(job.upgrade()?.ranks_with(pid?))).flatten();
        ranks.find(|&rank| rank != mover).map_or(Ok(()), |(job, _)| {
            Err(format!("a rank of job {job} there has the same pid; choose another node"))
        })
    }
}
