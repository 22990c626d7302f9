//! The steps of a resize, from the check of its request to the epoch that it makes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{Change, Epoch, Host, MemberId, RankMap, WorldId};

use crate::planted::{Bug, planted};
use crate::{
    Attempt, Job, Life, MEMBERS_MAX, Misfit, NodeEntry, Phase, Resize, Spawn, Token, Verdict,
};

impl Job {
    /// A join or leave waits for the first world, whose ranks may be waiting for another world's exit.
    /// It changes only the first world, so the others may go while it is undecided.
    pub(crate) fn can_retire(&self, world: WorldId) -> bool {
        let is_apart = |at: &Attempt| at.needs_barrier() && !at.is_decided() && world != WorldId(0);
        !self.stands_still() && self.attempt().is_none_or(is_apart)
    }

    pub(crate) fn begin(
        &mut self,
        token: Token,
        resize: &Arc<Resize>,
        spawn: &Option<Arc<Spawn>>,
        nodes: &[NodeEntry],
    ) -> Result<(), Misfit> {
        self.check(resize, spawn.as_deref())?;
        let mut resize = resize.clone();
        if matches!(resize.change, Change::Join(_))
            && let Change::Join(seats) = &mut Arc::make_mut(&mut resize).change
        {
            Host::assign(self.map().seats(), seats, self.spec.settings.ranks_per_host);
        }
        let agents = nodes.iter().map(|node| (node.id, node.incarnation)).collect();
        self.nodes.learn_names(nodes);
        let mut phase = Phase::Staging;
        match &resize.change {
            Change::Move(moves) => self.nodes.add_hosts(moves.iter().map(|&(_, node)| node)),
            Change::Join(seats) => {
                self.nodes.add_hosts(seats.iter().map(|seat| seat.node));
                self.members.number_joiners(seats.len());
            }
            // A leave has nothing to stage, and saves that round trip.
            _ => phase = Phase::Preparing(None),
        }
        let id = self.attempts.take_id();
        self.attempts.add(Attempt {
            id,
            token,
            resize,
            spawn: spawn.clone(),
            phase,
            agents: Arc::new(agents),
            transit: Default::default(),
        });
        Ok(())
    }

    /// Whether an attempt at `resize` may begin.
    pub(crate) fn check(&self, resize: &Resize, spawn: Option<&Spawn>) -> Result<(), Misfit> {
        let map = self.map();
        let changes_size = spawn.is_none() && !matches!(resize.change, Change::Move(_));
        let has_room = self.attempt().is_none()
            || resize.can_overlap() && self.has_room_for_drain(resize.drain_nodes());
        let is_drain = spawn.is_none() && resize.is_drain && resize.only_empties_released(map);
        if self.life != Life::Running {
            return Err(Misfit::Ending);
        } else if changes_size && !self.spec.settings.elastic {
            return Err(Misfit::NotElastic);
        } else if !has_room || self.stands_still() {
            return Err(Misfit::Busy);
        } else if resize.base != map.epoch() && !(is_drain && resize.can_overlap()) {
            return Err(Misfit::Stale(map.epoch()));
        } else if resize.is_drain && !is_drain {
            return Err(Misfit::NoDrain);
        }
        let next = map.apply(&resize.change)?;
        if let Some(member) = self.misfit(&resize.change, spawn) {
            return Err(Misfit::Seat(member));
        }
        let first_world_lives = |map: &RankMap| map.world(WorldId(0)).next().is_some();
        let both_live = first_world_lives(map) && first_world_lives(&next);
        if next.seats().len() > MEMBERS_MAX {
            return Err(Misfit::Size);
        } else if changes_size && (!both_live || next.seats().len() == map.seats().len()) {
            return Err(Misfit::Empty);
        }
        let release: BTreeSet<_> = resize.release.iter().collect();
        let staying = next.seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        match staying.map(|seat| seat.node).find(|node| release.contains(node)) {
            Some(node) => Err(Misfit::Occupied(self.node_name(node).into())),
            None => Ok(()),
        }
    }

    /// The first member that `change` names wrongly, given that it fits the rank map.
    fn misfit(&self, change: &Change, spawn: Option<&Spawn>) -> Option<MemberId> {
        let mut seen = BTreeSet::new();
        let seat = |member| self.map().seat(member);
        match change {
            Change::Move(moves) => moves.iter().find_map(|&(member, node)| {
                (!seen.insert(member) || seat(member)?.node == node).then_some(member)
            }),
            Change::Leave(members) => members.iter().find_map(|&member| {
                (!seen.insert(member) || seat(member)?.world != WorldId(0)).then_some(member)
            }),
            Change::Join(seats) => {
                let world = spawn.map_or(WorldId(0), |_| self.next_world());
                let programs = self.program_count() + spawn.map_or(0, |spawn| spawn.programs.len());
                seats.iter().zip(self.members.next().0..).find_map(|(seat, number)| {
                    let fits = seat.member.0 == number
                        && seat.world == world
                        && seat.program.index() < programs;
                    (!fits).then_some(seat.member)
                })
            }
            Change::Failure(members) => Some(members.first().copied().unwrap_or_default()),
            Change::Rollback { .. } => Some(MemberId::default()),
        }
    }

    pub(crate) fn program_count(&self) -> usize {
        self.spec.programs.len() + self.spawns.program_count()
    }

    pub(crate) fn commit(&mut self) -> Result<(), Misfit> {
        let attempt = self.attempt().cloned().ok_or(Misfit::Step)?;
        self.advance(attempt.resize.change.clone())?;
        self.attempts.enter(Phase::Adopting(self.epoch()));
        if attempt.resize.is_drain {
            self.keep_schedule_after_drain();
        }
        self.install(&attempt);
        Ok(())
    }

    /// Notes what an attempt has brought into the epoch that it has just made.
    pub(crate) fn install(&mut self, attempt: &Attempt) {
        let Attempt { id, ref resize, ref spawn, .. } = *attempt;
        match &resize.change {
            Change::Move(moves) => self.members.note_copies(moves.iter().map(|it| it.0), id),
            Change::Join(seats) => self.members.note_copies(seats.iter().map(|it| it.member), id),
            Change::Leave(_) | Change::Failure(_) | Change::Rollback { .. } => {}
        }
        self.nodes.change_offer(&resize.offer, &resize.release);
        if let Some(spawn) = spawn {
            if planted(Bug::SpawnDropsSnapshots) {
                self.drop_snapshots("a world was spawned");
            }
            self.keep_snapshot_schedule();
            self.answer_spawn(spawn.parent, spawn.serial, Ok(self.next_world()));
            self.kept_bytes += self.spawns.add_world(spawn);
        }
    }

    /// Aborts every undecided attempt. Nobody waits for its targets: a node that is no
    /// longer a host kills what it holds whenever it learns so.
    pub(crate) fn abort(&mut self, reason: &str) {
        let Some(attempt) = self.undecided() else { return };
        if let Some(spawn) = attempt.spawn.clone() {
            self.answer_spawn(spawn.parent, spawn.serial, Err(reason.into()));
        }
        self.attempts.conclude(|it| (!it.is_decided()).then(|| Verdict::Refused(reason.into())));
        self.prune_hosts();
    }

    pub(super) fn forget_leavers(&mut self, epoch: Epoch) {
        self.members.forget_leavers(epoch);
        self.prune_hosts();
    }

    pub(super) fn settle(&mut self, epoch: Epoch, stall: Option<Duration>) {
        match self.attempt() {
            Some(drain) if drain.resize.is_drain => self.release_drained(&self.emptied_by([drain])),
            Some(Attempt { spawn: None, .. }) => {
                self.strike_holders(&self.dispensable(&self.departing_holders()))
            }
            // No snapshot follows a spawn, so the last one's holders are all still needed.
            _ => {}
        }
        self.attempts.conclude(|_| Some(Verdict::Done { epoch, stall }));
        self.forget_leavers(epoch);
    }

    /// Makes the next epoch.
    pub(crate) fn advance(&mut self, change: Change) -> Result<(), Misfit> {
        let before = self.map().clone();
        let map = before.apply(&change)?;
        if let Change::Leave(members) = &change {
            let seats = members.iter().filter_map(|&member| before.seat(member));
            self.members.add_leavers(seats.copied(), map.epoch());
        } else if let Change::Rollback { .. } = change {
            self.closing = Default::default();
            self.signals.repeat(self.next_member());
        }
        self.kept_bytes += self.epochs.push(change, map);
        self.nodes.finished = Arc::default();
        self.arm();
        self.members.skip_drained(self.epoch());
        Ok(())
    }
}
