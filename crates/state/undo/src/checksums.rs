//! Checksums of the bytes that the job writes, by which a rollback finds another process's among them.
//!
//! A writer's *share* of a block is the bytes that it has written there in one interval. Its checksum is a CRC with
//! zeros in place of the rest. That is linear, so a write adds its bytes, and takes out those that it overwrites,
//! without a look at any others. See `journal/undone-bytes.md`.

mod extents;
mod summer;

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::Path;

use causeway_watch::handle_of;
use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

pub use self::extents::Extents;
pub use self::summer::Summer;
use crate::disk;
use crate::identity::hash;
use crate::ledger::WriterId;
use crate::record::BLOCK_BYTES;

/// Bytes are summed in pieces that stay in the processor's cache.
const BUFFER_BYTES: u64 = 128 << 10;

/// A ledger's line about a range of one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    author: Author,
    bytes: Range<u64>,
    content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Content {
    /// Part of a share, whose checksum is the exclusive or of its parts'.
    Summed(u32),
    /// The author may have replaced what any other, or an earlier one of its writer, has put here.
    Displaced,
    /// The job may have put anything here at any time: by a mapping, a copy, or a call of unknown outcome.
    Unknown,
}

/// One writer of one file in one interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Author {
    writer: WriterId,
    /// Orders the authors of one writer. Those of different writers have no order.
    serial: u64,
    handle: Option<Handle>,
    made_the_file: bool,
}

/// Tells a file from an earlier one with its inode number. A file server's differ from its clients'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Handle {
    is_local: bool,
    hash: u64,
}

impl Handle {
    fn of(file: &Path, is_local: bool) -> Option<Self> {
        let handle = handle_of(disk::pin_target(file).ok()?.as_fd()).ok()?;
        Some(Self { is_local, hash: hash(&handle) as u64 })
    }
}

impl Extent {
    /// For a file whose bytes have come by no recorded write.
    pub fn all_unknown() -> Self {
        let author = Author { writer: WriterId(0), serial: 0, handle: None, made_the_file: false };
        Self { author, bytes: 0..u64::MAX, content: Content::Unknown }
    }
}

/// The part of a range in each block.
fn by_block(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = (bytes.start - bytes.start % BLOCK_BYTES..bytes.end).step_by(BLOCK_BYTES as usize);
    starts.map(move |start| start.max(bytes.start)..bytes.end.min(start + BLOCK_BYTES))
}

fn intersection(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub fn buffered(source: impl Read, length: u64) -> impl BufRead {
    io::BufReader::with_capacity(length.min(BUFFER_BYTES) as usize, source)
}

/// Of a block that has the next bytes of `source` in this range, and zeros elsewhere.
fn checksum(source: &mut dyn BufRead, bytes: &Range<u64>) -> io::Result<u32> {
    // The usual inversions before and after would make it affine.
    let (mut hasher, mut source) =
        (Hasher::new_with_initial(!0), source.take(bytes.end - bytes.start));
    while source.limit() > 0 {
        let piece = source.fill_buf()?;
        let length @ 1.. = piece.len() else { return Err(io::ErrorKind::UnexpectedEof.into()) };
        hasher.update(piece);
        source.consume(length);
    }
    let zeros = bytes.end.next_multiple_of(BLOCK_BYTES) - bytes.end;
    let mut padded = Hasher::new_with_initial(!hasher.finalize());
    if zeros > 0 {
        padded.combine(&Hasher::new_with_initial_len(0, zeros));
    }
    Ok(padded.finalize())
}

/// As [`checksum`], for what a file holds in that range.
fn checksum_in(mut file: &std::fs::File, bytes: &Range<u64>) -> io::Result<u32> {
    io::Seek::seek(&mut file, io::SeekFrom::Start(bytes.start))?;
    checksum(&mut buffered(file, bytes.end - bytes.start), bytes)
}
