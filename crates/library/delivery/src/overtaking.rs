//! Lets a small step of a collective call pass its pair's backlog.
//!
//! The step is a record like any other: numbered, kept, sent and confirmed in order. If it cannot leave
//! at once, a copy goes ahead, once, by a way that no data takes. A receiver that gets the copy first
//! matches it, and later passes over the original. So the copy may be lost, and flushing, seals, moves
//! and rollbacks need not know of it. `tests/overtaking.rs` checks the rules.

use causeway_wire::Lane;

use crate::channel::Arrival;
use crate::common::Common;
use crate::frame::{self, Record};
use crate::message::{Buffer, Label, Mode};
use crate::pair::{Network, Pair, Route};
use crate::planted::{Bug, planted};
use crate::sending::Waiting;

/// The longest payload that overtakes.
pub const STEP_BYTES_MAX: usize = 1 << 10;
/// Copies share their way with the job's log, so a rank makes only so many between two ticks.
pub const COPIES_A_TICK: u32 = 64;

impl<B: Buffer> Pair<B> {
    /// Programs send, pass a barrier, and probe until they find nothing. So a step passes only open sends,
    /// and other steps, which no program can look for.
    #[inline]
    pub fn note_completed(&mut self, message: u64, mode: Mode) {
        if !matches!(mode, Mode::Collective | Mode::Step) {
            self.records.completed_end = self.records.completed_end.max(message + 1);
        }
    }

    /// The sender's side, once its newest record, a [`Mode::Step`], has been offered to the network.
    #[inline]
    pub fn overtake_if_held(&mut self, common: &mut Common<B>, network: &mut impl Network) {
        if self.records.channel.unsent() > 0 && self.send_copy(common, network) {
            // Its call must not wait for the original to leave either.
            let number = self.records.channel.unconfirmed().end - 1;
            if let Some(Waiting { envelope, send, .. }) =
                self.waiting.pop_back_if(|waiting| waiting.number == number)
            {
                common.complete(send.token, send.buffer, Ok(envelope));
            }
        }
    }

    #[cold]
    fn send_copy(&mut self, common: &mut Common<B>, network: &mut impl Network) -> bool {
        let may_leave = !self.cut && self.buffers(Mode::Step, common);
        if !may_leave || common.copies_in_tick >= COPIES_A_TICK || network.has_own_outlet(self.peer)
        {
            return false;
        }
        let mut earlier = self.records.channel.unconfirmed();
        if self.records.completed_end > earlier.start {
            return false;
        }
        let Some(number) = earlier.next_back() else { return false };
        let label = match self.records.record(number) {
            Some(Record::Whole { label, payload }) if payload.len() <= STEP_BYTES_MAX => label,
            _ => return false,
        };
        common.copies_in_tick += 1;
        let has_label =
            |number| self.records.record(number).and_then(|it| it.label()) == Some(label);
        if !planted(Bug::OvertakeOwnLabel) && earlier.any(has_label) {
            return false;
        }
        let route = Route { overtakes: true, ..self.route(Lane::Small, true) };
        let (head, body) = (self.head(number), self.records.body(number));
        let write = |frame: &mut [u8]| frame::write_copy(head.write(frame), body);
        network.send(route, head.length() + frame::copy_bytes(body), write)
    }

    /// The receiver's side. After the seal a copy counts as lost, as its original does.
    #[cold]
    pub fn on_copy(&mut self, low: u32, label: Label, payload: &[u8], common: &mut Common<B>) {
        let number = match self.records_in.classify(low, common.limits.window_records) {
            _ if common.sealed => return,
            Arrival::Next => self.records_in.accepted(),
            Arrival::Early(number) => number,
            Arrival::Repeat => return,
        };
        if self.overload().overtaken.insert(number) {
            self.take_whole(number, label, payload, common);
        }
    }

    #[inline]
    pub fn awaited_originals(&self) -> u64 {
        self.overload.as_ref().map_or(0, |it| it.overtaken.len() as u64)
    }

    /// Whether the copy of a record has been taken. The record itself is then only counted.
    #[inline]
    pub fn was_overtaken(&mut self, number: u64) -> bool {
        self.overload.as_mut().is_some_and(|it| it.overtaken.remove(&number))
            && !planted(Bug::ForgetCopies)
    }
}
