//! A pair of Unix sockets with no names, as event loops wake themselves with. The process must have both ends, unless one
//! has been closed.

use std::io::IoSliceMut;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use rustix::event::PollFlags;
use rustix::io;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvFlags, ReturnFlags, Shutdown, SocketFlags,
    SocketType, netlink, sockopt,
};

use super::Carried;
use super::options::{Options, option};
use crate::descriptors::{Descriptor, borrow, write_all};
use crate::list::List;
use crate::shared::image::Record;
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::{Failure, failure};

#[derive(Clone, Copy)]
pub enum Pair {
    /// The end with the lower number makes both. The store has an [`End`] at each place.
    First {
        kind: SocketType,
        own: usize,
        other: Option<(RawFd, usize)>,
    },
    Second(RawFd),
}

#[derive(Clone, Copy)]
#[repr(C)]
struct End {
    options: Options,
    /// Where the store has what waits to be read from it.
    unread: [usize; 2],
    /// The lowest bit is for reading, and the next for writing.
    shut: usize,
}

// SAFETY: eight-byte integers only.
unsafe impl Record for End {}

impl Carried for Pair {
    const NAME: &[u8] = b"socket:";

    fn check(descriptor: &Descriptor, all: &[Descriptor]) -> Result<(), Failure> {
        other_end(descriptor, all)?;
        let (number, socket) = (descriptor.number, borrow(descriptor.number));
        // Only a stream's content can be read without being taken, and only if no offset moves with that.
        let is_plain = sockopt::socket_type(socket) == Ok(SocketType::STREAM)
            && option(socket, (libc::SOL_SOCKET, libc::SO_PEEK_OFF))
                .is_ok_and(|value| (value[0] as i32) < 0)
            && option(socket, (libc::SOL_SOCKET, libc::SO_PASSCRED)) == Ok([0, 0]);
        let waiting = if is_plain { PollFlags::ERR } else { PollFlags::ERR | PollFlags::IN };
        match descriptor.events().intersects(waiting) {
            true => Err(failure!(
                "descriptor {number} is a socket with a message or an error that waits"
            )),
            false => Ok(()),
        }
    }

    fn save(it: &Descriptor, all: &[Descriptor], store: &mut List<u8>) -> Result<Self, Failure> {
        let other = other_end(it, all)?;
        if other.is_some_and(|other| other.number < it.number) {
            return Ok(Pair::Second(it.number));
        }
        let kind = sockopt::socket_type(borrow(it.number)).or_cannot("examine a socket")?;
        let own = End::save(it, store)?;
        let other = other.map(|other| End::save(other, store).map(|end| (other.number, end)));
        Ok(Pair::First { kind, own, other: other.transpose()? })
    }

    fn make(&self, store: &[u8]) -> Result<OwnedFd, Failure> {
        let make = || match *self {
            Pair::Second(number) => Ok(io::dup(borrow(number))?),
            Pair::First { kind, own, other } => {
                let end = |at| End::from_bytes(&store[at..at + size_of::<End>()]);
                let (own, other) = (end(own), other.map(|(number, at)| (number, end(at))));
                let (mut first, second) =
                    net::socketpair(AddressFamily::UNIX, kind, SocketFlags::NONBLOCK, None)?;
                own.fill(second.as_fd(), store)?;
                other.map_or(Ok(()), |(_, end)| end.fill(first.as_fd(), store))?;
                own.set(first.as_fd(), store)?;
                if let Some((number, end)) = other {
                    end.set(second.as_fd(), store)?;
                    if first.as_raw_fd() == number {
                        first = io::dup(&first)?;
                    }
                    place(second, number)?;
                }
                Ok::<_, Errno>(first)
            }
        };
        make().or_cannot("make a pair of sockets")
    }
}

/// Gives a descriptor a number that is free, or is its own.
fn place(file: OwnedFd, number: RawFd) -> Result<(), Errno> {
    if file.as_raw_fd() == number {
        let _ = file.into_raw_fd();
        return Ok(());
    }
    // SAFETY: nothing has the number.
    unsafe { syscall!(libc::SYS_dup2, file.as_raw_fd(), number) }.map(drop)
}

impl End {
    fn save(descriptor: &Descriptor, store: &mut List<u8>) -> Result<usize, Failure> {
        let (number, socket, what) =
            (descriptor.number, borrow(descriptor.number), "examine a socket");
        let options = Options::save(socket, store)?;
        let unread = store.grow(io::ioctl_fionread(socket).or_cannot(what)? as usize)?;
        if !unread.is_empty() {
            let parts = &mut [IoSliceMut::new(&mut store[unread.clone()])];
            let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
            let seen = net::recvmsg(socket, parts, &mut RecvAncillaryBuffer::default(), flags);
            let seen = seen.or_cannot(what)?;
            if seen.bytes < unread.len() || seen.flags.contains(ReturnFlags::CTRUNC) {
                return Err(failure!("descriptor {number} is a socket in which descriptors wait"));
            }
        }
        let shut = Facts::of(descriptor).or_cannot(what)?.shut as usize;
        Ok(store.extend(End { options, unread: [unread.start, unread.end], shut }.bytes())?.start)
    }

    /// Sends what this end had yet to read, from the other. That takes the largest buffer, until it is given its own size.
    fn fill(&self, other: BorrowedFd, store: &[u8]) -> Result<(), Errno> {
        sockopt::set_socket_send_buffer_size(other, i32::MAX as usize)?;
        write_all(other, &store[self.unread[0]..self.unread[1]])
    }

    fn set(&self, socket: BorrowedFd, store: &[u8]) -> Result<(), Errno> {
        self.options.set(socket, store)?;
        let ways = [(1, Shutdown::Read), (2, Shutdown::Write)].into_iter();
        Ok(ways
            .filter(|way| self.shut & way.0 != 0)
            .try_for_each(|way| net::shutdown(socket, way.1))?)
    }
}

/// The first descriptor of the other end, or nothing if that has been closed.
fn other_end<'a>(
    own: &Descriptor,
    all: &'a [Descriptor],
) -> Result<Option<&'a Descriptor>, Failure> {
    let socket = borrow(own.number);
    let is_nameless = |address: net::SocketAddrAny| {
        address.address_family() == AddressFamily::UNIX
            && address.addr_len() as usize == size_of::<libc::sa_family_t>()
    };
    let is_pair = net::getsockname(socket).is_ok_and(is_nameless)
        && net::getpeername(socket).is_ok_and(|peer| peer.is_some_and(is_nameless));
    let other = match is_pair.then(|| Facts::of(own)) {
        Some(Ok(Facts { other_inode: 0, .. })) => Some(None),
        Some(Ok(Facts { other_inode, .. })) => {
            all.iter().find(|other| other.inode == (own.inode.0, other_inode.into())).map(Some)
        }
        _ => None,
    };
    other.ok_or_else(|| failure!("descriptor {} is a socket", own.number))
}

/// The same question about another process's socket, as far as it can be answered from outside.
pub fn may_be_pair(socket: &Descriptor, all: &[Descriptor]) -> bool {
    let is_there =
        |inode: u32| all.iter().any(|other| other.inode == (socket.inode.0, inode.into()));
    Facts::of(socket)
        .is_ok_and(|facts| facts.other_inode == 0 && facts.shut != 0 || is_there(facts.other_inode))
}

/// What only the kernel's `unix_diag` tells of a socket.
struct Facts {
    other_inode: u32,
    shut: u32,
}

impl Facts {
    fn of(socket: &Descriptor) -> Result<Facts, Errno> {
        const BY_FAMILY: u32 = 20;
        const SHOW_PEER: u32 = 4;
        const PEER: u32 = 2;
        const SHUTDOWN: u32 = 6;
        /// The answer's header and its `unix_diag_msg`.
        const HEAD_WORDS: usize = 8;
        // A header and a `unix_diag_req`, which asks for any state and any cookie.
        let (kind, family) = (BY_FAMILY | (libc::NLM_F_REQUEST as u32) << 16, libc::AF_UNIX as u32);
        let request = [40, kind, 0, 0, family, !0, socket.inode.1 as u32, SHOW_PEER, !0, !0];
        let kernel = net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            Some(netlink::SOCK_DIAG),
        )?;
        io::write(&kernel, request.map(u32::to_ne_bytes).as_flattened())?;
        let mut answer = [[0; 4]; 32];
        let length = io::read(&kernel, answer.as_flattened_mut())?;
        let answer = answer.map(u32::from_ne_bytes);
        let parts = answer.get(HEAD_WORDS..length / 4).filter(|_| answer[1] & 0xffff == BY_FAMILY);
        // Each part is its length and type, and then a value that fits a word.
        let parts = parts.ok_or(Errno(libc::EOPNOTSUPP))?.as_chunks().0;
        let value =
            |wanted| parts.iter().find(|[head, _]| head >> 16 == wanted).map_or(0, |part| part[1]);
        Ok(Facts { other_inode: value(PEER), shut: value(SHUTDOWN) & 0xff })
    }
}
