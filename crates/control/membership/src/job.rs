//! A job's replicated state, and what can be read from it. Only [`Job::apply`] changes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{
    AttemptId, Change, DomainId, Epoch, Host, HostId, JobId, JobSpec, MemberId, NodeId, Program,
    ProgramId, RankMap, Seat, WorldId, codec,
};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::closing::Closing;
use crate::forgetting::SpawnAnswer;
use crate::history::replay;
use crate::numbered::Numbered;
use crate::planted::{Bug, planted};
use crate::protection::Protection;
use crate::signals::{SignalScope, VOID};
use crate::{
    Attempt, ConsoleSite, Death, Ending, Incarnation, LogFormat, Misfit, NodeEntry, Token, Verdict,
    VersionHash,
};

/// The most members that a job holds at once.
pub const MEMBERS_MAX: usize = 1 << 18;

/// The member that gets the job's standard input.
pub const READER: MemberId = MemberId(0);

pub(crate) const UNKNOWN_NODE: &str = "an unknown node";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Life {
    Running,
    /// Its processes are exiting or being killed.
    Ending(Ending),
    /// Every node has cleared or is lost.
    Closed(Ending),
}

/// A member that has lost its seat in good order, and may still have a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaver {
    pub seat: Seat,
    /// The first epoch without it.
    pub epoch: Epoch,
}

/// What a job's log adds up to. The large parts are shared, so a clone is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Job {
    pub(crate) id: JobId,
    pub(crate) token: Token,
    pub(crate) spec: Arc<JobSpec>,
    pub(crate) life: Life,
    pub(crate) chain: Chain,
    /// About the encoded size of its description and of the parts that grow.
    pub(crate) kept_bytes: usize,
    /// The earliest epoch that a rank may still have or need. `changes` follow it.
    pub(crate) first: Arc<RankMap>,
    pub(crate) changes: Vec<Arc<Change>>,
    /// The current epoch, once it is not the first.
    pub(crate) latest: Option<Arc<RankMap>>,
    pub(crate) founders: Arc<BTreeMap<NodeId, Incarnation>>,
    pub(crate) names: Arc<BTreeMap<NodeId, String>>,
    /// The nodes that hold, or may hold, a process or an image that matters. They all report.
    pub(crate) hosts: Arc<BTreeSet<NodeId>>,
    pub(crate) offered: Arc<BTreeSet<NodeId>>,
    /// The attempt that made each member's living copy. Founders that never moved are absent.
    pub(crate) copies: Arc<BTreeMap<MemberId, AttemptId>>,
    pub(crate) leavers: Arc<BTreeMap<MemberId, Leaver>>,
    pub(crate) drained: Epoch,
    pub(crate) next_member: MemberId,
    pub(crate) spawned_programs: Arc<Numbered<Program>>,
    /// The greeting of each spawned world. The first is world one's.
    pub(crate) greetings: Arc<Numbered<Vec<u8>>>,
    /// The answer to each member's latest request, by its serial.
    pub(crate) spawns: BTreeMap<(MemberId, u32), SpawnAnswer>,
    pub(crate) attempts: AttemptId,
    pub(crate) attempt: Option<Attempt>,
    pub(crate) verdicts: Arc<Vec<(Token, Verdict)>>,
    pub(crate) signals: Vec<(Token, i32)>,
    pub(crate) deaths: Arc<Numbered<Death>>,
    pub(crate) protection: Protection,
    pub(crate) console: Option<Arc<(HostId, ConsoleSite)>>,
    pub(crate) standbys: Vec<NodeId>,
    /// Why the console has failed the job.
    pub(crate) fault: Option<String>,
    /// The nodes that have done all their part in the current epoch, and may go.
    pub(crate) finished: Arc<BTreeSet<NodeId>>,
    pub(crate) batch: Option<crate::Batch>,
    pub(crate) format: LogFormat,
    pub(crate) closing: Closing,
    pub(crate) signal_scope: SignalScope,
    /// The drains that overlap with `attempt`. See [`Job::open_attempts`].
    pub(crate) extensions: Vec<Attempt>,
    /// The number under which ranks were last warned of drains' moves.
    pub(crate) drain_warning: AttemptId,
    /// See [`Job::has_had_notice`].
    pub(crate) noticed: Arc<BTreeSet<NodeId>>,
}

impl Job {
    /// A job at epoch zero, with members numbered from zero. `nodes` describes every node that has a seat.
    pub fn new(
        id: JobId,
        token: Token,
        spec: JobSpec,
        mut seats: Vec<Seat>,
        nodes: &[NodeEntry],
    ) -> Result<Self, Misfit> {
        let founders: BTreeMap<_, _> =
            nodes.iter().map(|node| (node.id, node.incarnation)).collect();
        if !(1..=MEMBERS_MAX).contains(&seats.len()) {
            return Err(Misfit::Size);
        }
        let next_member = MemberId(seats.len() as u32);
        let fits = |seat: &Seat| {
            seat.member < next_member
                && seat.world == WorldId(0)
                && seat.program.index() < spec.programs.len()
                && founders.contains_key(&seat.node)
        };
        if let Some(seat) = seats.iter().find(|seat| !fits(seat)) {
            return Err(Misfit::Seat(seat.member));
        }
        Host::assign(&[], &mut seats, spec.settings.ranks_per_host);
        let first = RankMap::first(seats)?;
        let mut job = Self {
            id,
            token,
            life: Life::Running,
            chain: Chain::new(first.digest().chain(&(id, token, &spec))),
            kept_bytes: codec::encode(&(&spec, &first, nodes)).len(),
            spec: Arc::new(spec),
            hosts: Arc::new(first.seats().iter().map(|seat| seat.node).collect()),
            first: Arc::new(first),
            changes: Vec::new(),
            latest: None,
            founders: Arc::new(founders),
            names: Arc::new(nodes.iter().map(|node| (node.id, node.name.clone())).collect()),
            offered: Arc::default(),
            copies: Arc::default(),
            leavers: Arc::default(),
            drained: Epoch(0),
            next_member,
            spawned_programs: Arc::default(),
            greetings: Arc::default(),
            spawns: BTreeMap::new(),
            attempts: AttemptId(0),
            attempt: None,
            verdicts: Arc::default(),
            signals: Vec::new(),
            deaths: Arc::default(),
            protection: Protection::default(),
            console: None,
            standbys: Vec::new(),
            fault: None,
            batch: None,
            finished: Arc::default(),
            format: LogFormat::CURRENT,
            closing: Closing::default(),
            signal_scope: SignalScope::default(),
            extensions: Vec::new(),
            drain_warning: AttemptId(0),
            noticed: Arc::default(),
        };
        job.arm();
        Ok(job)
    }

    pub fn id(&self) -> JobId {
        self.id
    }

    /// The format of the log in which the job began.
    pub fn format(&self) -> LogFormat {
        self.format
    }

    pub fn spec(&self) -> &JobSpec {
        &self.spec
    }

    pub fn life(&self) -> Life {
        self.life
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.life, Life::Closed(_))
    }

    /// The length of its log, which is one for a new job.
    pub fn version(&self) -> u64 {
        self.mark().version
    }

    pub fn mark(&self) -> VersionHash {
        self.chain.mark()
    }

    /// Whether its log holds everything up to `mark`.
    pub fn extends(&self, mark: VersionHash) -> bool {
        self.chain.extends(mark)
    }

    /// The current epoch.
    pub fn map(&self) -> &Arc<RankMap> {
        self.latest.as_ref().unwrap_or(&self.first)
    }

    pub fn epoch(&self) -> Epoch {
        self.map().epoch()
    }

    /// The changes that lead from `epoch` to the current one. None lead from a forgotten epoch.
    pub fn changes_since(&self, epoch: Epoch) -> impl Iterator<Item = &Change> {
        let known = epoch.index().checked_sub(self.first.epoch().index());
        self.changes.iter().skip(known.unwrap_or(usize::MAX)).map(|change| &**change)
    }

    /// Whether a death has made the current epoch.
    pub(crate) fn is_in_failure_epoch(&self) -> bool {
        self.changes.last().is_some_and(|change| matches!(**change, Change::Failure(_)))
    }

    /// Every epoch that is not forgotten.
    pub(crate) fn maps(&self) -> impl Iterator<Item = RankMap> {
        replay(&self.first, &self.changes)
    }

    /// The seat of a member, or the last seat of a leaver. Frames for the member go to its node.
    pub fn seat(&self, member: MemberId) -> Option<&Seat> {
        self.map().seat(member).or_else(|| self.leavers.get(&member).map(|leaver| &leaver.seat))
    }

    pub fn leavers(&self) -> impl Iterator<Item = &Leaver> {
        self.leavers.values()
    }

    /// A program of `run`'s command line, or of a spawn (the one being staged included).
    pub fn program(&self, id: ProgramId) -> Option<&Program> {
        let staged = self.undecided().and_then(|attempt| attempt.spawn.as_ref());
        let founding = &self.spec.programs;
        founding
            .get(id.index())
            .or_else(|| self.spawned_programs.get(id.index() - founding.len()))
            .or_else(|| staged?.programs.get(id.index().checked_sub(self.program_count())?))
    }

    /// The name of any node that the job uses, is offered, or lost a rank on.
    pub fn node_name(&self, node: NodeId) -> &str {
        self.names.get(&node).map_or(UNKNOWN_NODE, String::as_str)
    }

    /// The nodes that hold, or may hold, one of the job's processes or an image that it needs.
    pub fn hosts(&self) -> &BTreeSet<NodeId> {
        &self.hosts
    }

    /// The nodes that a resize has offered and none has released. An unused offer ends with its resize.
    pub fn offered(&self) -> &BTreeSet<NodeId> {
        &self.offered
    }

    /// The domains that must vote: those that the job uses or has been offered.
    pub fn domains(&self) -> BTreeSet<DomainId> {
        let mut domains: BTreeSet<_> = domains_of(&self.hosts).collect();
        if self.life == Life::Running && !planted(Bug::OffersDoNotVote) {
            domains.extend(domains_of(&self.offered));
            let offer = self.open_attempts().flat_map(|attempt| &attempt.resize.offer);
            domains.extend(offer.map(|node| node.domain()));
        }
        domains
    }

    /// The resize in progress, or the first of the [drains that overlap](Self::open_attempts).
    pub fn attempt(&self) -> Option<&Attempt> {
        self.attempt.as_ref()
    }

    pub(crate) fn undecided(&self) -> Option<&Attempt> {
        self.attempt.as_ref().filter(|attempt| !attempt.is_decided())
    }

    /// Every resize up to this attempt is decided.
    pub fn decided(&self) -> AttemptId {
        self.undecided().map_or(self.attempts, |attempt| AttemptId(attempt.id.0 - 1))
    }

    /// How each request ended, oldest first.
    pub fn verdicts(&self) -> &[(Token, Verdict)] {
        &self.verdicts
    }

    pub(crate) fn verdict(&self, token: Token) -> Option<&Verdict> {
        self.verdicts
            .iter()
            .chain(&self.protection.verdicts)
            .rev()
            .find(|(known, _)| *known == token)
            .map(|(_, verdict)| verdict)
    }

    /// The number that the next joiner will get.
    pub fn next_member(&self) -> MemberId {
        self.next_member
    }

    pub(crate) fn next_world(&self) -> WorldId {
        WorldId(self.greetings.count() as u32 + 1)
    }

    /// Every signal that was sent to the job.
    pub fn signals(&self) -> impl ExactSizeIterator<Item = i32> {
        self.signals.iter().map(|&(_, signal)| signal.max(VOID))
    }

    /// Oldest first. Of many, only the latest and those that matter are remembered.
    pub fn deaths(&self) -> impl DoubleEndedIterator<Item = &Death> {
        self.deaths_since(0)
    }

    /// Those that came after the first `count`.
    pub fn deaths_since(&self, count: usize) -> impl DoubleEndedIterator<Item = &Death> {
        self.deaths.since(count)
    }

    /// All that there have been.
    pub fn death_count(&self) -> usize {
        self.deaths.count()
    }

    /// The attempt that made a member's living copy.
    pub(crate) fn maker(&self, member: MemberId) -> AttemptId {
        self.copies.get(&member).copied().unwrap_or_default()
    }

    /// Whether nobody needs this member any more.
    pub(crate) fn is_dismissed(&self, member: MemberId) -> bool {
        self.ending() == Some(Ending::Finished)
            || self.leavers.get(&member).is_some_and(|leaver| leaver.epoch <= self.drained)
    }
}

/// The domains of `nodes`, in one look-up for each: node ids sort by domain.
fn domains_of(nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = DomainId> {
    std::iter::successors(nodes.first(), |node| {
        let beyond =
            (std::ops::Bound::Excluded(*span(node.domain()).end()), std::ops::Bound::Unbounded);
        nodes.range(beyond).next()
    })
    .map(|node| node.domain())
}

/// Every id that a node of `domain` can have.
pub(crate) fn span(domain: DomainId) -> std::ops::RangeInclusive<NodeId> {
    let first = u64::from(domain.0) << 56;
    NodeId(causeway_wire::HostId(first))..=NodeId(causeway_wire::HostId(first | u64::MAX >> 8))
}
