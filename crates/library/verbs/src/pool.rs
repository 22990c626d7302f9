//! The only memory that a card sees: a slot for each datagram on its way in or out.

use std::io;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

/// The card puts a routing header before each datagram that it receives.
pub const HEADER_BYTES: usize = 40;
/// Room for that and the largest datagram, in whole cache lines.
pub const SLOT_BYTES: usize = 64 + 4096;
/// As much as a rank's UDP socket holds.
pub const RECEIVE_SLOTS: usize = 1024;
pub const SEND_SLOTS: usize = 512;
pub const POOL_BYTES: usize = (RECEIVE_SLOTS + SEND_SLOTS) * SLOT_BYTES;

pub struct Pool(*mut u8);

// SAFETY: It owns its mapping.
unsafe impl Send for Pool {}

impl Pool {
    pub fn new() -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: The kernel picks the place, and only that new mapping is advised.
        unsafe {
            let pool = Self(
                mmap_anonymous(std::ptr::null_mut(), POOL_BYTES, access, MapFlags::PRIVATE)?.cast(),
            );
            madvise(pool.0.cast(), POOL_BYTES, Advice::LinuxDontFork)?;
            Ok(pool)
        }
    }

    /// The slots for receiving come first.
    pub fn slot(&self, index: usize) -> *mut u8 {
        assert!(index < RECEIVE_SLOTS + SEND_SLOTS);
        self.0.wrapping_add(index * SLOT_BYTES)
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // SAFETY: Its device has taken it from the card.
        _ = unsafe { munmap(self.0.cast(), POOL_BYTES) };
    }
}
