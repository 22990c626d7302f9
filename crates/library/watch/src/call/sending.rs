//! Where a call sends datagrams. A stream, and a socket with a name on this node, count when they are connected.
//! A stream to a name server may have passed then, so its sends are judged like datagrams.

use std::ffi::c_long;
use std::mem::offset_of;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;

use rustix::net::sockopt::socket_type;
use rustix::net::{SocketType, getpeername};

use super::contact::{Peer, borrow_socket, read_address};
use super::lookups::{DNS, is_lookup_message};
use super::payload::Payload;
use crate::filter::{CONNECTIONS, SENDS};
use crate::thread::{Thread, Unread};

/// Whether a call connects, accepts or sends. This looks at no file, so it never waits for a mount.
pub fn uses_socket(thread: Thread, number: c_long, descriptor: u64) -> bool {
    match number {
        libc::SYS_write | libc::SYS_writev => std::fs::read_link(thread.descriptor(descriptor))
            .is_ok_and(|name| name.as_os_str().as_bytes().starts_with(b"socket:")),
        libc::SYS_bind => true,
        _ => CONNECTIONS.contains(&number) || SENDS.iter().any(|&(send, _)| send == number),
    }
}

/// For a send with an address and its length, which may be zero.
pub fn peer(
    thread: Thread,
    socket: u64,
    address: (u64, u64),
    payload: impl FnOnce() -> Option<Payload>,
) -> Result<Option<Peer>, Unread> {
    let peer = match address {
        (at, length) if at == 0 || length as u32 == 0 => connected_peer(thread, socket)?,
        _ => Peer::named(thread, &read_address(thread, address)?)?,
    };
    Ok(peer.filter(|peer| !is_lookup(peer, payload)))
}

pub fn is_lookup(peer: &Peer, payload: impl FnOnce() -> Option<Payload>) -> bool {
    let Peer::Host(to) = peer else { return false };
    is_lookup_message(*to, payload)
}

/// For the messages of `sendmmsg`, or the one of `sendmsg`. The kernel stops at the first that fails.
pub fn peers(thread: Thread, socket: u64, messages: u64, count: u32) -> Result<Vec<Peer>, Unread> {
    const _: () = assert!(
        offset_of!(libc::msghdr, msg_name) == 0 && offset_of!(libc::msghdr, msg_namelen) == 8
    );
    const _: () = assert!(
        offset_of!(libc::msghdr, msg_iov) == 16 && offset_of!(libc::msghdr, msg_iovlen) == 24
    );
    let mut peers = Vec::new();
    for index in 0..u64::from(count.min(libc::UIO_MAXIOV as u32)) {
        let header =
            thread.words(messages.wrapping_add(index * size_of::<libc::mmsghdr>() as u64), 4);
        match header.and_then(|words| {
            peer(thread, socket, (words[0], words[1]), || {
                Payload::gathered(thread, words[2], words[3]).ok()
            })
        }) {
            Ok(peer) => peers.extend(peer),
            Err(Unread::Futile) => break,
            Err(other) => return Err(other),
        }
    }
    Ok(peers)
}

pub fn connected_peer(thread: Thread, socket: u64) -> Result<Option<Peer>, Unread> {
    let Some(socket) = borrow_socket(thread, socket)? else { return Ok(None) };
    let is_stream = socket_type(&socket).is_ok_and(|kind| kind == SocketType::STREAM);
    let address = getpeername(&socket).ok().flatten().and_then(|it| SocketAddr::try_from(it).ok());
    Ok(address.filter(|it| !is_stream || it.port() == DNS).map(Peer::host))
}
