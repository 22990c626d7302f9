//! Makes a system call that the stop signal interrupted start again.
//!
//! Sleeps and waits fail with EINTR after any handler, whatever its flags, and the signal frame no
//! longer says which call it was. The sender looks that up beforehand, and the handler checks it.

use libc::{REG_R10, REG_RAX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};

use crate::shared::sys::{PAGE, each_line};
use crate::shared::text::{number, words};

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const MOV_EAX: u8 = 0xb8;
const LOOK_BACK_BYTES: usize = 24;

const WAITS: [i64; 11] = [
    libc::SYS_nanosleep,
    libc::SYS_clock_nanosleep,
    libc::SYS_poll,
    libc::SYS_ppoll,
    libc::SYS_select,
    libc::SYS_pselect6,
    libc::SYS_pause,
    libc::SYS_rt_sigsuspend,
    libc::SYS_rt_sigtimedwait,
    libc::SYS_futex,
    libc::SYS_epoll_wait,
];

/// The call that a thread is blocked in, its stack pointer, and the address after the call.
fn blocked(thread: i32) -> Option<[u64; 3]> {
    let mut found = None;
    let read = each_line(format_args!("/proc/self/task/{thread}/syscall"), |line| {
        let call = words(line).next().and_then(|word| number(word, 10));
        let register = |at| number(words(line).nth(at)?.strip_prefix(b"0x")?, 16);
        found = call.and_then(|call| Some([call, register(7)?, register(8)?]));
        Ok(())
    });
    read.ok().and(found)
}

pub fn stack_pointer(thread: i32) -> Option<usize> {
    blocked(thread).map(|[_, pointer, _]| pointer as usize)
}

/// The call that a thread is blocked in and the address after it, packed to fit in a signal.
/// Without /proc/*/syscall there is no hint, and the handler reads the code instead.
pub fn hint(thread: i32) -> u64 {
    blocked(thread).map_or(0, |[call, _, address]| address << 16 | call & 0xffff)
}

/// Rewinds a context that has just seen EINTR to the start of its call, and says whether it did.
pub fn restart(context: &mut libc::ucontext_t, hint: u64) -> bool {
    let registers = &mut context.uc_mcontext.gregs;
    let address = registers[REG_RIP as usize];
    // The instruction leaves its return address in rcx.
    if registers[REG_RAX as usize] != -i64::from(libc::EINTR)
        || registers[REG_RCX as usize] != address
    {
        return false;
    }
    let length = LOOK_BACK_BYTES.min((address as usize - SYSCALL.len()) % PAGE + SYSCALL.len());
    // SAFETY: these bytes share their pages with the instruction that the thread has just run.
    let code =
        unsafe { std::slice::from_raw_parts((address as usize - length) as *const u8, length) };
    let hinted = (hint >> 16 == address as u64).then_some((hint & 0xffff) as i64);
    let call = hinted.filter(|&call| call != libc::SYS_restart_syscall).or_else(|| decode(code));
    let Some(call) = call.filter(|_| code.ends_with(&SYSCALL)) else { return false };
    registers[REG_RAX as usize] = call;
    registers[REG_RIP as usize] = address - SYSCALL.len() as i64;
    true
}

/// Undoes [`restart`], for a wait that a signal of the program's would have ended meanwhile.
pub fn cancel_restart(context: &mut libc::ucontext_t) {
    context.uc_mcontext.gregs[REG_RAX as usize] = -i64::from(libc::EINTR);
    context.uc_mcontext.gregs[REG_RIP as usize] += SYSCALL.len() as i64;
}

/// Makes a restarted wait that ends at a monotonic time end as soon, on a clock that is behind by
/// `nanoseconds`. Otherwise it could last for the difference between two nodes' uptimes.
pub fn rebase_deadline(context: &libc::ucontext_t, nanoseconds: i64) {
    const SECOND: i64 = 1_000_000_000;
    let register = |which: i32| context.uc_mcontext.gregs[which as usize];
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

/// The wait whose number `code` loads last, for a thread that entered it after the hint was taken.
fn decode(code: &[u8]) -> Option<i64> {
    let loads = code.windows(5).rev().filter(|bytes| bytes[0] == MOV_EAX);
    loads
        .map(|bytes| i64::from(u32::from_le_bytes(std::array::from_fn(|at| bytes[at + 1]))))
        .find(|call| WAITS.contains(call))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_is_read_from_the_code() {
        let sleep = [0xb8, 0xe6, 0, 0, 0, 0x48, 0x89, 0xde, 0x0f, 0x05];
        assert_eq!(decode(&sleep), Some(libc::SYS_clock_nanosleep));
        assert_eq!(decode(&[0xb8, 3, 0, 0, 0, 0x0f, 0x05]), None);
    }
}
