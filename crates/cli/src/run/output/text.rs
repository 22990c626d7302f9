//! One member's writing on one stream, through rollbacks.
//!
//! After a rollback a rank skips as many lines as it had printed past the snapshot. Their text may
//! differ, as a time does, so bytes are not counted.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};

/// A longer line is printed in pieces.
const LINE_BYTES_MAX: usize = 1 << 20;

/// A replay is compared with this many of the last lines. For 2,000 ranks their hashes take at most 16 MB.
const LINES_COMPARED_MAX: usize = 1024;

/// Of the skipped lines that were new, this much is kept: a model's closing words, or a stack trace.
const DIFFERING_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    line: u64,
    column: usize,
}

#[derive(Default)]
pub struct Text {
    /// How far it is on the present timeline.
    pub written: Position,
    printed: Position,
    /// An unfinished line, from `printed` on.
    held: Vec<u8>,
    /// Of the line that is being written.
    hasher: DefaultHasher,
    /// Of the lines just before `printed`.
    hashes: VecDeque<u32>,
    /// Skipped lines that differ from the printed ones, and the line that is being skipped.
    differing: Vec<u8>,
    is_last_skipped_new: bool,
}

impl Text {
    /// Returns what can be printed now. `may_repeat` says that a rollback could come back over these bytes.
    pub fn add(&mut self, bytes: &[u8], may_repeat: bool) -> Vec<u8> {
        let mut ready = Vec::new();
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            let (start, ends_line) = (self.written, piece.ends_with(b"\n"));
            self.written = match ends_line {
                true => Position { line: start.line + 1, column: 0 },
                false => Position { column: start.column + piece.len(), ..start },
            };
            if may_repeat {
                self.hasher.write(piece);
            }
            let hash = ends_line.then(|| std::mem::take(&mut self.hasher).finish() as u32);
            if start.line < self.printed.line {
                self.skip(piece, start, hash);
                continue;
            }
            self.differing.clear();
            self.hashes.extend(hash);
            let compared = if may_repeat { LINES_COMPARED_MAX } else { 0 };
            self.hashes.drain(..self.hashes.len().saturating_sub(compared));
            let repeated = self.printed.column.saturating_sub(start.column);
            self.held.extend(&piece[repeated.min(piece.len() - usize::from(ends_line))..]);
            if ends_line || self.held.len() > LINE_BYTES_MAX {
                ready.extend(self.release());
            }
        }
        self.differing.drain(..self.differing.len().saturating_sub(DIFFERING_BYTES_MAX));
        ready
    }

    /// `hash` is its line's, if the piece ends that.
    fn skip(&mut self, piece: &[u8], start: Position, hash: Option<u32>) {
        let original = self.hashes.len().checked_sub((self.printed.line - start.line) as usize);
        self.is_last_skipped_new = hash.is_none() || hash != original.map(|at| self.hashes[at]);
        match self.is_last_skipped_new {
            true => self.differing.extend(piece),
            false => self.differing.truncate(self.differing.len().saturating_sub(start.column)),
        }
    }

    pub fn release(&mut self) -> Vec<u8> {
        self.printed = self.printed.max(self.written);
        std::mem::take(&mut self.held)
    }

    pub fn go_back(&mut self, to: Position) {
        let is_in_held_line = to.line == self.printed.line;
        let kept = if is_in_held_line { to.column.saturating_sub(self.printed.column) } else { 0 };
        self.held.truncate(kept);
        self.differing.clear();
        (self.written, self.hasher) = (to, DefaultHasher::default());
    }

    pub fn is_behind(&self) -> bool {
        self.written.line < self.printed.line
    }

    pub fn take_differing(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.differing)
    }

    /// Its very last line, if that was skipped and new.
    pub fn take_differing_end(&mut self) -> Vec<u8> {
        let differing = self.take_differing();
        let last = differing.split_inclusive(|&byte| byte == b'\n').next_back();
        last.filter(|_| self.is_last_skipped_new).unwrap_or_default().into()
    }
}
