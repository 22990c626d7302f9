//! What Intel MPI's Fortran library takes from its C library, beyond what MPICH's does.
//!
//! It asks the loader for every symbol at once, so all must exist. Its attributes and operations
//! are beside ours, in [`crate::attribute`] and [`crate::op`].

use std::ffi::c_void;

use causeway_mpi::{Class, Error, handler};

use crate::argument::Text;

data! {
    MPII_F_TRUE: i32 = 1;
    MPII_F_FALSE: i32 = 0;
}

#[unsafe(no_mangle)]
extern "C" fn impi_malloc(bytes: usize) -> *mut c_void {
    // SAFETY: any size may be asked for.
    unsafe { libc::malloc(bytes) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn impi_realloc(memory: *mut c_void, bytes: usize) -> *mut c_void {
    // SAFETY: the caller had the memory from `impi_malloc`.
    unsafe { libc::realloc(memory, bytes) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn impi_free(memory: *mut c_void) {
    // SAFETY: as above.
    unsafe { libc::free(memory) }
}

/// The texts that follow are keys to Intel's catalogue of messages, so only the class is kept.
#[unsafe(no_mangle)]
extern "C" fn MPIR_Err_create_code(
    _last: i32,
    _fatal: i32,
    _: Text,
    _line: i32,
    class: i32,
) -> i32 {
    class
}

/// `MPI_ADDRESS` reports this way that an address does not fit in an `INTEGER`.
#[unsafe(no_mangle)]
extern "C-unwind" fn MPIR_Err_return_comm(_comm: usize, call: Text, code: i32) -> i32 {
    let call = String::from_utf8_lossy(call.bytes().unwrap_or_default());
    let class = Class::from_number(code).unwrap_or(Class::Other);
    handler::raise(&call, &Error::new(class, "Intel MPI's Fortran library refused the call"), None)
}
