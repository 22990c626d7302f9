//! `--send-timeout`: which sends give up, and when.

use std::time::Duration;

use crate::common::Common;
use crate::credit::cost;
use crate::message::{Buffer, Failure, Mode, Token};
use crate::pair::Pair;
use crate::planted::{Bug, planted};
use crate::sending::Source;

/// How long a send has been open in a cut.
#[derive(Clone, Copy)]
pub enum Clock {
    Off,
    /// It starts at the next tick, so that a send need not read the time.
    Unread,
    Since(Duration),
}

impl Clock {
    #[inline]
    pub fn of(mode: Mode) -> Self {
        match mode {
            Mode::Standard | Mode::Synchronous => Clock::Unread,
            Mode::Untimed if planted(Bug::TimeOutUnwatched) => Clock::Unread,
            Mode::Untimed | Mode::Collective | Mode::Step => Clock::Off,
        }
    }

    fn has_passed(&mut self, now: Duration, timeout: Duration, is_cut_off: bool) -> bool {
        *self = match *self {
            Clock::Unread if is_cut_off => Clock::Since(now),
            Clock::Since(_) if !is_cut_off => Clock::Unread,
            clock => clock,
        };
        matches!(*self, Clock::Since(since) if now - since >= timeout)
    }
}

impl<B: Buffer> Pair<B> {
    /// Whether the pair has an open send that might time out.
    pub fn is_timed(&self, common: &Common<B>) -> bool {
        let has_sends = || !self.waiting.is_empty() || !self.payloads.outbound.is_empty();
        common.settings.send_timeout.is_some() && self.may_be_far && has_sends()
    }

    pub fn stop_clock(&mut self, token: Token) {
        // The newest come first, since a request is usually freed as soon as it is made.
        let small = self.waiting.iter_mut().rev().map(|waiting| &mut waiting.send);
        let announced =
            self.payloads.outbound.values_mut().rev().filter_map(|sent| match &mut sent.source {
                Source::Open(send) => Some(send),
                Source::Copy(_) => None,
            });
        let send = small.chain(announced).find(|send| send.token == token);
        if let Some(send) = send.filter(|_| !planted(Bug::TimeOutUnwatched)) {
            send.clock = Clock::Off;
        }
    }

    /// Fails the sends that a known cut has kept from their peer for too long. Silence is no
    /// cause: a peer may be starting, stopped for a snapshot, or waiting for its files to reach home.
    /// Returns whether any clock still runs.
    pub fn time_out(&mut self, now: Duration, common: &mut Common<B>) -> bool {
        let Some(timeout) = common.settings.send_timeout.filter(|_| self.is_timed(common)) else {
            return false;
        };
        let is_cut_off = self.unreachable || planted(Bug::TimeOutWithoutCut);
        let failure = Err(Failure::TimedOut(self.peer));
        for mut waiting in std::mem::take(&mut self.waiting) {
            if waiting.send.clock.has_passed(now, timeout, is_cut_off) {
                // If the message is on its way, it or the tombstone wins, and the other is a repeat.
                self.bury(waiting.number, cost(waiting.envelope.length));
                common.complete(waiting.send.token, waiting.send.buffer, failure);
            } else {
                self.waiting.push_back(waiting);
            }
        }
        let mut running = !self.waiting.is_empty();
        let mut late = Vec::new();
        for (&message, outbound) in &mut self.payloads.outbound {
            if let Source::Open(send) = &mut outbound.source {
                running = true;
                late.extend(send.clock.has_passed(now, timeout, is_cut_off).then_some(message));
            }
        }
        for message in late {
            if let Some(send) = self.abandon(message, common) {
                common.complete(send.token, send.buffer, failure);
            }
        }
        running
    }
}
