//! When the receiving end reports.

use std::time::Duration;

/// Longer than a relay's turns are apart, so that a link in steady use sends no probes. Parity covers the
/// tail meanwhile, and a repair takes a round trip anyway.
pub const TAIL_PROBE_AFTER: Duration = Duration::from_millis(10);
/// Reports come often enough to see a queue of 2.5 ms grow, and sooner while a gap waits for its repair.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(4);
const GAP_STATUS_INTERVAL: Duration = Duration::from_millis(1);
/// A lone message follows a silence this long, and has at most so many datagrams with its parity.
const SILENCE: Duration = Duration::from_millis(25);
const LONE_DATAGRAMS_MAX: u32 = 4;
/// Heavy loss is judged by counts of datagrams, so a path that has lost one is spared none for this long.
const LOSS_MEMORY: Duration = Duration::from_secs(5);

/// One report answers a lone message, its parity and the probe that follows them.
#[derive(Default)]
pub struct Reporting {
    is_owed: bool,
    sent_at: Duration,
    content_at: Duration,
    /// The datagrams of content since the last silence, and until when their report may wait for a probe.
    datagrams: u32,
    held_until: Duration,
    lossy_until: Duration,
}

impl Reporting {
    pub fn note_content(&mut self, now: Duration) {
        if now >= std::mem::replace(&mut self.content_at, now) + SILENCE {
            (self.datagrams, self.held_until) = (0, now + TAIL_PROBE_AFTER + STATUS_INTERVAL);
        }
        (self.is_owed, self.datagrams) = (true, self.datagrams.saturating_add(1));
        if self.datagrams > LONE_DATAGRAMS_MAX || now < self.lossy_until {
            self.held_until = Duration::ZERO;
        }
    }

    pub fn note_probe(&mut self) {
        (self.is_owed, self.held_until) = (true, Duration::ZERO);
    }

    /// A datagram is missing, in either direction.
    pub fn note_loss(&mut self, now: Duration) {
        (self.held_until, self.lossy_until) = (Duration::ZERO, now + LOSS_MEMORY);
    }

    pub fn note_sent(&mut self, now: Duration) {
        (self.is_owed, self.sent_at) = (false, now);
    }

    pub fn due_at(&self, has_gaps: bool) -> Option<Duration> {
        self.is_owed.then(|| match has_gaps {
            true => self.sent_at + GAP_STATUS_INTERVAL,
            false => self.held_until.max(self.sent_at + STATUS_INTERVAL),
        })
    }
}
