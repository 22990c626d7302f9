//! Large records pass from node to node, so that a relay sends each only a few times.
//!
//! The relay tells every node the record's hash, and which node to ask for it. Any of these messages
//! may be lost: a node that waits too long has its relays open its feed anew.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use causeway_wire::{Digest, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::Item;
use crate::messages::BetweenAgents;
use crate::timing::PARCEL_LIFE;

/// The bits of a node's id that are a hash of its name.
const HASH_BITS: u32 = 54;

/// The most parcels that a node holds, and the most questions that it remembers.
const PARCELS_MAX: usize = 64;
const QUESTIONS_MAX: usize = 1024;

/// An encoded [`Item`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel(Arc<[u8]>);

impl Parcel {
    pub(crate) fn new(item: &Item) -> Self {
        Self(codec::encode(item).into())
    }

    pub(crate) fn digest(&self) -> Digest {
        Digest::default().chain(self)
    }
}

/// When a record goes from node to node, and by which tree.
#[derive(Clone, Copy, Debug)]
pub struct Fanout {
    /// A record of up to this size goes straight to each node.
    pub direct_bytes_max: usize,
    /// A relay or a node passes a parcel to at most two to the power of this many nodes.
    pub width_bits: u32,
}

impl Default for Fanout {
    fn default() -> Self {
        Self { direct_bytes_max: 512, width_bits: 3 }
    }
}

impl Fanout {
    /// The parcel for `item`, unless it is better sent straight to its `readers`.
    pub(crate) fn pack(self, item: &Item, readers: usize) -> Option<Parcel> {
        let parcel = (readers > 1 << self.width_bits).then(|| Parcel::new(item));
        parcel.filter(|parcel| parcel.0.len() > self.direct_bytes_max)
    }

    /// Each of `nodes`, which ascend, with the node that it asks. The relay serves those with none.
    ///
    /// The tree branches on the bits of the nodes' ids and not on their positions. So nodes that
    /// come or go change few of its edges, and the others' connections serve again.
    pub(crate) fn tree(self, nodes: &[NodeId]) -> Vec<(NodeId, Option<NodeId>)> {
        let (mut edges, mut branches) = (Vec::new(), vec![(None, nodes, HASH_BITS)]);
        while let Some((source, nodes, bits)) = branches.pop() {
            let bits = bits.saturating_sub(self.width_bits);
            let are_few = nodes.len() <= 1 << self.width_bits;
            for group in nodes.chunk_by(|one, next| !are_few && (one.0.0 ^ next.0.0) >> bits == 0) {
                edges.push((group[0], source));
                branches.push((Some(group[0]), &group[1..], bits));
            }
        }
        edges
    }
}

/// A node's recent parcels, and the open questions about parcels in both directions.
#[derive(Debug, Default)]
pub(crate) struct ParcelCache {
    now: Duration,
    parcels: VecDeque<(Duration, (Digest, Parcel))>,
    asked: VecDeque<(Duration, (Digest, NodeId))>,
    owed: VecDeque<(Duration, (Digest, NodeId))>,
    pub posts: Vec<(NodeId, BetweenAgents)>,
}

impl ParcelCache {
    pub fn open(&self, digest: Digest) -> Option<Item> {
        codec::decode(&self.find(digest)?.0).ok()
    }

    pub fn ask(&mut self, source: NodeId, digest: Digest) {
        let question = (digest, source);
        if self.find(digest).is_none() && self.asked.iter().all(|(_, open)| *open != question) {
            remember(&mut self.asked, (self.now, question), QUESTIONS_MAX);
            self.posts.push((source, BetweenAgents::Want(digest)));
        }
    }

    /// A node is believed only with a parcel whose hash a relay has named.
    pub fn hear(&mut self, from: NodeId, message: BetweenAgents) {
        match message {
            BetweenAgents::Want(digest) => match self.find(digest) {
                Some(parcel) => self.posts.push((from, BetweenAgents::Parcel(parcel.clone()))),
                None => remember(&mut self.owed, (self.now, (digest, from)), QUESTIONS_MAX),
            },
            BetweenAgents::Parcel(parcel) => {
                let digest = parcel.digest();
                if self.asked.iter().any(|(_, (wanted, _))| *wanted == digest) {
                    self.put(digest, parcel);
                }
            }
        }
    }

    pub fn put(&mut self, digest: Digest, parcel: Parcel) {
        self.owed.retain(|&(_, (wanted, node))| {
            let is_due = wanted == digest;
            self.posts.extend(is_due.then(|| (node, BetweenAgents::Parcel(parcel.clone()))));
            !is_due
        });
        if self.find(digest).is_none() {
            remember(&mut self.parcels, (self.now, (digest, parcel)), PARCELS_MAX);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        self.now = now;
        self.parcels.retain(|&(since, _)| now < since + PARCEL_LIFE);
        for questions in [&mut self.asked, &mut self.owed] {
            questions.retain(|&(since, _)| now < since + PARCEL_LIFE);
        }
    }

    fn find(&self, digest: Digest) -> Option<&Parcel> {
        self.parcels.iter().find_map(|(_, (held, parcel))| (*held == digest).then_some(parcel))
    }
}

fn remember<T>(recent: &mut VecDeque<T>, value: T, count_max: usize) {
    recent.drain(..(recent.len() + 1).saturating_sub(count_max));
    recent.push_back(value);
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use causeway_wire::{DomainId, JobId};

    use super::*;

    fn tree(count: usize) -> BTreeMap<NodeId, Option<NodeId>> {
        let nodes = (0..count).map(|at| NodeId::new(DomainId(1), &format!("east-{at}")));
        let edges = Fanout::default().tree(&Vec::from_iter(BTreeSet::from_iter(nodes)));
        assert_eq!(edges.len(), count);
        edges.into_iter().collect()
    }

    #[test]
    fn the_tree_is_narrow_and_shallow() {
        let tree = tree(2500);
        let mut widths: BTreeMap<_, u32> = BTreeMap::new();
        tree.values().for_each(|source| *widths.entry(source).or_default() += 1);
        let depth = |&node| std::iter::successors(Some(node), |node| tree[node]).count();
        assert_eq!(widths.values().max(), Some(&8));
        assert!(tree.keys().map(depth).max() <= Some(5));
    }

    #[test]
    fn a_new_node_changes_a_few_edges() {
        for added in [25, 125, 375] {
            let (before, after) = (tree(375), tree(375 + added));
            let new = after.iter().filter(|&(node, source)| before.get(node) != Some(source));
            assert!(new.count() <= 4 * added);
        }
    }

    #[test]
    fn a_parcel_that_nobody_named_is_dropped_and_a_named_one_passed_on() {
        let [source, child] = ["a", "b"].map(|name| NodeId::new(DomainId(1), name));
        let [named, other] = [1, 2].map(|job| Parcel::new(&Item::Drop(JobId(job))));
        let mut shelf = ParcelCache::default();
        shelf.ask(source, named.digest());
        shelf.hear(child, BetweenAgents::Want(named.digest()));
        shelf.hear(source, BetweenAgents::Parcel(other.clone()));
        shelf.hear(source, BetweenAgents::Parcel(named.clone()));
        assert!(shelf.open(other.digest()).is_none() && shelf.open(named.digest()).is_some());
        assert!(matches!(shelf.posts[1..], [(to, BetweenAgents::Parcel(_))] if to == child));
        shelf.tick(PARCEL_LIFE);
        assert!(shelf.open(named.digest()).is_none());
    }
}
