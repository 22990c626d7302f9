//! `timerfd`. It goes on through a move or a rollback as through a pause, and counts the expiries in that.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

use super::{Carried, detail};
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::{Attempt, syscall};
use crate::shared::text::{Failure, failure};
use crate::timers::Setting;

/// An expiry may come between two calls that must agree, and they are then made again.
const TRIES_MAX: usize = 100;

/// A timer that is due reads as stopped until the kernel has fired it, which mostly takes microseconds. So one that
/// reads so is read again after a pause. A periodic one is seldom really stopped, and gets more of them.
const FIRING_PAUSE: Duration = Duration::from_millis(5);
const PERIODIC_PAUSES: u32 = 50;

#[derive(Clone, Copy)]
pub struct Timer {
    clock: u64,
    setting: Setting,
    /// The expiries that have not been read.
    ticks: u64,
}

impl Carried for Timer {
    const NAME: &[u8] = b"anon_inode:[timerfd]";

    fn check(&Descriptor { number, .. }: &Descriptor, _: &[Descriptor]) -> Result<(), Failure> {
        let flags =
            crate::procfs::field(format_args!("/proc/self/fdinfo/{number}"), "settime flags:", 8);
        match flags.unwrap_or(0) as i32 & libc::TFD_TIMER_CANCEL_ON_SET {
            0 => Ok(()),
            _ => Err(failure!("descriptor {number} watches its node's wall clock for changes")),
        }
    }

    fn save(descriptor: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        let number = descriptor.number;
        let (clock, mut pauses) = (detail(number, "clockid:", 10)?, 0);
        for _ in 0..TRIES_MAX {
            let ticks = detail(number, "ticks:", 10)?;
            // This also brings the count of a periodic one up to date.
            let setting = Setting::read(libc::SYS_timerfd_gettime, number);
            let setting = setting.or_cannot("read a timerfd")?;
            let pauses_due =
                if setting.interval() > 0 { PERIODIC_PAUSES } else { u32::from(ticks == 0) };
            if detail(number, "ticks:", 10)? != ticks {
                continue;
            } else if setting.value(1) > 0 || pauses >= pauses_due {
                return Ok(Timer { clock, setting, ticks });
            }
            std::thread::sleep(FIRING_PAUSE);
            pauses += 1;
        }
        Err(failure!("descriptor {number} is a timer that expires too often to be read"))
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        const SET_TICKS: usize = 0x4008_5400;
        // SAFETY: the call takes no pointer, and gives a new descriptor.
        let timer = unsafe {
            let made = syscall!(libc::SYS_timerfd_create, self.clock, 0);
            OwnedFd::from_raw_fd(made.or_cannot("make a timerfd")? as RawFd)
        };
        for _ in 0..TRIES_MAX {
            let (missed, words) = self.setting.caught_up();
            let (number, ticks) = (timer.as_raw_fd(), self.ticks + missed);
            // SAFETY: the calls read a setting and a count.
            unsafe {
                syscall!(libc::SYS_timerfd_settime, number, 0, words.as_ptr(), 0)
                    .or_cannot("set a timerfd")?;
                if ticks > 0 {
                    syscall!(libc::SYS_ioctl, number, SET_TICKS, &raw const ticks)
                        .or_cannot("set a timerfd")?;
                }
            }
            // The count would have overwritten an expiry that came just before it.
            if ticks == 0 || self.setting.caught_up().0 == missed {
                break;
            }
        }
        Ok(timer)
    }
}
