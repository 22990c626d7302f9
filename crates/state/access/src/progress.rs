//! When a replay has caught up. Other processes knew of the lost course only by what it changed and printed, so
//! once the replay has done all that again, nothing can tell the job from one that was only paused.

use serde::{Deserialize, Serialize};

/// How much the job has done to one name since some snapshot. It grows with each change, and says nothing of the
/// bytes, which may hold the time of day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// How often it has put a file there, or taken one away.
    pub turns: u64,
    /// What it has done to the last of those.
    pub work: Work,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Work {
    bytes: u64,
    /// Its writes. Other changes count only for a file that got no bytes, since a mount makes other calls than its rank.
    calls: u64,
}

impl Work {
    pub const TOUCH: Self = Self { bytes: 0, calls: 1 };

    /// Stores through a mapping, which no replay is known to have repeated.
    pub const UNCOUNTED: Self = Self::writing(u64::MAX);

    pub const fn writing(bytes: u64) -> Self {
        Self { bytes, calls: (bytes > 0) as u64 }
    }

    pub fn and(self, more: Self) -> Self {
        let bytes = self.bytes.saturating_add(more.bytes);
        let counted = [self, more].into_iter().filter(|part| bytes == 0 || part.bytes > 0);
        match bytes {
            u64::MAX => Self::UNCOUNTED,
            _ => Self { bytes, calls: counted.map(|part| part.calls).sum() },
        }
    }

    fn short_of(self, goal: Self) -> Self {
        match goal {
            Self::UNCOUNTED => goal,
            _ if self >= goal || (1..=self.bytes).contains(&goal.bytes) => Self::default(),
            _ => Self {
                bytes: goal.bytes - self.bytes,
                calls: goal.calls.saturating_sub(self.calls),
            },
        }
    }
}

impl Progress {
    /// For sums over all names: what is left to do, or nothing once this has gone further than the goal.
    pub fn short_of_sum(self, goal: Self) -> Option<Self> {
        let work = Work::writing(goal.work.bytes.saturating_sub(self.work.bytes));
        (self.turns <= goal.turns || work.bytes > 0)
            .then_some(Self { turns: goal.turns.saturating_sub(self.turns), work })
    }

    /// What is left to do, if anything.
    pub fn short_of(self, goal: Self) -> Option<Self> {
        let turns = goal.turns.checked_sub(self.turns)?;
        let work = if turns > 0 { goal.work } else { self.work.short_of(goal.work) };
        Some(Self { turns, work }).filter(|rest| *rest != Self::default())
    }

    /// Whether the job has written there as often as the goal says, if perhaps fewer bytes.
    pub fn has_written_as_often(self, goal: Self) -> bool {
        let is_counted = self.work.bytes > 0 && goal.work != Work::UNCOUNTED;
        is_counted && self.turns == goal.turns && self.work.calls >= goal.work.calls
    }

    /// A replay that is lost too hands on what it has done, followed by what it had left to do.
    pub fn followed_by(self, rest: Self) -> Self {
        let work = if rest.turns > 0 { rest.work } else { self.work.and(rest.work) };
        Self { turns: self.turns + rest.turns, work }
    }
}
