//! Some ranks and the network between them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_delivery::{
    Awaited, Completion, Delivery, Envelope, Label, Limits, Loan, Mode, Network, Overrun, Pattern,
    Returned, Route, TICK, Token, Undelivered,
};
use causeway_wire::{
    Change, DomainId, MemberId, NodeId, ProgramId, RankMap, RankSettings, Seat, WorldId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// What the network does to frames. Times are in milliseconds.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub delay: u64,
    pub jitter: u64,
    pub loss: f64,
    pub repeats: f64,
    pub refusals: f64,
}

/// One rank's outbox, before a link of a fixed rate. Only a frame that overtakes passes it.
pub struct Outbox {
    owner: MemberId,
    bytes_a_ms: u64,
    room_ms: u64,
    /// The count of bytes that the link could have carried when the last one leaves.
    busy_until: u64,
}

impl Outbox {
    pub fn new(owner: MemberId, bytes_a_ms: u64, room_ms: u64) -> Self {
        Self { owner, bytes_a_ms, room_ms, busy_until: 0 }
    }

    /// When a frame will leave, unless there is no room for it.
    fn admit(&mut self, now: u64, route: Route, length: usize) -> Option<u64> {
        if !route.overtakes && self.busy_until >= (now + self.room_ms) * self.bytes_a_ms {
            return None;
        }
        self.busy_until = self.busy_until.max(now * self.bytes_a_ms) + length as u64;
        Some(if route.overtakes { now } else { self.busy_until / self.bytes_a_ms })
    }
}

pub struct Wire {
    pub outbox: Option<Outbox>,
    pub weather: Weather,
    pub random: StdRng,
    pub now: u64,
    pub frames: u64,
    /// The network pushes back once it has carried this many frames.
    pub frames_max: u64,
    pub refusals: u64,
    pub bytes: usize,
    /// Those of them whose route was marked as long.
    pub long_bytes: usize,
    /// The lengths of the frames that were not marked as routine.
    pub pressing: Vec<usize>,
    pub from: MemberId,
    /// Whether chunks inside a domain have a faster way while they are few.
    pub short_cuts: bool,
    /// If ranks of one domain lend, all that they have lent.
    pub lent: Option<RefCell<Vec<Vec<u8>>>>,
    /// By the time of arrival, then by the order of sending.
    pub flying: BTreeMap<(u64, u64), (MemberId, MemberId, Vec<u8>)>,
}

impl Network for Wire {
    fn send(&mut self, route: Route, length: usize, write: impl FnOnce(&mut [u8])) -> bool {
        assert!(length <= causeway_wire::FRAME_BYTES_MAX);
        if self.random.random_bool(self.weather.refusals) || self.frames >= self.frames_max {
            self.refusals += 1;
            return false;
        }
        let outbox = self.outbox.as_mut().filter(|outbox| outbox.owner == self.from);
        let Some(leaves) = outbox.map_or(Some(self.now), |it| it.admit(self.now, route, length))
        else {
            return false;
        };
        let mut frame = vec![0xee; length];
        write(&mut frame);
        self.bytes += length;
        self.long_bytes += if route.long { length } else { 0 };
        self.pressing.extend((!route.routine).then_some(length));
        for _ in 0..=u8::from(self.random.random_bool(self.weather.repeats)) {
            self.frames += 1;
            let at =
                leaves + self.weather.delay + self.random.random_range(0..=self.weather.jitter);
            if !self.random.random_bool(self.weather.loss) {
                self.flying.insert((at, self.frames), (self.from, route.to, frame.clone()));
            }
        }
        true
    }

    fn has_short_cut(&self, _: MemberId) -> bool {
        self.short_cuts
    }

    fn lend(&self, _: MemberId, payload: &[u8]) -> Option<Loan> {
        let mut lent = self.lent.as_ref()?.borrow_mut();
        lent.push(payload.to_vec());
        Some(Loan([lent.len() as u64 - 1, 0, 0]))
    }

    fn collect(&mut self, _: MemberId, Loan([index, ..]): Loan, into: &mut [u8]) -> bool {
        let Some(lent) = self.lent.as_ref().filter(|_| self.random.random_bool(0.7)) else {
            return false;
        };
        into.copy_from_slice(&lent.borrow()[index as usize][..into.len()]);
        true
    }
}

pub struct Rank {
    pub delivery: Delivery<Vec<u8>>,
    pub alive: bool,
    pub completions: BTreeMap<Token, Completion<Vec<u8>>>,
    pub returned: Vec<Returned>,
}

pub struct Group {
    pub ranks: Vec<Rank>,
    pub wire: Wire,
    pub map: Arc<RankMap>,
    pub overruns: Vec<Overrun>,
    tokens: Token,
}

pub fn label(tag: i32) -> Label {
    Label { context: 7, tag }
}

pub fn member(rank: usize) -> MemberId {
    MemberId(rank as u32)
}

impl Group {
    /// A rank in each of `domains`, on a clean network.
    pub fn new(domains: &[u8], settings: &RankSettings, limits: &Limits, seed: u64) -> Self {
        let seat = |(rank, &domain)| {
            Seat::new(member(rank), NodeId::new(DomainId(domain), "node"), WorldId(0), ProgramId(0))
        };
        let map = Arc::new(RankMap::first(domains.iter().enumerate().map(seat).collect()).unwrap());
        let rank = |rank| {
            let mut delivery = Delivery::new(member(rank), settings.clone(), limits.clone());
            delivery.adopt(Duration::ZERO, map.clone(), None);
            Rank { delivery, alive: true, completions: BTreeMap::new(), returned: Vec::new() }
        };
        let wire = Wire {
            outbox: None,
            weather: Weather { delay: 30, ..Weather::default() },
            random: StdRng::seed_from_u64(seed),
            now: 0,
            frames: 0,
            frames_max: u64::MAX,
            refusals: 0,
            bytes: 0,
            long_bytes: 0,
            pressing: Vec::new(),
            from: member(0),
            short_cuts: false,
            lent: None,
            flying: BTreeMap::new(),
        };
        Self {
            ranks: (0..domains.len()).map(rank).collect(),
            wire,
            map,
            overruns: Vec::new(),
            tokens: 0,
        }
    }

    pub fn plain(domains: &[u8]) -> Self {
        Self::new(domains, &RankSettings::default(), &Limits::default(), 0)
    }

    pub fn now(&self) -> Duration {
        Duration::from_millis(self.wire.now)
    }

    pub fn send(
        &mut self,
        from: usize,
        to: usize,
        tag: i32,
        payload: Vec<u8>,
        mode: Mode,
    ) -> Token {
        self.tokens += 1;
        self.wire.from = member(from);
        let (rank, address) = (&mut self.ranks[from], (member(to), label(tag)));
        let completion = rank.delivery.send(&mut self.wire, address, payload, mode, self.tokens);
        rank.completions.extend(completion.map(|completion| (self.tokens, completion)));
        self.tokens
    }

    pub fn receive(
        &mut self,
        at: usize,
        from: Option<usize>,
        tag: Option<i32>,
        room: usize,
    ) -> Token {
        self.tokens += 1;
        let pattern = Pattern { source: from.map(member), context: 7, tag };
        let completion = self.ranks[at].delivery.receive(pattern, vec![0; room], self.tokens);
        self.ranks[at].completions.extend(completion.map(|completion| (self.tokens, completion)));
        self.tokens
    }

    /// As `send`, with no request if that can be.
    pub fn send_at_once(
        &mut self,
        from: usize,
        to: usize,
        tag: i32,
        payload: Vec<u8>,
        mode: Mode,
    ) -> Token {
        self.wire.from = member(from);
        let (peer, label) = (member(to), label(tag));
        if !self.ranks[from].delivery.try_send(&mut self.wire, (peer, label), &payload, mode) {
            return self.send(from, to, tag, payload, mode);
        }
        self.note(from, Envelope { peer, label, length: payload.len(), number: 0 }, payload)
    }

    /// As `receive`, but first takes the sender's frames that are about to arrive, as a rank that spins does.
    pub fn receive_at_once(
        &mut self,
        at: usize,
        from: Option<usize>,
        tag: Option<i32>,
        room: usize,
    ) -> Token {
        let (pattern, mut buffer) =
            (Pattern { source: from.map(member), context: 7, tag }, vec![0; room]);
        let delivery = &mut self.ranks[at].delivery;
        let received = loop {
            match delivery.await_message(pattern, &mut buffer) {
                Awaited::Received(envelope) => break Some(envelope),
                Awaited::Unknown => break None,
                Awaited::Coming => {}
            }
            let theirs = |_: &_, (from, to, _): &mut (MemberId, MemberId, Vec<u8>)| {
                (Some(*from), *to) == (pattern.source, member(at))
            };
            let Some((_, (from, _, frame))) = self.wire.flying.extract_if(.., theirs).next() else {
                break None;
            };
            match delivery.try_receive(&frame, pattern, &mut buffer) {
                None => self.overruns.extend(delivery.on_frame(from, &frame).err()),
                received => break received,
            }
        };
        match received {
            Some(envelope) => self.note(at, envelope, buffer),
            None => self.receive(at, from, tag, room),
        }
    }

    fn note(&mut self, rank: usize, envelope: Envelope, buffer: Vec<u8>) -> Token {
        self.tokens += 1;
        let completion = Completion { token: self.tokens, buffer, outcome: Ok(envelope) };
        self.ranks[rank].completions.insert(self.tokens, completion);
        self.tokens
    }

    pub fn completion(&self, token: Token) -> Option<&Completion<Vec<u8>>> {
        self.ranks.iter().find_map(|rank| rank.completions.get(&token))
    }

    /// Makes the next epoch, which no rank has adopted yet.
    pub fn decide(&mut self, change: &Change) {
        self.map = Arc::new(self.map.apply(change).unwrap());
    }

    pub fn change(&mut self, change: &Change) {
        self.decide(change);
        let now = self.now();
        for rank in &mut self.ranks {
            rank.delivery.adopt(now, self.map.clone(), Some(change));
        }
    }

    pub fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.wire.now += 1;
            while let Some(entry) = self.wire.flying.first_entry()
                && entry.key().0 <= self.wire.now
            {
                let (from, to, frame) = entry.remove();
                if self.ranks[to.index()].alive {
                    self.overruns
                        .extend(self.ranks[to.index()].delivery.on_frame(from, &frame).err());
                }
            }
            let now = self.now();
            for (number, rank) in self.ranks.iter_mut().enumerate().filter(|(_, rank)| rank.alive) {
                if now.as_millis().is_multiple_of(TICK.as_millis()) && rank.delivery.needs_tick() {
                    rank.delivery.tick(now);
                }
                self.wire.from = member(number);
                rank.delivery.unblock();
                rank.delivery.transmit(&mut self.wire);
                while let Some(completion) = rank.delivery.next_completion() {
                    assert!(rank.completions.insert(completion.token, completion).is_none());
                }
                while let Some(undelivered) = rank.delivery.next_undelivered() {
                    match undelivered {
                        Undelivered::Open(send) => {
                            assert!(rank.completions.insert(send.token, send).is_none())
                        }
                        Undelivered::Returned(message) => rank.returned.push(message),
                        Undelivered::Lost(_) | Undelivered::Orphaned(_) => {}
                    }
                }
            }
        }
    }
}
