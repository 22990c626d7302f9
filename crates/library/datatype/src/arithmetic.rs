//! The floating-point mode in which reductions run.
//!
//! Placement decides which process, and which of its threads, combines two values. So the mode of that
//! thread must not reach a reduction, which is told how to round.
#![allow(unsafe_code)]

use std::arch::asm;

use rustc_apfloat::Round;

/// Round to nearest, keep subnormal numbers, trap nothing.
const STANDARD: u32 = 0x1f80;
/// The bits of the register that only record exceptions.
const FLAGS: u32 = 0x3f;
const ROUNDING_SHIFT: u32 = 13;

/// A rounding direction, numbered as in the SSE control register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rounding {
    #[default]
    Nearest,
    Down,
    Up,
    TowardZero,
}

impl Rounding {
    #[inline]
    pub fn of_thread() -> Self {
        Self::from_bits((mode() >> ROUNDING_SHIFT) as u8)
    }

    /// Only the two lowest bits count.
    #[inline]
    pub fn from_bits(bits: u8) -> Self {
        [Self::Nearest, Self::Down, Self::Up, Self::TowardZero][usize::from(bits & 3)]
    }

    /// How to combine values that were given with these two.
    #[inline]
    pub fn shared(self, other: Self) -> Self {
        if self == other { self } else { Self::Nearest }
    }

    /// Calls `kernel` in the standard mode, but for this direction.
    #[inline]
    pub(crate) fn call(self, kernel: fn(&[u8], &mut [u8]), left: &[u8], right: &mut [u8]) {
        let (programs, wanted) = (mode(), STANDARD | (self as u32) << ROUNDING_SHIFT);
        if programs & !FLAGS == wanted {
            return kernel(left, right);
        }
        set_mode(wanted);
        // An opaque call keeps the compiler from moving arithmetic out from between the two changes.
        std::hint::black_box(kernel)(left, right);
        set_mode(programs);
    }
}

/// The direction for a kernel that computes in software.
pub(crate) fn software_rounding() -> Round {
    match Rounding::of_thread() {
        Rounding::Nearest => Round::NearestTiesToEven,
        Rounding::Down => Round::TowardNegative,
        Rounding::Up => Round::TowardPositive,
        Rounding::TowardZero => Round::TowardZero,
    }
}

#[inline]
fn mode() -> u32 {
    let mut mode = 0;
    // SAFETY: this stores the control register in a variable of its size.
    unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut mode, options(nostack, preserves_flags)) };
    mode
}

fn set_mode(mode: u32) {
    // SAFETY: the mode is the program's own, or one that traps nothing. Only a kernel runs in it, and
    // a kernel has no constant operands whose arithmetic the compiler could have done in another.
    unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const mode, options(nostack)) };
}
