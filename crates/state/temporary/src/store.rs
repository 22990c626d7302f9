//! Makes a job's store in a temporary directory, under a name that no other user has taken.
//!
//! Keepers and nodes that share the directory must agree on one, with no lock, which a stranger could hold.
//! So each gives a directory its records only after a listing has shown that it is the only one of its series.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use causeway_checkpoint::temporary::{RECORDS, each_store, find_store};

use crate::journal::is_users;

/// Two rounds make a store, and a third finds it. More are needed only in a race.
const ROUNDS_MAX: usize = 100;

/// A directory's time of change may stand still for this long.
const TICK_MAX: Duration = Duration::from_secs(2);

/// A directory's inode number and time of change.
type Version = (u64, Duration);

/// The store that a listing found, or the version of its directory that has none.
type Listed = (Option<Version>, Option<PathBuf>);

/// An agent outlives many jobs.
const LISTED_MAX: usize = 1024;

/// By each store's first name. It spares a listing for each call of a rank.
static LISTED: Mutex<BTreeMap<PathBuf, Listed>> = Mutex::new(BTreeMap::new());

/// The names of the stores that this process has lately removed.
static DISCARDED: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

/// Whether a path lies in any job's store.
pub fn is_hidden(path: &Path) -> bool {
    path.iter().any(|part| part.as_bytes().starts_with(causeway_watch::STORE_PREFIX.as_bytes()))
}

pub fn note_discarded(name: &str) {
    let mut all = DISCARDED.lock().unwrap();
    all.truncate(LISTED_MAX - 1);
    all.push_front(name.into());
}

pub fn is_discarded(name: &str) -> bool {
    DISCARDED.lock().unwrap().iter().any(|it| it == name)
}

pub fn find(root: &Path, name: &str) -> Option<PathBuf> {
    let version = root
        .metadata()
        .ok()
        .map(|it| (it.ino(), Duration::new(it.ctime() as u64, it.ctime_nsec() as u32)));
    let known = LISTED.lock().unwrap().get(&root.join(name)).cloned();
    match known {
        Some((_, Some(store))) if store.symlink_metadata().is_ok_and(|it| is_users(&it)) => {
            return Some(store);
        }
        Some((listed @ Some(_), None)) if listed == version => return None,
        _ => {}
    }
    let is_settled = |&(_, changed): &Version| UNIX_EPOCH + changed + TICK_MAX < SystemTime::now();
    let version = version.filter(is_settled);
    let store = look(root, name).ok()?;
    // A directory that awaits its records gets them with no change to the root.
    let is_final = store.is_some() || series(root, name).ok()?.is_empty();
    let listed = (version.filter(|_| is_final), store.clone());
    let mut all = LISTED.lock().unwrap();
    if all.len() >= LISTED_MAX {
        all.clear();
    }
    all.insert(root.join(name), listed);
    store
}

pub fn make(root: &Path, name: &str) -> io::Result<PathBuf> {
    if let Some(store) = find(root, name).filter(|store| store.join(RECORDS).exists()) {
        return Ok(store);
    }
    for _ in 0..ROUNDS_MAX {
        if let Some(store) = look(root, name)? {
            LISTED.lock().unwrap().remove(&root.join(name));
            return Ok(store);
        }
        match &series(root, name)?[..] {
            [] => begin(root, name)?,
            [only] => match make_private(&only.join(RECORDS)) {
                Err(error)
                    if ![ErrorKind::AlreadyExists, ErrorKind::NotFound].contains(&error.kind()) =>
                {
                    return Err(error);
                }
                _ => {}
            },
            // One that has got its records meanwhile is not empty, and stays.
            [_, others @ ..] => others.iter().for_each(|other| _ = fs::remove_dir(other)),
        }
    }
    Err(io::Error::other(format!("cannot make a directory of this user's in {}", root.display())))
}

/// This user's directories that have the name or one of its successors, in order.
pub fn series(root: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    let mut stores = Vec::new();
    each_store(root.as_os_str().as_bytes(), name.as_bytes(), |it| stores.push(path(it.bytes())))?;
    stores.sort();
    Ok(stores)
}

fn look(root: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    Ok(find_store(root.as_os_str().as_bytes(), name.as_bytes())?.map(|it| path(it.bytes())))
}

fn path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}

/// Takes the first name that is not a stranger's.
fn begin(root: &Path, name: &str) -> io::Result<()> {
    let mut store = root.join(name);
    for number in 1u64.. {
        match make_private(&store) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => return made,
        }
        if store.symlink_metadata().is_ok_and(|it| it.is_dir() && is_users(&it)) {
            break;
        }
        // Only a listing would find a later name.
        root.read_dir()
            .map_err(|_| io::Error::other(format!("{} is another user's", store.display())))?;
        store = root.join(format!("{name}-{number}"));
    }
    Ok(())
}

fn make_private(directory: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(directory)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    /// A link stands for a stranger's directory, which only root could make.
    #[test]
    fn all_agree_on_one_store_while_its_first_names_are_taken_and_freed() {
        for _ in 0..50 {
            let root = tempfile::tempdir().unwrap();
            let root = root.path();
            fs::set_permissions(root, fs::Permissions::from_mode(0o1777)).unwrap();
            let taken = ["store", "store-1"].map(|name| root.join(name));
            taken.iter().for_each(|name| symlink("/", name).unwrap());
            assert_eq!(find(root, "store"), None);

            let made = std::thread::scope(|scope| {
                let makers = [(); 4].map(|()| scope.spawn(|| make(root, "store").unwrap()));
                taken.iter().for_each(|name| fs::remove_file(name).unwrap());
                makers.map(|maker| maker.join().unwrap())
            });

            let found = look(root, "store").unwrap().unwrap();
            assert!(made.iter().all(|store| *store == found), "{made:?}");
            assert_eq!(find(root, "store"), Some(found));
        }
    }
}
