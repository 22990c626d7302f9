//! A token bucket that spreads datagrams over time.

use std::time::Duration;

/// The burst after a rest.
const BURST: Duration = Duration::from_micros(500);
const BURST_BYTES_MIN: f64 = 16_000.0;
/// Waking more often than this costs more than it smooths.
const QUANTUM: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct Pacer {
    tokens: f64,
    filled_at: Duration,
    /// When it will allow the datagram that it last refused.
    resume_at: Option<Duration>,
    /// How long in all it has held datagrams back.
    pub limited_for: Duration,
}

impl Pacer {
    /// Whether a datagram that is ready may go. `rate` is in bytes a second. A sender that was
    /// waiting and woke late may make up for `catch_up` of that time at once.
    pub fn allows(&mut self, rate: f64, catch_up: Duration, now: Duration) -> bool {
        if now > self.filled_at {
            let elapsed = now - self.filled_at;
            let depth = if self.resume_at.is_some() { catch_up } else { BURST };
            let most = (rate * depth.as_secs_f64()).max(BURST_BYTES_MIN).max(self.tokens);
            self.tokens = (self.tokens + rate * elapsed.as_secs_f64()).min(most);
            if let Some(resume_at) = self.resume_at {
                self.limited_for += resume_at.saturating_sub(self.filled_at).min(elapsed);
            }
            self.filled_at = now;
        }
        let wait = || QUANTUM.max(Duration::from_secs_f64((1.0 - self.tokens) / rate));
        self.resume_at = (self.tokens <= 0.0).then(|| now + wait());
        self.resume_at.is_none()
    }

    pub fn spend(&mut self, bytes: usize) {
        self.tokens -= bytes as f64;
    }

    /// Nothing is ready to go.
    pub fn rest(&mut self) {
        self.resume_at = None;
    }

    pub fn resume_at(&self) -> Option<Duration> {
        self.resume_at
    }
}
