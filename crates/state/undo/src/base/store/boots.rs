//! The boots of the machine that has a store on its own disk. A kernel's id changes with each, and clones share a
//! machine's id, so only the store itself can say that two kernels had the same disks.

use std::io;

use causeway_watch::{BootId, Disk, Found};

use crate::base::disk::tolerate;
use crate::base::store::Store;

pub const BOOT_PREFIX: &str = "boot-";

/// Nothing, if other machines may have the store's disk too.
fn present(store: &Store) -> io::Result<Option<BootId>> {
    let device = Found::at(store.root().into())?.device();
    Ok(Disk::of(store.root(), device)?.map(|disk| disk.boot))
}

pub fn note(store: &Store) -> io::Result<()> {
    let Some(boot) = present(store)? else { return Ok(()) };
    let place = store.directory.join(format!("{BOOT_PREFIX}{}", boot.escape_ascii()));
    tolerate(io::ErrorKind::AlreadyExists, std::fs::File::create_new(place).map(drop))
}

pub fn all(store: &Store) -> io::Result<Vec<BootId>> {
    let names = store.names()?;
    let boots =
        names.iter().filter_map(|it| it.as_encoded_bytes().strip_prefix(BOOT_PREFIX.as_bytes()));
    Ok(boots.flat_map(BootId::try_from).collect())
}

/// Whether the machine has started anew since the last interval began. It may have lost what was not synced.
pub fn has_rebooted(store: &Store) -> io::Result<bool> {
    let known = all(store)?;
    Ok(!known.is_empty() && present(store)?.is_some_and(|boot| !known.contains(&boot)))
}
