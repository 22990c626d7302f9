//! A rank's steps of collective calls, which may overtake its messages.
//!
//! Each carries its number among those with its sender, receiver and label. The counts are part of the
//! rank's memory, so they move and roll back with it, and the receiver requires each number in turn.

use std::collections::{BTreeMap, BTreeSet};

use causeway_delivery::{Completion, Delivery, Failure, Label, Mode, Network, Pattern};
use causeway_wire::MemberId;
use rand::Rng;

use crate::scenario::pick;
use crate::world::Context;

const CONTEXT: u64 = 1;
const SEND: u64 = u64::MAX - 1;
const RECEIVE: u64 = u64::MAX - 2;
/// The last is too long to overtake.
const LENGTHS: [usize; 4] = [4, 4, 40, 1500];

#[derive(Clone, Default)]
pub struct Steps {
    sent: BTreeMap<(MemberId, i32), u32>,
    received: BTreeMap<(MemberId, i32), u32>,
    /// Senders that have died with a step's payload. Their later steps may have come whole.
    broken: BTreeSet<MemberId>,
    is_receiving: bool,
}

impl Steps {
    pub fn has_label(label: Label) -> bool {
        label.context == CONTEXT
    }

    pub fn has_token(token: u64) -> bool {
        token == SEND || token == RECEIVE
    }

    pub fn send(
        &mut self,
        to: MemberId,
        delivery: &mut Delivery<Vec<u8>>,
        network: &mut impl Network,
        context: &mut Context,
    ) {
        let random = &mut context.agenda.random;
        let label = Label { context: CONTEXT, tag: random.random_range(0..4) };
        let count = self.sent.entry((to, label.tag)).or_default();
        let payload = count.to_le_bytes().repeat(pick(random, &LENGTHS) / 4);
        *count += 1;
        if random.random() || !delivery.try_send(network, (to, label), &payload, Mode::Step) {
            delivery.send(network, (to, label), payload, Mode::Step, SEND);
        }
    }

    /// Takes the steps that have come, and leaves one receive open.
    pub fn receive(&mut self, delivery: &mut Delivery<Vec<u8>>, context: &mut Context) {
        let pattern = Pattern { source: None, context: CONTEXT, tag: None };
        while !std::mem::replace(&mut self.is_receiving, true) {
            if let Some(completion) = delivery.receive(pattern, vec![0; LENGTHS[3]], RECEIVE) {
                self.complete(completion, context);
            }
        }
    }

    pub fn complete(&mut self, completion: Completion<Vec<u8>>, context: &mut Context) {
        if completion.token == SEND {
            return;
        }
        self.is_receiving = false;
        let envelope = match completion.outcome {
            Ok(envelope) => envelope,
            Err(Failure::Unknown(dead)) => return self.broken.extend([dead]),
            Err(_) => return,
        };
        let count = self.received.entry((envelope.peer, envelope.label.tag)).or_default();
        let expected = count.to_le_bytes().repeat(envelope.length / 4);
        if completion.buffer[..envelope.length] != expected && !self.broken.contains(&envelope.peer)
        {
            context.checks.fail(format!("{envelope:?} is not step {count} of its label"));
        }
        *count += 1;
    }
}
