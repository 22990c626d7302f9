//! How a process gives its filter's listener to the watcher, over a socket with an abstract name.
//!
//! The process sends the pid of a relative, or zero for itself. The watcher sends one byte, which says which calls it wants or is zero, and the process sends a listener. The
//! watcher then closes the connection, after saying why if some of its descendants go unwatched.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

use crate::container;
use crate::decode::Decoder;
use crate::filter::{self, Disks, Watched};
use crate::kept::Stores;
use crate::listener::{self, Observer};
use crate::mounted::Mounts;
use crate::nfs::Bypass;
use crate::process::ProcessStatus;

/// Added to the byte, by a watcher whose rank has mounts of home's files.
const HAS_MOUNTS: u8 = 0x80;
/// And by one whose rank has a directory of the job on NFS.
const HAS_NFS: u8 = 0x40;

fn address(name: u64) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("causeway-watcher-{name:016x}"))
}

/// Has the watcher of this name see this process's calls from now on, unless it does already. Calls
/// `installed` if that took a filter. Succeeds only if none of the watcher's descendants goes unwatched.
pub fn submit(name: u64, installed: impl FnOnce()) -> io::Result<()> {
    Watcher::submit_other(name, 0, |program| {
        let listener = filter::install(program).map_err(|error| {
            io::Error::other(format!(
                "the kernel refuses a seccomp filter with a listener: {error}"
            ))
        })?;
        installed();
        Ok(listener)
    })
}

impl Watcher {
    /// Puts the filter from [`Self::submit_other`] on this process. This needs no heap.
    pub fn install_filter(program: &[u8]) -> rustix::io::Result<OwnedFd> {
        filter::install(program)
    }

    /// As [`submit`], for another of the watcher's descendants. `install` gives it the filter, and returns the listener.
    pub fn submit_other(
        name: u64,
        pid: u32,
        install: impl FnOnce(&[u8]) -> io::Result<OwnedFd>,
    ) -> io::Result<()> {
        let mut watcher = UnixStream::connect_addr(&address(name)?)?;
        watcher.write_all(&pid.to_ne_bytes())?;
        let mut wish = [0];
        watcher.read_exact(&mut wish)?;
        let levels = [Watched::Names, Watched::Lookups];
        if let Some(watched) =
            levels.into_iter().find(|&level| wish[0] & !(HAS_MOUNTS | HAS_NFS) == level as u8)
        {
            let [has_mounts, has_nfs] = [HAS_MOUNTS, HAS_NFS].map(|bit| wish[0] & bit != 0);
            let listener = install(&filter::encode(watched, Disks { has_mounts, has_nfs }))?;
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let (mut ancillary, descriptors) =
                (SendAncillaryBuffer::new(&mut space), [listener.as_fd()]);
            ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
            rustix::net::sendmsg(
                &watcher,
                &[IoSlice::new(&wish)],
                &mut ancillary,
                SendFlags::NOSIGNAL | crate::OWN_SEND,
            )?;
        }
        let mut objection = String::new();
        watcher.read_to_string(&mut objection)?;
        if objection.is_empty() { Ok(()) } else { Err(io::Error::other(objection)) }
    }
}

/// Watches the descendants of this process, once one of them has called [`submit`]. It may trace them, so this
/// process must wait for any child, and take a stop for no ending.
pub struct Watcher {
    socket: UnixListener,
    hidden: Stores,
    mounts: Mounts,
    nfs_roots: Vec<PathBuf>,
}

impl Watcher {
    pub fn bind(name: u64) -> io::Result<Self> {
        Ok(Self {
            socket: UnixListener::bind_addr(&address(name)?)?,
            hidden: Stores::default(),
            mounts: Mounts::default(),
            nfs_roots: Vec::new(),
        })
    }

    /// Keeps these stores out of listings and link counts.
    pub fn hiding(self, hidden: Stores) -> Self {
        Self { hidden, ..self }
    }

    /// Corrects the calls on these mounts that the kernel would get wrong.
    pub fn correcting(self, mounts: Mounts) -> Self {
        Self { mounts, ..self }
    }

    /// Goes round the cache of NFS when the observer does not trust it, if any of the job's directories is there.
    pub fn bypassing(self, nfs_roots: Vec<PathBuf>) -> Self {
        Self { nfs_roots, ..self }
    }

    /// It is readable while a process waits at the [`Self::door`].
    pub fn socket(&self) -> io::Result<OwnedFd> {
        self.socket.as_fd().try_clone_to_owned()
    }

    pub fn serve(self, watched: Watched, observer: impl Observer) -> ! {
        let mut answer = self.door(watched, observer);
        loop {
            answer();
        }
    }

    /// A function that answers one process, and says whether any is watched by then. Each filter gets a thread, and
    /// their calls wait for `observer` one at a time.
    pub fn door(self, watched: Watched, observer: impl Observer) -> impl FnMut() -> bool {
        let (observer, mut is_first) =
            (Arc::new(Mutex::new((Decoder::new(watched), observer))), true);
        let wish = watched as u8
            | if self.mounts.is_empty() { 0 } else { HAS_MOUNTS }
            | if self.nfs_roots.is_empty() { 0 } else { HAS_NFS };
        move || {
            let mut answer = || {
                let (mut caller, _) = self.socket.accept()?;
                let credentials = rustix::net::sockopt::socket_peercred(&caller)?;
                let (asker, mut named) = (credentials.pid.as_raw_pid() as u32, [0; 4]);
                let descendants = descendants();
                if descendants.contains(&asker) {
                    caller.read_exact(&mut named)?;
                }
                let named = Some(u32::from_ne_bytes(named)).filter(|&pid| pid != 0);
                let pid = named.unwrap_or(asker);
                let refusal = match descendants.contains(&pid) {
                    true => std::fs::File::open(format!("/proc/{pid}/mem")).err(),
                    false => Some(io::ErrorKind::PermissionDenied.into()),
                };
                // The first caller may have a filter of its own.
                let is_wanted = refusal.is_none() && (is_first || !is_watched(pid));
                caller.write_all(&[if is_wanted { wish } else { 0 }])?;
                if let Some(refusal) = refusal {
                    return write!(caller, "its keeper may not read its memory: {refusal}");
                }
                if named.is_none() {
                    container::note_watched(pid);
                }
                if is_wanted {
                    let (listener, observer) = (receive(&caller)?, observer.clone());
                    is_first = false;
                    let (hidden, mounts) = (self.hidden.clone(), self.mounts.clone());
                    let bypass = Bypass::new(self.nfs_roots.clone());
                    // If this fails, the listener closes and the calls fail, so none goes unseen.
                    std::thread::Builder::new().spawn(move || {
                        listener::listen(listener, watched, &hidden, &mounts, bypass, &observer)
                    })?;
                }
                unwatched().map_or(Ok(()), |name| write!(caller, "`{name}` began before the watch"))
            };
            // The caller has the error too, or has gone.
            let _ = answer();
            !is_first
        }
    }
}

fn receive(caller: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC;
    rustix::net::recvmsg(caller, &mut [IoSliceMut::new(&mut [0])], &mut ancillary, flags)?;
    let descriptor = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    descriptor.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

fn descendants() -> Vec<u32> {
    let (mut found, mut next) = (vec![std::process::id()], 0);
    while let Some(&pid) = found.get(next) {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten()
        {
            let children = std::fs::read_to_string(thread.path().join("children"));
            found.extend(
                children.unwrap_or_default().split_whitespace().flat_map(str::parse::<u32>),
            );
        }
        next += 1;
    }
    found.split_off(1)
}

/// Whether a descendant has ended, or has more filters than this process.
pub fn is_watched(pid: u32) -> bool {
    let filters = |pid: u32| {
        let status = ProcessStatus::read(pid).ok().filter(|status| !status.is_in_state(&['Z']))?;
        Some(status.number("Seccomp_filters").unwrap_or(0u32))
    };
    filters(pid).is_none_or(|count| Some(count) > filters(std::process::id()))
}

/// The name of a descendant that is not.
fn unwatched() -> Option<String> {
    let pid = descendants()
        .into_iter()
        .find(|&pid| !is_watched(pid) && container::monitored(pid).is_none())?;
    Some(std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default().trim().into())
}
