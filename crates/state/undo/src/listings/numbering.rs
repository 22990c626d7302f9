//! Checks that a replay goes on numbering its output where the job did, though older output has been archived.
//!
//! A model that counts its steps makes the same calls as one that takes the next number from a listing, so no
//! rollback can tell them apart. Their replays differ: the second goes back to numbers that it had used.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::iter::zip;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::Listing;
use crate::disk;
use crate::interval::Interval;
use crate::past::Past;
use crate::record::{Key, Was};

/// A name with one zero in the place of each number.
fn pattern(name: &Path) -> Vec<u8> {
    let blank = |&byte: &u8| if byte.is_ascii_digit() { b'0' } else { byte };
    let mut pattern = Vec::from_iter(name.as_os_str().as_encoded_bytes().iter().map(blank));
    pattern.dedup_by(|one, other| (*one, *other) == (b'0', b'0'));
    pattern
}

fn numbers(name: &OsStr) -> Vec<u128> {
    name.to_string_lossy().split(|it: char| !it.is_ascii_digit()).flat_map(str::parse).collect()
}

/// The same for the names in one directory that differ only in numbers.
fn family(name: &Path) -> (&Path, Vec<u8>) {
    (disk::parent(name), pattern(name))
}

/// Whether one of these numbers counts on: some `known` names share all the others, and each has a lower one.
fn counts_on(new: &[u128], known: &[Vec<u128>]) -> bool {
    (0..new.len()).any(|count| {
        let is_like = |old: &&Vec<_>| {
            zip(new, *old).enumerate().all(|(at, (new, old))| at == count || new == old)
        };
        let highest = known.iter().filter(is_like).filter_map(|old| old.get(count)).max();
        highest.is_some_and(|&highest| highest < new[count])
    })
}

/// A [`family`] in a directory that the job has listed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Numbering {
    /// Those that the listing had, and another process has taken away.
    gone: Vec<OsString>,
    /// Those that the job has made, and when a replay did.
    made: BTreeMap<OsString, Option<SystemTime>>,
    /// The numbers of all that the job has listed or made.
    known: Vec<Vec<u128>>,
    /// The first that only a replay has made, with no higher numbers than one that has gone.
    reused: Option<(SystemTime, OsString)>,
    /// Such a name is here instead if it [`counts_on`], as that of an ensemble's slower member does.
    doubtful: Option<(SystemTime, OsString)>,
}

impl Numbering {
    pub fn find(pasts: &[&Past]) -> io::Result<Vec<Self>> {
        let (mut families, mut found) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Vec::new());
        let names = pasts.iter().flat_map(|past| &past.names);
        for (name, _) in names.filter(|(_, was)| **was == Was::Absent) {
            families.entry(family(name)).or_default().insert(name.into(), None);
        }
        for directory in BTreeSet::from_iter(families.keys().map(|&(directory, _)| directory)) {
            let Some(listing) = super::first(directory, pasts) else { continue };
            let mut listed = by_pattern(listing.0.iter().map(|last| directory.join(last)));
            for (pattern, gone) in by_pattern(taken_from(directory, listing, pasts)?) {
                let listed = listed.remove(&pattern).unwrap_or_default();
                let Some(made) = families.remove(&(directory, pattern)) else { continue };
                let known = listed.iter().chain(made.keys()).map(|name| numbers(name)).collect();
                found.push(Self { gone, made, known, reused: None, doubtful: None });
            }
        }
        Ok(found)
    }

    pub fn describe(&self) -> String {
        let name = self.gone[0].display();
        format!("another process has taken away {name}, by which the job may number its files")
    }

    /// Takes note of what a replay has made, as [`made_in`] gives it.
    pub fn follow(&mut self, names: &[(SystemTime, OsString)]) {
        let ours = family(self.gone[0].as_ref());
        let spent = Vec::from_iter(self.gone.iter().map(|name| numbers(name)));
        let is_spent =
            |new: Vec<_>| spent.iter().any(|old| zip(&new, old).all(|(new, old)| new <= old));
        for (time, name) in names {
            if let Some(again_at) = self.made.get_mut(name) {
                again_at.get_or_insert(*time);
            } else if self.reused.is_none()
                && family(name.as_ref()) == ours
                && is_spent(numbers(name))
            {
                let is_doubtful = counts_on(&numbers(name), &self.known);
                let first = if is_doubtful { &mut self.doubtful } else { &mut self.reused };
                first.get_or_insert_with(|| (*time, name.clone()));
            }
        }
    }

    pub fn is_open(&self) -> bool {
        self.made.values().any(Option::is_none) || self.departure(Duration::MAX).is_some()
    }

    /// Once a replay has caught up, it may use any name, as the job might have.
    /// After a doubtful name it has so long to catch up.
    pub fn departure(&self, patience: Duration) -> Option<String> {
        let certain = self.reused.as_ref().and_then(|(time, name)| {
            Some((name, self.made.iter().find(|(_, at)| at.is_none_or(|at| at > *time))?.0))
        });
        let (reused, due) = certain.or_else(|| {
            let (time, name) = self.doubtful.as_ref()?;
            let (due, _) = self.made.iter().find(|(_, at)| at.is_none())?;
            (time.elapsed().unwrap_or_default() >= patience).then_some((name, due))
        })?;
        Some(format!(
            "its replay did not find {}, and has made {} where the job made {} before the rollback",
            self.gone[0].display(),
            reused.display(),
            due.display()
        ))
    }
}

fn by_pattern(names: impl IntoIterator<Item = PathBuf>) -> BTreeMap<Vec<u8>, Vec<OsString>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for name in names {
        groups.entry(pattern(&name)).or_default().push(name.into());
    }
    groups
}

/// The names that the job has listed there, and another process has since taken away.
fn taken_from(directory: &Path, listing: &Listing, pasts: &[&Past]) -> io::Result<Vec<PathBuf>> {
    let now = Listing::of(directory)?.unwrap_or_default();
    let gone = listing.0.difference(&now.0).map(|last| directory.join(last));
    Ok(gone.filter(|name| !pasts.iter().any(|past| past.names.contains_key(name))).collect())
}

/// The names that the job has set out to make in an interval, in order, by the clock of the store's disk.
pub fn made_in(interval: &Interval) -> io::Result<Vec<(SystemTime, OsString)>> {
    let mut names = Vec::new();
    for key in interval.keys()?.into_iter().filter(|key| matches!(key, Key::Name(_))) {
        if let (Was::Absent, name) = interval.read(key)? {
            names.push((interval.path(key).symlink_metadata()?.modified()?, name.into()));
        }
    }
    names.sort();
    Ok(names)
}
