//! A rank's claims as they begin, and as they pass from one node to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_access::{Claim, ClaimMode, Claims, DirectoryId, TemporaryName};
use causeway_checkpoint::temporary::Deed;
use serde::{Deserialize, Serialize};

use crate::census::path_of;
use crate::open_files::open_files;
use crate::report::Found;
use crate::{Journal, Ledger, Origin};

/// The claims of a rank that has stopped. They travel beside its image.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    pub origin: Option<Origin>,
    claims: Claims,
    /// What its directories had under each name that it had written there.
    found: BTreeMap<TemporaryName, Option<Found>>,
}

impl Footprint {
    pub fn take(journal: &Journal, origin: Option<Origin>, all: Claims) -> Self {
        let mut claims = Claims::default();
        claims.extend(all.into_iter().filter(|(name, _)| !journal.marks().is_untaken(name.path())));
        let is_written_here = |(name, claim): &(&TemporaryName, &Claim)| {
            claim.mode != ClaimMode::Read
                && claim.directory == journal.layout.directory_of(name.path())
        };
        let look = |(name, _): (&TemporaryName, _)| (name.clone(), journal.found(name.path()));
        Self { found: claims.iter().filter(is_written_here).map(look).collect(), origin, claims }
    }

    /// For when the rank, and all that came with it, have been restored into the journal's directories.
    pub fn relocate(mut self, member: u32, journal: &Journal) -> Claims {
        let has_arrived = |name: &TemporaryName, _: &Claim| {
            self.found.get(name).is_some_and(|found| *found == journal.found(name.path()))
        };
        self.claims.relocate(|name| journal.layout.directory_of(name.path()), has_arrived);
        journal.visitor_notes().note_brought(member, &self.claims);
        self.claims
    }
}

impl Journal {
    fn found(&self, path: &Path) -> Option<Found> {
        Found::at(&self.layout.reach(path))
    }

    /// As [`Self::first_claims`], for one rank of a host that has not parted.
    pub fn first_claims_of(&self, origin: &Origin, member: u32, pid: u32) -> io::Result<Claims> {
        Ledger::of(pid).map_or(Ok(()), |ledger| self.adopt(member, ledger, origin.began))?;
        Ok(self.first_claims(origin, &[(member, pid)]).remove(&member).unwrap_or_default())
    }

    /// What each member has claimed by its calls so far, for a host whose ranks have all stayed on their first node.
    /// The ledgers of the `running`, which are members and their pids, must have been [adopted](Self::adopt).
    pub fn first_claims(&self, origin: &Origin, running: &[(u32, u32)]) -> BTreeMap<u32, Claims> {
        let mut all: BTreeMap<_, _> = running.iter().map(|it| (it.0, Claims::default())).collect();
        let mut add = |member, path: &Path, mode| {
            if let Some(root) = self.layout.directories.checked_root_of(path) {
                let claim = Claim { mode, directory: self.layout.directory_of(path) };
                all.entry(member).or_default().add(origin.name(root, path), claim);
            }
        };
        // What has gone needs no claim, since no node has a copy yet.
        self.each(|record| {
            let path = path_of(record.path);
            match self
                .layout
                .reach(path)
                .symlink_metadata()
                .ok()
                .filter(|_| record.deed != Deed::Placed)
            {
                Some(status) if status.is_dir() => add(
                    record.member,
                    path,
                    ClaimMode::Directory { permissions: status.mode() & 0o777 },
                ),
                Some(_) => add(record.member, path, ClaimMode::Write),
                None => {}
            }
        });
        for &(member, pid) in running {
            let open = open_files(pid, |path| self.layout.root_of(path).is_some());
            open.into_iter().for_each(|(path, mode)| add(member, &path, mode));
        }
        all
    }

    /// The names of a rank's inputs, each with its directory here.
    pub fn inputs(
        &self,
        origin: &Origin,
        ledger: Ledger,
    ) -> io::Result<Vec<(TemporaryName, DirectoryId)>> {
        let paths: BTreeSet<_> = ledger.inputs()?;
        let present = paths.iter().filter(|path| self.found(path).is_some());
        Ok(present.filter_map(|path| self.layout.name_here(origin, path)).collect())
    }
}
