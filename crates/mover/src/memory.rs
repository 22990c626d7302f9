//! How much memory this node has for ranks that would move to it.

use std::fs;
use std::path::Path;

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
