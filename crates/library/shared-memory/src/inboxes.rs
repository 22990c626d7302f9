//! The ways from the agent to its ranks, and the parcels that wait for a full inbox or an absent rank.
//!
//! A rank is absent while it starts, arrives, or stands still for a snapshot. A parcel that was dropped
//! then would cost its sender a probe and a repair, which take longer than the absence.

use std::collections::VecDeque;
use std::time::Duration;

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;

use crate::layout::{AGENT, File, RingId};
use crate::parcel::Parcel;
use crate::ring_sets::{Haste, Outlets};

/// What may wait in the agent for all ranks of a segment. One rank gets half of what is free.
const HELD_BYTES_MAX: usize = 32 << 20;
const BLOCK_BYTES: usize = 64 << 10;
/// A rank that stays away for longer has probably moved or ended, and gives its room back.
const ABSENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Inboxes {
    pub slots: FxHashMap<MemberId, usize>,
    pub outlets: Outlets,
    pub dropped: u64,
    held: FxHashMap<MemberId, Held>,
    held_blocks: usize,
}

/// Batches of parcels for one rank, and how much of the first has gone into its inbox.
#[derive(Default)]
struct Held {
    blocks: VecDeque<Vec<u8>>,
    taken: usize,
    absent_since: Option<Duration>,
}

impl Inboxes {
    /// Returns whether the parcel's receiver is attached. If not, nothing has happened.
    pub fn deliver(&mut self, file: &File, parcel: Parcel<'_>) -> bool {
        let to = parcel.address.to;
        let Some(&slot) = self.slots.get(&to) else { return false };
        if self.held.contains_key(&to) || !push(&mut self.outlets, file, slot, parcel) {
            self.hold(parcel);
        }
        true
    }

    pub fn hold(&mut self, parcel: Parcel<'_>) {
        let blocks = &mut self.held.entry(parcel.address.to).or_default().blocks;
        let free = HELD_BYTES_MAX / BLOCK_BYTES - self.held_blocks;
        let held = blocks.len();
        match blocks.back_mut() {
            Some(block) if block.len() + parcel.bytes().len() <= block.capacity() => {
                parcel.append_to(block);
            }
            _ if held < free => {
                let mut block = Vec::with_capacity(BLOCK_BYTES);
                parcel.append_to(&mut block);
                blocks.push_back(block);
                self.held_blocks += 1;
            }
            _ => self.dropped += 1,
        }
    }

    /// Moves held parcels into inboxes that have room.
    pub fn refill(&mut self, file: &File) -> usize {
        let mut parcels = 0;
        self.held.retain(|member, held| {
            let Some(&slot) = self.slots.get(member) else { return true };
            held.absent_since = None;
            while let Some(block) = held.blocks.front() {
                for parcel in Parcel::split(&block[held.taken..]) {
                    if !push(&mut self.outlets, file, slot, parcel) {
                        return true;
                    }
                    held.taken += parcel.bytes().len();
                    parcels += 1;
                }
                held.blocks.pop_front();
                held.taken = 0;
                self.held_blocks -= 1;
            }
            false
        });
        parcels
    }

    /// Drops what is held for ranks that have stayed away.
    pub fn expire(&mut self, now: Duration) {
        self.held.retain(|member, held| {
            let is_awaited = self.slots.contains_key(member)
                || now < *held.absent_since.get_or_insert(now) + ABSENCE_MAX;
            if !is_awaited {
                self.held_blocks -= held.blocks.len();
                for block in &held.blocks {
                    let rest = &block[std::mem::take(&mut held.taken)..];
                    self.dropped += Parcel::split(rest).count() as u64;
                }
            }
            is_awaited
        });
    }
}

fn push(outlets: &mut Outlets, file: &File, slot: usize, parcel: Parcel<'_>) -> bool {
    let (length, inbox) = (parcel.bytes().len(), RingId { reader: slot, number: AGENT });
    let haste = Haste::urgent_if(parcel.address.urgent);
    outlets.push(file, (slot, inbox), haste, length, |room| parcel.copy_to(room))
}
