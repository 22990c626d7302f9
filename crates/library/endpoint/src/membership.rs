//! Epochs, notices and stages: what a rank hears from its agent, and what it tells it.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use causeway_delivery::Buffer;
use causeway_wire::local::{Notice, RankState, SpawnPart, SpawnRequest, Stage, ToAgent, Welcome};
use causeway_wire::{AttemptId, Change, DomainId, MemberId, NodeId, RankMap, WorldId};

use crate::{Endpoint, abort, connection, now};

/// An epoch after the first that this rank saw.
#[derive(Clone, Debug)]
pub struct Adopted {
    pub map: Arc<RankMap>,
    /// `None` for the map that admits a joiner.
    pub change: Option<Change>,
}

pub(crate) struct Membership {
    pub welcome: Welcome,
    pub agent: Option<Arc<UnixStream>>,
    /// The process was not started by `run`, and has no agent to wait for.
    pub alone: bool,
    pub epochs: VecDeque<Adopted>,
    /// The state that the agent was last told, or will be in the next hello.
    pub state: RankState,
    notice: Notice,
    /// The stage to tell once all that was sent is confirmed.
    once_flushed: Option<Stage>,
    leaving: bool,
    spawns: u32,
    unanswered: BTreeMap<u32, SpawnRequest>,
    answered: BTreeMap<u32, Result<WorldId, String>>,
}

impl Membership {
    pub fn new(welcome: Welcome) -> Self {
        Self {
            welcome,
            agent: None,
            alone: false,
            epochs: VecDeque::new(),
            state: RankState::default(),
            notice: Notice::default(),
            once_flushed: None,
            leaving: false,
            spawns: 0,
            unanswered: BTreeMap::new(),
            answered: BTreeMap::new(),
        }
    }

    pub fn tell(&self, message: &ToAgent) {
        if let Some(agent) = &self.agent {
            connection::write(agent, message);
        }
    }

    /// Asks a new agent for what the old one never answered.
    pub fn repeat_spawns(&self) {
        self.unanswered.values().for_each(|request| self.tell(&ToAgent::Spawn(request.clone())));
    }

    pub fn on_spawned(&mut self, serial: u32, outcome: Result<WorldId, String>) {
        if self.unanswered.remove(&serial).is_some() {
            self.answered.insert(serial, outcome);
        }
    }
}

impl<B: Buffer> Endpoint<B> {
    /// The newest welcome: settings, origin, node name.
    pub fn welcome(&self) -> &Welcome {
        &self.membership.welcome
    }

    /// The newest epoch. A joiner has none until it is admitted.
    pub fn map(&self) -> Option<&Arc<RankMap>> {
        self.delivery.map()
    }

    /// Each epoch that arrived after `Runtime::start`'s `build`, in order.
    #[inline]
    pub fn next_epoch(&mut self) -> Option<Adopted> {
        self.membership.epochs.pop_front()
    }

    pub fn notice(&self) -> &Notice {
        &self.membership.notice
    }

    /// The domains that cannot be reached now.
    pub fn cut(&self) -> &[DomainId] {
        self.delivery.cut()
    }

    /// Tells the agent `Running`, `Waiting`, `Gathered` or `Aborted`, before it returns.
    pub fn set_stage(&mut self, stage: Stage) {
        let (epoch, warned_of) = (self.map().map(|map| map.epoch()), self.placement().warned_of());
        let state = RankState { epoch, stage, warned_of };
        if !abort::has_begun() && std::mem::replace(&mut self.membership.state, state) != state {
            self.membership.tell(&ToAgent::State(state));
        }
    }

    /// Tells the agent why this rank does not gather for `attempt`.
    pub fn object(&self, attempt: AttemptId, reason: String) {
        self.membership.tell(&ToAgent::Objection(attempt, reason));
    }

    /// Says `Finalizing` once all that was sent is confirmed, and leaves if an epoch then names this
    /// rank. Wait for `notice().dismissed`.
    pub fn finalize(&mut self) {
        self.membership.once_flushed = Some(Stage::Finalizing);
        self.membership.notice.dismissed |= self.membership.alone;
        self.leave();
    }

    /// As [`Self::finalize`], but says `Resting`. Wait for [`Self::has_rested`].
    pub fn rest(&mut self) {
        self.membership.once_flushed = Some(Stage::Resting);
        self.leave();
    }

    pub fn has_rested(&self) -> bool {
        let Membership { alone, notice, state, .. } = &self.membership;
        *alone || notice.dismissed || notice.is_world_finalized && state.stage == Stage::Resting
    }

    /// Ends any rest.
    pub fn wake(&mut self) {
        if self.membership.once_flushed.take_if(|stage| *stage == Stage::Resting).is_some()
            && self.membership.state.stage == Stage::Resting
        {
            self.set_stage(Stage::Running);
        }
    }

    /// For a leaver: seals, returns unmatched messages, and says `Drained` once all is confirmed.
    /// Wait for `notice().dismissed`, then report what `next_undelivered` still gives.
    pub fn leave(&mut self) {
        self.membership.leaving = true;
        self.delivery.leave();
        // Delayed confirmations are now worth asking for.
        self.delivery.on_new_path(now(), None);
        self.transmit();
        self.changed = true;
    }

    /// Asks for a new world, and gives the serial to ask `spawned` about.
    pub fn spawn(&mut self, parts: Vec<SpawnPart>, greeting: Vec<u8>) -> u32 {
        let membership = &mut self.membership;
        membership.spawns += 1;
        let serial = membership.spawns;
        let request = SpawnRequest { serial, parts, greeting };
        let cause = "this process has no agent to start others; start it with `causeway run`";
        match request.check_size().err().or(membership.alone.then(|| cause.to_owned())) {
            Some(refusal) => _ = membership.answered.insert(serial, Err(refusal)),
            None => {
                membership.tell(&ToAgent::Spawn(request.clone()));
                membership.unanswered.insert(serial, request);
            }
        }
        serial
    }

    /// Asks that ranks which [must stay together](crate::keep_together) be put on one node. No answer comes.
    pub fn ask_for_reunion(&self) {
        self.membership.tell(&ToAgent::Parted);
    }

    pub fn spawned(&mut self, serial: u32) -> Option<Result<WorldId, String>> {
        self.membership.answered.remove(&serial)
    }

    /// Moves the stage on, if a rank that is ending has got further.
    #[inline]
    pub(crate) fn advance_stage(&mut self) {
        let Membership { leaving: true, once_flushed, state, .. } = self.membership else { return };
        match state.stage {
            Stage::Drained | Stage::Aborted(_) => {}
            _ if self.delivery.is_drained() => self.set_stage(Stage::Drained),
            _ if let Some(stage) = once_flushed.filter(|_| self.delivery.is_flushed()) => {
                self.set_stage(stage)
            }
            _ => {}
        }
    }

    pub(crate) fn on_map(&mut self, map: RankMap) {
        if self.map().is_none() {
            self.adopt(map, None);
        }
    }

    pub(crate) fn on_change(&mut self, change: Change) {
        match self.map().map(|map| map.apply(&change)) {
            Some(Ok(map)) => self.adopt(map, Some(change)),
            Some(Err(error)) => {
                self.die(format!("the agent sent an epoch that does not fit: {error}"))
            }
            None => self.die("the agent sent a change before any epoch"),
        }
    }

    pub(crate) fn on_rollback(&mut self, map: RankMap) {
        match self.map().map(|old| old.rollback_to(map.seats())) {
            Some(change) => self.adopt(map, Some(change)),
            None => self.die("the agent sent a rollback before any epoch"),
        }
    }

    fn adopt(&mut self, map: RankMap, change: Option<Change>) {
        if let Some(Change::Leave(members) | Change::Failure(members)) = &change {
            members.iter().for_each(|&member| self.profiler.forget_peer(member));
        }
        if matches!(&change, Some(Change::Failure(members)) if members.contains(&self.member)) {
            self.die("the job has declared this rank dead, and goes on without it");
        }
        self.paths.void_loans();
        let node = |map: &RankMap, member| map.seat(member).map(|seat| seat.node);
        self.paths.domain = node(&map, self.member).map_or(self.paths.domain, NodeId::domain);
        if let Some(old) = self.delivery.map() {
            let stayed = |peer| node(old, peer) == node(&map, peer);
            // A leaver is still heard until the epoch after, since its last messages may be on their way.
            let heard =
                |peer| old.seat(peer).is_some() && (stayed(peer) || map.seat(peer).is_none());
            self.paths.direct.retain(|peer| stayed(peer) && map.seat(peer).is_some(), heard);
        }
        let map = Arc::new(map);
        self.delivery.adopt(now(), map.clone(), change.as_ref());
        self.membership.epochs.push_back(Adopted { map, change });
        self.set_stage(self.membership.state.stage);
    }

    pub(crate) fn on_notice(&mut self, notice: Notice) {
        self.delivery.on_notice(now(), &notice);
        self.paths.direct.is_shunned = notice.awaits_mark;
        self.membership.notice = notice;
        self.set_stage(self.membership.state.stage);
    }

    pub(crate) fn on_neighbours(&mut self, neighbours: Vec<(MemberId, u32)>) {
        // Ranks come and go, and those that stay get no new welcome.
        let others = neighbours.iter().filter(|&&(member, _)| member != self.member).count();
        self.set_ranks_on_node(others as u32 + 1);
        let old = self.paths.set_neighbours(neighbours.into_iter().collect());
        let now = now();
        for (&member, slot) in &self.paths.neighbours {
            if old.get(&member) != Some(slot) {
                self.delivery.on_new_path(now, Some(member));
            }
        }
    }
}
