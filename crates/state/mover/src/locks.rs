//! Finds processes that would get a rank's exclusive lock as it passes from one copy to the next.
//!
//! The new copy waits in the kernel's queue, so only those that were there first are a danger.

use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;

use crate::Refusal;

/// Refuses if more processes than `expected` wait, in this node's kernel, for the lock on one of these files.
/// A rank asks home about the served ones, which the agent does not see.
pub fn check_waiters(paths: &[OsString], expected: usize) -> Result<(), Refusal> {
    for (path, file) in paths.iter().filter_map(|path| Some((path, std::fs::metadata(path).ok()?)))
    {
        let waiters = causeway_checkpoint::lock_waiters(file.ino())
            .map_err(|error| Refusal::new(format_args!("cannot read /proc/locks: {error}")))?;
        if waiters > expected {
            return Err(Refusal::new(format_args!(
                "another process waits for its lock on {}",
                path.display()
            )));
        }
    }
    Ok(())
}
