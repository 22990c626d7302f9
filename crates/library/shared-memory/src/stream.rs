//! Writes long records past the writer's cache.
//!
//! On AMD processors, cores that share no cache pass a changed line about four times slower than
//! memory does, and those that share one are hardly faster. Other processors keep ordinary stores.

#![allow(unsafe_code)]

use std::arch::x86_64::{__cpuid, __m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

use crate::ring::{LINE_BYTES, STAMP_BYTES};

/// A shorter record arrives sooner from cache to cache.
const STREAMED_BYTES_MIN: usize = 6 << 10;

/// It is made anew on each node, since a rank may move to another make of processor.
pub struct Streamer {
    /// Where a record is put together, if streaming pays here.
    staging: Option<Vec<u8>>,
}

impl Default for Streamer {
    fn default() -> Self {
        let is_amd = __cpuid(0).ebx.to_le_bytes() == *b"Auth";
        Self { staging: is_amd.then(Vec::new) }
    }
}

impl Streamer {
    pub fn is_on(&self) -> bool {
        self.staging.is_some()
    }

    #[inline]
    pub fn takes(&self, length: usize) -> bool {
        self.is_on() && length >= STREAMED_BYTES_MIN
    }

    /// The length of a record that holds `length` bytes. One that is streamed fills its last line.
    #[inline]
    pub fn room_for(&self, length: usize) -> usize {
        let padded = (STAMP_BYTES + length).next_multiple_of(LINE_BYTES) - STAMP_BYTES;
        if self.takes(length) { padded } else { length }
    }

    /// Has `write` give the first `length` bytes of `record`. They are ordered before any later store.
    #[inline]
    pub fn fill(&mut self, record: &mut [u8], length: usize, write: impl FnOnce(&mut [u8])) {
        match &mut self.staging {
            Some(staging) if length >= STREAMED_BYTES_MIN => {
                staging.resize(staging.len().max(record.len()), 0);
                write(&mut staging[..length]);
                stream(&staging[..record.len()], record);
            }
            _ => write(record),
        }
    }
}

/// Parts of lines take ordinary stores. The first is the one that the reader polls, so it comes last.
fn stream(from: &[u8], into: &mut [u8]) {
    let start = into.as_ptr().align_offset(LINE_BYTES).min(into.len());
    let (lines, rest) = from[start..].as_chunks::<LINE_BYTES>();
    let (rooms, rest_room) = into[start..].as_chunks_mut::<LINE_BYTES>();
    for (from, into) in lines.iter().zip(rooms) {
        let (from, into) = (from.as_ptr().cast::<__m128i>(), into.as_mut_ptr().cast::<__m128i>());
        for word in 0..LINE_BYTES / size_of::<__m128i>() {
            // SAFETY: both words lie in their lines, and the line that is written is aligned.
            unsafe { _mm_stream_si128(into.add(word), _mm_loadu_si128(from.add(word))) };
        }
    }
    // SAFETY: every x86-64 processor has this instruction.
    unsafe { _mm_sfence() };
    rest_room.copy_from_slice(rest);
    into[..start].copy_from_slice(&from[..start]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streamed_record_is_whole_and_touches_nothing_around_it() {
        let mut streamer = Streamer { staging: Some(Vec::new()) };
        for (start, length) in (0..70)
            .flat_map(|start| (0..80).map(move |more| (start, STREAMED_BYTES_MIN - 4 + more)))
        {
            let bytes: Vec<u8> = (0..length).map(|at| (at % 251 + 1) as u8).collect();
            let mut ring = vec![0; start + length + 100];
            streamer.fill(&mut ring[start..][..length], length, |record| {
                record.copy_from_slice(&bytes)
            });
            assert_eq!(ring, [vec![0; start], bytes, vec![0; 100]].concat());
        }
    }
}
