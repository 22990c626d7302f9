//! Ranks as people read them.

use std::collections::BTreeMap;

use causeway_wire::{RankMap, WorldId};

/// Such as `0-3,8 w1/0-1`, for ranks of the first world and of a spawned one.
pub fn in_worlds(ranks: impl IntoIterator<Item = (WorldId, u32)>) -> String {
    let mut worlds: BTreeMap<_, Vec<_>> = BTreeMap::new();
    ranks.into_iter().for_each(|(world, rank)| worlds.entry(world).or_default().push(rank));
    let words = worlds.into_iter().map(|(world, ranks)| match world {
        WorldId(0) => runs(&ranks),
        _ => format!("{world}/{}", runs(&ranks)),
    });
    Vec::from_iter(words).join(" ")
}

/// Each seat's rank in its own world.
pub fn ranks(map: &RankMap) -> impl Iterator<Item = u32> {
    let mut sizes: BTreeMap<WorldId, u32> = BTreeMap::new();
    map.seats().iter().map(move |seat| {
        let size = sizes.entry(seat.world).or_default();
        std::mem::replace(size, *size + 1)
    })
}

/// Ascending numbers as runs: `0-3,7`.
fn runs(numbers: &[u32]) -> String {
    let runs = numbers.chunk_by(|&first, &second| first + 1 == second).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_make_runs() {
        assert_eq!(runs(&[0, 1, 2, 5, 7, 8]), "0-2,5,7-8");
    }
}
