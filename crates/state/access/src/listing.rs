//! What a job learns by listing a directory.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    File,
    Directory,
    Link,
    Special,
    /// It agrees with any other. An older release's listings have no kinds.
    Unknown,
}

impl EntryKind {
    const ALL: [Self; 5] = [Self::File, Self::Directory, Self::Link, Self::Special, Self::Unknown];

    fn suffix(self) -> &'static str {
        match self {
            Self::File => "/f",
            Self::Directory => "/d",
            Self::Link => "/l",
            Self::Special => "/s",
            Self::Unknown => "",
        }
    }

    fn mark(self, name: &OsStr) -> OsString {
        OsString::from_iter([name, self.suffix().as_ref()])
    }
}

/// The names in a directory, each with the suffix of its kind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Listing(Arc<BTreeSet<OsString>>);

impl<Name: AsRef<OsStr>> FromIterator<(Name, EntryKind)> for Listing {
    fn from_iter<Entries: IntoIterator<Item = (Name, EntryKind)>>(entries: Entries) -> Self {
        Self(Arc::new(entries.into_iter().map(|(name, kind)| kind.mark(name.as_ref())).collect()))
    }
}

fn split(entry: &OsStr) -> (&OsStr, EntryKind) {
    let strip = |kind: EntryKind| {
        Some((OsStr::from_bytes(entry.as_bytes().strip_suffix(kind.suffix().as_bytes())?), kind))
    };
    EntryKind::ALL.into_iter().find_map(strip).expect("the last suffix is empty")
}

impl Listing {
    pub fn entries(&self) -> impl Iterator<Item = (&OsStr, EntryKind)> {
        self.0.iter().map(|entry| split(entry))
    }

    pub fn kind_of(&self, name: &OsStr) -> Option<EntryKind> {
        EntryKind::ALL.into_iter().find(|kind| self.0.contains(&kind.mark(name)))
    }

    /// The names that only one of the two has, or that have different kinds there. Some may come twice.
    pub fn differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a OsStr> {
        let names = self.0.symmetric_difference(&other.0).map(|entry| split(entry).0);
        names.filter(move |name| {
            let kinds = [self, other].map(|it| it.kind_of(name));
            kinds.contains(&None) || !kinds.contains(&Some(EntryKind::Unknown))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::EntryKind::{File, Link, Unknown};
    use super::*;

    #[test]
    fn kinds_count_only_where_both_are_known() {
        let then = Listing::from_iter([("gone", Unknown), ("linked", File), ("old", Unknown)]);
        let now = Listing::from_iter([("linked", Link), ("old", Link)]);
        assert!(BTreeSet::from_iter(then.differences(&now)).into_iter().eq(["gone", "linked"]));
    }
}
