//! Drains that overlap. `journal/overlapping-drains.md` has the reasons.
//!
//! ```text
//! Extend ─▶ Advance: Prepare ─▶ Advance: Commit ─▶ Advance: Settle    or Advance: Abort
//! ```
//!
//! Each is an attempt with a number, a vote and a verdict of its own, and one event steps all that are ready.
//! No node is in two that are undecided, so an agent still works on one move at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{AttemptId, Change, NodeId, RankMap};
use serde::{Deserialize, Serialize};

use crate::{Attempt, Job, Misfit, NodeEntry, Phase, Resize, Token, Verdict};

/// As [`Event::Begin`](crate::Event::Begin), for a resize that [can overlap](Resize::can_overlap).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extension {
    pub token: Token,
    pub resize: Arc<Resize>,
    pub nodes: Vec<NodeEntry>,
    /// The released nodes that have drained themselves.
    pub noticed: Vec<NodeId>,
}

/// As the events of these names, for one of the drains in progress.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DrainStep {
    Prepare,
    Commit,
    Abort(String),
    Settle { stall: Option<Duration>, forgets: bool },
}

impl Resize {
    /// A drain that goes by a snapshot stops every rank, and so runs alone.
    pub fn can_overlap(&self) -> bool {
        self.is_drain && !self.by_snapshot && self.amendment.is_none()
    }

    /// The nodes that a drain leaves or takes.
    pub fn drain_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.moves().iter().map(|&(_, target)| target).chain(self.release.iter().copied())
    }

    /// A drain for each released node, so that none waits for another. Those that share a target stay together.
    pub fn split_drain(&self, map: &RankMap) -> Vec<Self> {
        let mut groups = Vec::from_iter(self.release.iter().map(|&node| BTreeSet::from([node])));
        for &(member, target) in self.moves() {
            let ends = map.seat(member).map(|seat| seat.node).into_iter().chain([target]);
            let mut joined = BTreeSet::from_iter(ends.clone());
            let touched = groups.extract_if(.., |group| ends.clone().any(|it| group.contains(&it)));
            joined.extend(touched.flatten());
            groups.push(joined);
        }
        let part = |group: BTreeSet<NodeId>| {
            let own =
                |nodes: &[NodeId]| nodes.iter().copied().filter(|it| group.contains(it)).collect();
            let moves = self.moves().iter().copied().filter(|(_, target)| group.contains(target));
            Self {
                change: Change::Move(moves.collect()),
                offer: own(&self.offer),
                release: own(&self.release),
                amendment: None,
                ..*self
            }
        };
        groups.into_iter().map(part).collect()
    }
}

impl Job {
    /// Every resize in progress. Only drains come more than one at a time. The undecided are first, oldest first.
    pub fn open_attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.attempts.open_attempts()
    }

    pub fn undecided_attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.attempts.undecided_attempts()
    }

    pub fn undecided_attempt(&self, id: AttemptId) -> Option<&Attempt> {
        self.attempts.undecided_attempt(id)
    }

    /// Unlike [`Self::decided`], this also holds for a drain that has overtaken an earlier one.
    pub fn has_decided(&self, attempt: AttemptId) -> bool {
        self.attempts.has_decided(attempt)
    }

    /// The attempts that were undecided in the version `before`, and are committed.
    pub fn committed_since<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = &'a Attempt> {
        self.open_attempts().filter(|it| it.is_decided() && !before.has_decided(it.id))
    }

    /// The undecided attempt that `node` may have work in.
    pub fn attempt_on(&self, node: NodeId) -> Option<&Attempt> {
        self.attempts.attempt_on(node)
    }

    /// Whether drains are in progress which further ones may join.
    pub fn is_draining(&self) -> bool {
        self.attempts.is_draining()
    }

    /// The nodes that no further drain may leave or take yet. A target is free for that once its move is decided.
    pub fn draining_nodes(&self) -> BTreeSet<NodeId> {
        self.attempts.draining_nodes()
    }

    /// Whether the resizes in progress leave room for a drain with these sources and targets.
    pub fn has_room_for_drain(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        self.attempts.has_room_for_drain(nodes)
    }

    /// Whether the job has left this node, on which ranks began, at its own request. Its silence then means that it is off.
    pub fn has_had_notice(&self, node: NodeId) -> bool {
        self.nodes.has_had_notice(node)
    }

    pub(crate) fn extend(&mut self, extensions: &[Extension]) -> Result<(), Misfit> {
        let mut job = self.clone();
        for Extension { token, resize, nodes, noticed } in extensions {
            resize.can_overlap().then_some(()).ok_or(Misfit::NoDrain)?;
            job.begin(*token, resize, &None, nodes)?;
            let is_first =
                |node: &&NodeId| self.map().seats().iter().any(|it| it.host.node == **node);
            for &node in noticed.iter().filter(is_first) {
                Arc::make_mut(&mut job.nodes.noticed).insert(node);
            }
        }
        *self = job;
        Ok(())
    }

    pub(crate) fn advance_drains(
        &mut self,
        steps: &[(AttemptId, DrainStep)],
    ) -> Result<(), Misfit> {
        let step_of =
            |attempt: &Attempt| steps.iter().find(|it| it.0 == attempt.id).map(|it| &it.1);
        let fits = |attempt: &&Attempt| match (step_of(attempt), attempt.phase) {
            (Some(DrainStep::Prepare), Phase::Staging) => !self.stands_still(),
            (Some(DrainStep::Commit | DrainStep::Abort(_)), _) => !attempt.is_decided(),
            (Some(DrainStep::Settle { .. }), Phase::Adopting(_)) => true,
            _ => false,
        };
        if !self.is_draining() || self.open_attempts().filter(fits).count() != steps.len() {
            return Err(Misfit::Step);
        }
        let committing = self.open_attempts().filter(|it| step_of(it) == Some(&DrainStep::Commit));
        let committing = Vec::from_iter(committing.cloned());
        let settling =
            self.open_attempts().filter(|it| matches!(step_of(it), Some(DrainStep::Settle { .. })));
        let emptied = self.emptied_by(settling);

        // The votes were on the present epoch, so the job settles and forgets before it makes the next.
        let mut job = self.clone();
        if !emptied.is_empty() {
            job.release_drained(&emptied);
        }
        if steps.iter().any(|(_, step)| matches!(step, DrainStep::Settle { forgets: true, .. })) {
            job.forget_history();
        }
        if !committing.is_empty() {
            job.advance(Change::Move(
                committing.iter().flat_map(Attempt::moves).copied().collect(),
            ))?;
            job.keep_schedule_after_drain();
            committing.iter().for_each(|attempt| job.install(attempt));
        }
        let epoch = job.epoch();
        job.attempts.step_phases(step_of, epoch);
        job.attempts.conclude(|attempt| match (step_of(attempt)?, attempt.phase) {
            (DrainStep::Abort(reason), _) => Some(Verdict::Refused(reason.clone())),
            (&DrainStep::Settle { stall, .. }, Phase::Adopting(epoch)) => {
                Some(Verdict::Done { epoch, stall })
            }
            _ => None,
        });
        job.prune_hosts();
        *self = job;
        Ok(())
    }
}
