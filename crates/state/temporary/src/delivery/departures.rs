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
use crate::census::{Ledger, path_of, records};
use crate::counted::{PathHash, seal};
use crate::guard::Manifest;
use crate::journal::identity;
use crate::layout::TemporaryLayout;

/// In a store, the member's number follows this in the name of a mover's departures.
const PREFIX: &str = "left-";
/// In a store, the member's number follows this in the name of a mover's last ledger.
const LEDGER_PREFIX: &str = "ledger-";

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
        for entry in journal.layout.stores().flat_map(fs::read_dir).flatten().flatten() {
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
                && left.unsealed_after == journal.marks().unsealed_after(path)
        })
    }
}

/// What ranks have left in a node's stores as they moved away: their ledgers and their departures.
pub struct DepartureLog<'a> {
    pub(crate) journal: &'a Journal,
    pub(crate) layout: &'a TemporaryLayout,
}

impl DepartureLog<'_> {
    /// Keeps what a mover has written, so that the versions that it leaves are not taken for staged inputs.
    pub fn keep_ledger(&self, member: u32, mut ledger: Ledger) -> io::Result<()> {
        let bytes = ledger.lock_and_read()?;
        let written = |record| Entry::Written.of(record).or(Entry::Tree.of(record));
        let mut paths = records(&bytes).filter_map(written).map(path_of);
        let Some(path) = paths.find(|path| self.layout.holder(path).is_some()) else {
            return Ok(());
        };
        let store = self.layout.make_store(path)?;
        fs::write(store.join(format!("{LEDGER_PREFIX}{member}")), &bytes)?;
        match self.layout.instances.is_empty() {
            true => self.note_departure(member, bytes.clone(), &store),
            false => Ok(()),
        }
    }

    pub(crate) fn kept_ledgers(&self) -> Vec<(u32, Vec<u8>)> {
        let read = |entry: fs::DirEntry| {
            let member = entry.file_name().to_str()?.strip_prefix(LEDGER_PREFIX)?.parse().ok()?;
            Some((member, fs::read(entry.path()).ok()?))
        };
        self.layout.stores().flat_map(fs::read_dir).flatten().flatten().filter_map(read).collect()
    }

    /// For a mover that has stopped, and whose image is on its way.
    fn note_departure(&self, member: u32, ledger: Vec<u8>, store: &Path) -> io::Result<()> {
        let describe = |path| {
            let (description, status) = Description::at(&self.layout.reach(path)).ok()??;
            let departure = Departure {
                fingerprint: description.fingerprint(),
                identity: identity(&status),
                seal: seal(&status),
                links: status.nlink(),
                is_recorded: self.journal.read(path).is_some(),
                unsealed_after: self.journal.marks().unsealed_after(path),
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
        self.layout
            .stores()
            .for_each(|store| _ = fs::remove_file(store.join(format!("{PREFIX}{member}"))));
    }
}
