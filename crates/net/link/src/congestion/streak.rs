//! Tells loss that the sender causes from loss that the path has begun to add by itself.
//!
//! A bottleneck delivers as much after a cut as before, and so loses a smaller share. A lossy path
//! loses the same share at any rate. Without this test each cut is followed by another, and the
//! estimate of chance loss, which learns by the datagram, never catches up.

/// The cuts must have given up this much of the rate before their effect is judged.
const RATE_KEPT_MAX: f64 = 0.8;
/// Fewer losses than this are too few to compare: their count varies by a quarter.
const LOSSES_MIN: f64 = 16.0;
/// Less loss than this, above the usual, is too rare to hold a link down, and is what a TCP flow's probes cause.
const SHARE_MIN: f64 = 0.005;

/// What was sent between two cuts.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub sent: f64,
    pub lost: f64,
}

impl Tally {
    pub fn share(self) -> f64 {
        self.lost / self.sent.max(1.0)
    }

    pub fn add(&mut self, other: Tally) {
        (self.sent, self.lost) = (self.sent + other.sent, self.lost + other.lost);
    }
}

/// Cuts for loss with no clean stretch between them.
pub struct Streak {
    /// The rate before the first.
    pub rate: f64,
    /// What was sent at nearly that rate, and at clearly less.
    fast: Tally,
    slow: Tally,
}

impl Streak {
    pub fn new(rate: f64) -> Streak {
        Streak { rate, fast: Tally::default(), slow: Tally::default() }
    }

    /// `usual` is the share that is known to be lost by chance.
    pub fn is_continued_by(tally: Tally, usual: f64) -> bool {
        tally.share() >= 2.0 * usual + SHARE_MIN
    }

    /// Takes in what was sent at `rate` since the last cut. Returns the share that is lost by
    /// chance, once it is clear that the cuts have not lowered it.
    pub fn judge(&mut self, tally: Tally, rate: f64) -> Option<f64> {
        let is_slow = rate <= self.rate * RATE_KEPT_MAX && self.fast.sent > 0.0;
        if is_slow { &mut self.slow } else { &mut self.fast }.add(tally);
        let (before, after) = (self.fast.share(), self.slow.share());
        let at_a_bottleneck = (1.0 - (1.0 - before) / RATE_KEPT_MAX).max(0.0);
        let is_unchanged = after > (before + at_a_bottleneck) / 2.0;
        (self.slow.lost >= LOSSES_MIN && is_unchanged).then_some(after)
    }
}
