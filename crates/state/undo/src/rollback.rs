//! One store's part in a rollback: first what it would do, and then doing it.

mod preparing;

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_watch::{Found, Stores, is_local, is_unwritable};
use causeway_wire::{SnapshotId, Timeline};

use crate::account::History;
use crate::aside::Aside;
use crate::checksums::{self, Trail};
use crate::clash::{self, Clash, Rotation};
use crate::disk::in_parallel;
use crate::identity::FileId;
use crate::interval::Interval;
use crate::keeping::Annexes;
use crate::layout::{self, Layout};
use crate::ledger::{Ledger, LeftMode, Life, Line, Tally, Traffic, Trust, WriterId};
use crate::parking::Parking;
use crate::passage::Passage;
use crate::past::{self, Past};
use crate::places::Places;
use crate::plan::{Plan, Successor};
use crate::present::Present;
use crate::record::{Key, NameId, Shape, Was};
use crate::renewal::{self, Renewal};
use crate::restore::Restorer;
use crate::retrieval::{Pins, Retrievals};
use crate::store::Store;
use crate::{Question, boots, caches, locks, other_writers};

pub struct Rollback<'a> {
    pub store: &'a Store,
    earlier: Vec<Interval>,
    undone: Vec<Interval>,
    pub past: Past,
    pub present: Present,
    renewals: Vec<Renewal>,
    retrievals: Retrievals,
}

impl<'a> Rollback<'a> {
    /// Changes nothing.
    pub fn survey(store: &'a Store, snapshot: SnapshotId) -> io::Result<Self> {
        let this = Self::survey_notes(store, snapshot)?;
        this.past.require_old_states().map(|()| this)
    }

    /// The same, for a look at what the job has done and seen. That outlasts the old states.
    pub fn survey_notes(store: &'a Store, snapshot: SnapshotId) -> io::Result<Self> {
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
        if present.0.iter().any(|(name, holder)| clash::is_others_flag(&past, name, holder)) {
            // A job that runs may have made the file since its ledgers were read.
            let later = Past::read(&earlier, &undone, &Annexes::of(store)?)?;
            let flags = present.0.extract_if(|name, holder| {
                [&past, &later].iter().all(|past| clash::is_others_flag(past, name, holder))
            });
            for (name, _) in Vec::from_iter(flags) {
                past.names.remove(&name);
            }
        }
        let strays = past.find_strays(&present, |id, name, past| {
            let is_it = |path: &PathBuf| {
                Found::named(path.clone()).is_ok_and(|it| it.stat.stx_ino == id.inode)
            };
            [store.transit(id), Parking::of(store).resting_place(past, name)]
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

    /// Those that show without a look at any file's bytes.
    pub fn clashes(&self) -> io::Result<Vec<Clash>> {
        clash::find(&self.past, &self.present, &self.retrievals)
    }

    /// Only the user knows whether a [replaced](Self::is_replaced) file was compressed, or edited.
    pub fn judge_replacements(&self, clashes: &mut [Clash], is_fed: impl Fn(&Path) -> bool) {
        for clash in clashes.iter_mut().filter(|it| self.is_replaced(&it.name)) {
            clash.is_replacement = true;
            clash.is_certain &= !is_fed(&clash.name);
        }
    }

    pub fn mapped(&self) -> io::Result<Vec<PathBuf>> {
        clash::find_mapped(&self.past, &self.present)
    }

    /// None show after a rollback that stopped half-way, which has taken files away itself.
    pub fn rotations(&self) -> Vec<Rotation> {
        match self.past.is_half_undone {
            true => Vec::new(),
            false => clash::find_rotations(&self.past, &self.present),
        }
    }

    /// What the replay may repeat, in words.
    fn warnings(&self) -> impl Iterator<Item = String> {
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
        places: &Places,
        pins: &Pins,
        is_fed: impl Fn(&Path) -> bool + Sync,
    ) -> io::Result<Vec<PathBuf>> {
        let (stores, roots) =
            (places.stores(), Vec::from_iter(places.roots.iter().map(PathBuf::from)));
        let mut stories = checksums::stories(&self.undone)?;
        if self.past.is_half_undone {
            let older = stories.iter_mut().filter(|(id, _)| self.past.files.contains_key(id));
            older.for_each(|(_, story)| story.allow_for_undoing());
        }
        self.retrievals =
            Retrievals::find(&self.past, self.first_interval(), pins, &roots, &mut stories)?;
        let (mut clashes, mut unproved) = (self.clashes()?, BTreeSet::new());
        let is_local = is_local(&self.store.directory);
        for (name, clash) in
            clash::find_by_checksums(&self.past, &self.present, &stories, is_local)?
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
            return Err(io::Error::other(clash::explain_unproved(name)));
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

    fn last_interval(&self) -> &Interval {
        self.undone.last().expect("the snapshot has an interval")
    }

    fn aside(&self, timeline: Timeline) -> Aside<'a> {
        Aside { directory: self.store.aside(timeline), root: self.store.root() }
    }

    /// Returns what the user should know, in words.
    pub fn run(&self, layout: &Layout, passage: &Passage) -> io::Result<Vec<String>> {
        let (past, present, interval) = (&self.past, &self.present, self.first_interval());
        let plan = past.plan.as_ref().expect("it has been prepared");
        Restorer {
            past,
            present,
            layout,
            plan,
            interval,
            aside: &self.aside(plan.timeline),
            passage,
        }
        .run()?;
        passage.confirm()?;
        self.earlier.last().map_or(Ok(()), |earlier| self.account_to(earlier, plan))?;
        Ok([plan.warnings.clone(), self.account_for_late_times()?].concat())
    }

    /// Only a file's owner can set its time, so another user's keeps that of the rollback. That is the job's doing too.
    fn account_for_late_times(&self) -> io::Result<Vec<String>> {
        let past = &self.past;
        let warnings = in_parallel(&Vec::from_iter(&past.files), |&(&id, old)| {
            let is_late =
                |now: Found| !now.is_own() && Shape::of(&now).modified != old.shape.modified;
            if past.successor(id).is_some() || !past.locate(id)?.regular()?.is_some_and(is_late) {
                return Ok(None);
            }
            if let Some(earlier) = self.earlier.last() {
                earlier.offer(Key::Shape(id), old.shape, &old.name)?;
            }
            let was_asked = past.reads.answers.contains_key(&(old.name.clone(), Question::Status));
            let name = old.name.display();
            Ok(was_asked.then(|| {
                format!("the replay finds {name} with a later time, which only its owner can set")
            }))
        })?;
        Ok(warnings.into_iter().flatten().collect())
    }

    /// Comes after its commit. `gzip` would refuse a copy that still had the journal's name too.
    pub fn release_successors(&self) {
        let copies = self.past.plan.iter().flat_map(|plan| plan.successors.values());
        let links = Vec::from_iter(copies.map(|copy| copy.path().into()));
        locks::note_unlinking(self.store, &links);
        for link in links {
            // Otherwise that goes with its interval.
            let _ = std::fs::remove_file(link);
        }
    }

    /// To a rollback that goes further back, what this one has done is the job's doing.
    fn account_to(&self, earlier: &Interval, plan: &Plan) -> io::Result<()> {
        let (past, is_local) = (&self.past, is_local(&self.store.directory));
        let (mut lines, mut trail) =
            (Vec::new(), Trail::create(earlier, WriterId(rand::random()), is_local)?);
        let mode_of = |id, file: &Found| Line::Mode(Life::of(id, file), LeftMode::of(file));
        let filled = past.names.iter().filter(|(_, was)| **was != Was::Absent);
        let now = Present::of(filled.map(|(name, _)| name), self.store.root())?;
        let is_retrieved =
            |was: &Was| matches!(was, Was::File { id, .. } if !past.kept.contains_key(id));
        let mut is_any_replaced = false;
        for (name, holder) in &now.0 {
            let (was, name) = (&past.names[name], NameId::of(name));
            lines.push(Line::Name(name, Traffic::Arrived(holder.birth)));
            lines.push(mode_of(holder.id, &holder.found));
            lines.extend(
                is_retrieved(was).then_some(Line::Name(name, Traffic::Leaving(holder.birth))),
            );
            is_any_replaced |= !is_retrieved(was) && !was.may_be(&holder.birth);
        }
        // The earlier records are about the file or directory that has been replaced, as the ranks left it.
        if is_any_replaced {
            let annexes = Annexes::of(self.store)?;
            self.undone.iter().try_for_each(|later| past::merge(earlier, later, &annexes))?;
            let left = self.present.0.iter();
            lines.extend(left.map(|(name, holder)| {
                Line::Name(NameId::of(name), Traffic::Leaving(holder.birth))
            }));
            for name in past
                .names
                .keys()
                .filter(|name| !self.present.0.contains_key(*name))
                .map(|it| NameId::of(it))
            {
                let archived =
                    past.account.names.get(&name).into_iter().flat_map(History::arrivals);
                lines.extend(archived.map(|file| Line::Name(name, Traffic::Leaving(file))));
            }
            // The merge has brought the trails of undone calls.
            past.account.files.keys().try_for_each(|&id| trail.note_undone(id))?;
        }
        for (&id, copy) in &plan.successors {
            let (id, copy) =
                (FileId { inode: copy.inode, ..id }, Found::named(copy.path().into())?);
            trail.adopt(id, &copy)?;
            lines.extend([Line::File(id, Tally::as_found(&copy)), mode_of(id, &copy)]);
        }
        let tally = |&&id: &&FileId| {
            let found = past.locate(id)?.path().and_then(|path| Found::named(path.into()).ok());
            Ok(found.map(|found| [Line::File(id, Tally::as_found(&found)), mode_of(id, &found)]))
        };
        let in_place = past.files.keys().filter(|id| !plan.successors.contains_key(id));
        lines
            .extend(in_parallel(&Vec::from_iter(in_place), tally)?.into_iter().flatten().flatten());
        Ledger::save(earlier, Trust::of_complete(is_local), lines.into_iter())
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
