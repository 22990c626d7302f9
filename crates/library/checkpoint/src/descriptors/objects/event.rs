//! `eventfd`.

use std::os::fd::{AsFd, OwnedFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::io;

use super::{Carried, detail};
use crate::descriptors::{Descriptor, borrow, write_all};
use crate::list::List;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::Failure;

#[derive(Clone, Copy)]
pub struct Event {
    count: u64,
    is_semaphore: bool,
}

impl Carried for Event {
    const NAME: &[u8] = b"anon_inode:[eventfd]";

    fn save(descriptor: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        let count = detail(descriptor.number, "eventfd-count:", 16)?;
        let is_semaphore = is_semaphore(descriptor.number, count).or_cannot("read an eventfd")?;
        Ok(Event { count, is_semaphore })
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        let mut kind = EventfdFlags::empty();
        kind.set(EventfdFlags::SEMAPHORE, self.is_semaphore);
        let event = eventfd(0, kind).or_cannot("make an eventfd")?;
        write_all(event.as_fd(), &self.count.to_ne_bytes()).or_cannot("set an eventfd")?;
        Ok(event)
    }
}

/// Kernels before 6.5 do not show this, so it is tried.
fn is_semaphore(number: RawFd, count: u64) -> Result<bool, Errno> {
    let add = |value: u64| io::write(borrow(number), &value.to_ne_bytes());
    let take = || {
        let mut value = [0; 8];
        io::read(borrow(number), &mut value).map(|_| u64::from_ne_bytes(value))
    };
    let added = 2u64.saturating_sub(count);
    add(added)?;
    let taken = take()?;
    // This brings the count back.
    match taken.checked_sub(added) {
        Some(owed) => drop(add(owed)?),
        None => drop(take()?),
    }
    Ok(taken == 1)
}
