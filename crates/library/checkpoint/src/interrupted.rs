//! Makes a system call that the stop signal interrupted go on as if nothing had happened.
//!
//! The tracer sees the call's number and its raw result, before the kernel turns that into `EINTR`. Most calls are
//! just made again. A transfer that was cut short, and a wait with a relative time, go on as a [`Continuation`].

pub mod continuation;
mod socket;
mod transfer;

use std::time::Duration;

use libc::{REG_R10, REG_R11, REG_RAX, REG_RDI, REG_RDX, REG_RIP, REG_RSI, user_regs_struct};

use self::continuation::Continuation;
use crate::clock;
use crate::tracer::Tracee;

const SYSCALL_BYTES: u64 = 2;

// The kernel's own results, which no program sees.
const ERESTARTSYS: i64 = -512;
const ERESTARTNOHAND: i64 = -514;
const ERESTART_RESTARTBLOCK: i64 = -516;
const EINTR: i64 = -libc::EINTR as i64;

// A thread that is about to go on with a call has one of these in r11, which the call then overwrites.
const ENDED_BY_ANY_HANDLER: u64 = u64::from_le_bytes(*b"cw-eintr");
const ENDED_UNLESS_RESTARTING: u64 = u64::from_le_bytes(*b"cw-again");

const MILLISECOND_NANOSECONDS: u128 = 1_000_000;

/// A call's number, and the arguments that a continuation may change.
#[derive(Clone, Copy)]
struct Call {
    number: i64,
    arguments: [u64; 4],
}

impl Call {
    fn at(number: i64, registers: &user_regs_struct) -> Call {
        Call { number, arguments: [registers.rdi, registers.rsi, registers.rdx, registers.r10] }
    }

    fn load(self, registers: &mut user_regs_struct) {
        registers.rax = self.number as u64;
        [registers.rdi, registers.rsi, registers.rdx, registers.r10] = self.arguments;
    }
}

/// How far a call has come, over all the stops that it has met.
#[derive(Clone, Copy, Default)]
struct Progress {
    bytes: u64,
    deadline: Option<Duration>,
    /// The `pollfd` for which it waits until that deadline, before it goes on.
    awaited: Option<u64>,
}

impl Progress {
    /// A wait that does not say how much of its time is left is taken to have begun at its first stop, so that it never
    /// ends early, and later stops add nothing.
    fn left_of(&mut self, whole: Duration) -> Duration {
        let now = clock::program_time();
        self.deadline.get_or_insert(now.saturating_add(whole)).saturating_sub(now)
    }
}

/// What remains of a call.
enum Rest {
    /// One call with these arguments.
    Plain([u64; 4]),
    /// The same, and the argument at this place is to point to these words.
    Pointing([u64; 4], usize, [u64; 2]),
    /// The end of one buffer of a vector, and then the buffers that follow.
    Vector { arguments: [u64; 4], end: [u64; 2], next: [u64; 4] },
    /// The same for a `msghdr`, whose address and control data have gone with its first bytes.
    Message { end: [u64; 2], following: Option<[u64; 2]> },
}

/// The registers with which a thread is to take the stop signal, or nothing if it must not take it yet.
pub fn mend(thread: Tracee, given: user_regs_struct) -> Option<user_regs_struct> {
    let (number, result) = (given.orig_rax as i64, given.rax as i64);
    // The instruction leaves its return address in rcx. `close` has done its work even if it was interrupted.
    if number < 0 || given.rcx != given.rip || number == libc::SYS_close {
        return Some(given);
    }
    let mark = match result {
        ERESTARTSYS => ENDED_UNLESS_RESTARTING,
        ERESTARTNOHAND | ERESTART_RESTARTBLOCK | EINTR | 1.. => ENDED_BY_ANY_HANDLER,
        _ => return Some(given),
    };
    let mut registers = given;
    let (call, mut progress) = match Continuation::leave(thread, &mut registers) {
        // That result counts no bytes.
        Some((_, Progress { awaited: Some(_), .. })) if result > 0 => return Some(given),
        Some(under_way) => under_way,
        None if number == libc::SYS_restart_syscall && result < 0 => {
            (restarted_wait(thread, &given)?, Progress::default())
        }
        None => (Call::at(number, &given), Progress::default()),
    };
    progress.bytes += result.max(0) as u64;
    let rest = if progress.bytes > 0 {
        let Some(rest) = transfer::rest(thread, call, progress.bytes) else { return Some(given) };
        Some(rest)
    } else {
        rest_of_wait(thread, call, &mut progress)
    };
    // A socket's time-out makes the kernel give `EINTR` itself, and begins again with each byte.
    progress.deadline.take_if(|_| result > 0);
    let may_time_out = result == EINTR || progress.awaited.is_some();
    let timed = may_time_out.then(|| socket::timed_wait(thread, call)).flatten();
    progress.awaited = timed.map(|(entry, _)| entry);
    let patience = timed.map_or(0, |(_, whole)| milliseconds(progress.left_of(whole)));
    registers.r11 = mark;
    match rest.or(timed.map(|_| Rest::Plain(call.arguments))) {
        Some(rest) => {
            Continuation::enter(thread, &mut registers, call, (progress, patience), rest)?;
            registers.r11 = ENDED_BY_ANY_HANDLER;
        }
        None => {
            call.load(&mut registers);
            registers.rip -= SYSCALL_BYTES;
        }
    }
    (registers.rcx, registers.orig_rax) = (registers.rip + SYSCALL_BYTES, u64::MAX);
    Some(registers)
}

/// Rounds up.
fn milliseconds(time: Duration) -> u64 {
    time.as_nanos().div_ceil(MILLISECOND_NANOSECONDS) as u64
}

/// Nothing if the call can be made again as it is.
fn rest_of_wait(thread: Tracee, call: Call, progress: &mut Progress) -> Option<Rest> {
    let mut arguments = call.arguments;
    let [first, second, ..] = arguments.map(|argument| argument as i32);
    let (place, remainder) = match call.number {
        libc::SYS_poll | libc::SYS_epoll_wait | libc::SYS_epoll_pwait => {
            let place = if call.number == libc::SYS_poll { 2 } else { 3 };
            let whole = Duration::from_millis(u64::try_from(arguments[place] as i32).ok()?);
            arguments[place] = milliseconds(progress.left_of(whole));
            return Some(Rest::Plain(arguments));
        }
        libc::SYS_nanosleep => (0, arguments[1]),
        libc::SYS_clock_nanosleep if second & libc::TIMER_ABSTIME == 0 => (2, arguments[3]),
        libc::SYS_futex if second & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT => (3, 0),
        libc::SYS_rt_sigtimedwait => (2, 0),
        libc::SYS_semtimedop | libc::SYS_epoll_pwait2 => (3, 0),
        _ => return None,
    };
    let counts_processor_time = call.number == libc::SYS_clock_nanosleep
        && (first < 0 || first == libc::CLOCK_PROCESS_CPUTIME_ID);
    let left = match remainder {
        0 if counts_processor_time => return None,
        0 => progress.left_of(read_time(thread, arguments[place])?),
        _ => read_time(thread, remainder)?,
    };
    Some(Rest::Pointing(arguments, place, [left.as_secs(), left.subsec_nanos().into()]))
}

fn read_time(thread: Tracee, address: u64) -> Option<Duration> {
    let [seconds, nanoseconds] = thread.read(address)?;
    let is_valid = seconds as i64 >= 0 && nanoseconds < 1_000_000_000;
    is_valid.then(|| Duration::new(seconds, nanoseconds as u32))
}

/// After `SIGSTOP` or a debugger, the kernel goes on with one of four waits, and does not say which. They are told
/// apart by their arguments. If two fit, the thread is left to finish its wait.
fn restarted_wait(thread: Tracee, registers: &user_regs_struct) -> Option<Call> {
    let [first, second, third, fourth] = Call::at(0, registers).arguments;
    let is_time = |address| read_time(thread, address).is_some();
    let is_place = |address| thread.read::<1>(address).is_some();
    let is_futex = is_place(first)
        && is_time(fourth)
        && matches!(
            second as i32 & libc::FUTEX_CMD_MASK,
            libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET
        );
    let is_private = second as i32 & libc::FUTEX_PRIVATE_FLAG != 0;
    let is_integer = |value: u64| matches!(value >> 32, 0 | 0xffff_ffff);
    let is_sleep = !is_place(first) && second as i32 == 0 && is_time(third);
    let has_entries = is_place(first) && !is_place(second) && !(is_futex && is_private);
    let fits = [
        (libc::SYS_futex, is_futex),
        (libc::SYS_clock_nanosleep, is_sleep),
        (libc::SYS_nanosleep, is_time(first) && (second == 0 || is_place(second))),
        (libc::SYS_poll, is_integer(third) && if second == 0 { !is_sleep } else { has_entries }),
    ];
    let mut numbers = fits.into_iter().filter_map(|(number, fits)| fits.then_some(number));
    numbers.next().filter(|_| numbers.next().is_none()).map(|number| Call::at(number, registers))
}

/// A call that a stopped thread is about to go on with.
pub struct Resumed<'a>(&'a mut [i64; 23]);

impl Resumed<'_> {
    pub fn of(context: &mut libc::ucontext_t) -> Option<Resumed<'_>> {
        let registers = &mut context.uc_mcontext.gregs;
        matches!(registers[REG_R11 as usize] as u64, ENDED_BY_ANY_HANDLER | ENDED_UNLESS_RESTARTING)
            .then_some(Resumed(registers))
    }

    /// Ends it as the kernel would have, for a handler of the program's with or without `SA_RESTART`.
    pub fn interrupt(self, restarts: bool) {
        if !restarts || self.0[REG_R11 as usize] as u64 == ENDED_BY_ANY_HANDLER {
            (self.0[REG_RAX as usize], self.0[REG_R11 as usize]) = (EINTR, 0);
            self.0[REG_RIP as usize] += SYSCALL_BYTES as i64;
        }
    }

    /// Makes a wait that ends at a monotonic time end as soon, on a clock that is behind by `nanoseconds`.
    /// Otherwise it could last for the difference between two nodes' uptimes.
    pub fn rebase_deadline(&self, nanoseconds: i64) {
        const SECOND: i64 = 1_000_000_000;
        let register = |which: i32| self.0[which as usize];
        let (first, second) = (register(REG_RDI) as i32, register(REG_RSI) as i32);
        let address = match register(REG_RAX) {
            libc::SYS_clock_nanosleep
                if (first, second) == (libc::CLOCK_MONOTONIC, libc::TIMER_ABSTIME) =>
            {
                register(REG_RDX)
            }
            libc::SYS_futex if second & !libc::FUTEX_PRIVATE_FLAG == libc::FUTEX_WAIT_BITSET => {
                register(REG_R10)
            }
            _ => return,
        };
        // SAFETY: the kernel has just read a timespec there, and one that was worked out from a clock
        // is in writable memory. A constant one, such as "never", is too large to be touched.
        if let Some(deadline) = unsafe { (address as *mut libc::timespec).as_mut() }
            && (1..i64::from(i32::MAX)).contains(&deadline.tv_sec)
        {
            let rebased = (deadline.tv_sec * SECOND + deadline.tv_nsec - nanoseconds).max(0);
            (deadline.tv_sec, deadline.tv_nsec) = (rebased / SECOND, rebased % SECOND);
        }
    }
}
