//! How an agent finds a keeper, also after the state directory was emptied or set back.
//!
//! A keeper's command line names its socket. Without an agent, it binds that again if it is gone.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use causeway_watch::ProcessStatus;
use rustix::fs::{AtFlags, Mode, OFlags};

/// A keeper's name in the process table.
pub const PROCESS_NAME: &std::ffi::CStr = causeway_checkpoint::carrier::KEEPER_NAME;

const TITLE_START: &str = "causeway: ";

/// The first word of a keeper's command line.
pub fn title(socket: &Path) -> OsString {
    [OsStr::new(TITLE_START), socket.as_os_str()].into_iter().collect()
}

/// The keeper's side.
pub struct Address {
    pub listener: UnixListener,
    path: PathBuf,
    /// The node's own `/`, since the keeper enters the job's view of files.
    root: File,
    /// The socket's file. While it is open, no other file can have its inode number.
    file: Option<File>,
}

impl Address {
    pub fn new(listener: UnixListener) -> io::Result<Self> {
        let bound = listener.local_addr()?;
        let path = bound.as_pathname().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let path = path.strip_prefix("/").map_err(io::Error::other)?.to_owned();
        let mut address = Self { listener, path, root: File::open("/")?, file: None };
        address.file = address.open(&address.path).ok();
        Ok(address)
    }

    fn open(&self, path: &Path) -> io::Result<File> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        Ok(OwnedFd::into(rustix::fs::openat(&self.root, path, flags, Mode::empty())?))
    }

    /// Listens at its path again, unless it still does. This fails until an agent has made the directory.
    pub fn renew(&mut self) -> io::Result<()> {
        let identity = |file: &File| file.metadata().map(|at| (at.dev(), at.ino())).ok();
        let present = self.open(&self.path).ok().as_ref().and_then(identity);
        if present.is_some() && present == self.file.as_ref().and_then(identity) {
            return Ok(());
        }
        let (parent, name) =
            self.path.parent().zip(self.path.file_name()).expect("it names a file");
        let directory = self.open(parent)?;
        if directory.metadata()?.uid() != rustix::process::getuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let _ = rustix::fs::unlinkat(&directory, name, AtFlags::empty());
        let directory_path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
        self.listener = UnixListener::bind(directory_path.join(name))?;
        self.file = Some(self.open(&self.path)?);
        Ok(())
    }

    pub fn accept(&self) -> io::Result<UnixStream> {
        Ok(self.listener.accept()?.0)
    }
}

/// The sockets of this user's running keepers, whether or not their files exist.
pub fn running_keepers() -> io::Result<Vec<PathBuf>> {
    Ok(fs::read_dir("/proc")?.flatten().filter_map(|entry| socket_of(&entry.path())).collect())
}

/// Nothing, unless the process with this directory in `/proc` is one of this user's keepers.
fn socket_of(process: &Path) -> Option<PathBuf> {
    // Reading another program's command line could wait for one of its page faults.
    let name = fs::read(process.join("comm")).ok()?;
    let is_ours = fs::symlink_metadata(process).ok()?.uid() == rustix::process::getuid().as_raw();
    (is_ours && name.trim_ascii_end() == PROCESS_NAME.to_bytes()).then_some(())?;
    let line = fs::read(process.join("cmdline")).ok()?;
    let title = line.split(|&byte| byte == 0).next()?;
    Some(OsStr::from_bytes(title.strip_prefix(TITLE_START.as_bytes())?).into())
}

/// Whether a process descends from a keeper of the caller's job. The names of a job's sockets agree up to a dash.
pub fn is_in_own_job(pid: u32) -> bool {
    let job_of = |pid: u32| {
        let socket = socket_of(Path::new(&format!("/proc/{pid}")))?;
        Some(socket.with_file_name(socket.file_name()?.to_str()?.split_once('-')?.0))
    };
    let job = ProcessStatus::ancestors(pid).find_map(job_of);
    job.is_some() && job == job_of(std::process::id())
}
