//! Frames as datagrams. A *bundle* is frames for one peer, each after its length. It is cut into pieces
//! that the kernel sends in one call. Each piece is sealed by itself, with its header as the
//! nonce, so nothing is kept or joined that is not authentic.
//!
//! Each piece's header and tag take the place of the bundle's bytes, which move to its end. So a bundle
//! is cut and joined where it lies, with no copy.

use std::cell::Cell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::slice::ChunksMut;
use std::sync::Arc;

use causeway_watch::{OWN_SEND, bind_unwatched};
use causeway_wire::{FRAME_BYTES_MAX, MemberId};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::UdpGsoSegment;
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sendto, socket_with, sockopt};

use super::cipher::{Key, TAG_BYTES, wipe_stack};
use super::replay::ReplayWindow;

/// A piece starts with its sender, its number in its session, its index in its bundle, and the last index.
const HEADER_BYTES: usize = 14;
/// The tag follows the header.
const PREFIX_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// For UDP. The body is ten whole blocks of the wide cipher, and the piece fits an MTU of 1,400 with IPv6.
pub const PIECE_BYTES: usize = PREFIX_BYTES + 1280;
const LENGTH_BYTES: usize = 2;
/// The kernel takes less than 64 KiB in one call.
const PIECES_MAX: usize = 49;
const BUNDLE_BYTES_MAX: usize = PIECES_MAX * (PIECE_BYTES - PREFIX_BYTES);
const _: () = assert!(LENGTH_BYTES + FRAME_BYTES_MAX <= BUNDLE_BYTES_MAX);
/// The most that the kernel joins into one read.
const READ_BYTES: usize = 64 << 10;
/// With room for a second read, one system call also tells that there is no more.
const READS_A_CALL: usize = 2;
/// The kernel may allow less.
const SOCKET_BYTES: usize = 4 << 20;

/// With less, a bundle would have more pieces than a header can count.
pub const DATAGRAM_BYTES_MIN: usize = 512;

/// The largest piece that fits a datagram and has whole blocks of the wide cipher.
pub fn piece_within(datagram_bytes: usize) -> usize {
    datagram_bytes - (datagram_bytes - PREFIX_BYTES) % 128
}

/// Collects a bundle and seals it, in an allocation that it reuses.
#[derive(Default)]
pub struct Sealer {
    /// The bundle starts after room for the first piece's header and tag.
    pieces: Vec<u8>,
    filled: usize,
}

impl Sealer {
    pub fn has_room(&self, length: usize) -> bool {
        self.filled + LENGTH_BYTES + length <= BUNDLE_BYTES_MAX
    }

    /// Has `write` fill the next frame.
    pub fn add(&mut self, length: usize, write: impl FnOnce(&mut [u8])) {
        let start = PREFIX_BYTES + self.filled;
        self.filled += LENGTH_BYTES + length;
        self.pieces.resize(self.pieces.len().max(PREFIX_BYTES + self.filled), 0);
        let (prefix, frame) = self.pieces[start..].split_at_mut(LENGTH_BYTES);
        prefix.copy_from_slice(&(length as u16).to_le_bytes());
        write(&mut frame[..length]);
    }

    pub fn clear(&mut self) {
        self.filled = 0;
    }

    /// The pieces, end to end, of a bundle that has at least one frame. Each takes a number from `sent`.
    pub fn seal(&mut self, from: MemberId, key: &Key, sent: &mut u64, piece_bytes: usize) -> &[u8] {
        let pieces = self.filled.div_ceil(piece_bytes - PREFIX_BYTES);
        let cut_bytes = self.filled + pieces * PREFIX_BYTES;
        self.pieces.resize(self.pieces.len().max(cut_bytes), 0);
        let mut end = PREFIX_BYTES + self.filled;
        for at in (1..pieces).map(|index| index * piece_bytes) {
            let displaced = PREFIX_BYTES.min(end - at);
            end += PREFIX_BYTES;
            self.pieces.copy_within(at..at + displaced, end - displaced);
        }
        for (index, piece) in (0..).zip(self.pieces[..cut_bytes].chunks_mut(piece_bytes)) {
            let (prefix, body) = piece.split_at_mut(PREFIX_BYTES);
            let (header, tag) = prefix.split_at_mut(HEADER_BYTES);
            Header { from, number: *sent, index, last: pieces as u8 - 1 }.write(header);
            tag.copy_from_slice(&key.seal(header, body));
            *sent += 1;
        }
        wipe_stack();
        &self.pieces[..cut_bytes]
    }
}

/// Puts back the bytes that the prefixes of a bundle's opened pieces displaced, and gives the bundle.
fn join(pieces: &mut [u8], piece_bytes: usize) -> Option<&[u8]> {
    let mut end = pieces.len();
    for at in (1..end.div_ceil(piece_bytes)).rev().map(|index| index * piece_bytes) {
        let displaced = PREFIX_BYTES.min(end.checked_sub(at + PREFIX_BYTES)?);
        pieces.copy_within(end - displaced..end, at);
        end -= PREFIX_BYTES;
    }
    pieces.get(PREFIX_BYTES..end)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub from: MemberId,
    number: u64,
    index: u8,
    last: u8,
}

impl Header {
    fn write(self, piece: &mut [u8]) {
        piece[..4].copy_from_slice(&self.from.0.to_le_bytes());
        piece[4..12].copy_from_slice(&self.number.to_le_bytes());
        piece[12..HEADER_BYTES].copy_from_slice(&[self.index, self.last]);
    }

    fn read(piece: &[u8]) -> Option<Self> {
        let (from, rest) = piece.split_first_chunk()?;
        let (number, &[index, last, ..]) = rest.split_first_chunk()? else { return None };
        let (from, number) = (MemberId(u32::from_le_bytes(*from)), u64::from_le_bytes(*number));
        Some(Self { from, number, index, last })
    }

    /// The header of the bundle's next piece, if it has one.
    fn next(self) -> Option<Self> {
        let next = || Self { number: self.number.wrapping_add(1), index: self.index + 1, ..self };
        (self.index < self.last).then(next)
    }

    pub fn is_of_first_bundle(self) -> bool {
        self.number == u64::from(self.index)
    }
}

/// Datagrams, end to end, whose headers claim that they are consecutive pieces of one bundle.
pub struct Stretch<'a> {
    pub first: Header,
    pieces: &'a mut [u8],
    /// Of all but the last.
    piece_bytes: usize,
}

impl<'a> Stretch<'a> {
    /// Divides datagrams that the kernel has joined, all but the last of which have `stride` bytes.
    pub fn all(stride: usize, mut datagrams: &'a mut [u8]) -> impl Iterator<Item = Self> {
        let piece_bytes = stride.max(1);
        std::iter::from_fn(move || {
            let mut headers = datagrams.chunks(piece_bytes).map(Header::read);
            let first = headers.next()??;
            let later = std::iter::successors(first.next(), |header| header.next());
            let more = later.zip(headers).take_while(|&(due, found)| found == Some(due)).count();
            let bytes = datagrams.len().min((1 + more) * piece_bytes);
            Some(Self { first, pieces: datagrams.split_off_mut(..bytes)?, piece_bytes })
        })
    }
}

/// The receiving end of a session.
pub struct Opener {
    key: Key,
    window: Box<ReplayWindow>,
    /// The opened pieces of a bundle that is arriving. They must come in order; otherwise it is lost.
    partial: Vec<u8>,
    /// The length of its first piece.
    piece_bytes: usize,
    expected: Option<Header>,
}

impl Opener {
    pub fn new(key: Key) -> Self {
        Self {
            key,
            window: Box::new(ReplayWindow::new()),
            partial: Vec::new(),
            piece_bytes: 0,
            expected: None,
        }
    }

    /// Passes on the frames of the bundle that a stretch completes, if it is authentic and new. `spare` lends the
    /// room to join stretches in, so that idle sessions hold none.
    pub fn open(&mut self, stretch: Stretch<'_>, spare: &mut Vec<u8>, take: impl FnMut(&[u8])) {
        let Stretch { first, pieces, piece_bytes } = stretch;
        let last = self.open_pieces(first, pieces.chunks_mut(piece_bytes));
        wipe_stack();
        let Some(last) = last else { return };
        if first.index == 0 && last.next().is_none() {
            return split_frames(pieces, piece_bytes, take);
        }
        if first.index == 0 {
            self.partial = std::mem::take(spare);
            self.partial.clear();
            self.piece_bytes = piece_bytes;
        } else if self.expected != Some(first) {
            return;
        }
        self.partial.extend_from_slice(pieces);
        self.expected = last.next();
        if self.expected.is_none() {
            *spare = std::mem::take(&mut self.partial);
            split_frames(spare, self.piece_bytes, take);
        }
    }

    /// Decrypts pieces where they lie. Gives the last one's header if all are authentic, new and consecutive.
    fn open_pieces(&mut self, first: Header, pieces: ChunksMut<'_, u8>) -> Option<Header> {
        let (mut due, mut last) = (Some(first), None);
        for piece in pieces {
            let header = Header::read(piece).filter(|&header| Some(header) == due)?;
            let (nonce, rest) = piece.split_at_mut(HEADER_BYTES);
            let (tag, body) = rest.split_first_chunk_mut()?;
            let is_authentic = self.key.open(nonce, body, tag);
            if !(is_authentic && self.window.accept(header.number)) {
                return None;
            }
            (due, last) = (header.next(), Some(header));
        }
        last
    }
}

fn split_frames(pieces: &mut [u8], piece_bytes: usize, mut take: impl FnMut(&[u8])) {
    let mut rest = join(pieces, piece_bytes).unwrap_or_default();
    while let Some((&length, frames)) = rest.split_first_chunk::<LENGTH_BYTES>()
        && let Some((frame, later)) = frames.split_at_checked(u16::from_le_bytes(length).into())
    {
        take(frame);
        rest = later;
    }
}

pub struct Socket {
    pub udp: Arc<UdpSocket>,
    state: UdpSocketState,
    /// Whether the kernel cuts a bundle into its pieces.
    is_segmenting: Cell<bool>,
    read: Vec<u8>,
}

impl Socket {
    pub fn bind(address: IpAddr) -> io::Result<Self> {
        let _streams = crate::closed_streams::ClosedStreams::hold();
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let udp =
            UdpSocket::from(socket_with(family, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?);
        bind_unwatched(udp.as_fd(), SocketAddr::new(address, 0))?;
        let state = UdpSocketState::new((&udp).into())?;
        sockopt::set_socket_recv_buffer_size(&udp, SOCKET_BYTES)?;
        sockopt::set_socket_send_buffer_size(&udp, SOCKET_BYTES)?;
        let is_segmenting = setsockopt(&udp, UdpGsoSegment, &(PIECE_BYTES as i32)).is_ok().into();
        Ok(Self {
            udp: Arc::new(udp),
            state,
            is_segmenting,
            read: vec![0; READS_A_CALL * READ_BYTES],
        })
    }

    /// Whether the kernel gave room enough for several senders' chunks.
    pub fn is_roomy(&self) -> bool {
        sockopt::socket_recv_buffer_size(&*self.udp).is_ok_and(|bytes| bytes >= SOCKET_BYTES)
    }

    /// What the kernel refuses is lost, like any other datagram.
    pub fn send(&self, destination: SocketAddr, pieces: &[u8]) {
        // `quinn_udp` cannot set the flag that spares each send a call to the rank's keeper.
        let send = |bytes| retry_on_intr(|| sendto(&*self.udp, bytes, OWN_SEND, &destination));
        if self.is_segmenting.get() {
            // These are the only sign of a network card that cannot do it.
            let Err(Errno::IO | Errno::INVAL) = send(pieces) else { return };
            self.is_segmenting.set(false);
            let _ = setsockopt(&*self.udp, UdpGsoSegment, &0);
        }
        pieces.chunks(PIECE_BYTES).for_each(|piece| _ = send(piece));
    }

    /// What one system call gives, and whether more may be waiting.
    #[inline]
    pub fn receive(&mut self) -> (impl Iterator<Item = Stretch<'_>>, bool) {
        let mut rooms = self.read.chunks_mut(READ_BYTES);
        let mut into =
            [(); READS_A_CALL].map(|()| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); READS_A_CALL];
        let reads = self.state.recv((&*self.udp).into(), &mut into, &mut metas).unwrap_or(0);
        let filled = self.read.chunks_mut(READ_BYTES).zip(metas).take(reads);
        let stretches = filled.flat_map(|(room, RecvMeta { len, stride, .. })| {
            Stretch::all(stride, &mut room[..len.min(READ_BYTES)])
        });
        (stretches, reads == READS_A_CALL)
    }
}

#[cfg(test)]
mod tests;
