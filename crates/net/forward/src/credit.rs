//! Hop credit: how a relay keeps its wide-area queues short, and shares them evenly.
//!
//! A member may have one window of bytes for each domain and lane that have not yet left the relay.
//! All busy members get the same window, and the relay sizes it so that its queue holds
//! [`QUEUE_DELAY_TARGET`].

use std::time::Duration;

/// Enough to keep a link busy through a time slice of its thread, and under the 10 ms that small messages may lose.
const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(6);
/// What a member may send before the relay has sized its window. When 500 wake at once, theirs fill one
/// of the relay's lanes; a busy member's doubles with each local round trip.
const WINDOW_BYTES_FIRST: u64 = 64 << 10;
/// The bounds are a few small packets, and what one member sends in the target delay at 5 Gbit/s.
const WINDOW_BYTES_MIN: u64 = 1 << 10;
const WINDOW_BYTES_MAX: u64 = 4 << 20;
/// A member that takes longer than this over half a window has no use for a larger one.
const BUSY_INTERVAL: Duration = Duration::from_millis(20);

/// What a packet takes of a window. Both ends must agree, so its header counts for a fixed size.
pub fn cost(payload_bytes: usize) -> usize {
    payload_bytes + 16
}

/// The member's side.
#[derive(Debug)]
pub struct Allowance {
    sent: u64,
    released: u64,
    window: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { sent: 0, released: 0, window: WINDOW_BYTES_FIRST }
    }
}

impl Allowance {
    /// A packet of any size may be sent while this is above zero.
    pub fn room(&self) -> u64 {
        self.released.saturating_add(self.window).saturating_sub(self.sent)
    }

    pub fn spend(&mut self, bytes: usize) {
        debug_assert!(bytes == 0 || self.room() > 0, "a member sends only within its window");
        self.sent += bytes as u64;
    }

    pub fn grant(&mut self, released: u64, window: u64) {
        (self.released, self.window) = (released, window);
    }
}

/// The relay's side, for one member.
#[derive(Debug)]
pub struct CreditAccount {
    released: u64,
    told_released: u64,
    told_window: u64,
    told_at: Duration,
}

impl Default for CreditAccount {
    fn default() -> Self {
        Self {
            released: 0,
            told_released: 0,
            told_window: WINDOW_BYTES_FIRST,
            told_at: Duration::ZERO,
        }
    }
}

impl CreditAccount {
    /// Returns the count and window to grant, once half a window has left. A member that is out of
    /// room has a whole window outstanding, so a grant always follows.
    pub fn release(&mut self, bytes: usize, share: u64, now: Duration) -> Option<(u64, u64)> {
        self.released += bytes as u64;
        if self.released - self.told_released < self.told_window / 2 {
            return None;
        }
        // Idle members hold small windows, so that many waking at once cannot flood the relay.
        let busy = now.saturating_sub(self.told_at) < BUSY_INTERVAL;
        let wanted = if busy { self.told_window * 2 } else { self.told_window / 2 };
        self.told_window = wanted.max(WINDOW_BYTES_FIRST).min(share);
        (self.told_released, self.told_at) = (self.released, now);
        Some((self.released, self.told_window))
    }
}

/// The window that every member of one queue gets.
#[derive(Debug)]
pub struct Share {
    window: u64,
    adjusted_at: Duration,
    /// The queue has been empty since then.
    ran_dry: bool,
}

impl Default for Share {
    fn default() -> Self {
        Self { window: WINDOW_BYTES_MAX, adjusted_at: Duration::ZERO, ran_dry: false }
    }
}

impl Share {
    pub fn window(&self) -> u64 {
        self.window
    }

    /// Learns that a packet left the queue after `waited`, and returns the window.
    pub fn observe(&mut self, waited: Duration, was_last: bool, now: Duration) -> u64 {
        self.ran_dry |= was_last;
        // The queue is proportional to the window, but follows it one wait later: correct half of
        // the error, and no more often than the queue turns over.
        let interval = waited.clamp(QUEUE_DELAY_TARGET / 4, QUEUE_DELAY_TARGET * 2);
        if now.saturating_sub(self.adjusted_at) >= interval {
            let error = QUEUE_DELAY_TARGET.as_secs_f64() / waited.as_secs_f64();
            // A queue that empties waited for the link's thread to run, and no window would shorten that.
            let least = if std::mem::take(&mut self.ran_dry) { 1.1 } else { 0.5 };
            let window = self.window as f64 * error.sqrt().clamp(least, 1.5);
            self.window = (window as u64).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
            self.adjusted_at = now;
        }
        self.window
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Greedy members fill one queue that drains a 1,000-byte packet every 10 µs.
    fn overload(members: usize) -> (Duration, Vec<u64>) {
        let mut sides: Vec<(Allowance, CreditAccount)> =
            (0..members).map(|_| Default::default()).collect();
        let (mut share, mut queue) = (Share::default(), VecDeque::new());
        let (mut worst, mut served) = (Duration::ZERO, vec![0; members]);
        for step in 0..300_000 {
            let now = Duration::from_micros(step * 10);
            for (member, (allowance, _)) in sides.iter_mut().enumerate() {
                while allowance.room() > 0 {
                    allowance.spend(1000);
                    queue.push_back((member, now));
                }
            }
            let (member, queued_at) = queue.pop_front().expect("the link never runs dry");
            let (allowance, account) = &mut sides[member];
            let window = share.observe(now - queued_at, queue.is_empty(), now);
            if let Some((released, window)) = account.release(1000, window, now) {
                allowance.grant(released, window);
            }
            if step > 100_000 {
                worst = worst.max(now - queued_at);
                served[member] += 1;
            }
        }
        (worst, served)
    }

    #[test]
    fn a_link_that_runs_seldom_and_then_takes_everything_leaves_the_window_open() {
        let (mut share, waited) = (Share::default(), Duration::from_millis(30));
        let windows =
            (3..300).map(|packet| share.observe(waited, packet % 3 == 2, waited * (packet / 3)));
        assert_eq!(windows.last(), Some(WINDOW_BYTES_MAX));
    }

    #[test]
    fn an_overloaded_queue_stays_short_and_is_shared_evenly() {
        for members in [1, 8, 100] {
            let (worst, served) = overload(members);
            assert!(worst < Duration::from_millis(20), "{members} members waited {worst:?}");
            let (least, most) = (served.iter().min().unwrap(), served.iter().max().unwrap());
            assert!(most * 10 <= least * 12, "{members} members got {least} to {most}");
        }
    }
}
