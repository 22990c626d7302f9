//! Files that a rollback must not change in place, and whose names therefore go to a copy.
//!
//! Another process may be reading such a file, or may have given it a name of its own, as in an archive. Or a paused
//! node or console may yet write to it: no check can stop either of those, so what they write must lead nowhere.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use causeway_watch::{Found, Stores, Users};

use crate::attributes::Attributes;
use crate::disk::{self, Draft, Entry, explain, in_parallel, path_of};
use crate::identity::FileId;
use crate::interval::Interval;
use crate::keeping::{self, Annexes, kept_name};
use crate::ledger::{Ledger, Line, Traffic, Trust};
use crate::locks::has_exclusive_flock;
use crate::old_bytes::put_back;
use crate::other_writers::OpenHere;
use crate::past::Past;
use crate::plan::Successor;
use crate::present::Present;
use crate::record::{Key, NameId, Was};
use crate::remains::is_hidden;
use crate::retrieval::Retrievals;
use crate::store::{Store, is_store};

pub struct Renewal {
    pub id: FileId,
    /// For the user.
    name: PathBuf,
    /// The names that it had at the snapshot, and that the job has not changed.
    pub names: Vec<PathBuf>,
    /// If not, and it cannot be copied, it is changed in place.
    is_required: bool,
}

/// A regular file that is older than the snapshot, and whose bytes or names the job has changed.
struct Candidate<'a> {
    id: FileId,
    name: &'a Path,
    found: Found,
    has_new_bytes: bool,
    /// It has got a name that the job did not give it.
    is_archived: bool,
    /// How many of its older names the job has not changed, and a copy must therefore get.
    untouched: usize,
    /// The user's word that its other names are backups, which need none of the replay's bytes.
    is_fed: bool,
}

fn candidates<'a>(
    past: &'a Past,
    present: &Present,
    stores: &Stores,
    is_fed: &(impl Fn(&Path) -> bool + Sync),
) -> io::Result<Vec<Candidate<'a>>> {
    let (recorded, mut lost) = (present.names(), HashMap::<_, Vec<_>>::new());
    for (name, was) in &past.names {
        if let Was::File { id, links } = *was {
            lost.entry(id).or_default().push((name, links));
        }
    }
    let look = |&&id: &&FileId| {
        let (old, lost) = (past.files.get(&id), lost.get(&id).map_or(&[][..], Vec::as_slice));
        let is_plain =
            !old.is_some_and(|old| old.shape.has_exempt_name) && !past.strays.contains(&id);
        let whereabouts = past.locate(id)?;
        let Some(path) = whereabouts.path().filter(|_| is_plain && past.successor(id).is_none())
        else {
            return Ok(None);
        };
        let found = Found::named(path.into())?;
        let links = stores.own_links(&found).unwrap_or(match past.kept.contains_key(&id) {
            true => 0,
            false => found.stat.stx_nlink,
        });
        let unrecorded = (links as usize).saturating_sub(recorded.get(&id).map_or(0, Vec::len));
        // Each record has counted its own name, and all that the job never changes.
        let counts = lost.iter().filter_map(|&(_, links)| Some(links? as usize));
        let by_all = counts.clone().max().map(|most| most.saturating_sub(lost.len()));
        let by_shape = old.map(|old| {
            (old.shape.links as usize).saturating_sub(past.names.contains_key(&old.name).into())
        });
        let bounds = counts.map(|links| links.saturating_sub(1)).chain(by_all).chain(by_shape);
        let untouched = bounds.fold(unrecorded, usize::min);
        if !found.kind().is_file() {
            return Ok(None);
        }
        let name = old.map_or_else(|| lost[0].0, |old| &old.name);
        Ok(Some(Candidate {
            id,
            name,
            is_fed: is_fed(name),
            has_new_bytes: old.is_some_and(|old| old.differs_from(&found)),
            found,
            is_archived: unrecorded > untouched,
            untouched,
        }))
    };
    let ids = BTreeSet::from_iter(past.files.keys().chain(lost.keys()));
    Ok(in_parallel(&Vec::from_iter(ids), look)?.into_iter().flatten().collect())
}

/// The owner of the files that the console makes. A file server may give them to another user.
fn maker(store: &Store) -> io::Result<u32> {
    Ok(store.directory.metadata()?.uid())
}

impl Candidate<'_> {
    fn can_be_owned(&self, maker: u32) -> bool {
        maker == 0 || maker == self.found.stat.stx_uid
    }

    /// Nothing, if some of its untouched names cannot be found.
    fn find_names(&self, past: &Past, roots: &[PathBuf]) -> io::Result<Option<Vec<PathBuf>>> {
        let is_it = |(_, it): (_, Found)| it.stat.stx_ino == self.id.inode;
        let is_in_place = !past.names.contains_key(self.name)
            && !is_hidden(self.name)
            && Entry::taken(self.name)?.is_some_and(is_it);
        let mut names = Vec::from_iter(is_in_place.then(|| self.name.into()));
        if names.len() < self.untouched && !self.is_archived {
            names = names_of(|inode| inode == self.id.inode, roots);
            let is_beside = |name: &Path| {
                name.symlink_metadata().is_ok_and(|it| it.dev() == self.found.device())
            };
            names.retain(|name| is_beside(name) && !past.names.contains_key(name));
        }
        Ok((names.len() >= self.untouched || self.is_archived && self.is_fed).then_some(names))
    }

    /// A process that has it open for writing would lose all its later writes to a copy, and one that has locked it
    /// would no longer keep the replay out.
    fn may_be_read(&self, past: &Past, here: &OpenHere) -> io::Result<bool> {
        let whereabouts = past.locate(self.id)?;
        let Some(file) = whereabouts.regular()? else { return Ok(true) };
        Ok(match Users::of(&file.path) {
            Users::Nobody => false,
            Users::Unknown if here.has_writer(self.name) => past.is_half_undone,
            Users::Readers | Users::Unknown => past.is_half_undone || !has_exclusive_flock(&file),
            // Unless it is the console that began this rollback, or this host's file server.
            Users::Writers => past.is_half_undone || past.account.trust < Trust::Local,
        })
    }
}

fn refusal(name: &Path, why: &str) -> io::Error {
    io::Error::other(format!("{} must be replaced by a copy, and {why}", name.display()))
}

const OTHER_OWNER: &str = "the copy would have another owner or group";
const OTHER_NAMES: &str = "has other names that cannot be found";

/// What would stop a rollback whichever node were lost.
pub fn foresee(
    past: &Past,
    present: &Present,
    (store, stores): (&Store, &Stores),
    is_fed: &(impl Fn(&Path) -> bool + Sync),
) -> io::Result<()> {
    let maker = maker(store)?;
    let needs_copy = |it: &&Candidate| it.is_archived && it.has_new_bytes;
    for file in candidates(past, present, stores, is_fed)?.iter().filter(needs_copy) {
        if !file.can_be_owned(maker) {
            return Err(refusal(file.name, OTHER_OWNER));
        } else if file.find_names(past, &[])?.is_none() {
            let remedy =
                "if those are backups, which need none of its later bytes, give it to --feed";
            return Err(refusal(file.name, &format!("{OTHER_NAMES}; {remedy}")));
        }
    }
    Ok(())
}

/// Changes nothing. `roots` are the job's directories.
pub fn choose(
    past: &Past,
    present: &Present,
    (store, stores): (&Store, &Stores),
    roots: &[PathBuf],
    retrievals: &Retrievals,
    is_fed: &(impl Fn(&Path) -> bool + Sync),
) -> io::Result<Vec<Renewal>> {
    let (mapped, maker) = (past.account.still_mapped(), maker(store)?);
    let here = OpenHere::default();
    let choose = |file: &Candidate| {
        let (id, name) = (file.id, file.name.into());
        let may_change_late = past.files.contains_key(&id)
            && (mapped.contains(&id) || past.account.unflushed.contains(&id));
        let is_required = may_change_late || file.has_new_bytes && file.is_archived;
        if !(is_required
            || file.can_be_owned(maker)
                && (file.is_archived || file.has_new_bytes && file.may_be_read(past, &here)?))
        {
            return Ok(None);
        }
        let is_fixed = |name: &PathBuf| file.found.is_fixed_in(disk::parent(name));
        match file.find_names(past, roots)? {
            None if is_required => Err(refusal(file.name, OTHER_NAMES)),
            Some(names) if is_required || !names.iter().any(is_fixed) => {
                Ok(Some(Renewal { id, name, names, is_required }))
            }
            _ => Ok(None),
        }
    };
    let retrieved = retrievals.files().map(|id| Renewal {
        id,
        name: past.files[&id].name.clone(),
        names: Vec::new(),
        is_required: true,
    });
    Ok(in_parallel(&candidates(past, present, stores, is_fed)?, choose)?
        .into_iter()
        .flatten()
        .chain(retrieved)
        .collect())
}

impl Renewal {
    /// Makes the copy, beside the link by which the `last` interval keeps the file. No name of the job's changes.
    pub fn prepare(
        &self,
        past: &Past,
        last: &Interval,
        retrievals: &Retrievals,
    ) -> io::Result<Option<Successor>> {
        let (source, directory) = match retrievals.source(self.id) {
            Some(source) => {
                let mount = |path: &Path| Found::at(path.into()).map(|it| it.stat.stx_mnt_id);
                let beside = disk::parent(&self.name);
                let is_near = self.id.volume == 0 && mount(beside)? == mount(&last.directory)?;
                (source, if is_near { last.directory.clone() } else { beside.into() })
            }
            None => {
                let kept = self.keep(past, last).map_err(explain("keep", &self.name))?;
                (kept.clone(), disk::parent(&kept).into())
            }
        };
        match self.copy(past, &source, &directory).map_err(explain("copy", &self.name))? {
            None if self.is_required => Err(refusal(&self.name, OTHER_OWNER)),
            None => Ok(None),
            Some(copy) => {
                let inode = copy.file().metadata()?.ino();
                // A kept file's name is left out of its link count.
                let path = match directory.iter().any(is_store) {
                    true => directory.join(kept_name(inode)),
                    false => directory.join(last.store().hidden_name(inode)),
                };
                copy.publish(&path)?;
                Successor::at(&path).map(Some)
            }
        }
    }

    fn keep(&self, past: &Past, last: &Interval) -> io::Result<PathBuf> {
        let Some(name) = self.names.first() else { return Ok(past.kept[&self.id].clone()) };
        keeping::keep(last, &Entry::reach(name)?.path, name, self.id)?;
        Annexes::of(&last.store())?
            .find(last, self.id)?
            .ok_or(io::ErrorKind::PermissionDenied.into())
    }

    /// Nothing, if it cannot have the file's owner and group.
    fn copy(&self, past: &Past, source: &Path, directory: &Path) -> io::Result<Option<Draft>> {
        let old = past.files.get(&self.id);
        let length =
            old.map_or(u64::MAX, |old| if old.whole.is_some() { 0 } else { old.shape.size });
        let (copy, file) = (Draft::of(source, 0..length, directory)?, source.metadata()?);
        let path = path_of(copy.file());
        Attributes::of(source)?.restore(&path)?;
        if copy.file().metadata().map(|it| (it.uid(), it.gid()))? != (file.uid(), file.gid()) {
            return Ok(None);
        }
        match old {
            Some(_) => put_back(past, self.id, &path, || Ok(()))?,
            None => copy.file().set_modified(file.modified()?)?,
        }
        copy.file().sync_all().map(|()| Some(copy))
    }
}

/// Records in the `last` interval that these files lose their names, as if the job had replaced them.
pub fn record(renewals: &[Renewal], past: &mut Past, last: &Interval) -> io::Result<()> {
    let mut lines = Vec::new();
    for renewal in renewals.iter().filter(|it| !it.names.is_empty()) {
        let kept = renewal.keep(past, last)?;
        past.kept.insert(renewal.id, kept);
        for name in &renewal.names {
            let was = Was::File { id: renewal.id, links: None };
            last.offer(Key::Name(NameId::of(name)), was, name)?;
            past.names.insert(name.clone(), was);
            lines.push(Line::Name(NameId::of(name), Traffic::Changed));
        }
    }
    if lines.is_empty() {
        Ok(())
    } else {
        Ledger::save(last, past.account.trust, lines.into_iter())
    }
}

/// Goes through whole trees, and so is only for files that are known to have other names.
pub fn names_of(is_sought: impl Fn(u64) -> bool, roots: &[PathBuf]) -> Vec<PathBuf> {
    let (mut directories, mut names) = (roots.to_vec(), HashSet::new());
    while let Some(directory) = directories.pop() {
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) && !is_store(&entry.file_name()) {
                directories.push(entry.path());
            } else if is_sought(entry.ino()) {
                names.insert(entry.path());
            }
        }
    }
    names.into_iter().collect()
}
