//! On a first node: the state in which ranks have left their files. It tells a rank's later change from a script's.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_checkpoint::temporary::Entry;
use causeway_wire::codec;
use serde::{Deserialize, Serialize};

use super::Description;
use crate::Journal;
use crate::counted::{PathHash, seal};
use crate::guard::Manifest;
use crate::journal::{identity, link_name};

/// In a store, the member's number follows this in the name of a mover's departures.
const PREFIX: &str = "left-";

/// In a store. Each is named by a path, and holds the seal of the file that a moved rank has overwritten unread, or removed.
const OVERWRITTEN: &str = "overwritten";

/// In a store. Each is named by the seal that a file had once a delivery had taken one of its several names.
const UNLINKED: &str = "unlinked";

/// A file that a mover has taken along as its own.
#[derive(Serialize, Deserialize)]
pub struct Departure {
    pub fingerprint: u64,
    identity: (u64, u64),
    seal: u64,
    links: u64,
    /// The job itself has touched the file since, if either of these is no longer so.
    is_recorded: bool,
    unsealed_after: Option<u32>,
}

impl Departure {
    /// Whether nobody has changed the file. A change to one of several names breaks the seal of all.
    pub fn is_intact(&self, description: &Description, status: &Metadata) -> bool {
        self.is_sealed(status)
            || self.links.max(status.nlink()) > 1 && self.looks_intact(description, status)
    }

    fn is_sealed(&self, status: &Metadata) -> bool {
        seal(status) == self.seal
    }

    /// An idle `chmod` or a passing link breaks only the seal. So does an edit that keeps size and time.
    pub fn looks_intact(&self, description: &Description, status: &Metadata) -> bool {
        self.is_sealed(status)
            || identity(status) == self.identity && description.fingerprint() == self.fingerprint
    }
}

pub struct Departures(HashMap<PathHash, Departure>);

impl Departures {
    pub fn load(journal: &Journal) -> io::Result<Self> {
        let mut all = HashMap::new();
        for entry in journal.stores().flat_map(fs::read_dir).flatten().flatten() {
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                match fs::read(entry.path()) {
                    // Its rank has just come back.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    bytes => all.extend(codec::decode::<Vec<(PathHash, Departure)>>(&bytes?)?),
                }
            }
        }
        Ok(Self(all))
    }

    /// Nothing, if a rollback, a restore or a delivery has touched the name since. It has this `status` now.
    pub fn of(
        &self,
        journal: &Journal,
        path: &Path,
        status: Option<&Metadata>,
    ) -> Option<&Departure> {
        self.0.get(&PathHash::of(path)).filter(|left| {
            let is_successor =
                |it| identity(it) != left.identity && journal.author(path, it).is_some();
            !status.is_some_and(is_successor)
                && left.is_recorded == journal.read(path).is_some()
                && left.unsealed_after == journal.unsealed_after(path)
        })
    }
}

impl Journal {
    /// For a mover that has stopped, and whose image is on its way.
    pub(crate) fn note_departure(
        &self,
        member: u32,
        ledger: Vec<u8>,
        store: &Path,
    ) -> io::Result<()> {
        let describe = |path| {
            let (description, status) = Description::at(&self.reach(path)).ok()??;
            let departure = Departure {
                fingerprint: description.fingerprint(),
                identity: identity(&status),
                seal: seal(&status),
                links: status.nlink(),
                is_recorded: self.read(path).is_some(),
                unsealed_after: self.unsealed_after(path),
            };
            Some((PathHash::of(path), departure))
        };
        let ledger = Manifest(ledger);
        let carried = BTreeSet::from_iter(ledger.paths(Entry::Version));
        let all = Vec::from_iter(carried.into_iter().filter_map(describe));
        crate::claim_log::replace(&store.join(format!("{PREFIX}{member}")), &codec::encode(&all))
    }

    /// For a rank that runs here after all, or again.
    pub(crate) fn forget_departure(&self, member: u32) {
        self.stores()
            .for_each(|store| _ = fs::remove_file(store.join(format!("{PREFIX}{member}"))));
    }

    pub(crate) fn note_overwritten(&self, path: &Path, status: &Metadata) -> io::Result<()> {
        fs::write(self.make_mark(OVERWRITTEN, path)?, seal(status).to_string())
    }

    pub(super) fn note_unlinked(&self, path: &Path, status: &Metadata) -> io::Result<()> {
        let marks = self.make_store(path)?.join(UNLINKED);
        fs::create_dir_all(&marks)?;
        fs::write(marks.join(seal(status).to_string()), "")
    }

    /// Whether a file was found replaceable under another name, and only the loss of that has changed it since.
    pub(super) fn is_only_unlinked(&self, path: &Path, status: &Metadata) -> bool {
        self.store_of(path)
            .is_some_and(|it| it.join(UNLINKED).join(seal(status).to_string()).exists())
    }

    pub(super) fn is_overwritten(&self, path: &Path, status: &Metadata) -> bool {
        let mark = self.store_of(path).map(|store| store.join(OVERWRITTEN).join(link_name(path)));
        mark.and_then(|mark| fs::read_to_string(mark).ok()) == Some(seal(status).to_string())
    }
}
