//! A job's resizes in progress, and how the latest requests ended.

use std::collections::BTreeSet;
use std::sync::Arc;

use causeway_wire::{AttemptId, Change, Epoch, NodeId};

use crate::planted::{Bug, planted};
use crate::{Attempt, DrainStep, Phase, Resize, Token, Verdict};

/// A job remembers how this many requests ended.
const VERDICTS_MAX: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Attempts {
    /// Resizes, snapshots, rollbacks and warnings of drains all take their numbers from this one sequence.
    pub last_id: AttemptId,
    pub first: Option<Attempt>,
    /// The drains that overlap with `first`.
    pub others: Vec<Attempt>,
    /// The number under which ranks were last warned of drains' moves.
    pub drain_warning: AttemptId,
    pub verdicts: Arc<Vec<(Token, Verdict)>>,
}

impl Attempts {
    pub fn take_id(&mut self) -> AttemptId {
        self.last_id = self.last_id.next();
        self.last_id
    }

    pub fn add(&mut self, attempt: Attempt) {
        self.others.push(attempt);
        self.order_attempts();
    }

    /// Forgets every attempt and verdict. The numbers go on.
    pub fn clear(&mut self) {
        (self.first, self.others, self.verdicts) = Default::default();
    }

    pub fn open_attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.first.iter().chain(&self.others)
    }

    pub fn undecided_attempts(&self) -> impl Iterator<Item = &Attempt> + Clone {
        self.open_attempts().filter(|attempt| !attempt.is_decided())
    }

    pub fn undecided_attempt(&self, id: AttemptId) -> Option<&Attempt> {
        self.undecided_attempts().find(|open| open.id == id)
    }

    pub fn has_decided(&self, attempt: AttemptId) -> bool {
        attempt <= self.last_id && self.undecided_attempt(attempt).is_none()
    }

    pub fn attempt_on(&self, node: NodeId) -> Option<&Attempt> {
        let concerns = |it: &Resize| !it.can_overlap() || it.drain_nodes().any(|at| at == node);
        self.undecided_attempts().find(|attempt| concerns(&attempt.resize))
    }

    pub fn is_draining(&self) -> bool {
        self.attempt().is_some_and(|attempt| attempt.resize.can_overlap())
    }

    pub fn draining_nodes(&self) -> BTreeSet<NodeId> {
        let drains = self.open_attempts().filter(|it| it.resize.can_overlap());
        let taken =
            drains.clone().filter(|it| !it.is_decided()).flat_map(|it| it.resize.drain_nodes());
        drains.flat_map(|it| it.resize.release.iter().copied()).chain(taken).collect()
    }

    pub fn has_room_for_drain(&self, mut nodes: impl Iterator<Item = NodeId>) -> bool {
        let busy = self.draining_nodes();
        let is_apart = nodes.all(|node| !busy.contains(&node)) || planted(Bug::OverlapOnOneNode);
        self.first.is_none() || self.is_draining() && is_apart
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        self.first.as_ref()
    }

    pub fn undecided(&self) -> Option<&Attempt> {
        self.first.as_ref().filter(|attempt| !attempt.is_decided())
    }

    pub fn decided(&self) -> AttemptId {
        self.undecided().map_or(self.last_id, |attempt| AttemptId(attempt.id.0 - 1))
    }

    pub fn verdicts(&self) -> &[(Token, Verdict)] {
        &self.verdicts
    }

    /// The number that every running rank must have been warned under, while movers may be stopped.
    pub fn warning_number(&self) -> Option<AttemptId> {
        let attempt = self.open_attempts().find(|it| it.is_preparing())?;
        let is_move = matches!(attempt.resize.change, Change::Move(_));
        is_move.then_some(if self.is_draining() { self.drain_warning } else { attempt.id })
    }

    pub fn enter(&mut self, phase: Phase) {
        if let Some(attempt) = &mut self.first {
            attempt.phase = phase;
        }
    }

    pub fn record(&mut self, token: Token, verdict: Verdict) {
        let verdicts = Arc::make_mut(&mut self.verdicts);
        verdicts.push((token, verdict));
        verdicts.drain(..verdicts.len().saturating_sub(VERDICTS_MAX));
    }

    pub fn conclude_committed(&mut self, verdict: impl Fn(Epoch) -> Verdict) {
        self.conclude(|it| {
            if let Phase::Adopting(epoch) = it.phase { Some(verdict(epoch)) } else { None }
        });
    }

    /// Ends the attempts that `verdict` has one for. A spawn has no request to answer.
    pub fn conclude(&mut self, verdict: impl Fn(&Attempt) -> Option<Verdict>) {
        for attempt in Vec::from_iter(self.first.take().into_iter().chain(self.others.drain(..))) {
            match verdict(&attempt) {
                Some(_) if attempt.spawn.is_some() => {}
                Some(verdict) => self.record(attempt.token, verdict),
                None => self.others.push(attempt),
            }
        }
        self.order_attempts();
    }

    pub fn step_phases<'a>(
        &mut self,
        step_of: impl Fn(&Attempt) -> Option<&'a DrainStep>,
        epoch: Epoch,
    ) {
        // A rank takes a warning only if its number is new, and drains need not be staged in their order.
        let reuses = planted(Bug::ReuseWarning) && self.warning_number().is_some();
        if self.open_attempts().any(|it| step_of(it) == Some(&DrainStep::Prepare)) && !reuses {
            self.drain_warning = self.take_id();
        }
        for attempt in self.first.iter_mut().chain(&mut self.others) {
            match step_of(attempt) {
                Some(DrainStep::Prepare) => attempt.phase = Phase::Preparing(None),
                Some(DrainStep::Commit) => attempt.phase = Phase::Adopting(epoch),
                _ => {}
            }
        }
    }

    /// Restores the order of [`Self::open_attempts`].
    fn order_attempts(&mut self) {
        self.others.extend(self.first.take());
        self.others.sort_by_key(|attempt| (attempt.is_decided(), attempt.id));
        self.first = (!self.others.is_empty()).then(|| self.others.remove(0));
    }
}
