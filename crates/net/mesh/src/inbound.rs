//! Gives the forwarder what a carrier has read, and hands on what is for this host.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::bail;
use causeway_forward::{Kind, Received, Relation, Unpacker};
use causeway_wire::{HostId, Lane, codec};
use serde::{Deserialize, Serialize};

use crate::Domain;
use crate::hop_io::HopIo;
use crate::host::Host;
use crate::roster;

/// What the hosts at the two ends of a hop say to each other, beside what their forwarders do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// Relay to agent: where other agents of the domain listen.
    Addresses(Vec<(HostId, SocketAddr)>),
    /// One entry of the sender's cluster file.
    Domain(Domain),
    /// Begins a new carrier's part of a lane, which follows this many bytes on other carriers.
    Follows(Lane, u64),
}

pub struct Inbound {
    host: Arc<Host>,
    hop: Arc<HopIo>,
    unpacker: Unpacker,
    /// What must have been handled of a lane before this carrier's packets may be.
    follows: Option<(Lane, u64)>,
}

impl Inbound {
    pub fn new(host: &Arc<Host>, hop: &Arc<HopIo>) -> Self {
        Self { host: host.clone(), hop: hop.clone(), unpacker: Unpacker::default(), follows: None }
    }

    /// Handles the whole packets at the start of `bytes`, and returns their size. It stops early at a
    /// change of carrier. An error means that the other host broke the rules, and ends the hop.
    pub fn feed(&mut self, bytes: &[u8]) -> anyhow::Result<usize> {
        let mut rest = bytes;
        while self.follows.is_none() && self.feed_to_notice(&mut rest)? {}
        Ok(bytes.len() - rest.len())
    }

    /// Returns whether it met a notice.
    fn feed_to_notice(&mut self, bytes: &mut &[u8]) -> anyhow::Result<bool> {
        let (host, before, mut received) = (&self.host, bytes.len(), Received::default());
        let (outcome, now) = host.forward(|forwarder, now| {
            (forwarder.receive(self.hop.id, (&mut self.unpacker, bytes), &mut received, now), now)
        });
        let Received { mut arrivals, mut lane_bytes } = received;
        let notice = arrivals.pop_if(|(header, _)| header.kind == Kind::Notice);
        for (header, payload) in arrivals.extract_if(.., |(header, _)| header.kind == Kind::Segment)
        {
            host.streams.receive(host, &header, payload, now);
        }
        if let Some(receiver) = host.receiver.get().filter(|_| !arrivals.is_empty()) {
            receiver.receive(&arrivals);
        }
        outcome?;
        if let Some((_, notice)) = notice {
            self.obey(codec::decode(notice)?)?;
        }
        if self.hop.relation == Relation::Wide {
            // A notice counts toward its lane unless its carrier made it.
            if self.follows.is_none() {
                let taken = (before - bytes.len()) as u64;
                lane_bytes[Lane::Control as usize] += taken - lane_bytes.iter().sum::<u64>();
            }
            self.hop.handled.add(lane_bytes);
        }
        Ok(notice.is_some())
    }

    /// As [`Self::feed`], but it waits for other carriers if it must, and leaves in `buffer` only the
    /// start of an unfinished packet.
    pub async fn drain_in_turn(&mut self, buffer: &mut Vec<u8>) -> anyhow::Result<()> {
        let mut used = self.feed(buffer)?;
        while let Some((lane, handled)) = self.follows.take() {
            self.hop.handled.reach(lane, handled).await;
            used += self.feed(&buffer[used..])?;
        }
        buffer.drain(..used);
        Ok(())
    }

    fn obey(&mut self, notice: Notice) -> anyhow::Result<()> {
        let (relation, from_above) = (self.hop.relation, self.hop.relation.leads_up(self.hop.to));
        match notice {
            Notice::Follows(lane, bytes) if relation == Relation::Wide => {
                self.follows = Some((lane, bytes));
            }
            Notice::Addresses(addresses) if relation == Relation::Uplink => {
                self.host.learn_addresses(addresses);
            }
            Notice::Domain(domain) if from_above || roster::is_witness(self.hop.to, relation) => {
                // A registrar's file is seldom renewed, and may have a domain that was deleted.
                if relation != Relation::Member || self.host.cluster().domain(domain.id).is_some() {
                    self.host.learn_domains(vec![domain], from_above);
                }
            }
            _ => bail!("it sent a notice that is not its to send"),
        }
        Ok(())
    }
}
