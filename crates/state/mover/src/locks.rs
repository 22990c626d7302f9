//! Finds processes that would get a rank's exclusive lock as it passes from one copy to the next.
//!
//! The new copy waits in the kernel's queue, so only those that were there first are a danger. The agent looks,
//! since a moved rank's /proc hides them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::Refusal;

/// Refuses if more processes than `expected` wait, in this node's kernel, for the lock on one of these files.
pub fn check_waiters(paths: &[OsString], expected: usize) -> Result<(), Refusal> {
    if paths.is_empty() {
        return Ok(());
    }
    let table = fs::read_to_string("/proc/locks")
        .map_err(|error| Refusal::new(format_args!("cannot read /proc/locks: {error}")))?;
    let is_wanted = |path: &&OsString| {
        fs::metadata(path).is_ok_and(|file| waiters(&table, file.ino()) > expected)
    };
    paths.iter().find(is_wanted).map_or(Ok(()), |path| {
        Err(Refusal::new(format_args!("another process waits for its lock on {}", path.display())))
    })
}

/// The table's devices are not always those that `stat` gives.
fn waiters(table: &str, inode: u64) -> usize {
    let ending = format!(":{inode}");
    let waiter = |line| match str::split_whitespace(line).collect::<Vec<_>>()[..] {
        [_, "->", "FLOCK", _, _, pid, file, ..] if file.ends_with(&ending) => Some(pid),
        _ => None,
    };
    table.lines().filter_map(waiter).collect::<BTreeSet<_>>().len()
}
