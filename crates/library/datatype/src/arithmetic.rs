//! The floating-point mode in which reductions run.
//!
//! Placement decides which process, and which of its threads, combines two values. Programs switch
//! on flush-to-zero and other rounding, each for itself, so their mode must not reach a reduction.
#![allow(unsafe_code)]

use std::arch::asm;

/// Round to nearest, keep subnormal numbers, trap nothing.
const STANDARD: u32 = 0x1f80;
/// The bits of the register that only record exceptions.
const FLAGS: u32 = 0x3f;

/// Calls `kernel` in the standard mode.
#[inline]
pub(crate) fn in_standard_mode(kernel: fn(&[u8], &mut [u8]), left: &[u8], right: &mut [u8]) {
    let mut programs = 0u32;
    // SAFETY: this stores the control register in a variable of its size.
    unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut programs, options(nostack, preserves_flags)) };
    if programs & !FLAGS == STANDARD {
        return kernel(left, right);
    }
    set_mode(STANDARD);
    // An opaque call keeps the compiler from moving arithmetic out from between the two changes.
    std::hint::black_box(kernel)(left, right);
    set_mode(programs);
}

fn set_mode(mode: u32) {
    // SAFETY: the mode is the one that Rust assumes, or the one that the program was already in.
    unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const mode, options(nostack)) };
}
