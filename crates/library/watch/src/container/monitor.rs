//! A runtime's first process, which stays outside and only passes signals in and an exit status out. No copy needs it.

use std::fs;

/// How the paths of their programs end.
const PROGRAMS: [&str; 3] = ["bwrap", "apptainer/bin/starter", "singularity/bin/starter"];

/// For a process inside, which may not see a monitor's program. Its agent checks with [`monitored`].
pub fn is_monitors_name(name: &[u8]) -> bool {
    PROGRAMS.iter().any(|it| it.rsplit('/').next().is_some_and(|last| last.as_bytes() == name))
}

/// The only child of a process, if that is a monitor.
pub fn monitored(pid: u32) -> Option<u32> {
    let program = fs::read_link(format!("/proc/{pid}/exe")).ok()?;
    PROGRAMS.iter().find(|it| program.ends_with(it))?;
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let children = threads.flat_map(|it| fs::read_to_string(it.path().join("children")));
    String::from_iter(children).trim().parse().ok()
}
