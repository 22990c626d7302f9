//! Taking a send back. Either the cancellation succeeds or the message is received, never both.
//!
//! A message that has not left is withdrawn at once. For one that would wait for its receive, the
//! receiver decides: it gives the message up unless a receive or a matched probe has it. Any other
//! send completes without its receiver's program, and is left to do so.

use crate::common::Common;
use crate::credit::cost;
use crate::frame::Record;
use crate::message::{Buffer, Failure, Token};
use crate::pair::Pair;
use crate::sending::Source;

impl<B: Buffer> Pair<B> {
    /// The sender's side.
    pub fn cancel(&mut self, token: Token, common: &mut Common<B>) {
        if let Some(at) = self.waiting.iter().position(|waiting| waiting.send.token == token) {
            if !self.records.channel.was_sent(self.waiting[at].number)
                && let Some(waiting) = self.waiting.remove(at)
            {
                self.bury(waiting.number, cost(waiting.envelope.length));
                common.complete(token, waiting.send.buffer, Err(Failure::Cancelled));
            }
            return;
        }
        let is_it =
            |source: &Source<B>| matches!(source, Source::Open(send) if send.token == token);
        let Some((&message, outbound)) =
            self.payloads.outbound.iter().find(|(_, sent)| is_it(&sent.source))
        else {
            return;
        };
        let (pushed, unmatched) = (outbound.pushed, outbound.unmatched);
        if self.has_not_left(message) {
            if let Some(send) = self.abandon(message, common) {
                common.complete(token, send.buffer, Err(Failure::Cancelled));
            }
        } else if unmatched || !pushed {
            self.payloads
                .outbound
                .entry(message)
                .and_modify(|outbound| outbound.is_cancelling = true);
            self.records.push(Record::Cancel { message, pushed }, true);
            self.make_ready(common);
        }
    }

    /// The receiver's side.
    pub fn on_cancel(&mut self, message: u64, pushed: bool, common: &mut Common<B>) {
        if !common.matcher.withdraw_message(self.peer, message) {
            return;
        }
        if pushed {
            self.payloads.transfers.entry(message).or_default().cancelled = true;
            self.finish_transfer(message, common);
        }
        self.records.push(Record::Cancelled { message }, true);
        self.make_ready(common);
    }

    /// The sender's side. Chunks that have their numbers must still arrive, and go on from a copy.
    pub fn on_cancelled(&mut self, message: u64, common: &mut Common<B>) {
        let Some(outbound) = self.payloads.outbound.get_mut(&message) else { return };
        outbound.unmatched = false;
        self.receipts.awaited.remove(&message);
        let send = if outbound.pushed && !outbound.arrived {
            self.abandon(message, common)
        } else {
            self.take_outbound(message, common).and_then(|(_, source)| source.into_open())
        };
        if let Some(send) = send {
            common.complete(send.token, send.buffer, Err(Failure::Cancelled));
        }
    }
}
