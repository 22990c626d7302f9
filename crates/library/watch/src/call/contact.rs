//! Calls that reach another process by a connection or a named pipe, whatever that then does.

use std::ffi::OsStr;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, OFlags};
use rustix::net::{SocketType, sockopt::socket_type};

use crate::call::Found;
use crate::naming::{Intent, Naming};
use crate::thread::{HERE, Thread, Unread};

/// DNS, the port mapper, and LDAP with and without TLS.
const LOOKUP_PORTS: [u16; 4] = [53, 111, 389, 636];

/// Where the C library asks for the names of users and hosts, as `ls -l` does, and writes the system's log.
const LOOKUP_PLACES: [&str; 9] = [
    "/dev/log",
    "/run/avahi-daemon",
    "/run/nscd",
    "/run/nslcd",
    "/run/samba",
    "/run/systemd/journal",
    "/run/systemd/resolve",
    "/run/systemd/userdb",
    "/var/lib/sss",
];

/// What is at the other end.
#[derive(Debug, PartialEq, Eq)]
pub enum Peer {
    Host(SocketAddr),
    /// A socket or a named pipe, by its path with no links.
    Local(PathBuf),
}

impl Peer {
    /// Datagram sockets are connected just to learn a route, and abstract names are Causeway's own.
    pub(crate) fn of_connect(
        thread: Thread,
        socket: u64,
        address: u64,
        length: u64,
    ) -> Result<Option<Self>, Unread> {
        let length = (length as u32 as usize).min(size_of::<libc::sockaddr_un>());
        let address = thread.read(address, length)?;
        if let Some(path) = socket_path(thread, &address) {
            return Self::at(Found::at(path)?, FileType::Socket);
        }
        let is_datagram =
            || thread.duplicate(socket).is_ok_and(|it| socket_type(it) == Ok(SocketType::DGRAM));
        let host = host_address(&address).filter(|host| !LOOKUP_PORTS.contains(&host.port()));
        Ok(host.filter(|_| !is_datagram()).map(Self::Host))
    }

    pub(crate) fn of_open(naming: &Naming) -> Result<Option<Self>, Unread> {
        match naming.intent {
            Intent::Change | Intent::MakeOrChange | Intent::Overwrite => {
                Self::at(Found::at(naming.path.clone())?, FileType::Fifo)
            }
            _ => Ok(None),
        }
    }

    fn at(file: Found, kind: FileType) -> Result<Option<Self>, Unread> {
        if file.kind() != kind {
            return Ok(None);
        }
        let path = crate::call::name_of(&file.path, OFlags::empty())?;
        // A pipe with no name, such as `/dev/stdout`, is called `pipe:[N]`.
        let counts = path.is_absolute() && !LOOKUP_PLACES.iter().any(|at| path.starts_with(at));
        Ok(counts.then_some(Self::Local(path)))
    }

    pub fn is_below(&self, directory: &Path) -> bool {
        matches!(self, Self::Local(path) if path.starts_with(directory))
    }
}

impl std::fmt::Display for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Host(address) => address.fmt(f),
            Self::Local(path) => path.display().fmt(f),
        }
    }
}

/// The file that a socket's address names, if any.
pub(crate) fn socket_path(thread: Thread, address: &[u8]) -> Option<PathBuf> {
    let path = address.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes())?;
    let path = path.split(|&byte| byte == 0).next().filter(|path| !path.is_empty())?;
    Some(thread.descriptor(HERE).join(OsStr::from_bytes(path)))
}

fn host_address(address: &[u8]) -> Option<SocketAddr> {
    let (family, rest) = address.split_first_chunk()?;
    let (port, rest) = rest.split_first_chunk()?;
    let host = match i32::from(u16::from_ne_bytes(*family)) {
        libc::AF_INET => IpAddr::from(*rest.first_chunk::<4>()?),
        libc::AF_INET6 => IpAddr::from(*rest.get(4..)?.first_chunk::<16>()?),
        _ => return None,
    };
    Some(SocketAddr::new(host, u16::from_be_bytes(*port)))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};
    use std::os::fd::AsRawFd;

    use super::*;

    fn own() -> Thread {
        Thread(std::process::id())
    }

    fn connect(socket: &impl AsRawFd, family: i32, rest: &[u8]) -> Option<String> {
        let address = [&(family as u16).to_ne_bytes(), rest].concat();
        let (socket, at) = (socket.as_raw_fd() as u64, address.as_ptr() as u64);
        Some(Peer::of_connect(own(), socket, at, address.len() as u64).ok()??.to_string())
    }

    #[test]
    fn a_connection_counts_unless_it_only_looks_up_a_name_or_a_route() {
        let stream = TcpListener::bind("127.0.0.1:0").unwrap();
        let (queue, names) = ([0x1a, 0xa1, 127, 0, 0, 1], [0, 53, 127, 0, 0, 1]);
        assert_eq!(connect(&stream, libc::AF_INET, &queue).unwrap(), "127.0.0.1:6817");
        assert_eq!(connect(&stream, libc::AF_INET, &names), None);
        assert_eq!(connect(&UdpSocket::bind("127.0.0.1:0").unwrap(), libc::AF_INET, &queue), None);
        assert_eq!(connect(&stream, libc::AF_UNIX, b"\0abstract"), None);
        assert_eq!(connect(&stream, libc::AF_UNIX, b"/absent/socket"), None);
    }

    #[test]
    fn a_pipe_with_no_name_does_not_count() {
        let (_reader, writer) = std::io::pipe().unwrap();
        let path = own().descriptor(writer.as_raw_fd() as u64);
        let naming = Naming { thread: own().0, path, intent: Intent::Overwrite, follows: true };
        assert!(matches!(Peer::of_open(&naming), Ok(None)));
    }
}
