//! Each process's public state: which of its rings it watches, and whether it sleeps.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crate::bell::{Bell, Ringer};
use crate::layout::{AGENT, CONTROL_BLOCK_BYTES, FIRST_EXPRESS, File, Mapping, RingId, SLOTS};

// Words that change at different rates are in different pairs of cache lines.
const WAITER_AT: usize = 0;
const SLOTS_USED_AT: usize = 16;
const BACKGROUND_AT: usize = 128;
const ATTENDED_AT: usize = 144;
const WAITED_AT: usize = 152;
const TICKING_AT: usize = 160;
const WATCHED_AT: usize = 256;
const _: () = assert!(WATCHED_AT + (FIRST_EXPRESS + SLOTS) / 8 <= CONTROL_BLOCK_BYTES);

/// The two threads of a process that can sleep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleeper {
    /// The agent, or a rank's thread inside a blocking call. Any parcel wakes it.
    Waiter,
    /// A rank's background thread. Only an urgent parcel wakes it, and only while no thread waits.
    Background,
}

pub struct ControlBlocks {
    mapping: Mapping,
    ringer: Ringer,
    naps: u64,
}

impl ControlBlocks {
    pub fn new(file: &File) -> io::Result<Self> {
        Ok(Self { mapping: file.control_blocks()?, ringer: Ringer::new()?, naps: 0 })
    }

    pub fn footprint(&self) -> (BorrowedFd<'_>, Range<usize>) {
        (self.ringer.descriptor(), self.mapping.range())
    }

    #[inline]
    fn word(&self, slot: usize, offset: usize) -> &AtomicU64 {
        self.mapping.word(slot * CONTROL_BLOCK_BYTES + offset)
    }

    /// The number of the sleeper's present nap, or zero; and its bell's name.
    #[inline]
    fn sleeper(&self, slot: usize, sleeper: Sleeper) -> (&AtomicU64, &AtomicU64) {
        let at = if sleeper == Sleeper::Waiter { WAITER_AT } else { BACKGROUND_AT };
        (self.word(slot, at), self.word(slot, at + 8))
    }

    /// One more than the highest slot that was ever given out.
    #[inline]
    pub fn slots_used(&self) -> usize {
        (self.word(AGENT, SLOTS_USED_AT).load(Acquire) as usize).min(SLOTS)
    }

    pub fn set_slots_used(&self, slots: usize) {
        self.word(AGENT, SLOTS_USED_AT).store(slots as u64, SeqCst);
    }

    /// Sixty-four bits, one for each ring that the process polls.
    #[inline]
    pub fn watched(&self, slot: usize, index: usize) -> &AtomicU64 {
        self.word(slot, WATCHED_AT + 8 * index)
    }

    /// Makes sure that a ring's reader polls it. A fence must lie between the push and this.
    #[inline]
    pub fn watch(&self, ring: RingId) {
        let (word, bit) = (self.watched(ring.reader, ring.number / 64), 1 << (ring.number % 64));
        if word.load(SeqCst) & bit == 0 {
            word.fetch_or(bit, SeqCst);
        }
    }

    /// Asks for a ring. The process must then look for work once more before it sleeps.
    pub fn arm(&mut self, slot: usize, sleeper: Sleeper, bell: &Bell) {
        self.naps += 1;
        let (nap, name) = self.sleeper(slot, sleeper);
        name.store(bell.name(), Relaxed);
        nap.store(self.naps, Release);
    }

    pub fn disarm(&self, slot: usize, sleeper: Sleeper) {
        self.sleeper(slot, sleeper).0.store(0, Relaxed);
    }

    #[inline]
    pub fn set_attended(&self, slot: usize, attended: bool) {
        self.word(slot, ATTENDED_AT).store(attended.into(), Relaxed);
    }

    #[inline]
    pub fn is_attended(&self, slot: usize) -> bool {
        self.word(slot, ATTENDED_AT).load(SeqCst) != 0
    }

    #[inline]
    pub fn note_wait(&self, slot: usize) {
        self.word(slot, WAITED_AT).store(1, Relaxed);
    }

    /// Whether the process has waited since this was last asked.
    pub fn take_wait(&self, slot: usize) -> bool {
        // Looking first leaves the line in the process's cache.
        let waited = self.word(slot, WAITED_AT);
        waited.load(Relaxed) != 0 && waited.swap(0, Relaxed) != 0
    }

    pub fn set_ticking(&self, slot: usize, ticking: bool) {
        self.word(slot, TICKING_AT).store(ticking.into(), SeqCst);
    }

    /// Whether the process's background thread will soon wake by itself.
    pub fn is_ticking(&self, slot: usize) -> bool {
        self.word(slot, TICKING_AT).load(SeqCst) != 0
    }

    /// Whether a thread of the process is in a blocking call, and awake.
    pub fn is_polling(&self, slot: usize) -> bool {
        self.is_attended(slot) && !self.is_asleep(slot)
    }

    pub fn is_asleep(&self, slot: usize) -> bool {
        self.sleeper(slot, Sleeper::Waiter).0.load(Relaxed) != 0
    }

    #[inline]
    pub fn wake(&mut self, slot: usize, urgent: bool) {
        if !self.ring(slot, Sleeper::Waiter) && urgent && !self.is_attended(slot) {
            self.ring(slot, Sleeper::Background);
        }
    }

    #[inline]
    fn ring(&mut self, slot: usize, sleeper: Sleeper) -> bool {
        let (nap, name) = self.sleeper(slot, sleeper);
        let number = nap.load(SeqCst);
        if number != 0 {
            // Ring first and disarm second: a process that dies between the two loses no wake-up.
            let name = name.load(Relaxed);
            self.ringer.ring(name);
            let _ = self.sleeper(slot, sleeper).0.compare_exchange(number, 0, SeqCst, Relaxed);
        }
        number != 0
    }
}
