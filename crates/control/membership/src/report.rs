//! How things stand on a node, or in a whole domain.

use std::collections::BTreeSet;

use causeway_wire::local::{CallSite, SpawnRequest};
use causeway_wire::{AttemptId, Epoch, MemberId, NodeId, SnapshotId, WorldId};
use serde::{Deserialize, Serialize};

use crate::{Blame, Cause};

/// What is true of one version of a job. A domain's report is the union of its nodes' reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub version: u64,
    pub findings: BTreeSet<Finding>,
}

impl Report {
    /// What changes when a node gets on with a snapshot, and so only a bounded number of times in each.
    pub(crate) fn snapshot_progress(&self) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|it| matches!(it, Finding::Unsaved(_) | Finding::Captured(_)))
    }

    pub(crate) fn finished_in(&self) -> Option<Epoch> {
        self.findings.iter().find_map(|finding| match *finding {
            Finding::Finished(epoch) => Some(epoch),
            _ => None,
        })
    }
}

/// Mostly something that is not yet so. A vote is then the absence of a finding, and its size does
/// not depend on how many ranks cast it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    /// A node has not reported on this version, so the absence of other findings means nothing.
    Unheard,
    /// The attempt's current phase is not complete.
    Unready,
    /// A rank stands still for the attempt.
    Stalled,
    /// A joiner waits at this barrier.
    Site(CallSite),
    /// A rank has not adopted the current epoch.
    Adopting,
    /// A process that the resize does not wait for has, or will need, an earlier epoch.
    Lagging,
    /// A copy that lost a move is not gone yet, or a node that has emptied has unwritten files.
    Residue,
    /// One of the leavers whose turn it is has not accounted for its messages.
    Draining,
    /// A leaver of this epoch has not exited.
    Departing(Epoch),
    /// A rank of this world has not finished.
    Active(WorldId),
    /// A process has not exited, or files are unwritten.
    Occupied,
    /// A rank has called `MPI_Init`, and another exited without: the two can be told only together.
    UsesMpi,
    SkippedInit(MemberId),
    Refusal(String),
    Death(MemberId, Cause),
    /// A member's [`SpawnRequest`], encoded.
    Spawn(MemberId, Vec<u8>),
    /// A rank cannot be frozen yet: it does not run in the current epoch.
    Unsettled,
    /// The current step of this snapshot, or its way to the disks or home, is not complete.
    Unsaved(SnapshotId),
    /// Nor will it be, for this reason.
    Spoilt(SnapshotId, String),
    /// Some ranks of a node could not be parted when they were last frozen.
    Tied,
    /// A rank has not been rebuilt from the rollback's snapshot.
    Unrestored,
    Unrestorable {
        node: NodeId,
        blame: Blame,
        reason: String,
    },
    /// A rank stands still until the console has taken its output. It only explains a wait.
    Unread,
    /// The job is ending in this epoch, and needs nothing more of the node. Unlike the others this stays
    /// true of later versions. The leader hears of it apart from the domain's report.
    Finished(Epoch),
    /// A node's largest image has about two to the power of this many bytes. It only guides the choice of a code.
    ImageSize(u8),
    /// Some of what a dead rank wrote or printed on this node will never be home.
    Incomplete(NodeId),
    /// A rank of this world has called `MPI_Finalize`, and may yet open a session.
    Resting(WorldId),
    /// A rank has outlived the deaths of this epoch before it finished.
    WentOn,
    /// The snapshot that is being taken needs this file of a node's own disk, which another holder may lack.
    LocalInput(NodeId, String),
    /// Why a rank does not gather for the attempt. It only explains a wait.
    Objection(String),
    /// A node cannot take other nodes' images for the snapshot that is being taken, for this reason.
    Unable(NodeId, String),
    /// A holder still lacks an image of this owner, which a drain has emptied.
    Lacks(NodeId),
    /// As `Unready` and `Refusal`, for only one of the drains that overlap.
    UnreadyFor(AttemptId),
    RefusalOf(AttemptId, String),
    /// A slow capture has taken this many steps. The leader hears only that it changes.
    Captured(usize),
    /// A node's disk cannot take other nodes' images for the snapshot that is being written or sent home.
    Unwritable(NodeId, String),
    /// See [`Job::short_of_memory`](crate::Job::short_of_memory).
    ShortOfMemory(NodeId),
}

impl Finding {
    pub(crate) fn spawn(member: MemberId, request: &SpawnRequest) -> Self {
        Self::Spawn(member, causeway_wire::codec::encode(request))
    }

    /// Whether one node's word is enough to act on.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Refusal(_)
                | Self::RefusalOf(..)
                | Self::Death(..)
                | Self::Spawn(..)
                | Self::Spoilt(..)
                | Self::Unable(..)
                | Self::Unwritable(..)
                | Self::Unrestorable { .. }
        )
    }
}
