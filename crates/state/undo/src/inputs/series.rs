//! A replay may give a file another name than the lost course did, as `mkstemp` does, or a restart that is written by
//! the clock. The names of one directory that are equally long, or equal but for their digits, are a *series*. A name
//! that the replay has not made is passed once each rank has made as many of its series as it had.
//!
//! A rank that repeats its names has then made that very one, so the rule changes nothing for it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::progress::Goals;
use crate::disk;
use crate::identity::hash;
use crate::record::{NameId, Was};
use crate::rollback::Rollback;
use crate::store::Store;

/// `mkstemp` draws as many. Shorter names are too often equally long by chance.
const RANDOM_BYTES_MIN: usize = 6;

/// Among the goals, each of a name's series is a directory of the store, with a count under each rank's number.
fn series_of(store: &Store, name: &Path) -> Vec<PathBuf> {
    let last = name.file_name().unwrap_or_default().as_encoded_bytes();
    let letters = Vec::from_iter(last.iter().copied().filter(|byte| !byte.is_ascii_digit()));
    let length = (last.len() >= RANDOM_BYTES_MIN).then(|| format!("/{}", last.len()).into_bytes());
    Vec::from_iter(length.into_iter().chain([letters]).map(|likeness| {
        let directory = disk::parent(name).as_os_str().as_encoded_bytes();
        store.directory.join(format!("series-{:x}", hash(&[directory, b"/", &likeness].concat())))
    }))
}

/// How many names of each series each rank has made.
pub fn counts(since: &Rollback) -> Goals {
    let mut counts = Goals::new();
    for (name, &was) in &since.past.names {
        let Some(history) = since.past.account.names.get(&NameId::of(name)) else { continue };
        // A call's outcome enters the ledger only after others can see it.
        let arrivals = history.turns().0.max((was == Was::Absent).into());
        for series in series_of(since.store, name) {
            for maker in &history.makers {
                counts.entry(series.join(maker.0.to_string())).or_default().turns += arrivals;
            }
        }
    }
    counts
}

/// Drops the `names` that the replay has passed. For the others it adds what is left of the `goals` of their series.
pub fn pass(since: &Rollback, goals: &Goals, names: &mut Goals) {
    let (store, done) = (since.store, counts(since));
    let rest_of = |series: &PathBuf| {
        let ranks = goals.range(series.clone()..).take_while(|(rank, _)| rank.starts_with(series));
        Goals::from_iter(ranks.map(|(rank, &goal)| {
            let made = done.get(rank).copied().unwrap_or_default();
            (rank.clone(), made.short_of(goal).unwrap_or_default())
        }))
    };
    let all_series =
        |names: &Goals| BTreeSet::from_iter(names.keys().flat_map(|name| series_of(store, name)));
    let mut complete = all_series(names);
    complete.retain(|series| rest_of(series).values().map(|rest| rest.turns).max() == Some(0));
    let is_passed = |name: &&PathBuf| {
        series_of(store, name).iter().any(|series| complete.contains(series))
            && !since.past.names.contains_key(*name)
            && matches!(super::looks::look(name), Ok(None))
    };
    let passed = BTreeSet::from_iter(names.keys().filter(is_passed).cloned());
    names.retain(|name, _| !name.ancestors().any(|it| passed.contains(it)));
    names.extend(all_series(names).iter().flat_map(rest_of));
}
