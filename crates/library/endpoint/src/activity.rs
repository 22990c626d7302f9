//! What a program does while it is outside MPI, as the kernel tells it, for `causeway status`.

use std::fs::read_to_string;

/// The system calls in which a thread sleeps for a file system.
const FILE_CALLS: [libc::c_long; 24] = [
    libc::SYS_open,
    libc::SYS_openat,
    libc::SYS_close,
    libc::SYS_stat,
    libc::SYS_lstat,
    libc::SYS_fstat,
    libc::SYS_newfstatat,
    libc::SYS_statx,
    libc::SYS_access,
    libc::SYS_faccessat,
    libc::SYS_faccessat2,
    libc::SYS_getdents64,
    libc::SYS_pread64,
    libc::SYS_pwrite64,
    libc::SYS_fsync,
    libc::SYS_fdatasync,
    libc::SYS_msync,
    libc::SYS_ftruncate,
    libc::SYS_mkdir,
    libc::SYS_rename,
    libc::SYS_renameat2,
    libc::SYS_unlink,
    libc::SYS_unlinkat,
    libc::SYS_flock,
];

/// What the main thread waits for, given whether the node has more threads than cores.
pub(crate) fn outside_mpi(is_crowded: bool) -> &'static str {
    let call = read_to_string("/proc/self/syscall").unwrap_or_default();
    match call.split(' ').next().and_then(|number| number.parse().ok()) {
        Some(number) if FILE_CALLS.contains(&number) => "a file",
        Some(libc::SYS_read | libc::SYS_write) => "a file, its input or its output",
        // A team's threads wait for each other in a futex, and -1 is a page fault.
        Some(libc::SYS_futex | -1) | None if is_crowded => {
            "nothing: it is computing, on a node with more threads than cores"
        }
        Some(libc::SYS_futex | -1) | None => "nothing: it is computing",
        Some(_) => "something outside MPI: it sleeps in a system call",
    }
}
