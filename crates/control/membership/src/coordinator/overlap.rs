//! The leader's part in drains that overlap: one event opens all that are asked for, and one steps all that are ready.

use std::collections::{BTreeMap, BTreeSet};

use causeway_wire::{JobId, NodeId};

use super::Coordinator;
use super::requests::PendingRequest;
use crate::messages::Request;
use crate::planted::{Bug, planted};
use crate::{Attempt, DrainStep, Event, Extension, Job};

/// `next` gives the event that an attempt would have if it were alone, and the given nodes went with its own.
/// A snapshot that one drain needs begins only when no other has a step to take.
pub(super) fn next_of_attempts(
    job: &Job,
    mut next: impl FnMut(&Attempt, &BTreeSet<NodeId>) -> Option<Event>,
) -> Option<Event> {
    let (mut steps, mut leaving, mut other) = (Vec::new(), BTreeSet::new(), None);
    if !job.is_draining() {
        return next(job.attempt()?, &leaving);
    }
    for drain in job.open_attempts() {
        let step = match next(drain, &leaving) {
            Some(Event::Prepare(_)) => DrainStep::Prepare,
            Some(Event::Commit) => DrainStep::Commit,
            Some(Event::Abort(reason)) => DrainStep::Abort(reason),
            Some(Event::Settle { stall }) => DrainStep::Settle { stall, forgets: false },
            Some(Event::SettleAndForget { stall }) => DrainStep::Settle { stall, forgets: true },
            event => {
                other = other.or(event);
                continue;
            }
        };
        if drain.is_decided() && !planted(Bug::ShareOneMargin) {
            leaving.extend(job.emptied_by([drain]));
        }
        steps.push((drain.id, step));
    }
    if steps.is_empty() { other } else { Some(Event::Advance(steps)) }
}

impl Coordinator {
    /// Opens the drains that fit. The others are left to wait or be refused, as any resize is.
    pub(super) fn extend_drains(&mut self) {
        let mut batches: BTreeMap<JobId, (Job, Vec<Extension>)> = BTreeMap::new();
        for &PendingRequest { token, ref request, .. } in &self.held {
            let Request::Resize(id, resize) = request else { continue };
            let is_new = |job: &Job| {
                resize.can_overlap() && !self.outbox.is_appending(id) && !job.knows(token)
            };
            let Some(job) = self.cluster.registry.live().get(id).filter(|job| is_new(job)) else {
                continue;
            };
            let (job, batch) = batches.entry(*id).or_insert_with(|| (Job::clone(job), Vec::new()));
            if !job.knows(token)
                && let Ok(Event::Begin { resize, nodes, .. }) =
                    self.cluster.beginning(token, job, resize)
                && job.begin(token, &resize, &None, &nodes).is_ok()
            {
                let leaving = resize.release.iter().copied();
                let noticed =
                    leaving.filter(|&node| self.cluster.has_drained_itself(node)).collect();
                batch.push(Extension { token, resize, nodes, noticed });
            }
        }
        for (id, (_, batch)) in batches.into_iter().filter(|(_, (_, batch))| !batch.is_empty()) {
            self.append(&self.cluster.registry.live()[&id].clone(), Event::Extend(batch));
        }
    }
}
