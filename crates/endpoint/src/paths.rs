//! The ways out of a rank: to itself, to a neighbour's ring, or to the agent.

use causeway_delivery::{Network, Route};
use causeway_segment::{Address, Bell, HEADER_BYTES, Hop, Parcel, Port, Sleeper};
use causeway_wire::MemberId;
use rustc_hash::FxHashMap;

const LOOPBACK_BYTES_MAX: usize = 128 << 10;

pub struct Paths {
    member: MemberId,
    /// It outlives its agent, so that neighbours go on talking until there is a new one.
    pub port: Option<Port>,
    pub neighbours: FxHashMap<MemberId, u32>,
    /// Parcels from this rank to itself.
    loopback: Vec<u8>,
}

impl Paths {
    pub fn new(member: MemberId) -> Self {
        Self { member, port: None, neighbours: FxHashMap::default(), loopback: Vec::new() }
    }

    pub fn detach(&mut self) {
        self.port = None;
        self.neighbours.clear();
    }

    /// Passes on the frames that have come for this rank, and counts them.
    #[inline]
    pub fn receive(&mut self, mut take: impl FnMut(MemberId, &[u8])) -> usize {
        let mut take = |parcel: Parcel<'_>| {
            if parcel.address.to == self.member {
                take(parcel.address.from, parcel.frame());
            }
        };
        let mut parcels = self.port.as_mut().map_or(0, |port| port.receive(&mut take));
        if !self.loopback.is_empty() {
            parcels += Parcel::split(&self.loopback).map(take).count();
            self.loopback.clear();
        }
        parcels
    }

    #[inline]
    pub fn flush(&mut self) {
        if let Some(port) = &mut self.port {
            port.flush();
        }
    }

    /// Asks for `bell` to be rung. Returns `false` if there is work, so that the caller must not sleep.
    pub fn rest(&mut self, sleeper: Sleeper, bell: &Bell) -> bool {
        self.port.as_mut().is_none_or(|port| port.rest(sleeper, bell)) && self.loopback.is_empty()
    }

    pub fn rise(&mut self, sleeper: Sleeper) {
        if let Some(port) = &mut self.port {
            port.rise(sleeper);
        }
    }
}

impl Network for Paths {
    #[inline]
    fn send(&mut self, route: Route, length: usize, write: impl FnOnce(&mut [u8])) -> bool {
        let Route { to, domain, lane, urgent } = route;
        let address = Address { from: self.member, to, lane, urgent };
        if to == self.member {
            let start = self.loopback.len();
            if start < LOOPBACK_BYTES_MAX {
                self.loopback.resize(start + HEADER_BYTES + length, 0);
                write(address.write(&mut self.loopback[start..]));
            }
            return start < LOOPBACK_BYTES_MAX;
        }
        let hop = self.neighbours.get(&to).map_or(Hop::Agent(domain), |&slot| Hop::Neighbour(slot));
        self.port.as_mut().is_some_and(|port| port.send(hop, address, length, write))
    }
}
