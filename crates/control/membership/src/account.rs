//! What a job has cost and done, phase by phase, for `causeway report`. Only the registrars keep it.
//!
//! A phase lasts from the beginning of one change of epoch to the beginning of the next.

use std::collections::BTreeMap;
use std::time::Duration;

use causeway_wire::{Change, DomainId, Epoch, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::{Attempt, Estimate, Event, Job, Phase, Snapshot, Verdict};

/// The most characters of a cause that are kept. With it a phase stays under 1 kB.
const CAUSE_LENGTH_MAX: usize = 200;

/// What a phase has cost the job may differ from the log's times by their sum, and by this many seconds.
const DOUBT_SECONDS_MIN: f64 = 3.0;

/// Milliseconds since 1970 on the leading registrar's clock. Records of older formats have zero.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WallTime(pub u64);

impl WallTime {
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Oldest first, and never empty.
    phases: Vec<AccountPhase>,
    /// Time is counted up to here.
    until: WallTime,
    /// When each of the job's snapshots was taken.
    snapshots: BTreeMap<SnapshotId, WallTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PhaseKind {
    Start,
    Move,
    Join,
    Spawn,
    Leave,
    Failure,
    Rollback,
    /// Old phases that were added up to save room.
    Several,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPhase {
    pub kind: PhaseKind,
    pub began: WallTime,
    /// The phase's epoch, and when that was committed. Absent while its resize is undecided.
    pub commit: Option<(Epoch, WallTime)>,
    pub domains: BTreeMap<DomainId, DomainAccount>,
    /// How long the job stood still for its resize or rollback, and for moves that were then refused.
    pub stall: Duration,
    /// The snapshots that began, and how long the job stood still for them.
    pub snapshots: u32,
    pub snapshot_stall: Duration,
    /// Why ranks were lost, and how much of the job's time a rollback undid.
    pub cause: Option<String>,
    pub recoveries: u32,
    pub undone: Duration,
    pub measure: Measure,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainAccount {
    /// As the phase's epoch has them.
    pub ranks: u32,
    pub nodes: u32,
    /// The time for which each node was held, added up.
    pub node_time: Duration,
}

/// What a job's console has seen during one epoch. A later measure of the epoch replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Measure {
    /// What each domain's relays sent to the job's other domains, for this job or any other.
    pub sent_bytes: BTreeMap<DomainId, u64>,
    /// The sends and collective calls of some ranks, and the time for which each was watched, added up.
    pub calls: u64,
    pub watched: Duration,
    /// How long cuts held the job up, besides its other stalls. That time is not in `watched`.
    pub cut: Duration,
    /// Absent unless the ranks' progress shows it.
    pub loss: Option<Loss>,
    /// What each of the latest snapshots has cost the job, by the same measure.
    pub snapshot_cost: Option<Estimate>,
    /// How much more they have cost if they went on to the disks.
    pub disk_cost: Option<Estimate>,
    /// What each second of the latest refreshes of home's copy has cost it.
    pub refresh_cost: Option<Estimate>,
}

/// How much longer a job has taken than its calm speed needs, for whatever cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub time: Estimate,
    /// The loss includes the changes after this epoch. With none, it begins when the ranks ran in its own.
    pub since: Option<Epoch>,
}

impl AccountPhase {
    fn new(kind: PhaseKind, began: WallTime) -> Self {
        let (commit, domains, stall, snapshots, snapshot_stall, cause, recoveries, undone, measure) =
            Default::default();
        Self {
            kind,
            began,
            commit,
            domains,
            stall,
            snapshots,
            snapshot_stall,
            cause,
            recoveries,
            undone,
            measure,
        }
    }

    /// All the time that it has cost the job: standstill, slowness beside snapshots, and undone work. That is read from the
    /// job's progress, and from the log's times as far as the progress is too coarse.
    pub fn lost(&self) -> Duration {
        let (change, cut) = (self.stall + self.undone, self.measure.cut);
        let logged = change + self.snapshot_stall + cut;
        let Some(Loss { time, since }) = self.measure.loss else { return logged };
        let time = time.plus(if since.is_none() { change.as_secs_f64() } else { 0.0 });
        let lost = time.weigh(logged.as_secs_f64(), logged.as_secs_f64() + DOUBT_SECONDS_MIN);
        // The progress shows a cut only when that is over.
        Duration::try_from_secs_f64(lost).unwrap_or(logged).max(cut)
    }

    fn commit(&mut self, job: &Job, now: WallTime) {
        self.commit = Some((job.epoch(), now));
        for (domain, footprint) in job.footprint() {
            let account = self.domains.entry(domain).or_default();
            (account.ranks, account.nodes) = (footprint.ranks as u32, footprint.nodes as u32);
        }
    }

    /// Adds the sums of the phase that followed it.
    fn absorb(&mut self, next: Self) {
        for (domain, account) in next.domains {
            self.domains.entry(domain).or_default().node_time += account.node_time;
        }
        for (domain, bytes) in next.measure.sent_bytes {
            *self.measure.sent_bytes.entry(domain).or_default() += bytes;
        }
        self.measure.calls += next.measure.calls;
        self.measure.watched += next.measure.watched;
        self.measure.cut += next.measure.cut;
        self.stall += next.stall;
        self.snapshots += next.snapshots;
        self.snapshot_stall += next.snapshot_stall;
        self.recoveries += next.recoveries;
        self.undone += next.undone;
    }
}

fn kind_of(change: &Change, is_spawn: bool) -> PhaseKind {
    match change {
        Change::Move(_) => PhaseKind::Move,
        Change::Join(_) if is_spawn => PhaseKind::Spawn,
        Change::Join(_) => PhaseKind::Join,
        Change::Leave(_) => PhaseKind::Leave,
        Change::Failure(_) => PhaseKind::Failure,
        Change::Rollback { .. } => PhaseKind::Rollback,
    }
}

impl Account {
    pub(crate) fn open(job: &Job, now: WallTime) -> Self {
        let mut phase = AccountPhase::new(PhaseKind::Start, now);
        phase.commit(job, now);
        Self { phases: vec![phase], until: now, snapshots: BTreeMap::new() }
    }

    pub fn phases(&self) -> &[AccountPhase] {
        &self.phases
    }

    /// The job's end, or for one that runs, when the account was read.
    pub fn until(&self) -> WallTime {
        self.until
    }

    /// When an epoch was committed, unless its phase has been merged with others.
    pub fn time_of(&self, epoch: Epoch) -> Option<WallTime> {
        let commits = self.phases.iter().filter_map(|phase| phase.commit);
        commits.rev().find(|&(at, _)| at == epoch).map(|(_, time)| time)
    }

    fn current(&mut self) -> &mut AccountPhase {
        self.phases.last_mut().expect("an account has a phase")
    }

    /// Counts the time until `now`, all of which the job spent as it is. A new leader's clock may be behind.
    pub(crate) fn advance(&mut self, job: &Job, now: WallTime) {
        let elapsed = now.since(self.until);
        self.until = self.until.max(now);
        let phase = self.current();
        for node in job.held_nodes() {
            phase.domains.entry(node.domain()).or_default().node_time += elapsed;
        }
        let is_moving = |at: &Attempt| at.phase != Phase::Staging && !at.moves().is_empty();
        if job.rollback().is_some() || job.undecided_attempts().any(is_moving) {
            phase.stall += elapsed;
        } else if job.unsafe_snapshot().is_some_and(Snapshot::is_frozen) {
            phase.snapshot_stall += elapsed;
        }
    }

    /// Takes in the event that turned `before` into `after`.
    pub(crate) fn enter(&mut self, before: &Job, event: &Event, after: &Job, now: WallTime) {
        self.advance(before, now);
        let now = self.until;
        match event {
            Event::Begin { .. } => self.enter_undecided(after),
            Event::Extend(_) if before.undecided().is_none() => self.enter_undecided(after),
            Event::Commit => self.current().commit(after, now),
            Event::Advance(_) if after.epoch() > before.epoch() => {
                self.current().commit(after, now);
                self.enter_undecided(after);
            }
            _ if after.epoch() > before.epoch() => {
                if after.committed_since(before).next().is_some() {
                    self.current().commit(after, now);
                    self.current().commit = Some((before.epoch().next(), now));
                }
                self.drop_undecided();
                self.enter_unplanned(before, after);
                // A join or leave outlasts a spawned world's end.
                self.enter_undecided(after);
            }
            _ if after.undecided().is_none() => self.drop_undecided(),
            _ => {}
        }
        if let Some((epoch, stall)) = settled(before, after) {
            // The leader's timing is finer than the log's. A rollback that completes a move has only its end.
            let phase = self.phase_of(epoch).filter(|phase| phase.kind != PhaseKind::Rollback);
            // A drain that overlapped an earlier one shares its stall with that one's phase, and the log has both.
            let is_own = |phase: &&mut AccountPhase| {
                !before.is_draining() || stall <= now.since(phase.began)
            };
            phase.filter(is_own).into_iter().for_each(|phase| phase.stall = stall);
        }
        if let Some(snapshot) = after.unsafe_snapshot()
            && !self.snapshots.contains_key(&snapshot.id)
        {
            self.snapshots.insert(snapshot.id, now);
            self.current().snapshots += 1;
        }
        self.snapshots.retain(|&id, _| after.snapshot(id).is_some());
    }

    fn enter_undecided(&mut self, job: &Job) {
        let kind = job.undecided().map(|at| kind_of(&at.resize.change, at.spawn.is_some()));
        self.phases.extend(kind.map(|kind| AccountPhase::new(kind, self.until)));
    }

    /// A resize that came to nothing is part of the phase that it interrupted.
    fn drop_undecided(&mut self) {
        if let Some(refused) = self.phases.pop_if(|phase| phase.commit.is_none()) {
            self.current().absorb(refused);
        }
    }

    /// An epoch that no attempt made: a rollback, a failure, or a spawned world's end.
    fn enter_unplanned(&mut self, before: &Job, after: &Job) {
        let now = self.until;
        let mut phase = AccountPhase::new(PhaseKind::Leave, now);
        let recovery = after.recoveries().last().filter(|at| at.epoch == after.epoch());
        let cause = if let Some(recovery) = recovery {
            phase.kind = PhaseKind::Rollback;
            // The time from the snapshot on has no result, except where an earlier rollback counted it.
            let taken = self.snapshots.get(&recovery.snapshot).copied().unwrap_or(now);
            let since =
                self.phases.iter().filter(|at| at.kind == PhaseKind::Rollback && at.began >= taken);
            let counted = since.map(|at| at.undone + at.stall).sum();
            phase.undone = now.since(taken).saturating_sub(counted);
            Some(recovery.cause.clone())
        } else {
            let death = after.deaths_since(before.death_count()).next();
            death.inspect(|_| phase.kind = PhaseKind::Failure).map(|death| after.describe(death))
        };
        phase.recoveries = cause.is_some().into();
        phase.cause = cause.map(|cause| cause.chars().take(CAUSE_LENGTH_MAX).collect());
        phase.commit(after, now);
        self.phases.push(phase);
    }

    fn phase_of(&mut self, epoch: Epoch) -> Option<&mut AccountPhase> {
        let is_it = |phase: &&mut AccountPhase| phase.commit.is_some_and(|(at, _)| at == epoch);
        self.phases.iter_mut().rfind(is_it).filter(|phase| phase.kind != PhaseKind::Several)
    }

    /// Gives the measure that it replaces.
    pub(crate) fn measure(&mut self, epoch: Epoch, measure: &Measure) -> Option<Measure> {
        let mut measure = measure.clone();
        if let Some(Loss { time, since: Some(since) }) = &mut measure.loss {
            // Epochs that were too short to be read keep their own parts.
            let is_between =
                |at: &&AccountPhase| at.commit.is_some_and(|it| *since < it.0 && it.0 < epoch);
            let between: Duration =
                self.phases.iter().filter(is_between).map(AccountPhase::lost).sum();
            *time = time.plus(-between.as_secs_f64());
        }
        self.phase_of(epoch).map(|phase| std::mem::replace(&mut phase.measure, measure))
    }

    /// Adds up the older half of its phases, which keeps every total.
    pub(crate) fn halve(&mut self) {
        let merged = Vec::from_iter(self.phases.drain(1..self.phases.len().div_ceil(2)));
        for phase in merged {
            let first = &mut self.phases[0];
            let time = Estimate::new((first.lost() + phase.lost()).as_secs_f64(), 0.0);
            (first.kind, first.measure.loss) =
                (PhaseKind::Several, Some(Loss { time, since: Some(Epoch(0)) }));
            first.absorb(phase);
        }
    }
}

/// The epoch and stall of the only resize in progress, if it was done between two versions of a job.
fn settled(before: &Job, after: &Job) -> Option<(Epoch, Duration)> {
    let attempt = before
        .attempt()
        .filter(|_| before.attempts.others.is_empty() && after.attempt().is_none())?;
    match after.verdict(attempt.token)? {
        Verdict::Done { epoch, stall } => Some((*epoch, (*stall)?)),
        Verdict::Refused(_) | Verdict::Overtaken(_) => None,
    }
}
