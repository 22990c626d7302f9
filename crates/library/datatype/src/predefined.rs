//! The predefined types, with MPICH's handles and the x86-64 representation of each.

/// How the bytes of one number are to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scalar {
    I8,
    I16,
    I32,
    I64,
    I128,
    U8,
    U16,
    U32,
    U64,
    F16,
    /// The upper half of an `F32`.
    BF16,
    F32,
    F64,
    /// C's `long double`: the x87 format, padded to 16 bytes.
    F80,
    /// Fortran's `REAL*16`.
    F128,
}

impl Scalar {
    pub const fn size(self) -> usize {
        match self {
            I8 | U8 => 1,
            I16 | U16 | F16 | BF16 => 2,
            I32 | U32 | F32 => 4,
            I64 | U64 | F64 => 8,
            I128 | F80 | F128 => 16,
        }
    }

    pub fn is_floating(self) -> bool {
        matches!(self, F16 | BF16 | F32 | F64 | F80 | F128)
    }
}

/// The groups of types to which the standard applies each reduction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Integer,
    Floating,
    /// Two scalars that count as one element.
    Complex,
    Logical,
    Byte,
    /// A value and an index of this scalar, which count as two elements.
    Pair(Scalar),
    /// Data that no arithmetic applies to.
    Opaque,
    /// `MPI_LB`, which holds no data.
    LowerMarker,
    /// `MPI_UB`, which holds no data.
    UpperMarker,
}

/// One predefined type.
#[derive(Debug, PartialEq, Eq)]
pub struct Predefined {
    pub name: &'static str,
    pub handle: i32,
    pub family: Family,
    pub scalar: Scalar,
    /// The size of `scalar` in the external32 format.
    pub(crate) external_size: usize,
}

impl Predefined {
    pub fn all() -> &'static [Predefined] {
        TABLE
    }

    /// The packed size in bytes.
    pub fn size(&self) -> usize {
        match self.family {
            LowerMarker | UpperMarker => 0,
            Complex => 2 * self.scalar.size(),
            Pair(index) => self.scalar.size() + index.size(),
            _ => self.scalar.size(),
        }
    }

    /// Each scalar in order, with its size in the external32 format.
    pub(crate) fn scalars(&self) -> impl Iterator<Item = (Scalar, usize)> {
        let first = (self.scalar, self.external_size);
        match self.family {
            LowerMarker | UpperMarker => [None, None],
            Complex => [Some(first), Some(first)],
            Pair(index) => [Some(first), Some((index, index.size()))],
            _ => [Some(first), None],
        }
        .into_iter()
        .flatten()
    }
}

use Family::*;
use Scalar::*;

const fn row(name: &'static str, handle: u32, family: Family, scalar: Scalar) -> Predefined {
    Predefined { name, handle: handle as i32, family, scalar, external_size: scalar.size() }
}

const fn narrowed(predefined: Predefined, external_size: usize) -> Predefined {
    Predefined { external_size, ..predefined }
}

pub(crate) static TABLE: &[Predefined] = &[
    // MPICH lets the character types take part in arithmetic, and programs rely on it.
    row("MPI_CHAR", 0x4c000101, Integer, I8),
    row("MPI_CHARACTER", 0x4c00011a, Integer, I8),
    row("MPI_SIGNED_CHAR", 0x4c000118, Integer, I8),
    row("MPI_UNSIGNED_CHAR", 0x4c000102, Integer, U8),
    row("MPI_BYTE", 0x4c00010d, Byte, U8),
    narrowed(row("MPI_WCHAR", 0x4c00040e, Opaque, U32), 2),
    row("MPI_SHORT", 0x4c000203, Integer, I16),
    row("MPI_UNSIGNED_SHORT", 0x4c000204, Integer, U16),
    row("MPI_INT", 0x4c000405, Integer, I32),
    row("MPI_UNSIGNED", 0x4c000406, Integer, U32),
    narrowed(row("MPI_LONG", 0x4c000807, Integer, I64), 4),
    narrowed(row("MPI_UNSIGNED_LONG", 0x4c000808, Integer, U64), 4),
    row("MPI_LONG_LONG_INT", 0x4c000809, Integer, I64),
    row("MPI_UNSIGNED_LONG_LONG", 0x4c000819, Integer, U64),
    row("MPI_FLOAT", 0x4c00040a, Floating, F32),
    row("MPI_DOUBLE", 0x4c00080b, Floating, F64),
    row("MPI_LONG_DOUBLE", 0x4c00100c, Floating, F80),
    row("MPIX_C_FLOAT16", 0x4c000246, Floating, F16),
    row("MPIX_BFLOAT16", 0x4c00024c, Floating, BF16),
    row("MPI_PACKED", 0x4c00010f, Opaque, U8),
    row("MPI_LB", 0x4c000010, LowerMarker, U8),
    row("MPI_UB", 0x4c000011, UpperMarker, U8),
    row("MPI_FLOAT_INT", 0x8c000000, Pair(I32), F32),
    row("MPI_DOUBLE_INT", 0x8c000001, Pair(I32), F64),
    narrowed(row("MPI_LONG_INT", 0x8c000002, Pair(I32), I64), 4),
    row("MPI_SHORT_INT", 0x8c000003, Pair(I32), I16),
    row("MPI_LONG_DOUBLE_INT", 0x8c000004, Pair(I32), F80),
    row("MPI_2INT", 0x4c000816, Pair(I32), I32),
    row("MPI_2INTEGER", 0x4c000820, Pair(I32), I32),
    row("MPI_2REAL", 0x4c000821, Pair(F32), F32),
    row("MPI_2DOUBLE_PRECISION", 0x4c001023, Pair(F64), F64),
    row("MPI_COMPLEX", 0x4c00081e, Complex, F32),
    row("MPI_DOUBLE_COMPLEX", 0x4c001022, Complex, F64),
    row("MPI_LOGICAL", 0x4c00041d, Logical, I32),
    row("MPI_REAL", 0x4c00041c, Floating, F32),
    row("MPI_DOUBLE_PRECISION", 0x4c00081f, Floating, F64),
    row("MPI_INTEGER", 0x4c00041b, Integer, I32),
    row("MPI_LOGICAL1", 0x4c000147, Logical, I8),
    row("MPI_LOGICAL2", 0x4c000248, Logical, I16),
    row("MPI_LOGICAL4", 0x4c000449, Logical, I32),
    row("MPI_LOGICAL8", 0x4c00084a, Logical, I64),
    row("MPI_LOGICAL16", 0x4c00104b, Logical, I128),
    row("MPI_REAL2", 0x4c000226, Floating, F16),
    row("MPI_REAL4", 0x4c000427, Floating, F32),
    row("MPI_REAL8", 0x4c000829, Floating, F64),
    row("MPI_REAL16", 0x4c00102b, Floating, F128),
    row("MPI_COMPLEX4", 0x4c00042e, Complex, F16),
    row("MPI_COMPLEX8", 0x4c000828, Complex, F32),
    row("MPI_COMPLEX16", 0x4c00102a, Complex, F64),
    row("MPI_COMPLEX32", 0x4c00202c, Complex, F128),
    row("MPI_INTEGER1", 0x4c00012d, Integer, I8),
    row("MPI_INTEGER2", 0x4c00022f, Integer, I16),
    row("MPI_INTEGER4", 0x4c000430, Integer, I32),
    row("MPI_INTEGER8", 0x4c000831, Integer, I64),
    row("MPI_INTEGER16", 0x4c001032, Integer, I128),
    row("MPI_INT8_T", 0x4c000137, Integer, I8),
    row("MPI_INT16_T", 0x4c000238, Integer, I16),
    row("MPI_INT32_T", 0x4c000439, Integer, I32),
    row("MPI_INT64_T", 0x4c00083a, Integer, I64),
    row("MPI_UINT8_T", 0x4c00013b, Integer, U8),
    row("MPI_UINT16_T", 0x4c00023c, Integer, U16),
    row("MPI_UINT32_T", 0x4c00043d, Integer, U32),
    row("MPI_UINT64_T", 0x4c00083e, Integer, U64),
    row("MPI_C_BOOL", 0x4c00013f, Logical, U8),
    row("MPI_C_COMPLEX", 0x4c000840, Complex, F32),
    row("MPI_C_DOUBLE_COMPLEX", 0x4c001041, Complex, F64),
    row("MPI_C_LONG_DOUBLE_COMPLEX", 0x4c002042, Complex, F80),
    row("MPI_AINT", 0x4c000843, Integer, I64),
    row("MPI_OFFSET", 0x4c000844, Integer, I64),
    row("MPI_COUNT", 0x4c000845, Integer, I64),
    row("MPI_CXX_BOOL", 0x4c000133, Logical, U8),
    row("MPI_CXX_FLOAT_COMPLEX", 0x4c000834, Complex, F32),
    row("MPI_CXX_DOUBLE_COMPLEX", 0x4c001035, Complex, F64),
    row("MPI_CXX_LONG_DOUBLE_COMPLEX", 0x4c002036, Complex, F80),
];

/// The size of a table that [`slot`] indexes.
pub(crate) const SLOTS: usize = 256;

/// A small number that no two predefined handles share. Other handles may share it.
pub(crate) fn slot(handle: i32) -> usize {
    (handle as usize & 0x7f) | usize::from(handle < 0) << 7
}
