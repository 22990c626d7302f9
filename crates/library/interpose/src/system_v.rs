//! Reports the System V objects that a program asks for, since it cannot leave them behind.

use std::ffi::c_int;

use causeway_checkpoint::SystemV;
use libc::key_t;

fn noted(kind: SystemV, id: libc::c_long) -> c_int {
    kind.note(id as c_int);
    id as c_int
}

#[unsafe(no_mangle)]
extern "C" fn semget(key: key_t, count: c_int, flags: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    noted(SystemV::Semaphores, unsafe { libc::syscall(libc::SYS_semget, key, count, flags) })
}

#[unsafe(no_mangle)]
extern "C" fn msgget(key: key_t, flags: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    noted(SystemV::Queue, unsafe { libc::syscall(libc::SYS_msgget, key, flags) })
}

#[unsafe(no_mangle)]
extern "C" fn shmget(key: key_t, size: usize, flags: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    noted(SystemV::Segment, unsafe { libc::syscall(libc::SYS_shmget, key, size, flags) })
}
