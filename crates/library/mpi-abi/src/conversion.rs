//! What C and Fortran share: handle and status conversions, and the data that MPICH exports.
//!
//! Executables and MPICH's Fortran library define some of these symbols themselves, and theirs then
//! win. So the data is only ever reached through its exported name, which the loader resolves.

use causeway_mpi::Status;

use crate::argument::{In, Out};
use crate::topology::{MPI_UNWEIGHTED, MPI_WEIGHTS_EMPTY};

/// Handles are the same integers in every language.
macro_rules! conversions {
    ($($kind:ident)*) => {$(
        conversions!(@each $kind: c2f f2c toint fromint);
    )*};
    (@each $kind:ident: $($way:ident)*) => {$(
        twins!(concat!("MPI_", stringify!($kind), "_", stringify!($way)), fn(handle: i32) -> i32 { handle });
    )*};
}

conversions!(Comm Errhandler Group Info Message Op Request Session Type Win);

/// So are statuses.
macro_rules! status_conversions {
    ($($name:ident)*) => {$(calls! {
        fn $name[no_mpif](from: In<Status>, to: Out<Status>) {
            ensure!(from.address() != 1 && to.address() != 1, Other, "MPI_STATUS_IGNORE cannot be converted");
            to.set(from.get()?)
        }
    })*};
}

status_conversions!(MPI_Status_c2f MPI_Status_f2c MPI_Status_c2f08 MPI_Status_f082c MPI_Status_f082f MPI_Status_f2f08);

data! {
    MPIR_C_MPI_UNWEIGHTED: usize = 0;
    MPIR_C_MPI_WEIGHTS_EMPTY: usize = 0;
    MPIR_fortran_true: i32 = 1;
    MPIR_fortran_false: i32 = 0;
    MPI_T_PVAR_ALL_HANDLES: isize = -1;
}

/// Gives `mpi_f08` the addresses that stand for no weights. An executable may hold these two variables
/// itself, as zeros, so they are set as MPI starts.
pub fn publish_markers() {
    crate::fortran::markers::publish();
    // SAFETY: only the Fortran library reads them, and not before MPI has started.
    unsafe {
        MPIR_C_MPI_UNWEIGHTED = std::ptr::from_ref(MPI_UNWEIGHTED) as usize;
        MPIR_C_MPI_WEIGHTS_EMPTY = std::ptr::from_ref(MPI_WEIGHTS_EMPTY) as usize;
    }
}
