//! The end of a pair: a leaver's seal and ledger, and the fence around a member that died.
//!
//! A message for a leaver is in exactly one of three states at the seal. If a receive has completed,
//! it is delivered. If it is accepted but not received, the leaver returns it. If it is not accepted,
//! it never will be, and its sender returns it on reading the ledger.

use causeway_wire::MemberId;

use crate::channel::Outgoing;
use crate::common::{Closed, Common};
use crate::frame::{Body, Record};
use crate::limits::WHOLE_BYTES_MAX;
use crate::matching::{Content, Unexpected};
use crate::message::{Buffer, Envelope, Failure, Label, Returned};
use crate::pair::Pair;
use crate::sending::Source;

impl<B: Buffer> Pair<B> {
    /// The leaver's side: gives back a message that no receive took.
    pub fn give_back(&mut self, message: Unexpected) {
        let payload = match message.content {
            Content::Whole(payload) => Some(payload),
            Content::Announced { .. } => {
                let transfer = self.payloads.transfers.remove(&message.number);
                transfer.filter(|transfer| transfer.complete).map(|transfer| transfer.heap)
            }
        };
        let length = payload.as_ref().map(|payload| payload.len() as u64);
        let label = message.envelope.label;
        self.records.push(Record::Return { message: message.number, label, length }, false);
        for part in payload.iter().flat_map(|payload| payload.chunks(WHOLE_BYTES_MAX)) {
            self.records.push(Record::ReturnPart(part), false);
        }
    }

    /// The leaver's side: gives back what was still arriving, writes the ledger, and pushes out every
    /// payload that it holds, whatever the credit.
    pub fn seal(&mut self, common: &mut Common<B>) {
        for (message, transfer) in std::mem::take(&mut self.payloads.transfers) {
            let Some(receive) = transfer.receive else { continue };
            let label = receive.envelope.label;
            self.records.push(Record::Return { message, label, length: None }, false);
            common.complete(receive.token, receive.buffer, Err(Failure::Sealed));
        }
        self.payloads.loans.clear();
        self.records.push(Record::Ledger, true);
        self.records_in.retain(
            |bytes| !matches!(Body::read(bytes), Some(Body::Record(record)) if record.is_message()),
        );
        self.expect_receipts_of_unmatched(common);
        for message in self.outbound_numbers() {
            self.on_pull(message, common);
        }
        self.make_ready(common);
    }

    pub fn on_return(
        &mut self,
        message: u64,
        label: Label,
        length: Option<u64>,
        common: &mut Common<B>,
    ) {
        self.receipts.awaited.remove(&message);
        if let Some((envelope, source)) = self.take_outbound(message, common) {
            return_to_sender(envelope, source, common);
        } else if let Some(length) = length {
            let returned =
                Returned { from: common.member, to: self.peer, label, payload: Vec::new() };
            self.payloads.returning = Some((returned, length));
            self.on_return_part(&[], common);
        }
    }

    pub fn on_return_part(&mut self, part: &[u8], common: &mut Common<B>) {
        let Some((mut returned, length)) = self.payloads.returning.take() else { return };
        returned.payload.extend_from_slice(part);
        if returned.payload.len() as u64 >= length {
            common.returned.push_back(returned);
        } else {
            self.payloads.returning = Some((returned, length));
        }
    }

    /// The sender's side. The frame that told of the seal confirmed every message that the leaver
    /// accepted, so those that are unconfirmed come back.
    pub fn take_back_unaccepted(&mut self, common: &mut Common<B>) {
        let mut buried = false;
        for number in self.records.channel.unconfirmed() {
            let waiting = self.waiting.pop_front_if(|waiting| waiting.number == number);
            let unaccepted = match (waiting, self.records.record(number)) {
                (Some(waiting), _) => Some((waiting.envelope, Source::Open(waiting.send))),
                (None, Some(Record::Whole { label, payload })) => {
                    let envelope = Envelope { peer: self.peer, label, length: payload.len() };
                    Some((envelope, Source::Copy(payload.to_vec())))
                }
                (None, Some(Record::Announce { .. })) => self.take_outbound(number, common),
                _ => None,
            };
            if let Some((envelope, source)) = unaccepted {
                return_to_sender(envelope, source, common);
                // The records behind it must still get through.
                self.bury(number, 0);
                buried = true;
            }
        }
        if buried {
            self.records.channel.rewind();
        }
    }

    /// The sender's side. The returns came before the ledger, so what else was accepted was delivered.
    pub fn on_ledger(&mut self, common: &mut Common<B>) {
        self.take_back_unaccepted(common);
        for message in self.outbound_numbers() {
            if let Some((envelope, Source::Open(send))) = self.take_outbound(message, common) {
                common.complete(send.token, send.buffer, Ok(envelope));
            }
        }
        (self.payloads.chunks, self.payloads.pushed_bytes) = (Outgoing::default(), 0);
        self.payloads.pushing.clear();
        self.receipts.awaited.clear();
        self.make_ready(common);
        close(self.peer, Closed::Sealed, common);
    }

    /// Ends the pair. Messages that arrived whole can still be received.
    pub fn end(mut self, closed: Closed, common: &mut Common<B>) {
        if closed == Closed::Left {
            // A leaver drains only when its ledgers are confirmed. With none, it accepted nothing.
            self.on_ledger(common);
        }
        self.report_unreceipted(common);
        let unknown = Err(Failure::Unknown(self.peer));
        for waiting in std::mem::take(&mut self.waiting) {
            common.complete(waiting.send.token, waiting.send.buffer, unknown);
        }
        for message in self.outbound_numbers() {
            if let Some((_, Source::Open(send))) = self.take_outbound(message, common) {
                common.complete(send.token, send.buffer, unknown);
            }
        }
        if !self.payloads.transfers.is_empty() {
            let peer = self.peer;
            for message in
                common.matcher.unexpected.items_mut().filter(|kept| kept.envelope.peer == peer)
            {
                if let Some(transfer) = self.payloads.transfers.remove(&message.number)
                    && transfer.complete
                {
                    message.content = Content::Whole(transfer.heap);
                }
            }
        }
        let transfers = std::mem::take(&mut self.payloads.transfers);
        for receive in transfers.into_values().filter_map(|transfer| transfer.receive) {
            common.complete(receive.token, receive.buffer, unknown);
        }
        self.grant.close(&mut common.pool);
    }

    fn outbound_numbers(&self) -> Vec<u64> {
        self.payloads.outbound.keys().copied().collect()
    }
}

/// As the error of its send if that is still open, and otherwise as a returned message.
fn return_to_sender<B>(envelope: Envelope, source: Source<B>, common: &mut Common<B>) {
    let Envelope { peer: to, label, .. } = envelope;
    match source {
        Source::Open(send) => common.complete(send.token, send.buffer, Err(Failure::Returned(to))),
        Source::Copy(payload) => {
            common.returned.push_back(Returned { from: common.member, to, label, payload });
        }
    }
}

/// Notes that all of a member's messages have come, and fails the receives that wait for more.
pub fn close<B>(member: MemberId, closed: Closed, common: &mut Common<B>) {
    common.closed.insert(member, closed);
    let Some(failure) = common.refuses_receive(Some(member)) else { return };
    for posted in common.matcher.withdraw(|posted| posted.pattern.source == Some(member)) {
        common.complete(posted.token, posted.buffer, Err(failure));
    }
}
