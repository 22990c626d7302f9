//! Virtual time, what is due when, and the run's one source of chance.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use causeway_registrar::PeerMessage;
use causeway_wire::{HostId, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::faults::Fault;
use crate::hosts::NodeEvent;
use crate::wide_area::End;

pub enum Event {
    Tick(HostId),
    /// The next segment of a connection, toward its dialler (side 0) or its listener (side 1).
    Pump(u64, usize),
    Dial(HostId, HostId),
    /// A relay answers a run of its agents' messages at once, as its daemon does.
    Flush(HostId),
    Peer(HostId, HostId, Box<PeerMessage>),
    Node(NodeId, NodeEvent),
    /// For one end of the link with this serial number: a datagram, or its deadline.
    Link(End, u64, Option<Bytes>),
    /// Strikes with a random fault.
    Strike,
    Repair(Fault),
    Direct,
}

pub struct Agenda {
    pub now: Duration,
    pub random: SmallRng,
    /// Counts events, which keeps those of one moment in order.
    pub serial: u64,
    due: BTreeMap<(Duration, u64), Event>,
}

impl Agenda {
    pub fn new(seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self { now: Duration::ZERO, random, serial: 0, due: BTreeMap::new() }
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.serial += 1;
        self.due.insert((self.now + delay, self.serial), event);
    }

    /// After a random delay of up to `milliseconds`.
    pub fn within(&mut self, milliseconds: u64, event: Event) {
        let delay = self.up_to(milliseconds);
        self.after(delay, event);
    }

    pub fn up_to(&mut self, milliseconds: u64) -> Duration {
        Duration::from_micros(self.random.random_range(0..=milliseconds * 1000))
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    pub fn pop(&mut self) -> Option<Event> {
        let ((time, _), event) = self.due.pop_first()?;
        self.now = time;
        Some(event)
    }
}
