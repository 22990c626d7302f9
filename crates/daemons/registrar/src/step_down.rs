//! Relays and commands reach a registrar only through a relay, and its peers do so directly. So a leader
//! can keep its term and be of no use. It then gives way, if a peer would do better.

use std::time::Duration;

/// Longer than a relay takes to restart, and lets the peers catch up with a new leader's log.
const PATIENCE: Duration = Duration::from_secs(4);

/// Time for the peers to elect one of themselves.
const ABSTENTION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct StepDown {
    pub lacks_relay: bool,
    /// Since when this registrar has led with no relay.
    since: Option<Duration>,
    abstains_until: Duration,
}

impl StepDown {
    /// Call this at each tick. True if the peers should be asked whether they have a relay.
    pub fn observe(&mut self, leads: bool, now: Duration) -> bool {
        self.since = (leads && self.lacks_relay).then(|| self.since.unwrap_or(now));
        self.is_due(now)
    }

    /// A peer has said that it has a relay. True if that peer is to lead.
    pub fn give_way(&mut self, now: Duration) -> bool {
        let is_due = self.is_due(now);
        if is_due {
            tracing::warn!("this registrar reaches no relay, and lets another lead");
            (self.since, self.abstains_until) = (None, now + ABSTENTION);
        }
        is_due
    }

    pub fn abstains(&self, now: Duration) -> bool {
        now < self.abstains_until
    }

    fn is_due(&self, now: Duration) -> bool {
        self.since.is_some_and(|since| now > since + PATIENCE)
    }
}
