//! The packets that wait for a hop's carrier, one queue a lane.

use std::collections::VecDeque;
use std::time::Duration;

use causeway_wire::Lane;

use super::Receipt;

/// Packets are joined up to this size: the most that a higher lane waits behind a lower one.
pub const CHUNK_BYTES: usize = 32 << 10;

/// Whole packets of one lane.
pub struct Chunk {
    pub bytes: Vec<u8>,
    pub queued_at: Duration,
    /// Gives the sender its credit back when the chunk leaves the queue, however it does.
    pub receipt: Option<Receipt>,
}

#[derive(Default)]
pub struct Outbox {
    lanes: [VecDeque<Chunk>; 3],
    bytes: [usize; 3],
}

impl Outbox {
    pub fn push(&mut self, lane: Lane, chunk: Chunk) {
        self.bytes[lane as usize] += chunk.bytes.len();
        self.lanes[lane as usize].push_back(chunk);
    }

    /// Lets `write` append `bytes` bytes. `now` is asked for only when a chunk is begun.
    pub fn append(
        &mut self,
        lane: Lane,
        bytes: usize,
        now: impl FnOnce() -> Duration,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        match self.lanes[lane as usize].back_mut() {
            Some(last) if last.receipt.is_none() && last.bytes.len() + bytes <= CHUNK_BYTES => {
                write(&mut last.bytes);
                self.bytes[lane as usize] += bytes;
            }
            _ => {
                let mut chunk = Chunk { bytes: Vec::new(), queued_at: now(), receipt: None };
                write(&mut chunk.bytes);
                self.push(lane, chunk);
            }
        }
    }

    pub fn pop(&mut self, lane: Lane) -> Option<Chunk> {
        let chunk = self.lanes[lane as usize].pop_front()?;
        self.bytes[lane as usize] -= chunk.bytes.len();
        Some(chunk)
    }

    pub fn bytes(&self, lane: Lane) -> usize {
        self.bytes[lane as usize]
    }

    pub fn total_bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    pub fn oldest(&self) -> Option<Duration> {
        self.lanes.iter().filter_map(|lane| Some(lane.front()?.queued_at)).min()
    }
}
