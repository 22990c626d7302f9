//! Gives the ranks of a job different pids, though they start on different nodes.
//!
//! A rank keeps its pid when it moves, and like nodes hand out like pids. Two ranks that came to one
//! node would then both take `/tmp/work.PID` for their own. So pids are cut into blocks, which are dealt
//! to the job's nodes in turn, and a keeper runs its node's counter on to one of the node's blocks.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs;

use serde::{Deserialize, Serialize};

const LAST_PID: &str = "/proc/sys/kernel/ns_last_pid";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PidBlocks {
    /// This node's position among the job's.
    pub position: u32,
    pub nodes: u32,
    /// On the node that has the most.
    pub ranks: u32,
}

impl PidBlocks {
    /// A rank, its keeper and their threads take a few pids, and the node's other processes take some.
    /// A rank starts only in a block's first half, so that those do not push it out.
    const PIDS_A_RANK: u64 = 32;

    /// Tries to make the next pid one of this node's.
    pub(crate) fn advance(self) {
        let pid_max = read_number("/proc/sys/kernel/pid_max").unwrap_or(0);
        let wanted = Self::PIDS_A_RANK * u64::from(self.ranks);
        let block = wanted.min(pid_max / 2 / u64::from(self.nodes.max(1)));
        if self.nodes < 2 || block < 2 {
            return;
        }
        let (round, start) = (block * u64::from(self.nodes), block * u64::from(self.position));
        // Two rounds allow for the counter's wrap.
        for _ in 0..2 * round {
            let Some(last) = use_one_pid() else { return };
            let into_block = (last + round - start) % round;
            if into_block < block / 2 {
                return;
            }
            // Only a privileged keeper may skip. Any other takes about 30 microseconds a pid.
            let _ = fs::write(LAST_PID, (last + round - into_block - 1).min(pid_max).to_string());
        }
    }
}

fn read_number(path: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Starts a process that ends at once, and gives its pid.
fn use_one_pid() -> Option<u64> {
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
            .then_some(pid as u64)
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
                PidBlocks { position, nodes: 4, ranks: 32 }.advance();
                assert_eq!(use_one_pid().unwrap() / 1024 % 4, u64::from(position));
            }
        };
        std::thread::spawn(reach_each_block).join().unwrap();
    }
}
