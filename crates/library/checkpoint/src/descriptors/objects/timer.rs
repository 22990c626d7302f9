//! `timerfd`. It goes on through a move or a rollback as through a pause, and counts the expiries in that.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::{Carried, detail};
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::{Attempt, syscall};
use crate::shared::text::{Failure, failure};
use crate::timers::Setting;

/// An expiry may come between two calls that must agree, and they are then made again.
const TRIES_MAX: usize = 100;

/// Long enough to need an interrupt.
const NAP: Duration = Duration::from_micros(50);
/// The time for a processor that this process may not use. A periodic timer is seldom really stopped, and gets more.
const FIRING_PAUSE: Duration = Duration::from_millis(5);
const PERIODIC_FIRING_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Timer {
    number: RawFd,
    clock: u64,
    setting: Setting,
    /// The expiries that have not been read.
    ticks: u64,
}

impl Timer {
    fn read(number: RawFd) -> Result<Self, Failure> {
        let clock = detail(number, "clockid:", 10)?;
        for _ in 0..TRIES_MAX {
            let ticks = detail(number, "ticks:", 10)?;
            // This also brings the count of a periodic one up to date.
            let setting = Setting::read(libc::SYS_timerfd_gettime, number);
            let setting = setting.or_cannot("read a timerfd")?;
            if detail(number, "ticks:", 10)? == ticks {
                return Ok(Timer { number, clock, setting, ticks });
            }
        }
        Err(failure!("descriptor {number} is a timer that expires too often to be read"))
    }

    /// One that is due reads as stopped until the kernel has fired it.
    fn may_be_due(&self) -> bool {
        self.setting.value(1) == 0 && (self.setting.interval() > 0 || self.ticks == 0)
    }

    fn firing_pause(&self) -> Duration {
        if self.setting.interval() > 0 { PERIODIC_FIRING_PAUSE } else { FIRING_PAUSE }
    }
}

/// Reads the timers among `all` that may be due again, until those that are left are known to be stopped.
pub fn settle_timers<T>(
    all: &mut [T],
    timer_of: fn(&mut T) -> Option<&mut Timer>,
) -> Result<(), Failure> {
    // Says whether any has fired.
    let read_again = |all: &mut [T]| {
        let mut doubtful = all.iter_mut().filter_map(timer_of).filter(|it| it.may_be_due());
        doubtful.try_fold(false, |has_any_fired, timer| {
            let before = std::mem::replace(timer, Timer::read(timer.number)?);
            Ok::<_, Failure>(has_any_fired || timer.ticks != before.ticks)
        })
    };
    for _ in 0..TRIES_MAX {
        let doubtful = all.iter_mut().filter_map(timer_of).filter(|it| it.may_be_due());
        let Some(pause) = doubtful.map(|timer| timer.firing_pause()).max() else { return Ok(()) };
        nap_on_each_processor();
        if !read_again(all)? {
            std::thread::sleep(pause);
            if !read_again(all)? {
                return Ok(());
            }
        }
    }
    Err(failure!("it has a timer that expires too often to be read"))
}

/// A processor fires its timers in order, however late it is. So afterwards none that this thread may use has an
/// unfired one that was due before.
fn nap_on_each_processor() {
    let Ok(own) = sched_getaffinity(None) else { return };
    let mut all = CpuSet::new();
    (0..CpuSet::MAX_CPU).for_each(|processor| all.set(processor));
    let usable = sched_setaffinity(None, &all).and_then(|()| sched_getaffinity(None));
    for processor in (0..CpuSet::MAX_CPU).filter(|&it| usable.is_ok_and(|set| set.is_set(it))) {
        let mut one = CpuSet::new();
        one.set(processor);
        if sched_setaffinity(None, &one).is_ok() {
            std::thread::sleep(NAP);
        }
    }
    let _ = sched_setaffinity(None, &own);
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
        Self::read(descriptor.number)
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
