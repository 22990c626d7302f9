//! The two clocks that a time namespace shifts.

use super::sys::{self, BOOTTIME, MONOTONIC};
use super::text::words;

pub const SECOND: i64 = 1_000_000_000;

/// Nanoseconds for each of [`Clocks::IDS`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks(pub [i64; 2]);

impl Clocks {
    pub const IDS: [usize; 2] = [MONOTONIC, BOOTTIME];

    pub fn read() -> Clocks {
        Clocks(Self::IDS.map(sys::clock_nanoseconds))
    }

    /// How far the process's clocks are ahead of the machine's. A kernel without time namespaces has no such file.
    pub fn namespace_offsets() -> Clocks {
        let mut offsets = [0; 2];
        let mut places = offsets.iter_mut();
        let _ = sys::each_line(format_args!("/proc/self/timens_offsets"), |line| {
            let mut numbers = words(line).skip(1).filter_map(signed);
            if let Some(place) = places.next() {
                *place = numbers.next().unwrap_or(0) * SECOND + numbers.next().unwrap_or(0);
            }
            Ok(())
        });
        Clocks(offsets)
    }
}

/// A decimal number, which may be negative.
pub fn signed(word: &[u8]) -> Option<i64> {
    core::str::from_utf8(word).ok()?.parse().ok()
}
