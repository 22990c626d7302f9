//! Gives a rank a pid that no other rank in the cluster has.
//!
//! A rank keeps its host name and pid when it moves, and like nodes hand out like pids. Two ranks on one
//! node would then both take `/tmp/work.PID` for their own, and two from one node `HOST.PID`. So a keeper
//! runs its node's counter on, past the pids of the ranks that live. Ranks that start at the same time
//! cannot know each other's, so each node of a job has blocks of pids of its own, and each job a class.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{c_int, c_void};
use std::fs;

use serde::{Deserialize, Serialize};

const LAST_PID: &str = "/proc/sys/kernel/ns_last_pid";

/// A rank, its keeper and their threads take a few pids, and the node's other processes take some.
const PIDS_A_RANK: u32 = 32;

/// So many jobs that start together get different pids. Each class costs a rank one more pid.
const JOB_CLASSES: u32 = 4;

/// What decides which pids a new rank may have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PidRule {
    pub job: u32,
    /// This node's position among the job's.
    pub position: u32,
    pub nodes: u32,
    /// On the node that has the most.
    pub ranks: u32,
    /// The pids of the cluster's other ranks.
    pub taken: BTreeSet<u32>,
}

/// The pids that are one node's to give to one job: every `stride`th of one block in each round.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    round: u32,
    start: u32,
    block: u32,
    stride: u32,
    class: u32,
}

impl Share {
    pub const ALL: Self = Self { round: 1, start: 0, block: 1, stride: 1, class: 0 };

    pub fn contains(self, pid: u32) -> bool {
        self.offset(pid) < self.block && pid % self.stride == self.class
    }

    /// How far `pid` is past the start of the latest block.
    fn offset(self, pid: u32) -> u32 {
        (pid + self.round - self.start) % self.round
    }
}

impl PidRule {
    /// Tries to make the next pid a free one of this node's share, which it returns. If the share is
    /// used up, any free pid will do.
    pub(crate) fn advance(&self) -> Share {
        let pid_max = read_number("/proc/sys/kernel/pid_max").unwrap_or(0);
        let share = self.share(pid_max);
        [share, Share::ALL].into_iter().find(|&share| self.reach(share, pid_max)).unwrap_or(share)
    }

    fn share(&self, pid_max: u32) -> Share {
        let (nodes, wanted) = (self.nodes.max(1), PIDS_A_RANK * self.ranks.max(1));
        // Two rounds must fit, since the lowest pids belong to the system.
        let block = wanted.min(pid_max / 2 / nodes);
        if block == 0 {
            return Share::ALL;
        }
        let stride = if block == wanted { JOB_CLASSES } else { 1 };
        let (round, start) = (block * nodes, block * self.position);
        Share { round, start, block, stride, class: self.job % stride }
    }

    fn reach(&self, share: Share, pid_max: u32) -> bool {
        // Two rounds allow for the counter's wrap, and each taken pid may spoil one stride.
        for _ in 0..2 * share.round + share.stride * self.taken.len() as u32 {
            let Some(last) = use_one_pid() else { return false };
            let next = last + 1;
            if share.contains(next) && !self.taken.contains(&next) {
                return true;
            }
            if share.offset(next) >= share.block {
                // Only a privileged keeper may skip. Any other takes about 30 microseconds a pid.
                let block_start = next + share.round - share.offset(next);
                let _ = fs::write(LAST_PID, (block_start - 2).min(pid_max).to_string());
            }
        }
        false
    }
}

fn read_number(path: &str) -> Option<u32> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Starts a process that ends at once, and gives its pid.
fn use_one_pid() -> Option<u32> {
    extern "C" fn end(_: *mut c_void) -> c_int {
        0
    }
    let mut stack = [0u128; 256];
    let top = stack.as_mut_ptr_range().end.cast();
    // SAFETY: the child has a stack of its own and touches nothing else, and this waits until it has ended.
    unsafe {
        let how = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES | libc::CLONE_FS;
        let pid = libc::clone(end, top, how, std::ptr::null_mut());
        (pid > 0 && libc::waitpid(pid, std::ptr::null_mut(), libc::__WALL) == pid)
            .then_some(pid as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keeper_without_privileges_reaches_its_nodes_block() {
        let reach_each_block = || {
            // Where the test has root, this thread gives it up.
            let _ = rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534));
            for position in [1, 3, 2, 0] {
                let rule = PidRule { position, nodes: 4, ranks: 32, ..PidRule::default() };
                // Any other process on the machine may take the pid that was meant, so keepers try again.
                let is_in_block = |_| {
                    rule.advance();
                    use_one_pid().unwrap() / 1024 % 4 == position
                };
                assert!((0..2).any(is_in_block));
            }
        };
        std::thread::spawn(reach_each_block).join().unwrap();
    }

    #[test]
    fn nodes_and_neighbouring_jobs_have_no_pid_in_common() {
        for (nodes, ranks, jobs) in [(1, 1, 4), (3, 16, 4), (512, 4, 1), (2000, 5, 1)] {
            let rule =
                |job, position| PidRule { job, position, nodes, ranks, ..Default::default() };
            let rules = (7..7 + jobs).flat_map(|job| (0..nodes).map(move |at| rule(job, at)));
            let shares: Vec<_> = rules.map(|rule| rule.share(32768)).collect();
            for pid in (300..32768).step_by(7) {
                assert_eq!(shares.iter().filter(|share| share.contains(pid)).count(), 1);
            }
        }
    }
}
