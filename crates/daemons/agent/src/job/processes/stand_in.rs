//! Sends a signal into a moved rank's pid namespace, as if its neighbour had.
//!
//! The kernel hides a sender that is outside the receiver's namespace. So a *stand-in* is started inside, with the
//! sender's pid, and makes the very call that the sender made.
#![allow(unsafe_code)]

use std::arch::asm;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use causeway_watch::SignalCall;
use causeway_wire::codec;
use rustix::io::Errno;
use rustix::net::SendFlags;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

const STACK_BYTES: usize = 64 << 10;
const PID_PATIENCE: Duration = Duration::from_secs(5);
const PID_POLL: Duration = Duration::from_millis(5);

/// Makes `call` in the namespace of the process `inside`, and gives the `keeper` its error number, or zero. After an
/// error nothing has been sent, and the keeper asks again.
///
/// One child does both, and outlives an agent that is killed. So a keeper never asks again for a signal that has gone.
pub fn send(call: &SignalCall, inside: u32, keeper: BorrowedFd) -> io::Result<()> {
    let open = |name| File::open(format!("/proc/{inside}/ns/{name}"));
    let (user, pids) = (open("user")?, open("pid")?);
    in_child(&mut || {
        // This fails where the rank has the agent's own.
        let _ = move_into_link_name_space(user.as_fd(), Some(LinkNameSpaceType::User));
        move_into_link_name_space(pids.as_fd(), Some(LinkNameSpaceType::ProcessID))?;
        let (outcome, mut room) = (repeat(call)?, [0; 16]);
        let answer = codec::frame_in(&outcome, &mut room).unwrap_or_default();
        rustix::net::send(keeper, answer, SendFlags::NOSIGNAL).map(drop)
    })
}

/// Gives the call's error number, or zero. `EEXIST` says that the sender's pid stays in use.
fn repeat(call: &SignalCall) -> Result<u8, Errno> {
    let ([first, second, third], details) = (call.arguments, call.details.as_ptr() as u64);
    let arguments = match call.number {
        libc::SYS_kill | libc::SYS_tkill | libc::SYS_tgkill => [first, second, third, 0],
        _ if call.details.len() != size_of::<libc::siginfo_t>() => return Err(Errno::INVAL),
        libc::SYS_rt_sigqueueinfo => [first, second, details, 0],
        libc::SYS_rt_tgsigqueueinfo => [first, second, third, details],
        _ => return Err(Errno::INVAL),
    };
    // A command of the receiver's may have got the sender's pid since the move.
    let deadline = Instant::now() + PID_PATIENCE;
    loop {
        match make_as(call.sender, call.number, arguments) {
            Err(Errno::EXIST) if Instant::now() < deadline => std::thread::sleep(PID_POLL),
            Err(Errno::EXIST) => return Ok(libc::EEXIST as u8),
            outcome => return outcome,
        }
    }
}

/// Starts a process with this pid, which makes one call and ends with its error number.
fn make_as(pid: u32, number: i64, arguments: [u64; 4]) -> Result<u8, Errno> {
    let mut how = [0usize; 10];
    how[0] = (libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_FILES) as usize;
    (how[8], how[9]) = (&raw const pid as usize, 1);
    let (child, mut status): (i64, c_int);
    // SAFETY: the child touches no stack, and this thread waits until it has ended. Its call only reads memory.
    unsafe {
        asm!(
            "syscall", "test rax, rax", "jnz 2f",
            "mov rax, r12", "mov rdi, r13", "mov rsi, r14", "syscall",
            "mov rdi, rax", "neg rdi", "mov eax, {exit}", "syscall",
            "2:",
            exit = const libc::SYS_exit,
            inlateout("rax") libc::SYS_clone3 => child,
            in("rdi") how.as_ptr(), in("rsi") size_of_val(&how),
            in("r12") number, in("r13") arguments[0], in("r14") arguments[1],
            in("rdx") arguments[2], in("r10") arguments[3],
            lateout("rcx") _, lateout("r11") _, options(nostack),
        );
        if child < 0 {
            return Err(Errno::from_raw_os_error(-child as i32));
        }
        status = 0;
        libc::waitpid(child as i32, &mut status, libc::__WALL);
    }
    Ok(libc::WEXITSTATUS(status) as u8)
}

/// Only a process with one thread can enter a user namespace. This one shares the agent's memory, since a copy of that
/// would take milliseconds.
fn in_child(work: &mut dyn FnMut() -> Result<(), Errno>) -> io::Result<()> {
    extern "C" fn begin(task: *mut c_void) -> c_int {
        // SAFETY: this is the closure below, whose thread waits for this process to end.
        unsafe { (*task.cast::<&mut dyn FnMut()>())() };
        0
    }
    let (mut outcome, mut stack) = (Err(Errno::INTR), [0u128; STACK_BYTES / size_of::<u128>()]);
    let mut task: &mut dyn FnMut() = &mut || outcome = work();
    // SAFETY: the stack is the child's alone, and the call returns once the child has left it.
    unsafe {
        let (top, how) = (stack.as_mut_ptr_range().end.cast(), libc::CLONE_VM | libc::CLONE_VFORK);
        match libc::clone(begin, top, how, (&raw mut task).cast()) {
            -1 => return Err(io::Error::last_os_error()),
            child => libc::waitpid(child, std::ptr::null_mut(), libc::__WALL),
        };
    }
    Ok(outcome?)
}
