//! Calls that reach another process by a connection, whatever that then does.

use std::ffi::OsStr;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use rustix::net::{SocketType, getsockname, sockopt::socket_type};

use crate::call::lookups::{is_lookup_connection, is_lookup_place};
use crate::call::signalling::{Handler, Signal, Taken};
use crate::call::{Found, name_of};
use crate::thread::{HERE, Thread, Unread, name};

/// How Causeway's own abstract names begin.
const OWN_PREFIX: &[u8] = b"causeway-";

/// The major numbers of `null`, `random` and their like, and of the process's own terminal and a new one.
const HARMLESS_DRIVERS: [u32; 2] = [1, 5];

/// How the names of fabrics, accelerators, copying engines and counters begin, in `/dev`.
const HARMLESS_DEVICES: [&str; 16] = [
    "accel",
    "cpu",
    "cxi",
    "dri",
    "fuse",
    "gdrdrv",
    "hfi",
    "hpet",
    "hwrng",
    "infiniband",
    "ipath",
    "kfd",
    "knem",
    "nvidia",
    "ptp",
    "xpmem",
];

fn is_harmless_device(file: &Found, name: &Path) -> bool {
    let rest = name.strip_prefix("/dev").unwrap_or(name).as_os_str().as_bytes();
    HARMLESS_DRIVERS.contains(&file.stat.stx_rdev_major)
        || HARMLESS_DEVICES.iter().any(|it| rest.starts_with(it.as_bytes()))
}

/// How long a caller is held to see whether its connection is refused. A later refusal counts as a contact.
const REFUSAL_TIME_MAX: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

/// What is at the other end.
#[derive(Debug, PartialEq, Eq)]
pub enum Peer {
    Host(SocketAddr),
    /// A socket or a named pipe, by its path with no links.
    Local(PathBuf),
    /// A socket with an abstract name, as `ss` shows it.
    Abstract(String),
    /// Any message queue, since no image holds one. A POSIX queue has a descriptor.
    Queue(Option<u32>),
    /// The receiver of a signal.
    Process(Signal),
    /// The sender of one.
    Sender(Taken),
    /// Whoever sends one of this set, for which the caller makes a `signalfd`.
    Senders(u64),
    /// Whoever sends the signal for which the caller sets this.
    Handled(Handler),
    /// Whoever sends one of this set, for which the instruction at `waiter` waits.
    Awaited {
        set: u64,
        waiter: u64,
    },
}

/// What comes of a call to `connect`.
#[derive(Default)]
pub(crate) struct Connection {
    pub peer: Option<Peer>,
    /// The call's result, if the watcher has made it for the caller.
    pub result: Option<Result<(), Errno>>,
}

impl Connection {
    /// Datagram sockets are often connected just to learn a route, so only their sends count.
    pub fn of(thread: Thread, socket: u64, address: u64, length: u64) -> Result<Self, Unread> {
        let address = read_address(thread, (address, length))?;
        let peer = Peer::named(thread, &address)?;
        let Some(Peer::Host(host)) = peer else { return Ok(Self { peer, result: None }) };
        let begun = match thread.duplicate(socket).map(|it| (socket_type(&it), it)) {
            Ok((Ok(SocketType::DGRAM), _)) => return Ok(Self::default()),
            _ if is_lookup_connection(thread, host) => return Ok(Self::default()),
            Ok((Ok(SocketType::STREAM), socket)) => Self::begin(&socket, &address, host).ok(),
            _ => None,
        };
        Ok(begun.unwrap_or(Self { peer, result: None }))
    }

    /// Starts the handshake on the caller's socket, to learn whether anybody answers before the caller can send.
    /// A call that blocks then takes that handshake up, and gets its outcome from the kernel.
    #[allow(unsafe_code)]
    fn begin(socket: &OwnedFd, address: &[u8], host: SocketAddr) -> io::Result<Self> {
        let flags = fcntl_getfl(socket)?;
        fcntl_setfl(socket, flags | OFlags::NONBLOCK)?;
        // SAFETY: the kernel only reads `address`.
        let status = unsafe {
            libc::connect(socket.as_raw_fd(), address.as_ptr().cast(), address.len() as u32)
        };
        let error = Errno::from_io_error(&io::Error::last_os_error()).filter(|_| status != 0);
        fcntl_setfl(socket, flags)?;
        let is_pending = matches!(error, Some(Errno::INPROGRESS | Errno::ALREADY));
        let has_failed = if is_pending {
            // Reading the socket's error would take it from the caller.
            let mut polled = [PollFd::new(socket, PollFlags::OUT)];
            poll(&mut polled, Some(&REFUSAL_TIME_MAX)).is_ok()
                && polled[0].revents().contains(PollFlags::ERR)
        } else {
            error.is_some()
        };
        let is_answered = !is_pending || flags.contains(OFlags::NONBLOCK);
        Ok(Self {
            peer: (!has_failed).then_some(Peer::Host(host)),
            result: is_answered.then_some(error.map_or(Ok(()), Err)),
        })
    }
}

impl Peer {
    /// The socket at which a call takes a connection. What comes that way is gone for a replay.
    pub(crate) fn accepting(thread: Thread, socket: u64) -> Result<Option<Self>, Unread> {
        let address = borrow_socket(thread, socket)?.and_then(|it| getsockname(it).ok());
        let Some(address) = address else { return Ok(None) };
        // SAFETY: the kernel has filled this many bytes.
        #[allow(unsafe_code)]
        let bytes = unsafe {
            std::slice::from_raw_parts(address.as_ptr().cast(), address.addr_len() as usize)
        };
        Self::listening(thread, bytes)
    }

    /// The same for a socket that is being bound, if it is for datagrams.
    pub(crate) fn receiving(
        thread: Thread,
        socket: u64,
        address: &[u8],
    ) -> Result<Option<Self>, Unread> {
        let kind = borrow_socket(thread, socket)?.and_then(|it| socket_type(it).ok());
        match kind == Some(SocketType::DGRAM) {
            true => Self::listening(thread, address),
            false => Ok(None),
        }
    }

    /// The named pipe or device that a call opens. Nothing shows who else has it open, so the rank's own count too.
    pub(crate) fn special_file(path: &Path) -> Result<Option<Self>, Unread> {
        let file = Found::at(path.into())?;
        if matches!(file.kind(), FileType::CharacterDevice | FileType::BlockDevice) {
            let name = file.name()?;
            return Ok((!is_harmless_device(&file, &name)).then_some(Self::Local(name)));
        } else if file.kind() != FileType::Fifo {
            return Ok(None);
        }
        // A mount may lead whoever opens a pipe to another than it describes.
        let file = name_of(&file.path, OFlags::empty()).and_then(Found::at).unwrap_or(file);
        Self::at(file, FileType::Fifo)
    }

    /// As [`Self::named`], for an address whose file need not exist.
    fn listening(thread: Thread, address: &[u8]) -> Result<Option<Self>, Unread> {
        match socket_path(thread, address) {
            Some(path) => Ok(Some(Self::Local(name(&path).unwrap_or(path)))),
            None => Self::named(thread, address),
        }
    }

    /// Whom a socket's address names, unless a replay may send anything there again.
    pub(crate) fn named(thread: Thread, address: &[u8]) -> Result<Option<Self>, Unread> {
        if let Some(path) = socket_path(thread, address) {
            return Self::at(Found::at(path)?, FileType::Socket);
        }
        if let Some([0, name @ ..]) = address.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes()) {
            let shown = || format!("@{}", String::from_utf8_lossy(name).replace('\0', "@"));
            return Ok((!name.starts_with(OWN_PREFIX)).then(shown).map(Self::Abstract));
        }
        Ok(host_address(address).map(Self::host))
    }

    pub(crate) fn host(address: SocketAddr) -> Self {
        Self::Host(SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    fn at(file: Found, kind: FileType) -> Result<Option<Self>, Unread> {
        if file.kind() != kind {
            return Ok(None);
        }
        let path = name_of(&file.path, OFlags::empty())?;
        // A pipe with no name, such as `/dev/stdout`, is called `pipe:[N]`.
        let counts = path.is_absolute() && !is_lookup_place(&path);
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
            Self::Abstract(name) => name.fmt(f),
            Self::Queue(_) => f.write_str("@message-queues"),
            Self::Process(signal) => write!(f, "the receiver of signal {}", signal.number),
            Self::Senders(set) | Self::Awaited { set, .. } => {
                write!(f, "the senders of signals {set:#x}")
            }
            Self::Handled(it) => write!(f, "the senders of signal {}", it.number),
            Self::Sender(taken) => write!(f, "the sender of signal {}", taken.number),
        }
    }
}

/// Nothing, if the descriptor is not open.
pub(crate) fn borrow_socket(thread: Thread, socket: u64) -> Result<Option<OwnedFd>, Unread> {
    match thread.duplicate(socket) {
        Err(error) if error.raw_os_error() == Some(libc::EBADF) => Ok(None),
        socket => socket.map(Some).map_err(Unread::of_thread),
    }
}

pub(crate) fn read_address(thread: Thread, (at, length): (u64, u64)) -> Result<Vec<u8>, Unread> {
    thread.read(at, (length as u32 as usize).min(size_of::<libc::sockaddr_un>()))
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

    use rustix::net::{AddressFamily, sockopt::socket_error};

    use super::*;

    fn own() -> Thread {
        Thread(std::process::id())
    }

    fn stream() -> OwnedFd {
        rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap()
    }

    fn connect(socket: &impl AsRawFd, family: i32, rest: &[u8]) -> Connection {
        let address = [&(family as u16).to_ne_bytes(), rest].concat();
        let (socket, at) = (socket.as_raw_fd() as u64, address.as_ptr() as u64);
        Connection::of(own(), socket, at, address.len() as u64).unwrap_or_default()
    }

    fn connect_to_port(socket: &impl AsRawFd, port: u16) -> Connection {
        connect(
            socket,
            libc::AF_INET,
            &[&port.to_be_bytes()[..], &[127, 0, 0, 1], &[0; 8]].concat(),
        )
    }

    #[test]
    fn a_connection_counts_unless_it_only_looks_up_a_name_or_a_route() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let (queue, socket) = (server.local_addr().unwrap(), stream());
        let connection = connect_to_port(&socket, queue.port());
        assert_eq!((connection.peer, connection.result), (Some(Peer::Host(queue)), None));
        assert_eq!(rustix::net::connect(&socket, &queue), Ok(()), "the caller's own call");
        assert_eq!(connect_to_port(&server, 53).peer, None);
        let datagrams = UdpSocket::bind("127.0.0.1:0").unwrap();
        assert_eq!(connect_to_port(&datagrams, queue.port()).peer, None);
        assert_eq!(connect(&server, libc::AF_UNIX, b"\0causeway-bell").peer, None);
        assert_eq!(
            connect(&server, libc::AF_UNIX, b"\0bus").peer,
            Some(Peer::Abstract("@bus".into()))
        );
        assert_eq!(connect(&server, libc::AF_UNIX, b"/absent/socket").peer, None);
    }

    #[test]
    fn a_pipe_counts_if_it_has_a_name() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap().join("pipe");
        rustix::fs::mknodat(rustix::fs::CWD, &path, FileType::Fifo, 0o600.into(), 0).unwrap();
        assert_eq!(Peer::special_file(&path).ok(), Some(Some(Peer::Local(path))));
        let (_reader, writer) = std::io::pipe().unwrap();
        let nameless = own().descriptor(writer.as_raw_fd() as u64);
        assert_eq!(Peer::special_file(&nameless).ok(), Some(None));
        assert_eq!(Peer::special_file("/dev/null".as_ref()).ok(), Some(None));
    }

    #[test]
    fn a_refused_connection_does_not_count_and_its_caller_gets_the_error() {
        let deaf = stream();
        rustix::net::bind(&deaf, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let address = SocketAddr::try_from(rustix::net::getsockname(&deaf).unwrap()).unwrap();
        let (blocking, eager) = (stream(), stream());
        let connection = connect_to_port(&blocking, address.port());
        assert_eq!((connection.peer, connection.result), (None, None));
        assert_eq!(rustix::net::connect(&blocking, &address), Err(Errno::CONNREFUSED));
        fcntl_setfl(&eager, OFlags::NONBLOCK).unwrap();
        let connection = connect_to_port(&eager, address.port());
        assert_eq!((connection.peer, connection.result), (None, Some(Err(Errno::INPROGRESS))));
        assert_eq!(socket_error(&eager), Ok(Err(Errno::CONNREFUSED)));
    }
}
