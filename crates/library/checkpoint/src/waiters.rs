//! The processes that wait for a file's `flock` in this kernel. A moved rank's /proc hides them, so daemons look.

use std::collections::BTreeSet;
use std::io;

/// How many wait for the file with this number. The table's devices are not always those that `stat` gives.
pub fn lock_waiters(inode: u64) -> io::Result<usize> {
    let (table, ending) = (std::fs::read_to_string("/proc/locks")?, format!(":{inode}"));
    let waiter = |line| match str::split_whitespace(line).collect::<Vec<_>>()[..] {
        [_, "->", "FLOCK", _, _, pid, file, ..] if file.ends_with(&ending) => Some(pid),
        _ => None,
    };
    Ok(table.lines().filter_map(waiter).collect::<BTreeSet<_>>().len())
}
