//! Shows a running mount's ranks a directory of the node that has been removed and made anew.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::CWD;
use rustix::mount::{UnmountFlags, unmount};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::namespace::{attach, copy_tree};

/// It needs no privilege, as the caller owns the mount's user namespace. The path must be under 256 bytes.
#[allow(unsafe_code)]
pub fn renew_local(mount_pid: u32, directory: &Path) -> io::Result<()> {
    let open = |kind| File::open(format!("/proc/{mount_pid}/ns/{kind}"));
    let (users, mounts, directory) = (open("user")?, open("mnt")?, directory.to_owned());
    let renew = move || {
        move_into_link_name_space(users.as_fd(), None)?;
        // SAFETY: the descriptor table is not unshared.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
        let tree = copy_tree(&directory)?;
        move_into_link_name_space(mounts.as_fd(), None)?;
        // Nothing can be mounted on a removed directory. With no view, the kernel has taken it away already.
        let _ = unmount(&directory, UnmountFlags::DETACH);
        attach(&tree, CWD, &directory)?;
        // SAFETY: it runs none of the parent's exit handlers.
        unsafe { libc::_exit(0) }
    };
    // SAFETY: the child makes only system calls, and a short path needs no heap. It ends before any `exec`.
    let status = unsafe { Command::new("/").pre_exec(renew).status() }?;
    if status.success() {
        Ok(())
    } else {
        Err(io::Error::other(format!("its helper ended with {status}")))
    }
}
