//! The Unix socket to the agent, which carries messages and descriptors.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use causeway_wire::codec;
use causeway_wire::local::{ToAgent, ToRank};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use zeroize::{Zeroize, Zeroizing};

const READ_BYTES: usize = 8192;

/// Overwrites what reading messages has left below the caller's frame. They may have held keys.
#[inline(always)]
pub fn wipe_stack() {
    zeroize::zeroize_stack::<{ 4 * READ_BYTES }>();
}

/// The reading side. Whoever holds the library's lock writes to `stream`.
pub struct Connection {
    pub stream: Arc<UnixStream>,
    /// Keys pass through here, so no byte is left behind in it or freed unwiped.
    bytes: Zeroizing<Vec<u8>>,
    descriptors: VecDeque<OwnedFd>,
}

impl Connection {
    pub fn open(path: &str) -> io::Result<Self> {
        let stream = Arc::new(causeway_wire::socket::connect(path.as_ref(), path.as_ref())?);
        Ok(Self { stream, bytes: Zeroizing::default(), descriptors: VecDeque::new() })
    }

    /// The next message, if all of it has come. Never blocks, and fails once the agent has gone.
    pub fn next(&mut self) -> io::Result<Option<ToRank>> {
        loop {
            if let Some(message) = codec::take(&mut self.bytes)? {
                self.bytes.spare_capacity_mut().zeroize();
                if self.bytes.is_empty() {
                    self.bytes = Zeroizing::default();
                }
                return Ok(Some(message));
            }
            let mut block = [0; READ_BYTES];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(4))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
            let into = &mut [IoSliceMut::new(&mut block)];
            match rustix::net::recvmsg(&*self.stream, into, &mut control, flags) {
                Ok(read) if read.bytes == 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(read) => self.append(&block[..read.bytes]),
                Err(Errno::AGAIN) => return Ok(None),
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                    self.descriptors.extend(descriptors);
                }
            }
        }
    }

    fn append(&mut self, bytes: &[u8]) {
        let length = self.bytes.len() + bytes.len();
        if length > self.bytes.capacity() {
            let mut larger = Zeroizing::new(Vec::with_capacity(2 * length));
            larger.extend_from_slice(&self.bytes);
            self.bytes = larger;
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Its socket, and the descriptors of messages that have been read and not yet obeyed.
    pub fn footprint(&self) -> impl Iterator<Item = RawFd> {
        self.descriptors.iter().map(AsRawFd::as_raw_fd).chain([self.stream.as_raw_fd()])
    }

    /// The descriptor that came with the last message.
    pub fn descriptor(&mut self) -> io::Result<OwnedFd> {
        let lost = "a descriptor from the agent did not arrive; is this process at its limit of open files?";
        self.descriptors.pop_front().ok_or_else(|| io::Error::other(lost))
    }
}

/// A failure is left for the reading side to find. It reconnects, and says again how things stand.
pub fn write(stream: &UnixStream, message: &ToAgent) {
    write_frame(stream, &codec::frame(message));
}

/// Says whether all of it was written.
pub fn write_frame(stream: &UnixStream, mut rest: &[u8]) -> bool {
    while !rest.is_empty() {
        match rustix::net::send(stream, rest, SendFlags::NOSIGNAL | causeway_watch::OWN_SEND) {
            Ok(written) => rest = &rest[written..],
            Err(Errno::INTR) => {}
            Err(_) => {
                let _ = stream.shutdown(std::net::Shutdown::Both);
                return false;
            }
        }
    }
    true
}
