//! The predefined reductions, on packed bytes.
//!
//! No kernel fuses or reorders floating-point operations, so each gives the same bits on every
//! processor. The formats that Rust lacks are computed in software, with the same rounding.

use rustc_apfloat::Float;
use rustc_apfloat::ieee::{BFloat, Half, Quad, X87DoubleExtended};

use crate::arithmetic::{Rounding, software_rounding};
use crate::{Family, Predefined, Scalar};

/// The bits of a `long double` that are not padding.
pub(crate) const X87_BITS: u128 = (1 << 80) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reduction {
    Max,
    Min,
    Sum,
    Product,
    LogicalAnd,
    BitAnd,
    LogicalOr,
    BitOr,
    LogicalXor,
    BitXor,
    MinLocation,
    MaxLocation,
    /// Keeps the left operand.
    Replace,
    /// Keeps the right operand.
    NoOp,
}

/// One reduction on one type.
#[derive(Clone, Copy)]
pub struct Kernel(Loop);

type Loop = fn(left: &[u8], right: &mut [u8]);

impl Kernel {
    /// Sets `right[i] = left[i] op right[i]`, for two packed arrays of one length.
    #[inline]
    pub fn apply(self, left: &[u8], right: &mut [u8], rounding: Rounding) {
        rounding.call(self.0, left, right);
    }
}

/// Evaluates `$body` with `$name` as the Rust type of a scalar.
macro_rules! with_number {
    ($scalar:expr, $name:ident => $body:expr) => {
        with_number!($scalar, $name => $body, I8 i8, I16 i16, I32 i32, I64 i64, I128 i128, U8 u8,
            U16 u16, U32 u32, U64 u64, F16 Half, BF16 BFloat, F32 f32, F64 f64,
            F80 X87DoubleExtended, F128 Quad)
    };
    ($scalar:expr, $name:ident => $body:expr, $($variant:ident $type:ty),*) => {
        match $scalar {
            $(Scalar::$variant => {
                type $name = $type;
                $body
            })*
        }
    };
}

impl Reduction {
    /// The reduction with this MPICH handle.
    pub fn predefined(handle: i32) -> Option<Reduction> {
        use Reduction::*;
        const BY_HANDLE: [Reduction; 14] = [
            Max,
            Min,
            Sum,
            Product,
            LogicalAnd,
            BitAnd,
            LogicalOr,
            BitOr,
            LogicalXor,
            BitXor,
            MinLocation,
            MaxLocation,
            Replace,
            NoOp,
        ];
        BY_HANDLE.get(handle.wrapping_sub(0x58000001) as u32 as usize).copied()
    }

    /// The kernel for a type, or `None` where the reduction is not defined.
    pub fn kernel(self, datatype: &Predefined) -> Option<Kernel> {
        use Family::*;
        use Reduction::*;
        let scalar = datatype.scalar;
        Some(Kernel(match (self, datatype.family) {
            (Replace, _) => |left, right| right.copy_from_slice(left),
            (NoOp, _) => |_, _| {},
            (BitAnd, Integer | Byte) => |left, right| each(left, right, |a: u8, b| a & b),
            (BitOr, Integer | Byte) => |left, right| each(left, right, |a: u8, b| a | b),
            (BitXor, Integer | Byte) => |left, right| each(left, right, |a: u8, b| a ^ b),
            (Max | Min | Sum | Product, Integer | Floating)
            | (LogicalAnd | LogicalOr | LogicalXor, Integer | Floating | Logical) => {
                with_number!(scalar, T => self.real_kernel::<T>()?)
            }
            (Sum, Complex) => with_number!(scalar, T => self.real_kernel::<T>()?),
            (Product, Complex) => with_number!(scalar, T => complex_product::<T> as Loop),
            (MinLocation | MaxLocation, Pair(Scalar::I32)) => {
                with_number!(scalar, T => self.location_kernel::<T, i32>())
            }
            (MinLocation | MaxLocation, Pair(_)) => {
                with_number!(scalar, T => self.location_kernel::<T, T>())
            }
            _ => return None,
        }))
    }

    /// Whether every order and grouping of the operands gives the same bits. No floating-point
    /// reduction does: even a maximum depends on the order once there is a NaN or a signed zero.
    pub fn is_exact(self, datatype: &Predefined) -> bool {
        !datatype.scalar.is_floating() && !matches!(self, Reduction::Replace | Reduction::NoOp)
    }

    fn real_kernel<T: Number>(self) -> Option<Loop> {
        Some(match self {
            Reduction::Max => |left, right| each(left, right, |a: T, b| if a > b { a } else { b }),
            Reduction::Min => |left, right| each(left, right, |a: T, b| if a < b { a } else { b }),
            Reduction::Sum => |left, right| each(left, right, T::plus),
            Reduction::Product => |left, right| each(left, right, T::times),
            Reduction::LogicalAnd => |left, right| logical::<T>(left, right, |a, b| a & b),
            Reduction::LogicalOr => |left, right| logical::<T>(left, right, |a, b| a | b),
            Reduction::LogicalXor => |left, right| logical::<T>(left, right, |a, b| a ^ b),
            _ => return None,
        })
    }

    fn location_kernel<T: Number, I: Number>(self) -> Loop {
        match self {
            Reduction::MinLocation => |left, right| locate::<T, I>(left, right, T::lt),
            _ => |left, right| locate::<T, I>(left, right, T::gt),
        }
    }
}

#[inline]
fn each<T: Packed>(left: &[u8], right: &mut [u8], combine: impl Fn(T, T) -> T) {
    for (a, b) in left.chunks_exact(T::SIZE).zip(right.chunks_exact_mut(T::SIZE)) {
        combine(T::load(a), T::load(b)).store(b);
    }
}

fn logical<T: Number>(left: &[u8], right: &mut [u8], combine: impl Fn(bool, bool) -> bool) {
    let zero = T::truth(false);
    each(left, right, |a: T, b| T::truth(combine(a != zero, b != zero)));
}

fn complex_product<T: Number>(left: &[u8], right: &mut [u8]) {
    each(left, right, |(a, b): (T, T), (c, d)| {
        (a.times(c).minus(b.times(d)), a.times(d).plus(b.times(c)))
    });
}

fn locate<T: Number, I: Number>(left: &[u8], right: &mut [u8], beats: impl Fn(&T, &T) -> bool) {
    each(
        left,
        right,
        |a: (T, I), b| if beats(&a.0, &b.0) || a.0 == b.0 && a.1 < b.1 { a } else { b },
    );
}

trait Packed: Copy {
    const SIZE: usize;
    fn load(bytes: &[u8]) -> Self;
    fn store(self, bytes: &mut [u8]);
}

trait Number: Packed + PartialOrd {
    fn truth(value: bool) -> Self;
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
}

impl<A: Packed, B: Packed> Packed for (A, B) {
    const SIZE: usize = A::SIZE + B::SIZE;

    fn load(bytes: &[u8]) -> Self {
        (A::load(&bytes[..A::SIZE]), B::load(&bytes[A::SIZE..]))
    }

    fn store(self, bytes: &mut [u8]) {
        self.0.store(&mut bytes[..A::SIZE]);
        self.1.store(&mut bytes[A::SIZE..]);
    }
}

macro_rules! packed_natively {
    ($($type:ty),*) => {$(
        impl Packed for $type {
            const SIZE: usize = size_of::<$type>();

            #[inline]
            fn load(bytes: &[u8]) -> Self {
                Self::from_ne_bytes(bytes.try_into().expect("a whole number"))
            }

            #[inline]
            fn store(self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_ne_bytes());
            }
        }
    )*};
}
packed_natively!(i8, i16, i32, i64, i128, u8, u16, u32, u64, u128, f32, f64);

macro_rules! packed_in_software {
    ($($type:ty: $bits:ty = $mask:expr),*) => {$(
        impl Packed for $type {
            const SIZE: usize = size_of::<$bits>();

            fn load(bytes: &[u8]) -> Self {
                Self::from_bits(u128::from(<$bits>::load(bytes)) & $mask)
            }

            fn store(self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_bits().to_le_bytes()[..Self::SIZE]);
            }
        }
    )*};
}
packed_in_software!(Half: u16 = 0xffff, BFloat: u16 = 0xffff, X87DoubleExtended: u128 = X87_BITS,
    Quad: u128 = u128::MAX);

macro_rules! numbers {
    ($($type:ty),*: |$value:ident| $truth:expr, |$a:ident, $b:ident| $plus:expr, $minus:expr, $times:expr) => {$(
        impl Number for $type {
            fn truth($value: bool) -> Self { $truth }
            #[inline]
            fn plus(self, $b: Self) -> Self { let $a = self; $plus }
            #[inline]
            fn minus(self, $b: Self) -> Self { let $a = self; $minus }
            #[inline]
            fn times(self, $b: Self) -> Self { let $a = self; $times }
        }
    )*};
}
numbers!(i8, i16, i32, i64, i128, u8, u16, u32, u64:
    |value| value.into(), |a, b| a.wrapping_add(b), a.wrapping_sub(b), a.wrapping_mul(b));
// Of two NaNs a processor keeps the first, and a compiler may swap the operands in one part of a loop.
numbers!(f32, f64: |value| value.into(),
    |a, b| if a.is_nan() { a } else { a + b }, a - b, if a.is_nan() { a } else { a * b });
numbers!(Half, BFloat, X87DoubleExtended, Quad:
    |value| Self::from_u128(value.into()).value, |a, b| a.add_r(b, software_rounding()).value,
    a.sub_r(b, software_rounding()).value, a.mul_r(b, software_rounding()).value);
