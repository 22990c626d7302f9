//! How things stood at a snapshot, as its interval and all later ones tell it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{ReadSet, Records};
use causeway_watch::Found;

use crate::account::Account;
use crate::attributes::Attributes;
use crate::clash::Clash;
use crate::directory_times::DirectoryTime;
use crate::disk::{self, Entry, in_parallel, tolerate};
use crate::durability::is_synced;
use crate::identity::{Birth, FileId, own_kernel};
use crate::inputs::{self, Notes};
use crate::interval::Interval;
use crate::keeping::Annexes;
use crate::ledger::Trust;
use crate::link_record;
use crate::listing_order::ListingOrder;
use crate::plan::{Plan, Successor};
use crate::present::Present;
use crate::record::{Key, NameId, Shape, Was};
use crate::remains::is_hidden;

/// Of several records about one thing, the earliest holds.
#[derive(Default)]
pub struct Past {
    /// Those that the job has changed. A directory comes before what it holds.
    pub names: BTreeMap<PathBuf, Was>,
    /// The store's names for the files of `names`.
    pub kept: HashMap<FileId, PathBuf>,
    /// Those of them that could not be linked. The name in `kept` is the only one that such a file has.
    pub strays: HashSet<FileId>,
    pub files: BTreeMap<FileId, OldFile>,
    /// The records of attributes, by their keys.
    pub attributes: HashMap<Key, Attributes>,
    /// The first record of each directory's time.
    directory_times: HashMap<Key, PathBuf>,
    /// The same for the order of its listing.
    orders: HashMap<Key, PathBuf>,
    /// What the job has been told about the files.
    pub reads: ReadSet,
    /// The names in `reads` that were on a disk which only one host has: another, with its kernel, or this one.
    pub on_other_disks: HashMap<NameId, u64>,
    pub on_own_disk: HashSet<NameId>,
    pub account: Account,
    /// That of a rollback which has not been committed.
    pub plan: Option<Plan>,
    /// Whether a rollback may have changed some of the files already.
    pub is_half_undone: bool,
    /// An interval that has given up its old bytes and files.
    spent: Option<PathBuf>,
}

fn lack() -> io::Error {
    io::Error::other("another process has deleted some of its records")
}

pub struct OldFile {
    /// Its name when the job first changed it.
    pub name: PathBuf,
    pub shape: Shape,
    pub whole: Option<PathBuf>,
    /// These go on top of `whole`.
    pub blocks: BTreeMap<u64, PathBuf>,
}

impl OldFile {
    pub fn has_bytes(&self) -> bool {
        self.whole.is_some() || !self.blocks.is_empty()
    }

    pub fn differs_from(&self, now: &Found) -> bool {
        self.has_bytes() || now.stat.stx_size != self.shape.size
    }

    /// Whether it was changed through a temporary name, or after its removal, for which NFS and Linux make up names.
    pub fn is_nameless(&self) -> bool {
        let last = self.name.file_name().unwrap_or_default().as_encoded_bytes();
        self.shape.has_exempt_name || last.starts_with(b".nfs") || last.ends_with(b" (deleted)")
    }

    /// Whether this is the file, and not a later one with its number.
    pub fn is(&self, id: FileId, found: &Found) -> bool {
        found.stat.stx_ino == id.inode && self.shape.birth.is_none_or(|birth| birth.is_of(found))
    }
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
        let mut reads = inputs::read(interval, &keys)?;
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

    /// Whether it has only notes and ledgers for some of the time.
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

    /// The same for one file, which has had that name. It goes by the ledgers, since a survey drops from `names` an empty
    /// file that is newer than they are.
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

    /// Gives `file` the attributes that were saved under a key, if any were.
    pub fn restore_attributes(&self, key: Key, file: &Path) -> io::Result<()> {
        self.attributes.get(&key).map_or(Ok(()), |attributes| attributes.restore(file))
    }

    /// Gives kept links, pipes and sockets their old attributes.
    pub fn restore_special_files(&self) -> io::Result<()> {
        for (&id, kept) in &self.kept {
            let Some(attributes) = self.attributes.get(&Key::Attributes(id)) else { continue };
            match kept.symlink_metadata()?.file_type() {
                kind if kind.is_symlink() => attributes.restore_link(kept)?,
                kind if !kind.is_file() => attributes.restore(kept)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Only a directory's owner can set its time, and one that the job has made has gone.
    pub fn restore_directory_times(&self) -> io::Result<()> {
        let restore = |record: &&PathBuf| {
            let (time, name) = link_record::read::<DirectoryTime>(record)?;
            let _ = time.restore(&name, &self.names);
            Ok(())
        };
        in_parallel(&Vec::from_iter(self.directory_times.values()), restore).map(drop)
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
}

fn read_names(interval: &Interval, keys: &[Key]) -> io::Result<Vec<(Was, PathBuf)>> {
    let named = Vec::from_iter(keys.iter().filter(|key| matches!(key, Key::Name(_))));
    in_parallel(&named, |&&key| interval.read(key))
}

fn read_file(interval: &Interval, id: FileId) -> io::Result<OldFile> {
    let (shape, name) = interval.read(Key::Shape(id))?;
    Ok(OldFile { name, shape, whole: None, blocks: BTreeMap::new() })
}

/// Without their bytes.
fn read_files(interval: &Interval, keys: &[Key]) -> io::Result<Vec<(FileId, OldFile)>> {
    let shaped = keys.iter().filter(|key| matches!(key, Key::Shape(_))).filter_map(Key::file);
    in_parallel(&Vec::from_iter(shaped), |&id| Ok((id, read_file(interval, id)?)))
}

/// Drops an interval's records of the files whose numbers other files have in the next.
fn forget_dead_files(earlier: &Interval, later: &Interval) -> io::Result<()> {
    let (ours, mut shared, mut dead) = (earlier.keys()?, later.keys()?, HashSet::new());
    shared.retain(|key| ours.binary_search(key).is_ok());
    for (id, new) in read_files(later, &shared)? {
        let old = read_file(earlier, id)?;
        if old.shape.is_of_other_file(&new.shape) {
            let name = Key::Name(NameId::of(&old.name));
            // No rollback to here could bring it back.
            if !(old.is_nameless() || earlier.has(name)? || later.has(name)?) {
                return earlier.mark_damaged();
            }
            dead.insert(id);
        }
    }
    let mut account = Account::default();
    if dead.is_empty() || !account.read(earlier, &ours)? {
        return Ok(());
    }
    let (gone, staying): (Vec<_>, Vec<_>) =
        ours.iter().partition(|key| key.file().is_some_and(|id| dead.contains(&id)));
    account.save(earlier, &staying)?;
    // A shape goes last, so that a merge which stops here finds the rest again.
    let (shapes, others): (Vec<_>, Vec<_>) =
        gone.iter().partition(|key| matches!(key, Key::Shape(_)));
    others.into_iter().chain(shapes).try_for_each(|&key| std::fs::remove_file(earlier.path(key)))
}

/// Moves into an interval what only the next one knows. Until that is discarded, both together still
/// say the same at every step.
pub fn merge(earlier: &Interval, later: &Interval, annexes: &Annexes) -> io::Result<()> {
    forget_dead_files(earlier, later)?;
    let (ours, theirs) = (earlier.keys()?, later.keys()?);
    let knows = |key: &Key| ours.binary_search(key).is_ok();
    let mut account = Account::default();
    let is_whole = account.read(earlier, &ours)?;
    // Of several ledgers, some might outlast the others that made up for their lines.
    if ours.iter().filter(|key| matches!(key, Key::Ledger(_))).count() == 1 {
        account.compact(earlier);
    }
    if !(account.read(later, &theirs)? && is_whole) {
        return earlier.mark_damaged();
    }
    let take = |&key: &Key| {
        match key {
            Key::Ledger(_) => return Ok(()),
            Key::Block(id, _) if knows(&Key::Whole(id)) => return Ok(()),
            Key::Name(_) => {
                if let (Was::File { id, .. }, _) = later.read(key)? {
                    annexes.hand_over(later, earlier, id)?;
                }
            }
            _ => {}
        }
        let linked = std::fs::hard_link(later.path(key), earlier.path(key));
        tolerate(io::ErrorKind::AlreadyExists, linked)
    };
    let (mut notes, mut reads) = (Notes::new(earlier.clone()), inputs::read(later, &theirs)?);
    if !is_synced(later) {
        reads.allow_for_late_calls(&mut notes)?;
    }
    let named = read_names(later, &theirs)?;
    reads.originals.extend(named.into_iter().map(|(was, name)| (name, was.into())));
    notes.absorb(&reads, |_| {
        theirs.iter().filter(|key| !knows(key) && !key.is_note()).try_for_each(take)
    })?;
    account.save(earlier, &earlier.keys()?)
}
