//! How a service takes messages from any sender.
//!
//! A receive may match a message whose payload cannot come, as in a cut. So the next receive is posted
//! as soon as one has matched, and only each sender's own messages wait for each other.

use std::collections::{BTreeMap, VecDeque};

use causeway_endpoint::{Failure, Label, Pattern};
use causeway_wire::MemberId;

use crate::Buffer;
use crate::task::{Io, Transfer};

/// A listener's receives have steps from this one on, and the service's own transfers those below it.
pub(crate) const FIRST_STEP: u32 = 1 << 31;

pub(crate) enum Heard {
    Message(MemberId, Buffer),
    /// One of the service's own transfers has ended.
    Own(Transfer),
    /// This rank has left, so nothing more can come.
    End,
}

#[derive(Default)]
pub(crate) struct Listener {
    receives: u32,
    /// The step of the receive that has not matched.
    unmatched: Option<u32>,
    /// Each sender's messages from the first that is still on its way, with their receives' steps.
    arriving: BTreeMap<MemberId, VecDeque<(u32, Option<Buffer>)>>,
    ready: VecDeque<Heard>,
}

impl Listener {
    /// The next event, if there is one. A message is cut to `bytes_max`.
    pub fn next(&mut self, io: &mut Io, label: Label, bytes_max: usize) -> Option<Heard> {
        loop {
            if let heard @ Some(_) = self.ready.pop_front() {
                return heard;
            }
            if let Some((step, from)) = io.matched() {
                self.unmatched = None;
                self.arriving.entry(from).or_default().push_back((step, None));
            }
            if self.unmatched.is_none() {
                self.receives = self.receives.wrapping_add(1);
                let step = *self.unmatched.insert(FIRST_STEP | self.receives);
                let pattern =
                    Pattern { source: None, context: label.context, tag: Some(label.tag) };
                io.listen(step, pattern, Buffer::zeroed(bytes_max));
            }
            let transfer = io.ended()?;
            if transfer.step < FIRST_STEP {
                return Some(Heard::Own(transfer));
            }
            self.unmatched.take_if(|step| *step == transfer.step);
            match transfer.outcome {
                Ok(message) => {
                    let bytes = transfer.buffer.slice(0, message.length.min(bytes_max));
                    self.put_in_order(message.peer, transfer.step, bytes);
                }
                Err(Failure::Sealed) => return Some(Heard::End),
                // The sender died halfway, and its later messages stay behind this one.
                Err(_) => {}
            }
        }
    }

    fn put_in_order(&mut self, from: MemberId, step: u32, bytes: Buffer) {
        let Some(queue) = self.arriving.get_mut(&from) else {
            return self.ready.push_back(Heard::Message(from, bytes));
        };
        match queue.iter_mut().find(|entry| entry.0 == step) {
            Some(entry) => entry.1 = Some(bytes),
            None => queue.push_back((step, Some(bytes))),
        }
        while let Some((_, Some(bytes))) = queue.pop_front_if(|entry| entry.1.is_some()) {
            self.ready.push_back(Heard::Message(from, bytes));
        }
        if queue.is_empty() {
            self.arriving.remove(&from);
        }
    }
}
