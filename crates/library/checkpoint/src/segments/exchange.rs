//! How new copies hand each other descriptors, through their agent.
//!
//! A request is [`OFFER`] or [`ASK`], a key and a count in eight bytes each, and one more byte that carries a descriptor.
//! That of an offer is the object, for so many takers. That of a question is a socket, to which the agent sends the object.

use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};

use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};

use crate::shared::sys::{self, Errno};

pub const OFFER: u8 = 2;
pub const ASK: u8 = 3;

pub fn offer(stream: RawFd, key: u64, takers: u64, object: BorrowedFd) -> Result<(), Errno> {
    request(stream, OFFER, [key, takers], object)
}

/// Waits until the object has been offered, or the agent gives up.
pub fn take(stream: RawFd, key: u64) -> Result<OwnedFd, Errno> {
    let (own, theirs) =
        net::socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    request(stream, ASK, [key, 0], theirs.as_fd())?;
    drop(theirs);
    receive_descriptor(own.as_fd())?.ok_or(Errno(libc::ECONNABORTED))
}

fn request(stream: RawFd, kind: u8, words: [u64; 2], file: BorrowedFd) -> Result<(), Errno> {
    sys::send(stream, &[kind])?;
    sys::send(stream, words.map(u64::to_le_bytes).as_flattened())?;
    // SAFETY: the stream outlives this call.
    Ok(send_descriptor(unsafe { BorrowedFd::borrow_raw(stream) }, file, SendFlags::empty())?)
}

/// Sends one byte that carries a descriptor.
pub fn send_descriptor(
    socket: BorrowedFd,
    file: BorrowedFd,
    flags: SendFlags,
) -> rustix::io::Result<()> {
    let (mut space, files) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [file]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    net::sendmsg(socket, &[IoSlice::new(&[0])], &mut control, flags | SendFlags::NOSIGNAL).map(drop)
}

/// Nothing if the socket has ended, or its next byte carries none.
pub fn receive_descriptor(socket: BorrowedFd) -> rustix::io::Result<Option<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    Ok(control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    }))
}
