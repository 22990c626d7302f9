//! One store's part in a rollback: first what it would do, and then doing it.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, Stores, is_local};
use causeway_wire::{SnapshotId, Timeline};

use crate::aside::Aside;
use crate::boots;
use crate::caches;
use crate::checksums::{self, Trail};
use crate::clash::{self, Clash, Rotation};
use crate::disk::{explain, in_parallel};
use crate::identity::FileId;
use crate::interval::Interval;
use crate::keeping::Annexes;
use crate::ledger::{Ledger, Line, Tally, Traffic, Trust, WriterId};
use crate::passage::Passage;
use crate::past::{self, Past};
use crate::present::Present;
use crate::record::{NameId, Was};
use crate::renewal::{self, Renewal};
use crate::restore::{Restorer, in_transit};
use crate::retrieval::{Pins, Retrievals};
use crate::store::{Notice, Store};

pub struct Rollback<'a> {
    pub store: &'a Store,
    earlier: Vec<Interval>,
    undone: Vec<Interval>,
    pub past: Past,
    present: Present,
    renewals: Vec<Renewal>,
    retrievals: Retrievals,
}

impl<'a> Rollback<'a> {
    /// Changes nothing.
    pub fn survey(store: &'a Store, snapshot: SnapshotId) -> io::Result<Self> {
        let (mut earlier, _) = store.intervals()?;
        let undone = earlier.split_off(earlier.partition_point(|it| it.snapshot < snapshot));
        if undone.first().is_none_or(|first| first.snapshot != snapshot) {
            let cause = format!("{} has lost its records", store.directory.display());
            return Err(io::Error::other(cause));
        }
        let mut past = Past::read(&earlier, &undone, &Annexes::of(store)?)?;
        if boots::has_rebooted(store)? {
            past.account.trust = Trust::Partial;
            past.account.unflushed.extend(past.files.keys());
        }
        caches::forget_names(&past)?;
        let mut present = Present::of(past.names.keys(), store.root())?;
        let flags = present.0.extract_if(|name, holder| clash::is_others_flag(&past, name, holder));
        for (name, _) in Vec::from_iter(flags) {
            past.names.remove(&name);
        }
        let asides = store.asides()?;
        past.find_strays(&present, |id| {
            asides
                .iter()
                .map(|aside| in_transit(aside, id))
                .find(|path| path.symlink_metadata().is_ok())
        })?;
        Ok(Self {
            store,
            earlier,
            undone,
            past,
            present,
            renewals: Vec::new(),
            retrievals: Retrievals::default(),
        })
    }

    /// The one that began with the snapshot.
    pub fn first_interval(&self) -> &Interval {
        &self.undone[0]
    }

    /// Those that show without a look at any file's bytes.
    pub fn clashes(&self) -> io::Result<Vec<Clash>> {
        clash::find(&self.past, &self.present, &self.retrievals)
    }

    pub fn mapped(&self) -> io::Result<Vec<PathBuf>> {
        clash::find_mapped(&self.past, &self.present)
    }

    /// None show after a rollback that stopped half-way, which has taken files away itself.
    pub fn rotations(&self) -> Vec<Rotation> {
        match self.past.is_disturbed {
            true => Vec::new(),
            false => clash::find_rotations(&self.past, &self.present),
        }
    }

    /// What the replay may repeat, in words.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        let retrieved = self.retrievals.files().map(|id| {
            let name = self.past.files[&id].name.display();
            format!("another process has moved or removed {name}, so the replay goes on with a copy under that name")
        });
        self.rotations().into_iter().map(|rotation| rotation.to_string()).chain(retrieved)
    }

    /// Whether a name that another process has freed will give the job's answers again.
    pub fn retrieves(&self, name: &Path) -> bool {
        self.retrievals.answer_for(&self.past, name)
    }

    /// Changes nothing. Returns the files that may have held another writer's bytes too.
    pub fn check(
        &mut self,
        stores: &Stores,
        pins: &Pins,
        roots: &[PathBuf],
        is_fed: impl Fn(&Path) -> bool,
    ) -> io::Result<Vec<PathBuf>> {
        let stories = checksums::stories(&self.undone)?;
        self.retrievals = Retrievals::find(&self.past, self.store, pins, roots, &stories)?;
        let (mut clashes, mut unproved) = (Vec::new(), BTreeSet::new());
        // After a rollback that stopped half-way, the files no longer match the ledgers.
        if !self.past.is_disturbed {
            clashes = self.clashes()?;
            let is_local = is_local(&self.store.directory);
            for (name, clash) in
                clash::find_by_checksums(&self.past, &self.present, &stories, is_local)?
            {
                clashes.extend(clash);
                unproved.insert(name);
            }
        }
        if let Some(clash) = clashes.iter().find(|clash| clash.is_certain) {
            return Err(io::Error::other(clash.to_string()));
        }
        if let Some(rotation) = self.rotations().iter().find(|rotation| rotation.is_certain) {
            return Err(io::Error::other(rotation.to_string()));
        }
        if let Some(name) = unproved.iter().find(|name| !is_fed(name)) {
            return Err(io::Error::other(clash::explain_unproved(name)));
        }
        self.renewals = renewal::plan(&self.past, &self.present, stores, roots)?;
        Ok(clashes.into_iter().map(|clash| clash.name).collect())
    }

    pub fn run(mut self, timeline: Timeline, passage: &Passage) -> io::Result<()> {
        let last = self.undone.last().expect("the snapshot has an interval");
        let confirm = || self.store.confirm(Notice { timeline, snapshot: None });
        confirm()?;
        last.mark_disturbed()?;
        let successors = &renewal::prepare(&self.renewals, &mut self.past, last)?;
        caches::list_changes(&self.past, last)
            .map_err(explain("write in", &self.store.directory))?;
        self.present.0.extend(
            Present::of(self.renewals.iter().flat_map(|it| &it.names), self.store.root())?.0,
        );
        let aside = &Aside { directory: self.store.aside(timeline), root: self.store.root() };
        let (past, parking) = (&self.past, &self.first_interval().directory);
        Restorer {
            store: self.store,
            past,
            present: &self.present,
            successors,
            aside,
            parking,
            passage,
            confirm: &confirm,
        }
        .run()?;
        self.retrievals.run(past, self.store, confirm)?;
        self.earlier.last().map_or(Ok(()), |earlier| self.account_to(earlier, successors))
    }

    /// To a rollback that goes further back, what this one has done is the job's doing.
    fn account_to(
        &self,
        earlier: &Interval,
        successors: &HashMap<FileId, PathBuf>,
    ) -> io::Result<()> {
        let (mut amendments, is_local) = (Vec::new(), is_local(&self.store.directory));
        let mut trail = Trail::create(earlier, WriterId(rand::random()), is_local)?;
        // A file that was renewed is as the ranks left it, and the earlier records are about that one.
        if !successors.is_empty() {
            let annexes = Annexes::of(self.store)?;
            self.undone.iter().try_for_each(|later| past::merge(earlier, later, &annexes))?;
            amendments.extend(self.present.0.iter().map(|(name, holder)| {
                Line::Name(NameId::of(name), Traffic::Leaving(holder.birth))
            }));
            // The merge has brought the trails of undone calls.
            self.past.account.files.keys().try_for_each(|&id| trail.note_undone(id))?;
            for (&id, copy) in successors {
                let copy = Found::named(copy.clone())?;
                trail.adopt(FileId { inode: copy.stat.stx_ino, ..id }, &copy)?;
            }
        }
        for id in self.retrievals.files() {
            let name = &self.past.files[&id].name;
            for copy in Present::of([name].into_iter(), self.store.root())?.0.values() {
                let history = [Traffic::Leaving(copy.birth), Traffic::Arrived(copy.birth)];
                amendments.extend(history.map(|traffic| Line::Name(NameId::of(name), traffic)));
                amendments.push(Line::File(copy.id, Tally::as_found(&copy.found)));
                trail.adopt(copy.id, &Found::named(name.clone())?)?;
            }
        }
        let filled = self.past.names.iter().filter(|(_, was)| **was != Was::Absent);
        let present = Present::of(filled.map(|(name, _)| name), self.store.root())?;
        let arrivals = present
            .0
            .iter()
            .map(|(name, holder)| Line::Name(NameId::of(name), Traffic::Arrived(holder.birth)));
        let tally = |&&id: &&FileId| {
            let whereabouts = self.past.locate(id)?;
            let path = successors.get(&id).map(PathBuf::as_path).or(whereabouts.path());
            let Some(found) = path.and_then(|path| Found::named(path.into()).ok()) else {
                return Ok(None);
            };
            Ok(Some(Line::File(
                FileId { inode: found.stat.stx_ino, ..id },
                Tally::as_found(&found),
            )))
        };
        let tallies = in_parallel(&Vec::from_iter(self.past.files.keys()), tally)?;
        let trust = Trust::of_complete(is_local);
        Ledger::save(
            earlier,
            trust,
            arrivals.chain(amendments).chain(tallies.into_iter().flatten()),
        )
    }
}
