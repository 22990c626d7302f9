//! Takes the census of a directory, once for all the mounts that ask at about the same time.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::fs::{Dir, OFlags};

use super::calls;
use crate::census::{Census, Family, fingerprint};
use crate::descriptors::reopen;
use crate::protocol::Stat;

/// What all mounts together may be sent for one look each. It is 4 MiB.
const NAMES_SENT_MAX: usize = 1 << 20;

/// Reading a larger directory would take longer than the round trips that it saves.
const NAMES_READ_MAX: usize = 200_000;

const DIRECTORIES_MAX: usize = 64;

#[derive(Default)]
pub struct Censuses(Mutex<HashMap<u64, Arc<Mutex<Option<Listing>>>>>);

struct Listing {
    begun: Instant,
    /// The directory at that time, if any later change must alter its times.
    settled: Option<Stat>,
    /// Absent if there were too many.
    names: Option<Vec<(Family, u32)>>,
}

impl Censuses {
    /// The directory's names, or at least all of this one's family.
    pub fn take(
        &self,
        directory: &File,
        name: &OsStr,
        mounts: usize,
    ) -> io::Result<Option<Census>> {
        let (asked, stat) = (Instant::now(), calls::stat(directory)?);
        let place = {
            let mut all = self.0.lock().unwrap();
            if all.len() >= DIRECTORIES_MAX && !all.contains_key(&stat.number()) {
                all.clear();
            }
            all.entry(stat.number()).or_default().clone()
        };
        let mut place = place.lock().unwrap();
        let serves = |listing: &Listing| {
            let is_unchanged = listing.settled.is_some_and(|then| then.version() == stat.version());
            listing.begun > asked || is_unchanged || listing.names.is_none()
        };
        let listing = match place.take().filter(serves) {
            Some(listing) => place.insert(listing),
            None => place.insert(Listing::of(directory)?),
        };
        let Some(names) = &listing.names else { return Ok(None) };
        let family = (names.len() * mounts > NAMES_SENT_MAX).then(|| Family::of(name));
        let chosen = names.iter().filter(|(own, _)| family.is_none_or(|family| family == *own));
        let names: Vec<u32> = chosen.map(|&(_, print)| print).collect();
        Ok((names.len() * mounts <= NAMES_SENT_MAX).then_some(Census { family, names }))
    }
}

impl Listing {
    fn of(directory: &File) -> io::Result<Self> {
        let begun = Instant::now();
        let settled = Some(calls::stat(directory)?).filter(Stat::has_settled);
        let describe = |entry: rustix::io::Result<rustix::fs::DirEntry>| {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            Ok((Family::of(name), fingerprint(name)))
        };
        let entries = Dir::new(reopen(directory, OFlags::RDONLY | OFlags::DIRECTORY)?)?;
        let names: Vec<_> =
            entries.take(NAMES_READ_MAX).map(describe).collect::<io::Result<_>>()?;
        Ok(Self { begun, settled, names: Some(names).filter(|names| names.len() < NAMES_READ_MAX) })
    }
}
