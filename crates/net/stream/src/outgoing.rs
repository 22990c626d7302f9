//! The sending half of a stream: pieces are kept until acknowledged, and sent again in doubt.
//!
//! Hops are reliable, so a gap usually means only that another path was faster. A piece is sent
//! again only after a disruption or a long silence. Even then just the first goes at once, and the
//! rest wait for the peer's answer to it: a peer that is paused is not sent its window many times.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::flight::Flight;
use super::incoming::cost;
use super::segment::DATA_BYTES_MAX;

const UNSENT_PIECES_MAX: usize = 8;
/// The least is Linux's for TCP. The most is how long a stream may lie still after a cut that no advert told of.
const TIMEOUT_MIN: Duration = Duration::from_millis(200);
const TIMEOUT_MAX: Duration = Duration::from_secs(2);

struct Piece {
    data: Bytes,
    sent_at: Duration,
}

pub struct Outgoing {
    unsent: VecDeque<Vec<u8>>,
    /// Pieces from number `first` on. One that the peer holds is `None`.
    sent: VecDeque<Option<Piece>>,
    first: u64,
    again: VecDeque<u64>,
    spent: u64,
    limit: u64,
    flight: Flight,
    ended: bool,
    /// Pieces sent before this time may be lost.
    doubt: Option<Duration>,
    progress_at: Duration,
    round_trip: Duration,
    timeouts: u32,
}

impl Outgoing {
    pub fn new(limit: u64) -> Self {
        Outgoing {
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            first: 0,
            again: VecDeque::new(),
            spent: 0,
            limit,
            flight: Flight::default(),
            ended: false,
            doubt: None,
            progress_at: Duration::ZERO,
            round_trip: Duration::from_millis(50),
            timeouts: 0,
        }
    }

    /// Returns how many bytes it took: none while it is full.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        while !rest.is_empty() {
            if self.unsent.back().is_none_or(|last| last.len() == DATA_BYTES_MAX) {
                if self.unsent.len() == UNSENT_PIECES_MAX {
                    break;
                }
                // A writer of much data is about to fill the piece, so it is not left to grow.
                let expected = if bytes.len() > DATA_BYTES_MAX / 2 { DATA_BYTES_MAX } else { 0 };
                self.unsent.push_back(Vec::with_capacity(expected));
            }
            let Some(last) = self.unsent.back_mut() else { break };
            let (some, more) = rest.split_at(rest.len().min(DATA_BYTES_MAX - last.len()));
            last.extend_from_slice(some);
            rest = more;
        }
        bytes.len() - rest.len()
    }

    pub fn end(&mut self) {
        if !std::mem::replace(&mut self.ended, true) {
            self.unsent.push_back(Vec::new());
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended
    }

    pub fn has_room(&self) -> bool {
        self.unsent.len() <= UNSENT_PIECES_MAX / 2
    }

    /// Whether the peer holds every piece, the end included.
    pub fn is_settled(&self) -> bool {
        self.unsent.is_empty() && self.sent.is_empty()
    }

    /// Whether the peer holds every byte.
    pub fn is_delivered(&self) -> bool {
        self.unsent.iter().all(Vec::is_empty)
            && self.sent.iter().flatten().all(|piece| piece.data.is_empty())
    }

    /// Offers the next piece that is due to `send`. Returns whether there was one and it was taken.
    pub fn transmit(&mut self, now: Duration, send: impl FnOnce(u64, &[u8]) -> bool) -> bool {
        while let Some(&number) = self.again.front() {
            let place =
                number.checked_sub(self.first).and_then(|at| self.sent.get_mut(at as usize));
            let Some(Some(piece)) = place else {
                self.again.pop_front();
                continue;
            };
            let taken = send(number, &piece.data);
            if taken {
                piece.sent_at = now;
                self.again.pop_front();
            }
            return taken;
        }
        let Some(data) = self.unsent.front() else { return false };
        let spent = self.spent + cost(data.len());
        if spent > self.limit || self.flight.is_full() || !send(self.next(), data) {
            return false;
        }
        self.flight.send(data.len());
        if self.sent.is_empty() {
            self.progress_at = now;
        }
        self.spent = spent;
        self.sent.push_back(
            self.unsent.pop_front().map(|data| Piece { data: data.into(), sent_at: now }),
        );
        true
    }

    fn next(&self) -> u64 {
        self.first + self.sent.len() as u64
    }

    /// The pieces below `marked` include one that met a long queue.
    pub fn heed(&mut self, marked: u64) {
        self.flight.heed(marked, self.next());
    }

    /// `echo` is the time of the latest segment that the peer has seen.
    pub fn acknowledge(
        &mut self,
        received: u64,
        beyond: &[Range<u64>],
        limit: u64,
        echo: Duration,
        now: Duration,
    ) {
        self.limit = self.limit.max(limit);
        let place =
            |number: u64| number.saturating_sub(self.first).min(self.sent.len() as u64) as usize;
        let places: Vec<_> = std::iter::once(&(0..received))
            .chain(beyond)
            .map(|range| place(range.start)..place(range.end))
            .collect();
        let mut progress = false;
        for piece in places.into_iter().flatten().filter_map(|at| self.sent[at].take()) {
            self.flight.land(piece.data.len());
            progress = true;
        }
        // Only the oldest piece's arrival puts the time-out off: later ones may pass a lost one for ever.
        while self.sent.pop_front_if(|piece| piece.is_none()).is_some() {
            self.first += 1;
            (self.progress_at, self.timeouts) = (now, 0);
        }
        if progress {
            self.round_trip = (self.round_trip * 3 + now.saturating_sub(echo).min(TIMEOUT_MAX)) / 4;
        }
        if let Some(doubt) = self.doubt.take_if(|doubt| echo >= *doubt) {
            let lost =
                |piece: &Option<Piece>| piece.as_ref().is_some_and(|piece| piece.sent_at <= doubt);
            let numbers = (self.first..).zip(&self.sent);
            self.again =
                numbers.filter(|(_, piece)| lost(piece)).map(|(number, _)| number).collect();
        }
    }

    pub fn doubt(&mut self, now: Duration) {
        if !self.sent.is_empty() {
            self.again = VecDeque::from([self.first]);
            (self.doubt, self.progress_at) = (Some(now), now);
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        let timeout = (TIMEOUT_MIN + self.round_trip * 2) * (1 << self.timeouts.min(4));
        (!self.sent.is_empty())
            .then(|| self.progress_at + timeout.min(TIMEOUT_MAX.max(self.round_trip * 2)))
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if self.deadline().is_some_and(|deadline| now >= deadline) {
            self.timeouts += 1;
            self.doubt(now);
        }
    }
}
