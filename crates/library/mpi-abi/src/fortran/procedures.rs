//! The procedures of `mpif.h` and `use mpi` that are not calls of the table.

use std::ffi::CStr;

use crate::environment::{TICK_SECONDS, seconds};

/// Exports a procedure under each of several names. One in a module is `module.name`.
macro_rules! procedures {
    ($($($name:literal)+ => $signature:tt $(-> $result:ty)? $body:block)*) => {$(
        procedures!(@each [$signature $(-> $result)? $body] $($name)+);
    )*};
    (@each $function:tt $($name:literal)+) => {$(
        procedures!(@one $function $name);
    )+};
    (@one [$($function:tt)*] $name:literal) => {
        const _: () = {
            #[unsafe(export_name = concat!("causeway_fortran_", $name))]
            extern "C" fn procedure $($function)*
        };
    };
}

// A program may pass one variable for two arguments, so none is a reference that could be written.
type Place<T> = crate::argument::Out<T>;

fn store<T: Copy>(place: Place<T>, value: T) {
    let _ = place.set(value);
}

fn duplicate<T: Copy>(old: Place<T>, new: Place<T>, flag: Place<i32>, error: Place<i32>) {
    store(flag, old.get().and_then(|value| new.set(value)).is_ok().into());
    store(error, 0);
}

procedures! {
    "MPI_Wtime" => () -> f64 { seconds() }
    "MPI_Wtick" => () -> f64 { TICK_SECONDS }
    "MPI_Aint_add" => (base: &isize, distance: &isize) -> isize { base.wrapping_add(*distance) }
    "MPI_Aint_diff" => (first: &isize, second: &isize) -> isize { first.wrapping_sub(*second) }
    "MPI_Pcontrol" "MPI_F_sync_reg" "MPI_Conversion_fn_null" => () {}

    "MPI_Null_copy_fn" "MPI_Comm_null_copy_fn" "MPI_Type_null_copy_fn" "MPI_Win_null_copy_fn"
    => (_: usize, _: usize, _: usize, _: usize, _: usize, flag: Place<i32>, error: Place<i32>) {
        store(flag, 0);
        store(error, 0);
    }
    "MPI_Null_delete_fn" "MPI_Comm_null_delete_fn" "MPI_Type_null_delete_fn" "MPI_Win_null_delete_fn"
    => (_: usize, _: usize, _: usize, _: usize, error: Place<i32>) { store(error, 0) }
    "MPI_Dup_fn"
    => (_: usize, _: usize, _: usize, old: Place<i32>, new: Place<i32>, flag: Place<i32>, error: Place<i32>) {
        duplicate(old, new, flag, error)
    }
    "MPI_Comm_dup_fn" "MPI_Type_dup_fn" "MPI_Win_dup_fn"
    => (_: usize, _: usize, _: usize, old: Place<isize>, new: Place<isize>, flag: Place<i32>, error: Place<i32>) {
        duplicate(old, new, flag, error)
    }
}

/// `MPI_SIZEOF` has a procedure for each type, and another for its arrays.
macro_rules! sizes {
    ($($($type:literal)+ => $bytes:literal;)*) => {$($(
        sizes!(@one $type, "", $bytes);
        sizes!(@one $type, "v", $bytes);
    )+)*};
    (@one $type:literal, $array:literal, $bytes:literal) => {
        const _: () = {
            #[unsafe(export_name = concat!("causeway_fortran_mpi_sizeofs.mpi_sizeof_", $type, $array))]
            extern "C" fn procedure(_: usize, size: Place<i32>, error: Place<i32>) {
                store(size, $bytes);
                store(error, 0);
            }
        };
    };
}

sizes! {
    "ch" "i1" => 1;
    "i2" => 2;
    "i" "l" "r" => 4;
    "cx" "d" "i8" => 8;
}

/// `==` and `/=` on the types that wrap a handle.
macro_rules! comparisons {
    ($($type:literal)*) => {$(
        const _: () = {
            #[unsafe(export_name = concat!("causeway_fortran_mpi_constants.", $type, "eq"))]
            extern "C" fn equal(first: &i32, second: &i32) -> i32 {
                (first == second).into()
            }
            #[unsafe(export_name = concat!("causeway_fortran_mpi_constants.", $type, "neq"))]
            extern "C" fn unequal(first: &i32, second: &i32) -> i32 {
                (first != second).into()
            }
        };
    )*};
}

comparisons!("comm" "datatype" "errhandler" "file" "group" "info" "message" "op" "request" "session" "win");

/// Whether `function` has one of these standard names, in whichever Fortran library. Such as
/// `MPI_COMM_NULL_COPY_FN` are real subroutines, where C's are null pointers.
pub fn is_predefined(function: usize, names: &[&str]) -> bool {
    // SAFETY: `Dl_info` is plain data, which `dladdr` fills with strings that the loader keeps.
    let found = unsafe {
        let mut found = std::mem::zeroed::<libc::Dl_info>();
        if libc::dladdr(function as *const libc::c_void, &mut found) == 0
            || found.dli_sname.is_null()
        {
            return false;
        }
        CStr::from_ptr(found.dli_sname).to_string_lossy().to_ascii_lowercase()
    };
    // Each has several names, in which compilers put their own marks around the standard one.
    names.iter().any(|name| found.trim_end_matches('_').ends_with(name))
}
