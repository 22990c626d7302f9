//! Keeps the dynamic loader working on a processor with more registers than the process began on.
//!
//! To bind a symbol at its first use, or to set up a thread-local variable, glibc saves the vector
//! registers on the stack. It measures their size once, at start, and a larger set would overrun it.

use std::ffi::{c_int, c_void};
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
    let page = address / PAGE_BYTES * PAGE_BYTES;
    // SAFETY: the loader reads a word there, and a larger one costs only stack. The page gets back the
    // protection that it had.
    unsafe {
        let protect = |flags| mprotect(page as *mut _, PAGE_BYTES, flags);
        if (SAVE_AREA_BYTES_MIN..SAVE_AREA_BYTES).contains(&size.read())
            && protect(MprotectFlags::READ | MprotectFlags::WRITE).is_ok()
        {
            size.write(SAVE_AREA_BYTES);
            if is_sealed(page) {
                let _ = protect(MprotectFlags::READ);
            }
        }
        size.read() >= SAVE_AREA_BYTES
    }
}

/// Whether the loader made this page read-only once it had relocated it. The size for thread-local
/// variables lies among its ordinary data.
fn is_sealed(page: usize) -> bool {
    unsafe extern "C" fn seals(
        info: *mut libc::dl_phdr_info,
        _: usize,
        page: *mut c_void,
    ) -> c_int {
        // SAFETY: the dynamic linker describes a library that it keeps mapped during this call.
        let (base, segments) = unsafe {
            let info = &*info;
            (info.dlpi_addr, std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()))
        };
        let page_of = |offset: u64| base.wrapping_add(offset) as usize / PAGE_BYTES * PAGE_BYTES;
        let mut sealed = segments.iter().filter(|segment| segment.p_type == libc::PT_GNU_RELRO);
        let holds_page = |it: &libc::Elf64_Phdr| {
            (page_of(it.p_vaddr)..page_of(it.p_vaddr + it.p_memsz)).contains(&page.addr())
        };
        sealed.any(holds_page).into()
    }
    // SAFETY: `seals` takes its last argument for a number.
    unsafe { libc::dl_iterate_phdr(Some(seals), page as *mut _) != 0 }
}

pub(crate) fn check() -> Result<(), Failure> {
    match widen_save_area() {
        true => Ok(()),
        false => Err(failure!("its dynamic loader saves registers in a way that is not known")),
    }
}
