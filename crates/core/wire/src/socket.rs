//! How a node's processes reach their agent.
//!
//! A process in a job's view of files still sees the old state directory after that was removed
//! and made anew. So each socket has a twin with an abstract name, which no directory holds.

use std::io;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::Path;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};

/// What a user namespace shows for every user that it does not map.
const OVERFLOW_USER: u32 = 65534;

/// Anyone may call it or take its name, so each side must check the other's user.
pub fn twin(socket: &Path) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(socket.as_os_str().as_bytes())
}

/// Whether the other end is this user's.
pub fn has_own_user(stream: &impl AsFd) -> bool {
    // A moved rank sees the agent's pid as zero, which rustix's type for this cannot hold.
    let user = getsockopt(stream, PeerCredentials).map(|peer| peer.uid());
    user.is_ok_and(|user| user == nix::unistd::geteuid().as_raw() && user != OVERFLOW_USER)
}

/// Connects to `socket` by the path `route`, or to its twin if that leads to nothing.
pub fn connect(socket: &Path, route: &Path) -> io::Result<UnixStream> {
    match UnixStream::connect(route) {
        Err(missing) if missing.kind() == io::ErrorKind::NotFound => {
            let stream = UnixStream::connect_addr(&twin(socket)?)?;
            if has_own_user(&stream) { Ok(stream) } else { Err(missing) }
        }
        outcome => outcome,
    }
}
