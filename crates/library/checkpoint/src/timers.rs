//! Interval timers and POSIX timers. They stand still while the process does, unless they were set for a time of day.

use crate::list::List;
use crate::shared::sys::{Attempt, Errno, SignalInfo, clock_nanoseconds, each_line, syscall};
use crate::shared::text::{Failure, failure, number, words};
use crate::time_limit;
use crate::time_of_day::is_set_for_time_of_day;
use crate::usage::Account;

/// The interval and the time left, as `itimerval` and `itimerspec` both lay them out.
type Setting = [i64; 4];

/// The clock id of the calling process's CPU time, as the kernel reports it.
const PROCESS_CPU_CLOCK: i32 = -6;

/// The kernel's `sigevent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Event {
    value: u64,
    signal: i32,
    notify: i32,
    thread: i32,
    padding: [i32; 11],
}

impl Event {
    pub fn sending(signal: i32) -> Event {
        Event { signal, notify: libc::SIGEV_SIGNAL, ..Event::default() }
    }
}

#[derive(Clone, Copy, Default)]
struct Timer {
    id: i32,
    clock: i32,
    event: Event,
    setting: Setting,
    /// How `timer_settime` is to take the setting.
    flags: i32,
}

impl Timer {
    /// The same timer, with its present setting.
    fn read(self) -> Result<Timer, Errno> {
        const SECOND: i64 = 1_000_000_000;
        let (mut setting, mut flags) = (read(libc::SYS_timer_gettime, self.id)?, 0);
        let [.., seconds, fraction] = &mut setting;
        if (*seconds, *fraction) != (0, 0)
            && is_set_for_time_of_day(self.clock, self.id, self.event.value)
        {
            let sum = *fraction + clock_nanoseconds(self.clock as usize);
            (*seconds, *fraction, flags) =
                (*seconds + sum / SECOND, sum % SECOND, libc::TIMER_ABSTIME);
        }
        Ok(Timer { setting, flags, ..self })
    }
}

pub struct Timers {
    intervals: [Setting; 3],
    posix: List<Timer>,
    spent_nanoseconds: i64,
}

impl Timers {
    pub fn save() -> Result<Timers, Failure> {
        let spent_nanoseconds = Account::Process.total().clock_nanoseconds();
        let mut timers = Timers { intervals: [[0; 4]; 3], posix: List::new(), spent_nanoseconds };
        for (which, setting) in (0..).zip(&mut timers.intervals) {
            *setting = read(libc::SYS_getitimer, which).or_cannot("read a timer")?;
        }
        let mut timer = Timer::default();
        each_line(format_args!("/proc/self/timers"), |line| {
            if read_line(&mut timer, line) != Some(true) {
                return Ok(());
            }
            if timer.clock < 0 && timer.clock != PROCESS_CPU_CLOCK {
                return Err(failure!("it has a timer on the CPU time of a thread"));
            }
            match timer.read() {
                // A running process has deleted it since.
                Err(Errno(libc::EINVAL)) => Ok(()),
                read => timers.posix.push(read.or_cannot("read a timer")?),
            }
        })?;
        timers.posix.sort_unstable_by_key(|timer| timer.id);
        Ok(timers)
    }

    /// Takes the signals that were pending after [`Timers::save`]. A timer that has expired in between is read
    /// again, or it would fire a second time.
    pub fn note_pending<'a>(
        &mut self,
        pending: impl Iterator<Item = &'a SignalInfo>,
    ) -> Result<(), Failure> {
        for info in pending {
            let posix = |id| self.posix.binary_search_by_key(&id, |timer| timer.id).ok();
            if let Some(at) = info.timer().and_then(posix) {
                self.posix[at] = self.posix[at].read().or_cannot("read a timer")?;
            } else if info.signal == libc::SIGALRM {
                let setting = read(libc::SYS_getitimer, libc::ITIMER_REAL);
                // While its signal is pending, a periodic one reads as having no time left. Any reads as having a
                // microsecond until the kernel has finished sending that.
                self.intervals[libc::ITIMER_REAL as usize] =
                    match setting.or_cannot("read a timer")? {
                        [seconds, fraction, 0, 0 | 1] => [seconds, fraction, seconds, fraction],
                        other => other,
                    };
            }
        }
        Ok(())
    }

    /// Makes the timers again under their old ids, without starting them.
    pub fn restore(&self, new_id: impl Fn(i32) -> i32) -> Result<(), Failure> {
        for timer in self.posix.iter() {
            let event = Event { thread: new_id(timer.event.thread), ..timer.event };
            // A process's timers are numbered upwards from zero, and a number is not used twice.
            let mut id = -1;
            while id != timer.id {
                // SAFETY: `event` and `id` have the kernel's layouts.
                unsafe {
                    if id >= 0 {
                        let _ = syscall!(libc::SYS_timer_delete, id);
                    }
                    syscall!(libc::SYS_timer_create, timer.clock, &raw const event, &raw mut id)
                        .or_cannot("make a timer")?;
                }
                if id > timer.id {
                    return Err(failure!("the target's kernel numbers timers in another way"));
                }
            }
        }
        Ok(())
    }

    pub fn start(&self) -> Result<(), Failure> {
        // SAFETY: the settings are those that the old kernel gave.
        unsafe {
            for (which, setting) in self.intervals.iter().enumerate() {
                syscall!(libc::SYS_setitimer, which, setting.as_ptr(), 0)
                    .or_cannot("set a timer")?;
            }
            for Timer { id, setting, flags, .. } in self.posix.iter() {
                syscall!(libc::SYS_timer_settime, *id, *flags, setting.as_ptr(), 0)
                    .or_cannot("set a timer")?;
            }
        }
        time_limit::resume(self.spent_nanoseconds).or_cannot("keep its limit on processor time")
    }
}

/// `call` is `getitimer` or `timer_gettime`.
fn read(call: i64, timer: i32) -> Result<Setting, Errno> {
    let mut setting = [0; 4];
    // SAFETY: a setting has the layout that either call fills.
    unsafe { syscall!(call, timer, setting.as_mut_ptr()) }.map(|_| setting)
}

/// Takes in a line of /proc/self/timers, and says whether it was the timer's last.
fn read_line(timer: &mut Timer, line: &[u8]) -> Option<bool> {
    let mut fields = words(line);
    let name = fields.next()?;
    let mut parts = fields.next()?.split(|byte| b"/.".contains(byte));
    let integer = |part: &[u8]| str::from_utf8(part).ok()?.parse().ok();
    match name {
        b"ID:" => timer.id = integer(parts.next()?)?,
        b"signal:" => {
            timer.event.signal = integer(parts.next()?)?;
            timer.event.value = number(parts.next()?, 16)?;
        }
        b"notify:" => {
            timer.event.notify = match (parts.next()?, parts.next()?) {
                (b"none", _) => libc::SIGEV_NONE,
                (_, b"tid") => libc::SIGEV_THREAD_ID,
                _ => libc::SIGEV_SIGNAL,
            };
            timer.event.thread = integer(parts.next()?)?;
        }
        b"ClockID:" => timer.clock = integer(parts.next()?)?,
        _ => {}
    }
    Some(name == b"ClockID:")
}
