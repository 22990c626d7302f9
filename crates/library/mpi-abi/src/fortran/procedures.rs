//! The procedures of Fortran that are not calls of the table.

use std::ffi::CStr;

use causeway_mpi::Status;

use crate::environment::{TICK_SECONDS, seconds};

/// Exports a procedure under each of several names. One that only a module has is `module.name`.
macro_rules! procedures {
    ($($($name:literal)+ => $signature:tt $(-> $result:ty)? $body:block)*) => {$(
        procedures!(@each [$signature $(-> $result)? $body] $($name)+);
    )*};
    (@each $function:tt $($name:literal)+) => {$(
        procedures!(@one $function $name);
    )+};
    (@one [$($function:tt)*] $($part:literal)+) => {
        const _: () = {
            #[unsafe(export_name = concat!("causeway_procedure_", $($part),+))]
            extern "C" fn procedure $($function)*
        };
    };
}

/// Not a reference, since a program may pass one variable twice, or leave the error code out.
type Variable<T> = crate::argument::Out<T>;

fn duplicate<T: Copy>(
    old: Variable<T>,
    new: Variable<T>,
    flag: Variable<i32>,
    error: Variable<i32>,
) {
    flag.set_if_given(old.get().and_then(|value| new.set(value)).is_ok().into());
    error.set_if_given(0);
}

procedures! {
    "MPI_Wtime" => () -> f64 { seconds() }
    "MPI_Wtick" => () -> f64 { TICK_SECONDS }
    "MPI_Aint_add" => (base: &isize, distance: &isize) -> isize { base.wrapping_add(*distance) }
    "MPI_Aint_diff" => (first: &isize, second: &isize) -> isize { first.wrapping_sub(*second) }
    "MPI_Pcontrol" "MPI_F_sync_reg" "MPI_Conversion_fn_null" "MPI_Conversion_fn_null_c" => () {}
    "mpi_f08_types.mpi_status_f2f08" "mpi_f08_types.mpi_status_f082f"
    => (from: Variable<Status>, to: Variable<Status>, error: Variable<i32>) {
        error.set_if_given(from.get().and_then(|status| to.set(status)).map_or_else(|cause| cause.class() as i32, |()| 0))
    }

    "MPI_Null_copy_fn" "MPI_Comm_null_copy_fn" "MPI_Type_null_copy_fn" "MPI_Win_null_copy_fn"
    => (_: usize, _: usize, _: usize, _: usize, _: usize, flag: Variable<i32>, error: Variable<i32>) {
        flag.set_if_given(0);
        error.set_if_given(0);
    }
    "MPI_Null_delete_fn" "MPI_Comm_null_delete_fn" "MPI_Type_null_delete_fn" "MPI_Win_null_delete_fn"
    => (_: usize, _: usize, _: usize, _: usize, error: Variable<i32>) { error.set_if_given(0) }
    "MPI_Dup_fn"
    => (_: usize, _: usize, _: usize, old: Variable<i32>, new: Variable<i32>, flag: Variable<i32>, error: Variable<i32>) {
        duplicate(old, new, flag, error)
    }
    "MPI_Comm_dup_fn" "MPI_Type_dup_fn" "MPI_Win_dup_fn"
    => (_: usize, _: usize, _: usize, old: Variable<isize>, new: Variable<isize>, flag: Variable<i32>, error: Variable<i32>) {
        duplicate(old, new, flag, error)
    }
}

/// `MPI_SIZEOF` has a procedure for each type. In `use mpi` another is for its arrays.
macro_rules! sizes {
    ($($($type:literal)*, $($f08_type:literal)* => $bytes:literal;)*) => {$(
        $(sizes!(@one $bytes, "mpi_sizeofs.mpi_sizeof_", $type);
        sizes!(@one $bytes, "mpi_sizeofs.mpi_sizeof_", $type, "v");)*
        $(sizes!(@one $bytes, "mpi_f08_types.mpi_sizeof_", $f08_type);)*
    )*};
    (@one $bytes:literal, $($name:literal),*) => {
        procedures!(@one [(_: usize, size: Variable<i32>, error: Variable<i32>) {
            size.set_if_given($bytes);
            error.set_if_given(0);
        }] $($name)*);
    };
}

sizes! {
    "ch" "i1", "character" "xint8" => 1;
    "i2", "xint16" => 2;
    "i" "l" "r", "logical" "xint32" "xreal32" => 4;
    "cx" "d" "i8", "xcomplex32" "xint64" "xreal64" => 8;
    , "xcomplex64" "xreal128" => 16;
    , "xcomplex128" => 32;
}

/// `==` and `/=` on the types that wrap a handle. `mpi_f08` also compares one with an integer.
macro_rules! comparisons {
    ($($type:literal)*) => {$(
        comparisons!(@both $type, ==, "eq");
        comparisons!(@both $type, !=, "neq");
    )*};
    (@both $type:literal, $operator:tt, $word:literal) => {
        comparisons!(@each $operator ["mpi_constants." $type $word] ["mpi_f08_types.mpi_" $type "_" $word]
            ["mpi_f08_types.mpi_" $type "_f08_" $word "_f"] ["mpi_f08_types.mpi_" $type "_f_" $word "_f08"]);
    };
    (@each $operator:tt $([$($name:literal)*])*) => {$(
        procedures!(@one [(first: &i32, second: &i32) -> i32 { (first $operator second).into() }] $($name)*);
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
