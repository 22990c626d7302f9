//! A socket's settings.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use libc::{IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, SOL_SOCKET};
use rustix::net::{self, sockopt};

use crate::list::List;
use crate::shared::image::Record;
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::{Failure, failure};

/// The kernel doubles each size that it is given.
const SIZES: [i32; 2] = [libc::SO_SNDBUF, libc::SO_RCVBUF];

const SO_PASSPIDFD: i32 = 76;
const SO_PASSRIGHTS: i32 = 83;

/// Those that are carried, by their levels.
const OPTIONS: [(i32, &[i32]); 12] = [
    (SOL_SOCKET, &SIZES),
    (SOL_SOCKET, &[libc::SO_SNDTIMEO, libc::SO_RCVTIMEO, libc::SO_RCVLOWAT, libc::SO_LINGER]),
    (SOL_SOCKET, &[libc::SO_PASSCRED, libc::SO_PASSSEC, SO_PASSPIDFD, SO_PASSRIGHTS]),
    (SOL_SOCKET, &[libc::SO_TIMESTAMP, libc::SO_TIMESTAMPNS, libc::SO_TIMESTAMPING]),
    (SOL_SOCKET, &[libc::SO_PEEK_OFF, libc::SO_OOBINLINE, libc::SO_DONTROUTE, libc::SO_RXQ_OVFL]),
    (SOL_SOCKET, &[libc::SO_REUSEADDR, libc::SO_REUSEPORT, libc::SO_KEEPALIVE, libc::SO_BROADCAST]),
    (IPPROTO_IP, &[libc::IP_TOS, libc::IP_TTL, libc::IP_PKTINFO, libc::IP_RECVERR]),
    (IPPROTO_IP, &[libc::IP_MULTICAST_TTL, libc::IP_MULTICAST_LOOP]),
    // `IP_TOS` changes this one.
    (SOL_SOCKET, &[libc::SO_PRIORITY]),
    (IPPROTO_IPV6, &[libc::IPV6_V6ONLY, libc::IPV6_UNICAST_HOPS, libc::IPV6_RECVPKTINFO]),
    (IPPROTO_TCP, &[libc::TCP_NODELAY, libc::TCP_DEFER_ACCEPT, libc::TCP_USER_TIMEOUT]),
    (IPPROTO_TCP, &[libc::TCP_KEEPIDLE, libc::TCP_KEEPINTVL, libc::TCP_KEEPCNT]),
];

/// Those that tell of a socket's state, or show one of [`OPTIONS`] in another form.
const DERIVED: [(i32, &[i32]); 5] = [
    (SOL_SOCKET, &[libc::SO_ERROR, libc::SO_ACCEPTCONN, libc::SO_COOKIE, libc::SO_MEMINFO]),
    // `SO_INCOMING_CPU`, `SO_INCOMING_NAPI_ID`, the time-outs for 64 bits, and `SO_BUF_LOCK`.
    (SOL_SOCKET, &[49, 56, 66, 67, 72]),
    // `IP_PROTOCOL`, which gives the port.
    (IPPROTO_IP, &[52]),
    // `TCP_AO_REPAIR`, which fails in another way for a listener.
    (IPPROTO_TCP, &[42]),
    (
        IPPROTO_TCP,
        &[libc::TCP_INFO, libc::TCP_TIMESTAMP, libc::TCP_CC_INFO, libc::TCP_ZEROCOPY_RECEIVE],
    ),
];

/// No level has so many.
const NAMES: i32 = 128;

/// Fails if a socket that has carried nothing has a setting which [`Options`] would lose. No call lists them, so this
/// asks for each number.
pub fn check_others(socket: BorrowedFd) -> Result<(), Failure> {
    let (new, number) = (new_like(socket)?, socket.as_raw_fd());
    if option_memory(socket) != option_memory(new.as_fd()) {
        return Err(failure!("descriptor {number} is a socket with a filter, a key or a group"));
    }
    for level in [SOL_SOCKET, IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, libc::IPPROTO_UDP] {
        let is_known = |name: &i32| {
            OPTIONS.iter().chain(&DERIVED).any(|it| it.0 == level && it.1.contains(name))
        };
        let differs =
            |&name: &i32| option(socket, (level, name)) != option(new.as_fd(), (level, name));
        if let Some(name) = (1..NAMES).filter(|name| !is_known(name)).find(differs) {
            return Err(failure!(
                "descriptor {number} is a socket with option {name} of level {level}"
            ));
        }
    }
    Ok(())
}

/// What no call reads back, such as the membership of a multicast group, takes some. It is the seventh word of 32 bits.
fn option_memory(socket: BorrowedFd) -> Result<u32, Errno> {
    read(socket, (SOL_SOCKET, libc::SO_MEMINFO), 32).map(|words| words[3] as u32)
}

fn new_like(socket: BorrowedFd) -> Result<OwnedFd, Failure> {
    let family = sockopt::socket_domain(socket).or_cannot("examine a socket")?;
    let make = |kind| net::socket_with(family, kind, net::SocketFlags::CLOEXEC, None);
    sockopt::socket_type(socket).and_then(make).or_cannot("make a socket")
}

/// Where the store has those in which a socket differs from a new one. A size that is set no longer adapts.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Options([usize; 2]);

#[derive(Clone, Copy)]
#[repr(C)]
struct Setting {
    level: i64,
    name: i64,
    value: [i64; 2],
}

// SAFETY: eight-byte integers only.
unsafe impl Record for Setting {}

impl Options {
    pub fn save(socket: BorrowedFd, store: &mut List<u8>) -> Result<Self, Failure> {
        let family = sockopt::socket_domain(socket).or_cannot("examine a socket")?;
        let (new, start) = (new_like(socket)?, store.len());
        for (level, names) in OPTIONS {
            for &name in names {
                let Ok(value) = option(socket, (level, name)) else { continue };
                // A pair is filled through the largest buffer.
                if is_size((level, name)) && family == net::AddressFamily::UNIX
                    || option(new.as_fd(), (level, name)) != Ok(value)
                {
                    store.extend(
                        Setting { level: level.into(), name: name.into(), value }.bytes(),
                    )?;
                }
            }
        }
        Ok(Self([start, store.len()]))
    }

    /// Leaves those alone that the socket has, since some cannot be set once it is bound.
    pub fn set(self, socket: BorrowedFd, store: &[u8]) -> Result<(), Errno> {
        for bytes in store[self.0[0]..self.0[1]].chunks_exact(size_of::<Setting>()) {
            let Setting { level, name, mut value } = Setting::from_bytes(bytes);
            let which = (level as i32, name as i32);
            if option(socket, which) != Ok(value) {
                value[0] >>= u32::from(is_size(which));
                let (number, size) = (socket.as_raw_fd(), size_of_val(&value));
                // SAFETY: the call only reads the value.
                unsafe {
                    syscall!(libc::SYS_setsockopt, number, level, name, value.as_ptr(), size)
                }?;
            }
        }
        Ok(())
    }
}

fn is_size((level, name): (i32, i32)) -> bool {
    level == SOL_SOCKET && SIZES.contains(&name)
}

/// An integer or a time.
pub fn option(socket: BorrowedFd, which: (i32, i32)) -> Result<[i64; 2], Errno> {
    read(socket, which, 16).map(|words| [words[0], words[1]])
}

/// For a listener, `tcp_info` has it as its eighth word of 32 bits.
pub fn backlog(socket: BorrowedFd) -> Option<i32> {
    read(socket, (IPPROTO_TCP, libc::TCP_INFO), 32).ok().map(|words| (words[3] >> 32) as i32)
}

fn read(socket: BorrowedFd, (level, name): (i32, i32), mut size: u32) -> Result<[i64; 32], Errno> {
    let (mut value, number) = ([0; _], socket.as_raw_fd());
    // SAFETY: the call writes at most `size` bytes, or for `SO_GET_FILTER` as many words.
    unsafe {
        syscall!(libc::SYS_getsockopt, number, level, name, value.as_mut_ptr(), &raw mut size)
    }?;
    Ok(value)
}
