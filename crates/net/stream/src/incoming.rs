//! The receiving half of a stream: order, and a window that follows the reader.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::segment::RANGES_MAX;

/// Above what 10 Gbit/s holds at 60 ms.
const WINDOW_MAX: u64 = 128 << 20;
const WINDOW_MIN: u64 = 256 << 10;
const PIECE_OVERHEAD: u64 = 64;

/// What a piece takes of the window. The overhead bounds the number of tiny pieces.
pub fn cost(bytes: usize) -> u64 {
    bytes as u64 + PIECE_OVERHEAD
}

pub struct Incoming {
    next: u64,
    early: BTreeMap<u64, Bytes>,
    ready: VecDeque<Bytes>,
    ended: bool,
    /// Total costs: of pieces taken in, of pieces put in order, of pieces read, and allowed.
    accepted: u64,
    ordered: u64,
    consumed: u64,
    limit: u64,
    window: u64,
}

impl Incoming {
    pub fn new(window: u64) -> Self {
        Incoming {
            next: 0,
            early: BTreeMap::new(),
            ready: VecDeque::new(),
            ended: false,
            accepted: 0,
            ordered: 0,
            consumed: 0,
            limit: window,
            window,
        }
    }

    pub fn accept(&mut self, number: u64, data: &[u8]) {
        let known = self.ended || number < self.next || self.early.contains_key(&number);
        if known || self.accepted + cost(data.len()) > self.limit {
            return;
        }
        self.accepted += cost(data.len());
        self.early.insert(number, Bytes::copy_from_slice(data));
        while let Some(piece) = self.early.remove(&self.next).filter(|_| !self.ended) {
            self.next += 1;
            self.ordered += cost(piece.len());
            self.ended = piece.is_empty();
            self.ready.extend((!self.ended).then_some(piece));
        }
    }

    /// Hands at most `most` bytes to `take`, and returns how many.
    pub fn read(&mut self, most: usize, mut take: impl FnMut(&[u8])) -> usize {
        let (mut read, before) = (0, self.consumed);
        while let Some(piece) = self.ready.front_mut().filter(|_| read < most) {
            let bytes = piece.len().min(most - read);
            take(&piece[..bytes]);
            piece.advance(bytes);
            read += bytes;
            self.consumed += bytes as u64;
            if piece.is_empty() {
                self.ready.pop_front();
                self.consumed += PIECE_OVERHEAD;
            }
        }
        // The window grows only while the reader keeps up, so that a slow one holds little memory.
        let (freed, unread) = (self.consumed - before, self.ordered - self.consumed);
        if unread > self.window / 2 {
            self.window = self.window.saturating_sub(freed / 4).max(WINDOW_MIN);
        } else {
            self.window = (self.window + freed * 2).min(WINDOW_MAX);
        }
        self.limit = self.limit.max(self.consumed + self.window);
        read
    }

    pub fn has_data(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        self.ended
    }

    pub fn received(&self) -> u64 {
        self.next
    }

    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// Whether the limit has moved enough since `told` to be worth a segment of its own.
    pub fn should_tell(&self, told: u64) -> bool {
        self.limit - told >= (self.window / 8).min(1 << 20)
    }

    pub fn beyond(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for &number in self.early.keys() {
            let full = ranges.len() == RANGES_MAX;
            match ranges.last_mut() {
                Some(last) if last.end == number => last.end = number.saturating_add(1),
                _ if full => break,
                _ => ranges.push(number..number.saturating_add(1)),
            }
        }
        ranges
    }
}
