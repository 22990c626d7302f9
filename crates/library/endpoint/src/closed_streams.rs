//! Keeps the library's descriptors off the numbers of standard streams that the program has closed.
//!
//! The program may print on, and its text would go into whatever had the number, if only for an instant.

use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};

use rustix::fs::{self, Mode, OFlags};
use rustix::stdio;

/// While this lasts, each such number has a placeholder, on which reads and writes fail as they did.
/// It cannot stay, since a program may count on `open` giving it the number. It travels in an image like any descriptor.
pub struct ClosedStreams(Vec<OwnedFd>);

impl ClosedStreams {
    pub fn hold() -> Self {
        let streams = [stdio::stdin(), stdio::stdout(), stdio::stderr()];
        let closed = streams.into_iter().filter(|stream| rustix::io::fcntl_getfd(stream).is_err());
        let open = |_| fs::open(c"/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
        Self(closed.filter_map(open).filter(|it| it.as_raw_fd() <= stdio::raw_stderr()).collect())
    }
}

impl Drop for ClosedStreams {
    fn drop(&mut self) {
        for placeholder in self.0.drain(..) {
            // The program may have put a stream of its own there since.
            if !fs::fcntl_getfl(&placeholder).is_ok_and(|flags| flags.contains(OFlags::PATH)) {
                let _ = placeholder.into_raw_fd();
            }
        }
    }
}
