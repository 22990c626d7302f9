//! Lends long runs of pages to the image's socket, so that only their reader copies them.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::pipe::{self, PipeFlags};

use crate::shared::image::Span;
use crate::shared::sys::{self, Errno, syscall};

/// The largest pipe that a user may have by default.
const PIPE_BYTES: usize = 1 << 20;
/// Copying a shorter run takes no longer than the second call, which the rank's keeper may have to see.
const LENT_BYTES_MIN: usize = 256 << 10;

/// The reader has this much to go on with while the next batch of pages is examined, if the host allows it.
const QUEUED_BYTES: usize = 4 << 20;

pub struct Lender {
    socket: RawFd,
    /// Its reading and writing ends. Without one, as under a container's filter, pages are copied.
    pipe: Option<(OwnedFd, OwnedFd)>,
    has_lent: bool,
}

impl Lender {
    /// The calling thread must block `SIGPIPE` for as long as this lasts.
    pub fn new(socket: RawFd) -> Self {
        let pipe = pipe::pipe_with(PipeFlags::CLOEXEC).ok();
        let pipe = pipe.filter(|(reader, _)| pipe::fcntl_setpipe_size(reader, PIPE_BYTES).is_ok());
        Self { socket, pipe, has_lent: false }
    }

    /// What the pages hold may be read at any time until [`Lender::await_return`] has returned.
    pub fn send(&mut self, mut span: Span) -> Result<(), Errno> {
        while span.length() >= LENT_BYTES_MIN && self.pipe.is_some() {
            if !core::mem::replace(&mut self.has_lent, true) {
                self.set_buffer(QUEUED_BYTES)?;
            }
            if let Err(error) = self.lend_some(&mut span) {
                // Whatever is left in the pipe goes with it, and is copied below.
                self.pipe = None;
                if error == Errno(libc::EPIPE) {
                    // The program must not get the signal that came with that.
                    sys::take_signal(sys::signal_bit(libc::SIGPIPE), Some([0, 0]));
                }
            }
        }
        sys::send_range(self.socket, span.start, span.length())
    }

    fn set_buffer(&self, bytes: usize) -> Result<(), Errno> {
        // SAFETY: the socket outlives this.
        let socket = unsafe { BorrowedFd::borrow_raw(self.socket) };
        Ok(rustix::net::sockopt::set_socket_send_buffer_size(socket, bytes)?)
    }

    /// Moves the span's start past all that reaches the socket.
    fn lend_some(&self, span: &mut Span) -> Result<(), Errno> {
        let (reader, writer) = self.pipe.as_ref().expect("the caller has checked");
        let vector = [span.start, span.length().min(PIPE_BYTES)];
        // SAFETY: `vector` has the layout of an iovec, and the call only reads the pages.
        let piped =
            unsafe { syscall!(libc::SYS_vmsplice, writer.as_raw_fd(), vector.as_ptr(), 1, 0) }?;
        let end = span.start + piped;
        while span.start < end {
            let (from, bytes) = (reader.as_raw_fd(), end - span.start);
            // SAFETY: the call takes no pointer but null ones.
            span.start += unsafe { syscall!(libc::SYS_splice, from, 0, self.socket, 0, bytes, 0) }?;
        }
        Ok(())
    }

    /// Waits until every lent page has been read, or the reader has gone.
    pub fn await_return(self) -> Result<(), Errno> {
        if !self.has_lent {
            return Ok(());
        }
        // A socket is writable once what is unread fills at most a quarter of its buffer. A quarter of the
        // smallest buffer is under a page.
        self.set_buffer(0)?;
        let mut wanted = libc::pollfd { fd: self.socket, events: libc::POLLOUT, revents: 0 };
        loop {
            // SAFETY: `wanted` is one whole pollfd.
            match unsafe { syscall!(libc::SYS_poll, &raw mut wanted, 1, -1_isize) } {
                Err(Errno::INTERRUPTED) => {}
                result => return result.map(drop),
            }
        }
    }
}
