//! Keeps ranks from leaving output on the disk of a node that will be released.

use std::ffi::CStr;
use std::io;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use rustix::fs::CWD;

use super::namespace::{attach, copy_tree};
use crate::sight::daemon_directories;

/// Nobody expects to find these again, and programs cannot run without them.
pub const TEMPORARY: [&str; 4] = ["/dev", "/proc", "/tmp", "/var/tmp"];

/// The kernel's description of the node, and the sockets of its daemons. They stay the node's own under a view.
pub fn services() -> impl Iterator<Item = PathBuf> {
    ["/sys", "/var/lib/sss"].map(PathBuf::from).into_iter().chain(daemon_directories())
}

/// Makes all of this mount namespace read-only, but for the temporary places and those of `writable` that exist,
/// which it returns.
pub fn seal(writable: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
    let named = writable.iter().map(PathBuf::as_path).chain(TEMPORARY.map(Path::new));
    let mut places: Vec<_> = named.filter_map(|path| path.canonicalize().ok()).collect();
    places.sort();
    places.dedup();
    if places[0] == Path::new("/") {
        return Ok(Vec::new());
    }
    let trees: Vec<_> = places.iter().map(|place| copy_tree(place)).collect::<io::Result<_>>()?;
    make_read_only(libc::AT_FDCWD, c"/")?;
    places.iter().zip(&trees).try_for_each(|(place, tree)| attach(tree, CWD, place))?;
    Ok(places)
}

/// With all that is mounted below.
#[allow(unsafe_code)]
pub fn make_read_only(directory: RawFd, path: &CStr) -> io::Result<()> {
    let change = libc::mount_attr {
        attr_set: libc::MOUNT_ATTR_RDONLY,
        attr_clr: 0,
        propagation: 0,
        userns_fd: 0,
    };
    let (root, size) = (path.as_ptr(), size_of_val(&change));
    // SAFETY: the kernel reads the path and `size` bytes of `change`, and keeps neither.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            directory,
            root,
            libc::AT_RECURSIVE | libc::AT_EMPTY_PATH,
            &raw const change,
            size,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
