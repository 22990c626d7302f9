//! The shared memory of one job on one node.
#![allow(unused_variables)]

mod parcel;

use std::io;
use std::os::fd::BorrowedFd;

use causeway_wire::MemberId;
pub use parcel::{Address, HEADER_BYTES, PARCEL_BYTES_MAX, Parcel};

/// The agent's side of a segment. Its loop is: `drain`, `deliver` what came in, `flush`, and when
/// `rest` allows it, sleep until `doorbell` is readable or the network has news.
pub struct Hub(());

impl Hub {
    pub fn create() -> io::Result<Self> {
        todo!()
    }
    /// The one descriptor that goes with each welcome.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        todo!()
    }
    /// Readable when a rank has rung. It does not block, and `rest` empties it.
    pub fn doorbell(&self) -> BorrowedFd<'_> {
        todo!()
    }
    /// Gives a member that said hello its slot.
    pub fn attach(&mut self, member: MemberId) -> io::Result<u32> {
        todo!()
    }
    /// Takes the slot back when the member's connection ends.
    pub fn detach(&mut self, member: MemberId) {
        todo!()
    }
    /// The attached members and their slots.
    pub fn neighbours(&self) -> Vec<(MemberId, u32)> {
        todo!()
    }
    /// Offers `forward` a fair share of each outbox, small lanes first, and counts what it took. On `false`
    /// the parcel stays, and holds back only its rank's parcels for the same domain and lane. Parcels
    /// for attached members are delivered here and never offered.
    pub fn drain(&mut self, forward: impl FnMut(Parcel<'_>) -> bool) -> usize {
        todo!()
    }
    /// Passes a parcel to its receiver. It never blocks: it is dropped if the receiver is not attached,
    /// or is so far behind that its bounded overflow queue is full.
    pub fn deliver(&mut self, parcel: Parcel<'_>) {
        todo!()
    }
    /// Wakes the receivers of what was delivered. Call it after each batch.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Asks the ranks to ring. Returns `false` if work came meanwhile, so that the caller must not sleep.
    /// Parcels that `forward` refused do not count: call `drain` again when the network has room.
    pub fn rest(&mut self) -> bool {
        todo!()
    }
}
