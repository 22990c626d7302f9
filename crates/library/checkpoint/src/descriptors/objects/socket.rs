//! Sockets that are not one of a pair. One that carries nothing is made anew. One that carries something without a call
//! that a keeper sees, a connection or a bound port for datagrams, needs `--may-repeat`, and a stream is then reset.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Mutex;

use causeway_watch::{covers, is_redialled};
use rustix::event::{PollFd, PollFlags};
use rustix::io;
use rustix::net::{
    self, AddressFamily, SocketAddrAny, SocketAddrUnix, SocketFlags, SocketType, sockopt,
};

use super::Carried;
use super::options::Options;
use super::pair::Pair;
use crate::descriptors::{Descriptor, borrow, events};
use crate::list::List;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, Lossy, PathText, Text, failure};

/// An address as a keeper reports it.
type Address = Text<128>;

/// The values of `--may-repeat`, each with a zero after it.
pub static ALLOWED: Mutex<PathText> = Mutex::new(PathText::EMPTY);

#[derive(Clone, Copy)]
pub enum Socket {
    Pair(Pair),
    Single { family: AddressFamily, kind: SocketType, state: State, options: Options },
}

#[derive(Clone, Copy)]
pub enum State {
    Idle,
    Listening {
        address: SocketAddr,
        backlog: i32,
    },
    Datagrams {
        own: SocketAddr,
        peer: Option<SocketAddr>,
    },
    /// It sends datagrams to a Unix socket's path.
    Logging(Address),
    Reset,
    /// It has been reset, and a call has said so.
    Ended,
}

impl Carried for Socket {
    const NAME: &[u8] = b"socket:";

    fn check(descriptor: &Descriptor, all: &[Descriptor]) -> Result<(), Failure> {
        match examine(borrow(descriptor.number)) {
            None => Pair::check(descriptor, all),
            Some((_, Some(address))) if !is_allowed(&address) => {
                Err(refuse_connection(address.bytes()))
            }
            Some((State::Idle | State::Listening { .. }, _)) => {
                super::options::check_others(borrow(descriptor.number))
            }
            Some(_) => Ok(()),
        }
    }

    fn save(it: &Descriptor, all: &[Descriptor], store: &mut List<u8>) -> Result<Self, Failure> {
        let (socket, what) = (borrow(it.number), "examine a socket");
        let Some((state, _)) = examine(socket) else {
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
            State::Reset | State::Ended => reset_stream(family),
            _ => net::socket(family, kind, None).map_err(Into::into),
        };
        let socket = socket.or_cannot("make a socket")?;
        options.set(socket.as_fd(), store).or_cannot("set a socket's options")?;
        let take = |at| {
            net::bind(&socket, &at).or_cannot(format_args!(
                "bind {at} on the target, which must have that address and port free"
            ))
        };
        match state {
            State::Idle | State::Reset => {}
            State::Ended => _ = sockopt::socket_error(&socket),
            State::Listening { address, backlog } => {
                take(address)?;
                net::listen(&socket, backlog).or_cannot(format_args!("listen at {address}"))?;
            }
            State::Datagrams { own, peer: None } => take(own)?,
            // If this node cannot reach the peer, each send fails, as after a reset.
            State::Datagrams { own, peer: Some(peer) } => {
                let _ = take(own);
                let _ = net::connect(&socket, &peer);
            }
            State::Logging(path) => {
                let _ = SocketAddrUnix::new(path.as_c_str()).map(|it| net::connect(&socket, &it));
            }
        }
        Ok(socket)
    }
}

/// Why a rank cannot be copied until `--may-repeat` covers an address.
pub fn refuse_connection(address: &[u8]) -> Failure {
    let address = Lossy(address);
    failure!(
        "it has a socket that reads from or sends to {address}; if that may be reset, use --may-repeat {address}"
    )
}

/// Nothing, unless it can be carried by itself. Inside is the address that `--may-repeat` must cover for that, if any.
pub fn allowance(socket: BorrowedFd) -> Option<Option<String>> {
    examine(socket).map(|(_, address)| address.map(|it| it.to_string()))
}

fn is_allowed(address: &Address) -> bool {
    let (allowed, text) = (ALLOWED.lock().unwrap(), |bytes| str::from_utf8(bytes).unwrap_or("?"));
    let mut values = allowed.bytes().split(|&byte| byte == 0).filter(|value| !value.is_empty());
    values.any(|value| covers(text(value), text(address.bytes())))
}

/// Its state, and the address that needs an allowance. Nothing, if it is one of a pair or cannot be carried.
fn examine(socket: BorrowedFd) -> Option<(State, Option<Address>)> {
    let (kind, own) = (sockopt::socket_type(socket).ok()?, net::getsockname(socket).ok()?);
    let (peer, events) = (net::getpeername(socket).ok().flatten(), events(socket));
    let is_unix = own.address_family() == AddressFamily::UNIX;
    let protocol = sockopt::socket_protocol(socket).ok()?;
    let host = SocketAddr::try_from(own.clone()).ok();
    let is_stream = match kind {
        SocketType::STREAM if is_unix || host.is_some() && protocol == Some(net::ipproto::TCP) => {
            true
        }
        SocketType::DGRAM if is_unix || host.is_some() && protocol == Some(net::ipproto::UDP) => {
            false
        }
        _ => return None,
    };
    let is_drained = io::ioctl_fionread(socket) == Ok(0);
    if sockopt::socket_acceptconn(socket).ok()? {
        let state = State::Listening { address: host?, backlog: super::options::backlog(socket)? };
        // Callers, the rank's neighbours among them, would go on looking for it on its old node.
        return Some((state, show(&own)));
    }
    let (own_name, peer_name) = (show(&own), peer.as_ref().and_then(show));
    let has_error = events.contains(PollFlags::ERR);
    let has_ended = match is_unix {
        true => peer_name.is_none() && own_name.is_none() && has_error,
        false => peer.is_none() && events.contains(PollFlags::IN),
    };
    if is_stream && has_ended && is_drained {
        return Some((if has_error { State::Reset } else { State::Ended }, None));
    }
    let Some(address) = peer_name.or(own_name) else {
        return peer.is_none().then_some((State::Idle, None));
    };
    let state = match host {
        // It is only bound, or is connecting.
        _ if is_stream && peer.is_none() && !has_ended => return None,
        _ if is_stream => State::Reset,
        Some(own) => State::Datagrams { own, peer: peer.and_then(|it| it.try_into().ok()) },
        None if own_name.is_none() && address.bytes().starts_with(b"/") => State::Logging(address),
        None => return None,
    };
    let is_free = is_drained && peer_name.is_some_and(|name| is_redialled(name.bytes()));
    Some((state, (!is_free).then_some(address)))
}

/// Nothing, for an address that nobody could reach.
fn show(address: &SocketAddrAny) -> Option<Address> {
    if let Ok(host) = SocketAddr::try_from(address.clone()) {
        let host = SocketAddr::new(host.ip().to_canonical(), host.port());
        return (host.port() != 0).then(|| Text::format(format_args!("{host}")));
    }
    // SAFETY: the kernel has filled this many bytes.
    let bytes: &[u8] =
        unsafe { std::slice::from_raw_parts(address.as_ptr().cast(), address.addr_len() as usize) };
    let name = bytes.get(size_of::<libc::sa_family_t>()..).filter(|name| !name.is_empty())?;
    let mut parts = name.split(|&byte| byte == 0);
    let mut text = Address::from_bytes(parts.next()?);
    for part in parts.filter(|_| name[0] == 0) {
        text.push(b"@");
        text.push(part);
    }
    Some(text)
}

/// A stream whose next use fails with `ECONNRESET`. SSSD's client repeats its request for that, and not for a plain end.
fn reset_stream(family: AddressFamily) -> Result<OwnedFd, Errno> {
    if family == AddressFamily::UNIX {
        let (own, _unread) =
            net::socketpair(family, SocketType::STREAM, SocketFlags::empty(), None)?;
        io::write(&own, &[0])?;
        return Ok(own);
    }
    let loopback = match family {
        AddressFamily::INET => SocketAddr::from((Ipv4Addr::LOCALHOST, 0)),
        _ => SocketAddr::from((Ipv6Addr::LOCALHOST, 0)),
    };
    let stream = || net::socket(family, SocketType::STREAM, None);
    let (own, listener) = (stream()?, stream()?);
    net::bind(&listener, &loopback)?;
    net::listen(&listener, 1)?;
    net::connect(&own, &net::getsockname(&listener)?)?;
    sockopt::set_socket_linger(net::accept(&listener)?, Some(std::time::Duration::ZERO))?;
    rustix::event::poll(&mut [PollFd::new(&own, PollFlags::IN)], None)?;
    Ok(own)
}
