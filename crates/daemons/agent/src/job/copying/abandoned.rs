//! Keeps the list of temporary files of a copy that a rollback ends, so that the copy that replaces it
//! can remove those that were made after the snapshot.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use causeway_mover::{LEDGER_NAME, children};
use causeway_wire::MemberId;
use rustix::process::{Pid, Signal, kill_process};

use crate::job::LocalJob;

impl LocalJob {
    /// Call this just before killing the job's copies, since their lists end with them.
    pub fn keep_ledgers(&self) {
        for (copy, process) in self.processes.borrow().iter() {
            let Some(started) = process.pid else { continue };
            // A restorer's last child is the rank.
            let rank =
                children(started).pop().filter(|_| process.tag().restored).unwrap_or(started);
            if let Err(error) = keep(rank, &self.kept_ledger(copy.member)) {
                tracing::debug!(
                    "cannot keep the temporary files' list of {}: {error}",
                    copy.member
                );
            }
        }
    }

    /// The member's next copy on this node reads this file, if there is one, and removes it.
    pub fn kept_ledger(&self, member: MemberId) -> PathBuf {
        self.node.state.directory().join(format!("ledger-{}-{}", self.id.0, member.0))
    }
}

fn keep(rank: u32, path: &Path) -> io::Result<()> {
    let mut ledger = open_ledger(rank).ok_or(io::ErrorKind::NotFound)?;
    // It must make no more files.
    kill_process(Pid::from_raw(rank as i32).ok_or(io::ErrorKind::NotFound)?, Signal::KILL)?;
    if ledger.metadata()?.len() > 0 {
        io::copy(&mut ledger, &mut File::options().create(true).append(true).open(path)?)?;
    }
    Ok(())
}

fn open_ledger(pid: u32) -> Option<File> {
    let name = format!("/memfd:{LEDGER_NAME} (deleted)");
    let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let is_ledger = |it: &fs::DirEntry| fs::read_link(it.path()).is_ok_and(|to| *to == *name);
    File::open(descriptors.find(is_ledger)?.path()).ok()
}
