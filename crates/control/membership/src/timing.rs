//! Every period and time-out of the protocol.

use std::time::Duration;

/// How often a driver calls `tick`. Nothing but time-outs and heartbeats waits for it.
pub const TICK: Duration = Duration::from_millis(250);

/// A longer gap between ticks means that the observer itself stood still.
pub const PAUSE: Duration = Duration::from_millis(1500);

/// How often an agent speaks to each relay, and a command to the leading registrar.
pub const BEAT: Duration = Duration::from_secs(1);

/// A node that is silent for this long gets no new ranks.
pub const NODE_SUSPECT: Duration = Duration::from_secs(4);

/// By default, a node that no live relay of its domain has heard for this long is lost.
pub const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// After this part of the time-out a relay calls a node silent. The leader waits for the rest, unless a
/// wrong guess would cost only a rollback to the newest snapshot.
pub fn node_silence(node_timeout: Duration) -> Duration {
    (node_timeout * 35 / 100).max(2 * BEAT)
}

/// How long a job with a snapshot waits to see whether a rank's node follows it, after a stray `SIGTERM`.
pub const SHUTDOWN_TIME_MAX: Duration = Duration::from_secs(20);

/// For this many node time-outs, a live connection speaks for an agent that is too busy to beat.
pub const BUSY_TIMEOUTS_MAX: u32 = 6;

/// How long a node waits for a parcel from another, before it turns to its relays.
pub const PARCEL_WAIT: Duration = Duration::from_millis(500);

/// How long a node keeps a parcel for those that may ask.
pub const PARCEL_LIFE: Duration = Duration::from_secs(5);

/// A relay that has not heard the leader for this long may itself be the one that is unplugged. It
/// starts every node's time-out afresh.
pub const WITNESS_SILENCE: Duration = Duration::from_secs(2);

/// The relays must agree for this long that a node is silent, so that a late one can object.
pub const LOSS_GRACE: Duration = Duration::from_secs(1);

/// A domain none of whose relays has answered a ping this recent is cut off.
pub const DOMAIN_SILENCE: Duration = Duration::from_secs(4);

/// How long a request waits for a cut to heal or another resize to finish, before it is refused.
pub const REQUEST_HOLD: Duration = Duration::from_secs(3);

/// How long past its deadline a committed resize is waited for, before it is called pending.
pub const ADOPTION_GRACE: Duration = Duration::from_secs(15);

/// How long a command waits while no registrar leads.
pub const LEADER_WAIT: Duration = Duration::from_secs(6);

/// By default, a job whose `run` command is silent for this long is ended.
pub const CONSOLE_TIMEOUT: Duration = Duration::from_secs(30);

/// By default, a job that has lost too many nodes to roll back waits this long for them. A reboot takes less.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(900);

/// How long a node keeps the images of a job that is shelved. It covers a weekend.
pub const SHELF_LIFE: Duration = Duration::from_secs(72 * 3600);

/// A detached job's console that is silent for this long gives way to a standby. Two beats may be late.
pub const CONSOLE_SUSPECT: Duration = Duration::from_secs(3);

/// A spawn takes a node, or a domain that the job does not use, for switched off after this much silence.
pub const SPAWN_PATIENCE: Duration = Duration::from_secs(120);

/// Notices when the process that calls it was paused: what it did not hear then proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ObserverClock {
    last_tick: Duration,
    since: Duration,
}

impl ObserverClock {
    pub fn new(now: Duration) -> Self {
        Self { last_tick: now, since: now }
    }

    /// Call this before judging any silence, and at least every [`TICK`]. True after a pause.
    pub fn observe(&mut self, now: Duration) -> bool {
        let paused = now.saturating_sub(self.last_tick) > PAUSE;
        if paused {
            self.since = now;
        }
        self.last_tick = now;
        paused
    }

    /// How long the observer has watched since `then`, without a break.
    pub fn watched(&self, then: Duration) -> Duration {
        self.last_tick.saturating_sub(then.max(self.since))
    }

    pub fn now(&self) -> Duration {
        self.last_tick
    }
}
