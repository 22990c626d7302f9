//! `signalfd`. The signals that it would give are pending, and travel as such.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};

use super::{Carried, detail};
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::{Attempt, syscall};
use crate::shared::text::Failure;

#[derive(Clone, Copy)]
pub struct Signal {
    mask: u64,
}

impl Carried for Signal {
    const NAME: &[u8] = b"anon_inode:[signalfd]";

    fn save(descriptor: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        Ok(Signal { mask: detail(descriptor.number, "sigmask:", 16)? })
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        // SAFETY: the call reads the mask, and gives a new descriptor.
        unsafe {
            let made = syscall!(libc::SYS_signalfd4, -1_isize, &raw const self.mask, 8, 0);
            Ok(OwnedFd::from_raw_fd(made.or_cannot("make a signalfd")? as RawFd))
        }
    }
}
