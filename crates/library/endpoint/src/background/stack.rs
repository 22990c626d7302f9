//! The size of the background thread's stack.

use std::ffi::{c_int, c_void};

/// Rust's own default. No code of the program's runs on this thread.
const USABLE_BYTES: usize = 2 << 20;

/// The C library puts the thread's copy of every thread-local variable inside the stack that is
/// asked for, and OpenMP's `threadprivate` arrays can be far larger than a stack.
#[allow(unsafe_code)]
pub fn bytes() -> usize {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, sum: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it keeps mapped, and `sum` is the one below.
        let (headers, sum) = unsafe {
            let headers =
                std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            (headers, &mut *sum.cast::<usize>())
        };
        let blocks = headers.iter().filter(|header| header.p_type == libc::PT_TLS);
        *sum += blocks.map(|block| (block.p_memsz + block.p_align) as usize).sum::<usize>();
        0
    }
    let mut sum = USABLE_BYTES;
    // SAFETY: `add` gets the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut sum).cast()) };
    sum
}
