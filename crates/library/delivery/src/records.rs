//! The kept copies of a pair's records, end to end in one reused allocation.

use crate::channel::Outgoing;
use crate::frame::{Body, Haste, Record};
use crate::prefetch::prefetch;

/// An idle pair keeps this much room.
const IDLE_BYTES: usize = 512;
/// Past this, the processor sees a run of lines and fetches the rest by itself.
const USUAL_BYTES: usize = 192;
/// Each record has room for this to take its place.
const TOMBSTONE: Record = Record::Tombstone { credit: 0 };

#[derive(Clone, Copy)]
pub struct Kept {
    /// Counts all the bytes that the pair has ever kept.
    position: u64,
    length: u32,
    /// The room that it took, which a tombstone in its place does not change.
    room: u32,
}

#[derive(Clone, Default)]
pub struct Records {
    pub channel: Outgoing<Kept>,
    /// One past the newest message whose send has completed. No step overtakes that.
    pub completed_end: u64,
    bytes: Vec<u8>,
    /// The position of `bytes[0]`, and those between which the bytes are still needed.
    origin: u64,
    start: u64,
    end: u64,
}

impl Records {
    /// Numbers a record that `write` fills in.
    #[inline(always)]
    pub fn push_with(&mut self, length: usize, write: impl FnOnce(&mut [u8])) -> u64 {
        let room = length.max(TOMBSTONE.length());
        if (self.end - self.origin) as usize + room > self.bytes.len() {
            self.make_room(room);
        }
        let body = &mut self.bytes[(self.end - self.origin) as usize..][..length];
        write(body);
        let kept = Kept { position: self.end, length: length as u32, room: room as u32 };
        self.end += room as u64;
        self.channel.push(kept)
    }

    pub fn push(&mut self, record: Record<'_>, prompt: bool) -> u64 {
        self.push_in_haste(record, Haste::prompt_if(prompt))
    }

    pub fn push_in_haste(&mut self, record: Record<'_>, haste: Haste) -> u64 {
        self.push_with(record.length(), |body| {
            record.write(body);
            body[0] |= haste as u8;
        })
    }

    /// Starts to fetch what the next record will be written to.
    #[inline(always)]
    pub fn prefetch_room(&self) {
        prefetch(self.bytes.as_ptr().wrapping_add((self.end - self.origin) as usize), USUAL_BYTES);
        self.channel.prefetch_room();
    }

    #[inline]
    pub fn body(&mut self, number: u64) -> &mut [u8] {
        let kept = *self.channel.get(number);
        &mut self.bytes[(kept.position - self.origin) as usize..][..kept.length as usize]
    }

    /// How many records are unconfirmed, and their bytes.
    #[inline]
    pub fn unconfirmed(&self) -> (u64, u64) {
        let numbers = self.channel.unconfirmed();
        (numbers.end - numbers.start, self.end - self.start)
    }

    /// How many unconfirmed records come before this one, and their bytes.
    #[inline]
    pub fn unconfirmed_before(&mut self, number: u64) -> (u64, u64) {
        (number - self.channel.unconfirmed().start, self.channel.get(number).position - self.start)
    }

    pub fn record(&mut self, number: u64) -> Option<Record<'_>> {
        match Body::read(self.body(number))? {
            Body::Record(record) => Some(record),
            _ => None,
        }
    }

    /// Puts a tombstone in the place of an unconfirmed message.
    pub fn bury(&mut self, number: u64, credit: u32) {
        let tombstone = Record::Tombstone { credit };
        self.channel.get(number).length = tombstone.length() as u32;
        tombstone.write(self.body(number));
    }

    /// Drops all records without reading any, if the count whose low half is `low` confirms them.
    #[inline]
    pub fn clear_if_confirmed(&mut self, low: u32) {
        if self.channel.clear_if_confirmed(low) {
            (self.origin, self.start) = (self.end, self.end);
        }
    }

    /// Drops the oldest record if the count whose low half is `low` confirms it, and gives its number.
    #[inline]
    pub fn pop_confirmed(&mut self, low: u32) -> Option<u64> {
        let (number, kept) = self.channel.pop_confirmed(low)?;
        self.start += u64::from(kept.room);
        if self.start == self.end {
            self.origin = self.end;
        }
        Some(number)
    }

    /// Gives back the memory of a burst, once all is confirmed.
    pub fn shrink(&mut self) {
        if self.channel.is_empty() && self.bytes.len() > IDLE_BYTES {
            self.bytes = Vec::new();
            self.channel.shrink();
        }
    }

    /// Leaves at least half of the allocation free, so that each byte is moved once on average.
    #[cold]
    fn make_room(&mut self, length: usize) {
        let live = (self.start - self.origin) as usize..(self.end - self.origin) as usize;
        let needed = 2 * (live.len() + length);
        self.bytes.copy_within(live, 0);
        self.origin = self.start;
        if self.bytes.len() < needed {
            self.bytes.resize(needed.next_power_of_two(), 0);
        }
    }
}
