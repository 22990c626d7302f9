//! The socket between a rank and a relative that stands still.

use std::cell::Cell;
use std::os::fd::{BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use causeway_watch::OWN_SEND;
use rustix::net::SendFlags;

use crate::list::List;
use crate::segments::exchange;
use crate::shared::image::{READY, Record};
use crate::shared::sys::{self, Attempt};
use crate::shared::text::{Failure, failure};

/// What a rank asks. A relative answers with an [outcome](Channel::outcome), and runs on after a failure.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// Run on. This has no answer.
    Resume,
    /// Install the seccomp program that follows, and send its listener.
    Watch,
    /// Send the processor time so far, the number of descriptors, and the inode of each. This order again asks for
    /// that descriptor.
    Lend,
    /// Send the exit status of the child whose pid follows.
    Examine,
    /// Note the kernel's state. What each child has spent follows.
    Seal,
    /// Write an image to the descriptor that follows.
    Write,
    /// In a new copy, after the descriptors: the temporary files are there.
    Finish,
    /// The stop is for a snapshot alone. This has no answer.
    Snapshot,
}

/// Dropping the rank's end resumes the relative. If the rank dies instead, so does the relative, since its
/// other copy may be the one that lives.
pub struct Channel(Cell<RawFd>);

impl Channel {
    pub fn new(socket: OwnedFd) -> Self {
        Self(Cell::new(socket.into_raw_fd()))
    }

    /// For a new copy, in which the old number means nothing.
    pub fn renew(&self, socket: OwnedFd) {
        self.0.set(socket.into_raw_fd());
    }

    pub fn number(&self) -> RawFd {
        self.0.get()
    }

    fn socket(&self) -> BorrowedFd<'_> {
        // SAFETY: this value owns the descriptor.
        unsafe { BorrowedFd::borrow_raw(self.number()) }
    }

    /// This passes the filter, whose listener may not have reached the keeper yet.
    fn write(&self, mut bytes: &[u8]) -> Result<(), Failure> {
        while !bytes.is_empty() {
            let sent = rustix::net::send(self.socket(), bytes, OWN_SEND | SendFlags::NOSIGNAL);
            bytes = &bytes[sent.map_err(|_| gone())?..];
        }
        Ok(())
    }

    fn read(&self, bytes: &mut [u8]) -> Result<(), Failure> {
        (sys::fill(self.number(), bytes) == Ok(bytes.len())).then_some(()).ok_or_else(gone)
    }

    pub fn send(&self, record: &impl Record) -> Result<(), Failure> {
        self.write(record.bytes())
    }

    pub fn receive<T: Record>(&self) -> Result<T, Failure> {
        let mut record = T::zeroed();
        self.read(record.bytes_mut()).map(|()| record)
    }

    pub fn send_bytes(&self, bytes: &[u8]) -> Result<(), Failure> {
        self.send(&(bytes.len() as u64)).and_then(|()| self.write(bytes))
    }

    pub fn receive_bytes(&self) -> Result<List<u8>, Failure> {
        let mut bytes = List::new();
        bytes.grow(self.receive::<u64>()? as usize)?;
        self.read(&mut bytes).map(|()| bytes)
    }

    pub fn send_descriptor(&self, file: BorrowedFd) -> Result<(), Failure> {
        exchange::send_descriptor(self.socket(), file, OWN_SEND).or_cannot("pass a descriptor on")
    }

    pub fn receive_descriptor(&self) -> Result<OwnedFd, Failure> {
        let file = exchange::receive_descriptor(self.socket()).ok().flatten();
        file.ok_or_else(|| {
            failure!("its processes together have too many open files, or one has ended")
        })
    }

    pub fn order(&self, order: Order) -> Result<(), Failure> {
        self.write(&[order as u8])
    }

    /// Nothing, if the rank has gone.
    pub fn next_order(&self) -> Option<Order> {
        use Order::{Examine, Finish, Lend, Resume, Seal, Snapshot, Watch, Write};
        let mut byte = [0];
        self.read(&mut byte).ok()?;
        [Resume, Watch, Lend, Examine, Seal, Write, Finish, Snapshot]
            .into_iter()
            .find(|&it| [it as u8] == byte)
    }

    pub fn report_success(&self) -> Result<(), Failure> {
        self.write(&[READY])
    }

    /// Closes a relative's end, after its reason if it has failed.
    pub fn close(self, outcome: Result<(), Failure>) {
        let _ = outcome.map_err(|failure| self.write(failure.bytes()));
        drop(sys::File(std::mem::ManuallyDrop::new(self).number()));
    }

    pub fn outcome(&self) -> Result<(), Failure> {
        let mut text = [0; size_of::<Failure>()];
        self.read(&mut text[..1])?;
        if text[0] == READY {
            return Ok(());
        }
        let _ = sys::fill(self.number(), &mut text[1..]);
        Err(Failure::from_bytes(text.split(|&byte| byte == 0).next().unwrap_or_default()))
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        // One that has failed or ended does not wait.
        let _ = self.order(Order::Resume);
        drop(sys::File(self.number()));
    }
}

fn gone() -> Failure {
    failure!("one of its processes has ended while it was copied")
}
