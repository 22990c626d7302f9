//! Carries ranks' frames: as bare datagrams, or between domains on the real link protocol.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use causeway_link::{Channel, Link};
use causeway_wire::{DomainId, HostId, Lane, Role};

use crate::agenda::Event;
use crate::hosts::{Frame, NodeEvent};
use crate::world::Context;

const DATAGRAM_BYTES: usize = 1400;

/// A relay's timers are no finer than this.
const TIMER_STEP: Duration = Duration::from_micros(200);

/// The domain that holds one end of a link, and the domain at the other.
pub type End = (DomainId, DomainId);

/// One link for each pair of domains that has had traffic.
#[derive(Default)]
pub struct Links(BTreeMap<End, Side>);

struct Side {
    /// The same at both ends. What is in flight for an earlier link is dropped.
    serial: u64,
    link: Link,
    wakes_at: Option<Duration>,
    queues: [VecDeque<Frame>; 3],
    /// For each channel, the frames that the other end has taken, and the bytes that have come of them.
    expected: [VecDeque<Frame>; 2],
    arrived: [Vec<u8>; 2],
}

impl Links {
    /// Drops both ends of the chosen links, with all that they hold.
    pub fn reset(&mut self, is_chosen: impl Fn(End) -> bool) {
        self.0.retain(|&(own, other), _| !is_chosen((own, other)) && !is_chosen((other, own)));
    }
}

impl Context {
    pub fn send_frame(&mut self, lane: Lane, frame: Frame) {
        let (own, other) = (frame.source.domain(), frame.target.domain());
        if own == other || !self.scenario.has_links {
            for delay in self.network.copies(frame.source.0, frame.target.0, &mut self.agenda) {
                self.agenda
                    .after(delay, Event::Node(frame.target, NodeEvent::Frame(frame.clone())));
            }
            return;
        }
        let [_, serial] = [(other, own), (own, other)].map(|end| {
            let side = self.links.0.entry(end).or_insert_with(|| Side {
                serial: self.agenda.serial,
                link: Link::new(self.scenario.round_trip, self.agenda.now),
                wakes_at: None,
                queues: Default::default(),
                expected: Default::default(),
                arrived: Default::default(),
            });
            side.serial
        });
        self.links
            .0
            .entry((own, other))
            .and_modify(|side| side.queues[lane as usize].push_back(frame));
        self.drive_link((own, other), serial, None);
    }

    /// Gives one end a datagram, if there is one, and sends what it then has.
    pub fn drive_link(&mut self, (own, other): End, serial: u64, datagram: Option<Bytes>) {
        let Self { links, network, agenda, checks, .. } = self;
        let Some(side) = links.0.get_mut(&(own, other)).filter(|side| side.serial == serial) else {
            return;
        };
        let [here, there] = [own, other].map(|domain| HostId::new(domain, Role::Relay, "any"));
        if let Some(datagram) = datagram.filter(|_| network.passes(there, here)) {
            let taken = side.link.receive(datagram, Duration::ZERO, agenda.now).and_then(|()| {
                Channel::ALL.into_iter().try_for_each(|channel| {
                    side.link.deliver(channel, usize::MAX, |bytes| {
                        side.arrived[channel as usize].extend(&bytes[..])
                    })
                })
            });
            if let Err(violation) = taken {
                checks
                    .fail(format!("the link from {other} to {own} rejects its peer: {violation}"));
            }
            for (expected, arrived) in side.expected.iter_mut().zip(&mut side.arrived) {
                while let Some(frame) =
                    expected.pop_front_if(|frame| frame.bytes.len() <= arrived.len())
                {
                    checks.see_link(&frame.bytes, arrived.drain(..frame.bytes.len()).as_slice());
                    agenda
                        .after(Duration::ZERO, Event::Node(frame.target, NodeEvent::Frame(frame)));
                }
                if expected.is_empty() {
                    checks.see_link(&[], arrived);
                }
            }
        }
        let mut taken = Vec::new();
        let mut source = |lane: Lane| {
            let frame = side.queues[lane as usize].pop_front()?;
            let bytes = frame.bytes.clone();
            taken.push((usize::from(lane == Lane::Bulk), frame));
            Some(bytes)
        };
        while let Some(datagram) = side.link.poll_transmit(&mut source, DATAGRAM_BYTES, agenda.now)
        {
            for delay in network.copies(here, there, agenda) {
                agenda.after(delay, Event::Link((other, own), serial, Some(datagram.clone())));
            }
        }
        side.wakes_at.take_if(|at| *at <= agenda.now);
        if let Some(deadline) = side.link.deadline().map(|at| at.max(agenda.now + TIMER_STEP))
            && side.wakes_at.is_none_or(|at| deadline < at)
        {
            side.wakes_at = Some(deadline);
            agenda.after(deadline - agenda.now, Event::Link((own, other), serial, None));
        }
        if let Some(far) = links.0.get_mut(&(other, own)) {
            taken.into_iter().for_each(|(channel, frame)| far.expected[channel].push_back(frame));
        }
    }
}
