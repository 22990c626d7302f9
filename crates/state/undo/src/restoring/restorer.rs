//! Making the files what a [`Past`] says. Every step may be repeated, or stop at any instant.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Permissions;
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_watch::{Found, is_local};

use crate::base::directory_times::DirectoryTime;
use crate::base::disk::{self, Entry, explain, in_parallel, tolerate};
use crate::base::link_record;
use crate::base::parking::Parking;
use crate::base::plan::{Plan, Stage};
use crate::base::record::{Key, NameId, Shape, Was};
use crate::base::store::interval::Interval;
use crate::restoring::aside::Aside;
use crate::restoring::old_bytes::{put_back, restore_attributes};
use crate::restoring::passage::Passage;
use crate::restoring::{moves, order};
use crate::validating::layout::{Filling, Layout};
use crate::validating::past::{Past, Whereabouts};
use crate::validating::present::Present;
use crate::validating::remains::Remains;

pub struct Restorer<'a> {
    pub past: &'a Past,
    pub present: &'a Present,
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    /// The one that has the plan.
    pub interval: &'a Interval,
    pub aside: &'a Aside<'a>,
    pub passage: &'a Passage,
}

impl Restorer<'_> {
    pub fn run(&self) -> io::Result<()> {
        let (past, layout) = (self.past, self.layout);
        debug_assert!(!past.has_given_way(), "files would go back without their old states");
        debug_assert!(
            self.plan.stage != Stage::Moving,
            "names were judged while directories were moving"
        );
        for id in self.plan.successors.keys() {
            self.passage.store().note_replaced(id.inode, self.interval.snapshot)?;
        }
        let in_place = past.files.iter().filter(|(id, _)| past.successor(**id).is_none());
        in_parallel(&Vec::from_iter(in_place), |&(&id, old)| {
            self.restore_file(id).map_err(explain("restore", &old.name))
        })?;
        restore_special_files(past)?;
        for name in layout.closed.keys() {
            self.change_mode(name, |mode| mode | 0o700)?;
        }
        remove_remains(past, self.passage)?;
        in_parallel(&layout.clearings, |name| {
            self.clear(name).map_err(explain("set aside", name))
        })?;
        moves::move_directories(self.plan, self.interval, self.passage)?;
        let directories = self.directories();
        // Nobody may see a file through a directory that would have barred them.
        for (path, &(old, _)) in &directories {
            self.change_mode(path, |mode| mode & (old | 0o7700))?;
        }
        in_parallel(&self.runs_of_fillings()?, |run| {
            run.iter().try_for_each(|(name, path, id)| {
                self.fill(path, *id).map_err(explain("restore", name))
            })
        })?;
        let changed = BTreeSet::from_iter(past.names.keys().map(|name| disk::parent(name)));
        let changed = Vec::from_iter(changed);
        in_parallel(&changed, |name| self.restore_order(name).map_err(explain("restore", name)))?;
        self.passage.confirm()?;
        restore_directory_times(past)?;
        // The deepest first, since a mode may bar the way.
        for (path, &(mode, key)) in directories.iter().rev() {
            self.passage.confirm()?;
            if let Some(key) = key {
                restore_attributes(past, key, &Entry::reach(path)?.path)
                    .map_err(explain("restore", path))?;
            }
            self.change_mode(path, |_| mode)?;
        }
        in_parallel(&changed, |directory| disk::sync(directory)).map(drop)
    }

    fn restore_order(&self, directory: &Path) -> io::Result<()> {
        let Some(order) = self.past.listing_order(directory)? else { return Ok(()) };
        let Some((_entry, found)) = Entry::taken(directory)? else { return Ok(()) };
        if found.kind().is_dir() { order::impose(&order, &found, self.passage) } else { Ok(()) }
    }

    /// The fillings of one run must follow each other.
    fn runs_of_fillings(&self) -> io::Result<Vec<Vec<&Filling>>> {
        let (mut by_directory, mut runs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for filling in &self.layout.fillings {
            by_directory.entry(disk::parent(&filling.0)).or_default().push(filling);
        }
        for (directory, mut run) in by_directory {
            let Some(order) = self.past.listing_order(directory)?.filter(|_| run.len() > 1) else {
                runs.extend(run.into_iter().map(|filling| vec![filling]));
                continue;
            };
            order.sort(&mut run, |filling| &filling.0);
            if order::has_newest_first(disk::parent(&run[0].1)) {
                run.reverse();
            }
            runs.push(run);
        }
        Ok(runs)
    }

    fn restore_file(&self, id: FileId) -> io::Result<()> {
        let whereabouts = self.past.locate(id)?;
        let Some(found) = whereabouts.regular()? else { return Ok(()) };
        // Once another console has given the name to a copy, this one must not find that.
        let file = disk::pin(&found.path)?;
        put_back(self.past, id, &disk::path_of(&file), || self.passage.confirm())
    }

    /// By their paths after the moves: their old modes, and the keys of their attributes.
    fn directories(&self) -> BTreeMap<PathBuf, (u32, Option<Key>)> {
        let parking = Parking::of(self.passage.store());
        let recorded = self.past.names.iter().filter_map(|(name, was)| {
            let Was::Directory { mode, .. } = *was else { return None };
            Some((
                self.past.resting_place(&parking, name),
                (mode, Some(Key::DirectoryAttributes(NameId::of(name)))),
            ))
        });
        self.plan
            .modes
            .iter()
            .map(|(name, &mode)| (name.into(), (mode, None)))
            .chain(recorded)
            .collect()
    }

    /// Even a call that changes nothing would cost a guest of a directory's group its set-group-id bit.
    fn change_mode(&self, directory: &Path, change: impl Fn(u32) -> u32) -> io::Result<()> {
        let Some((entry, found)) = Entry::taken(directory)? else { return Ok(()) };
        let mode = Shape::of(&found).mode;
        if !found.kind().is_dir() || change(mode) == mode {
            return Ok(());
        }
        self.passage.confirm()?;
        let changed = std::fs::set_permissions(&entry.path, Permissions::from_mode(change(mode)));
        tolerate(io::ErrorKind::PermissionDenied, changed)
            .map_err(explain("change the mode of", directory))
    }

    /// Frees a name that stands for another file than it did.
    fn clear(&self, name: &Path) -> io::Result<()> {
        let (past, Some((entry, found))) = (self.past, Entry::taken(name)?) else { return Ok(()) };
        let identity = |file: &Found| (file.device(), file.stat.stx_ino);
        let is_it = |path: &Path| {
            Found::named(path.into()).is_ok_and(|it| identity(&it) == identity(&found))
        };
        let id = self.present.0[name].id;
        let is_older = past.kept.get(&id).is_some_and(|kept| is_it(kept))
            || past.files.contains_key(&id)
                && matches!(past.locate(id), Ok(Whereabouts::InPlace(old)) if is_it(&old.path));
        if past.strays.contains(&id) {
            self.passage.rename(&entry.path, &self.passage.store().transit(id), id)
        } else if is_older {
            // It stays or comes back under its old name, and must not gain a link.
            self.passage.unlink(&entry.path)
        } else {
            self.aside.take(&self.passage.take(&entry.path)?, &found, name)
        }
    }

    fn fill(&self, path: &Path, id: FileId) -> io::Result<()> {
        let (entry, successor) = (Entry::reach(path)?, self.past.successor(id));
        let inode = successor.map_or(id.inode, |copy| copy.inode);
        if disk::look(&entry.path)?.is_some_and(|found| found.stat.stx_ino == inode) {
            return Ok(());
        } else if self.past.strays.contains(&id) {
            return self.passage.rename(&self.passage.store().transit(id), &entry.path, id);
        }
        let source = successor.map_or_else(|| self.past.kept[&id].as_path(), |copy| copy.path());
        match self.passage.link(source, &entry.path) {
            // Its owner has since taken away the right to link it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                self.passage.rename(source, &entry.path, id)
            }
            linked => linked,
        }
    }
}

/// Gives kept links, pipes and sockets their old attributes.
fn restore_special_files(past: &Past) -> io::Result<()> {
    for (&id, kept) in &past.kept {
        let Some(attributes) = past.attributes.get(&Key::Attributes(id)) else { continue };
        match kept.symlink_metadata()?.file_type() {
            kind if kind.is_symlink() => attributes.restore_link(kept)?,
            kind if !kind.is_file() => attributes.restore(kept)?,
            _ => {}
        }
    }
    Ok(())
}

/// Only a directory's owner can set its time, and one that the job has made has gone.
fn restore_directory_times(past: &Past) -> io::Result<()> {
    let restore = |record: &&PathBuf| {
        let (time, name) = link_record::read::<DirectoryTime>(record)?;
        let _ = time.restore(&name, &past.names);
        Ok(())
    };
    in_parallel(&Vec::from_iter(past.directory_times.values()), restore).map(drop)
}

/// Removes the hidden names that lost NFS clients have left. An image has the files that the replay needs.
fn remove_remains(past: &Past, passage: &Passage) -> io::Result<()> {
    let remains = Remains::of(past);
    let names = past.names.keys().chain(past.files.values().map(|old| &old.name));
    let directories = BTreeSet::from_iter(names.map(|name| disk::parent(name)));
    let listings = directories.into_iter().filter(|it| !is_local(*it)).flat_map(|it| it.read_dir());
    for hidden in listings.flat_map(|it| it.map_while(Result::ok)).filter(|it| remains.has(it)) {
        let Some(entry) = Entry::at(&hidden.path())? else { continue };
        passage.confirm()?;
        // A client that lives sees to it by itself.
        if let Err(error) = std::fs::remove_file(&entry.path)
            && !matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::ResourceBusy | ErrorKind::StaleNetworkFileHandle
            )
        {
            return Err(explain("remove", &hidden.path())(error));
        }
    }
    Ok(())
}
