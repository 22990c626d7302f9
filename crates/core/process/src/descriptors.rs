//! Keeps the descriptors that this process has inherited from the programs that it starts.

use std::io;
use std::os::fd::{BorrowedFd, RawFd};

use rustix::io::{FdFlags, fcntl_setfd};

/// For before the start of a program that may outlive this one. It would hold its caller's locks and pipes.
#[allow(unsafe_code)]
pub fn withhold_descriptors() -> io::Result<()> {
    for entry in std::fs::read_dir("/proc/self/fd")? {
        if let Ok(number @ 3..) = entry?.file_name().to_string_lossy().parse::<RawFd>() {
            // SAFETY: if another thread has closed it, the call fails. If one has used the number again, that
            // descriptor has the flag already.
            fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::CLOEXEC).ok();
        }
    }
    Ok(())
}
