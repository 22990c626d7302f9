//! What the agent tells one rank.

use causeway_membership::Job;
use causeway_mesh::Reach;
use causeway_wire::local::{Notice, ToRank};
use causeway_wire::{Epoch, MemberId};
use std::os::fd::OwnedFd;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

/// Up to this many, telling each rank of each arrival costs less than starting them does.
const NEIGHBOURS_TOLD_AT_ONCE: usize = 16;

pub type Outgoing = (ToRank, Option<OwnedFd>);

/// A connection to a rank, and what the rank has been told on it.
pub struct RankConnection {
    outgoing: mpsc::UnboundedSender<Outgoing>,
    hang_up: CancellationToken,
    epoch: Option<Epoch>,
    /// The version of the job that it has heard of.
    version: u64,
    notice: Option<Notice>,
    neighbours: Vec<(MemberId, u32)>,
    reach: Reach,
    /// It was told to freeze, so this connection says nothing about whether it runs.
    pub frozen: bool,
    pub allotment: Option<causeway_wire::cores::Allotment>,
}

impl RankConnection {
    /// `epoch` is the one that the rank knows already.
    pub fn new(
        outgoing: mpsc::UnboundedSender<Outgoing>,
        hang_up: CancellationToken,
        epoch: Option<Epoch>,
    ) -> Self {
        Self {
            outgoing,
            hang_up,
            epoch,
            version: 0,
            notice: None,
            neighbours: Vec::new(),
            reach: Reach::default(),
            frozen: false,
            allotment: None,
        }
    }

    pub fn send(&self, message: ToRank, descriptor: Option<OwnedFd>) {
        // A connection that has broken is removed when its reader sees that.
        let _ = self.outgoing.send((message, descriptor));
    }

    /// Ends the connection. What the rank has said is still read.
    pub fn hang_up(&self) {
        self.hang_up.cancel();
    }

    /// Each list wakes its rank. So while many are starting, a rank gets one only when it has doubled or
    /// is whole, and once it is dismissed it gets none. The agent carries its frames for the others.
    pub fn introduce(&mut self, neighbours: &[(MemberId, u32)], processes: usize) {
        let told = self.neighbours.len();
        let is_growing =
            told >= NEIGHBOURS_TOLD_AT_ONCE && neighbours.starts_with(&self.neighbours);
        let can_wait = is_growing && neighbours.len() < processes.min(2 * told);
        let is_dismissed = self.notice.as_ref().is_some_and(|notice| notice.dismissed);
        if !can_wait && !is_dismissed && self.neighbours != neighbours {
            self.neighbours = neighbours.to_vec();
            self.send(ToRank::Neighbours(neighbours.to_vec()), None);
        }
    }

    pub fn inform(&mut self, job: &Job, member: MemberId, reach: &Reach) {
        if self.reach.unreachable != reach.unreachable {
            self.send(ToRank::Cut(reach.unreachable.iter().copied().collect()), None);
        }
        if self.reach.disruptions < reach.disruptions {
            self.send(ToRank::Disrupted, None);
        }
        self.reach.clone_from(reach);
        // A moved rank can know an epoch that has not reached this node yet.
        if self.version == job.version() || self.epoch > Some(job.epoch()) {
            return;
        }
        self.version = job.version();
        for message in job.catch_up(member, self.epoch) {
            self.epoch = Some(job.epoch());
            self.send(message, None);
        }
        let notice = job.notice(member);
        if self.notice.as_ref() != Some(&notice) {
            self.notice = Some(notice.clone());
            self.send(ToRank::Notice(notice), None);
        }
    }
}
