//! Counts the lines that rollbacks have undone and that the ranks have not printed again.

use std::collections::{BTreeMap, HashMap};

use causeway_wire::{MemberId, SnapshotId};
use serde::{Deserialize, Serialize};

type Counts = HashMap<MemberId, usize>;

#[derive(Default, Serialize, Deserialize)]
pub struct Arrears {
    printed: Counts,
    marks: BTreeMap<SnapshotId, Counts>,
    /// How far a lost course came, for each rank that is still short of that.
    goals: Counts,
}

impl Arrears {
    pub fn is_empty(&self) -> bool {
        self.goals.is_empty()
    }

    pub fn count(&mut self, member: MemberId, bytes: &[u8]) {
        let printed = self.printed.entry(member).or_default();
        *printed += bytes.iter().filter(|&&byte| byte == b'\n').count();
        if self.goals.get(&member).is_some_and(|goal| goal <= printed) {
            self.goals.remove(&member);
        }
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
                self.goals.entry(member).or_insert(lost);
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
        assert!(!arrears.is_empty());
        arrears.count(one, b"day 2, later\n");
        assert!(arrears.is_empty());
    }
}
