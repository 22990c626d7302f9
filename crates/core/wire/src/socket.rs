//! How a machine's processes reach each other by abstract names, and a node's processes their agent.
//!
//! Any user may take an abstract name that is free, or call one. So a listener's name is a known stem
//! with a random ending, callers look for the stem, and each side checks the other's user.
//!
//! A process in a job's view of files still sees the old state directory after that was removed
//! and made anew. So each of the agent's sockets has a twin with an abstract name.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;

use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, UnixAddr, sockopt};

/// What a user namespace shows for every user that it does not map.
const OVERFLOW_USER: u32 = 65534;

/// The abstract names that begin alike.
pub struct Stem(String);

impl Stem {
    pub fn new(purpose: &str) -> Self {
        Self(format!("causeway-{purpose}-"))
    }

    /// That of a named socket's twin.
    pub fn twin(socket: &Path) -> Self {
        Self::new(&blake3::hash(socket.as_os_str().as_bytes()).to_hex()[..32])
    }

    /// The listener does not block.
    pub fn listen(&self, random: u64) -> io::Result<UnixListener> {
        let address = SocketAddr::from_abstract_name(format!("{}{random:016x}", self.0))?;
        let listener = UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true).map(|()| listener)
    }

    /// Those that are in use on this machine, by any user.
    pub fn names(&self) -> io::Result<BTreeSet<String>> {
        let sockets = std::fs::read("/proc/net/unix")?;
        let sockets = String::from_utf8_lossy(&sockets);
        let names = sockets.lines().filter_map(|line| line.split_once(" @")).map(|(_, name)| name);
        Ok(names.filter(|name| name.starts_with(&self.0)).map(String::from).collect())
    }

    /// Connects to a listener of this user, if there is one.
    pub fn connect(&self) -> io::Result<Option<UnixStream>> {
        let names = self.names()?;
        let own = names.iter().flat_map(|name| connect_at_once(name)).find(has_own_user);
        own.map(|stream| stream.set_nonblocking(false).map(|()| stream)).transpose()
    }
}

/// A blocking call would wait for ever at a stranger's socket whose queue is full.
fn connect_at_once(name: &str) -> nix::Result<UnixStream> {
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let stream = socket::socket(AddressFamily::Unix, SockType::Stream, flags, None)?;
    socket::connect(stream.as_raw_fd(), &UnixAddr::new_abstract(name.as_bytes())?)?;
    Ok(stream.into())
}

/// Whether the other end is this user's.
pub fn has_own_user(stream: &impl AsFd) -> bool {
    // A moved rank sees the agent's pid as zero, which rustix's type for this cannot hold.
    let user = socket::getsockopt(stream, sockopt::PeerCredentials).map(|peer| peer.uid());
    user.is_ok_and(|user| user == nix::unistd::geteuid().as_raw() && user != OVERFLOW_USER)
}

/// Connects to `socket` by the path `route`, or to its twin if that leads to nothing.
pub fn connect(socket: &Path, route: &Path) -> io::Result<UnixStream> {
    match UnixStream::connect(route) {
        Err(missing) if missing.kind() == io::ErrorKind::NotFound => {
            Stem::twin(socket).connect()?.ok_or(missing)
        }
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_whose_queue_is_full_does_not_hold_up_the_search() {
        let stem = Stem::new(&format!("test-{}", std::process::id()));
        assert!(stem.connect().unwrap().is_none());
        let deaf = stem.listen(0).unwrap();
        socket::listen(&deaf, socket::Backlog::new(0).unwrap()).unwrap();
        let _queued = stem.connect().unwrap().unwrap();
        let listener = stem.listen(1).unwrap();

        let _stream = stem.connect().unwrap().unwrap();

        listener.accept().unwrap();
    }
}
