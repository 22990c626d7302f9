//! Keeps the cache of an NFS client at home from undoing or hiding what home's other hosts write.
//!
//! Linux widens a write to the whole of a cached page, stale bytes and all. Going round the cache costs
//! a commit on the server, so writes that widening cannot harm, such as a log's, still go through it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub use causeway_watch::nfs::{holds, size_on_server, uncached};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl};

use super::tree::Tree;
use crate::descriptors::reopen;

const PAGE_BYTES: u64 = 4096;

/// One open file's dealings with the cache.
#[derive(Default)]
pub struct NfsCache {
    /// The latest unbroken run of writes that nobody else can have seen yet, and so have overwritten.
    streak: Range<u64>,
}

impl NfsCache {
    /// Nothing, for a file that is not on NFS.
    pub fn of(file: &File) -> Option<Self> {
        holds(file).then(Self::default)
    }

    pub fn write(&mut self, file: &File, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let cached_size = rustix::fs::statx(file, "", flags, StatxFlags::SIZE)?.stx_size;
        let write = || file.write_at(bytes, offset);
        let range = offset..offset.saturating_add(bytes.len() as u64);
        if self.may_hold(range, cached_size) { write() } else { uncached(file, write) }
    }

    pub fn end_streak(&mut self) {
        self.streak = 0..0;
    }

    /// Notes a write, and says whether its pages hold only bytes that are this file's to write.
    fn may_hold(&mut self, write: Range<u64>, cached_size: u64) -> bool {
        let start = if write.start == self.streak.end { self.streak.start } else { write.start };
        self.streak = start..write.end;
        start <= write.start - write.start % PAGE_BYTES
            && (write.end.is_multiple_of(PAGE_BYTES) || write.end >= cached_size)
    }
}

/// Opens a file for reading what its server has now. While anybody on this host has a file open for writing,
/// the client takes each change for its own, and keeps its stale pages through every `stat` and `open`.
pub fn reopen_afresh(found: &File) -> io::Result<File> {
    reopen(found, if holds(found) { OFlags::RDONLY | OFlags::DIRECT } else { OFlags::RDONLY })
}

/// An NFS client believes its cached names, and the lack of one, for up to a minute unless it sees the directory's
/// times change. So this asks the server about a served directory, and each on the way to it.
pub fn refresh_names(tree: &Tree, directory: &Path) {
    let served: Vec<_> = directory.ancestors().take_while(|&above| tree.holds(above)).collect();
    let open = |path: &&Path| tree.open(path.as_os_str(), OFlags::PATH, Mode::empty()).ok();
    for directory in served.iter().rev().map_while(open) {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        let _ = rustix::fs::statx(directory, "", flags, StatxFlags::CTIME | StatxFlags::MTIME);
    }
}

/// For a file on NFS.
pub fn set_uncached(file: &File, is_uncached: bool) -> io::Result<()> {
    let mut flags = fcntl_getfl(file)?;
    flags.set(OFlags::DIRECT, is_uncached);
    Ok(fcntl_setfl(file, flags)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writes_that_share_no_page_with_other_bytes_are_cached() {
        let mut cache = NfsCache::default();
        assert!(cache.may_hold(0..10, 0) && cache.may_hold(10..5000, 10), "a log");
        cache.end_streak();
        assert!(!cache.may_hold(5000..5010, 5000), "another may have changed what comes before");
        assert!(!cache.may_hold(5010..8200, 5010) && cache.may_hold(8200..8210, 8200));
        assert!(cache.may_hold(4096..8192, 9000), "a whole page");
        assert!(!cache.may_hold(0..10, 9000), "the start of a page");
    }
}
