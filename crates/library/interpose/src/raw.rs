//! `syscall`, through which Rust's, Perl's and Node's runtimes make some of their calls.

use std::arch::naked_asm;
use std::ffi::{c_int, c_long};

use crate::clocks;
use crate::identity::{NUMBERS, by_number};

#[unsafe(no_mangle)]
#[unsafe(naked)]
unsafe extern "C" fn syscall() {
    naked_asm!(
        ".cfi_startproc",
        ".irp number, {}, {}, {}, {}, {}", "cmp edi, \\number", "je {stat}", ".endr",
        ".irp number, {}, {}, {}", "cmp edi, \\number", "je {clock}", ".endr",
        "cmp edi, {getdents}", "je {list}",
        ".irp number, {get_affinity}, {set_affinity}", "cmp edi, \\number", "je {affinity}", ".endr",
        "cmp edi, {ring}", "je {withhold}",
        ".irp number, {landlock}, {rseq}", "cmp edi, \\number", "je {note}", ".endr",
        "jmp {other}",
        ".cfi_endproc",
        const NUMBERS[0], const NUMBERS[1], const NUMBERS[2], const NUMBERS[3], const NUMBERS[4],
        const clocks::NUMBERS[0], const clocks::NUMBERS[1], const clocks::NUMBERS[2],
        stat = sym by_number,
        clock = sym clocks::by_number,
        getdents = const libc::SYS_getdents64,
        list = sym crate::listing::by_number,
        get_affinity = const libc::SYS_sched_getaffinity,
        set_affinity = const libc::SYS_sched_setaffinity,
        affinity = sym crate::affinity::by_number,
        ring = const libc::SYS_io_uring_setup,
        withhold = sym withhold,
        landlock = const libc::SYS_landlock_restrict_self,
        rseq = const libc::SYS_rseq,
        note = sym note,
        other = sym call,
    )
}

/// What the C library's does. Like that it has no frame, since a call such as `vfork` returns twice.
///
/// # Safety
/// The arguments must suit the call.
#[unsafe(naked)]
pub unsafe extern "C" fn call(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> c_long {
    naked_asm!(
        ".cfi_startproc",
        "mov rax, rdi", "mov rdi, rsi", "mov rsi, rdx", "mov rdx, rcx",
        "mov r10, r8", "mov r8, r9", "mov r9, [rsp + 8]",
        "syscall",
        "mov rdi, rax", "cmp rax, -4095", "jae {fail}", "ret",
        ".cfi_endproc",
        fail = sym fail,
    )
}

/// The C library has no function for these two calls, each of which changes its thread for good.
unsafe extern "C" fn note(
    number: c_int,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
) -> c_long {
    match number.into() {
        libc::SYS_rseq => causeway_cores::forbid_turns(),
        _ => causeway_checkpoint::note_landlock_rules(),
    }
    // SAFETY: these are the caller's arguments.
    unsafe { call(number.into(), first, second, third, fourth, 0, 0) }
}

/// No keeper sees what an `io_uring` does to files, so a watched rank gets none. libuv makes one as it starts, before the
/// watch, and does as well without.
extern "C" fn withhold() -> c_long {
    fail((-libc::ENOSYS).into())
}

extern "C" fn fail(result: c_long) -> c_long {
    // SAFETY: this is the thread's own.
    unsafe { *libc::__errno_location() = -result as i32 };
    -1
}
