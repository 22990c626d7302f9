//! Whether the ranks that an attempt brings fit in this node's memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use causeway_wire::{AttemptId, JobId, MemberId};

use crate::{Passage, Refusal};

const JOBS_MAX: usize = 64;

/// What each job's newest attempt has staged. Only staging adds to it, since by the time that
/// images arrive the kernel's own count includes them.
#[derive(Default)]
pub struct Reservations(BTreeMap<JobId, (AttemptId, BTreeMap<MemberId, u64>)>);

impl Reservations {
    pub fn reserve(&mut self, passage: Passage, bytes: u64, available: u64) -> Result<(), Refusal> {
        if self.0.len() >= JOBS_MAX && !self.0.contains_key(&passage.job) {
            self.0.pop_first();
        }
        let (attempt, members) = self.0.entry(passage.job).or_default();
        if *attempt != passage.attempt {
            (*attempt, *members) = (passage.attempt, BTreeMap::new());
        }
        members.insert(passage.member, bytes);
        let needed = members.values().fold(0u64, |sum, &bytes| sum.saturating_add(bytes));
        if needed <= available {
            return Ok(());
        }
        Err(Refusal::new(format_args!(
            "the target has {} MB of memory free, and the ranks that would move there need {} MB",
            available / 1_000_000,
            needed.div_ceil(1_000_000)
        )))
    }
}

/// The memory that new processes can use, within the machine and within this process's cgroups.
pub fn available_bytes() -> u64 {
    let number = |path: &Path, name: &str| {
        let text = fs::read_to_string(path).ok()?;
        let line = text.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    let machine = number(Path::new("/proc/meminfo"), "MemAvailable:").map(|size| size * 1024);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limits = Path::new(group).ancestors().filter_map(|group| {
        let group = Path::new("/sys/fs/cgroup").join(group);
        let limit = number(&group.join("memory.max"), "")?;
        Some(limit.saturating_sub(number(&group.join("memory.stat"), "anon ")?))
    });
    limits.chain(machine).min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ranks_of_one_attempt_add_up_and_a_repeat_does_not() {
        let passage = |attempt, member| Passage {
            job: JobId(1),
            attempt: AttemptId(attempt),
            member: MemberId(member),
        };
        let mut reservations = Reservations::default();
        assert!(reservations.reserve(passage(1, 0), 60, 100).is_ok());
        assert!(reservations.reserve(passage(1, 0), 60, 100).is_ok());
        assert!(reservations.reserve(passage(1, 1), 60, 100).is_err());
        assert!(reservations.reserve(passage(2, 1), 60, 100).is_ok());
    }
}
