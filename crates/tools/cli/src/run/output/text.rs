//! One member's writing on one stream, through rollbacks.
//!
//! After a rollback a rank skips as many lines as it had printed past the snapshot. Their text may
//! differ, as a time does, so bytes are not counted. Skipped lines that differ are handed back apart.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hasher};
use std::mem::take;

/// A longer line is printed in pieces. If it is skipped and differs, only so much of it is shown.
const LINE_BYTES_MAX: usize = 1 << 20;

/// So much of the differing lines waits to see whether the rank ends in them: a model's closing words,
/// or a stack trace.
const DIFFERING_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    line: u64,
    column: usize,
}

/// How far a text is on the present timeline.
#[derive(Clone, Default)]
pub struct Cursor {
    at: Position,
    /// Of the line so far.
    hasher: DefaultHasher,
}

#[derive(Default)]
pub struct Text {
    pub written: Cursor,
    printed: Position,
    /// An unfinished line, from `printed` on.
    held: Vec<u8>,
    /// Of the lines just before `printed`.
    hashes: VecDeque<u32>,
    /// Of what is printed of an unfinished line.
    printed_hash: u32,
    /// The line that is being skipped.
    skipped: Vec<u8>,
    /// Skipped lines that differ from the printed ones.
    differing: Vec<u8>,
}

/// What can be printed now.
#[derive(Default)]
pub struct Ready {
    pub differing: Vec<u8>,
    pub new: Vec<u8>,
}

impl Cursor {
    pub fn line(&self) -> u64 {
        self.at.line
    }

    /// Returns the hash of the line, up to the end of `piece`.
    fn advance(&mut self, piece: &[u8], is_hashed: bool) -> u32 {
        if is_hashed {
            self.hasher.write(piece);
        }
        let hash = self.hasher.finish() as u32;
        self.at.column += piece.len();
        if piece.ends_with(b"\n") {
            *self = Self { at: Position { line: self.at.line + 1, column: 0 }, ..Self::default() };
        }
        hash
    }
}

impl Text {
    /// `may_repeat` says that a rollback could come back over these bytes.
    pub fn add(&mut self, bytes: &[u8], may_repeat: bool) -> Ready {
        let mut ready = Ready::default();
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            let piece =
                if self.is_behind() { self.skip_line(piece) } else { self.skip_start(piece) };
            if !piece.is_empty() || self.differing.len() > DIFFERING_BYTES_MAX {
                ready.differing.append(&mut self.differing);
            }
            if piece.is_empty() {
                continue;
            }
            let (hash, ends_line) =
                (self.written.advance(piece, may_repeat), piece.ends_with(b"\n"));
            self.hashes.extend(ends_line.then_some(hash));
            self.held.extend(piece);
            if ends_line || self.held.len() > LINE_BYTES_MAX {
                ready.new.extend(self.release());
            }
        }
        ready
    }

    /// Skips a piece of a line that was printed whole, so nothing is left of it.
    fn skip_line(&mut self, piece: &[u8]) -> &'static [u8] {
        let lines_back = (self.printed.line - self.written.line()) as usize;
        let original = self.hashes.len().checked_sub(lines_back).map(|at| self.hashes[at]);
        let hash = self.skip(piece);
        if piece.ends_with(b"\n") {
            self.end_skip(original == Some(hash));
        }
        &[]
    }

    /// Skips what was printed of an unfinished line, and returns the rest of the piece.
    fn skip_start<'a>(&mut self, piece: &'a [u8]) -> &'a [u8] {
        let wanted = self.printed.column.saturating_sub(self.written.at.column);
        if wanted == 0 {
            return piece;
        }
        let length = piece.strip_suffix(b"\n").unwrap_or(piece).len();
        let (repeated, rest) = piece.split_at(wanted.min(length));
        let hash = self.skip(repeated);
        if repeated.len() == wanted || !rest.is_empty() {
            self.end_skip(hash == self.printed_hash);
        }
        rest
    }

    fn skip(&mut self, piece: &[u8]) -> u32 {
        self.skipped.extend(piece.iter().take(LINE_BYTES_MAX - self.skipped.len()));
        self.written.advance(piece, true)
    }

    fn end_skip(&mut self, is_same: bool) {
        let line = take(&mut self.skipped);
        if !is_same && !line.is_empty() {
            self.differing.extend(line.strip_suffix(b"\n").unwrap_or(&line));
            self.differing.push(b'\n');
        }
    }

    /// Keeps the hashes from `first_line` on, and at most `count_max` of them.
    pub fn forget_lines(&mut self, first_line: u64, count_max: usize) {
        let needed = self.printed.line.saturating_sub(first_line.min(self.written.line()));
        self.hashes.drain(..self.hashes.len().saturating_sub(count_max.min(needed as usize)));
    }

    pub fn release(&mut self) -> Vec<u8> {
        if self.written.at > self.printed {
            (self.printed, self.printed_hash) =
                (self.written.at, self.written.hasher.finish() as u32);
        }
        take(&mut self.held)
    }

    /// Returns the differing lines that were still waiting.
    pub fn go_back(&mut self, to: Cursor) -> Vec<u8> {
        let is_in_held_line = to.line() == self.printed.line;
        let kept =
            if is_in_held_line { to.at.column.saturating_sub(self.printed.column) } else { 0 };
        self.held.truncate(kept);
        let undone = match to.line() == self.written.line() {
            true => self.written.at.column.saturating_sub(to.at.column),
            false => usize::MAX,
        };
        self.skipped.truncate(self.skipped.len().saturating_sub(undone));
        self.written = to;
        take(&mut self.differing)
    }

    pub fn is_behind(&self) -> bool {
        self.written.line() < self.printed.line
    }

    /// For the job's end, so it includes an unfinished line.
    pub fn take_differing(&mut self) -> Vec<u8> {
        [take(&mut self.differing), take(&mut self.skipped)].concat()
    }
}
