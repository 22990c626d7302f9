//! One store as a rollback finds it, and the checks that the rollback must pass.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_watch::{Found, Stores, is_local, is_unwritable};
use causeway_wire::SnapshotId;

use crate::base::disk::in_parallel;
use crate::base::intent_log::Trust;
use crate::base::nfs_cache::ask_server;
use crate::base::parking::Parking;
use crate::base::plan::Successor;
use crate::base::record::{NameId, Was};
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;
use crate::base::store::keeping::Annexes;
use crate::base::store::{Store, boots};
use crate::base::trail;
use crate::validating::clash::Clash;
use crate::validating::clashes::{self, Rotation};
use crate::validating::layout::{self, Layout};
use crate::validating::other_writers;
use crate::validating::past::Past;
use crate::validating::present::Present;
use crate::validating::renewal::{self, Renewal};
use crate::validating::retrieval::{Pins, Retrievals};

pub struct StoreSurvey<'a> {
    pub store: &'a Store,
    pub earlier: Vec<Interval>,
    pub undone: Vec<Interval>,
    pub past: Past,
    pub present: Present,
    pub renewals: Vec<Renewal>,
    pub retrievals: Retrievals,
}

impl<'a> StoreSurvey<'a> {
    /// Changes nothing.
    pub fn of(store: &'a Store, snapshot: SnapshotId) -> io::Result<Self> {
        let this = Self::of_notes(store, snapshot)?;
        this.past.require_old_states().map(|()| this)
    }

    /// A survey for a look at what the job has done and seen. That outlasts the old states.
    pub fn of_notes(store: &'a Store, snapshot: SnapshotId) -> io::Result<Self> {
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
        forget_names(&past)?;
        let mut present = Present::of(past.names.keys(), store.root())?;
        if present.0.iter().any(|(name, holder)| clashes::is_others_flag(&past, name, holder)) {
            // A job that runs may have made the file since its intent logs were read.
            let later = Past::read(&earlier, &undone, &Annexes::of(store)?)?;
            let flags = present.0.extract_if(|name, holder| {
                [&past, &later].iter().all(|past| clashes::is_others_flag(past, name, holder))
            });
            for (name, _) in Vec::from_iter(flags) {
                past.names.remove(&name);
            }
        }
        let strays = past.find_strays(&present, |id, name, past| {
            let is_it = |path: &PathBuf| {
                Found::named(path.clone()).is_ok_and(|it| it.stat.stx_ino == id.inode)
            };
            [store.transit(id), past.resting_place(&Parking::of(store), name)]
                .into_iter()
                .find(is_it)
        });
        past.require_old_states().map_or(Ok(()), |()| strays)?;
        if past.is_half_undone {
            allow_for_undoing(&mut past, &mut present);
        }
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

    /// Whether another process has put a file in the place of the only one that the job has had under a free name.
    pub fn is_replaced(&self, name: &Path) -> bool {
        let both = self.past.account.names.get(&NameId::of(name)).zip(self.present.0.get(name));
        self.past.names.get(name) == Some(&Was::Absent)
            && both.is_some_and(|(history, holder)| {
                history.turns() == (1, 0) && !history.explains(Was::Absent, Some(holder.birth))
            })
    }

    /// The one that began with the snapshot.
    pub fn first_interval(&self) -> &Interval {
        &self.undone[0]
    }

    /// The clashes that show without a look at any file's bytes.
    pub fn clashes(&self) -> io::Result<Vec<Clash>> {
        clashes::find(&self.past, &self.present, &self.retrievals)
    }

    /// Only the user knows whether a [replaced](Self::is_replaced) file was compressed, or edited.
    pub fn judge_replacements(&self, clashes: &mut [Clash], is_fed: impl Fn(&Path) -> bool) {
        for clash in clashes.iter_mut().filter(|it| self.is_replaced(&it.name)) {
            clash.is_replacement = true;
            clash.is_certain &= !is_fed(&clash.name);
        }
    }

    pub fn mapped(&self) -> io::Result<Vec<PathBuf>> {
        clashes::find_mapped(&self.past, &self.present)
    }

    /// None show after a rollback that stopped half-way, which has taken files away itself.
    pub fn rotations(&self) -> Vec<Rotation> {
        match self.past.is_half_undone {
            true => Vec::new(),
            false => clashes::find_rotations(&self.past, &self.present),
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

    /// Whether a rollback to a later snapshot has put a copy of an archived file under this name. Only that fills a name
    /// with no record of what it stood for.
    pub fn has_retrieved_copy(&self, name: &Path) -> bool {
        let history = self.past.account.names.get(&NameId::of(name));
        !self.past.names.contains_key(name)
            && history
                .is_some_and(|it| it.arrivals().any(|copy| it.departures().any(|it| it == copy)))
    }

    /// Fails if the user could not finish it, as far as that shows while the job runs.
    pub fn foresee(
        &self,
        stores: &Stores,
        is_fed: &(impl Fn(&Path) -> bool + Sync),
    ) -> io::Result<()> {
        let past = &self.past;
        Layout::of(self.store, past, &self.present)?;
        in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
            let is_barred =
                |it: &Found| old.differs_from(it) && !it.is_own() && is_unwritable(&it.path);
            let whereabouts = past.locate(id)?;
            whereabouts
                .regular()?
                .filter(is_barred)
                .map_or(Ok(()), |_| Err(layout::denial(&old.name)))
        })?;
        renewal::foresee(past, &self.present, (self.store, stores), is_fed)
    }

    /// Changes nothing. Returns the files that may have held another writer's bytes too.
    pub fn check(
        &mut self,
        scope: &UndoScope,
        pins: &Pins,
        is_fed: impl Fn(&Path) -> bool + Sync,
    ) -> io::Result<Vec<PathBuf>> {
        let (stores, roots) =
            (scope.stores(), Vec::from_iter(scope.roots.iter().map(PathBuf::from)));
        let mut file_trails = trail::file_trails(&self.undone)?;
        if self.past.is_half_undone {
            let older = file_trails.iter_mut().filter(|(id, _)| self.past.files.contains_key(id));
            older.for_each(|(_, file_trail)| file_trail.allow_for_undoing());
        }
        self.retrievals =
            Retrievals::find(&self.past, self.first_interval(), pins, &roots, &mut file_trails)?;
        let (mut clashes, mut unproved) = (self.clashes()?, BTreeSet::new());
        let is_local = is_local(&self.store.directory);
        for (name, clash) in
            clashes::find_by_checksums(&self.past, &self.present, &file_trails, is_local)?
        {
            clashes.extend(clash);
            unproved.insert(name);
        }
        clashes.extend(self.changed_successor());
        self.judge_replacements(&mut clashes, &is_fed);
        if let Some(clash) = clashes.iter().find(|clash| clash.is_certain) {
            return Err(io::Error::other(clash.to_string()));
        }
        if let Some(rotation) = self.rotations().iter().find(|rotation| rotation.is_certain) {
            return Err(io::Error::other(rotation.to_string()));
        }
        if let Some(name) = unproved.iter().find(|name| !is_fed(name)) {
            return Err(io::Error::other(clashes::explain_unproved(name)));
        }
        self.foresee(&stores, &is_fed)?;
        other_writers::check(self.store, &self.past, &self.present, &is_fed)?;
        self.renewals = renewal::choose(
            &self.past,
            &self.present,
            (self.store, &stores),
            &roots,
            &self.retrievals,
            &is_fed,
        )?;
        Ok(BTreeSet::from_iter(clashes.into_iter().map(|clash| clash.name)).into_iter().collect())
    }

    /// No console writes to a copy once its plan is stored.
    fn changed_successor(&self) -> Option<Clash> {
        let is_changed =
            |copy: &Successor| Successor::at(copy.path()).is_ok_and(|now| now != *copy);
        let (&id, copy) = self.past.plan.as_ref()?.successors.iter().find(|it| is_changed(it.1))?;
        let recorded = self.past.names.iter().find(|(_, was)| was.inode() == Some(id.inode));
        let name = recorded.map(|it| it.0).or(self.past.files.get(&id).map(|old| &old.name));
        Some(Clash::of_successor(name.map_or(copy.path(), |name| name)))
    }

    pub fn last_interval(&self) -> &Interval {
        self.undone.last().expect("the snapshot has an interval")
    }
}

/// An earlier try may have given files their old sizes, stamped them, and put its copies in place.
fn allow_for_undoing(past: &mut Past, present: &mut Present) {
    for (id, old) in &past.files {
        if let Some(tally) = past.account.files.get_mut(id) {
            (tally.size_max, tally.stamp_max) = (tally.size_max.max(old.shape.size), u64::MAX);
        }
    }
    let copies = past.plan.iter().flat_map(|plan| &plan.successors);
    let copies: HashSet<_> = copies.map(|(&id, copy)| FileId { inode: copy.inode, ..id }).collect();
    present.0.retain(|_, holder| !copies.contains(&holder.id));
}

/// For the console, before it looks at what other hosts have made of the names that the job has changed or asked about.
pub fn forget_names(past: &Past) -> io::Result<()> {
    let names = past.names.keys().chain(past.reads.answers.keys().map(|(name, _)| name));
    let listed = past.reads.listings.keys().map(PathBuf::as_path);
    ask_server(names.flat_map(|name| name.ancestors().skip(1)).chain(listed)).map(drop)
}
