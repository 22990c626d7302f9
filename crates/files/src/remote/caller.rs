//! What `/proc` says about the process behind a request.

use std::time::Duration;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags};

/// Some of `/proc` waits for a process that is inside `exec`, which waits for our answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// Whether a thread's process holds the file with this inode number in no descriptor or mapping,
/// and has no child that could. In doubt, it does hold it.
pub async fn has_let_go(thread: u32, inode: u64) -> bool {
    let holds = move || -> io::Result<bool> {
        for descriptor in fs::read_dir(format!("/proc/{thread}/fd"))? {
            // Asking home about each file would cost a round trip.
            let flags = AtFlags::STATX_DONT_SYNC;
            if rustix::fs::statx(CWD, descriptor?.path(), flags, StatxFlags::INO)?.stx_ino == inode
            {
                return Ok(true);
            }
        }
        for task in fs::read_dir(format!("/proc/{thread}/task"))? {
            if !fs::read(task?.path().join("children"))?.is_empty() {
                return Ok(true);
            }
        }
        let mappings = fs::read(format!("/proc/{thread}/maps"))?;
        Ok(String::from_utf8_lossy(&mappings).contains(&format!(" {inode} ")))
    };
    let looked = tokio::time::timeout(PATIENCE, tokio::task::spawn_blocking(holds));
    matches!(looked.await, Ok(Ok(Ok(false))))
}
