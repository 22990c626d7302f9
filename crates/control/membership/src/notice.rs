//! What a job's state means for one rank.

use causeway_wire::local::{MoveWarning, Notice, Offer, Origin, ToRank};
use causeway_wire::{Change, Epoch, MemberId, RankMap, Seat, WorldId};

use crate::{Attempt, Job, Phase, Token, Verdict};

impl Job {
    /// The messages that take a rank from the epoch that it has to the current one: its first map if
    /// it has none, or its rollback's if it was restored, and then each change. A joiner gets nothing
    /// until it is admitted.
    pub fn catch_up(&self, member: MemberId, known: Option<Epoch>) -> Vec<ToRank> {
        let (from, first) = match known {
            None => match self.epochs.admission(member) {
                Some(map) => (map.epoch(), Some(ToRank::Map(map))),
                None => return Vec::new(),
            },
            Some(known) => match self.epochs.rollback_since(known) {
                Some(map) => (map.epoch(), Some(ToRank::RolledBack(map))),
                None => (known, None),
            },
        };
        first.into_iter().chain(self.changes_since(from).cloned().map(ToRank::Change)).collect()
    }

    /// An epoch that is not forgotten.
    pub fn map_in(&self, epoch: Epoch) -> Option<RankMap> {
        self.epochs.map_in(epoch)
    }

    /// What a rank must know of the protocol. It changes only with the job's version.
    pub fn notice(&self, member: MemberId) -> Notice {
        let offer = self.attempt().filter(|attempt| attempt.needs_barrier()).and_then(|attempt| {
            let Phase::Preparing(site) = attempt.phase else { return None };
            let gathers = self.map().seat(member)?.world == WorldId(0);
            gathers.then(|| Offer {
                attempt: attempt.id,
                change: attempt.resize.change.clone(),
                site,
            })
        });
        let dismissed = self.is_dismissed(member) && self.seat(member).is_some();
        Notice {
            sends: Some(self.spec.settings.sends),
            offer,
            is_resizing: self.undecided().is_some_and(Attempt::needs_barrier),
            pushed_aside: self.pushed_aside().map(|token| token.0),
            moving: self.move_warning(),
            decided: self.decided(),
            drained: self.members.drained(),
            dismissed,
            awaits_mark: self.unsafe_snapshot().is_some_and(crate::Snapshot::is_frozen),
            is_world_finalized: self
                .seat(member)
                .is_some_and(|seat| self.closing.finalized.contains(&seat.world)),
        }
    }

    fn pushed_aside(&self) -> Option<Token> {
        let (token, Verdict::Refused(reason)) = self.verdicts().last()? else { return None };
        let has_had_turn = self.attempt().is_some_and(|it| it.needs_barrier() && it.is_decided());
        (reason.ends_with(Attempt::GAVE_WAY) && !has_had_turn).then_some(*token)
    }

    fn move_warning(&self) -> Option<MoveWarning> {
        let moves = self.open_attempts().filter(|it| it.is_preparing()).flat_map(Attempt::moves);
        let targets = moves.map(|&(member, node)| (member, node.domain())).collect();
        Some(MoveWarning { attempt: self.attempts.warning_number()?, targets })
    }

    /// How a member came into the job, or is coming. Nothing, if its join was aborted.
    ///
    /// A rank needs this only in `MPI_Init`. So a joiner whose admission is forgotten passes for a founder.
    pub fn origin(&self, member: MemberId) -> Option<Origin> {
        let joiners = self.joiners();
        if let Ok(at) = joiners.binary_search_by_key(&member, |seat| seat.member) {
            let before = self.map().world(WorldId(0)).count();
            return Some(match &self.attempt()?.spawn {
                Some(spawn) => Origin::Spawned { greeting: spawn.greeting.clone() },
                None => Origin::Joiner {
                    rank: (before + at) as u32,
                    size: (before + joiners.len()) as u32,
                },
            });
        }
        if let Some(at) = self.seat(member)?.world.index().checked_sub(1) {
            return Some(Origin::Spawned { greeting: self.spawns.greeting(at)?.clone() });
        }
        let joined = self
            .epochs
            .first()
            .seat(member)
            .is_none()
            .then(|| self.epochs.admission(member))
            .flatten();
        let Some(map) = joined else { return Some(Origin::Founder) };
        let size = map.world(WorldId(0)).count() as u32;
        Some(Origin::Joiner { rank: map.rank(member)?.0, size })
    }

    /// The answer to a member's spawn request, once there is one. A request that is not the member's
    /// latest gets the latest's answer, which the rank, having had the right one, ignores.
    pub fn spawned(&self, member: MemberId, serial: u32) -> Option<&Result<WorldId, String>> {
        self.spawns.spawned(member, serial)
    }

    /// The seats that the undecided attempt would add.
    pub fn joiners(&self) -> &[Seat] {
        match self.undecided().map(|attempt| &attempt.resize.change) {
            Some(Change::Join(seats)) => seats,
            _ => &[],
        }
    }

    /// As [`Self::seat`], or the seat that the undecided attempt would give a joiner.
    pub fn seat_or_joiners(&self, member: MemberId) -> Option<&Seat> {
        self.seat(member).or_else(|| self.joiners().iter().find(|seat| seat.member == member))
    }
}
