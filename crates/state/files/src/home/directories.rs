//! Finds the directory that a mount means, whatever has become of its name.
//!
//! Those that were used last are held open, and so tell their new paths. Any other is searched for.

use std::collections::{HashMap, VecDeque};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::fs::{Dir, FileType, Mode, OFlags};
use rustix::io::Errno;

use super::tree::{Tree, name_of};
use super::{budget, calls, nfs};
use crate::descriptors::reopen;
use crate::protocol::Identity;

/// Each takes one of the console's descriptors.
const HELD_MAX: u64 = 4096;

/// By number, with the time of the last use.
#[derive(Default)]
pub struct Directories(Mutex<HashMap<u64, (Arc<File>, Instant)>>);

pub enum Whereabouts {
    At(PathBuf, Arc<File>),
    /// With the directory itself, if home still has it open.
    Removed(Option<Arc<File>>),
}

impl Directories {
    /// `hint` is where the mount last saw it. Fails with `ESTALE` if it has left the served directories.
    pub fn find(&self, tree: &Tree, hint: &Path, wanted: Identity) -> io::Result<Whereabouts> {
        let at = |path: &Path| {
            nfs::refresh_names(tree, path);
            io::Result::Ok(open_if(tree, path, wanted)?.map(|found| (path.to_owned(), found)))
        };
        let mut found = at(hint)?;
        let held = self.0.lock().unwrap().get(&wanted.number).map(|held| held.0.clone());
        if let Some(held) = held.filter(|_| found.is_none()) {
            match calls::stat(&held) {
                Ok(stat) if !stat.identity().matches(wanted) => {
                    return Ok(Whereabouts::Removed(None));
                }
                Ok(stat) if stat.links == 0 => return Ok(Whereabouts::Removed(Some(held))),
                Ok(_) => {}
                // An NFS server has forgotten it.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) => {
                    return Ok(Whereabouts::Removed(None));
                }
                Err(error) => return Err(error),
            }
            // A network file system does not tell of renames on other hosts.
            let searched = || search(tree, hint, wanted)?.ok_or(io::Error::from(Errno::STALE));
            found = Some(at(&name_of(&*held))?.map_or_else(searched, Ok)?);
        }
        let (path, directory) = match found {
            Some(found) => found,
            None => match search(tree, hint, wanted)? {
                Some(found) => found,
                None => return Ok(Whereabouts::Removed(None)),
            },
        };
        let directory = Arc::new(directory);
        self.hold(wanted.number, directory.clone());
        Ok(Whereabouts::At(path, directory))
    }

    fn hold(&self, number: u64, directory: Arc<File>) {
        let mut held = self.0.lock().unwrap();
        held.insert(number, (directory, Instant::now()));
        if held.len() as u64 > HELD_MAX.min(budget::limit() / 4) {
            let mut times: Vec<_> = held.values().map(|&(_, used)| used).collect();
            let (_, &mut oldest_kept, _) = times.select_nth_unstable(held.len() / 8);
            held.retain(|_, &mut (_, used)| used >= oldest_kept);
        }
    }
}

/// Gives nothing if the path leads to no directory that can be served. Other errors say nothing of that.
fn open(tree: &Tree, path: &Path, flags: OFlags) -> io::Result<Option<File>> {
    use libc::{EACCES, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, ESTALE};
    match tree.open(path.as_os_str(), flags | OFlags::DIRECTORY, Mode::empty()) {
        Ok(directory) => Ok(Some(directory.into())),
        Err(error) => match error.raw_os_error() {
            Some(ENOENT | ENOTDIR | ELOOP | EACCES | ESTALE | ENAMETOOLONG) => Ok(None),
            _ => Err(error),
        },
    }
}

fn open_if(tree: &Tree, path: &Path, wanted: Identity) -> io::Result<Option<File>> {
    let is_wanted = |it: &File| calls::stat(it).is_ok_and(|stat| stat.identity().matches(wanted));
    Ok(open(tree, path, OFlags::PATH)?.filter(is_wanted))
}

/// Looks through all the served directories, beginning near the hint.
fn search(tree: &Tree, hint: &Path, wanted: Identity) -> io::Result<Option<(PathBuf, File)>> {
    let near = hint.ancestors().skip(1).take_while(|above| tree.holds(above));
    let tops: Vec<&Path> = near.chain(tree.roots().map(PathBuf::as_path)).collect();
    for (index, &top) in tops.iter().enumerate() {
        let mut pending = VecDeque::from([top.to_owned()]);
        while let Some(path) = pending.pop_front() {
            if tops[..index].contains(&&*path) {
                continue;
            }
            let Some(directory) = open(tree, &path, OFlags::PATH)? else { continue };
            if calls::stat(&directory).is_ok_and(|stat| stat.identity().matches(wanted)) {
                return Ok(Some((path, directory)));
            }
            let Ok(readable) = reopen(&directory, OFlags::RDONLY) else { continue };
            for entry in Dir::new(readable)?.map_while(Result::ok) {
                let name = OsStr::from_bytes(entry.file_name().to_bytes());
                let may_be = matches!(entry.file_type(), FileType::Directory | FileType::Unknown);
                pending.extend((may_be && name != "." && name != "..").then(|| path.join(name)));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::Scope;

    #[test]
    fn a_directory_is_found_after_a_rename_whether_or_not_it_was_held() {
        for is_held in [true, false] {
            let root = tempfile::tempdir().unwrap();
            let at = |path: &str| root.path().join(path);
            ["a/run", "b/c"].into_iter().for_each(|path| fs::create_dir_all(at(path)).unwrap());
            let tree = Tree::new(Scope { directories: vec![at("")], ..Scope::default() }).unwrap();
            let wanted = calls::stat(&File::open(at("a/run")).unwrap()).unwrap().identity();
            let directories = Directories::default();
            let find = || match directories.find(&tree, &at("a/run"), wanted).unwrap() {
                Whereabouts::At(path, _) => Some(path),
                Whereabouts::Removed(_) => None,
            };
            if is_held {
                assert_eq!(find(), Some(at("a/run")));
            }
            fs::rename(at("a/run"), at("b/c/old")).unwrap();
            fs::create_dir(at("a/run")).unwrap();
            assert_eq!(find(), Some(at("b/c/old")));
            fs::remove_dir(at("b/c/old")).unwrap();
            assert_eq!(find(), None);
        }
    }
}
