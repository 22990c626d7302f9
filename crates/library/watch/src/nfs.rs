//! Goes round the cache of an NFS client, for files that the job also uses through another kernel.
//!
//! A client holds writes back, believes names, sizes and pages for up to a minute, appends at the size that it
//! believes, and widens a write to the whole of a cached page. Processes of one client never notice. Ranks that a
//! move has parted would, so their [watchers](Bypass) and the console use these. See `journal/ranks-on-nfs.md`.

mod bypass;
mod mappings;
mod writes;

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, AtFlags, NFS_SUPER_MAGIC, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl};

pub use self::bypass::Trust;
pub(crate) use self::bypass::{Bypass, READS};
pub use self::mappings::{expect_mappings, has_writable_mapping, is_nodes_own, refresh_mappings};

pub fn holds(file: impl AsFd) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == NFS_SUPER_MAGIC)
}

pub fn holds_path(path: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(path)?.f_type == NFS_SUPER_MAGIC)
}

/// Whether a path ends in the kind of name under which a client keeps a removed file while that is open.
pub fn is_hidden_name(path: &[u8]) -> bool {
    let digits = path.rsplit(|&byte| byte == b'/').next().and_then(|it| it.strip_prefix(b".nfs"));
    digits.is_some_and(|digits| digits.len() == 24 && digits.iter().all(u8::is_ascii_hexdigit))
}

/// NFS takes direct access at any alignment, but no direct append.
pub fn uncached<T>(file: &File, access: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let flags = fcntl_getfl(file)?;
    fcntl_setfl(file, (flags | OFlags::DIRECT) - OFlags::APPEND)?;
    let result = access();
    fcntl_setfl(file, flags)?;
    result
}

/// Where an append belongs. NFS has no such call, so all who append must take turns.
pub fn size_on_server(file: &File) -> io::Result<u64> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    // Asking for the times makes the client send its own writes first.
    Ok(rustix::fs::statx(file, "", flags, StatxFlags::BASIC_STATS)?.stx_size)
}

/// Makes the client forget the contents of a file that is open for reading, unless it is code. While anybody on
/// this host has a file open for writing, the client takes each change for its own, and would keep them.
fn drop_pages(file: &File) -> io::Result<()> {
    let mut start = [0; 4];
    file.read_at(&mut start, 0)?;
    if start == *b"\x7fELF" {
        return Ok(());
    }
    // Mapped pages cannot be dropped. The client unmaps them all when it goes from cached to direct access.
    uncached(file, || file.read_at(&mut start, 0))?;
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}
