//! How much a stream may have under way, once a relay has marked it for meeting a long queue.
//!
//! Only the sender can react in time: the receiver cannot take back a window that it has given.

const BYTES_MIN: usize = 256 << 10;

#[derive(Default)]
pub struct Flight {
    bytes: usize,
    bytes_max: Option<usize>,
    /// The first piece that was sent after the last cut. Marks on earlier ones are old news.
    cut_at: u64,
}

impl Flight {
    pub fn is_full(&self) -> bool {
        self.bytes_max.is_some_and(|most| self.bytes >= most)
    }

    pub fn send(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// A bound that is in use grows by an eighth in each round trip.
    pub fn land(&mut self, bytes: usize) {
        if let Some(most) = self.bytes_max.as_mut().filter(|most| self.bytes > **most / 2) {
            *most += bytes / 8;
        }
        self.bytes -= bytes;
    }

    /// A piece below `marked` met a long queue, and `next` is the first that has not been sent.
    pub fn heed(&mut self, marked: u64, next: u64) {
        if marked > self.cut_at {
            self.bytes_max = Some((self.bytes * 2 / 3).max(BYTES_MIN));
            self.cut_at = next;
        }
    }
}
