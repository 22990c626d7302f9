//! How much memory this node has for ranks that would move to it.

use std::fs;
use std::path::Path;

use crate::Mover;

/// Where one version of cgroups states a group's limit, and its use that cannot be reclaimed.
struct Controller {
    /// The controller's name in `/proc/self/cgroup`, which is also its directory's.
    name: &'static str,
    limit_file: &'static str,
    /// Of the lists of pages that cannot be dropped. A lent [`Buffer`](crate::Buffer) is on none.
    list_prefix: &'static str,
}

const CONTROLLERS: [Controller; 2] = [
    Controller { name: "", limit_file: "memory.max", list_prefix: "" },
    Controller { name: "memory", limit_file: "memory.limit_in_bytes", list_prefix: "total_" },
];

impl Mover {
    /// The memory that arriving ranks could use.
    pub async fn free_bytes(&self) -> u64 {
        self.blocking(|_| available_bytes()).await
    }
}

/// The memory that new processes can use, within the machine and within this process's cgroups.
pub fn available_bytes() -> u64 {
    available_under(Path::new("/"))
}

fn available_under(root: &Path) -> u64 {
    let machine = number(&root.join("proc/meminfo"), "MemAvailable:").map(|size| size * 1024);
    let memberships = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let limits = CONTROLLERS.iter().flat_map(|controller| {
        let group = memberships.lines().find_map(|line| {
            let (names, group) = line.split_once(':')?.1.split_once(":/")?;
            names.split(',').any(|name| name == controller.name).then_some(Path::new(group))
        });
        // A container may see only its own group, at the top, and yet be told that group's full path.
        group.into_iter().flat_map(Path::ancestors).filter_map(|group| {
            let group = root.join("sys/fs/cgroup").join(controller.name).join(group);
            let limit = number(&group.join(controller.limit_file), "")?;
            let list = |name| {
                number(&group.join("memory.stat"), &format!("{}{name} ", controller.list_prefix))
            };
            let used: u64 =
                ["active_anon", "inactive_anon", "unevictable"].into_iter().filter_map(list).sum();
            Some(limit.saturating_sub(used))
        })
    });
    limits.chain(machine).min().unwrap_or(u64::MAX)
}

fn number(file: &Path, key: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(key))?;
    line.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn available_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemAvailable: 9 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        available_under(root.path())
    }

    #[test]
    fn the_tightest_limit_counts_in_either_version_of_cgroups() {
        assert_eq!(available_with(&[]), 9 * 1024);
        let second = [
            ("proc/self/cgroup", "0::/slurm/job\n"),
            ("sys/fs/cgroup/slurm/job/memory.max", "max\n"),
            ("sys/fs/cgroup/slurm/memory.max", "5000\n"),
            ("sys/fs/cgroup/slurm/memory.stat", "anon 3000\ninactive_anon 300\nactive_anon 700\n"),
        ];
        assert_eq!(available_with(&second), 4000);
        let first = [
            ("proc/self/cgroup", "5:cpu,cpuacct:/\n4:memory:/slurm/job\n0::/\n"),
            ("sys/fs/cgroup/memory/slurm/job/memory.limit_in_bytes", "5000\n"),
            (
                "sys/fs/cgroup/memory/slurm/job/memory.stat",
                "active_anon 1\ntotal_active_anon 2000\n",
            ),
        ];
        assert_eq!(available_with(&first), 3000);
    }
}
