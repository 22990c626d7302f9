//! Looking at files through descriptors, which cannot be swapped between a check and a use.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Errno;

/// A path to exactly the file that a descriptor holds, for the calls that refuse an `O_PATH` descriptor.
pub fn path_of(descriptor: &impl AsRawFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", descriptor.as_raw_fd()).into()
}

/// Gives an `O_PATH` descriptor for an absolute path with no `..`, and no link before its last part.
pub fn open_plain(path: &Path) -> io::Result<File> {
    if path.is_relative() || path.components().any(|part| part == Component::ParentDir) {
        return Err(Errno::INVAL.into());
    }
    Ok(causeway_process::open_without_links(CWD, path, OFlags::PATH, Mode::empty())?.into())
}

/// Opens a regular file or directory for real.
pub fn reopen(found: &File, flags: OFlags) -> io::Result<File> {
    let kind = found.metadata()?.file_type();
    if !kind.is_file() && !kind.is_dir() {
        return Err(Errno::NXIO.into());
    }
    Ok(rustix::fs::open(path_of(found), flags | OFlags::CLOEXEC, Mode::empty())?.into())
}

pub fn link_contents(link: &File) -> io::Result<OsString> {
    Ok(OsString::from_vec(rustix::fs::readlinkat(link, "", Vec::new())?.into_bytes()))
}

/// An executable script, or an ELF program or library. A core dump is ELF too, and holds data.
pub fn is_program(file: &File) -> bool {
    const TYPE_AT: usize = 16;
    let mut start = [0; TYPE_AT + 2];
    let _ = file.read_at(&mut start, 0);
    if start.starts_with(b"#!") {
        return file.metadata().is_ok_and(|script| script.mode() & 0o111 != 0);
    }
    let kind = u16::from_le_bytes([start[TYPE_AT], start[TYPE_AT + 1]]);
    start.starts_with(b"\x7fELF") && [libc::ET_EXEC, libc::ET_DYN].contains(&kind)
}
