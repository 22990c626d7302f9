//! The names in each directory when the job first listed it since a snapshot.
//!
//! A replay finds later names too soon. That is taken to matter only for a file that the job went on to read,
//! so that a user may add others.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use causeway_watch::{Found, is_dead_end};
use serde::{Deserialize, Serialize};

use crate::account::History;
use crate::interval::Interval;
use crate::past::Past;
use crate::record::{Key, NameId, Was};

#[derive(Serialize, Deserialize)]
pub struct Listing(BTreeSet<NameId>);

/// Notes that the job is about to list a directory, which has this `name`.
pub fn note(interval: &Interval, directory: &Found, name: &Path) -> io::Result<()> {
    let key = Key::Listing(NameId::of(name));
    if interval.has(key)? {
        return Ok(());
    }
    let entries = match directory.path.read_dir() {
        Err(error) if is_dead_end(&error) => return Ok(()),
        entries => entries?,
    };
    let names = entries.map(|entry| Ok(NameId::of(&name.join(entry?.file_name()))));
    interval.offer(key, Listing(names.collect::<io::Result<_>>()?), name).map(drop)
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
        let (directory, id) = name.parent().map(|it| (it, NameId::of(it)))?;
        let Listing(names) = pasts.iter().find_map(|past| past.listings.get(&id))?;
        (!names.contains(&NameId::of(name)) && !is_made(name, pasts)).then_some(directory)
    })
}
