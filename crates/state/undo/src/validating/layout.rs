//! Works out how the recorded names get back what they stood for, and whether the user may do all of that.
//!
//! A directory goes back as itself, by one rename, with all that belongs in it. One that the job has made is
//! [parked](crate::base::parking), and so is what other processes have put under a name that the job has given one.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{FileId, Question};
use causeway_watch::{Found, is_unwritable};
use rustix::fs::Mode;

use crate::base::disk::{Entry, explain, is_store, parent};
use crate::base::parking::Parking;
use crate::base::plan::{Moves, Stage};
use crate::base::record::{NameId, Shape, Was};
use crate::base::store::Store;
use crate::validating::clash::Clash;
use crate::validating::past::Past;
use crate::validating::present::{Holder, Present};
use crate::validating::remains::Remains;

/// A name that gets a file after the moves, its path then, and the file.
pub type Filling = (PathBuf, PathBuf, FileId);

#[derive(Default)]
pub struct Layout {
    /// The names that files must leave before any directory moves.
    pub clearings: Vec<PathBuf>,
    pub moves: Moves,
    pub fillings: Vec<Filling>,
    /// The user's directories that bar their owner, by their names now, with their modes.
    pub closed: BTreeMap<PathBuf, u32>,
    /// The names for which a directory waits.
    pub parked: BTreeSet<PathBuf>,
    /// Other processes' files in those.
    pub waiting: Vec<PathBuf>,
}

struct Planner<'a> {
    store: &'a Store,
    /// The id of the store's mount.
    mount: u64,
    parking: Parking,
    past: &'a Past,
    /// The directories that have recorded names now.
    directories: BTreeMap<&'a Path, &'a Holder>,
    /// The old name of each of them that had one.
    homes: HashMap<&'a Path, &'a Path>,
    /// The directories whose entries change, by their names now.
    changed: BTreeSet<&'a Path>,
    layout: Layout,
}

impl Layout {
    /// Changes nothing. It fails if a rollback could not finish.
    pub fn of(store: &Store, past: &Past, present: &Present) -> io::Result<Self> {
        let directories = present.0.iter().filter(|(_, holder)| holder.found.kind().is_dir());
        let directories = BTreeMap::from_iter(directories.map(|(name, holder)| (&**name, holder)));
        let mut planner = Planner {
            store,
            mount: Found::at(store.root().into())?.stat.stx_mnt_id,
            parking: Parking::of(store),
            past,
            homes: find_homes(past, &directories),
            directories,
            changed: BTreeSet::new(),
            layout: Self::default(),
        };
        planner.make_room_for_strangers()?;
        planner.take_directories_out()?;
        planner.put_everything_back(present)?;
        planner.check_rights()?;
        Ok(planner.layout)
    }
}

fn find_homes<'a>(
    past: &'a Past,
    directories: &BTreeMap<&'a Path, &'a Holder>,
) -> HashMap<&'a Path, &'a Path> {
    let are_moved = past.plan.as_ref().is_some_and(|plan| plan.stage == Stage::Moved);
    let by_id = HashMap::<_, _>::from_iter(directories.iter().map(|(&name, it)| (it.id, name)));
    let mut homes = HashMap::new();
    for (name, was) in &past.names {
        let (name, Was::Directory { id, .. }) = (name.as_path(), was) else { continue };
        let now = match are_moved {
            true => directories.contains_key(name).then_some(name),
            false => by_id.get(id).copied().filter(|now| was.may_be(&directories[now].birth)),
        };
        // Another process may have moved it from one recorded name to another.
        if let Some(now) = now.filter(|&now| now == name || !homes.contains_key(now)) {
            homes.insert(now, name);
        }
    }
    homes
}

impl<'a> Planner<'a> {
    /// Where a directory ends up.
    fn fate(&self, directory: &Path) -> PathBuf {
        match self.homes.get(directory) {
            Some(home) => self.past.resting_place(&self.parking, home),
            None if self.directories.contains_key(directory) => self.parking.place(directory),
            None => directory.into(),
        }
    }

    /// Where the holder of a name ends up if it stays in its directory.
    fn carried(&self, name: &Path) -> PathBuf {
        self.fate(parent(name)).join(name.file_name().unwrap_or_default())
    }

    fn is_moved(&self, directory: &Path) -> bool {
        self.directories.contains_key(directory) && self.carried(directory) != self.fate(directory)
    }

    /// The replay's first directory of that name gets what waits, so it must be the only one.
    fn can_wait(&self, name: &Path) -> bool {
        let history = self.past.account.names.get(&NameId::of(name));
        let (arrivals, removals) = history.map_or((0, 0), |history| history.turns());
        let (was_taken, is_free) =
            (self.past.names[name] != Was::Absent, !self.directories.contains_key(name));
        let near = name.ancestors().skip(1).find_map(|path| Found::at(path.into()).ok());
        arrivals <= 1
            && removals <= u64::from(was_taken) + u64::from(is_free)
            && near.is_some_and(|near| near.stat.stx_mnt_id == self.mount)
    }

    /// Whether the job knows of an entry that it has not made, and so might miss it before its directory is back.
    fn is_used(&self, entry: &Path) -> bool {
        let (past, reads) = (self.past, &self.past.reads);
        let asked =
            reads.answers.range((entry.into(), Question::Kind)..).map(|((name, _), _)| name);
        let changed = past.names.range(entry.to_owned()..).map(|(name, _)| name);
        reads.listings.contains_key(parent(entry))
            || asked.take(1).chain(changed.take(1)).any(|name| name.starts_with(entry))
            || past.files.values().any(|old| old.name.starts_with(entry))
    }

    fn make_room_for_strangers(&mut self) -> io::Result<()> {
        let past = self.past;
        let (remains, mut shifts) = (Remains::of(past), Vec::new());
        for (&name, holder) in
            self.directories.iter().filter(|it| self.homes.get(it.0) != Some(it.0))
        {
            let entry = Entry::reach(name)?;
            for inner in entry.path.read_dir().map_err(explain("list", name))? {
                let inner = inner?;
                let last = inner.file_name();
                let stranger = name.join(&last);
                if past.names.contains_key(&stranger)
                    || remains.has(&inner)
                    || is_store(&last) && self.homes.contains_key(name)
                {
                    continue;
                } else if !self.can_wait(name) || holder.id.volume != 0 || self.is_used(&stranger) {
                    return Err(Clash::of_stranger(&stranger).into());
                } else if self.homes.contains_key(name) {
                    shifts.push((name, Found::named(stranger.clone())?));
                }
                self.layout.waiting.push(stranger);
            }
        }
        let mut stand_ins = BTreeSet::from_iter(shifts.iter().map(|&(name, _)| name));
        for (name, _) in past.names.iter().filter(|(_, was)| **was != Was::Absent) {
            let Some(directory) = past.new_directory_above(name) else { continue };
            if stand_ins.insert(directory) && !self.can_wait(directory) {
                return Err(Clash::of_stranger(name).into());
            }
            self.layout.waiting.push(name.clone());
        }
        // An earlier rollback's would come back with the wrong directory.
        if past.plan.is_none()
            && let Some(name) =
                self.parking.waiting()?.iter().find(|it| past.names.contains_key(parent(it)))
        {
            return Err(Clash::of_stranger(name).into());
        }
        stand_ins
            .retain(|name| self.homes.contains_key(name) || !self.directories.contains_key(name));
        for name in stand_ins {
            self.layout.moves.make(self.parking.place(name), Mode::RWXU.bits());
            self.layout.parked.insert(name.into());
        }
        for (name, found) in shifts {
            if found.kind().is_dir() && is_unwritable(&found.path) {
                return Err(denial(&found.path));
            }
            self.leave(name, &found)?;
            let to = self.parking.place(name).join(found.path.file_name().unwrap_or_default());
            self.layout.moves.shift(
                FileId { volume: 0, inode: found.stat.stx_ino },
                &found.path,
                &[&to],
            );
        }
        Ok(())
    }

    /// Notes that a file has to leave this directory.
    fn leave(&mut self, directory: &'a Path, file: &Found) -> io::Result<()> {
        self.changed.insert(directory);
        let is_barred = !file.is_own() && !is_unwritable(directory) && file.is_fixed_in(directory);
        if is_barred { Err(denial(&file.path)) } else { Ok(()) }
    }

    fn keeps_parent(&self, directory: &Path) -> bool {
        self.fate(parent(directory)) == parent(&self.fate(directory))
    }

    /// Where a directory waits that cannot enter the store: its path as it gets there, and once the others are back.
    fn siding(&self, directory: &Path) -> [PathBuf; 2] {
        let last = self.store.hidden_name(self.directories[directory].id.inode);
        if self.keeps_parent(directory) {
            return [parent(directory).join(&last), self.fate(parent(directory)).join(last)];
        }
        let top = directory.ancestors().filter(|it| self.is_moved(it)).last().unwrap_or(directory);
        [(); 2].map(|()| top.with_file_name(&last))
    }

    /// The deepest go first, so that each is still under its name.
    fn take_directories_out(&mut self) -> io::Result<()> {
        for (name, holder) in self.directories.clone().into_iter().rev() {
            if !self.is_moved(name) {
                continue;
            }
            self.leave(parent(name), &holder.found)?;
            // Its entry `..` changes.
            self.changed.extend((!self.keeps_parent(name)).then_some(name));
            let ([siding, _], is_new) = (self.siding(name), !self.homes.contains_key(name));
            let is_parked = is_new && self.can_wait(name);
            let place = if is_parked { self.fate(name) } else { self.store.transit(holder.id) };
            self.layout.moves.shift(holder.id, name, &[&place, &siding]);
            if is_parked {
                self.layout.parked.insert(name.into());
            }
            if is_new {
                self.layout.moves.discard(self.store.transit(holder.id));
                self.layout.moves.discard(siding);
            }
        }
        Ok(())
    }

    fn put_everything_back(&mut self, present: &'a Present) -> io::Result<()> {
        let names_now =
            HashMap::<_, _>::from_iter(self.homes.iter().map(|(&now, &home)| (home, now)));
        let files = present.0.iter().filter(|(_, holder)| !holder.found.kind().is_dir());
        let mut files =
            HashMap::<_, _>::from_iter(files.map(|it| ((self.carried(it.0), it.1.id), it)));
        let past = self.past;
        for (name, &was) in past.names.iter().filter(|(_, was)| **was != Was::Absent) {
            let path = past.resting_place(&self.parking, name);
            match (was, names_now.get(name.as_path())) {
                (Was::Absent, _) => {}
                (Was::File { id, .. }, _) => {
                    if past.successor(id).is_none() && files.remove(&(path.clone(), id)).is_some() {
                        continue;
                    }
                    self.layout.fillings.push((name.clone(), path, id));
                }
                (Was::Directory { .. }, Some(now)) if !self.is_moved(now) => continue,
                (Was::Directory { id, .. }, Some(now)) => {
                    let [_, siding] = self.siding(now);
                    self.layout.moves.shift(id, &siding, &[&path]);
                }
                // Only a member of its group can change the mode of such a one, and keep the bit.
                (Was::Directory { mode, .. }, None) if mode & Mode::SGID.bits() != 0 => {
                    self.layout.moves.make(path, mode | Mode::RWXU.bits())
                }
                (Was::Directory { .. }, None) => self.layout.moves.make(path, Mode::RWXU.bits()),
            }
            match past.names.contains_key(parent(name)) {
                true => self.changed.extend(names_now.get(parent(name))),
                false => _ = self.changed.insert(parent(name)),
            }
        }
        for (name, holder) in files.into_values() {
            self.leave(parent(name), &holder.found)?;
            self.layout.clearings.push(name.clone());
        }
        Ok(())
    }

    fn check_rights(&mut self) -> io::Result<()> {
        for &name in &self.changed {
            let Some((entry, found)) = Entry::taken(name)?.filter(|it| it.1.kind().is_dir()) else {
                return Err(io::Error::other(format!(
                    "a file cannot go back to {}, since another process has removed its directory; make that again",
                    name.display()
                )));
            };
            if !is_unwritable(&entry.path) {
                continue;
            } else if !found.is_own() {
                return Err(denial(name));
            }
            self.layout.closed.insert(name.into(), Shape::of(&found).mode);
        }
        Ok(())
    }
}

pub fn denial(name: &Path) -> io::Error {
    io::Error::other(format!(
        "the user may not change {}, as a rollback must; ask its owner for that right",
        name.display()
    ))
}
