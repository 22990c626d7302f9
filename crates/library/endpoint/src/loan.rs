//! Large messages on one node in a single copy, from the sender's memory into the receiver's.
//!
//! The kernel may refuse, for example between a rank that has moved here and one that has not. The
//! payload then goes through the ring, so nothing depends on this but speed.

use causeway_delivery::Loan;

use crate::random;

/// A random word at a fixed address. A reader that finds it there has read the right process, and
/// not one that took its number after it died.
pub struct Mark(Box<u64>);

impl Mark {
    pub fn new() -> Option<Self> {
        Some(Self(Box::new(u64::from_ne_bytes(random().ok()?))))
    }

    /// Makes all earlier loans fail, so that their receivers pull instead.
    pub fn renew(&mut self) {
        *self.0 = self.0.wrapping_add(1);
    }

    pub fn lend(&self, payload: &[u8]) -> Loan {
        Loan([payload.as_ptr().addr() as u64, (&raw const *self.0).addr() as u64, *self.0])
    }
}

/// Returns whether `into` now holds the start of the lent payload.
#[allow(unsafe_code)]
pub fn collect(process: i32, Loan([payload, mark_at, mark]): Loan, into: &mut [u8]) -> bool {
    // One call reads less than 2 GiB.
    const CALL_BYTES_MAX: usize = 1 << 30;
    into.chunks_mut(CALL_BYTES_MAX).enumerate().all(|(index, part)| {
        let (mut found, bytes) = ([0; 8], part.len());
        let base = (payload as usize).wrapping_add(index * CALL_BYTES_MAX);
        let vector =
            |iov_base: *mut u8, iov_len| libc::iovec { iov_base: iov_base.cast(), iov_len };
        let remote = [vector(base as *mut u8, bytes), vector(mark_at as *mut u8, 8)];
        let local = [vector(part.as_mut_ptr(), bytes), vector(found.as_mut_ptr(), 8)];
        // The C library's function is the program's, which ties the two ranks.
        // SAFETY: the kernel writes only to `part` and `found`, within their lengths.
        let read = unsafe {
            let (local, remote) = (local.as_ptr(), remote.as_ptr());
            libc::syscall(
                libc::SYS_process_vm_readv,
                process,
                local,
                2usize,
                remote,
                2usize,
                0usize,
            )
        };
        read as usize == bytes + 8 && u64::from_ne_bytes(found) == mark
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_is_good_only_with_its_mark_and_inside_the_lenders_memory() {
        let (mark, payload, mut into) = (Mark::new().unwrap(), [7; 100], [0; 100]);
        let (process, Loan([at, mark_at, value])) =
            (std::process::id() as i32, mark.lend(&payload));
        assert!(!collect(process, Loan([at, mark_at, !value]), &mut into));
        assert!(!collect(process, Loan([8, mark_at, value]), &mut into));
        into.fill(0);
        assert!(collect(process, mark.lend(&payload), &mut into) && into == payload);
    }
}
