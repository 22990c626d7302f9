//! All the image sets of one snapshot, with an index, so that a node finds its own without reading the others.

mod packed;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use causeway_wire::{MemberId, NodeId, stored};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::packed::Packed;
use crate::ImageSet;

/// No two sets have the same owner, or a member in common.
#[derive(Default)]
pub struct ImageSets {
    sets: Vec<ImageSet>,
    /// Both are made from `sets` at their first use, and dropped when those are borrowed for a change.
    index: OnceLock<Index>,
    packed: OnceLock<Packed>,
}

/// Positions in the list of sets.
struct Index {
    /// Sorted.
    by_member: Vec<(MemberId, u32)>,
    by_owner: BTreeMap<NodeId, u32>,
    by_holder: BTreeMap<NodeId, Vec<u32>>,
}

impl Index {
    fn new(sets: &[ImageSet]) -> Self {
        let (mut by_member, mut by_owner) = (Vec::new(), BTreeMap::new());
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (at, set) in (0..).zip(sets) {
            by_member.extend(set.members.iter().map(|&member| (member, at)));
            by_owner.insert(set.owner, at);
            for node in set.nodes() {
                let held = by_holder.entry(node).or_default();
                if held.last() != Some(&at) {
                    held.push(at);
                }
            }
        }
        by_member.sort_unstable();
        Self { by_member, by_owner, by_holder }
    }
}

impl ImageSets {
    fn index(&self) -> &Index {
        self.index.get_or_init(|| Index::new(&self.sets))
    }

    pub(crate) fn of_member(&self, member: MemberId) -> Option<&ImageSet> {
        let members = &self.index().by_member;
        let found = members.binary_search_by_key(&member, |&(member, _)| member).ok()?;
        Some(&self.sets[members[found].1 as usize])
    }

    pub(crate) fn owned_by(&self, node: NodeId) -> Option<&ImageSet> {
        self.index().by_owner.get(&node).map(|&at| &self.sets[at as usize])
    }

    /// The sets of which `node` holds the images or a shard, or is to.
    pub(crate) fn held_by(&self, node: NodeId) -> impl Iterator<Item = &ImageSet> {
        self.index().by_holder.get(&node).into_iter().flatten().map(|&at| &self.sets[at as usize])
    }

    /// Each comes once.
    pub(crate) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.index().by_holder.keys().copied()
    }
}

impl From<Vec<ImageSet>> for ImageSets {
    fn from(sets: Vec<ImageSet>) -> Self {
        Self { sets, ..Self::default() }
    }
}

impl FromIterator<ImageSet> for ImageSets {
    fn from_iter<I: IntoIterator<Item = ImageSet>>(sets: I) -> Self {
        Vec::from_iter(sets).into()
    }
}

impl Deref for ImageSets {
    type Target = [ImageSet];

    fn deref(&self) -> &[ImageSet] {
        &self.sets
    }
}

impl DerefMut for ImageSets {
    fn deref_mut(&mut self) -> &mut [ImageSet] {
        (self.index, self.packed) = Default::default();
        &mut self.sets
    }
}

impl<'a> IntoIterator for &'a mut ImageSets {
    type Item = &'a mut ImageSet;
    type IntoIter = std::slice::IterMut<'a, ImageSet>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

impl Clone for ImageSets {
    fn clone(&self) -> Self {
        self.sets.clone().into()
    }
}

impl PartialEq for ImageSets {
    fn eq(&self, other: &Self) -> bool {
        self.sets == other.sets
    }
}

impl Eq for ImageSets {}

impl Hash for ImageSets {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sets.hash(state);
    }
}

impl fmt::Debug for ImageSets {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sets.fmt(output)
    }
}

impl Serialize for ImageSets {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        self.packed.get_or_init(|| Packed::new(&self.sets)).serialize(output)
    }
}

impl<'de> Deserialize<'de> for ImageSets {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if stored::is_before(9) {
            return Vec::deserialize(input).map(Self::from);
        }
        let packed = Packed::deserialize(input)?;
        let sets = packed.unpack().ok_or_else(|| D::Error::custom("damaged image sets"))?;
        Ok(Self { sets, index: OnceLock::new(), packed: packed.into() })
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{DomainId, codec};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Incarnation;

    /// Parity groups of 32 in one cloud.
    fn sets(nodes: u32, ranks_per_node: u32) -> ImageSets {
        let node = |at: u32| NodeId::new(DomainId(1), &at.to_string());
        let set = |at: u32| {
            let group = Vec::from_iter((0..32).map(|step| node(at / 32 * 32 + (at + step) % 32)));
            ImageSet {
                members: (at * ranks_per_node..(at + 1) * ranks_per_node).map(MemberId).collect(),
                owner: node(at),
                incarnation: Incarnation(1 << 50),
                holders: group.clone(),
                home_holders: Vec::new(),
                group,
                extra_checks: 17,
            }
        };
        (0..nodes).map(set).collect()
    }

    #[test]
    fn a_set_takes_a_few_dozen_bytes_whatever_its_group_and_ranks() {
        let sets = sets(1024, 128);
        let (packed, plain) = (codec::encode(&sets).len(), codec::encode(&sets.sets).len());
        assert!(packed < 1024 * 36 && plain > 20 * packed, "{packed} and {plain} bytes");
    }

    #[test]
    fn sets_are_found_and_read_back_after_every_change() {
        let (mut sets, mut random) = (sets(64, 3), StdRng::seed_from_u64(1));
        let nodes = Vec::from_iter(sets.holders());
        for round in 0..40 {
            let (gone, at) = (nodes[random.random_range(0..64)], random.random_range(0..64));
            sets.iter_mut().for_each(|set| set.holders.retain(|&node| node != gone));
            sets[at].home_holders.push(NodeId::new(DomainId::HOME, &(round % 3).to_string()));
            sets[at].members.insert(0, MemberId(u32::MAX - round));

            assert_eq!(codec::decode::<ImageSets>(&codec::encode(&sets)).unwrap(), sets);
            assert!(sets.holders().all(|node| node != gone));
            for node in sets.holders() {
                let held = sets.iter().filter(|set| set.nodes().any(|it| it == node));
                assert!(sets.held_by(node).eq(held));
            }
            for set in sets.iter() {
                assert_eq!(sets.owned_by(set.owner), Some(set));
                assert!(set.members.iter().all(|&member| sets.of_member(member) == Some(set)));
            }
        }
    }

    #[test]
    fn damaged_sets_are_refused_or_read_as_others() {
        let sets = sets(32, 2);
        let bytes = codec::encode(&sets);
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 0x41;
            assert!(codec::decode::<ImageSets>(&damaged).ok().is_none_or(|read| read != sets));
        }
    }
}
