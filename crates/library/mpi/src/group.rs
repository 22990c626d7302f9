//! Groups: ordered sets of members.

use std::sync::{Arc, OnceLock};

use causeway_wire::MemberId;
use rustc_hash::FxHashMap;

use crate::handle::Table;
use crate::{Class, Result, UNDEFINED};

pub const NULL: i32 = 0x0800_0000;
pub const EMPTY: i32 = 0x4800_0000;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Group(Arc<Members>);

#[derive(Debug)]
struct Members {
    list: Vec<MemberId>,
    /// Most groups keep the world's order, and are searched with no index.
    ascending: bool,
    ranks: OnceLock<FxHashMap<MemberId, u32>>,
}

/// The result of comparing two groups or communicators, with MPI's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    Identical = 0,
    Congruent = 1,
    Similar = 2,
    Unequal = 3,
}

impl FromIterator<MemberId> for Group {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        let list: Vec<_> = members.into_iter().collect();
        Self(Arc::new(Members { ascending: list.is_sorted(), list, ranks: OnceLock::new() }))
    }
}

impl Group {
    pub fn members(&self) -> &[MemberId] {
        &self.0.list
    }

    pub fn iter(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.members().iter().copied()
    }

    pub fn size(&self) -> usize {
        self.members().len()
    }

    pub fn member(&self, rank: i32) -> Result<MemberId> {
        let member = self.members().get(rank as usize).copied();
        member.ok_or_else(|| error!(Rank, "there is no rank {rank} among {}", self.size()))
    }

    pub fn position(&self, member: MemberId) -> Option<usize> {
        if self.members().get(member.index()) == Some(&member) {
            return Some(member.index());
        }
        if self.0.ascending {
            return self.members().binary_search(&member).ok();
        }
        let ranks = self.0.ranks.get_or_init(|| self.iter().zip(0..).collect());
        ranks.get(&member).map(|&rank| rank as usize)
    }

    pub fn contains(&self, member: MemberId) -> bool {
        self.position(member).is_some()
    }

    /// The member's rank, or `MPI_UNDEFINED`.
    pub fn rank(&self, member: MemberId) -> i32 {
        self.position(member).map_or(UNDEFINED, |rank| rank as i32)
    }

    pub fn compare(&self, other: &Group) -> Likeness {
        if self.members() == other.members() {
            Likeness::Identical
        } else if self.size() == other.size() && self.iter().all(|member| other.contains(member)) {
            Likeness::Similar
        } else {
            Likeness::Unequal
        }
    }

    pub fn union(&self, other: &Group) -> Group {
        self.iter().chain(other.iter().filter(|&member| !self.contains(member))).collect()
    }

    pub fn intersection(&self, other: &Group) -> Group {
        self.iter().filter(|&member| other.contains(member)).collect()
    }

    pub fn difference(&self, other: &Group) -> Group {
        self.iter().filter(|&member| !other.contains(member)).collect()
    }

    pub fn include(&self, ranks: &[i32]) -> Result<Group> {
        let mut taken = vec![false; self.size()];
        let take = |&rank: &i32| {
            let member = self.member(rank)?;
            let repeated = std::mem::replace(&mut taken[rank as usize], true);
            ensure!(!repeated, Rank, "rank {rank} is listed twice");
            Ok(member)
        };
        ranks.iter().map(take).collect()
    }

    pub fn exclude(&self, ranks: &[i32]) -> Result<Group> {
        Ok(self.difference(&self.include(ranks)?))
    }

    /// The ranks that triples of first, last and stride stand for.
    pub fn expand(&self, ranges: &[[i32; 3]]) -> Result<Vec<i32>> {
        let mut ranks = Vec::new();
        for range in ranges {
            let [first, last, stride] = range.map(i64::from);
            ensure!(stride != 0, Arg, "a range has a stride of zero");
            ensure!((last - first) * stride >= 0, Arg, "{range:?} steps away from its end");
            for step in 0..=(last - first) / stride {
                let rank = (first + step * stride) as i32;
                ensure!(self.member(rank).is_ok(), Arg, "{range:?} leaves the group");
                ensure!(ranks.len() < self.size(), Arg, "the ranges overlap");
                ranks.push(rank);
            }
        }
        Ok(ranks)
    }
}

static GROUPS: Table<Group> = Table::new(NULL, Class::Group);

pub fn register(group: Group) -> i32 {
    if group.size() == 0 { EMPTY } else { GROUPS.insert(group) }
}

pub fn get(handle: i32) -> Result<Group> {
    if handle == EMPTY { Ok(Group::from_iter([])) } else { GROUPS.get(handle) }
}

pub fn free(handle: i32) -> Result<()> {
    if handle == EMPTY { Ok(()) } else { GROUPS.release(handle).map(drop) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reordered_group_finds_its_members() {
        let world: Group = [0, 2, 5, 7].map(MemberId).into_iter().collect();
        let reversed = world.include(&world.expand(&[[3, 0, -1]]).unwrap()).unwrap();
        assert_eq!(
            [0, 2, 3, 7].map(|member| reversed.rank(MemberId(member))),
            [3, 2, UNDEFINED, 0]
        );
        assert_eq!(world.compare(&reversed), Likeness::Similar);
        assert_eq!(world.include(&[1, 1]).unwrap_err().class(), Class::Rank);
    }
}
