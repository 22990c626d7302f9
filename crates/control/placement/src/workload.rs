//! What two readings of the ranks' profiles say about the program, wherever it runs.
//!
//! All amounts are for one *unit* of progress: what the job now gets done in a second.

use std::collections::BTreeMap;
use std::time::Duration;

use causeway_wire::{MemberId, NodeId, RankMap};
use serde::{Deserialize, Serialize};

use crate::{FileHabits, Peer, Pool, Profile, Speed, Tally};

/// What a program may well need just to set itself up.
const MEETINGS_AT_START: u64 = 16;

/// For each second of processor time. At 60 ms each, this many would cost 2%.
const MEETINGS_A_SECOND_HARMLESS: f64 = 0.3;

/// A message's cost is assumed, so it may not explain all of a rank's work away.
const MESSAGING_SHARE_MAX: f64 = 0.5;

/// A rank's profile at the start and at the end of the time for which it was watched.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub before: Profile,
    pub after: Profile,
}

/// The job's processor time, and the ties between its ranks. Ranks are positions in the rank map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workload {
    /// While it was watched.
    pub speed: Speed,
    pub(crate) work: Vec<Work>,
    pub(crate) bonds: Vec<Bond>,
    pub(crate) confirmations: Vec<Confirmations>,
    events_min: Option<u64>,
    silent_ranks: usize,
}

/// One rank's work on an idle core of typical speed, without its messages to other nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    pub core_seconds: f64,
    /// The time that it takes on as many cores as the rank can use.
    pub seconds_min: f64,
    pub threads: u32,
    /// The round trips that its file calls cost in a cloud, for each unit of progress.
    pub file_trips: f64,
    pub file_habits: FileHabits,
}

/// Ranks that wait for one another: a pair that exchanges messages, or a communicator's members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bond {
    pub ranks: Vec<usize>,
    pub collective: bool,
    /// What would cross a link that parted the ranks.
    pub bytes: f64,
    /// What each of them sends and receives: in all for a pair, and in each round for a communicator.
    pub messages: f64,
    waits: Vec<Waits>,
    /// These are waits too, unless sends are buffered.
    confirmations: Vec<Waits>,
}

/// A rank's waits for one peer to confirm its sends, as they add to its waits for other peers. A coupler
/// that makes one blocking send after another waits for each in turn, and a halo exchange for all at once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Confirmations {
    pub rank: usize,
    pub peer: usize,
    waits: Waits,
    /// For how many peers the rank waits at a time.
    concurrency: f64,
}

impl Confirmations {
    pub fn stall(&self, round_trip: f64, compute: f64) -> f64 {
        self.waits.stall(round_trip, compute).max(0.0) / self.concurrency
    }
}

/// Repeated waits for the network, and the work that overlaps them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Waits {
    round_trips: f64,
    /// As a multiple of the rank's whole compute time. Above 1, several journeys overlap each other.
    overlap: f64,
}

impl Waits {
    fn stall(&self, round_trip: f64, compute: f64) -> f64 {
        self.round_trips * round_trip - self.overlap * compute
    }
}

impl Bond {
    /// The same as [`Self::stall`] for a path inside a domain, where no small send waits to be confirmed.
    pub fn local_stall(&self, round_trip: f64, compute: f64) -> f64 {
        self.waits.iter().map(|waits| waits.stall(round_trip, compute)).fold(0.0, f64::max)
    }

    /// The time that the ranks would lose with a link between them, if they compute for `compute`.
    pub fn stall(&self, round_trip: f64, compute: f64) -> f64 {
        let waits = self.waits.iter().chain(&self.confirmations);
        waits.map(|waits| waits.stall(round_trip, compute)).fold(0.0, f64::max)
    }
}

/// One direction of one kind of event, over the time watched.
#[derive(Clone, Copy, Default)]
struct Flow {
    count: f64,
    /// The running count, averaged over the rank's work.
    mean: f64,
}

#[derive(Clone, Copy, Default)]
struct Side {
    sent: Flow,
    collected: Flow,
    received: Flow,
    receive_turns: f64,
    send_turns: f64,
    access_turns: f64,
    bytes: f64,
    seconds: f64,
    /// It comes from the rank's whole life, since the watch fell between two of the pair's exchanges.
    is_estimate: bool,
}

impl Observation {
    fn seconds(&self) -> f64 {
        self.after.now.saturating_sub(self.before.now).as_secs_f64().max(1e-3)
    }

    /// How fast one of the profile's clocks ran.
    fn share(&self, clock: fn(&Profile) -> Duration) -> f64 {
        clock(&self.after).saturating_sub(clock(&self.before)).as_secs_f64() / self.seconds()
    }

    /// Whether the rank met no other while it was watched, though it has done so often before.
    fn is_silent(&self) -> bool {
        let usual = self.before.meetings as f64 / self.after.processor.as_secs_f64().max(1e-3);
        self.after.meetings == self.before.meetings
            && self.before.meetings > MEETINGS_AT_START
            && usual > MEETINGS_A_SECOND_HARMLESS
    }

    /// Whether it met others so often, for the time that it needs by itself, that a link would slow it.
    pub(crate) fn meets_often(&self) -> bool {
        let meetings = self.after.meetings.saturating_sub(self.before.meetings) as f64;
        let own_share = self.share(|profile| profile.processor) + self.blocked_share();
        meetings > MEETINGS_A_SECOND_HARMLESS * own_share * self.seconds()
    }

    /// With `is_crowded`, its node has fewer cores than its ranks have threads.
    fn work(&self, contention: f64, is_crowded: bool) -> Work {
        let worked = self.share(|profile| profile.worked);
        let processor = self.share(|profile| profile.processor);
        let (core_seconds, seconds) = if processor > 1.2 {
            // Several threads compute, and at most one spun while the rank waited.
            (processor - (1.0 - worked), worked)
        } else {
            // On a crowded core the work clock also runs for others; on a free one, waits spin.
            let core_seconds = (processor * contention).min(worked);
            (core_seconds, core_seconds)
        };
        // A team that has its cores shows how well it uses them. One that has not is given the benefit.
        let team = f64::from(if is_crowded { self.after.cores.max(1) } else { 1 });
        let seconds_min = if team > 1.0 { seconds.min(core_seconds / team) } else { seconds };
        let (threads, file_habits) = (self.after.cores.max(1), self.after.file_habits);
        let file_trips = 2.0 * self.after.file_trip_pairs_per_second;
        Work { core_seconds, seconds_min, threads, file_trips, file_habits }
    }

    /// The share of its time that the rank spent outside MPI's waits.
    pub fn busy_share(&self) -> f64 {
        self.share(|profile| profile.worked)
    }

    /// The time for which its main thread wanted a core, as a multiple of the time that it had one.
    pub fn starvation(&self) -> f64 {
        let running = self.share(|at| at.processor) / f64::from(self.after.cores.max(1));
        1.0 + self.share(|at| at.queued) / running.max(1e-3)
    }

    pub fn speed(&self) -> Speed {
        let calls = self.after.calls.saturating_sub(self.before.calls) as f64;
        Speed {
            calls_per_second: calls / self.seconds(),
            cores: self.work(1.0, false).core_seconds,
        }
    }

    /// How many of its threads were running or ready to run, on average.
    pub fn busy_threads(&self) -> f64 {
        let team = f64::from(self.after.cores.max(1));
        let (running, queued) = (self.share(|at| at.processor), self.share(|at| at.queued));
        (running + queued * team).min(team.max(running))
    }

    /// For how many peers' confirmations the rank waits at a time.
    fn send_concurrency(&self) -> f64 {
        let sides = self.after.peers.iter().filter_map(|(member, peer)| self.side(*member, peer));
        let turns = self.after.send_turns.saturating_sub(self.before.send_turns).max(1);
        (sides.map(|side| side.send_turns).sum::<f64>() / turns as f64).max(1.0)
    }

    fn flow(&self, before: Tally, after: Tally) -> Flow {
        let (start, end) =
            (self.before.worked.as_micros() as u64, self.after.worked.as_micros() as u64);
        let count = after.count.saturating_sub(before.count);
        let ages = count.wrapping_mul(end).wrapping_sub(after.stamps.wrapping_sub(before.stamps));
        let mean = (ages as f64 / end.saturating_sub(start).max(1) as f64).min(count as f64);
        Flow { count: count as f64, mean: before.count as f64 + mean }
    }

    /// The share of its time for which the rank waits for its own sends to be confirmed, given the round
    /// trip to each peer that is in another domain.
    pub fn confirmation_share(&self, round_trip: impl Fn(MemberId) -> Option<Duration>) -> f64 {
        let worked = self.share(|profile| profile.worked);
        let stall = |(member, peer): &(MemberId, Peer)| {
            let waits = confirmation_waits(&self.side(*member, peer)?)?;
            Some(waits.stall(round_trip(*member)?.as_secs_f64(), worked))
        };
        let stalls = || self.after.peers.iter().filter_map(stall).map(|stall| stall.max(0.0));
        let in_turn = stalls().sum::<f64>() / self.send_concurrency();
        stalls().fold(in_turn, f64::max).min(1.0 - worked)
    }

    /// The most of its time that the rank can have waited for files that are a `round_trip` away. It may also sleep
    /// for other reasons, so that is no more than its own calls could cost.
    pub fn file_share(&self, round_trip: Duration) -> f64 {
        // A rank counts the fewest round trips that its calls need, and a node may have to ask again.
        const UNDERCOUNT_MAX: f64 = 3.0;
        let trips = 2.0 * self.after.file_trip_pairs_per_second + self.after.file_habits.by_clock;
        self.blocked_share().min(UNDERCOUNT_MAX * trips * round_trip.as_secs_f64())
    }

    /// The share of its time for which the rank sleeps outside MPI, as it does for a file.
    pub fn blocked_share(&self) -> f64 {
        let ready = self.share(|profile| profile.processor + profile.queued);
        (self.share(|profile| profile.worked) - ready).max(0.0)
    }

    /// A peer that is in one reading alone was either new or crowded out, and says nothing reliable,
    /// unless the earlier reading had room for it.
    fn side(&self, peer: MemberId, after: &Peer) -> Option<Side> {
        let before = match self.before.peers.binary_search_by_key(&peer, |&(member, _)| member) {
            Ok(at) => self.before.peers[at].1,
            Err(_) if self.before.peers.len() < crate::profile::PEERS_MAX => Peer::default(),
            Err(_) => return None,
        };
        Some(Side {
            sent: self.flow(before.sent, after.sent),
            collected: self.flow(before.collected, after.collected),
            received: self.flow(before.received, after.received),
            receive_turns: after.receive_turns.saturating_sub(before.receive_turns) as f64,
            send_turns: after.send_turns.saturating_sub(before.send_turns) as f64,
            access_turns: after.access_turns.saturating_sub(before.access_turns) as f64,
            bytes: after.bytes_sent.saturating_sub(before.bytes_sent) as f64,
            seconds: self.seconds(),
            is_estimate: false,
        })
    }

    /// For a regular peer that was quiet during the watch: its usual share of what the rank did meanwhile.
    fn usual_side(&self, peer: MemberId, life: &Peer) -> Option<Side> {
        let turns = life.receive_turns.max(life.send_turns).max(life.access_turns);
        let meetings = self.after.meetings.saturating_sub(self.before.meetings);
        let was_quiet = meetings > 0 && self.before.peers.contains(&(peer, *life));
        if turns <= MEETINGS_AT_START || !was_quiet {
            return None;
        }
        let share = meetings as f64 / self.after.meetings.max(1) as f64;
        let flow = |Tally { count, .. }| Flow { count: count as f64 * share, mean: count as f64 };
        Some(Side {
            sent: flow(life.sent),
            collected: flow(life.collected),
            received: flow(life.received),
            receive_turns: life.receive_turns as f64 * share,
            send_turns: life.send_turns as f64 * share,
            access_turns: life.access_turns as f64 * share,
            bytes: life.bytes_sent as f64 * share,
            seconds: self.seconds(),
            is_estimate: true,
        })
    }
}

/// How much longer work takes than its processor time, because others use the cores too: daemons, the
/// kernel, strangers. A rank that is always ready to run shows that its node has no time to spare.
/// Nodes that are yet to be used are taken to be like the job's present ones.
fn contention(
    pool: &Pool,
    map: &RankMap,
    observations: &[Observation],
    stretch: impl Fn(NodeId) -> f64,
) -> f64 {
    let mut nodes: BTreeMap<_, (f64, f64, f64)> = BTreeMap::new();
    for (seat, observation) in map.seats().iter().zip(observations) {
        let (all, busiest, ready) = nodes.entry(seat.node).or_default();
        let processor = observation.share(|profile| profile.processor);
        // What other jobs take is known node by node, and must not be counted again.
        let explained = processor * stretch(seat.node);
        *all += explained / f64::from(pool.cores(seat.node));
        *busiest = busiest.max(explained.min(1.0));
        *ready = ready.max((processor + observation.share(|profile| profile.queued)).min(1.0));
    }
    let used: f64 = nodes.values().map(|&(all, busiest, _)| all.max(busiest)).sum();
    let ready: f64 = nodes.values().map(|&(_, _, ready)| ready).sum();
    // In an idle job both are noise.
    if ready > 0.5 * nodes.len() as f64 { (ready / used.max(1e-3)).max(1.0) } else { 1.0 }
}

impl Workload {
    /// `observations` has one entry for each seat of `map`. With `confirmed`, a send to another domain
    /// takes a round trip to complete.
    pub fn new(pool: &Pool, map: &RankMap, observations: &[Observation], confirmed: bool) -> Self {
        let ranks = || map.seats().iter().map(|seat| seat.node).zip(observations);
        let mut threads: BTreeMap<_, u32> = BTreeMap::new();
        ranks()
            .for_each(|(node, seen)| *threads.entry(node).or_default() += seen.after.cores.max(1));
        let stretch = |node| pool.condition(node).stretch(pool.cores(node), threads[&node]);
        let contention = contention(pool, map, observations, stretch);
        let is_crowded = |node| threads[&node] > pool.cores(node) || stretch(node) > 1.0;
        let mut workload = Self {
            speed: Speed::of(Speed::sample(observations)),
            work: ranks().map(|(node, seen)| seen.work(contention, is_crowded(node))).collect(),
            bonds: Vec::new(),
            confirmations: Vec::new(),
            events_min: None,
            silent_ranks: observations.iter().filter(|observation| observation.is_silent()).count(),
        };
        workload.add_pairs(map, observations);
        workload.add_groups(observations);
        workload.detach_from(pool, &Vec::from_iter(ranks().map(|(node, _)| node)));
        if confirmed { workload } else { workload.buffered() }
    }

    /// Takes out of the measured work what is due to the present nodes and to the messages between them.
    fn detach_from(&mut self, pool: &Pool, nodes: &[NodeId]) {
        let messaging = self.messaging_seconds(nodes);
        for ((work, &node), messaging) in self.work.iter_mut().zip(nodes).zip(messaging) {
            for seconds in [&mut work.core_seconds, &mut work.seconds_min] {
                *seconds *= pool.condition(node).speed;
                *seconds -= messaging.min(*seconds * MESSAGING_SHARE_MAX);
            }
        }
    }

    /// The same program with `--sends buffered`.
    pub fn buffered(mut self) -> Self {
        self.confirmations.clear();
        self.bonds.iter_mut().for_each(|bond| bond.confirmations.clear());
        self
    }

    /// The same program, if it never turned to its files.
    pub fn without_files(mut self) -> Self {
        self.work
            .iter_mut()
            .for_each(|work| (work.file_trips, work.file_habits) = Default::default());
        self
    }

    /// Whether the ranks were watched for several repeats of everything that they were seen to do.
    pub(crate) fn is_steady(&self) -> bool {
        self.events_min.is_some_and(|events| events >= 4) && !self.misses_a_phase()
    }

    /// Whether a good part of the job was only seen computing, so that its ties are not known.
    pub(crate) fn misses_a_phase(&self) -> bool {
        self.silent_ranks * 10 > self.work.len()
    }

    fn saw(&mut self, events: f64) {
        self.events_min = Some(self.events_min.unwrap_or(u64::MAX).min(events as u64));
    }

    fn add_pairs(&mut self, map: &RankMap, observations: &[Observation]) {
        let mut sides = Vec::new();
        for (rank, observation) in observations.iter().enumerate() {
            let concurrency = observation.send_concurrency();
            for (member, peer) in &observation.after.peers {
                let other = map.seats().binary_search_by_key(member, |seat| seat.member);
                let side = observation.usual_side(*member, peer);
                let side = side.or_else(|| observation.side(*member, peer));
                if let (Ok(other), Some(side)) = (other, side)
                    && other != rank
                    && side.sent.count + side.received.count + side.access_turns > 0.0
                {
                    let waits = confirmation_waits(&side);
                    self.confirmations.extend(waits.map(|waits| Confirmations {
                        rank,
                        peer: other,
                        waits,
                        concurrency,
                    }));
                    sides.push(((rank.min(other), rank.max(other)), side));
                }
            }
        }
        sides.sort_by_key(|&(pair, _)| pair);
        for sides in sides.chunk_by(|a, b| a.0 == b.0) {
            let ((low, high), a) = sides[0];
            let b = sides.get(1).map(|&(_, side)| side);
            let mut waits: Vec<Waits> = data_waits(&a, b.as_ref()).into_iter().collect();
            let confirmations =
                sides.iter().filter_map(|(_, side)| confirmation_waits(side)).collect();
            let accessing =
                sides.iter().map(|(_, side)| side).filter(|side| side.access_turns > 0.0);
            waits.extend(
                accessing.map(|side| Waits {
                    round_trips: side.access_turns / side.seconds,
                    overlap: 0.0,
                }),
            );
            let bytes = sides.iter().map(|(_, side)| side.bytes / side.seconds).sum();
            if !a.is_estimate {
                self.saw(a.sent.count.max(a.received.count).max(a.access_turns));
            }
            self.bonds.push(Bond {
                ranks: vec![low, high],
                collective: false,
                bytes,
                messages: (a.sent.count + a.received.count) / a.seconds,
                waits,
                confirmations,
            });
        }
    }

    fn add_groups(&mut self, observations: &[Observation]) {
        let mut groups: BTreeMap<u64, (Vec<usize>, f64, f64, f64)> = BTreeMap::new();
        for (rank, observation) in observations.iter().enumerate() {
            for (key, after) in &observation.after.groups {
                let earlier = observation.before.groups.iter().find(|(known, _)| known == key);
                let before = earlier.map(|&(_, group)| group).unwrap_or_default();
                let (ranks, calls, rate, bytes) = groups.entry(*key).or_default();
                let made = after.calls.saturating_sub(before.calls) as f64;
                ranks.push(rank);
                *calls = calls.max(made);
                *rate += made / observation.seconds();
                *bytes += after.bytes.saturating_sub(before.bytes) as f64 / observation.seconds();
            }
        }
        for (ranks, calls, rate, bytes) in groups.into_values() {
            let size = ranks.len() as f64;
            if ranks.len() > 1 && calls > 0.0 {
                self.saw(calls);
                // A call crosses once, in both directions at the same time.
                let waits = vec![Waits { round_trips: rate / size / 2.0, overlap: 0.0 }];
                self.bonds.push(Bond {
                    ranks,
                    collective: true,
                    bytes: 2.0 * bytes / size,
                    messages: 2.0 * rate / size,
                    waits,
                    confirmations: Vec::new(),
                });
            }
        }
    }
}

/// The waits of a pair that answer one another. Traffic in one direction alone only adds a constant delay.
///
/// By Little's law, the messages that are sent and not yet used, averaged over each rank's work, give the
/// *lag* of the cycle in turns: -1 for a question and its answer, 0 for a halo exchange, and 2 when each
/// side uses the other's data a step late. A skew between the ranks adds to one direction what it takes
/// from the other.
fn data_waits(a: &Side, b: Option<&Side>) -> Option<Waits> {
    let Some(b) = b else {
        let turns = a.receive_turns.min(a.sent.count);
        return Some(Waits { round_trips: turns / a.seconds / 2.0, overlap: 0.0 });
    };
    let turns = a.receive_turns.min(b.receive_turns);
    if turns == 0.0 || a.sent.count == 0.0 || b.sent.count == 0.0 {
        return None;
    }
    let unused = |from: &Side, to: &Side| {
        (from.sent.mean - to.received.mean) * 2.0 / (from.sent.count + to.received.count)
    };
    let lag = (unused(a, b) + unused(b, a)) * turns;
    let crossings = 1.0 + (-lag).clamp(0.0, 1.0);
    Some(Waits { round_trips: turns / a.seconds * crossings / 2.0, overlap: lag.max(0.0) / 2.0 })
}

/// The waits for a side's own sends to be confirmed. Its work overlaps them while they are outstanding.
fn confirmation_waits(side: &Side) -> Option<Waits> {
    let outstanding = (side.sent.mean - side.collected.mean).max(0.0);
    (side.collected.count > 0.0).then(|| Waits {
        round_trips: side.send_turns / side.seconds,
        overlap: outstanding * side.send_turns / side.collected.count,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_that_sleeps_waits_for_files_only_if_it_uses_them() {
        let share = |file_trip_pairs_per_second| {
            let (now, processor) = (Duration::from_secs(4), Duration::from_secs(1));
            let after = Profile {
                now,
                worked: now,
                processor,
                file_trip_pairs_per_second,
                ..Profile::default()
            };
            Observation { before: Profile::default(), after }.file_share(Duration::from_millis(125))
        };
        assert_eq!([0.0, 0.5, 10.0].map(share), [0.0, 0.375, 0.75]);
    }
}
