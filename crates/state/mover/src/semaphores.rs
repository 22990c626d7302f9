//! Finds the ranks that are not alone with a [`Semaphore`]. A copy of it would exclude nobody and wake nobody.

use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, FileExt};

use causeway_checkpoint::carrier::{PAGE, Semaphore, parse_inode};

use crate::scan::rank_pid;

/// The obstacle, if any, of each rank that a keeper started under one of these pids. It reads the mappings of the node's
/// processes once, and only if a rank has a semaphore.
pub fn shared_semaphores(started: &[u32]) -> Vec<Option<String>> {
    let mut obstacles = vec![None; started.len()];
    let mut held = Vec::new();
    for (at, pid) in started.iter().map(|&pid| rank_pid(pid)).enumerate() {
        held.extend(read_maps(pid, Semaphore::parse).into_iter().map(|found| (at, pid, found)));
    }
    if held.is_empty() {
        return obstacles;
    }
    // Names come first, since whoever opens one meanwhile then shows below.
    for (at, pid, semaphore) in &held {
        if has_name(*pid, semaphore) {
            obstacles[*at] = Some("it has shared memory (a semaphore with a name)".into());
        } else if is_touched_elsewhere(*pid, semaphore) {
            obstacles[*at] = Some(SHARED.into());
        }
    }
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    for other in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        let inodes = read_maps(other, parse_inode);
        for (at, ..) in
            held.iter().filter(|(_, pid, it)| *pid != other && inodes.contains(&it.inode))
        {
            obstacles[*at] = Some(SHARED.into());
        }
    }
    obstacles
}

const SHARED: &str = "it has shared memory (a semaphore that another process has too)";

/// A process that has ended has none.
fn read_maps<T>(pid: u32, parse: impl Fn(&[u8]) -> Option<T>) -> Vec<T> {
    let maps = fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
    maps.split(|&byte| byte == b'\n').filter_map(parse).collect()
}

/// It is taken to have one if the names cannot be listed.
fn has_name(pid: u32, semaphore: &Semaphore) -> bool {
    let is_absent = |mut names: fs::ReadDir| {
        names.all(|name| name.is_ok_and(|name| name.ino() != semaphore.inode.1))
    };
    semaphore.may_have_name
        && !fs::read_dir(format!("/proc/{pid}/root/dev/shm")).is_ok_and(is_absent)
}

/// This shows a user that the agent may not inspect, such as another account's. A rank touches the page as it stops.
fn is_touched_elsewhere(pid: u32, semaphore: &Semaphore) -> bool {
    const PRESENT: u64 = 1 << 63;
    const EXCLUSIVE: u64 = 1 << 56;
    let (mut entry, offset) = ([0; 8], (semaphore.address / PAGE * 8) as u64);
    let pagemap = File::open(format!("/proc/{pid}/pagemap"));
    pagemap.and_then(|pagemap| pagemap.read_exact_at(&mut entry, offset)).is_ok()
        && u64::from_ne_bytes(entry) & (PRESENT | EXCLUSIVE) == PRESENT
}
