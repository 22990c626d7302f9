//! Older files that the job has changed and another process has then archived.
//!
//! The journal has only their overwritten bytes. A rollback takes the rest from the file itself, under its new name,
//! through a descriptor or by unpacking it, and gives the old name to a copy.
//! A link would be surer, but `gzip` refuses a file with two.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use causeway_access::{Answer, FileId, Version};
use causeway_watch::{Found, Room, Share, is_local};
use causeway_wire::SnapshotId;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};

use crate::base::disk::{self, Entry, names_of, path_of};
use crate::base::identity::Volumes;
use crate::base::scope::UndoScope;
use crate::base::store::interval::Interval;
use crate::base::trail::FileTrail;
use crate::validating::past::{Past, Whereabouts};
use crate::validating::proof;
use crate::validating::unpacking::unpack;

/// Lustre and GPFS keep an open file that any host removes. NFS does not, and like FUSE would leave a hidden name
/// that keeps the user from removing its directory.
const KEEP_OPEN_FILES: [i64; 2] = [0x0bd0_0bd0, 0x4750_4653];
/// A writer cannot make the console's descriptors give way on a full disk, so they go well before that.
const FREE_BYTES_MIN: u64 = 4 << 30;

/// The console's descriptors of files that the job may write after a snapshot, by name.
#[derive(Clone)]
pub struct Pins(Arc<PinTable>);

type PinTable = Mutex<HashMap<PathBuf, Pin>>;

struct Pin {
    file: Arc<OwnedFd>,
    /// The latest snapshot that needs the pin.
    snapshot: SnapshotId,
}

impl Pins {
    /// All of a process's journals of one job share them, as they do its stores.
    pub fn of(scope: &UndoScope) -> Self {
        static TABLES: Mutex<BTreeMap<PathBuf, Weak<PinTable>>> = Mutex::new(BTreeMap::new());
        let mut tables = TABLES.lock().unwrap();
        let known = tables.entry(scope.store.clone().into()).or_default();
        let table = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&table);
        Self(table)
    }

    /// A file that cannot be pinned only stops a rollback, if it is removed.
    pub fn add(&self, name: &Path, snapshot: SnapshotId) {
        let Ok(Some((entry, found))) = Entry::taken(name) else { return };
        let access = match rustix::fs::statfs(&entry.path) {
            _ if !found.kind().is_file() => return,
            Ok(system) if KEEP_OPEN_FILES.contains(&system.f_type) => OFlags::NONBLOCK,
            _ if is_local(&entry.path) => OFlags::PATH,
            _ => return,
        };
        let flags = access | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let Ok(file) = rustix::fs::open(&entry.path, flags, Mode::empty()) else { return };
        // Most descriptors are left to the file server.
        let pins_max = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8;
        let mut pins = self.0.lock().unwrap();
        let snapshot = pins.remove(name).map_or(snapshot, |pin| pin.snapshot.max(snapshot));
        if (pins.len() as u64) < pins_max && has_room(&file) {
            pins.insert(name.into(), Pin { file: file.into(), snapshot });
        }
    }

    /// Adds the older files that the job has changed since a snapshot.
    pub fn add_changed(&self, past: &Past, snapshot: SnapshotId) {
        self.0.lock().unwrap().retain(|_, pin| has_room(&pin.file));
        for (&id, old) in &past.files {
            if matches!(past.locate(id), Ok(Whereabouts::InPlace(_))) {
                self.add(&old.name, snapshot);
            }
        }
    }

    /// A pin keeps a removed file's room, so only the latest snapshot has any for long.
    pub fn release_before(&self, snapshot: SnapshotId) {
        self.0.lock().unwrap().retain(|_, pin| pin.snapshot >= snapshot);
    }

    pub fn get(&self, name: &Path) -> Option<Arc<OwnedFd>> {
        self.0.lock().unwrap().get(name).map(|pin| pin.file.clone())
    }
}

/// The files that have left their names free, and can still be read.
#[derive(Default)]
pub struct Retrievals(HashMap<FileId, Arc<OwnedFd>>);

impl Retrievals {
    /// Changes nothing. `roots` are the job's directories.
    pub fn find(
        past: &Past,
        first: &Interval,
        pins: &Pins,
        roots: &[PathBuf],
        file_trails: &mut HashMap<FileId, FileTrail>,
    ) -> io::Result<Self> {
        let store = first.store();
        let (mut sources, mut sought) = (HashMap::new(), HashMap::new());
        for (&id, old) in &past.files {
            if past.successor(id).is_some() || !past.locate(id)?.is_gone() || !is_free(&old.name)? {
                continue;
            }
            let is_it =
                |file: &Arc<_>| rustix::fs::fstat(file).is_ok_and(|it| it.st_ino == id.inode);
            match pins.get(&old.name).filter(is_it) {
                Some(file) => _ = sources.insert(id, file),
                None => _ = sought.insert(id.inode, id),
            }
        }
        let roots = if sought.is_empty() { &[] } else { roots };
        let mut volumes = Volumes::new(Found::at(store.root().into())?.device());
        for name in names_of(|inode| sought.contains_key(&inode), roots) {
            let Ok(file) = disk::pin(&name) else { continue };
            let id = volumes.identify(&Found::at(path_of(&file))?, &name);
            let file_trail = file_trails.get(&id).filter(|_| sought.get(&id.inode) == Some(&id));
            if file_trail
                .is_some_and(|it| it.is_all_of(&path_of(&file), is_local(&store.directory)))
            {
                sources.insert(id, file.into());
            }
        }
        for id in Vec::from_iter(sought.into_values().filter(|id| !sources.contains_key(id))) {
            let old = &past.files[&id];
            let (Some(file_trail), Some(file)) =
                (file_trails.get_mut(&id), unpack(&old.name, first)?)
            else {
                continue;
            };
            file_trail.allow_for_copies();
            if proof::unexplained(&path_of(&file), file_trail, (Some(old), old.shape.size), true)?
                .is_none()
            {
                sources.insert(id, Arc::new(file.into()));
            }
        }
        Ok(Self(sources))
    }

    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.0.keys().copied()
    }

    pub fn source(&self, id: FileId) -> Option<PathBuf> {
        self.0.get(&id).map(|file| path_of(&**file))
    }

    /// Whether a copy gets this name, and answers all that the job has asked about it as the file did.
    pub fn answer_for(&self, past: &Past, name: &Path) -> bool {
        let copied = past.plan.iter().flat_map(|plan| plan.successors.keys().copied());
        let mut files = self.files().chain(copied.filter(|id| !past.kept.contains_key(id)));
        let Some(file) = files.find(|id| past.files[id].name == name) else { return false };
        let shape = past.files[&file].shape;
        let (size, modified) = (shape.size, shape.modified.as_nanos() as i128);
        let mut answers = past.reads.answers.iter().filter(|((asked, _), _)| asked == name);
        !past.reads.unsteady.contains(name)
            && answers.all(|((_, question), then)| {
                let &Answer::File(version) = then else { return false };
                let copy = Version { file, size, modified, changed: None, hash: None, ..version };
                question.is_same(then, &Answer::File(copy))
            })
    }
}

fn has_room(file: &OwnedFd) -> bool {
    let (Ok(disk), Ok(stat)) = (rustix::fs::fstatvfs(file), rustix::fs::fstat(file)) else {
        return false;
    };
    disk.f_bavail.saturating_mul(disk.f_frsize) >= FREE_BYTES_MIN
        && Room::at(&path_of(file)).is_ok_and(|it| can_spare(it.bytes, stat.st_size as u64))
}

/// A small quota never has [`FREE_BYTES_MIN`]. There an eighth must be left after the file has been written anew.
fn can_spare(quota: Share, file_bytes: u64) -> bool {
    quota.free >= FREE_BYTES_MIN.min(quota.all / 8 + file_bytes)
}

/// False if its directory has gone too.
fn is_free(name: &Path) -> io::Result<bool> {
    Entry::at(name)?.map_or(Ok(false), |entry| Ok(disk::look(&entry.path)?.is_none()))
}
