//! The variables that Fortran passes for `MPI_IN_PLACE` and its like, which are known by their addresses.
//!
//! They lie in the common blocks of MPICH's `mpif.h`, which Intel MPI and Cray MPICH share. A program
//! that names a block defines it too, and the loader then gives everyone the program's.

use causeway_mpi::Status;

data! {
    mpipriv1_: [i32; 7] = [0; 7];
    mpipriv2_: [i32; 6] = [0; 6];
    mpiprivc_: [u8; 2] = [0; 2];
    mpifcmb5_: i32 = 0;
    mpifcmb9_: i32 = 0;
    mpifcmba_: i32 = 0;
}

/// Gives each marker's block, its offset in bytes, and the variable in which C and the Fortran
/// libraries of other makers look its address up.
macro_rules! markers {
    ($($marker:ident = $block:ident + $offset:expr, $published:ident;)*) => {
        data! { $($published: usize = 0;)* }

        $(#[inline(always)]
        pub fn $marker() -> usize {
            (&raw const $block) as usize + $offset
        })*

        /// Another maker's Fortran library calls this before it first needs a marker. Intel's expects
        /// it here. MPICH's has its own, which this displaces, and which does no more.
        #[unsafe(export_name = "mpirinitf_")]
        pub extern "C" fn publish() {
            // SAFETY: every call stores the same values, in aligned words.
            unsafe { $((&raw mut $published).write_volatile($marker());)* }
        }
    };
}

markers! {
    bottom = mpipriv1_ + 0, MPIR_F_MPI_BOTTOM;
    status_ignore = mpipriv1_ + 8, MPI_F_STATUS_IGNORE;
    statuses_ignore = mpipriv2_ + 0, MPI_F_STATUSES_IGNORE;
    codes_ignore = mpipriv2_ + size_of::<Status>(), MPI_F_ERRCODES_IGNORE;
    no_argument_lists = mpiprivc_ + 0, MPI_F_ARGVS_NULL;
    no_arguments = mpiprivc_ + 1, MPI_F_ARGV_NULL;
    unweighted = mpifcmb5_ + 0, MPIR_F_MPI_UNWEIGHTED;
    weights_empty = mpifcmb9_ + 0, MPIR_F_MPI_WEIGHTS_EMPTY;
    automatic_buffer = mpifcmba_ + 0, MPIR_F_MPI_BUFFER_AUTOMATIC;
    // Last, because Intel's library takes this one for the sign that all are set.
    in_place = mpipriv1_ + 4, MPIR_F_MPI_IN_PLACE;
}
