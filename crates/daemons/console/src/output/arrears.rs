//! Counts the lines that rollbacks have undone and that the ranks have not printed again.

use std::collections::{BTreeMap, HashMap};

use causeway_wire::{MemberId, SnapshotId};
use serde::{Deserialize, Serialize};

type Counts = HashMap<MemberId, usize>;

#[derive(Default, Serialize, Deserialize)]
pub struct Arrears {
    printed: Counts,
    marks: BTreeMap<SnapshotId, Counts>,
    /// How far the lost courses came.
    goals: Counts,
}

impl Arrears {
    /// Forgets the goals if all are met, and says so. Members after the `newest` of the snapshot may have swapped numbers.
    pub fn settle(&mut self, newest: MemberId) -> bool {
        let ranked = |counts: &Counts| {
            let count =
                |member| (Some(member).filter(|&it| it <= newest), counts.get(&member).copied());
            let mut all = Vec::from_iter(self.goals.keys().copied().map(count));
            all.sort();
            all
        };
        if ranked(&self.goals).iter().zip(&ranked(&self.printed)).all(|(goal, done)| goal <= done) {
            self.goals.clear();
        }
        self.goals.is_empty()
    }

    pub fn count(&mut self, member: MemberId, bytes: &[u8]) {
        let printed = self.printed.entry(member).or_default();
        *printed += bytes.iter().filter(|&&byte| byte == b'\n').count();
    }

    pub fn mark(&mut self, snapshot: SnapshotId) {
        self.marks.insert(snapshot, self.printed.clone());
    }

    pub fn retain_marks(&mut self, needed: &[SnapshotId]) {
        self.marks.retain(|snapshot, _| needed.contains(snapshot));
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) {
        let Some(then) = self.marks.get(&snapshot) else { return };
        for (member, lost) in std::mem::replace(&mut self.printed, then.clone()) {
            if lost > then.get(&member).copied().unwrap_or(0) {
                self.goals.entry(member).and_modify(|goal| *goal = lost.max(*goal)).or_insert(lost);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rank_must_come_as_far_as_on_its_longest_course() {
        let (mut arrears, [one, other]) = (Arrears::default(), [0, 1].map(MemberId));
        arrears.count(one, b"began\n");
        arrears.mark(SnapshotId(1));
        arrears.count(one, b"day 1\nday 2\n");
        arrears.roll_back(SnapshotId(1));
        arrears.count(one, b"day 1\n");
        arrears.roll_back(SnapshotId(1));
        arrears.count(one, b"day 1\n");
        arrears.count(other, b"a\nb\n");
        assert!(!arrears.settle(other));
        arrears.count(one, b"day 2, later\n");
        assert!(arrears.settle(other));
    }

    #[test]
    fn only_members_that_came_after_the_snapshot_may_swap() {
        let (mut arrears, [parent, one, other]) = (Arrears::default(), [0, 1, 2].map(MemberId));
        arrears.mark(SnapshotId(1));
        arrears.count(one, b"a\nb\n");
        arrears.count(other, b"c\n");
        arrears.roll_back(SnapshotId(1));
        arrears.count(other, b"a\nb\n");
        assert!(!arrears.settle(parent));
        arrears.count(one, b"c\n");
        assert!(!arrears.settle(other) && arrears.settle(parent));
    }
}
