//! Calls that name another process. A signal or a use of its memory ties a rank to that process's, and `kill`
//! finds a rank of this host that a move has put out of its sight.
//!
//! A watched rank's keeper sees all signals too, also those of commands. This serves before the watch begins.

use std::ffi::{c_int, c_long, c_uint, c_ulong};
use std::sync::atomic::{AtomicU64, Ordering};

use causeway_wire::local::{Shared, TieAnswer};
use libc::pid_t;

use crate::{next, ties};

/// The kernel's limit for `kernel.pid_max`.
const PIDS: usize = 1 << 22;

/// A bit for each pid that this rank is tied to in one way. Pages that stay untouched take no memory.
type Tied = [AtomicU64; PIDS / 64];
static SIGNALLED: Tied = [const { AtomicU64::new(0) }; _];
static REACHED: Tied = [const { AtomicU64::new(0) }; _];

/// Whether this is the calling process or its child, of which the agent need not hear.
fn is_own(pid: u32) -> bool {
    let how = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: the kernel fills in plain data, and reaps nothing. `errno` is the thread's own.
    unsafe {
        let (errno, mut info) = (*libc::__errno_location(), std::mem::zeroed::<libc::siginfo_t>());
        let is_child =
            libc::syscall(libc::SYS_waitid, libc::P_PID, pid, &raw mut info, how, 0) == 0;
        *libc::__errno_location() = errno;
        is_child || pid == std::process::id()
    }
}

fn tie_to(pid: u32, tied: &Tied, shared: Shared) {
    let Some(word) = tied.get(pid as usize / 64).filter(|_| pid > 1) else { return };
    let bit = 1 << (pid % 64);
    if word.load(Ordering::Relaxed) & bit == 0
        && !is_own(pid)
        && ties::tie(shared) == TieAnswer::Tied
    {
        word.fetch_or(bit, Ordering::Relaxed);
    }
}

/// Makes a call that signals a process or, since each rank leads one, its group.
fn send(target: pid_t, signal: c_int, call: impl FnOnce() -> c_long) -> c_int {
    let pid = target.unsigned_abs();
    if signal != 0 {
        tie_to(pid, &SIGNALLED, Shared::Signals(pid));
    }
    seek(pid, signal, call)
}

/// Makes a call for which the process must be in the caller's pid namespace.
fn reach(target: pid_t, call: impl FnOnce() -> c_long) -> c_int {
    let pid = target.unsigned_abs();
    tie_to(pid, &REACHED, Shared::Process(pid));
    seek(pid, libc::SIGKILL, call)
}

/// Makes the call, and asks the keeper about a pid that it does not find.
fn seek(pid: u32, signal: c_int, call: impl FnOnce() -> c_long) -> c_int {
    let result = call() as c_int;
    let is_unseen =
        result < 0 && std::io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH);
    if is_unseen && causeway_checkpoint::temporary::lives_elsewhere(pid, signal) {
        0
    } else {
        result
    }
}

#[unsafe(no_mangle)]
extern "C" fn kill(pid: pid_t, signal: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    send(pid, signal, || unsafe { libc::syscall(libc::SYS_kill, pid, signal) })
}

#[unsafe(no_mangle)]
extern "C" fn killpg(group: pid_t, signal: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    send(group, signal, || unsafe { next::killpg()(group, signal).into() })
}

#[unsafe(no_mangle)]
extern "C" fn tgkill(pid: pid_t, thread: pid_t, signal: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    send(pid, signal, || unsafe { libc::syscall(libc::SYS_tgkill, pid, thread, signal) })
}

#[unsafe(no_mangle)]
extern "C" fn sigqueue(pid: pid_t, signal: c_int, value: libc::sigval) -> c_int {
    // SAFETY: the value is only passed on.
    send(pid, signal, || unsafe { next::sigqueue()(pid, signal, value).into() })
}

#[unsafe(no_mangle)]
extern "C" fn pidfd_open(pid: pid_t, flags: c_uint) -> c_int {
    // SAFETY: the call takes no pointer.
    reach(pid, || unsafe { libc::syscall(libc::SYS_pidfd_open, pid, flags) })
}

/// Makes a call on another process's memory.
///
/// # Safety
/// The vectors must suit the call.
unsafe fn reach_into(call: c_long, pid: pid_t, vectors: [usize; 4], flags: c_ulong) -> isize {
    let ([ours, our_count, theirs, their_count], mut bytes) = (vectors, 0);
    reach(pid, || {
        // SAFETY: the caller vouches for the vectors.
        bytes = unsafe { libc::syscall(call, pid, ours, our_count, theirs, their_count, flags) };
        bytes.min(0)
    });
    bytes as isize
}

macro_rules! reaching {
    ($($name:ident $call:ident)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            pid: pid_t,
            ours: usize,
            our_count: usize,
            theirs: usize,
            their_count: usize,
            flags: c_ulong,
        ) -> isize {
            // SAFETY: these are the caller's arguments.
            unsafe { reach_into(libc::$call, pid, [ours, our_count, theirs, their_count], flags) }
        }
    )*};
}

reaching!(process_vm_readv SYS_process_vm_readv process_vm_writev SYS_process_vm_writev);
