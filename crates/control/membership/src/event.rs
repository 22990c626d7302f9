//! The entries of a job's log, and what each does.

use std::sync::Arc;
use std::time::Duration;

use causeway_wire::local::CallSite;
use causeway_wire::{
    Allowances, AttemptId, ChangeError, Epoch, HostId, MemberId, NodeId, SendMode, WorldId,
};
use serde::{Deserialize, Serialize};

use crate::{
    Cause, ConsoleSite, DrainStep, Ending, Extension, MEMBERS_MAX, NodeEntry, Protect, Resize,
    Spawn, Token,
};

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
