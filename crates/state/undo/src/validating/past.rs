//! How things stood at a snapshot, as its interval and all later ones tell it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{FileId, ReadSet};
use causeway_watch::Found;

use crate::base::account::Account;
use crate::base::attributes::Attributes;
use crate::base::disk::{self, Entry, in_parallel, is_hidden};
use crate::base::identity::{Birth, own_kernel};
use crate::base::intent_log::Trust;
use crate::base::listing_order::ListingOrder;
use crate::base::old_file::{OldFile, read_files, read_names};
use crate::base::parking::Parking;
use crate::base::plan::{Plan, Successor};
use crate::base::record::{Key, NameId, Was};
use crate::base::store::interval::{Interval, is_synced};
use crate::base::store::keeping::Annexes;
use crate::base::{link_record, notes};
use crate::validating::clash::Clash;
use crate::validating::present::Present;

/// Of several records about one thing, the earliest holds.
#[derive(Default)]
pub struct Past {
    /// The names that the job has changed. A directory comes before what it holds.
    pub names: BTreeMap<PathBuf, Was>,
    /// The store's names for the files of `names`.
    pub kept: HashMap<FileId, PathBuf>,
    /// The kept files that could not be linked. The name in `kept` is the only one that such a file has.
    pub strays: HashSet<FileId>,
    pub files: BTreeMap<FileId, OldFile>,
    /// The records of attributes, by their keys.
    pub attributes: HashMap<Key, Attributes>,
    /// The first record of each directory's time.
    pub directory_times: HashMap<Key, PathBuf>,
    /// The first record of the order of each directory's listing.
    orders: HashMap<Key, PathBuf>,
    /// What the job has been told about the files.
    pub reads: ReadSet,
    /// The names in `reads` that were on a disk which only one host has: another, with its kernel, or this one.
    pub on_other_disks: HashMap<NameId, u64>,
    pub on_own_disk: HashSet<NameId>,
    pub account: Account,
    /// The plan of a rollback that has not been committed.
    pub plan: Option<Plan>,
    /// Whether a rollback may have changed some of the files already.
    pub is_half_undone: bool,
    /// An interval that has given up its old bytes and files.
    spent: Option<PathBuf>,
}

fn lack() -> io::Error {
    io::Error::other("another process has deleted some of its records")
}

/// Where a file whose bytes or shape the job has changed is now.
pub enum Whereabouts<'a> {
    Kept(&'a Path),
    InPlace(Entry),
    /// It was made after the snapshot, and goes with its name. Or it is temporary, and an image has it.
    New,
    /// Somebody else has moved, removed or replaced it.
    Gone,
}

impl Whereabouts<'_> {
    pub fn path(&self) -> Option<&Path> {
        match self {
            Self::Kept(path) => Some(path),
            Self::InPlace(entry) => Some(&entry.path),
            Self::New | Self::Gone => None,
        }
    }

    /// The file, if it is a regular one.
    pub fn regular(&self) -> io::Result<Option<Found>> {
        let found = self.path().map(|path| Found::named(path.into())).transpose()?;
        Ok(found.filter(|found| found.kind().is_file()))
    }

    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Gone)
    }
}

impl Past {
    /// The `earlier` intervals stay, and are not undone.
    pub fn read(earlier: &[Interval], undone: &[Interval], annexes: &Annexes) -> io::Result<Self> {
        debug_assert!(
            earlier.iter().chain(undone).is_sorted(),
            "the earliest record must be read first"
        );
        let (mut past, mut names) = (Self::default(), BTreeMap::new());
        for interval in undone {
            let named = past.add(interval).map_err(disk::explain("read", &interval.directory))?;
            for (was, name) in named {
                names.entry(name).or_insert((was, interval));
            }
        }
        // A record is made before its call, which may have failed.
        let is_changed = |name: &PathBuf| {
            let history = past.account.names.get(&NameId::of(name));
            past.account.trust == Trust::Partial || history.is_some_and(|it| it.is_changed)
        };
        names.retain(|name, _| is_changed(name));
        let keeping = names.values().filter_map(|&(was, interval)| match was {
            Was::File { id, .. } => Some((id, interval)),
            _ => None,
        });
        let find = |&(id, interval): &_| Ok(annexes.find(interval, id)?.map(|kept| (id, kept)));
        past.kept.extend(in_parallel(&Vec::from_iter(keeping), find)?.into_iter().flatten());
        past.names.extend(names.into_iter().map(|(name, (was, _))| (name, was)));
        // A file that has no name of its own any more may come back in a rollback to an earlier snapshot.
        for (&id, _) in past.files.iter().filter(|(_, old)| old.is_nameless()) {
            for interval in earlier {
                if let Some(kept) = annexes.find(interval, id)? {
                    past.kept.entry(id).or_insert(kept);
                }
            }
        }
        Ok(past)
    }

    /// Returns the records of names.
    fn add(&mut self, interval: &Interval) -> io::Result<Vec<(Was, PathBuf)>> {
        let keys = interval.keys()?;
        if !self.account.read(interval, &keys)? {
            self.spent = Some(
                interval.has_given_way().then(|| interval.directory.clone()).ok_or_else(lack)?,
            );
        }
        self.plan = self.plan.take().or(Plan::load(interval)?);
        self.is_half_undone |= self.plan.is_some() || interval.is_disturbed();
        let (named, mut files) = (read_names(interval, &keys)?, read_files(interval, &keys)?);
        let names: HashSet<_> = named.iter().map(|(_, name)| name).collect();
        for (id, later) in &files {
            let Some(dead) =
                self.files.get(id).filter(|it| it.shape.is_of_other_file(&later.shape))
            else {
                continue;
            };
            let name = &dead.name;
            if !(dead.is_nameless()
                || names.contains(name)
                || self.reads.originals.contains_key(name))
            {
                return Err(Clash::of_lost_file(name).into());
            }
            self.files.remove(id);
            self.attributes.remove(&Key::Attributes(*id));
            self.reads.edited.remove(id);
        }
        files.retain(|(id, _)| !self.files.contains_key(id));
        let mut reads = notes::read(interval, &keys)?;
        if !is_synced(interval) {
            let Ok(()) = reads.allow_for_late_calls(&mut self.reads);
        }
        reads
            .edited
            .extend(files.iter().map(|(id, old)| (*id, old.shape.edited(old.name.clone()))));
        self.files.extend(files);
        let is_wanted = |key: &&Key| {
            matches!(key, Key::Attributes(_) | Key::DirectoryAttributes(_))
                && !self.attributes.contains_key(key)
        };
        let wanted = Vec::from_iter(keys.iter().filter(is_wanted));
        self.attributes.extend(in_parallel(&wanted, |&&key| Ok((key, interval.read(key)?.0)))?);
        // Blocks sort before the whole file, so only an earlier interval's whole file hides them.
        for &key in &keys {
            let (Key::Block(id, _) | Key::Whole(id)) = key else { continue };
            let Some(file) = self.files.get_mut(&id).filter(|file| file.whole.is_none()) else {
                continue;
            };
            match key {
                Key::Block(_, index) => {
                    _ = file.blocks.entry(index).or_insert_with(|| interval.path(key))
                }
                _ => file.whole = Some(interval.path(key)),
            }
        }
        let here = own_kernel();
        for &key in &keys {
            match key {
                Key::DirectoryTime(_) => {
                    _ = self.directory_times.entry(key).or_insert_with(|| interval.path(key))
                }
                Key::Order(_) => _ = self.orders.entry(key).or_insert_with(|| interval.path(key)),
                Key::OnDisk(name, kernel) if kernel == here => _ = self.on_own_disk.insert(name),
                Key::OnDisk(name, kernel) => _ = self.on_other_disks.insert(name, kernel),
                _ => {}
            }
        }
        reads.originals.extend(named.iter().map(|(was, name)| (name.clone(), (*was).into())));
        self.reads.append(&reads);
        if interval.has_given_way() {
            let is_freed = |id: &FileId| keys.binary_search(&Key::FirstName(*id)).is_err();
            for id in named.iter().filter_map(|(was, _)| was.file()).filter(is_freed) {
                self.reads.first_names.remove(&id);
            }
        }
        Ok(named)
    }

    /// Whether it has only notes and intent logs for some of the time.
    pub fn has_given_way(&self) -> bool {
        self.spent.is_some()
    }

    /// Fails if it has given way.
    pub fn require_old_states(&self) -> io::Result<()> {
        self.spent.as_ref().map_or(Ok(()), |interval| Err(disk::explain("read", interval)(lack())))
    }

    /// How many files the job has put under a name, and how many it has taken away.
    pub fn turns(&self, name: &Path) -> (u64, u64) {
        self.account.names.get(&NameId::of(name)).map_or((0, 0), |history| history.turns())
    }

    /// Whether a name would stand for a file now, had only the job changed it.
    pub fn is_left_filled(&self, name: &Path) -> bool {
        let known = self.names.get(name).zip(self.account.names.get(&NameId::of(name)));
        known.is_none_or(|(&was, history)| history.has_left_a_file(was))
    }

    /// Whether a name would still stand for this file, had only the job changed it. It goes by the intent logs, since
    /// a survey drops from `names` an empty file that is newer than they are.
    pub fn is_left_with(&self, name: &Path, file: &Birth) -> bool {
        let history = self.account.names.get(&NameId::of(name)).filter(|it| it.is_changed);
        let was_first = self.names.get(name).is_some_and(|was| was.may_be(file));
        history.is_none_or(|history| {
            (was_first || history.arrivals().any(|it| it.may_be(file)))
                && !history.departures().any(|it| it.may_be(file))
        })
    }

    /// Whether the job has asked about a name, or listed its directory, only on other hosts' own disks.
    pub fn is_out_of_reach(&self, name: &Path) -> bool {
        let listed = name.parent().filter(|parent| self.reads.listings.contains_key(*parent));
        let mut ids = [name].into_iter().chain(listed).map(NameId::of);
        ids.any(|id| self.on_other_disks.contains_key(&id) && !self.on_own_disk.contains(&id))
    }

    /// Finds the files that no link keeps, under the names that the job gave them, or else `in_transit`.
    pub fn find_strays(
        &mut self,
        present: &Present,
        in_transit: impl Fn(FileId, &Path, &Self) -> Option<PathBuf>,
    ) -> io::Result<()> {
        let names = present.names();
        for (name, was) in &self.names {
            let (Was::File { id, .. }, false) = (*was, self.is_kept(*was)) else { continue };
            // The journal has let go of that file, so its number may be another's.
            if self.has_given_way() && !self.reads.first_names.contains_key(&id) {
                continue;
            }
            let found =
                names.get(&id).map(|names| names[0].into()).or_else(|| in_transit(id, name, self));
            let cause =
                || format!("another process has taken the file that was {}", name.display());
            self.kept.insert(id, found.ok_or_else(|| io::Error::other(cause()))?);
            self.strays.insert(id);
        }
        Ok(())
    }

    pub fn successor(&self, id: FileId) -> Option<&Successor> {
        self.plan.as_ref()?.successors.get(&id)
    }

    /// The nearest name above this one that stood for no directory at the snapshot.
    pub fn new_directory_above<'a>(&self, name: &'a Path) -> Option<&'a Path> {
        let is_new = |it: &&Path| {
            self.names.get(*it).is_some_and(|was| !matches!(was, Was::Directory { .. }))
        };
        name.ancestors().skip(1).find(is_new)
    }

    fn is_kept(&self, was: Was) -> bool {
        matches!(was, Was::File { id, .. } if self.kept.contains_key(&id))
    }

    /// Nothing, if the job has not listed it.
    pub fn listing_order(&self, directory: &Path) -> io::Result<Option<ListingOrder>> {
        let record = self.orders.get(&Key::Order(NameId::of(directory)));
        record.map(|record| Ok(link_record::read(record)?.0)).transpose()
    }

    pub fn locate(&self, id: FileId) -> io::Result<Whereabouts<'_>> {
        if let Some(kept) = self.kept.get(&id) {
            return Ok(Whereabouts::Kept(kept));
        }
        let old = &self.files[&id];
        if self.names.contains_key(&old.name) {
            return Ok(Whereabouts::New);
        }
        Ok(match Entry::taken(&old.name)? {
            Some((_, found)) if found.stat.stx_nlink == 1 && is_hidden(&old.name) => {
                Whereabouts::New
            }
            Some((entry, found)) if old.is(id, &found) => Whereabouts::InPlace(entry),
            _ if old.is_nameless() => Whereabouts::New,
            _ => Whereabouts::Gone,
        })
    }

    /// Where a rollback leaves what this name stood for.
    pub fn resting_place(&self, parking: &Parking, name: &Path) -> PathBuf {
        let Some(directory) = self.new_directory_above(name) else { return name.into() };
        parking.place(directory).join(name.strip_prefix(directory).expect("it is an ancestor"))
    }
}
