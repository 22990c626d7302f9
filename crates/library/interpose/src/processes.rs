//! Lets `kill` find a rank that began on this rank's node, and that a move has put out of its sight.

use std::ffi::c_int;

use libc::pid_t;

#[unsafe(no_mangle)]
extern "C" fn kill(pid: pid_t, signal: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    let result = unsafe { libc::syscall(libc::SYS_kill, pid, signal) } as c_int;
    let is_unseen =
        result < 0 && std::io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH);
    match u32::try_from(pid) {
        Ok(pid) if is_unseen && causeway_checkpoint::temporary::lives_elsewhere(pid, signal) => 0,
        _ => result,
    }
}
