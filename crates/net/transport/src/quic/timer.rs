//! A timer finer than the runtime's, whose steps of a millisecond are too coarse for pacing.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::socket::watch;

pub struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    armed_for: Option<Instant>,
}

impl Timer {
    pub fn new() -> io::Result<Timer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Timer { descriptor: watch(descriptor, Interest::READABLE)?, armed_for: None })
    }

    /// Returns at `deadline` or before: an earlier setting is left to run out, to save a system
    /// call. Safe to cancel.
    pub async fn until(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        if let Some(deadline) =
            deadline.filter(|new| self.armed_for.is_none_or(|armed| *new < armed))
        {
            // Zero would disarm it.
            let wait =
                deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)?;
            self.armed_for = Some(deadline);
        }
        // Each expiry is a new edge, and setting the timer clears its count, so it is never read.
        self.descriptor.readable().await?.clear_ready();
        self.armed_for = None;
        Ok(())
    }
}
