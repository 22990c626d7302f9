//! Links, and perhaps a TCP flow, that share one bottleneck, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use causeway_link::{Channel, Link, Violation};
use causeway_wire::Lane;
use rand::prelude::*;

const STEP: Duration = Duration::from_micros(100);
const TIME_SLICE: Duration = Duration::from_millis(1);
const DATAGRAM_BYTES: usize = 1452;
const PACKET_OVERHEAD: usize = 48;
const MESSAGE_BYTES: usize = 160;
const BULK_CHUNK_BYTES: usize = 32_000;

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub mbit: f64,
    pub round_trip_ms: u64,
    pub queue_ms: f64,
    pub loss: f64,
    pub links: usize,
    /// For each link.
    pub messages_a_second: f64,
    pub bulk: bool,
    /// When a Cubic flow starts.
    pub tcp_from: Option<u64>,
    /// What the way out grows by after one second.
    pub detour_ms: u64,
    /// What the way out grows by in each half second, in ten steps and whatever is sent.
    pub swing_ms: u64,
    /// The most that it is longer by, drawn anew every 50 ms.
    pub jump_ms: u64,
    /// Millionths by which the far clock runs fast, so that the way out seems to keep growing.
    pub drift_ppm: f64,
    /// The longest time for which the path stands still, which it does about half of the time.
    pub stall_ms: u64,
    /// What another flow adds to the queue at once, twice a second.
    pub burst_ms: u64,
    /// The longest time for which each host waits for a processor, after each millisecond on one.
    pub starved_ms: u64,
    /// Only the receiving host waits so.
    pub is_sender_spared: bool,
    /// Packets that others pass, in both directions.
    pub lateness: Lateness,
    /// How many times a second each direction loses everything, at independent times, and for how many milliseconds.
    pub outages: (f64, f64),
    /// A token bucket takes the queue's place, and is refilled this many milliseconds apart. It holds `queue_ms`.
    pub policer_ms: Option<f64>,
    /// What the path is like for a while.
    pub spell: Option<Spell>,
    pub seconds: u64,
    /// Figures leave out the time before this.
    pub warm_up: u64,
}

/// Each kind has a share of the packets or of the time, and milliseconds. It begins after one second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lateness {
    None,
    Fixed(f64, f64),
    /// Drawn evenly up to that time.
    Even(f64, f64),
    /// Drawn exponentially with that mean.
    Tailed(f64, f64),
    /// All packets of some milliseconds, as when a balancer moves a flow between two ways.
    Runs(f64, f64),
}

impl Lateness {
    fn draw(self, random: &mut StdRng, now: Duration) -> Duration {
        let milliseconds = match self {
            _ if now.as_secs() < 1 => 0.0,
            Lateness::Fixed(share, ms) if random.random_bool(share) => ms,
            Lateness::Even(share, ms) if random.random_bool(share) => ms * random.random::<f64>(),
            Lateness::Tailed(share, ms) if random.random_bool(share) => {
                -ms * (1.0 - random.random::<f64>()).ln()
            }
            Lateness::Runs(share, ms)
                if StdRng::seed_from_u64(now.as_millis() as u64).random_bool(share) =>
            {
                ms
            }
            _ => 0.0,
        };
        Duration::from_secs_f64(milliseconds / 1e3)
    }
}

/// One direction's datagrams, each with when it is due and whose it is.
#[derive(Default)]
struct Way {
    in_order: VecDeque<(Duration, u32, Bytes)>,
    /// By when they are due, and then by when they were sent.
    late: BTreeMap<(Duration, u64), (u32, Bytes)>,
    late_count: u64,
    out_until: Duration,
}

impl Way {
    fn push(&mut self, (due, late): (Duration, Duration), at: usize, datagram: Bytes) {
        if late.is_zero() {
            self.in_order.push_back((due, at as u32, datagram));
        } else {
            self.late_count += 1;
            self.late.insert((due + late, self.late_count), (at as u32, datagram));
        }
    }

    fn pop(&mut self, is_due: impl Fn(Duration) -> bool) -> Option<(Duration, u32, Bytes)> {
        let next = self.in_order.front().map_or(Duration::MAX, |(due, _, _)| *due);
        match self.late.first_entry().filter(|late| late.key().0 < next) {
            Some(late) => is_due(late.key().0).then(|| {
                let ((due, _), (at, datagram)) = late.remove_entry();
                (due, at, datagram)
            }),
            None => self.in_order.pop_front_if(|(due, _, _)| is_due(*due)),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Spell {
    /// In seconds.
    pub from: u64,
    pub until: u64,
    pub mbit: f64,
    pub loss: f64,
}

pub const QUIET: Setting = Setting {
    mbit: 500.0,
    round_trip_ms: 60,
    queue_ms: 20.0,
    loss: 0.0,
    links: 1,
    messages_a_second: 5000.0,
    bulk: false,
    tcp_from: None,
    detour_ms: 0,
    swing_ms: 0,
    jump_ms: 0,
    drift_ppm: 0.0,
    stall_ms: 0,
    burst_ms: 0,
    starved_ms: 0,
    is_sender_spared: false,
    lateness: Lateness::None,
    outages: (0.0, 0.0),
    policer_ms: None,
    spell: None,
    seconds: 8,
    warm_up: 3,
};

#[derive(Debug)]
pub struct Outcome {
    /// Shares of the bottleneck's rate.
    pub goodput: f64,
    pub tcp: f64,
    /// Bytes on the wire for each byte delivered.
    pub cost: f64,
    /// The share of the links' packets that the bottleneck had no room for.
    pub overflowed: f64,
    /// Milliseconds above the one-way delay.
    pub p99: f64,
    pub p999: f64,
    /// What the first link says at the end.
    pub reported_loss: f64,
    pub allowed_mbit: f64,
}

enum Packet {
    Link(usize, Bytes),
    Tcp,
}

/// RFC 9438's window, without its Reno region, which these rates and delays are far above.
struct Cubic {
    window: f64,
    peak: Option<(f64, Duration)>,
    /// When the fate of each packet becomes known, and whether it arrived.
    fates: VecDeque<(Duration, bool)>,
    recovering_until: Duration,
    credit: f64,
}

impl Cubic {
    /// How many packets it sends in this step.
    fn step(&mut self, now: Duration, round_trip: Duration) -> usize {
        while let Some((_, arrived)) = self.fates.pop_front_if(|(at, _)| *at <= now) {
            if !arrived && now >= self.recovering_until {
                self.peak = Some((self.window.max(3.0), now));
                self.recovering_until = now + round_trip * 2;
            }
            self.window = match self.peak {
                None => self.window + 1.0,
                Some((peak, at)) => {
                    peak + 0.4 * ((now - at).as_secs_f64() - (peak * 0.75).cbrt()).powi(3)
                }
            };
        }
        let paced = 1.2 * self.window * STEP.as_secs_f64() / round_trip.as_secs_f64();
        self.credit = (self.credit + paced).min(paced + 2.0);
        let count = self.credit.min(self.window - self.fates.len() as f64).max(0.0).floor();
        self.credit -= count;
        count as usize
    }
}

struct Flow {
    ends: [Link; 2],
    messages_sent: u64,
    unread: Vec<u8>,
}

/// Gives `link` a datagram, and `sink` all that is then in order.
pub fn take(
    link: &mut Link,
    datagram: Bytes,
    waited: Duration,
    now: Duration,
    mut sink: impl FnMut(Channel, &[u8]),
) -> Result<(), Violation> {
    link.receive(datagram, waited, now)?;
    Channel::ALL
        .into_iter()
        .try_for_each(|each| link.deliver(each, usize::MAX, |bytes| sink(each, &bytes)))
}

pub fn run(setting: Setting) -> Outcome {
    let mut random = StdRng::seed_from_u64(1);
    let round_trip = Duration::from_millis(setting.round_trip_ms);
    let (delay, rate) = (round_trip / 2, setting.mbit * 1e6 / 8.0);
    let link = |_| Link::new(round_trip, Duration::ZERO);
    let flow = |_| Flow { ends: [0, 1].map(link), messages_sent: 0, unread: Vec::new() };
    let mut flows: Vec<_> = (0..setting.links).map(flow).collect();
    let (fates, zero) = (VecDeque::new(), Duration::ZERO);
    let mut tcp = Cubic { window: 10.0, peak: None, fates, recovering_until: zero, credit: 0.0 };
    let (mut forth, mut back) = (Way::default(), Way::default());
    let (mut offered_packets, mut overflowed, mut tokens, mut refill_at) = (0, 0, 0.0, zero);
    let (mut now, mut free_at, mut stalled_until) = (zero, zero, zero);
    let (mut latencies, mut delivered, mut tcp_bytes, mut wire_bytes) = (Vec::new(), 0, 0, 0);
    let (mut run_from, mut jump_ms) = ([zero; 2], 0);
    while now < Duration::from_secs(setting.seconds) {
        now += STEP;
        let spell =
            setting.spell.filter(|spell| (spell.from..spell.until).contains(&now.as_secs()));
        let (rate, loss) =
            spell.map_or((rate, setting.loss), |spell| (spell.mbit * 1e6 / 8.0, spell.loss));
        let drift = now.mul_f64(setting.drift_ppm / 1e6);
        let mut runs = run_from.each_mut().map(|from| {
            if setting.starved_ms > 0 && now > *from + TIME_SLICE {
                *from = now + TIME_SLICE * random.random_range(0..setting.starved_ms as u32);
            }
            now >= *from
        });
        runs[0] |= setting.is_sender_spared;
        let counts = usize::from(now >= Duration::from_secs(setting.warm_up));
        if setting.stall_ms > 0
            && now > stalled_until
            && random.random_ratio(1, 5 * setting.stall_ms as u32)
        {
            stalled_until =
                now + Duration::from_micros(random.random_range(0..setting.stall_ms * 1000));
        }
        let (outages_a_second, outage_ms) = setting.outages;
        for way in [&mut forth, &mut back] {
            if outage_ms > 0.0 && random.random_bool(outages_a_second * STEP.as_secs_f64()) {
                way.out_until = now + Duration::from_secs_f64(outage_ms / 1e3);
            }
        }
        if let Some(period_ms) = setting.policer_ms.filter(|_| now >= refill_at) {
            tokens = (tokens + rate * period_ms / 1e3).min(rate * setting.queue_ms / 1e3);
            refill_at += Duration::from_secs_f64(period_ms / 1e3);
        }
        let is_due = |due| runs[1] && stalled_until.max(due) <= now;
        while let Some((due, at, datagram)) = forth.pop(is_due) {
            let Flow { ends, unread, .. }: &mut Flow = &mut flows[at as usize];
            let sink = |channel, bytes: &[u8]| {
                delivered += counts * bytes.len();
                unread.extend(if channel == Channel::Urgent { bytes } else { &[] });
            };
            take(&mut ends[1], datagram, now - stalled_until.max(due), now, sink).unwrap();
            for message in unread.chunks_exact(MESSAGE_BYTES).filter(|_| counts == 1) {
                let due = f64::from_le_bytes(message[..8].try_into().unwrap());
                latencies.push(((now - delay - drift).as_secs_f64() - due) * 1e3);
            }
            unread.drain(..unread.len() / MESSAGE_BYTES * MESSAGE_BYTES);
        }
        while let Some((due, at, datagram)) = back.pop(|due| runs[0] && due <= now) {
            let flow: &mut Flow = &mut flows[at as usize];
            flow.ends[0].receive(datagram, now - due, now).unwrap();
        }
        if setting.jump_ms > 0 && now.as_micros().is_multiple_of(50_000) {
            jump_ms = random.random_range(0..setting.jump_ms);
        }
        let swing_ms = setting.swing_ms * (now.as_millis() as u64 / 50 % 10) / 10;
        let detour_ms = setting.detour_ms + swing_ms + jump_ms;
        let detour = Duration::from_millis(if now.as_secs() >= 1 { detour_ms } else { 0 }) + drift;
        let mut offered = Vec::new();
        for (at, Flow { ends, messages_sent, .. }) in flows.iter_mut().enumerate() {
            let mut source = |lane| match lane {
                Lane::Control => None,
                Lane::Small => {
                    let due = *messages_sent as f64 / setting.messages_a_second;
                    (due <= now.as_secs_f64()).then(|| {
                        *messages_sent += 1;
                        due.to_le_bytes().repeat(MESSAGE_BYTES / 8)
                    })
                }
                Lane::Bulk => setting.bulk.then(|| vec![0; BULK_CHUNK_BYTES]),
            };
            let mut burst = VecDeque::new();
            while runs[0]
                && let Some(datagram) = ends[0].poll_transmit(&mut source, DATAGRAM_BYTES, now)
            {
                wire_bytes += counts * (datagram.len() + PACKET_OVERHEAD);
                burst.push_back(Packet::Link(at, datagram));
            }
            offered.push(burst);
            while runs[1]
                && let Some(datagram) = ends[1].poll_transmit(&mut |_| None, DATAGRAM_BYTES, now)
            {
                wire_bytes += counts * (datagram.len() + PACKET_OVERHEAD);
                if !random.random_bool(loss) && now >= back.out_until {
                    back.push((now + delay, setting.lateness.draw(&mut random, now)), at, datagram);
                }
            }
        }
        if setting.tcp_from.is_some_and(|from| now.as_secs() >= from) {
            offered.push((0..tcp.step(now, round_trip)).map(|_| Packet::Tcp).collect());
        }
        if now.as_micros().is_multiple_of(500_000) {
            free_at = free_at.max(now) + Duration::from_millis(setting.burst_ms);
        }
        offered.shuffle(&mut random);
        for packet in offered.into_iter().flatten() {
            let bytes = if let Packet::Link(_, datagram) = &packet {
                datagram.len() + PACKET_OVERHEAD
            } else {
                1500
            };
            free_at = free_at.max(now);
            let fits = match setting.policer_ms {
                Some(_) => tokens >= bytes as f64,
                None => (free_at - now).as_secs_f64() * 1e3 <= setting.queue_ms,
            };
            if fits && setting.policer_ms.is_some() {
                tokens -= bytes as f64;
            } else if fits {
                free_at += Duration::from_secs_f64(bytes as f64 / rate);
            }
            let arrives = fits && !random.random_bool(loss) && now >= forth.out_until;
            match packet {
                Packet::Link(at, datagram) => {
                    offered_packets += counts;
                    overflowed += counts * usize::from(!fits);
                    if arrives {
                        let late = setting.lateness.draw(&mut random, now);
                        forth.push((free_at + delay + detour, late), at, datagram);
                    }
                }
                Packet::Tcp => {
                    tcp.fates.push_back((free_at + round_trip, arrives));
                    tcp_bytes += counts * usize::from(arrives) * bytes;
                }
            }
        }
    }
    latencies.sort_by(f64::total_cmp);
    let quantile = |share: f64| {
        latencies.get((latencies.len() as f64 * share) as usize).copied().unwrap_or(f64::INFINITY)
    };
    let capacity = rate * (setting.seconds - setting.warm_up) as f64;
    let outcome = Outcome {
        goodput: delivered as f64 / capacity,
        tcp: tcp_bytes as f64 / capacity,
        cost: wire_bytes as f64 / delivered as f64,
        overflowed: overflowed as f64 / offered_packets as f64,
        p99: quantile(0.99),
        p999: quantile(0.999),
        reported_loss: flows[0].ends[0].statistics(now).loss,
        allowed_mbit: flows[0].ends[0].statistics(now).rate * 8e-6,
    };
    let Setting { mbit, round_trip_ms, queue_ms, loss, links, messages_a_second, tcp_from, .. } =
        setting;
    println!(
        "{mbit} Mbit/s, {round_trip_ms} ms, queue {queue_ms} ms, loss {loss}, {links} links, \
         {messages_a_second}/s, TCP {tcp_from:?}, {:?}: {outcome:.3?}",
        (setting.spell, setting.lateness, setting.outages, setting.policer_ms)
    );
    outcome
}
