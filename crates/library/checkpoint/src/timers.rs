//! Interval timers and POSIX timers. Those that count elapsed time go on with the program's clock, as in a pause.

use std::time::Duration;

use crate::list::List;
use crate::shared::sys::{Attempt, Errno, SignalInfo, clock_nanoseconds, each_line_in, syscall};
use crate::shared::text::{Failure, failure, number, words};
use crate::signals::Taken;
use crate::usage::Account;
use crate::{clock, time_limit};

const SECOND: i64 = 1_000_000_000;
const MICROSECOND: i64 = 1000;

/// A timer that is set for the past fires at the next interrupt, within microseconds.
const FIRING_PATIENCE: Duration = Duration::from_millis(100);

/// A timer's setting at some moment.
#[derive(Clone, Copy, Default)]
pub struct Setting {
    /// The interval and the time left, as `itimerval` and `itimerspec` both lay them out.
    words: [i64; 4],
    read_at: Duration,
}

impl Setting {
    /// `call` is `getitimer`, `timer_gettime` or `timerfd_gettime`.
    pub fn read(call: i64, timer: i32) -> Result<Setting, Errno> {
        let mut words = [0; 4];
        // SAFETY: the words have the layout that either call fills.
        unsafe { syscall!(call, timer, words.as_mut_ptr()) }?;
        Ok(Setting { words, read_at: clock::program_time() })
    }

    /// The nanoseconds that are left now, which may be below zero. Nothing if the timer is stopped.
    fn left(self, unit: i64) -> Option<i64> {
        let passed = clock::program_time().saturating_sub(self.read_at).as_nanos() as i64;
        let left = self.value(unit);
        (left != 0).then(|| left - passed)
    }

    /// For a timer that counts nanoseconds.
    pub fn interval(self) -> i64 {
        self.words[0].saturating_mul(SECOND).saturating_add(self.words[1])
    }

    /// The nanoseconds that were left when it was read. Its fractions count in `unit` nanoseconds.
    pub fn value(self, unit: i64) -> i64 {
        self.words[2].saturating_mul(SECOND).saturating_add(self.words[3] * unit)
    }

    /// How often a timer that counts nanoseconds has expired since, and its setting now.
    pub fn caught_up(self) -> (u64, [i64; 4]) {
        let interval = self.interval();
        match self.left(1) {
            None => (0, self.words),
            Some(left @ 1..) => (0, self.with_value(left, 1)),
            Some(_) if interval == 0 => (1, [0; 4]),
            Some(left) => {
                let (periods, phase) = (-left / interval, -left % interval);
                (1 + periods as u64, self.with_value(interval - phase, 1))
            }
        }
    }

    /// The same interval with another value. Zero would stop the timer, so the least is one unit.
    fn with_value(self, nanoseconds: i64, unit: i64) -> [i64; 4] {
        let nanoseconds = nanoseconds.max(unit);
        [self.words[0], self.words[1], nanoseconds / SECOND, nanoseconds % SECOND / unit]
    }
}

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
pub struct Timer {
    id: i32,
    clock: i32,
    event: Event,
    setting: Setting,
    /// If its signal is pending, how long before the reading it first expired.
    overdue_nanoseconds: Option<i64>,
}

impl Timer {
    /// The process's POSIX timers by their ids, without their settings. A parked thread has little stack for this.
    pub fn list() -> Result<List<Timer>, Failure> {
        let (mut all, mut timer) = (List::new(), Timer::default());
        each_line_in(&mut [0; 1024], format_args!("/proc/self/timers"), |line| {
            if read_line(&mut timer, line) == Some(true) { all.push(timer) } else { Ok(()) }
        })?;
        all.sort_unstable_by_key(|timer| timer.id);
        Ok(all)
    }

    /// The same timer, with its present setting.
    fn read(self) -> Result<Timer, Errno> {
        Ok(Timer { setting: Setting::read(libc::SYS_timer_gettime, self.id)?, ..self })
    }

    /// The timer whose signal has just been taken, if it can send that again. Before Linux 6.13 a signal outlasts its
    /// timer's setting. And a new copy's processor time has no past in which periods could have begun.
    pub fn behind(signal: &SignalInfo, listed: &[Timer]) -> Option<Timer> {
        let timer = listed[listed.binary_search_by_key(&signal.timer()?, |it| it.id).ok()?];
        let setting = timer.read().ok()?.setting;
        let periods = setting.interval().saturating_mul(i64::from(signal.overruns()) + 1);
        let overdue = periods - setting.value(1);
        (overdue >= 0 && (timer.clock >= 0 || periods == 0)).then_some(Timer {
            setting,
            overdue_nanoseconds: Some(overdue),
            ..timer
        })
    }

    /// Has it send its signal again, and waits for that, so that the queue keeps its order.
    pub fn fire(self) -> Result<(), Errno> {
        let passed = clock::program_time().saturating_sub(self.setting.read_at).as_nanos() as i64;
        self.set_for_the_past(passed.saturating_add(self.overdue_nanoseconds.unwrap_or(0)))?;
        let deadline = clock::now() + FIRING_PATIENCE;
        // It reads as having one nanosecond left until then.
        while self.read()?.setting.value(1) == 1 && clock::now() < deadline {}
        Ok(())
    }

    /// Starts it in a new copy.
    fn resume(self) -> Result<(), Errno> {
        match self.setting.left(1).filter(|_| self.clock != PROCESS_CPU_CLOCK) {
            None => self.set(0, self.setting.words),
            Some(left @ 1..) => self.set(0, self.setting.with_value(left, 1)),
            Some(left) => self.set_for_the_past(-left),
        }
    }

    /// The kernel then keeps the timer's phase, and counts what it has missed.
    fn set_for_the_past(self, nanoseconds_ago: i64) -> Result<(), Errno> {
        let due = clock_nanoseconds(self.clock as usize) - nanoseconds_ago;
        self.set(libc::TIMER_ABSTIME, self.setting.with_value(due, 1))
    }

    fn set(self, flags: i32, words: [i64; 4]) -> Result<(), Errno> {
        // SAFETY: the words have the layout of an `itimerspec`.
        unsafe { syscall!(libc::SYS_timer_settime, self.id, flags, words.as_ptr(), 0) }.map(drop)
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
        let mut timers =
            Timers { intervals: Default::default(), posix: List::new(), spent_nanoseconds };
        for (which, setting) in (0..).zip(&mut timers.intervals) {
            *setting = Setting::read(libc::SYS_getitimer, which).or_cannot("read a timer")?;
        }
        Timer::list()?.iter().copied().try_for_each(|mut timer| {
            if timer.clock < 0 && timer.clock != PROCESS_CPU_CLOCK {
                return Err(failure!("it has a timer on the CPU time of a thread"));
            }
            if timer.event.notify == libc::SIGEV_THREAD_ID && !is_own_thread(timer.event.thread) {
                timer.event.notify = libc::SIGEV_NONE;
            }
            match timer.read() {
                // A running process has deleted it since.
                Err(Errno(libc::EINVAL)) => Ok(()),
                read => timers.posix.push(read.or_cannot("read a timer")?),
            }
        })?;
        Ok(timers)
    }

    /// Takes the signals that were pending after [`Timers::save`]. A timer that has expired in between is read
    /// again, or it would fire a second time.
    pub fn note_pending<'a>(
        &mut self,
        pending: impl Iterator<Item = &'a Taken>,
    ) -> Result<(), Failure> {
        for Taken { info, timer } in pending {
            let posix = |id| self.posix.binary_search_by_key(&id, |timer| timer.id).ok();
            if let Some(at) = info.timer().and_then(posix) {
                let read = timer.map_or_else(|| self.posix[at].read(), Ok);
                self.posix[at] = read.or_cannot("read a timer")?;
            } else if info.signal == libc::SIGALRM {
                let read = Setting::read(libc::SYS_getitimer, libc::ITIMER_REAL);
                let mut setting = read.or_cannot("read a timer")?;
                // While its signal is pending, a periodic one reads as having no time left. Any reads as having a
                // microsecond until the kernel has finished sending that.
                if let [seconds, fraction, 0, 0 | 1] = setting.words {
                    setting.words = [seconds, fraction, seconds, fraction];
                }
                self.intervals[libc::ITIMER_REAL as usize] = setting;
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
            for (which, setting) in (0..).zip(self.intervals) {
                let left = setting.left(MICROSECOND).filter(|_| which == libc::ITIMER_REAL);
                let words =
                    left.map_or(setting.words, |left| setting.with_value(left, MICROSECOND));
                syscall!(libc::SYS_setitimer, which, words.as_ptr(), 0).or_cannot("set a timer")?;
            }
        }
        // The others have been running since they sent their pending signals again.
        let mut stopped = self.posix.iter().filter(|timer| timer.overdue_nanoseconds.is_none());
        stopped.try_for_each(|timer| timer.resume()).or_cannot("set a timer")?;
        time_limit::resume(self.spent_nanoseconds).or_cannot("keep its limit on processor time")
    }
}

fn is_own_thread(id: i32) -> bool {
    // SAFETY: the call takes no pointer, and sends no signal.
    unsafe { syscall!(libc::SYS_tgkill, std::process::id(), id, 0) }.is_ok()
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
