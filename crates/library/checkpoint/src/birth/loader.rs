//! Keeps the dynamic loader working on a processor with more registers than the process began on.
//!
//! To bind a symbol at its first use, or to set up a thread-local variable, glibc saves the vector
//! registers on the stack. It measures their size once, at start, and a larger set would overrun it.

use std::sync::LazyLock;

use rustix::mm::{MprotectFlags, mprotect};

use crate::libraries::Libraries;
use crate::shared::text::{Failure, failure};

/// `and $-64, %rsp; sub SIZE(%rip), %rsp`, up to the distance to `SIZE`. Every trampoline since
/// glibc 2.26 makes its room so, and restores the stack pointer from a register.
const MAKES_ROOM: [u8; 7] = [0x48, 0x83, 0xe4, 0xc0, 0x48, 0x2b, 0x25];

/// The XSAVE area with AVX-512 and APX has 2,816 bytes, and the integer registers take up to 192.
const SAVE_AREA_BYTES: u64 = 3072;

/// The area's legacy part and header, below which no size can be.
const SAVE_AREA_BYTES_MIN: u64 = 576;

/// As on every x86-64 system. To ask, rustix would follow the kernel's pointer to the vDSO, which
/// Valgrind has unmapped.
const PAGE_BYTES: usize = 4096;

/// Makes the loader leave room for any processor's registers, and says whether it now does.
pub fn widen_save_area() -> bool {
    static WIDENED: LazyLock<bool> = LazyLock::new(|| {
        let mut sizes = Vec::new();
        Libraries::default().each_new(|code| {
            if is_loader(code) {
                sizes.extend(memchr::memmem::find_iter(code, &MAKES_ROOM).filter_map(|at| {
                    let (distance, next) = code[at + MAKES_ROOM.len()..].split_first_chunk()?;
                    Some(
                        next.as_ptr()
                            .addr()
                            .wrapping_add_signed(i32::from_le_bytes(*distance) as isize),
                    )
                }));
            }
        });
        !sizes.is_empty() && sizes.into_iter().all(widen)
    });
    *WIDENED
}

/// `struct r_debug`: a version, the first library, and the loader's function for debuggers to stop in.
pub(crate) fn debug_record() -> [*const u8; 3] {
    unsafe extern "C" {
        static _r_debug: [*const u8; 3];
    }
    // SAFETY: the loader sets these words before any other code runs.
    unsafe { _r_debug }
}

fn is_loader(code: &[u8]) -> bool {
    code.as_ptr_range().contains(&debug_record()[2])
}

fn widen(address: usize) -> bool {
    let size = address as *mut u64;
    let page = (address / PAGE_BYTES * PAGE_BYTES) as *mut _;
    // SAFETY: the loader reads a word there, and a larger one costs only stack. The page is in the
    // part that the loader has made read-only.
    unsafe {
        if (SAVE_AREA_BYTES_MIN..SAVE_AREA_BYTES).contains(&size.read())
            && mprotect(page, PAGE_BYTES, MprotectFlags::READ | MprotectFlags::WRITE).is_ok()
        {
            size.write(SAVE_AREA_BYTES);
            let _ = mprotect(page, PAGE_BYTES, MprotectFlags::READ);
        }
        size.read() >= SAVE_AREA_BYTES
    }
}

pub(crate) fn check() -> Result<(), Failure> {
    match widen_save_area() {
        true => Ok(()),
        false => Err(failure!("its dynamic loader saves registers in a way that is not known")),
    }
}
