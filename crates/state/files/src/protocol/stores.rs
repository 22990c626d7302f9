//! What a node's processes have stored into some pages of a mapped file.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stores {
    /// The bytes that have changed. No others are written.
    pub runs: Vec<Range<u32>>,
    /// What the runs held before.
    replaced: Digest,
}

impl Stores {
    pub fn between(old: &[u8], new: &[u8]) -> Self {
        let mut runs: Vec<Range<u32>> = Vec::new();
        for (at, _) in (0..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new) {
            match runs.last_mut().filter(|run| run.end == at) {
                Some(run) => run.end += 1,
                None => runs.push(at..at + 1),
            }
        }
        Self { replaced: digest(&runs, old), runs }
    }

    /// Whether these pages still hold what the stores replaced. If not, a store may have been the second half of
    /// an atomic operation on a stale value. That is so even if both sides stored the same: each may have added one.
    pub fn apply_to(&self, pages: &[u8]) -> bool {
        digest(&self.runs, pages) == self.replaced
    }
}

fn digest(runs: &[Range<u32>], pages: &[u8]) -> Digest {
    let parts = runs.iter().filter_map(|run| pages.get(run.start as usize..run.end as usize));
    Digest::of(&parts.collect::<Vec<_>>().concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_apply_unless_another_has_changed_one_of_their_bytes() {
        let stores = Stores::between(b"abcd", b"aXcY");
        assert!(stores.apply_to(b"abcd") && stores.apply_to(b"ZbZd"));
        assert!(!stores.apply_to(b"abcZ") && !stores.apply_to(b"aXcY"));
    }
}
