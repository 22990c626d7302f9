//! Rewrites the vector registers in a signal frame for another processor.
//!
//! Each processor lays its XSAVE area out in its own way, and the kernel, given a frame of another
//! layout, silently restores only the SSE part.

use std::arch::x86_64::{__cpuid_count, _xgetbv};

/// The upper halves of ymm, the AVX-512 masks, the upper halves of zmm, and zmm16 to zmm31.
const COMPONENTS: [(u32, usize); 4] = [(2, 256), (5, 64), (6, 512), (7, 1024)];
const X87_AND_SSE: u64 = 0b11;
/// MPX, which nothing uses any more, and the rights to protection keys, of which a rank that moves has none.
const DISPENSABLE: u64 = 0b11 << 3 | 1 << 9;
const CARRIED: u64 = X87_AND_SSE | 1 << 2 | 0b111 << 5;

// Places in the area's first 576 bytes, which all processors share.
const MAGIC: usize = 464;
const EXTENDED_SIZE: usize = 468;
const FEATURES: usize = 472;
const STATE_SIZE: usize = 480;
const IN_USE: usize = 512;
const COMMON_BYTES: usize = 576;
const START_MAGIC: u32 = 0x4650_5853;
const END_MAGIC: u32 = 0x4650_5845;

/// An XSAVE area that is large enough for every component that is carried.
#[repr(C, align(64))]
pub struct Area(pub [u8; 2752]);

impl Area {
    pub const EMPTY: Area = Area([0; 2752]);
}

/// The components that the kernel has switched on.
pub fn enabled_state() -> u64 {
    // SAFETY: every supported processor has XSAVE.
    unsafe { _xgetbv(0) }
}

/// Where a processor keeps each of [`COMPONENTS`], if it has it.
#[derive(Clone, Copy, Debug)]
pub struct Layout([Option<usize>; 4]);

impl Layout {
    pub const NONE: Layout = Layout([None; 4]);

    pub fn detect() -> Self {
        let enabled = enabled_state();
        Self(COMPONENTS.map(|(number, _)| {
            (enabled >> number & 1 == 1).then(|| __cpuid_count(0xd, number).ebx as usize)
        }))
    }

    /// The bytes of one component, if the area holds it.
    fn component<'a>(&self, area: &'a [u8], at: usize) -> Option<&'a [u8]> {
        let (number, length) = COMPONENTS[at];
        area.get(self.0[at]?..)?.get(..length).filter(|_| read(area, IN_USE) >> number & 1 == 1)
    }

    /// The components in which `area` holds anything but zeros.
    pub fn live_state(&self, area: &[u8]) -> u64 {
        let live = |&at: &usize| {
            self.component(area, at).is_some_and(|bytes| bytes.iter().any(|&byte| byte != 0))
        };
        let vectors: u64 = (0..COMPONENTS.len()).filter(live).map(|at| 1 << COMPONENTS[at].0).sum();
        vectors | read(area, IN_USE) & !(CARRIED | DISPENSABLE)
    }

    /// Writes `area`, which has this layout, into `into` with the layout `target`.
    pub fn convert(&self, area: &[u8], target: &Layout, into: &mut Area) {
        let into = &mut into.0;
        into[..COMMON_BYTES].copy_from_slice(&area[..COMMON_BYTES]);
        let (mut features, mut in_use) = (X87_AND_SSE, read(area, IN_USE) & X87_AND_SSE);
        let mut size = COMMON_BYTES;
        for (at, (number, length)) in COMPONENTS.into_iter().enumerate() {
            let Some(offset) = target.0[at] else { continue };
            features |= 1 << number;
            size = size.max(offset + length);
            if let Some(bytes) = self.component(area, at) {
                into[offset..][..length].copy_from_slice(bytes);
                in_use |= 1 << number;
            }
        }
        into[EXTENDED_SIZE..][..4].copy_from_slice(&(size as u32 + 4).to_le_bytes());
        into[FEATURES..][..8].copy_from_slice(&features.to_le_bytes());
        into[STATE_SIZE..][..4].copy_from_slice(&(size as u32).to_le_bytes());
        into[IN_USE..][..8].copy_from_slice(&in_use.to_le_bytes());
        into[size..][..4].copy_from_slice(&END_MAGIC.to_le_bytes());
    }
}

/// Whether a set of components can be carried at all.
pub fn can_move(state: u64) -> bool {
    state & !CARRIED == 0
}

/// Whether these bytes begin as the XSAVE area of a signal frame does.
pub fn is_frame_area(bytes: &[u8]) -> bool {
    bytes.get(MAGIC..).is_some_and(|rest| rest.starts_with(&START_MAGIC.to_le_bytes()))
}

/// The XSAVE area of a signal frame.
///
/// # Safety
/// `context` must be one that the kernel gave to a handler that is still running.
pub unsafe fn area(context: &libc::ucontext_t) -> &[u8] {
    let start = context.uc_mcontext.fpregs.cast::<u8>();
    // SAFETY: the kernel wrote an area there, and its size within it.
    unsafe {
        std::slice::from_raw_parts(start, start.add(STATE_SIZE).cast::<u32>().read() as usize)
    }
}

fn read(area: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| area[at + byte]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTEL: Layout = Layout([Some(576), Some(1088), Some(1152), Some(1664)]);
    const AMD: Layout = Layout([Some(576), Some(832), Some(896), Some(1408)]);
    const HASWELL: Layout = Layout([Some(576), None, None, None]);

    fn filled(layout: &Layout) -> Area {
        let mut area = Area::EMPTY;
        area.0[IN_USE] = 0b1110_0111;
        for (at, (number, length)) in COMPONENTS.into_iter().enumerate() {
            area.0[layout.0[at].unwrap()..][..length].fill(number as u8);
        }
        area
    }

    #[test]
    fn registers_keep_their_values_between_vendors() {
        for (from, to) in [(INTEL, AMD), (AMD, INTEL)] {
            let mut converted = Area::EMPTY;
            from.convert(&filled(&from).0, &to, &mut converted);
            for at in 0..COMPONENTS.len() {
                assert_eq!(to.component(&converted.0, at), to.component(&filled(&to).0, at));
            }
        }
    }

    #[test]
    fn a_frame_for_a_lesser_processor_ends_after_ymm() {
        let mut converted = Area::EMPTY;
        AMD.convert(&filled(&AMD).0, &HASWELL, &mut converted);
        assert_eq!((read(&converted.0, FEATURES), read(&converted.0, IN_USE)), (7, 7));
        assert_eq!(read(&converted.0, STATE_SIZE), 832);
        assert_eq!(read(&converted.0, 832), u64::from(END_MAGIC));
    }

    #[test]
    fn registers_that_are_not_carried_stop_a_move() {
        let (keys, tile_shapes, tiles, apx) = (9, 17, 18, 19);
        for (component, moves) in [(keys, true), (tile_shapes, false), (tiles, false), (apx, false)]
        {
            let mut area = filled(&INTEL);
            area.0[IN_USE + component / 8] |= 1 << (component % 8);
            assert_eq!(can_move(INTEL.live_state(&area.0)), moves);
        }
    }

    #[test]
    fn a_component_of_zeros_is_not_live() {
        let mut area = filled(&AMD);
        area.0[832..].fill(0);
        assert_eq!(AMD.live_state(&area.0), 1 << 2);
    }
}
