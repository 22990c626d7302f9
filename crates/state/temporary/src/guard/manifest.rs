//! What a rank tells its keeper each time that it runs on after a move or a snapshot.

use std::collections::HashSet;
use std::path::Path;

use causeway_checkpoint::temporary::Entry;

use crate::census::{path_of, records};
use crate::counted::PathHash;

/// The rank's ledger, and after it the files that its latest image holds.
pub struct Manifest(pub Vec<u8>);

impl Manifest {
    pub fn records(&self) -> impl Iterator<Item = &[u8]> {
        records(&self.0)
    }

    pub fn paths(&self, entry: Entry) -> impl Iterator<Item = &Path> {
        let texts = self.records().filter_map(move |record| entry.of(record));
        // A version's stamp comes before its path.
        texts.filter_map(|text| text.get(text.iter().position(|&it| it == b'/')?..)).map(path_of)
    }

    pub fn hashes(&self, entry: Entry) -> HashSet<PathHash> {
        self.paths(entry).map(PathHash::of).collect()
    }
}
