//! One try at changing a job's epoch, from the request to its outcome.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::local::CallSite;
use causeway_wire::{AttemptId, Change, Epoch, MemberId, NodeId, Program, RankMap};
use serde::{Deserialize, Serialize};

use crate::Incarnation;
use crate::transit::Transit;

/// A random number that names a request, so that sending it again does nothing twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Token(pub u64);

impl std::fmt::Display for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl std::str::FromStr for Token {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl crate::Job {
    /// A request's verdict, or `Some(None)` while it is under way. The job remembers only its last ones.
    pub fn fate_of(&self, token: Token) -> Option<Option<&Verdict>> {
        (self.knows(token) || self.protects_for(token)).then(|| self.verdict(token))
    }
}

/// What a command asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Resize {
    /// The epoch that the change was planned against. Any other gets the request refused, unless it
    /// [can overlap](Self::can_overlap) and still fits.
    pub base: Epoch,
    /// A move (which may be empty), a join or a leave. The registrar numbers joiners itself.
    pub change: Change,
    /// Nodes that the job may use from now on, whether or not this change does.
    pub offer: Vec<NodeId>,
    /// Nodes that are no longer on offer. The change must leave no rank on them.
    pub release: Vec<NodeId>,
    /// The attempt is refused if it is not decided within this time.
    pub deadline: Duration,
    /// Whether a move may be long, and should go by a snapshot if the job takes any. It then outlives losses.
    pub by_snapshot: bool,
    /// Whether any free node of its domain may then take a lost target's place, and not only one on offer.
    pub takes_free_nodes: bool,
    pub amendment: Option<crate::Amendment>,
    /// Whether the resize only takes the job off the nodes of `release`. It then calls for no new snapshot while the
    /// job's snapshots keep a [margin](crate::Job::keeps_margin_without).
    pub is_drain: bool,
}

impl Resize {
    pub fn moves(&self) -> &[(MemberId, NodeId)] {
        if let Change::Move(moves) = &self.change { moves } else { &[] }
    }

    pub(crate) fn only_empties_released(&self, map: &RankMap) -> bool {
        let must_leave =
            |member| map.seat(member).is_some_and(|at| self.release.contains(&at.node));
        matches!(&self.change, Change::Move(moves) if moves.iter().all(|&(member, _)| must_leave(member)))
    }
}

/// What a join into a new world needs beyond its seats.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spawn {
    pub parent: MemberId,
    pub serial: u32,
    /// These follow the job's programs, and the seats already count on that.
    pub programs: Vec<Program>,
    pub greeting: Vec<u8>,
}

/// The attempt that a job is in. An aborted one is gone at once; a committed one stays until it is done.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub id: AttemptId,
    pub token: Token,
    pub resize: Arc<Resize>,
    pub spawn: Option<Arc<Spawn>>,
    pub phase: Phase,
    /// The agents that start, send or receive processes for it.
    pub agents: Arc<BTreeMap<NodeId, Incarnation>>,
    pub(crate) transit: Transit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// The job runs on while joiners start and targets are checked.
    Staging,
    /// Ranks gather in a barrier (at this site, for a join), or movers stop and are copied.
    Preparing(Option<CallSite>),
    /// Committed as this epoch.
    Adopting(Epoch),
}

impl Phase {
    pub fn name(self) -> &'static str {
        match self {
            Self::Staging => "staging",
            Self::Preparing(_) => "preparing",
            Self::Adopting(_) => "adopting",
        }
    }
}

impl Attempt {
    /// Ends the refusal of a join or leave that has let a spawn pass. Its command then asks again.
    pub const GAVE_WAY: &str = "a rank waits in MPI_Comm_spawn, which must wait for this resize; try \
        again when the program spawns less often";

    /// Ends the refusal of a move that could not outlive a loss or a notice. Its command then plans again.
    pub const INTERRUPTED: &str = ", which interrupted the move";

    pub fn is_decided(&self) -> bool {
        matches!(self.phase, Phase::Adopting(_))
    }

    /// Whether its ranks may be stopped.
    pub fn is_preparing(&self) -> bool {
        matches!(self.phase, Phase::Preparing(_))
    }

    /// Whether the first world must gather in a barrier for it.
    pub fn needs_barrier(&self) -> bool {
        self.spawn.is_none() && !matches!(self.resize.change, Change::Move(_))
    }

    /// Whether the attempt waits only for the first world to gather.
    pub(crate) fn is_gathering(&self) -> bool {
        self.needs_barrier() && matches!(self.phase, Phase::Preparing(_))
    }

    /// A word for messages: move, join, leave or spawn.
    pub fn kind(&self) -> &'static str {
        match self.resize.change {
            _ if self.spawn.is_some() => "spawn",
            Change::Move(_) => "move",
            Change::Join(_) => "join",
            Change::Leave(_) | Change::Failure(_) => "leave",
            Change::Rollback { .. } => "rollback",
        }
    }
}

/// How a request ended, as the log has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// `stall` is absent if the leading registrar changed while it was being timed.
    Done {
        epoch: Epoch,
        stall: Option<Duration>,
    },
    Refused(String),
    /// The request was committed, and then the job failed or was cancelled before every node had adopted it.
    Overtaken(Epoch),
}

/// How a request ended, as far as the command that made it can know.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Every domain has adopted the epoch, and released nodes hold nothing.
    Done { epoch: Epoch, stall: Option<Duration> },
    /// The request had no effect and never will.
    Refused(String),
    /// A fault hid or delayed the outcome. `epoch` is present if it is known to be committed.
    Pending { epoch: Option<Epoch>, reason: String },
    /// The request was committed, but the job ended badly before it was done. This is an error.
    JobEnded(String),
}
