//! Handles and named integers.
//!
//! A predefined handle is the address of an object whose first word is the inner handle. Any other
//! is the inner handle itself, shifted up, with a bit that no such address has.

use std::sync::LazyLock;

use crate::argument::{Comm, Type};
use crate::file::FileHandle;
use crate::kind::*;
use crate::session::Session;
use crate::window::Win;

pub trait Scalar: Parameter {
    type Outer: Copy;

    /// # Safety
    /// A handle is null, or one that Open MPI's header or this library gave.
    unsafe fn inward(outer: Self::Outer) -> i32;

    fn outward(inner: i32) -> Self::Outer;

    #[inline(always)]
    fn note_communicator(_outer: Self::Outer, _place: &mut usize) {}
}

/// A row of the table that the library of Open MPI's names exports. Its last has no address.
#[repr(C)]
#[derive(Clone, Copy)]
struct Object {
    inner: i32,
    /// The null message has the inner handle of the null request.
    is_message: i32,
    address: usize,
}

/// In the order of their inner handles.
static OBJECTS: LazyLock<Vec<Object>> = LazyLock::new(|| {
    // SAFETY: the name ends in a zero byte.
    let table = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"causeway_open_mpi_objects".as_ptr()) };
    assert!(!table.is_null(), "only the library of Open MPI's names leads here");
    // SAFETY: reading stops at the last row.
    let rows = (0..).map(|at| unsafe { table.cast::<Object>().add(at).read() });
    let mut rows = Vec::from_iter(rows.take_while(|row| row.address != 0));
    rows.sort_by_key(|row| (row.inner, row.is_message));
    rows
});

macro_rules! handles {
    ($($kind:ty: $is_message:literal $(, $communicator:ident)?;)*) => {$(
        impl Scalar for $kind {
            type Outer = usize;

            #[inline(always)]
            unsafe fn inward(outer: usize) -> i32 {
                match outer {
                    0 => -1,
                    _ if outer & 1 == 1 => (outer >> 32) as i32,
                    // SAFETY: the caller vouches for the object.
                    _ => unsafe { *(outer as *const i32) },
                }
            }

            fn outward(inner: i32) -> usize {
                let found = OBJECTS.binary_search_by_key(&(inner, $is_message), |row| (row.inner, row.is_message));
                found.map_or((inner as usize) << 32 | 1, |at| OBJECTS[at].address)
            }

            $(fn note_communicator(outer: usize, $communicator: &mut usize) {
                *$communicator = outer;
            })?
        }
    )*};
}

handles! {
    Comm: 0, place;
    FileHandle: 0; GroupHandle: 0; HandlerHandle: 0; InfoHandle: 0; MessageHandle: 1; OpHandle: 0;
    RequestHandle: 0; Session: 0; Type: 0; TypeHandle: 0; Win: 0;
}

/// Each pair is Open MPI's number and MPICH's. Any other is the same in both.
macro_rules! constants {
    ($($kind:ty: $(($outer:literal, $inner:literal)),*;)*) => {$(
        #[allow(clippy::match_single_binding)]
        impl Scalar for $kind {
            type Outer = i32;

            #[inline(always)]
            unsafe fn inward(outer: i32) -> i32 {
                match outer { $($outer => $inner,)* other => other }
            }

            #[inline(always)]
            fn outward(inner: i32) -> i32 {
                match inner { $($inner => $outer,)* other => other }
            }
        }
    )*};
}

constants! {
    ArrayOrder: (0, 56), (1, 57);
    AttributeKey: (-1, 0x2400_0000), (0, 0x6440_0001), (1, 0x6440_0003), (2, 0x6440_0005), (3, 0x6440_0007),
        (4, 0x6440_000d), (5, 0x6440_000b), (6, 0x6440_0009), (7, 0x6600_0001), (8, 0x6600_0003), (9, 0x6600_0005),
        (10, 0x6600_0007), (11, 0x6600_0009);
    CombinerCode: (0, 1), (1, 2), (2, 3), (3, 4), (5, 6), (6, 7), (8, 9), (9, 10), (11, 12), (12, 13), (13, 14), (14, 15), (15, 16), (16, 17), (17, 18), (18, 19);
    Distribution: (0, 121), (1, 122), (2, 123);
    DistributionBlock: (-1, -49767);
    ErrorCode: (7, 19), (8, 7), (9, 8), (10, 9), (11, 10), (12, 11), (13, 12), (14, 13), (15, 14), (16, 15), (17, 16), (18, 17), (19, 18), (22, 53), (23, 22), (24, 46), (25, 23), (26, 52), (27, 24), (28, 25), (29, 26), (30, 27), (31, 29), (32, 31), (33, 30), (34, 28), (35, 32), (36, 48), (37, 47), (38, 33), (39, 34), (40, 35), (41, 36), (42, 37), (43, 38), (44, 39), (45, 40), (46, 49), (47, 50), (48, 41), (49, 51), (50, 42), (51, 43), (52, 44), (53, 45), (68, 55), (69, 56), (70, 58), (71, 57), (74, 76), (78, 75), (79, 77);
    LockType: (1, 234), (2, 235);
    Rank: (-1, -2), (-2, -1), (-4, -3);
    SplitType: (0, 1), (13, 2), (12, 3);
    Tag: ;
    TopologyCode: (1, 2), (2, 1);
    TypeClass: (1, 2), (2, 1);
}

impl Scalar for Assertions {
    type Outer = i32;

    unsafe fn inward(outer: i32) -> i32 {
        (0..).zip(ASSERTIONS).filter(|(bit, _)| outer >> bit & 1 == 1).map(|(_, inner)| inner).sum()
    }

    fn outward(inner: i32) -> i32 {
        (0..).zip(ASSERTIONS).filter(|(_, mask)| inner & mask != 0).map(|(bit, _)| 1 << bit).sum()
    }
}

/// MPICH's bit for each of Open MPI's, from the lowest.
const ASSERTIONS: [i32; 5] = [1024, 8192, 4096, 2048, 16384];
