//! What `/proc/self/exe` leads to in a new copy whose program has been rebuilt or removed.

use std::ffi::c_long;

use crate::procfs::DELETED;
use crate::shared::sys::{Errno, File, syscall};
use crate::shared::text::PathText;

const FSCONFIG_CMD_CREATE: usize = 6;

/// An empty file that `/proc` calls a deleted one of this `name`, so that the program still finds what lies beside it.
/// It is made in a file system that is mounted nowhere.
pub fn stand_in(name: &[u8]) -> Result<File, Errno> {
    // SAFETY: only the first call takes a pointer, to a C string.
    let root = unsafe {
        let system = File(syscall!(libc::SYS_fsopen, c"tmpfs".as_ptr(), 0)? as i32);
        syscall!(libc::SYS_fsconfig, system.0, FSCONFIG_CMD_CREATE, 0, 0, 0)?;
        File(syscall!(libc::SYS_fsmount, system.0, 0, 0)? as i32)
    };
    // A keeper would take these paths for the user's.
    let call = |number: c_long, path: &[u8], how: u32| {
        let path = PathText::from_bytes(path);
        let arguments = [root.0 as usize, path.as_c_str().as_ptr() as usize, how as usize, 0, 0];
        // SAFETY: each of the calls below only reads the path.
        unsafe { causeway_watch::unwatched(number, arguments) }
    };
    let path = name.strip_suffix(DELETED).unwrap_or(name).get(1..).unwrap_or_default();
    for end in (0..path.len()).filter(|&at| path[at] == b'/') {
        call(libc::SYS_mkdirat, &path[..end], libc::S_IRWXU)?;
    }
    call(libc::SYS_mknodat, path, libc::S_IFREG | libc::S_IRWXU)?;
    let file = File(call(libc::SYS_openat, path, 0)? as i32);
    call(libc::SYS_unlinkat, path, 0)?;
    Ok(file)
}
