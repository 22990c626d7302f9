//! Interval timers and POSIX timers. They stand still while the process does.

use crate::list::List;
use crate::shared::sys::{Attempt, each_line, syscall};
use crate::shared::text::{Failure, failure, number, words};

/// The interval and the time left, as `itimerval` and `itimerspec` both lay them out.
type Setting = [i64; 4];

/// The clock id of the calling process's CPU time, as the kernel reports it.
const PROCESS_CPU_CLOCK: i32 = -6;

/// The kernel's `sigevent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    value: u64,
    signal: i32,
    notify: i32,
    thread: i32,
    padding: [i32; 11],
}

#[derive(Clone, Copy, Default)]
struct Timer {
    id: i32,
    clock: i32,
    event: Event,
    setting: Setting,
}

pub struct Timers {
    intervals: [Setting; 3],
    posix: List<Timer>,
}

impl Timers {
    pub fn save() -> Result<Timers, Failure> {
        let mut timers = Timers { intervals: [[0; 4]; 3], posix: List::new() };
        for (which, setting) in timers.intervals.iter_mut().enumerate() {
            // SAFETY: a setting has the layout of an itimerval.
            let _ = unsafe { syscall!(libc::SYS_getitimer, which, setting.as_mut_ptr()) };
        }
        let mut timer = Timer::default();
        each_line(format_args!("/proc/self/timers"), |line| {
            if read_line(&mut timer, line) != Some(true) {
                return Ok(());
            }
            if timer.clock < 0 && timer.clock != PROCESS_CPU_CLOCK {
                return Err(failure!("it has a timer on the CPU time of a thread"));
            }
            // SAFETY: a setting has the layout of an itimerspec.
            let _ =
                unsafe { syscall!(libc::SYS_timer_gettime, timer.id, timer.setting.as_mut_ptr()) };
            timers.posix.push(timer)
        })?;
        timers.posix.sort_unstable_by_key(|timer| timer.id);
        Ok(timers)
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

    pub fn start(&self) {
        // SAFETY: the settings are those that the old kernel gave.
        unsafe {
            for (which, setting) in self.intervals.iter().enumerate() {
                let _ = syscall!(libc::SYS_setitimer, which, running(setting).as_ptr(), 0);
            }
            for timer in self.posix.iter() {
                let setting = running(&timer.setting);
                let _ = syscall!(libc::SYS_timer_settime, timer.id, 0, setting.as_ptr(), 0);
            }
        }
    }
}

/// A periodic timer whose signal is pending reads as having no time left, which would switch it off.
fn running(setting: &Setting) -> Setting {
    match *setting {
        [seconds, fraction, 0, 0] => [seconds, fraction, seconds, fraction],
        other => other,
    }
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
