//! Doorbells: datagram sockets with abstract names.
//!
//! One socket can ring any number of bells, so a rank needs no descriptor for each neighbour, and a
//! bell can be polled together with other sockets. A ring carries nothing, and one too many is harmless.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use causeway_watch::OWN_SEND;
use rustix::io::Errno;
use rustix::net::{SocketAddrUnix, sendto};
use rustix::rand::{GetRandomFlags, getrandom};

fn address(name: u64) -> [u8; 30] {
    let mut text = *b"causeway-bell-0000000000000000";
    for (place, digit) in text.iter_mut().rev().take(16).enumerate() {
        *digit = b"0123456789abcdef"[(name >> (4 * place)) as usize & 15];
    }
    text
}

fn ring(socket: &UnixDatagram, name: u64) -> Result<usize, Errno> {
    sendto(socket, &[], OWN_SEND, &SocketAddrUnix::new_abstract_name(&address(name))?)
}

/// What a thread sleeps on. It is readable from a ring until [`Bell::clear`].
pub struct Bell {
    socket: UnixDatagram,
    name: u64,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let mut name = [0; 8];
        getrandom(&mut name, GetRandomFlags::empty())?;
        let name = u64::from_ne_bytes(name);
        let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(address(name))?)?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, name })
    }

    /// Rings this bell from inside its own process.
    pub fn ring(&self) {
        // A full queue means that it is ringing already.
        let _ = ring(&self.socket, self.name);
    }

    /// Takes one ring away. With `all`, takes them all, at the cost of one more system call.
    pub fn clear(&self, all: bool) {
        // The bound is above the kernel's queue, and keeps an endless ringer from holding this thread.
        for _ in 0..if all { 4096 } else { 1 } {
            if self.socket.recv(&mut []).is_err() {
                break;
            }
        }
    }

    pub(crate) fn name(&self) -> u64 {
        self.name
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Rings other processes' bells.
pub(crate) struct Ringer(UnixDatagram);

impl Ringer {
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub fn new() -> io::Result<Self> {
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    pub fn ring(&mut self, name: u64) {
        // Unheard rings count against their sender, so hundreds of stopped ranks could silence it.
        if ring(&self.0, name) == Err(Errno::AGAIN)
            && let Ok(fresh) = Self::new()
        {
            *self = fresh;
            let _ = ring(&self.0, name);
        }
    }
}
