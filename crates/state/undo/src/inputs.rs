//! Brings the disk to the [read set](causeway_access::ReadSet), which decides whether a replay would get the job's
//! answers again. Writers [note](Noter) each answer, and the console compares them with what a rollback would leave.

mod looks;
mod notes;
mod progress;
pub mod replay;
mod walk;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use causeway_access::{Answer, Listing, Question, Replay, Version};
use causeway_watch::{Disk, Found};
use rustix::fs::FileType;

pub use self::looks::Seen;
pub use self::notes::{Noter, Notes, read};
pub use self::walk::walk;
use crate::attributes::Attributes;
use crate::disk::{self, Entry, in_parallel};
use crate::identity::{Volumes, own_kernel};
use crate::past::Past;
use crate::places::Places;
use crate::record::{Key, NameId, Was};
use crate::rollback::Rollback;
use crate::store::Store;

/// The names whose answers rule these rollbacks out.
pub fn changed(rollbacks: &[Rollback], feeds: &[PathBuf]) -> io::Result<BTreeSet<PathBuf>> {
    changed_if(rollbacks, feeds, |_, _| true)
}

/// Those of them about which the job may have had two answers.
pub fn seen_to_change(rollbacks: &[Rollback], feeds: &[PathBuf]) -> io::Result<BTreeSet<PathBuf>> {
    changed_if(rollbacks, feeds, |name, now| now.past.reads.may_have_seen_change(name, now))
}

fn changed_if(
    rollbacks: &[Rollback],
    feeds: &[PathBuf],
    counts: impl Fn(&Path, &Restored) -> bool,
) -> io::Result<BTreeSet<PathBuf>> {
    let (feeds, mut changed) =
        (Vec::from_iter(feeds.iter().flat_map(|feed| names_of(feed))), BTreeSet::new());
    for Rollback { past, store, .. } in rollbacks {
        let restored = Restored::survey(past, store)?;
        let names = past.reads.changed(&restored, &feeds).into_iter();
        // This host cannot look at another's disk. The replay does, and its answer is held against the first.
        changed.extend(names.filter(|name| match past.is_out_of_reach(name) {
            true => past.reads.unsteady.contains(name),
            false => counts(name, &restored),
        }));
    }
    // What the console prints is the job's doing too.
    let identity = |file: Found| (file.device(), file.stat.stx_ino);
    let logs = ["/proc/self/fd/1", "/proc/self/fd/2"].map(|path| Found::at(path.into()));
    let logs = logs.into_iter().flatten().filter(|log| log.kind() == FileType::RegularFile);
    let logs: HashSet<_> = logs.map(identity).collect();
    changed.retain(|name| !Found::at(name.clone()).is_ok_and(|it| logs.contains(&identity(it))));
    Ok(changed)
}

/// Why a changed name rules a rollback out, and what the user can do.
pub fn explain(name: &Path) -> String {
    format!(
        "{} has been made, changed or removed by another process after the job looked for it; \
         if the result may depend on when the job sees that, give it or its directory to --feed",
        name.display()
    )
}

/// Whether no other host can reach a name, which is on the same disk as `near`.
pub fn is_on_a_hosts_disk(places: &Places, name: &Path, near: &Found) -> bool {
    !places.is_in_root(name) && Disk::of(&near.path, near.device()).is_ok_and(|disk| disk.is_some())
}

/// A feed covers the name at which its path ends, which need not exist, and that name's links.
fn names_of(feed: &Path) -> Vec<PathBuf> {
    let resolved = |follows: bool| {
        feed.ancestors().skip(usize::from(!follows)).find_map(|top| {
            Some(top.canonicalize().ok()?.join(feed.strip_prefix(top).expect("it is an ancestor")))
        })
    };
    [false, true].into_iter().filter_map(resolved).collect()
}

/// The noted names, as one store's rollback would leave them.
struct Restored<'a> {
    past: &'a Past,
    answers: HashMap<(&'a Path, Question), Answer>,
    listings: HashMap<&'a Path, Listing>,
}

impl<'a> Restored<'a> {
    fn survey(past: &'a Past, store: &Store) -> io::Result<Self> {
        let device = Found::at(store.root().into())?.device();
        let asked = past.reads.answers.keys().map(|(name, question)| (name.as_path(), *question));
        let answers = in_parallel(&Vec::from_iter(asked), |&(name, question)| {
            let answer = restored_answer(past, store, &mut Volumes::new(device), name, question);
            Ok(((name, question), answer.map_err(disk::explain("look at", name))?))
        })?;
        let listings = in_parallel(&Vec::from_iter(past.reads.listings.keys()), |&name| {
            let listing = looks::listing(name).map_err(disk::explain("list", name))?;
            Ok((name.as_path(), listing.unwrap_or_default()))
        })?;
        Ok(Self {
            past,
            answers: answers.into_iter().collect(),
            listings: HashMap::from_iter(listings),
        })
    }
}

fn restored_answer(
    past: &Past,
    store: &Store,
    volumes: &mut Volumes,
    name: &Path,
    question: Question,
) -> io::Result<Answer> {
    let saved = |key| past.attributes.get(&key).map(Attributes::hash);
    let entry;
    let path = match past.names.get(name) {
        Some(Was::Absent) => return Ok(Answer::Absent),
        Some(Was::Directory { .. }) => {
            return Ok(Answer::Directory(saved(Key::DirectoryAttributes(NameId::of(name)))));
        }
        Some(Was::File { id, .. }) => &past.kept[id],
        // This follows no link, since one that the job has put in a directory's place will be gone.
        None => match Entry::at(name) {
            Ok(Some(found)) => {
                entry = found;
                &entry.path
            }
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            _ => return Ok(Answer::Absent),
        },
    };
    let Some(found) = looks::look(path)? else { return Ok(Answer::Absent) };
    let file = match past.names.get(name) {
        Some(&Was::File { id, .. }) => id,
        _ => volumes.identify(&found, name),
    };
    let then = match past.reads.answers.get(&(name.into(), question)) {
        Some(Answer::File(then)) => Some(then),
        _ => None,
    };
    let answer = looks::answer(&found, file, store, then.map_or(0, |it| it.timeline));
    let Answer::File(now) = answer else { return Ok(answer) };
    let now = Version { host: then.and_then(|it| it.host).map(|_| own_kernel()), ..now };
    if let Some(old) = past.files.get(&now.file) {
        let modified = old.shape.modified.as_nanos() as i128;
        let attributes = saved(Key::Attributes(now.file)).or(now.attributes);
        return Ok(Answer::File(Version {
            size: old.shape.size,
            modified,
            changed: None,
            attributes,
            ..now
        }));
    }
    // The journal's links change a file's inode, and so has any earlier rollback that restored it.
    let is_handled = past.kept.contains_key(&now.file)
        || past.account.files.contains_key(&now.file)
        || past.account.names.contains_key(&NameId::of(name));
    let is_hashed = then.is_some_and(|it| it.hash.is_some() && it.size == now.size);
    let changed = now.changed.filter(|_| !is_handled);
    let hash = is_hashed.then(|| looks::hash(&found)).flatten();
    Ok(Answer::File(Version { changed, hash, ..now }))
}

impl Replay for Restored<'_> {
    fn answer(&self, name: &Path, question: Question) -> Answer {
        self.answers[&(name, question)]
    }

    fn listing(&self, directory: &Path) -> Listing {
        self.listings[directory].clone()
    }

    fn restores(&self, name: &Path) -> bool {
        self.past.names.contains_key(name)
    }
}
