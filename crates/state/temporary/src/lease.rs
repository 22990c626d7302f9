//! A node's promise to a rank's origin that none of the rank's kin writes a name there unannounced.
//!
//! It lets a rank that is still on its origin look for the name at every step with no question, also through a cut.
//! The grantor marks the name and then reads its record. A keeper writes the record and then looks for the mark.
//! So either there is no lease, or the keeper has it revoked before its call runs.

use std::fs;
use std::path::{Path, PathBuf};

use causeway_checkpoint::temporary::{Deed, JournalRecord};
use causeway_wire::{NodeId, codec};

use crate::Journal;
use crate::counted::PathHash;
use crate::marks::Mark;

impl Journal {
    fn lease_mark(&self, path: &Path, holder: NodeId) -> Option<PathBuf> {
        let (holder, name) = (hex::encode(codec::encode(&holder)), PathHash::of(path).0);
        Some(self.place(path)?.with_file_name(format!("leased-{holder}-{name:016x}")))
    }

    /// Says whether a report that is made after this holds until it is revoked.
    pub fn grant_lease(&self, path: &Path, holder: NodeId) -> bool {
        let is_unwritten = || {
            let is_input = |record: JournalRecord| record.deed == Deed::Placed;
            self.read(path).is_none_or(|text| JournalRecord::parse(&text).is_some_and(is_input))
                && !self.reach(path).is_dir()
                && !self.has_mark(Mark::Locked, path)
        };
        let mark = |mark: PathBuf| fs::File::create(mark).is_ok();
        self.root_of(path).is_some()
            && is_unwritten()
            && self.make_store(path).is_ok()
            && self.lease_mark(path, holder).is_some_and(mark)
            && is_unwritten()
    }

    /// For when the path's record has been written.
    pub(crate) fn end_lease(&self, path: &Path, holder: NodeId, revoke: impl FnOnce()) {
        if let Some(mark) = self.lease_mark(path, holder).filter(|mark| mark.exists()) {
            revoke();
            let _ = fs::remove_file(mark);
        }
    }
}
