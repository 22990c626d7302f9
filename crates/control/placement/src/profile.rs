//! What each rank counts while it runs, so that a planner can tell who waits for whom.
//!
//! Every counter only grows; a planner reads them twice and subtracts. Events are stamped with the
//! rank's *work clock*, which stands still while the rank waits. Those stamps follow from the program's
//! logic, and hardly from where it runs now, so they can predict how it would run elsewhere.
//!
//! Reading the clock would be most of the cost, so events are stamped only for a while after a reading.

use std::cell::Cell;
use std::time::Duration;

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The most peers and groups in a [`Profile`]; the busiest are kept.
pub(crate) const PEERS_MAX: usize = 64;
const GROUPS_MAX: usize = 32;

/// The most communicators that are counted during one watch.
const GROUPS_COUNTED_MAX: usize = 4096;

/// With more peers, counting an event costs two cache misses. Events are then counted in batches, whose misses overlap.
const CACHED_PEERS_MAX: usize = 48;
const BATCH_EVENTS: usize = 48;

/// Two readings can be compared only if they are at most this far apart.
pub const READING_GAP_MAX: Duration = Duration::from_secs(30);

/// Polls that follow each other this closely have no work between them.
const POLL_GAP_MAX: Duration = Duration::from_micros(2);

/// A count of events, and the sum of the work clock's readings at each, in microseconds. The sum wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub stamps: u64,
}

impl Tally {
    fn add(&mut self, stamp: u64) {
        self.count += 1;
        self.stamps = self.stamps.wrapping_add(stamp);
    }
}

/// A rank's point-to-point traffic with one other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub sent: Tally,
    /// Sends that the program has seen complete.
    pub collected: Tally,
    pub received: Tally,
    pub bytes_sent: u64,
    /// Runs of receives from this peer with no send to anyone between them. Each run is one wait for
    /// the network, however many messages it holds.
    pub receive_turns: u64,
    /// The same for completed sends.
    pub send_turns: u64,
    /// Runs of one-sided accesses to this peer. Each ends in a call that waits a round trip for them.
    pub access_turns: u64,
}

/// The collective calls on one communicator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub calls: u64,
    pub bytes: u64,
}

/// A rank's answer to `Question::Profile`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The rank's own clock. Only differences mean anything.
    pub now: Duration,
    /// The work clock: `now`, less all the time spent waiting inside MPI or frozen.
    pub worked: Duration,
    /// The process's processor time. It starts again from zero after a move.
    pub processor: Duration,
    /// The time for which its main thread was ready to run and had no core.
    pub queued: Duration,
    /// How many cores it can keep busy: its team, whatever it has to run on now.
    pub cores: u32,
    /// Half the round trips that its file calls would lately have cost in a cloud.
    pub file_trip_pairs_per_second: f64,
    /// As [`Profiler::calls`].
    pub calls: u64,
    /// Its collective calls and turns of receiving and accessing, since it started.
    pub meetings: u64,
    /// Runs of completed sends to any peers with no send posted between them: its waits for sends.
    pub send_turns: u64,
    pub peers: Vec<(MemberId, Peer)>,
    /// By a key that is the same on all members of the communicator, and on no other.
    pub groups: Vec<(u64, Group)>,
    /// The answer of a resumed job's older library ends before this.
    #[serde(deserialize_with = "or_default")]
    pub file_habits: FileHabits,
}

/// Round trips a second for files, of the kinds that a forecast treats apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileHabits {
    /// Further ones, which do not come more often if the rank runs faster.
    pub by_clock: f64,
    /// Those at which a node's ranks take turns, if they have the same `directory`.
    pub in_turn: f64,
    pub directory: u64,
}

fn or_default<'de, D: serde::Deserializer<'de>>(input: D) -> Result<FileHabits, D::Error> {
    Ok(FileHabits::deserialize(input).unwrap_or_default())
}

/// The counters of one rank. `now` never goes back, also across a move.
#[derive(Clone, Debug, Default)]
pub struct Profiler {
    watched_until: Cell<Option<Duration>>,
    waited: Duration,
    waiting_since: Duration,
    waiters: u32,
    /// The work clock at the last poll that found nothing.
    polled: Duration,
    sends: u64,
    collectives: u64,
    settlings: u64,
    meetings: u64,
    send_turns: u64,
    /// How many sends it had posted when the latest of those turns began.
    send_turn: Option<u64>,
    peers: FxHashMap<MemberId, (Peer, Turns)>,
    /// What `peers` and `meetings` still lack.
    uncounted: Vec<Event>,
    groups: FxHashMap<u64, Group>,
}

#[derive(Clone, Copy, Debug)]
struct Event {
    peer: MemberId,
    traffic: Traffic,
    stamp: u64,
    /// How many sends the rank had posted before it.
    sends: u64,
}

#[derive(Clone, Copy, Debug)]
enum Traffic {
    Sent { bytes: usize },
    Collected,
    Received,
}

/// How many sends the rank had posted when its latest turns with a peer began.
#[derive(Clone, Debug, Default)]
struct Turns {
    receive: Option<u64>,
    send: Option<u64>,
    /// How often it had settled its accesses.
    access: Option<u64>,
}

impl Profiler {
    /// A thread starts to spin or sleep inside an MPI call, or the rank freezes.
    pub fn wait_began(&mut self, now: Duration) {
        if self.waiters == 0 {
            self.waiting_since = now;
        }
        self.waiters += 1;
    }

    pub fn wait_ended(&mut self, now: Duration) {
        if self.waiters == 1 {
            self.waited += now.saturating_sub(self.waiting_since);
        }
        self.waiters = self.waiters.saturating_sub(1);
    }

    /// How long the present wait has lasted.
    pub fn wait_age(&self, now: Duration) -> Duration {
        if self.waiters > 0 { now.saturating_sub(self.waiting_since) } else { Duration::ZERO }
    }

    /// A call such as `MPI_Test` has found nothing. A tight loop of those is a wait.
    #[inline]
    pub fn poll_missed(&mut self, now: impl FnOnce() -> Duration) {
        let Some(worked) = self.watched(now) else { return };
        match worked.saturating_sub(self.polled) {
            gap if gap < POLL_GAP_MAX => self.waited += gap,
            _ => self.polled = worked,
        }
    }

    /// The rank posts a send. Resends do not count.
    #[inline]
    pub fn sent(&mut self, to: MemberId, bytes: usize, now: impl FnOnce() -> Duration) {
        self.note(to, Traffic::Sent { bytes }, now);
        self.sends += 1;
    }

    /// The program learns that a send is complete: a blocking send returns, or a wait or test says so.
    #[inline]
    pub fn send_collected(&mut self, to: MemberId, now: impl FnOnce() -> Duration) {
        self.note(to, Traffic::Collected, now);
        self.send_turns += u64::from(self.send_turn.replace(self.sends) != Some(self.sends));
    }

    /// The program learns that a receive is complete. An earlier moment, such as the match, only makes
    /// the pair look more tightly coupled than it is.
    #[inline]
    pub fn received(&mut self, from: MemberId, now: impl FnOnce() -> Duration) {
        self.note(from, Traffic::Received, now);
    }

    #[inline(always)]
    fn note(&mut self, peer: MemberId, traffic: Traffic, now: impl FnOnce() -> Duration) {
        let event = Event { peer, traffic, stamp: self.stamp(now).unwrap_or(0), sends: self.sends };
        if self.uncounted.is_empty() && self.peers.len() <= CACHED_PEERS_MAX {
            return self.count(event);
        }
        self.uncounted.push(event);
        if self.uncounted.len() >= BATCH_EVENTS {
            self.count_batch();
        }
    }

    fn count_batch(&mut self) {
        let mut events = std::mem::take(&mut self.uncounted);
        // A loop this short has a dozen misses open at once.
        for Event { peer, .. } in &events {
            std::hint::black_box(
                self.peers.get(peer).map(|(peer, turns)| (peer.sent.count, turns.send)),
            );
        }
        events.drain(..).for_each(|event| self.count(event));
        self.uncounted = events;
    }

    #[inline(always)]
    fn count(&mut self, Event { peer, traffic, stamp, sends }: Event) {
        let (peer, turns) = self.peers.entry(peer).or_default();
        match traffic {
            Traffic::Sent { bytes } => {
                peer.sent.add(stamp);
                peer.bytes_sent += bytes as u64;
            }
            Traffic::Collected => {
                peer.collected.add(stamp);
                peer.send_turns += u64::from(turns.send.replace(sends) != Some(sends));
            }
            Traffic::Received => {
                peer.received.add(stamp);
                let turn = u64::from(turns.receive.replace(sends) != Some(sends));
                peer.receive_turns += turn;
                self.meetings += turn;
            }
        }
    }

    /// The rank sends a one-sided request.
    pub fn accessed(&mut self, target: MemberId, bytes: usize) {
        let (peer, turns) = self.peers.entry(target).or_default();
        let turn = u64::from(turns.access.replace(self.settlings) != Some(self.settlings));
        peer.access_turns += turn;
        peer.bytes_sent += bytes as u64;
        self.meetings += turn;
    }

    /// The rank waits for its one-sided requests to complete.
    pub fn accesses_settled(&mut self) {
        self.settlings += 1;
    }

    /// The rank enters a collective call, to which it gives `bytes`. The call's own messages are not
    /// counted as sends and receives, since their pattern changes with the placement.
    pub fn collective(&mut self, communicator: u64, bytes: usize, now: impl FnOnce() -> Duration) {
        self.meetings += 1;
        self.collectives += 1;
        if self.stamp(now).is_some()
            && (self.groups.len() < GROUPS_COUNTED_MAX || self.groups.contains_key(&communicator))
        {
            let group = self.groups.entry(communicator).or_default();
            group.calls += 1;
            group.bytes += bytes as u64;
        }
    }

    /// The program's sends, collective calls and waits for its accesses. They follow from its logic, so
    /// their rate is its speed. Reading this starts no watch.
    pub fn calls(&self) -> u64 {
        self.sends + self.collectives + self.settlings
    }

    /// Drops the counters of a member that has left.
    pub fn forget_peer(&mut self, member: MemberId) {
        self.count_batch();
        self.peers.remove(&member);
    }

    /// `processor` is the reading of `CLOCK_PROCESS_CPUTIME_ID`, and `queued` is the second field of
    /// `/proc/self/schedstat`, or zero if the kernel has none.
    pub fn profile(&self, now: Duration, processor: Duration, queued: Duration) -> Profile {
        self.watched_until.set(Some(now + READING_GAP_MAX));
        if !self.uncounted.is_empty() {
            let mut counted = self.clone();
            counted.count_batch();
            return counted.profile(now, processor, queued);
        }
        let peers = self.peers.iter().map(|(&member, &(peer, _))| (member, peer));
        let groups = self.groups.iter().map(|(&key, &group)| (key, group));
        Profile {
            meetings: self.meetings,
            send_turns: self.send_turns,
            peers: busiest(peers, PEERS_MAX, |peer| {
                peer.sent.count + peer.received.count + peer.access_turns
            }),
            groups: busiest(groups, GROUPS_MAX, |group| group.calls),
            ..self.clocks(now, processor, queued)
        }
    }

    /// A profile with only the clocks and calls. Unlike a whole one, it makes no later event dearer.
    pub fn clocks(&self, now: Duration, processor: Duration, queued: Duration) -> Profile {
        let (worked, calls) = (self.worked(now), self.calls());
        Profile { now, worked, processor, queued, cores: 1, calls, ..Profile::default() }
    }

    #[inline]
    fn stamp(&mut self, now: impl FnOnce() -> Duration) -> Option<u64> {
        self.watched(now).map(|worked| worked.as_micros() as u64)
    }

    /// The work clock, if anybody watches.
    #[inline(always)]
    fn watched(&mut self, now: impl FnOnce() -> Duration) -> Option<Duration> {
        let until = self.watched_until.get()?;
        let now = now();
        if now > until {
            self.watched_until.set(None);
            self.groups.clear();
        }
        Some(self.worked(now))
    }

    fn worked(&self, now: Duration) -> Duration {
        (if self.waiters > 0 { self.waiting_since } else { now }).saturating_sub(self.waited)
    }
}

/// The `count` heaviest entries, sorted by key.
fn busiest<K: Ord + Copy, V>(
    entries: impl Iterator<Item = (K, V)>,
    count: usize,
    weight: impl Fn(&V) -> u64,
) -> Vec<(K, V)> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_unstable_by_key(|(key, value)| (std::cmp::Reverse(weight(value)), *key));
    entries.truncate(count);
    entries.sort_unstable_by_key(|(key, _)| *key);
    entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_ends_before_the_file_habits_is_read() {
        let profile =
            Profile { calls: 7, groups: vec![(1, Group::default())], ..Profile::default() };
        let bytes = causeway_wire::codec::encode(&profile);
        let older = bytes.strip_suffix(&*causeway_wire::codec::encode(&profile.file_habits));
        assert_eq!(causeway_wire::codec::decode::<Profile>(older.unwrap()).unwrap(), profile);
    }

    #[test]
    fn a_reading_has_every_event_however_many_peers_there_are() {
        let (mut profiler, zero) = (Profiler::default(), Duration::ZERO);
        for round in 1..=3 {
            for peer in (0..PEERS_MAX as u32).map(MemberId) {
                profiler.sent(peer, 8, || zero);
                profiler.received(peer, || zero);
            }
            let profile = profiler.profile(zero, zero, zero);
            assert_eq!(profile.meetings, round * PEERS_MAX as u64);
            for (_, peer) in profile.peers {
                assert_eq!((peer.bytes_sent, peer.receive_turns), (8 * round, round));
            }
        }
    }
}
