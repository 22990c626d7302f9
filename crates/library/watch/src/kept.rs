//! Tells the names that a job's undo journal has given a file from the program's own.

use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FileType, Mode, OFlags, RawDir};

use crate::call::Found;

/// How the name of every job's store begins. No remote rank may reach one, since the console acts on its records.
pub const STORE_PREFIX: &str = ".causeway-job-";

/// How the store's names for the files that it keeps begin.
pub const KEPT_PREFIX: &str = "kept-";

/// What is looked for at each depth: stores, their intervals, and kept files.
const PREFIXES: [&str; 3] = [STORE_PREFIX, "", KEPT_PREFIX];

/// Records are merged while ranks run, so a count is repeated until it holds still, at most so often.
const COUNTS_MAX: usize = 8;

/// The directories of a job's stores, which need not exist yet.
#[derive(Clone, Debug, Default)]
pub struct Stores(pub Vec<PathBuf>);

fn identity(file: &Found) -> (u64, u64) {
    (file.device(), file.stat.stx_ino)
}

impl Stores {
    /// Whether this directory holds one of them, or is to.
    pub(crate) fn are_in(&self, directory: &Path) -> bool {
        let at = |path: &Path| Found::at(path.into()).ok().as_ref().map(identity);
        let mut parents = self.0.iter().filter_map(|store| at(store.parent()?));
        at(directory).is_some_and(|directory| parents.any(|parent| parent == directory))
    }

    /// The link count that a file would have with no journal, if the journal keeps it.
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
        let mut counted = self.count(file)?;
        for _ in 1..COUNTS_MAX {
            if std::mem::replace(&mut counted, self.count(file)?) == counted {
                break;
            }
        }
        Some(counted)
    }

    fn count(&self, file: &Found) -> Option<u32> {
        // A hard link is on the store's own file system, whose number in a record's name is zero.
        let name = format!("{KEPT_PREFIX}0-{:x}", file.stat.stx_ino);
        let intervals = self.0.iter().flat_map(|store| store.read_dir()).flatten().flatten();
        let names = intervals.flat_map(|interval| Found::named(interval.path().join(&name)));
        let kept: Vec<_> = names.filter(|kept| identity(kept) == identity(file)).collect();
        Some(kept.last()?.stat.stx_nlink.saturating_sub(kept.len() as u32))
    }
}

/// How many names a file has in the stores above the path that it had. This uses no heap.
pub fn kept_names(path: &[u8], inode: u64) -> u64 {
    let ends = path.iter().enumerate().skip(1).filter(|&(_, &byte)| byte == b'/');
    let in_directory = |(end, _): (usize, _)| {
        let mut name = [0; libc::PATH_MAX as usize + 1];
        name.get_mut(..end)?.copy_from_slice(&path[..end]);
        count(CWD, std::ffi::CStr::from_bytes_until_nul(&name).ok()?, &PREFIXES, inode)
    };
    ends.filter_map(in_directory).sum()
}

fn count(parent: impl AsFd, name: &std::ffi::CStr, prefixes: &[&str], inode: u64) -> Option<u64> {
    let (prefix, deeper) = prefixes.split_first()?;
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::openat(parent, name, flags, Mode::empty()).ok()?;
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut entries, mut found) = (RawDir::new(&directory, &mut buffer), 0);
    while let Some(Ok(entry)) = entries.next() {
        let name = entry.file_name().to_bytes();
        if name.starts_with(prefix.as_bytes()) && !matches!(name, b"." | b"..") {
            found += match deeper {
                [] => u64::from(entry.ino() == inode),
                _ => count(directory.as_fd(), entry.file_name(), deeper, inode).unwrap_or(0),
            };
        }
    }
    Some(found)
}
