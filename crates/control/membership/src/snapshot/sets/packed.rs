//! How image sets are stored and sent. Each node and each group is named once: `journal/linear-growth.md`.

use std::collections::HashMap;
use std::hash::Hash;

use causeway_wire::{MemberId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ImageSet, Incarnation};

/// The most members and nodes, in all lists together, that a few bytes may unpack to.
const ENTRIES_MAX: usize = 1 << 25;

#[derive(Serialize, Deserialize)]
pub(super) struct Packed {
    nodes: Vec<NodeId>,
    /// Positions in `nodes`. The sets of one group list the same ring, each from its own owner on.
    rings: Vec<Vec<u32>>,
    sets: Vec<PackedSet>,
}

#[derive(Serialize, Deserialize)]
struct PackedSet {
    members: Vec<Run>,
    owner: u32,
    incarnation: Incarnation,
    holders: Rotation,
    home_holders: Rotation,
    group: Rotation,
    extra_checks: u8,
}

/// Members with consecutive numbers.
#[derive(Serialize, Deserialize)]
struct Run {
    /// From the end of the run before, with wrapping.
    gap: u32,
    count: u32,
}

/// A whole ring, from one position on.
#[derive(Serialize, Deserialize)]
struct Rotation {
    ring: u32,
    first: u32,
}

/// Numbers values in the order in which they first come.
struct Interner<T> {
    values: Vec<T>,
    numbers: HashMap<T, u32>,
}

impl<T: Clone + Eq + Hash> Interner<T> {
    fn new() -> Self {
        Self { values: Vec::new(), numbers: HashMap::new() }
    }

    fn number(&mut self, value: T) -> u32 {
        *self.numbers.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() as u32 - 1
        })
    }
}

impl Packed {
    pub fn new(sets: &[ImageSet]) -> Self {
        let (mut nodes, mut rings) = (Interner::new(), Interner::new());
        let mut rotation = |list: &[NodeId]| {
            let least = (0..list.len()).min_by_key(|&at| list[at]).unwrap_or(0);
            let ring = rings.number([&list[least..], &list[..least]].concat());
            Rotation { ring, first: if least == 0 { 0 } else { (list.len() - least) as u32 } }
        };
        let pack = |set: &ImageSet| PackedSet {
            members: runs(&set.members),
            owner: nodes.number(set.owner),
            incarnation: set.incarnation,
            holders: rotation(&set.holders),
            home_holders: rotation(&set.home_holders),
            group: rotation(&set.group),
            extra_checks: set.extra_checks,
        };
        let sets = sets.iter().map(pack).collect();
        let numbers = |ring: Vec<_>| ring.into_iter().map(|node| nodes.number(node)).collect();
        let rings = rings.values.into_iter().map(numbers).collect();
        Self { nodes: nodes.values, rings, sets }
    }

    /// `None` if a position leads nowhere, or the lists would be too long.
    pub fn unpack(&self) -> Option<Vec<ImageSet>> {
        let node = |at: &u32| self.nodes.get(*at as usize).copied();
        let rings = self.rings.iter().map(|ring| ring.iter().map(node).collect());
        let rings: Vec<Vec<NodeId>> = rings.collect::<Option<_>>()?;
        let mut room = ENTRIES_MAX;
        let unpack = |set: &PackedSet| {
            let mut list = |rotation: &Rotation| {
                let ring = rings.get(rotation.ring as usize)?;
                let (tail, head) = ring.split_at_checked(rotation.first as usize)?;
                room = room.checked_sub(ring.len())?;
                Some([head, tail].concat())
            };
            let (holders, group) = (list(&set.holders)?, list(&set.group)?);
            let home_holders = list(&set.home_holders)?;
            let (mut members, mut end) = (Vec::new(), 0_u32);
            for run in &set.members {
                room = room.checked_sub(run.count as usize)?;
                let first = end.wrapping_add(run.gap);
                members.extend((0..run.count).map(|step| MemberId(first.wrapping_add(step))));
                end = first.wrapping_add(run.count);
            }
            Some(ImageSet {
                members,
                owner: node(&set.owner)?,
                incarnation: set.incarnation,
                holders,
                home_holders,
                group,
                extra_checks: set.extra_checks,
            })
        };
        self.sets.iter().map(unpack).collect()
    }
}

fn runs(members: &[MemberId]) -> Vec<Run> {
    let mut end = 0;
    let run = |members: &[MemberId]| {
        let (first, count) = (members[0].0, members.len() as u32);
        let gap = first.wrapping_sub(end);
        end = first.wrapping_add(count);
        Run { gap, count }
    };
    members.chunk_by(|one, next| one.0.wrapping_add(1) == next.0).map(run).collect()
}
