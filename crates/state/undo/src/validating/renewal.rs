//! Files that a rollback must not change in place, and whose names therefore go to a copy.
//!
//! Another process may be reading such a file, or may have given it a name of its own, as in an archive. Or a paused
//! node or console may yet write to it: no check can stop either of those, so what they write must lead nowhere.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use causeway_access::FileId;
use causeway_watch::{Found, Stores, Users};

use crate::base::disk::{self, Entry, in_parallel, is_hidden, names_of};
use crate::base::intent_log::Trust;
use crate::base::locks::probe::has_exclusive_flock;
use crate::base::record::Was;
use crate::base::store::Store;
use crate::validating::other_writers::OpenHere;
use crate::validating::past::Past;
use crate::validating::present::Present;
use crate::validating::retrieval::Retrievals;

pub struct Renewal {
    pub id: FileId,
    /// For the user.
    pub name: PathBuf,
    /// The names that it had at the snapshot, and that the job has not changed.
    pub names: Vec<PathBuf>,
    /// If not, and it cannot be copied, it is changed in place.
    pub is_required: bool,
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

pub fn refusal(name: &Path, why: &str) -> io::Error {
    io::Error::other(format!("{} must be replaced by a copy, and {why}", name.display()))
}

pub const OTHER_OWNER: &str = "the copy would have another owner or group";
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
