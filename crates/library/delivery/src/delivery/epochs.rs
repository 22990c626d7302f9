//! How epochs, notices and cuts change a rank's pairs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::local::Notice;
use causeway_wire::{AttemptId, Change, DomainId, Epoch, MemberId, RankMap};

use super::Delivery;
use crate::back_pressure::requeue;
use crate::common::Closed;
use crate::departure::close;
use crate::matching::{Content, Unexpected};
use crate::message::{Buffer, Envelope, Failure, Returned, Undelivered};
use crate::placement::Placement;
use crate::planted::{Bug, planted};

impl<B: Buffer> Delivery<B> {
    /// The domains that cannot be reached now.
    pub fn set_cut(&mut self, now: Duration, cut: Vec<DomainId>) {
        self.placement.cut = cut;
        self.locate_pairs(now);
    }

    /// This rank starts or resumes, and may have missed moves. Every send is confirmed until a notice
    /// says that attempt `decided` is.
    pub fn distrust_map(&mut self, now: Duration, decided: AttemptId) {
        self.placement.distrust_until(decided);
        self.locate_pairs(now);
    }

    /// Takes a notice, after the epochs that it speaks of.
    pub fn on_notice(&mut self, now: Duration, notice: &Notice) {
        self.common.settings.sends = notice.sends.unwrap_or(self.common.settings.sends);
        if self.placement.on_notice(notice) {
            self.locate_pairs(now);
        }
        self.on_drained(notice.drained);
    }

    fn locate_pairs(&mut self, now: Duration) {
        self.placement.note_change();
        for pair in self.pairs.values_mut() {
            let was_cut = pair.cut;
            self.placement.locate(pair, self.common.member);
            if pair.cut != was_cut {
                pair.suspect(now, &mut self.common);
            }
            if pair.is_timed(&self.common) {
                pair.make_ticking(&mut self.common);
            }
            pair.complete_if_near(&mut self.common);
        }
        requeue(&self.pairs, &mut self.common.back_pressure);
    }

    #[inline]
    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn cut(&self) -> &[DomainId] {
        &self.placement.cut
    }

    pub fn map(&self) -> Option<&Arc<RankMap>> {
        self.placement.map.as_ref()
    }

    /// Takes the next epoch, with the change that led to it; or the first, with none.
    pub fn adopt(&mut self, now: Duration, map: Arc<RankMap>, change: Option<&Change>) {
        let old = self.placement.map.replace(map.clone());
        if old.is_none() {
            self.common.predecessors = gaps(&map);
        }
        self.common.fit_job(map.seats().len());
        if let Some(seat) = map.seat(self.common.member) {
            self.placement.domain = seat.node.domain();
        }
        let old_seat = |member| old.as_ref().and_then(|old| old.seat(member));
        match change {
            Some(Change::Leave(members)) => {
                let seats = members.iter().filter_map(|&member| old_seat(member));
                let leavers = seats.map(|seat| (seat.member, (map.epoch(), seat.node.domain())));
                self.placement.leavers.extend(leavers);
            }
            Some(Change::Failure(members)) => {
                members.iter().for_each(|&member| self.end(member, Closed::Died));
            }
            _ => {}
        }
        let moved = |member| {
            old_seat(member).map(|seat| seat.node) != map.seat(member).map(|seat| seat.node)
        };
        self.locate_pairs(now);
        for pair in self.pairs.values_mut() {
            let frozen = matches!(change, Some(Change::Move(_) | Change::Rollback { .. }))
                && (moved(pair.peer) || moved(self.common.member));
            if frozen {
                // A frozen rank has accepted nothing for a while, so asking would only cost a round trip.
                pair.records.channel.rewind();
                pair.payloads.chunks.rewind();
                pair.suspect(now, &mut self.common);
            }
        }
        self.seal_if_due();
    }

    /// Every leaver of the epochs up to this one has drained, unless a failure has named it.
    pub fn on_drained(&mut self, epoch: Epoch) {
        let member = self.common.member;
        let drained =
            |(&leaver, &(left_in, _))| (left_in <= epoch && leaver != member).then_some(leaver);
        for leaver in self.placement.leavers.iter().filter_map(drained).collect::<Vec<_>>() {
            self.end(leaver, Closed::Left);
        }
        self.seal_if_due();
    }

    fn end(&mut self, member: MemberId, closed: Closed) {
        self.placement.leavers.remove(&member);
        if let Some(pair) = self.pairs.remove(&member) {
            pair.end(closed, &mut self.common);
        }
        close(member, closed, &mut self.common);
    }

    /// Seals once an epoch names this rank as a leaver, and the leavers of earlier epochs have drained.
    /// By then each sender either stays until this rank has drained, or is known to be gone.
    pub fn leave(&mut self) {
        self.leaving = true;
        self.seal_if_due();
    }

    /// Whether `leave` would seal at once.
    pub fn is_due_to_seal(&self) -> bool {
        let leavers = &self.placement.leavers;
        let own = leavers.get(&self.common.member);
        own.is_some_and(|(left_in, _)| leavers.values().all(|(epoch, _)| epoch >= left_in))
    }

    /// Puts back a message that a receive has taken and the program has not seen. The seal must follow at once.
    pub fn put_back(&mut self, message: Envelope, payload: Vec<u8>) {
        self.common.matcher.add(message, message.number, Content::Whole(payload));
    }

    fn seal_if_due(&mut self) {
        if !self.leaving || self.common.sealed || !self.is_due_to_seal() {
            return;
        }
        let Self { pairs, common, .. } = self;
        common.sealed = true;
        pairs.values_mut().for_each(|pair| pair.send_receipt(common));
        for message in common.matcher.remove_all() {
            let envelope @ Envelope { peer: from, label, .. } = message.envelope;
            match (pairs.get_mut(&from), message) {
                _ if planted(Bug::ForgetUnmatched) => {}
                (Some(pair), message) => pair.give_back(message),
                (None, Unexpected { content: Content::Whole(payload), .. }) => {
                    let returned = Returned { from, to: common.member, label, payload };
                    common.undelivered.push_back(Undelivered::Returned(returned));
                }
                // Its sender died with the payload.
                (None, _) => common.undelivered.push_back(Undelivered::Orphaned(envelope)),
            }
        }
        pairs.values_mut().for_each(|pair| pair.seal(common));
        self.fail_receives(Failure::Sealed, |_, _| true);
    }
}

/// Members are seated in the order of their numbers, so one that `map` passes over never will be.
fn gaps(map: &RankMap) -> Vec<Range<MemberId>> {
    let members = || map.seats().iter().map(|seat| seat.member);
    let starts = [MemberId(0)].into_iter().chain(members().map(|member| MemberId(member.0 + 1)));
    starts.zip(members()).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
}
