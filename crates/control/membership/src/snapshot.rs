//! One snapshot of a whole job: how far it has come, and which nodes hold its images.

mod sets;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use causeway_wire::{DomainId, Epoch, MemberId, NodeId, Shard, SnapshotId};
use serde::{Deserialize, Serialize};

pub use self::sets::ImageSets;
use crate::margin::MARGIN_MIN;
use crate::planted::{Bug, planted};
use crate::{Incarnation, Route, Token};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// The request for it, if a command made one.
    pub(crate) token: Option<Token>,
    /// The epoch that every rank in it has.
    pub epoch: Epoch,
    pub step: SnapshotStep,
    pub home: HomeCopy,
    pub(crate) sets: Arc<ImageSets>,
    /// Whether some ranks of one node share memory or temporary files, and so cannot be parted.
    pub(crate) is_tied: bool,
    /// Whether the job was resumed from it. Its console then supplies every image, and no node need hold one.
    pub is_with_console: bool,
    pub(crate) local_inputs: LocalInputs,
    pub route: Route,
}

/// The owners that a snapshot may not outlive, each with a file that its ranks have open or have written on its own disk,
/// that no image holds, and that another holder lacks.
pub type LocalInputs = Arc<BTreeMap<NodeId, String>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SnapshotStep {
    /// The ranks run on, while their nodes check them and make room for their images.
    Staging,
    /// Ranks stop and are copied to their own nodes, which send their writes and output home.
    Freezing,
    /// Every rank stands still, and the console notes how far the files and streams are.
    Marking,
    /// The ranks run again, and their images go to the other holders.
    Copying,
    /// Every holder has them on its disk.
    Safe,
    /// Every holder has them in memory. This comes before `Safe`, unless its route is [`Route::Disks`].
    InMemory,
}

/// Whether home has every image, so that the snapshot outlives the loss of a whole cloud.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HomeCopy {
    Absent,
    Sending,
    Held,
}

/// The images of the ranks that one node ran. They are kept together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ImageSet {
    pub members: Vec<MemberId>,
    pub owner: NodeId,
    /// A later life of the owner's agent cannot tell whether the ranks have stood still all along.
    pub incarnation: Incarnation,
    /// Nodes of the owner's domain, and of home if that has too few. The owner is first, while it lives.
    pub holders: Vec<NodeId>,
    /// The holders at home of a set that has none there otherwise. The first takes the images across the link, and
    /// passes them on.
    pub home_holders: Vec<NodeId>,
    /// For a parity group, the holders that the set began with: the owner with its whole images, and then
    /// the others in the order of their shards. Without a group every holder has them whole.
    pub group: Vec<NodeId>,
    /// The set's group outlives two nodes, and so many more.
    pub extra_checks: u8,
}

/// How the images of a domain's ranks outlive any two of its nodes. `journal/replicas-or-parity.md` compares the two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Redundancy {
    /// Other nodes have a shard each: up to five at home, and in a cloud enough to outlive a third of it.
    /// A domain with under four of the job's nodes gets replicas.
    #[default]
    Parity,
    /// Two other nodes have each image whole. A rollback is about 0.1 s sooner. It is not the default, since
    /// three neighbours that go at once take the snapshot along. Choose it where nodes only ever go singly.
    Replicas,
    /// Narrow parity groups, and every snapshot goes home as soon as the last is there. The loss of a whole cloud then
    /// undoes little. It is not the default, since it can fill the link, whose bytes are billed: `journal/mass-loss.md`.
    /// Choose it where they are free, and whole clouds are taken away.
    Home,
}

/// One rank's image in one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImageId {
    pub snapshot: SnapshotId,
    pub member: MemberId,
}

/// A node from which an image can be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Supplier {
    pub node: NodeId,
    /// Whether the node may still be getting the image itself. Waits only lead toward the owner, so none is circular.
    pub is_awaited: bool,
}

impl ImageSet {
    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.holders.iter().chain(&self.home_holders).copied()
    }

    /// The part of each image that a node holds, unless it holds them whole.
    fn shard(&self, node: NodeId) -> Option<Shard> {
        let position = self.group.iter().skip(1).position(|&at| at == node)?;
        let check_shards = 1 + usize::from(self.extra_checks);
        Some(Shard { position, data_shards: self.group.len() - 1 - check_shards, check_shards })
    }

    /// How many of these holders must be lost before the images are.
    pub(crate) fn fatal_losses(&self, holders: impl Iterator<Item = NodeId> + Clone) -> usize {
        let shards = holders.clone().filter_map(|node| self.shard(node));
        // The first few shards only add up to the images, and each further one can be spared.
        let spare = shards.enumerate().filter(|(at, shard)| at + 1 >= shard.data_shards);
        holders.filter(|&node| self.shard(node).is_none()).count() + spare.count()
    }

    pub(crate) fn is_at_home(&self) -> bool {
        self.holders.iter().any(|node| node.domain() == DomainId::HOME)
    }
}

impl Snapshot {
    pub fn is_safe(&self) -> bool {
        self.step == SnapshotStep::Safe
    }

    /// As it became after this version, for one who has only other proof of that. Its ranks may have been tied.
    pub fn as_safe(&self) -> Self {
        Self { step: SnapshotStep::Safe, is_tied: true, ..self.clone() }
    }

    /// The nodes that are known to hold some of its images. A node may come more than once.
    pub fn confirmed_holders(&self) -> impl Iterator<Item = NodeId> {
        self.sets.iter().flat_map(|set| self.confirmed(set))
    }

    /// Whether the ranks stand still for it, or are about to.
    pub fn is_frozen(&self) -> bool {
        self.step < SnapshotStep::Copying
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.sets.iter().flat_map(|set| &set.members).copied()
    }

    /// Every node that holds some of its images, or is to.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.sets.holders()
    }

    /// How many holders its sets have, added up.
    pub fn holder_entries(&self) -> usize {
        self.sets.iter().flat_map(ImageSet::nodes).count()
    }

    /// The nodes that are known to have a set's images.
    pub(crate) fn confirmed<'a>(
        &self,
        set: &'a ImageSet,
    ) -> impl Iterator<Item = NodeId> + Clone + 'a {
        let at_home = if self.home == HomeCopy::Held { &set.home_holders[..] } else { &[] };
        set.holders.iter().chain(at_home).copied()
    }

    /// The nodes that it may not outlive, although others hold their images.
    pub fn needed_owners(&self) -> impl Iterator<Item = NodeId> {
        self.local_inputs.keys().copied()
    }

    pub(crate) fn needs_owner(&self, set: &ImageSet) -> bool {
        self.local_inputs.contains_key(&set.owner) && !planted(Bug::ForgetNeededOwners)
    }

    /// Whether its images are whole without the nodes that are `gone`, so that a job can try to go back to it.
    pub fn survives(&self, gone: impl Fn(NodeId) -> bool) -> bool {
        let left = |set| self.confirmed(set).filter(|&node| !gone(node));
        self.is_with_console
            || self.is_complete() && self.sets.iter().all(|set| set.fatal_losses(left(set)) > 0)
    }

    /// As [`Self::survives`], without the single images that a node `lacks`.
    pub fn is_whole_without(&self, lacks: impl Fn(NodeId, ImageId) -> bool) -> bool {
        let has = |set: &ImageSet, member| {
            let image = ImageId { snapshot: self.id, member };
            set.fatal_losses(self.confirmed(set).filter(|&node| !lacks(node, image))) > 0
        };
        self.is_with_console
            || self.sets.iter().all(|set| set.members.iter().all(|&member| has(set, member)))
    }

    /// Those of `leaving` that hold images which the other holders that `count` do not have whole, or an input that
    /// those may lack.
    pub(crate) fn last_holders(
        &self,
        leaving: &BTreeSet<NodeId>,
        counts: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let mut last = Vec::new();
        for set in self.sets.iter().filter(|_| !self.is_with_console) {
            let holders = self.confirmed(set).filter(|&node| counts(node));
            let (going, staying): (Vec<_>, Vec<_>) =
                holders.partition(|node| leaving.contains(node));
            if set.fatal_losses(staying.into_iter()) == 0 {
                last.extend(going);
            } else if going.contains(&set.owner) && self.needs_owner(set) {
                last.push(set.owner);
            }
        }
        last
    }

    /// Whether `node` is to hold a member's image, or a shard of it.
    pub fn is_held_by(&self, member: MemberId, node: NodeId) -> bool {
        self.sets.of_member(member).is_some_and(|set| set.nodes().any(|at| at == node))
    }

    pub(crate) fn holds_for_others(&self, node: NodeId) -> bool {
        self.sets.held_by(node).any(|set| set.owner != node && set.holders.contains(&node))
    }

    /// The part of a member's image that `node` is to hold, unless it needs the whole.
    pub fn shard(&self, member: MemberId, node: NodeId) -> Option<Shard> {
        let set = self.sets.of_member(member)?;
        set.shard(node).filter(|_| set.holders.contains(&node))
    }

    /// Where `node` should ask for a member's image, best first.
    pub fn suppliers(&self, member: MemberId, node: NodeId) -> Vec<Supplier> {
        let Some(set) = self.sets.of_member(member) else {
            return Vec::new();
        };
        let awaited = match set.home_holders.split_first() {
            // An owner leaves only when all other holders have had its images.
            _ if !self.is_complete() && !set.holders.contains(&set.owner) => None,
            // Images cross a link once: the first holder of each domain passes them on.
            _ if !self.is_complete() => {
                let first =
                    set.holders.iter().copied().find(|other| other.domain() == node.domain());
                Some(first.filter(|&first| first != node).unwrap_or(set.owner))
            }
            Some((&first, rest)) if self.home == HomeCopy::Sending && rest.contains(&node) => {
                Some(first)
            }
            _ => None,
        };
        if let Some(node) = awaited {
            return vec![Supplier { node, is_awaited: true }];
        }
        let mut nodes: Vec<_> = self.confirmed(set).filter(|&other| other != node).collect();
        nodes.sort_by_key(|other| other.domain() != node.domain());
        nodes.into_iter().map(|node| Supplier { node, is_awaited: false }).collect()
    }

    /// Whether the snapshot is in progress, and `node` is to get a member's image from another holder than its owner.
    pub fn is_passed_on_to(&self, member: MemberId, node: NodeId) -> bool {
        let set = self.sets.of_member(member);
        let is_holder =
            |it: &Supplier| it.is_awaited && set.is_some_and(|set| set.owner != it.node);
        !self.is_complete() && self.suppliers(member, node).iter().any(is_holder)
    }

    /// Takes nodes off every list of holders. If it is then home's copy no more, `keeps_needed` lets the images that have
    /// no margin in their cloud keep their holders at home.
    pub(crate) fn strike(&mut self, gone: impl Fn(NodeId) -> bool, keeps_needed: bool) {
        if !self.holders().any(&gone) {
            return;
        }
        self.remove_holders(gone);
        let is_home = |set: &ImageSet| set.is_at_home() || !set.home_holders.is_empty();
        if !self.sets.iter().all(is_home) {
            let keeps = keeps_needed && self.home == HomeCopy::Held;
            for set in Arc::make_mut(&mut self.sets) {
                if keeps && set.fatal_losses(set.holders.iter().copied()) <= MARGIN_MIN {
                    set.holders.append(&mut set.home_holders);
                }
            }
            self.stop_sending_home();
        }
    }

    /// As [`Self::strike`], but it draws no conclusion about home's copy.
    pub(crate) fn remove_holders(&mut self, gone: impl Fn(NodeId) -> bool) {
        for set in Arc::make_mut(&mut self.sets) {
            set.holders.retain(|&node| !gone(node));
            set.home_holders.retain(|&node| !gone(node));
        }
    }

    pub(crate) fn stop_sending_home(&mut self) {
        self.home = HomeCopy::Absent;
        Arc::make_mut(&mut self.sets).iter_mut().for_each(|set| set.home_holders.clear());
    }

    /// Once a newer snapshot is safe, this one is kept only as home's copy. An owner's image then
    /// still saves a transfer, and its neighbours' do not.
    pub(crate) fn thin(&mut self) {
        let is_spare = |set: &ImageSet, node| !set.is_at_home() && node != set.owner;
        if self.sets.iter().any(|set| set.holders.iter().any(|&node| is_spare(set, node))) {
            for set in Arc::make_mut(&mut self.sets).iter_mut().filter(|set| !set.is_at_home()) {
                set.holders.retain(|&node| node == set.owner);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_that_only_home_has_outlives_the_loss_of_another_images_holder_there() {
        let node = |domain, name| NodeId::new(DomainId(domain), name);
        let set = |member, name| ImageSet {
            members: vec![MemberId(member)],
            owner: node(1, name),
            incarnation: Incarnation(1),
            holders: vec![node(1, name)],
            home_holders: vec![node(0, name)],
            group: Vec::new(),
            extra_checks: 0,
        };
        let mut snapshot = Snapshot {
            id: SnapshotId(1),
            token: None,
            epoch: Epoch(0),
            step: SnapshotStep::Safe,
            home: HomeCopy::Held,
            sets: Arc::new(vec![set(0, "a"), set(1, "b")].into()),
            is_tied: false,
            is_with_console: false,
            local_inputs: Arc::default(),
            route: Route::Disks,
        };
        let is_gone = |at| [node(0, "a"), node(1, "b")].contains(&at);
        assert!(snapshot.survives(is_gone));
        snapshot.strike(is_gone, true);
        assert!(snapshot.survives(|_| false) && snapshot.home == HomeCopy::Absent);
    }

    #[test]
    fn both_schemes_outlive_any_two_holders_and_not_the_owner_with_two_others() {
        for (count, is_parity) in [(3, false), (4, true), (6, true)] {
            let node = |at: usize| NodeId::new(DomainId(1), &at.to_string());
            let holders = Vec::from_iter((0..count).map(node));
            let set = ImageSet {
                members: vec![MemberId(0)],
                owner: holders[0],
                incarnation: Incarnation(1),
                group: if is_parity { holders.clone() } else { Vec::new() },
                extra_checks: 0,
                holders,
                home_holders: Vec::new(),
            };
            for lost in 0..1_u32 << count {
                let left = (0..count).filter(|at| lost >> at & 1 == 0).map(node);
                let outlives = lost & 1 == 0 || lost.count_ones() <= 2;
                assert_eq!(set.fatal_losses(left) > 0, outlives, "{lost:b} of {count}");
            }
        }
    }
}
