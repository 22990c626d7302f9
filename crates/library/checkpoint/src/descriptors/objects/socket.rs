//! Sockets that are not one of a pair. A copy gets a new one only if nothing is lost by that: it is unused, it waits for
//! callers, or it leads to a service of the node whose clients connect again. See `journal/sockets.md`.

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::PollFlags;
use rustix::io;
use rustix::net::{
    self, AddressFamily, SocketAddrAny, SocketAddrUnix, SocketFlags, SocketType, ipproto, sockopt,
};

use super::Carried;
use super::accounts::check_name_listings;
use super::options::{self, Options};
use super::pair::Pair;
use crate::descriptors::{Descriptor, borrow, events};
use crate::list::List;
use crate::shared::sys::{Attempt, Errno, each_line};
use crate::shared::text::{Failure, failure, number, words};

/// SSSD's client keeps its connection between look-ups, and repeats a request if that is reset.
const ACCOUNTS: &[u8] = b"/var/lib/sss/pipes/nss";

/// The names that the system's log binds its socket to.
const LOGS: [&[u8]; 2] = [b"/dev/log", b"/run/systemd/journal/dev-log"];

/// The refusal of a port ends with this and its address.
const ADVICE: &str = "use --may-repeat ";

/// How often a copy tries for a port that closed connections hold, and how many times. `TIME_WAIT` lasts a minute.
const PORT_POLL: Duration = Duration::from_millis(250);
const PORT_TRIES_MAX: u32 = 600;

#[derive(Clone, Copy)]
pub enum Socket {
    Pair(Pair),
    Single { family: AddressFamily, kind: SocketType, state: State, options: Options },
}

#[derive(Clone, Copy)]
pub enum State {
    /// It is neither bound nor connected.
    Idle,
    /// It waits for connections, with this backlog, or else for datagrams.
    Port(SocketAddr, Option<i32>),
    /// It sends to the system's log.
    Logging,
    /// It leads to SSSD, or has been reset and not used since.
    Reset,
}

impl Carried for Socket {
    const NAME: &[u8] = b"socket:";

    fn check(descriptor: &Descriptor, all: &[Descriptor]) -> Result<(), Failure> {
        let (number, socket) = (descriptor.number, borrow(descriptor.number));
        match State::of(socket) {
            None => Pair::check(descriptor, all),
            Some(State::Logging) => Ok(()),
            Some(State::Reset) => check_name_listings(),
            // A connection or datagram that waits, an error and a shutdown all show so.
            Some(_) if events(socket).intersects(PollFlags::IN | PollFlags::ERR) => Err(failure!(
                "descriptor {number} is a socket with a caller, a message or an error that waits"
            )),
            Some(_) => options::check_others(socket),
        }
    }

    fn save(it: &Descriptor, all: &[Descriptor], store: &mut List<u8>) -> Result<Self, Failure> {
        let (socket, what) = (borrow(it.number), "examine a socket");
        let Some(state) = State::of(socket) else {
            return Pair::save(it, all, store).map(Self::Pair);
        };
        let family = sockopt::socket_domain(socket).or_cannot(what)?;
        let kind = sockopt::socket_type(socket).or_cannot(what)?;
        Ok(Self::Single { family, kind, state, options: Options::save(socket, store)? })
    }

    fn make(&self, store: &[u8]) -> Result<OwnedFd, Failure> {
        let (family, kind, state, options) = match *self {
            Self::Pair(pair) => return pair.make(store),
            Self::Single { family, kind, state, options } => (family, kind, state, options),
        };
        let socket = match state {
            State::Reset => reset_stream(),
            _ => net::socket(family, kind, None).map_err(Into::into),
        };
        let socket = socket.or_cannot("make a socket")?;
        let set_options = || options.set(socket.as_fd(), store).or_cannot("set a socket's options");
        set_options()?;
        match state {
            State::Idle | State::Reset => {}
            State::Port(address, backlog) => {
                take_port(socket.as_fd(), address, backlog).or_cannot(format_args!(
                    "bind {address} on the target, which must have that address and port free"
                ))?;
                set_options()?;
            }
            // On a node with no log each send fails, as a new connection would.
            State::Logging => {
                _ = SocketAddrUnix::new(LOGS[0]).and_then(|log| net::connect(&socket, &log));
            }
        }
        Ok(socket)
    }
}

impl State {
    /// Nothing, if the socket is one of a pair or cannot be carried.
    fn of(socket: BorrowedFd) -> Option<Self> {
        let (kind, own) = (sockopt::socket_type(socket).ok()?, net::getsockname(socket).ok()?);
        let peer = net::getpeername(socket).ok().flatten();
        if let Ok(address) = SocketAddr::try_from(own.clone()) {
            return match sockopt::socket_protocol(socket).ok()?? {
                _ if peer.is_some() || kind == SocketType::RAW => None,
                ipproto::TCP | ipproto::UDP if address.port() == 0 => {
                    address.ip().is_unspecified().then_some(Self::Idle)
                }
                ipproto::TCP if sockopt::socket_acceptconn(socket).ok()? => {
                    Some(Self::Port(address, Some(options::backlog(socket)?)))
                }
                ipproto::UDP => Some(Self::Port(address, None)),
                _ => None,
            };
        }
        unix_name(&own).filter(|name| name.is_empty())?;
        let Some(peer) = peer else { return Some(Self::Idle) };
        let is_drained = io::ioctl_fionread(socket) == Ok(0);
        let is_reset = || events(socket).contains(PollFlags::ERR | PollFlags::HUP);
        match (kind, unix_name(&peer)?) {
            (SocketType::DGRAM, name) if LOGS.contains(&name) => Some(Self::Logging),
            (SocketType::STREAM, ACCOUNTS) if is_drained => Some(Self::Reset),
            (SocketType::STREAM, b"") if is_drained && is_reset() => Some(Self::Reset),
            _ => None,
        }
    }
}

/// Whether the socket can be carried with no other.
pub fn stands_alone(socket: BorrowedFd) -> bool {
    State::of(socket).is_some()
}

/// Where the socket waits for callers, as a keeper reports an address. They would go on looking on the old node, and a
/// replay would miss what came, so `--may-repeat` must cover it.
pub fn port(socket: BorrowedFd) -> Option<SocketAddr> {
    let State::Port(address, _) = State::of(socket)? else { return None };
    Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
}

pub fn refuse_port(address: SocketAddr) -> Failure {
    failure!(
        "a socket waits at {address}; if a copy may miss what is sent there, {ADVICE}{address}"
    )
}

/// The address, if an obstacle comes from [`refuse_port`].
pub fn refused_port(obstacle: &str) -> Option<SocketAddr> {
    obstacle.rsplit_once(ADVICE)?.1.parse().ok()
}

/// The path or abstract name, if the address is a Unix socket's.
fn unix_name(address: &SocketAddrAny) -> Option<&[u8]> {
    // SAFETY: the kernel has filled this many bytes.
    let bytes: &[u8] =
        unsafe { std::slice::from_raw_parts(address.as_ptr().cast(), address.addr_len() as usize) };
    let name = bytes.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes())?;
    Some(name.strip_suffix(&[0]).filter(|path| !path.is_empty()).unwrap_or(name))
}

/// It shares no port with what the target has there, whose callers it would take.
fn take_port(socket: BorrowedFd, address: SocketAddr, backlog: Option<i32>) -> io::Result<()> {
    sockopt::set_socket_reuseport(socket, false)?;
    if backlog.is_none() {
        sockopt::set_socket_reuseaddr(socket, false)?;
    }
    for _ in 0..PORT_TRIES_MAX {
        // This look comes first, since the last connection may go just after a try.
        let is_closing = backlog.is_some() && is_closing(address.port());
        match net::bind(socket, &address) {
            Err(io::Errno::ADDRINUSE) if is_closing => {
                _ = rustix::thread::nanosleep(&PORT_POLL.try_into().expect("it is short"));
            }
            bound => {
                return bound.and_then(|()| backlog.map_or(Ok(()), |it| net::listen(socket, it)));
            }
        }
    }
    Err(io::Errno::ADDRINUSE)
}

/// Whether a TCP port has sockets, and no process has any of them. They keep a listener without `SO_REUSEADDR` out.
fn is_closing(port: u16) -> bool {
    let (mut is_used, mut is_owned) = (false, false);
    for table in ["tcp", "tcp6"] {
        // A kernel may lack IPv6.
        let _ = each_line(format_args!("/proc/self/net/{table}"), |line| {
            let own = words(line).nth(1).and_then(|it| it.rsplit(|&byte| byte == b':').next());
            if own.and_then(|it| number(it, 16)) == Some(port.into()) {
                is_used = true;
                // This is its inode number.
                is_owned |= words(line).nth(9) != Some(b"0");
            }
            Ok(())
        });
    }
    is_used && !is_owned
}

/// A stream whose next use fails with `ECONNRESET`. SSSD's client repeats its request for that, and not for a plain end.
fn reset_stream() -> Result<OwnedFd, Errno> {
    let (own, _unread) =
        net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::empty(), None)?;
    io::write(&own, &[0])?;
    Ok(own)
}
