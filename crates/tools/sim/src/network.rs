//! The mesh as its users see it: datagrams that may be lost, repeated and reordered, and streams that
//! are only ever late, until one end restarts or closes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use causeway_membership::messages::{
    FromAgent, FromAggregator, FromCommand, LinkEvent, Post, ToAgent, ToAggregator, ToCommand,
};
use causeway_wire::{DomainId, HostId, Role, codec};
use rand::Rng;
use serde::Serialize;

use crate::agenda::{Agenda, Event};
use crate::{Scenario, Work};

const LOCAL_DELAY: Duration = Duration::from_micros(100);
const REDIAL_DELAY: Duration = Duration::from_millis(100);

#[derive(Serialize)]
pub enum Wire {
    FromAgent(FromAgent),
    ToAgent(ToAgent),
    FromAggregator(FromAggregator),
    ToAggregator(ToAggregator),
    FromCommand(FromCommand),
    ToCommand(ToCommand),
}

impl Wire {
    fn is_heartbeat(&self) -> bool {
        matches!(
            self,
            Self::FromAgent(FromAgent::Beat)
                | Self::FromAggregator(FromAggregator::Pong { .. })
                | Self::ToAggregator(ToAggregator::Ping { .. })
                | Self::FromCommand(FromCommand::Beat)
                | Self::ToCommand(ToCommand::Beat)
        )
    }
}

struct Connection {
    /// The dialler and the listener.
    ends: [HostId; 2],
    /// What is on its way to each end, with the earliest time of arrival.
    queues: [VecDeque<(Duration, LinkEvent<Wire>)>; 2],
}

#[derive(Default)]
pub struct Network {
    /// Directions in which nothing passes, and since when.
    pub cuts: BTreeMap<(DomainId, DomainId), Duration>,
    /// Hosts whose daemon does not run.
    pub down: BTreeSet<HostId>,
    pub paused: BTreeSet<HostId>,
    /// Hosts that run on with no network.
    pub isolated: BTreeSet<HostId>,
    /// A relay and a node of its domain that cannot reach each other, though others reach both.
    pub estranged: BTreeSet<(HostId, HostId)>,
    /// What each host has sent and received on streams, heartbeats apart, if that is counted.
    pub work: Option<BTreeMap<HostId, Work>>,
    acquainted: BTreeSet<(HostId, HostId)>,
    relays: Vec<Vec<HostId>>,
    one_way: Duration,
    loss: f64,
    connections: BTreeMap<u64, Connection>,
    /// The connection that the first host has to the second, and its own side of it.
    open: BTreeMap<(HostId, HostId), (u64, usize)>,
    stalled: BTreeSet<(u64, usize)>,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            relays: scenario.domain_ids().map(|domain| scenario.relay_ids(domain)).collect(),
            one_way: scenario.round_trip / 2,
            loss: scenario.loss,
            work: scenario.is_measured().then(BTreeMap::new),
            ..Self::default()
        }
    }

    pub fn runs(&self, host: HostId) -> bool {
        !self.down.contains(&host) && !self.paused.contains(&host)
    }

    fn is_on_line(&self, host: HostId) -> bool {
        self.runs(host) && !self.isolated.contains(&host)
    }

    fn has_relay(&self, domain: DomainId) -> bool {
        self.relays[domain.index()].iter().any(|&relay| self.is_on_line(relay))
    }

    /// Whether what `from` has sent can arrive at `to` now.
    pub fn passes(&self, from: HostId, to: HostId) -> bool {
        let (source, target) = (from.domain(), to.domain());
        let is_relayed =
            source != target || from.role() == Role::Operator || to.role() == Role::Operator;
        self.is_on_line(to)
            && !self.isolated.contains(&from)
            && !self.estranged.contains(&(from.max(to), from.min(to)))
            && !self.cuts.contains_key(&(source, target))
            && (!is_relayed || self.has_relay(source) && self.has_relay(target))
    }

    /// The domains that have no path, both ways, from `own`.
    pub fn unreachable(&self, own: DomainId) -> impl Iterator<Item = DomainId> {
        (0..self.relays.len() as u8).map(DomainId).filter(move |&other| {
            let is_cut =
                self.cuts.contains_key(&(own, other)) || self.cuts.contains_key(&(other, own));
            other != own && (is_cut || !self.has_relay(own) || !self.has_relay(other))
        })
    }

    pub fn delay(&self, from: HostId, to: HostId, agenda: &mut Agenda) -> Duration {
        let base = if from.domain() == to.domain() { LOCAL_DELAY } else { self.one_way };
        if agenda.chance(self.loss) { base + agenda.up_to(300) } else { base }
    }

    /// When each copy of a datagram arrives. Ask [`Self::passes`] then.
    pub fn copies(&self, from: HostId, to: HostId, agenda: &mut Agenda) -> Vec<Duration> {
        let count =
            if agenda.chance(self.loss) { 0 } else { 1 + usize::from(agenda.chance(self.loss)) };
        (0..count).map(|_| self.delay(from, to, agenda)).collect()
    }

    /// False if there is a link already.
    pub fn dial(&mut self, own: HostId, peer: HostId, agenda: &mut Agenda) -> bool {
        let is_new = !self.open.contains_key(&(own, peer));
        if is_new {
            agenda.serial += 1;
            let id = agenda.serial;
            self.connections
                .insert(id, Connection { ends: [own, peer], queues: Default::default() });
            self.open.insert((own, peer), (id, 0));
            self.push(id, 1, LinkEvent::Up, agenda);
        }
        is_new
    }

    pub fn post<T>(
        &mut self,
        own: HostId,
        posts: Vec<Post<T>>,
        wrap: fn(T) -> Wire,
        agenda: &mut Agenda,
    ) {
        for post in posts {
            match post {
                Post::Send(peer, message) => {
                    if let Some(&(id, side)) = self.open.get(&(own, peer)) {
                        let wire = wrap(message);
                        if !wire.is_heartbeat() {
                            self.count(own, peer, &wire);
                        }
                        self.push(id, 1 - side, LinkEvent::Message(wire), agenda);
                    }
                }
                Post::Close(peer) => self.close(own, peer, agenda),
            }
        }
    }

    /// Ends a host's links. Any part of what it had sent may still arrive, and late.
    pub fn crash(&mut self, host: HostId, agenda: &mut Agenda) {
        self.down.insert(host);
        self.paused.remove(&host);
        let peers = self.open.range((host, HostId(0))..=(host, HostId(u64::MAX)));
        for peer in peers.map(|(&(_, peer), _)| peer).collect::<Vec<_>>() {
            self.close(host, peer, agenda);
        }
    }

    /// Lets streams go on that a fault had stopped.
    pub fn wake(&mut self, agenda: &mut Agenda) {
        for (id, side) in std::mem::take(&mut self.stalled) {
            agenda.within(400, Event::Pump(id, side));
        }
    }

    /// Takes the next segment toward one end. Gives that host, its peer and what it sees.
    pub fn pump(
        &mut self,
        id: u64,
        side: usize,
        agenda: &mut Agenda,
    ) -> Option<(HostId, HostId, LinkEvent<Wire>)> {
        let connection = self.connections.get(&id)?;
        let (own, peer) = (connection.ends[side], connection.ends[1 - side]);
        let is_current = self.open.get(&(own, peer)) == Some(&(id, side));
        let (_, next) = connection.queues[side].front()?;
        // A daemon's death shows when it is back. That of a command shows at once.
        let is_hidden = matches!(next, LinkEvent::Down)
            && self.down.contains(&peer)
            && peer.role() != Role::Operator;
        let is_wanted = is_current || matches!(next, LinkEvent::Up);
        if is_wanted && (is_hidden || !self.passes(peer, own)) {
            self.stalled.insert((id, side));
            return None;
        }
        let queue = &mut self.connections.get_mut(&id)?.queues[side];
        let (_, link) = queue.pop_front()?;
        if let Some(&(due, _)) = queue.front() {
            agenda.after(due.saturating_sub(agenda.now), Event::Pump(id, side));
        }
        match link {
            LinkEvent::Up => {
                self.close(own, peer, agenda);
                self.open.insert((own, peer), (id, side));
            }
            LinkEvent::Down if is_current => self.forget(own, peer, agenda),
            _ => {}
        }
        is_wanted.then_some((own, peer, link))
    }

    fn close(&mut self, own: HostId, peer: HostId, agenda: &mut Agenda) {
        let Some(&(id, side)) = self.open.get(&(own, peer)) else { return };
        if let Some(connection) = self.connections.get_mut(&id) {
            let queue = &mut connection.queues[1 - side];
            queue.truncate(agenda.random.random_range(1..=queue.len().max(1)));
        }
        self.push(id, 1 - side, LinkEvent::Down, agenda);
        self.forget(own, peer, agenda);
    }

    fn forget(&mut self, own: HostId, peer: HostId, agenda: &mut Agenda) {
        if let Some((_, 0)) = self.open.remove(&(own, peer)) {
            agenda.after(REDIAL_DELAY, Event::Dial(own, peer));
        }
    }

    fn push(&mut self, id: u64, side: usize, link: LinkEvent<Wire>, agenda: &mut Agenda) {
        let ends = self.connections[&id].ends;
        let delay = self.delay(ends[1 - side], ends[side], agenda);
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.queues[side].is_empty() {
            agenda.after(delay, Event::Pump(id, side));
        }
        connection.queues[side].push_back((agenda.now + delay, link));
    }

    /// The mesh connects two agents for their first message, and keeps that connection.
    pub fn count_datagram(&mut self, from: HostId, to: HostId, message: &impl Serialize) {
        self.count(from, to, message);
        if let Some(work) = &mut self.work
            && self.acquainted.insert((from.min(to), from.max(to)))
        {
            [from, to].into_iter().for_each(|host| work.entry(host).or_default().dialled += 1);
        }
    }

    fn count(&mut self, from: HostId, to: HostId, message: &impl Serialize) {
        let Some(work) = &mut self.work else { return };
        let bytes = codec::encode(message).len() as u64;
        for host in [from, to] {
            let work = work.entry(host).or_default();
            work.messages += 1;
            work.bytes += bytes;
            work.wide_area_messages += u64::from(from.domain() != to.domain());
        }
    }

    pub fn links(&self, host: HostId) -> u64 {
        self.open.range((host, HostId(0))..=(host, HostId(u64::MAX))).count() as u64
    }
}
