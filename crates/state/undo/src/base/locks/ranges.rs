//! The bytes that locks cover, and how the kernel lists them.

use std::ops::RangeInclusive;

/// The last byte of a lock that reaches past any end of the file.
pub const BYTE_MAX: u64 = i64::MAX as u64;

pub fn overlap(one: &RangeInclusive<u64>, other: &RangeInclusive<u64>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

/// A line of `fdinfo`, such as `lock: 1: FLOCK ADVISORY WRITE 7 fe:01:9 0 EOF`. See proc_locks(5).
pub struct LockLine<'a> {
    pub class: &'a str,
    pub is_exclusive: bool,
    pub bytes: RangeInclusive<u64>,
}

impl<'a> LockLine<'a> {
    pub fn parse(line: &'a str) -> Option<Self> {
        let words: Vec<_> = line.strip_prefix("lock:")?.split_whitespace().collect();
        let [_, class, _, mode, .., first, last] = words[..] else { return None };
        let bytes = first.parse().ok()?..=last.parse().unwrap_or(BYTE_MAX);
        Some(Self { class, is_exclusive: mode == "WRITE", bytes })
    }
}
