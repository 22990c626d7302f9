//! Works out which pids are this node's to give to a job's ranks.

use std::collections::BTreeMap;

use causeway_keeper::PidBlocks;
use causeway_membership::Job;
use causeway_wire::NodeId;

pub fn pid_blocks(job: &Job, node: NodeId) -> PidBlocks {
    let mut ranks = BTreeMap::<NodeId, u32>::new();
    for seat in job.map().seats().iter().chain(job.joiners()) {
        *ranks.entry(seat.node).or_default() += 1;
    }
    PidBlocks {
        position: ranks.range(..node).count() as u32,
        nodes: ranks.len() as u32,
        ranks: ranks.into_values().max().unwrap_or(1),
    }
}
