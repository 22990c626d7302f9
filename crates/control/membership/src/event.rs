//! The entries of a job's log, and what each does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::local::CallSite;
use causeway_wire::{
    Allowances, AttemptId, Change, ChangeError, Digest, Epoch, Host, HostId, MemberId, NodeId,
    RankMap, SendMode, WorldId, codec,
};
use serde::{Deserialize, Serialize};

use crate::planted::{Bug, planted};
use crate::{
    Attempt, Cause, ConsoleSite, Death, DrainStep, Ending, Exit, Extension, Job, Leaver, Life,
    MEMBERS_MAX, NodeEntry, Phase, Protect, Resize, RollbackStep, Snapshot, Spawn, Token, Verdict,
};

/// A job remembers how this many requests ended.
const VERDICTS_MAX: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Event {
    /// Opens an attempt. `nodes` describes its sources, targets and offers.
    Begin {
        token: Token,
        resize: Arc<Resize>,
        spawn: Option<Arc<Spawn>>,
        nodes: Vec<NodeEntry>,
    },
    /// Every domain has staged the attempt.
    Prepare(Option<CallSite>),
    Commit,
    Abort(String),
    /// Every domain has adopted the attempt's epoch, and what it left behind is gone.
    Settle {
        stall: Option<Duration>,
    },
    /// Refuses a request for good, though another copy of it may still be on its way.
    Refuse(Token, String),
    RefuseSpawn {
        parent: MemberId,
        serial: u32,
        reason: String,
    },
    /// The earliest leavers that had not accounted for their messages have done so. Later ones wait
    /// for that before they begin.
    Drained,
    /// A world has finished while another lives, and leaves.
    Retire(WorldId),
    /// The leavers of this epoch have exited.
    Departed(Epoch),
    Died(Vec<(MemberId, Cause)>),
    Lost(Vec<NodeId>),
    Signal(Token, i32),
    End(Ending),
    Close,
    /// As `Settle`, when no process has or needs an earlier epoch. The job forgets those.
    SettleAndForget {
        stall: Option<Duration>,
    },
    /// Every host has reported on the version before. The job forgets what no member needs.
    Tidy,
    Protect(Protect),
    /// As `Lost`, for a command that gives up a domain in which the job has no rank.
    Abandon(Token, Vec<NodeId>),
    /// Names the job's console.
    Console(HostId, ConsoleSite),
    SetSends(SendMode),
    Standbys(Vec<NodeId>),
    /// Nothing is left of the job on the hosts whose last ranks have died, so it lets them go.
    PruneHosts,
    /// Whatever its ranks exit with, the job has failed, for this reason. One that can be kept ends at once.
    Fail(String),
    /// As `Lost`, for nodes of an ending job whose ranks had all exited, and so do not die.
    LostFinished(Vec<NodeId>),
    /// The job is ending, and needs nothing more of these nodes unless it rolls back.
    Finished(Vec<NodeId>),
    /// Adds to the job's allowances.
    Allow(Allowances),
    /// As `Prepare`, for a move that goes by the snapshot which this begins.
    PrepareBySnapshot(Protect),
    /// Gives such a move a spare in place of each of these targets.
    Redirect(Vec<(NodeId, NodeEntry)>),
    Batch(crate::Batch),
    /// Some of what dead ranks wrote or printed on these nodes will never be home.
    Incomplete(Vec<NodeId>),
    /// All of this world's ranks have called `MPI_Finalize`, and some stay in the job for their sessions.
    Finalized(WorldId),
    /// Opens drains, beside any that are in progress.
    Extend(Vec<Extension>),
    /// Takes each of these drains a step on. Those that commit make one epoch.
    Advance(Vec<(AttemptId, DrainStep)>),
    Restart(crate::Restart),
}

impl Event {
    pub(crate) fn may_give_nodes_up(&self) -> bool {
        matches!(
            self,
            Self::Lost(_)
                | Self::LostFinished(_)
                | Self::Abandon(..)
                | Self::Protect(Protect::RollBack(_))
        )
    }
}

/// Why an event cannot follow a job's log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error("the job is not at the step that this needs")]
    Step,
    #[error("the job is ending")]
    Ending,
    #[error("another resize of the job is in progress; see `causeway status`")]
    Busy,
    #[error("the job went on to epoch {0} while this was planned; try again")]
    Stale(Epoch),
    #[error("the job was started without --elastic, so its ranks can move but not join or leave")]
    NotElastic,
    #[error("a job has from 1 to {MEMBERS_MAX} ranks")]
    Size,
    #[error(
        "a join or leave must change MPI_COMM_WORLD, and leave a rank in it; use `causeway cancel` to end the job"
    )]
    Empty,
    #[error("member {0} is named twice, or with a world, program or node that does not fit")]
    Seat(MemberId),
    #[error("{0} cannot be released, since it would still hold a rank")]
    Occupied(String),
    #[error("a drain only moves ranks, and only those of the nodes that it releases")]
    NoDrain,
    #[error(transparent)]
    Change(#[from] ChangeError),
}

impl Job {
    /// Appends an event to the log. After an error the job is as it was.
    pub fn apply(&mut self, event: &Event) -> Result<(), Misfit> {
        let phase = self.attempt.as_ref().map(|attempt| attempt.phase);
        let running = self.life == Life::Running;
        let is_shelved = !self.shelved().is_empty();
        let was_safe = self.is_transit_safe();
        match (event, phase) {
            // A console can judge a replay only after its end.
            (Event::Fail(reason), _) => self.fail(reason),
            (Event::End(Ending::Cancelled), _) if is_shelved => self.cancel_shelved(),
            (Event::Restart(next), _) => self.enter_restart(next)?,
            (Event::Protect(event), _) if is_shelved => self.unshelve(event)?,
            _ if self.is_closed() => return Err(Misfit::Ending),
            (Event::Begin { token, resize, spawn, nodes }, _) => {
                self.begin(*token, resize, spawn, nodes)?;
            }
            (Event::Extend(extensions), _) => self.extend(extensions)?,
            (Event::Advance(steps), _) => self.advance_drains(steps)?,
            (
                Event::Prepare(_)
                | Event::PrepareBySnapshot(_)
                | Event::Commit
                | Event::Settle { .. }
                | Event::SettleAndForget { .. },
                _,
            ) if self.is_draining() => return Err(Misfit::Step),
            (Event::Prepare(site), Some(Phase::Staging)) if !self.stands_still() => {
                self.enter(Phase::Preparing(*site))
            }
            (Event::PrepareBySnapshot(begin), _) => self.prepare_by_snapshot(begin)?,
            (Event::Redirect(spares), _) => self.redirect(spares)?,
            (Event::Commit, Some(Phase::Staging | Phase::Preparing(_))) => self.commit()?,
            (Event::Abort(reason), Some(Phase::Staging | Phase::Preparing(_))) => {
                self.abort(reason)
            }
            (&Event::Settle { stall }, Some(Phase::Adopting(epoch))) => self.settle(epoch, stall),
            (&Event::SettleAndForget { stall }, Some(Phase::Adopting(epoch))) => {
                self.settle(epoch, stall);
                self.forget_history();
            }
            (Event::Refuse(token, reason), _) if !self.knows(*token) => {
                self.record(*token, Verdict::Refused(reason.clone()));
            }
            (Event::RefuseSpawn { parent, serial, reason }, _) => {
                self.answer_spawn(*parent, *serial, Err(reason.clone()));
            }
            (Event::Tidy, None) => self.tidy(),
            (Event::Drained, _) if self.drained < self.epoch() => {
                self.drained = self.drained.next();
                self.extend_drained();
            }
            (Event::Retire(world), _) if running && self.can_retire(*world) => {
                let members = self.map().world(*world).map(|seat| seat.member).collect();
                self.advance(Change::Leave(members))?;
                self.keep_snapshot_schedule();
            }
            (Event::Departed(epoch), _) if *epoch <= self.drained => self.forget_leavers(*epoch),
            (Event::Died(deaths), _) => self.bury(deaths.iter().cloned().collect())?,
            (Event::Lost(nodes), _) => self.lose(&nodes.iter().copied().collect())?,
            (Event::LostFinished(nodes), _) if !running => {
                self.drop_hosts(&nodes.iter().copied().collect());
            }
            (Event::Finished(nodes), _) if !running => {
                Arc::make_mut(&mut self.finished).extend(nodes)
            }
            (Event::Allow(more), _) => {
                *Arc::make_mut(&mut self.spec).allowances = self.spec.allowances.and(more)
            }
            (Event::Abandon(token, nodes), _) => {
                self.lose(&nodes.iter().copied().collect())?;
                self.record(*token, Verdict::Done { epoch: self.epoch(), stall: None });
            }
            (Event::Console(id, site), _) => self.console = Some(Arc::new((*id, site.clone()))),
            (&Event::Batch(batch), _) => self.batch = Some(batch),
            (Event::Standbys(nodes), _) => self.standbys.clone_from(nodes),
            (Event::PruneHosts, None) => self.prune_hosts(),
            (Event::SetSends(mode), _) => Arc::make_mut(&mut self.spec).settings.sends = *mode,
            (Event::Protect(event), _) => self.protect(event)?,
            (Event::Signal(token, signal), _) => self.add_signal(*token, *signal),
            (Event::Incomplete(nodes), _) => self.closing.incomplete.extend(nodes),
            (&Event::Finalized(world), _) if running => _ = self.closing.finalized.insert(world),
            (&Event::End(ending @ Ending::ConsoleLost), _) if !self.is_doomed() => {
                self.shelve(ending)
            }
            (Event::End(Ending::ConsoleLost), _) => self.closing.is_console_lost = true,
            (Event::End(ending), _) if !self.is_doomed() => self.end(*ending),
            (Event::Close, _) if !running => self.close(),
            _ => return Err(Misfit::Step),
        }
        self.review_transit(was_safe);
        self.chain.push(event);
        self.kept_bytes += size_of::<Digest>();
        Ok(())
    }

    /// Whether the log holds the request with this token.
    pub(crate) fn knows(&self, token: Token) -> bool {
        self.verdict(token).is_some() || self.open_attempts().any(|at| at.token == token)
    }

    /// A join or leave waits for the first world, whose ranks may be waiting for another world's exit.
    /// It changes only the first world, so the others may go while it is undecided.
    pub(crate) fn can_retire(&self, world: WorldId) -> bool {
        let is_apart = |at: &Attempt| at.needs_barrier() && !at.is_decided() && world != WorldId(0);
        !self.stands_still() && self.attempt.as_ref().is_none_or(is_apart)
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
        let mut agents = BTreeMap::new();
        for node in nodes {
            agents.insert(node.id, node.incarnation);
            if !self.names.contains_key(&node.id) {
                Arc::make_mut(&mut self.names).insert(node.id, node.name.clone());
            }
        }
        let hosts = Arc::make_mut(&mut self.hosts);
        let mut phase = Phase::Staging;
        match &resize.change {
            Change::Move(moves) => hosts.extend(moves.iter().map(|&(_, node)| node)),
            Change::Join(seats) => {
                hosts.extend(seats.iter().map(|seat| seat.node));
                self.next_member = MemberId(self.next_member.0 + seats.len() as u32);
            }
            // A leave has nothing to stage, and saves that round trip.
            _ => phase = Phase::Preparing(None),
        }
        self.attempts = self.attempts.next();
        self.extensions.push(Attempt {
            id: self.attempts,
            token,
            resize,
            spawn: spawn.clone(),
            phase,
            agents: Arc::new(agents),
            transit: Default::default(),
        });
        self.order_attempts();
        Ok(())
    }

    /// Whether an attempt at `resize` may begin.
    pub(crate) fn check(&self, resize: &Resize, spawn: Option<&Spawn>) -> Result<(), Misfit> {
        let map = self.map();
        let changes_size = spawn.is_none() && !matches!(resize.change, Change::Move(_));
        let has_room = self.attempt.is_none()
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
                seats.iter().zip(self.next_member.0..).find_map(|(seat, number)| {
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
        self.spec.programs.len() + self.spawned_programs.count()
    }

    fn enter(&mut self, phase: Phase) {
        if let Some(attempt) = &mut self.attempt {
            attempt.phase = phase;
        }
    }

    pub(crate) fn commit(&mut self) -> Result<(), Misfit> {
        let attempt = self.attempt.clone().ok_or(Misfit::Step)?;
        self.advance(attempt.resize.change.clone())?;
        self.enter(Phase::Adopting(self.epoch()));
        if attempt.resize.is_drain {
            self.keep_schedule_after_drain();
        }
        self.install(&attempt);
        Ok(())
    }

    /// Notes what an attempt has brought into the epoch that it has just made.
    pub(crate) fn install(&mut self, attempt: &Attempt) {
        let Attempt { id, ref resize, ref spawn, .. } = *attempt;
        let copies = Arc::make_mut(&mut self.copies);
        match &resize.change {
            Change::Move(moves) => copies.extend(moves.iter().map(|&(member, _)| (member, id))),
            Change::Join(seats) => copies.extend(seats.iter().map(|seat| (seat.member, id))),
            Change::Leave(_) | Change::Failure(_) | Change::Rollback { .. } => {}
        }
        let offered = Arc::make_mut(&mut self.offered);
        offered.extend(&resize.offer);
        for node in &resize.release {
            offered.remove(node);
        }
        if let Some(spawn) = spawn {
            if planted(Bug::SpawnDropsSnapshots) {
                self.drop_snapshots("a world was spawned");
            }
            self.keep_snapshot_schedule();
            self.answer_spawn(spawn.parent, spawn.serial, Ok(self.next_world()));
            self.kept_bytes += Arc::make_mut(&mut self.greetings).extend([spawn.greeting.clone()])
                + Arc::make_mut(&mut self.spawned_programs).extend(spawn.programs.clone());
        }
    }

    /// Aborts every undecided attempt. Nobody waits for its targets: a node that is no
    /// longer a host kills what it holds whenever it learns so.
    pub(crate) fn abort(&mut self, reason: &str) {
        let Some(attempt) = self.undecided() else { return };
        if let Some(spawn) = attempt.spawn.clone() {
            self.answer_spawn(spawn.parent, spawn.serial, Err(reason.into()));
        }
        self.conclude(|it| (!it.is_decided()).then(|| Verdict::Refused(reason.into())));
        self.prune_hosts();
    }

    fn settle(&mut self, epoch: Epoch, stall: Option<Duration>) {
        match self.attempt() {
            Some(drain) if drain.resize.is_drain => self.release_drained(&self.emptied_by([drain])),
            Some(Attempt { spawn: None, .. }) => {
                self.strike_holders(&self.dispensable(&self.departing_holders()))
            }
            // No snapshot follows a spawn, so the last one's holders are all still needed.
            _ => {}
        }
        self.conclude(|_| Some(Verdict::Done { epoch, stall }));
        self.forget_leavers(epoch);
    }

    fn conclude_committed(&mut self, verdict: impl Fn(Epoch) -> Verdict) {
        self.conclude(|it| {
            if let Phase::Adopting(epoch) = it.phase { Some(verdict(epoch)) } else { None }
        });
    }

    pub(crate) fn record(&mut self, token: Token, verdict: Verdict) {
        let verdicts = Arc::make_mut(&mut self.verdicts);
        verdicts.push((token, verdict));
        verdicts.drain(..verdicts.len().saturating_sub(VERDICTS_MAX));
    }

    /// Makes the next epoch.
    pub(crate) fn advance(&mut self, change: Change) -> Result<(), Misfit> {
        let before = self.map().clone();
        let map = before.apply(&change)?;
        if let Change::Leave(members) = &change {
            let seats = members.iter().filter_map(|&member| before.seat(member));
            Arc::make_mut(&mut self.leavers)
                .extend(seats.map(|&seat| (seat.member, Leaver { seat, epoch: map.epoch() })));
        } else if let Change::Rollback { .. } = change {
            self.closing = Default::default();
            self.repeat_signals();
        }
        self.kept_bytes += codec::encode(&change).len();
        self.changes.push(Arc::new(change));
        self.latest = Some(Arc::new(map));
        self.finished = Arc::default();
        self.arm();
        self.extend_drained();
        Ok(())
    }

    /// Passes over the epochs that have no leaver to wait for.
    fn extend_drained(&mut self) {
        let draining = self.leavers().map(|leaver| leaver.epoch).filter(|&at| at > self.drained);
        self.drained = draining.min().map_or(self.epoch(), |first| Epoch(first.0 - 1));
    }

    fn forget_leavers(&mut self, epoch: Epoch) {
        let gone = self.leavers().filter(|leaver| leaver.epoch == epoch);
        for member in gone.map(|leaver| leaver.seat.member).collect::<Vec<_>>() {
            self.forget(member);
        }
        self.prune_hosts();
    }

    fn forget(&mut self, member: MemberId) {
        Arc::make_mut(&mut self.leavers).remove(&member);
        Arc::make_mut(&mut self.copies).remove(&member);
    }

    /// Lets go of nodes with no seat and no image. An attempt's sources and targets stay for as long as it does,
    /// and the nodes of worlds that a rollback takes back until they have killed those.
    pub(crate) fn prune_hosts(&mut self) {
        let is_stopping = self.rollback().is_some_and(|it| it.step == RollbackStep::Stopping);
        if (self.attempt.is_none() || self.is_draining()) && !is_stopping {
            self.hosts = Arc::new(self.needed_hosts());
            if !self.offered.is_subset(&self.hosts) {
                self.offered = Arc::new(&*self.offered & &*self.hosts);
            }
        }
    }

    /// Whether a death has left a host with nothing of the job's.
    pub(crate) fn has_idle_hosts(&self) -> bool {
        self.attempt.is_none()
            && self.is_in_failure_epoch()
            && self.needed_hosts().len() < self.hosts.len()
    }

    fn needed_hosts(&self) -> BTreeSet<NodeId> {
        let seats = self.map().seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        let mut used: Vec<_> = seats.map(|seat| seat.node).collect();
        used.dedup();
        used.extend(self.snapshots().iter().flat_map(Snapshot::holders));
        used.extend(self.logged_keepers());
        used.extend(self.draining_nodes());
        used.into_iter().filter(|node| self.hosts.contains(node)).collect()
    }

    pub(crate) fn lose(&mut self, nodes: &BTreeSet<NodeId>) -> Result<(), Misfit> {
        self.note_unsettled_ranks(nodes);
        let seats = self.map().seats().iter().chain(self.leavers().map(|leaver| &leaver.seat));
        let lost = seats.filter(|seat| nodes.contains(&seat.node));
        self.bury(lost.map(|seat| (seat.member, Cause::NodeLost)).collect())?;
        if let Some(&node) = nodes.first().filter(|_| !self.transit_outlives(nodes)) {
            self.interrupt_for(nodes, &format!("{} stopped answering", self.node_name(node)));
        }
        self.drop_hosts(nodes);
        Ok(())
    }

    fn drop_hosts(&mut self, nodes: &BTreeSet<NodeId>) {
        self.strike_holders(nodes);
        Arc::make_mut(&mut self.hosts).retain(|node| !nodes.contains(node));
        Arc::make_mut(&mut self.offered).retain(|node| !nodes.contains(node));
    }

    fn bury(&mut self, mut causes: BTreeMap<MemberId, Cause>) -> Result<(), Misfit> {
        for death in self.deaths() {
            causes.remove(&death.member);
        }
        causes.retain(|&member, _| self.seat(member).is_some());
        if causes.is_empty() || self.is_doomed() {
            return Ok(());
        }
        let needed: Vec<_> = causes.keys().copied().filter(|&at| !self.is_dismissed(at)).collect();
        let survivor = self.map().seats().iter().any(|seat| !causes.contains_key(&seat.member));
        let goes_on = self.spec.settings.elastic
            && self.life == Life::Running
            && survivor
            && !causes.values().any(|cause| matches!(cause, Cause::Aborted(_)));
        // The ranks may have saved their work because of the signal, and a rollback would undo that.
        let is_terminated = causes.values().any(|it| *it == Cause::Exited(Exit::Terminated));
        let deaths = causes.into_iter().filter_map(|(member, cause)| {
            let (rank, node) = (self.map().rank(member), self.seat(member)?.node);
            // A dismissed member's death makes no epoch, so no survivor could make up for it.
            let is_told = !self.is_dismissed(member) || !self.format.fails_for_lost_work();
            Some(Death {
                member,
                rank,
                node,
                forgiven: goes_on && is_told && cause.is_external(),
                cause,
            })
        });
        let mut deaths: Vec<_> = deaths.collect();
        // An abort's code is the job's, whatever else died in the same moment.
        deaths.sort_by_key(|death| !matches!(death.cause, Cause::Aborted(_)));
        let reason = self.describe(&deaths[0]);
        self.kept_bytes += Arc::make_mut(&mut self.deaths).extend(deaths);
        // Its nodes must hear of a shelf before the job closes.
        let is_cut_short = self.was_cut_short() && self.format.shelves_when_cut_short();
        if self.life != Life::Running && (is_terminated || is_cut_short) {
            self.put_snapshots_away();
        }
        if needed.is_empty() {
            if is_cut_short && self.life == Life::Running {
                self.end_protection(&reason);
            }
            return Ok(());
        }
        self.abort(&reason);
        if goes_on {
            needed.iter().for_each(|&member| self.forget(member));
            self.advance(Change::Failure(needed))?;
        } else {
            self.end(Ending::Failed);
        }
        Ok(())
    }

    pub(crate) fn end(&mut self, ending: Ending) {
        self.abort("the job ended");
        self.spoil("the job ended");
        self.stop_writing("the job ended");
        self.life = Life::Ending(ending);
        // A departing rank's death fails the job only now.
        if self.is_doomed() || self.was_cut_short() && self.format.shelves_when_cut_short() {
            self.put_snapshots_away();
        }
        if self.is_doomed() {
            self.conclude_committed(Verdict::Overtaken);
        }
    }

    fn close(&mut self) {
        self.conclude_committed(|epoch| Verdict::Done { epoch, stall: None });
        self.drop_snapshots("the job ended");
        self.life = Life::Closed(self.ending().unwrap_or(Ending::Finished));
        self.hosts = Arc::default();
        self.offered = Arc::default();
        self.finished = Arc::default();
    }
}
