//! Each party's public state: which of its rings it watches, and whether it sleeps.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crate::bell::{Bell, Ringer};
use crate::layout::{AGENT, DESK_BYTES, File, Mapping, OUTBOXES, PARTIES, RingId};

// Words that change at different rates are in different pairs of cache lines.
const WAITER_AT: usize = 0;
const PARTIES_USED_AT: usize = 16;
const BACKGROUND_AT: usize = 128;
const ATTENDED_AT: usize = 144;
const WAITED_AT: usize = 152;
const TICKING_AT: usize = 160;
const WATCHED_AT: usize = 256;
const _: () = assert!(WATCHED_AT + PARTIES * OUTBOXES / 8 <= DESK_BYTES);

/// The two threads of a party that can sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleeper {
    /// The agent, or a rank's thread inside a blocking call. Any parcel wakes it.
    Waiter,
    /// A rank's background thread. Only an urgent parcel wakes it, and only while no thread waits.
    Background,
}

pub struct Desks {
    mapping: Mapping,
    ringer: Ringer,
    naps: u64,
}

impl Desks {
    pub fn new(file: &File) -> io::Result<Self> {
        Ok(Self { mapping: file.desks()?, ringer: Ringer::new()?, naps: 0 })
    }

    pub fn footprint(&self) -> (BorrowedFd<'_>, Range<usize>) {
        (self.ringer.descriptor(), self.mapping.range())
    }

    #[inline]
    fn word(&self, party: usize, offset: usize) -> &AtomicU64 {
        self.mapping.word(party * DESK_BYTES + offset)
    }

    /// The number of the sleeper's present nap, or zero; and its bell's name.
    #[inline]
    fn sleeper(&self, party: usize, sleeper: Sleeper) -> (&AtomicU64, &AtomicU64) {
        let at = if sleeper == Sleeper::Waiter { WAITER_AT } else { BACKGROUND_AT };
        (self.word(party, at), self.word(party, at + 8))
    }

    /// One more than the highest slot that was ever given out.
    #[inline]
    pub fn parties_used(&self) -> usize {
        (self.word(AGENT, PARTIES_USED_AT).load(Acquire) as usize).min(PARTIES)
    }

    pub fn set_parties_used(&self, parties: usize) {
        self.word(AGENT, PARTIES_USED_AT).store(parties as u64, SeqCst);
    }

    /// Sixty-four bits, one for each ring that the party polls.
    #[inline]
    pub fn watched(&self, party: usize, index: usize) -> &AtomicU64 {
        self.word(party, WATCHED_AT + 8 * index)
    }

    /// Makes sure that a ring's reader polls it. A fence must lie between the push and this.
    #[inline]
    pub fn watch(&self, ring: RingId) {
        let (word, bit) = (self.watched(ring.reader, ring.number / 64), 1 << (ring.number % 64));
        if word.load(SeqCst) & bit == 0 {
            word.fetch_or(bit, SeqCst);
        }
    }

    /// Asks for a ring. The party must then look for work once more before it sleeps.
    pub fn arm(&mut self, party: usize, sleeper: Sleeper, bell: &Bell) {
        self.naps += 1;
        let (nap, name) = self.sleeper(party, sleeper);
        name.store(bell.name(), Relaxed);
        nap.store(self.naps, Release);
    }

    pub fn disarm(&self, party: usize, sleeper: Sleeper) {
        self.sleeper(party, sleeper).0.store(0, Relaxed);
    }

    #[inline]
    pub fn set_attended(&self, party: usize, attended: bool) {
        self.word(party, ATTENDED_AT).store(attended.into(), Relaxed);
    }

    #[inline]
    pub fn is_attended(&self, party: usize) -> bool {
        self.word(party, ATTENDED_AT).load(SeqCst) != 0
    }

    #[inline]
    pub fn note_wait(&self, party: usize) {
        self.word(party, WAITED_AT).store(1, Relaxed);
    }

    /// Whether the party has waited since this was last asked.
    pub fn take_wait(&self, party: usize) -> bool {
        // Looking first leaves the line in the party's cache.
        let waited = self.word(party, WAITED_AT);
        waited.load(Relaxed) != 0 && waited.swap(0, Relaxed) != 0
    }

    pub fn set_ticking(&self, party: usize, ticking: bool) {
        self.word(party, TICKING_AT).store(ticking.into(), SeqCst);
    }

    /// Whether the party's background thread will soon wake by itself.
    pub fn is_ticking(&self, party: usize) -> bool {
        self.word(party, TICKING_AT).load(SeqCst) != 0
    }

    /// Whether a thread of the party is in a blocking call, and awake.
    pub fn is_polling(&self, party: usize) -> bool {
        self.is_attended(party) && !self.is_asleep(party)
    }

    pub fn is_asleep(&self, party: usize) -> bool {
        self.sleeper(party, Sleeper::Waiter).0.load(Relaxed) != 0
    }

    #[inline]
    pub fn wake(&mut self, party: usize, urgent: bool) {
        if !self.ring(party, Sleeper::Waiter) && urgent && !self.is_attended(party) {
            self.ring(party, Sleeper::Background);
        }
    }

    #[inline]
    fn ring(&mut self, party: usize, sleeper: Sleeper) -> bool {
        let (nap, name) = self.sleeper(party, sleeper);
        let number = nap.load(SeqCst);
        if number != 0 {
            // Ring first and disarm second: a process that dies between the two loses no wake-up.
            let name = name.load(Relaxed);
            self.ringer.ring(name);
            let _ = self.sleeper(party, sleeper).0.compare_exchange(number, 0, SeqCst, Relaxed);
        }
        number != 0
    }
}
