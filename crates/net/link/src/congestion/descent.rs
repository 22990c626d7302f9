//! Tells a queue that the sender causes from delay that comes and goes by itself.
//!
//! Delay that is a starved host's or another flow's bursts comes back at any rate, and each time it falls it
//! seems to have answered the last cut. Without this test such cuts go on down to the least rate. It gives
//! itself away by falling steeply, which shows that the path has room for far more than this link sends.

use std::time::Duration;

/// One stall can bring two cuts. So many, with a steep fall before each, are a pattern.
const CUTS_IN_VAIN: u32 = 3;
/// Cuts or swings that are further apart have nothing to do with each other.
const GAP_MAX: Duration = Duration::from_secs(5);
/// A queue is high above this share of the swing, and low below it.
const MIDDLE: f64 = 1.0 / 3.0;

/// Cuts for a queue, each soon after the last.
#[derive(Clone, Copy, Default)]
pub struct Descent {
    last_at: Duration,
    cuts: u32,
    pub delivered_max: f64,
    /// In seconds.
    queue_max: f64,
    /// Whether the queue has fallen steeply since the last cut that counted.
    has_fallen: bool,
}

impl Descent {
    /// Takes in a cut that was made when the path delivered `delivered`.
    pub fn cut(&mut self, delivered: f64, now: Duration) {
        if self.cuts == 0 || now > self.last_at + GAP_MAX {
            *self = Self { has_fallen: true, ..Self::default() };
        }
        self.cuts += u32::from(std::mem::take(&mut self.has_fallen));
        (self.delivered_max, self.last_at) = (self.delivered_max.max(delivered), now);
    }

    pub fn observe(&mut self, queue: f64, fell_steeply: bool) {
        self.queue_max = self.queue_max.max(queue);
        self.has_fallen |= fell_steeply;
    }

    /// The delay that the cuts were in vain against, once that is clear.
    pub fn swing(&self) -> Option<Swing> {
        let is_in_vain = self.cuts >= CUTS_IN_VAIN;
        is_in_vain.then_some(Swing { queue: self.queue_max, seen_at: [self.last_at; 2] })
    }
}

/// Delay that is allowed for while it keeps coming and going. A queue that stands may be the sender's own.
#[derive(Clone, Copy)]
pub struct Swing {
    /// In seconds.
    pub queue: f64,
    /// When the queue was last low, and last high.
    seen_at: [Duration; 2],
}

impl Swing {
    pub fn observe(mut self, queue: f64, now: Duration) -> Option<Self> {
        self.seen_at[usize::from(queue > self.queue * MIDDLE)] = now;
        self.seen_at.iter().all(|&at| now < at + GAP_MAX).then_some(self)
    }
}
