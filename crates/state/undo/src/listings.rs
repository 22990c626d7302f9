//! The names in each directory when the job first listed it since a snapshot.
//!
//! A replay finds later names too soon. That is taken to matter only for a file that the job went on to read,
//! so that a user may add others.

pub mod numbering;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::Path;

use causeway_watch::{Found, is_dead_end};
use serde::{Deserialize, Serialize};

use crate::account::History;
use crate::interval::Interval;
use crate::past::Past;
use crate::record::{Key, NameId, Was};

#[derive(Default, Serialize, Deserialize)]
pub struct Listing(BTreeSet<OsString>);

impl Listing {
    fn of(directory: &Path) -> io::Result<Option<Self>> {
        let entries = match directory.read_dir() {
            Err(error) if is_dead_end(&error) => return Ok(None),
            entries => entries?,
        };
        Ok(Some(Self(entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?)))
    }
}

/// Notes that the job is about to list a directory, which has this `name`.
pub fn note(interval: &Interval, directory: &Found, name: &Path) -> io::Result<()> {
    let key = Key::Listing(NameId::of(name));
    if interval.has(key)? {
        return Ok(());
    }
    Listing::of(&directory.path)?.map_or(Ok(()), |it| interval.offer(key, it, name).map(drop))
}

fn first<'a>(directory: &Path, pasts: &[&'a Past]) -> Option<&'a Listing> {
    let id = NameId::of(directory);
    pasts.iter().find_map(|past| past.listings.get(&id))
}

/// Whether the job itself has put something under this name.
pub fn is_made(name: &Path, pasts: &[&Past]) -> bool {
    pasts.iter().any(|past| {
        past.names.get(name) == Some(&Was::Absent)
            || past.account.names.get(&NameId::of(name)).is_some_and(History::has_arrivals)
    })
}

/// The directory that the job had already listed when another process put this there, or a directory above it.
pub fn listed_without<'a>(input: &'a Path, pasts: &[&Past]) -> Option<&'a Path> {
    input.ancestors().find_map(|name| {
        let directory = name.parent()?;
        let Listing(names) = first(directory, pasts)?;
        (!names.contains(name.file_name()?) && !is_made(name, pasts)).then_some(directory)
    })
}
