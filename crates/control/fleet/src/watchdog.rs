//! Keeps a start or stop command from outliving its time limit, or the `causeway` that waits for it.
//!
//! Such a command leads its own process group, which no signal for `causeway` reaches. `causeway` may
//! be killed or suspended, so a second process, in a third group, holds the limit too.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::process::{ExitCode, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process_group, pidfd_open};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout_at};

/// A running command. All of its process group is killed if it is not left to end.
pub struct GuardedCommand {
    command: Child,
    until: Instant,
    /// Dropped, and so killed, before `_lifeline` closes.
    _watchdog: Child,
    _lifeline: io::PipeWriter,
}

impl GuardedCommand {
    pub fn spawn(mut command: Command, until: Instant) -> io::Result<Self> {
        causeway_process::withhold_descriptors()?;
        let (input, mut lifeline) = io::pipe()?;
        let limit = until.saturating_duration_since(Instant::now()).as_millis() + 1;
        let mut watchdog = Command::new("/proc/self/exe");
        watchdog.arg0("causeway").args(["watchdog", &limit.to_string()]).current_dir("/");
        watchdog.env_clear().stdin(input).stdout(Stdio::null()).stderr(Stdio::null());
        let running = watchdog.process_group(0).kill_on_drop(true).spawn()?;
        let command = command.process_group(0).spawn()?;
        let told = lifeline.write_all(&command.id().unwrap_or_default().to_ne_bytes());
        let watched = Self { command, until, _watchdog: running, _lifeline: lifeline };
        told.map(|()| watched)
    }

    /// There is no status if its time ran out.
    pub async fn wait(mut self) -> io::Result<Option<ExitStatus>> {
        let status = match timeout_at(self.until, self.command.wait()).await {
            Ok(status) => Some(status?),
            // It may have ended in time while this process was suspended.
            Err(_) => self.command.try_wait()?,
        };
        Ok(status.filter(|status| status.code().is_some() || Instant::now() < self.until))
    }
}

impl Drop for GuardedCommand {
    fn drop(&mut self) {
        self.command.id().into_iter().for_each(kill_group);
    }
}

fn kill_group(leader: u32) {
    if let Some(leader) = leader.try_into().ok().and_then(Pid::from_raw) {
        kill_process_group(leader, Signal::KILL).ok();
    }
}

/// Reads a process group's id, and kills the group when standard input closes, or after `limit`,
/// unless its leader has ended.
pub fn serve(limit: Duration) -> anyhow::Result<ExitCode> {
    let (mut input, mut leader) = (io::stdin(), [0; 4]);
    input.read_exact(&mut leader).context("no process group was named")?;
    let limit = limit.try_into()?;
    let leader = u32::from_ne_bytes(leader);
    let pid = Pid::from_raw(leader.try_into()?).context("no process group was named")?;
    let command = pidfd_open(pid, PidfdFlags::empty())?;
    let mut polled =
        [input.as_fd(), command.as_fd()].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
    rustix::io::retry_on_intr(|| poll(&mut polled, Some(&limit)))?;
    if polled[1].revents().is_empty() {
        kill_group(leader);
    }
    Ok(ExitCode::SUCCESS)
}
