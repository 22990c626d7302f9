//! The names in each directory when the job first listed it since a snapshot.
//!
//! A replay finds later names too soon. That is taken to matter only for a file that the job went on to read,
//! so that a user may add others.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use causeway_watch::{Found, is_dead_end};
use serde::{Deserialize, Serialize};

use crate::interval::Interval;
use crate::past::Past;
use crate::record::{Key, NameId};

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

/// Whether another process has put this, or a directory above it, where the job had already listed.
pub fn is_newcomer(input: &Path, pasts: &[&Past]) -> bool {
    let was_lacking = |name: &Path| {
        let directory = NameId::of(name.parent()?);
        let Listing(names) = pasts.iter().find_map(|past| past.listings.get(&directory))?;
        Some(!names.contains(&NameId::of(name)))
    };
    input.ancestors().any(|name| {
        was_lacking(name) == Some(true) && !pasts.iter().any(|past| past.names.contains_key(name))
    })
}
