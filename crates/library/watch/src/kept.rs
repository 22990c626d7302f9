//! Tells the names that a job's undo journal has given a file from the program's own.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FileType, Mode, OFlags, RawDir};

use crate::call::Found;
use crate::unwatched::{fstat_unwatched, list_unwatched, lstat_unwatched};

/// How the name of every job's store begins. No remote rank may reach one, since the console acts on its records.
pub const STORE_PREFIX: &str = ".causeway-job-";

/// How the store's names for the files that it keeps begin.
pub const KEPT_PREFIX: &str = "kept-";

/// How a store's links to its annexes begin. A hard link cannot leave its mount, so the files of another
/// are kept in a directory there, which is laid out and named like the store.
pub const ANNEX_PREFIX: &str = "annex-";

/// What is looked for at each depth: stores, their intervals, and kept files.
const PREFIXES: [&str; 3] = [STORE_PREFIX, "", KEPT_PREFIX];

/// Records are merged while ranks run, so a count is repeated until it holds still, at most so often.
const COUNTS_MAX: usize = 64;

/// The directories of a job's stores, which need not exist yet.
#[derive(Clone, Debug, Default)]
pub struct Stores(pub Vec<PathBuf>);

fn identity(file: &Found) -> (u64, u64) {
    (file.device(), file.stat.stx_ino)
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

fn is_annex(entry: &Path) -> bool {
    entry
        .file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(ANNEX_PREFIX.as_bytes()))
}

impl Stores {
    /// Whether this directory holds one of them or an annex, or is to.
    pub(crate) fn are_in(&self, directory: &Path) -> bool {
        let at = |path: &Path| Found::at(path.into()).ok().as_ref().map(identity);
        let annexes =
            self.0.iter().flat_map(|store| entries(store)).filter(|entry| is_annex(entry));
        let all = self.0.iter().cloned().chain(annexes.flat_map(|link| link.read_link()));
        let mut parents = all.filter_map(|store| at(store.parent()?));
        at(directory).is_some_and(|directory| parents.any(|parent| parent == directory))
    }

    /// The link count that a file would have with no journal, if the journal keeps it or may have when it was found.
    pub fn own_links(&self, file: &Found) -> Option<u32> {
        let is_deleted = || {
            let name = file.path.read_link().unwrap_or_default().into_os_string();
            name.as_encoded_bytes().ends_with(b" (deleted)")
        };
        let may_be_kept = match file.stat.stx_nlink {
            _ if file.kind() == FileType::Directory => false,
            0 => false,
            1 => file.path.starts_with("/proc") && is_deleted(),
            _ => true,
        };
        if !may_be_kept {
            return None;
        }
        let mut census = self.census(file);
        for _ in 1..COUNTS_MAX {
            if std::mem::replace(&mut census, self.census(file)) == census {
                break;
            }
        }
        // The console may have removed the journal's link since the file was found.
        let fewer = |now: &Found| {
            identity(now) == identity(file) && now.stat.stx_nlink < file.stat.stx_nlink
        };
        own_links(&census).or_else(|| {
            let looks = [file.afresh(), Found::named(file.path.clone())];
            looks.into_iter().flatten().find(fewer).map(|now| now.stat.stx_nlink)
        })
    }

    /// The same, for when no links come or go.
    pub fn count(&self, file: &Found) -> Option<u32> {
        own_links(&self.census(file))
    }

    fn census(&self, file: &Found) -> Census {
        let name = format!("{KEPT_PREFIX}{:x}", file.stat.stx_ino);
        let within = |entry: PathBuf| match is_annex(&entry) {
            true => entries(&entry).collect(),
            false => vec![entry],
        };
        let look = |interval: PathBuf| {
            await_changes(&interval)?;
            let kept = Found::named(interval.join(&name)).ok();
            let links =
                kept.filter(|kept| identity(kept) == identity(file)).map(|it| it.stat.stx_nlink);
            Some((interval, links))
        };
        self.0.iter().flat_map(|store| entries(store)).flat_map(within).filter_map(look).collect()
    }
}

/// Each interval, and if that keeps a certain file, the link count that the file had at that look.
type Census = Vec<(PathBuf, Option<u32>)>;

fn own_links(census: &Census) -> Option<u32> {
    let counts = || census.iter().filter_map(|&(_, links)| links);
    Some(counts().next_back()?.saturating_sub(counts().count() as u32))
}

/// A file's link count changes before its new name can be found, and a lookup does not wait for that. Reading
/// the directory does.
fn await_changes(directory: &Path) -> Option<()> {
    let opened =
        rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    RawDir::new(opened, &mut [MaybeUninit::uninit(); 512]).next();
    Some(())
}

/// Whether a rank's open file, which has lost this path, has a name that is not the journal's. This uses no heap.
pub fn has_own_name(file: BorrowedFd, path: &[u8]) -> bool {
    let (Ok(shown), Ok(all)) = (rustix::fs::fstat(file), fstat_unwatched(file)) else {
        return false;
    };
    // A keeper leaves the journal's names out, if its kernel lets it.
    shown.st_nlink > 0
        && (shown.st_nlink < all.st_nlink || all.st_nlink > kept_names(path, all.st_ino))
}

/// How many names a file has in the stores above the path that it had.
fn kept_names(path: &[u8], inode: u64) -> u64 {
    let ends = path.iter().enumerate().rev().filter(|&(_, &byte)| byte == b'/');
    let (mut device, mut found) = (None, 0);
    for (end, _) in ends {
        let mut name = [0; libc::PATH_MAX as usize + 1];
        name.iter_mut().zip(&path[..=end]).for_each(|(ours, theirs)| *ours = *theirs);
        let Ok(name) = std::ffi::CStr::from_bytes_until_nul(&name) else { continue };
        let Ok(directory) = lstat_unwatched(name) else { continue };
        // A directory of another device holds no link to it, and may be one of home's that is not served.
        if *device.get_or_insert(directory.st_dev) != directory.st_dev {
            break;
        }
        found += count(CWD, name, &PREFIXES, inode).unwrap_or(0);
    }
    found
}

fn count(parent: impl AsFd, name: &std::ffi::CStr, prefixes: &[&str], inode: u64) -> Option<u64> {
    let (prefix, deeper) = prefixes.split_first()?;
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::openat(parent, name, flags, Mode::empty()).ok()?;
    let mut found = 0;
    let listed = list_unwatched(directory.as_fd(), |entry, number, _| {
        let name = entry.to_bytes();
        if name.starts_with(prefix.as_bytes()) && !matches!(name, b"." | b"..") {
            found += match deeper {
                [] => u64::from(number == inode),
                _ => count(directory.as_fd(), entry, deeper, inode).unwrap_or(0),
            };
        }
    });
    listed.ok().map(|()| found)
}
