//! What a call's arguments do not show about its socket.

use std::ffi::CStr;
use std::time::Duration;

use rustix::net::sockopt::{Timeout, socket_timeout};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::Call;
use crate::procfs;
use crate::tracer::Tracee;

/// The longest that `poll` can wait.
const PATIENCE_MAX: Duration = Duration::from_millis(i32::MAX as u64);

/// For a call on a socket that has a time-out, the `pollfd` for which it waits, and that time.
pub(super) fn timed_wait(thread: Tracee, call: Call) -> Option<(u64, Duration)> {
    let (events, direction) = match call.number {
        libc::SYS_read
        | libc::SYS_readv
        | libc::SYS_recvfrom
        | libc::SYS_recvmsg
        | libc::SYS_recvmmsg
        | libc::SYS_accept
        | libc::SYS_accept4 => (libc::POLLIN, Timeout::Recv),
        libc::SYS_write
        | libc::SYS_writev
        | libc::SYS_sendto
        | libc::SYS_sendmsg
        | libc::SYS_sendmmsg => (libc::POLLOUT, Timeout::Send),
        _ => return None,
    };
    let number = call.arguments[0] as i32;
    // To close a copy of a file's descriptor would end the rank's record locks.
    protocol(thread.descriptor_link(number).as_c_str())?;
    let pid = procfs::field(format_args!("/proc/{}/status", thread.id), "Tgid:", 10)?;
    let process = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok()?;
    let socket = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
    let time = socket_timeout(socket, direction).ok()?.filter(|&time| time <= PATIENCE_MAX)?;
    Some(((events as u64) << u32::BITS | number as u64, time))
}

pub(super) fn is_stream(link: &CStr) -> bool {
    protocol(link).is_some_and(|it| it.starts_with(b"UNIX-STREAM") || it.starts_with(b"TCP"))
}

/// Nothing, if the link leads to no socket.
fn protocol(link: &CStr) -> Option<[u8; 32]> {
    let (attribute, mut protocol) = (c"system.sockprotoname", [0u8; 32]);
    let arguments = [
        link.as_ptr() as usize,
        attribute.as_ptr() as usize,
        protocol.as_mut_ptr() as usize,
        protocol.len(),
        0,
    ];
    // SAFETY: both names end in zeros, and the kernel writes only inside `protocol`.
    unsafe { causeway_watch::unwatched(libc::SYS_getxattr, arguments) }.ok().map(|_| protocol)
}
