//! Calls about a directory, which another node may have renamed or removed since this one found it.
//!
//! Home checks the directory's number. If it differs, the mount learns where its directories have gone,
//! and answers `ESTALE`. The kernel then walks the caller's path again: a name leads to whatever has it
//! now, and a working directory to the same directory in its new place.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use rustix::fs::{Mode, OFlags};

use super::volume::Volume;
use crate::protocol::{Answer, Outcome, Request};

/// A visit may need a lock that the waiting caller holds. By this time the kernel has stopped trusting the old name.
const VISITS_TIME_MAX: Duration = super::entries::DIRECTORY_TRUST_TIME;

impl Volume {
    /// Makes a call that concerns this inode or, if it is a directory, a name in it.
    pub fn call_about(
        self: &Arc<Self>,
        number: INodeNo,
        request: Request,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let (directory, is_gone) = (inode.path.clone(), inode.is_gone);
        let is_checked = inode.is_directory && !self.leads_to_local(&directory);
        drop(state);
        if is_gone {
            return then(Err(libc::ENOENT));
        } else if !is_checked {
            return self.session.call(request, then);
        }
        let (volume, request) = (self.clone(), Box::new(request));
        let request = Request::Inside { directory: directory.into(), number: number.0, request };
        self.session.call(request, move |outcome| match outcome {
            Err(libc::ESTALE) => volume.relocate(number, || then(Err(libc::ESTALE))),
            outcome => then(outcome),
        });
    }

    fn relocate(self: &Arc<Self>, lost: INodeNo, then: impl FnOnce() + Send + 'static) {
        let volume = self.clone();
        self.runtime.spawn(async move {
            if let Ok(Answer::Whereabouts(places)) = volume.session.ask(Request::Whereabouts).await
            {
                let new_paths = volume.state().inodes.relocate(lost, places);
                let visits = tokio::task::spawn_blocking(|| new_paths.into_iter().for_each(visit));
                let _ = tokio::time::timeout(VISITS_TIME_MAX, visits).await;
            }
            then();
        });
    }
}

/// A kernel that meets a directory under a new name forgets the old one, also for `getcwd`.
fn visit(path: PathBuf) {
    // Only this process's first thread is in the ranks' mount namespace.
    let inside = Path::new("/proc/self/root").join(path.strip_prefix("/").unwrap_or(&path));
    let _ = rustix::fs::open(inside, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
}
