//! Notices the end of a rank that runs inside a wrapper script, which is all that its keeper sees.

use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use causeway_membership::CopyId;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::{Process, Processes};

/// A wrapper that ends this soon gives the job the rank's own status.
const WRAPPER_GRACE: Duration = Duration::from_secs(2);

#[allow(unsafe_code)]
fn register(pidfd: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the descriptor is owned, so it stays open and the same while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(pidfd, Interest::READABLE) }?)
}

impl Processes {
    pub fn watch_wrapped_rank(self: &Rc<Self>, copy: CopyId) {
        let wrapped = |process: &mut Process| {
            let tag = process.tag();
            tag.holder.filter(|&pid| process.pid != Some(pid as u32) && tag.rank_pid != tag.own_pid)
        };
        let Some(pid) = self.with(copy, wrapped).flatten().and_then(Pid::from_raw) else {
            return;
        };
        let (job, rank) = (self.clone(), pidfd_open(pid, PidfdFlags::NONBLOCK));
        self.scope.spawn(async move {
            match rank.map(register) {
                Ok(Ok(rank)) if rank.readable().await.is_ok() => {}
                Err(Errno::SRCH) => {}
                _ => return tracing::warn!("cannot watch {} inside its wrapper", copy.member),
            }
            let notice = job.scope.replica().await.notice(copy.member);
            if !notice.dismissed && !notice.is_world_finalized {
                job.with(copy, |process| process.retag(|tag| tag.has_ended_early = true));
            }
            tokio::time::sleep(WRAPPER_GRACE).await;
            job.with(copy, |process| {
                let tag = process.tag();
                let has_finished =
                    tag.state.is_some_and(|it| it.stage.may_exit()) && !tag.has_ended_early;
                if !has_finished && !process.has_ended() {
                    process.is_outlived = true;
                    process.kill();
                }
            });
        });
    }
}
