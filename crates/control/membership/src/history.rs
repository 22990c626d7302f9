//! A job's epochs, for people to read. Only the registrars keep those that every rank has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{Change, NodeId, RankMap, codec};
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::job::UNKNOWN_NODE;

/// About the memory that an epoch or a name takes beside its encoding.
const OVERHEAD_BYTES: usize = 64;

/// A run of consecutive epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    first: Arc<RankMap>,
    changes: Vec<Arc<Change>>,
    names: BTreeMap<NodeId, String>,
    /// The size of the changes and names.
    bytes: usize,
}

impl History {
    /// The earliest epoch that `job` holds, and no more.
    pub(crate) fn starting(job: &Job) -> Self {
        Self {
            first: job.epochs.first().clone(),
            changes: Vec::new(),
            names: BTreeMap::new(),
            bytes: 0,
        }
    }

    /// Each epoch, with the change that made it. The first has none.
    pub fn epochs(&self) -> impl Iterator<Item = (RankMap, Option<&Change>)> {
        let changes = self.changes.iter().map(|change| Some(&**change));
        replay(&self.first, &self.changes).zip([None].into_iter().chain(changes))
    }

    pub fn node_name(&self, node: NodeId) -> &str {
        self.names.get(&node).map_or(UNKNOWN_NODE, String::as_str)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds the epochs of `job` that follow the last one here.
    pub(crate) fn extend(&mut self, job: &Job) {
        let last = self.first.epoch().index() + self.changes.len();
        let changes =
            &job.epochs.changes()[last.saturating_sub(job.epochs.first().epoch().index())..];
        self.bytes += changes.iter().map(size).sum::<usize>();
        self.changes.extend_from_slice(changes);
        for (&node, name) in job.nodes.names.iter() {
            self.names.entry(node).or_insert_with(|| {
                self.bytes += size(name);
                name.clone()
            });
        }
    }

    /// Drops the older half of the epochs. False if it has only one.
    pub(crate) fn halve(&mut self) -> bool {
        let count = self.changes.len().div_ceil(2);
        let first = replay(&self.first, &self.changes).nth(count);
        let Some(first) = first.filter(|_| count > 0) else { return false };
        self.changes.drain(..count);
        let mut used: BTreeSet<_> = first.seats().iter().map(|seat| seat.node).collect();
        for change in &self.changes {
            match &**change {
                Change::Move(moves) => used.extend(moves.iter().map(|&(_, node)| node)),
                Change::Join(seats) | Change::Rollback { seats, .. } => {
                    used.extend(seats.iter().map(|seat| seat.node))
                }
                Change::Leave(_) | Change::Failure(_) => {}
            }
        }
        self.first = Arc::new(first);
        self.names.retain(|node, _| used.contains(node));
        self.bytes = self.changes.iter().map(size).chain(self.names.values().map(size)).sum();
        true
    }
}

fn size(value: &impl Serialize) -> usize {
    codec::encode(value).len() + OVERHEAD_BYTES
}

/// `first`, and each epoch that `changes` make of it.
pub(crate) fn replay(first: &RankMap, changes: &[Arc<Change>]) -> impl Iterator<Item = RankMap> {
    let mut changes = changes.iter();
    std::iter::successors(Some(first.clone()), move |map| map.apply(changes.next()?).ok())
}
