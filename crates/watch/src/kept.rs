//! Tells a deleted file that only a job's undo journal keeps from one that has another name.

use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use rustix::fs::{CWD, Mode, OFlags, RawDir};

/// How the name of every job's store begins. No remote rank may reach one, since the console acts on its records.
pub const STORE_PREFIX: &str = ".causeway-job-";

/// How the store's names for the files that it keeps begin.
pub const KEPT_PREFIX: &str = "kept-";

/// What is looked for at each depth: stores, their intervals, and kept files.
const PREFIXES: [&str; 3] = [STORE_PREFIX, "", KEPT_PREFIX];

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
