//! A job's replicated state, and what can be read from it. Only [`Job::apply`] changes it.

mod apply;
mod attempts;
mod deaths;
mod epochs;
mod members;
mod nodes;
mod resizing;
mod spawns;

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{
    AttemptId, Change, Epoch, Host, HostId, JobId, JobSpec, MemberId, NodeId, Program, ProgramId,
    RankMap, Seat, WorldId, codec,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::attempts::Attempts;
use self::epochs::Epochs;
pub use self::members::Leaver;
use self::members::Members;
pub(crate) use self::nodes::{JobNodes, span};
use self::spawns::Spawns;
use crate::chain::Chain;
use crate::closing::Closing;
use crate::numbered::Numbered;
use crate::protection::Protection;
use crate::signals::Signals;
use crate::{
    Attempt, ConsoleSite, Death, Ending, LogFormat, Misfit, NodeEntry, Token, Verdict, VersionHash,
};

/// The most members that a job holds at once.
pub const MEMBERS_MAX: usize = 1 << 18;

/// The member that gets the job's standard input.
pub const READER: MemberId = MemberId(0);

pub(crate) const UNKNOWN_NODE: &str = "an unknown node";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Life {
    Running,
    /// The job's processes are exiting or being killed.
    Ending(Ending),
    /// Every node has cleared or is lost.
    Closed(Ending),
}

/// What a job's log adds up to. Each part owns its fields, and `Job` has the rules that span parts. The large values
/// are shared, so a clone is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Job {
    pub(crate) id: JobId,
    pub(crate) token: Token,
    pub(crate) format: LogFormat,
    pub(crate) spec: Arc<JobSpec>,
    pub(crate) life: Life,
    pub(crate) chain: Chain,
    /// About the encoded size of the job's description and of the parts that grow.
    pub(crate) kept_bytes: usize,
    pub(crate) epochs: Epochs,
    pub(crate) members: Members,
    pub(crate) nodes: JobNodes,
    pub(crate) spawns: Spawns,
    pub(crate) attempts: Attempts,
    pub(crate) signals: Signals,
    pub(crate) protection: Protection,
    pub(crate) closing: Closing,
    pub(crate) deaths: Arc<Numbered<Death>>,
    /// Why the console has failed the job.
    pub(crate) fault: Option<String>,
    pub(crate) console: Option<Arc<(HostId, ConsoleSite)>>,
    pub(crate) standbys: Vec<NodeId>,
    pub(crate) batch: Option<crate::Batch>,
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
        let founders = BTreeSet::from_iter(nodes.iter().map(|node| node.id));
        if !(1..=MEMBERS_MAX).contains(&seats.len()) {
            return Err(Misfit::Size);
        }
        let next_member = MemberId(seats.len() as u32);
        let fits = |seat: &Seat| {
            seat.member < next_member
                && seat.world == WorldId(0)
                && seat.program.index() < spec.programs.len()
                && founders.contains(&seat.node)
        };
        if let Some(seat) = seats.iter().find(|seat| !fits(seat)) {
            return Err(Misfit::Seat(seat.member));
        }
        Host::assign(&[], &mut seats, spec.settings.ranks_per_host);
        let first = RankMap::first(seats)?;
        let mut job = Self {
            id,
            token,
            format: LogFormat::CURRENT,
            life: Life::Running,
            chain: Chain::new(first.digest().chain(&(id, token, &spec))),
            kept_bytes: codec::encode(&(&spec, &first, nodes)).len(),
            spec: Arc::new(spec),
            nodes: JobNodes::new(&first, nodes),
            epochs: Epochs::new(first),
            members: Members::new(next_member),
            spawns: Spawns::default(),
            attempts: Attempts::default(),
            signals: Signals::default(),
            protection: Protection::default(),
            closing: Closing::default(),
            deaths: Arc::default(),
            fault: None,
            console: None,
            standbys: Vec::new(),
            batch: None,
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
        self.epochs.map()
    }

    pub fn epoch(&self) -> Epoch {
        self.map().epoch()
    }

    /// The changes that lead from `epoch` to the current one. None lead from a forgotten epoch.
    pub fn changes_since(&self, epoch: Epoch) -> impl Iterator<Item = &Change> {
        self.epochs.changes_since(epoch)
    }

    /// The seat of a member, or the last seat of a leaver. Frames for the member go to its node.
    pub fn seat(&self, member: MemberId) -> Option<&Seat> {
        self.map().seat(member).or_else(|| self.members.leaver(member).map(|leaver| &leaver.seat))
    }

    pub fn leavers(&self) -> impl Iterator<Item = &Leaver> {
        self.members.leavers()
    }

    /// A program of `run`'s command line, or of a spawn (the one being staged included).
    pub fn program(&self, id: ProgramId) -> Option<&Program> {
        let staged = self.undecided().and_then(|attempt| attempt.spawn.as_ref());
        let founding = &self.spec.programs;
        founding
            .get(id.index())
            .or_else(|| self.spawns.program(id.index() - founding.len()))
            .or_else(|| staged?.programs.get(id.index().checked_sub(self.program_count())?))
    }

    /// The resize in progress, or the first of the [drains that overlap](Self::open_attempts).
    pub fn attempt(&self) -> Option<&Attempt> {
        self.attempts.attempt()
    }

    pub(crate) fn undecided(&self) -> Option<&Attempt> {
        self.attempts.undecided()
    }

    /// Every resize up to this attempt is decided.
    pub fn decided(&self) -> AttemptId {
        self.attempts.decided()
    }

    /// How each request ended, oldest first.
    pub fn verdicts(&self) -> &[(Token, Verdict)] {
        self.attempts.verdicts()
    }

    pub(crate) fn verdict(&self, token: Token) -> Option<&Verdict> {
        self.verdicts()
            .iter()
            .chain(&self.protection.verdicts)
            .rev()
            .find(|(known, _)| *known == token)
            .map(|(_, verdict)| verdict)
    }

    /// The number that the next joiner will get.
    pub fn next_member(&self) -> MemberId {
        self.members.next()
    }

    pub(crate) fn next_world(&self) -> WorldId {
        self.spawns.next_world()
    }

    /// Oldest first. Of many, only the latest and those that matter are remembered.
    pub fn deaths(&self) -> impl DoubleEndedIterator<Item = &Death> {
        self.deaths_since(0)
    }

    /// The deaths that came after the first `count`.
    pub fn deaths_since(&self, count: usize) -> impl DoubleEndedIterator<Item = &Death> {
        self.deaths.since(count)
    }

    /// All that there have been.
    pub fn death_count(&self) -> usize {
        self.deaths.count()
    }

    /// Whether nobody needs this member any more.
    pub(crate) fn is_dismissed(&self, member: MemberId) -> bool {
        self.ending() == Some(Ending::Finished)
            || self
                .members
                .leaver(member)
                .is_some_and(|leaver| leaver.epoch <= self.members.drained())
    }
}
