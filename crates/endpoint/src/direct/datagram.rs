//! Frames as datagrams. A *bundle* is frames for one peer, each after its length. It is sealed whole,
//! then cut into pieces that the kernel sends in one call.
//!
//! Each piece's header takes the place of sealed bytes, which move to the bundle's end. So a bundle
//! is cut and joined where it lies, with no copy.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;

use causeway_wire::{FRAME_BYTES_MAX, MemberId};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::net::sockopt;

use super::cipher::{Key, TAG_BYTES};

/// A piece starts with its sender, the bundle's count in its session, its own index, and the last index.
const HEADER_BYTES: usize = 14;
/// This fits an MTU of 1,400 with IPv6.
const PIECE_BYTES: usize = 1352;
const LENGTH_BYTES: usize = 2;
/// The kernel takes less than 64 KiB in one call.
const PIECES_MAX: usize = 48;
const SEALED_BYTES_MAX: usize = PIECES_MAX * (PIECE_BYTES - HEADER_BYTES);
const CUT_BYTES_MAX: usize = PIECES_MAX * PIECE_BYTES;
const BUNDLE_BYTES_MAX: usize = SEALED_BYTES_MAX - TAG_BYTES;
const _: () = assert!(LENGTH_BYTES + FRAME_BYTES_MAX <= BUNDLE_BYTES_MAX);
/// The most that the kernel joins into one read.
const READ_BYTES: usize = 64 << 10;
/// With room for a second read, one system call also tells that there is no more.
const READS_A_CALL: usize = 2;
/// The kernel may allow less.
const SOCKET_BYTES: usize = 4 << 20;
/// A bundle may be overtaken by this many. Delivery drops repeats among them.
const REORDERING_MAX: u64 = 1024;

/// Collects a bundle and seals it, in an allocation that it reuses.
#[derive(Default)]
pub struct Sealer {
    /// The bundle starts after room for the first header.
    pieces: Vec<u8>,
    filled: usize,
}

impl Sealer {
    pub fn has_room(&self, length: usize) -> bool {
        self.filled + LENGTH_BYTES + length <= BUNDLE_BYTES_MAX
    }

    /// Has `write` fill the next frame.
    pub fn add(&mut self, length: usize, write: impl FnOnce(&mut [u8])) {
        let start = HEADER_BYTES + self.filled;
        self.filled += LENGTH_BYTES + length;
        let (_, cut_bytes) = self.cut_size();
        self.pieces.resize(self.pieces.len().max(cut_bytes), 0);
        let (prefix, frame) = self.pieces[start..].split_at_mut(LENGTH_BYTES);
        prefix.copy_from_slice(&(length as u16).to_le_bytes());
        write(&mut frame[..length]);
    }

    /// How many pieces the bundle makes, and their bytes.
    fn cut_size(&self) -> (usize, usize) {
        let pieces = (self.filled + TAG_BYTES).div_ceil(PIECE_BYTES - HEADER_BYTES);
        (pieces, self.filled + TAG_BYTES + pieces * HEADER_BYTES)
    }

    pub fn clear(&mut self) {
        self.filled = 0;
    }

    /// The pieces, end to end, of a bundle that has at least one frame.
    pub fn seal(&mut self, from: MemberId, key: &Key, count: u64) -> &[u8] {
        let (pieces, cut_bytes) = self.cut_size();
        let (bundle, tag) = self.pieces[HEADER_BYTES..].split_at_mut(self.filled);
        tag[..TAG_BYTES].copy_from_slice(&key.seal(count, bundle));
        let mut end = HEADER_BYTES + self.filled + TAG_BYTES;
        for index in 0..pieces {
            let at = index * PIECE_BYTES;
            if index > 0 {
                let displaced = HEADER_BYTES.min(end - at);
                end += HEADER_BYTES;
                self.pieces.copy_within(at..at + displaced, end - displaced);
            }
            let header = Header { from, count, index: index as u8, last: pieces as u8 - 1 };
            header.write(&mut self.pieces[at..]);
        }
        &self.pieces[..cut_bytes]
    }
}

/// Puts back the bytes that the headers of a bundle's pieces displaced, and gives the sealed bundle.
fn join(pieces: &mut [u8]) -> Option<&mut [u8]> {
    let mut end = pieces.len();
    for at in (1..end.div_ceil(PIECE_BYTES)).rev().map(|index| index * PIECE_BYTES) {
        let displaced = HEADER_BYTES.min(end.checked_sub(at + HEADER_BYTES)?);
        pieces.copy_within(end - displaced..end, at);
        end -= HEADER_BYTES;
    }
    pieces.get_mut(HEADER_BYTES..end)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub from: MemberId,
    pub count: u64,
    index: u8,
    last: u8,
}

impl Header {
    fn write(self, piece: &mut [u8]) {
        piece[..4].copy_from_slice(&self.from.0.to_le_bytes());
        piece[4..12].copy_from_slice(&self.count.to_le_bytes());
        piece[12..HEADER_BYTES].copy_from_slice(&[self.index, self.last]);
    }

    fn read(piece: &[u8]) -> Option<Self> {
        let (from, rest) = piece.split_first_chunk()?;
        let (count, &[index, last, ..]) = rest.split_first_chunk()? else { return None };
        let (from, count) = (MemberId(u32::from_le_bytes(*from)), u64::from_le_bytes(*count));
        Some(Self { from, count, index, last })
    }
}

/// Consecutive pieces of one bundle, end to end.
pub struct Stretch<'a> {
    pub first: Header,
    /// The index of its last piece.
    through: u8,
    pieces: &'a mut [u8],
}

impl<'a> Stretch<'a> {
    /// Divides datagrams that the kernel has joined, all but the last of which have `stride` bytes.
    fn all(mut datagrams: &'a mut [u8], stride: usize) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let mut headers = datagrams.chunks(stride.max(1)).map(Header::read);
            let first = headers.next()??;
            let later = (first.index..first.last).map(|index| Header { index: index + 1, ..first });
            let more = later.zip(headers).take_while(|&(due, found)| found == Some(due)).count();
            let bytes = datagrams.len().min((1 + more) * stride.max(1));
            let pieces = datagrams.split_off_mut(..bytes)?;
            Some(Self { first, through: first.index + more as u8, pieces })
        })
    }
}

/// The receiving end of a session.
pub struct Opener {
    key: Key,
    newest: u64,
    /// The bundle whose pieces are arriving. They must come in order; otherwise it is lost.
    partial: Vec<u8>,
    expected: (u64, u8),
}

impl Opener {
    pub fn new(key: Key) -> Self {
        Self { key, newest: 0, partial: Vec::new(), expected: (0, 0) }
    }

    /// Passes on the frames of the bundle that a stretch completes, if it is authentic and recent. `spare` lends the
    /// room to join stretches in, so that idle sessions hold none.
    pub fn open(&mut self, stretch: Stretch<'_>, spare: &mut Vec<u8>, take: impl FnMut(&[u8])) {
        let Stretch { first: Header { count, index, last, .. }, through, pieces } = stretch;
        if (index, through) == (0, last) {
            return self.unseal(count, pieces, take);
        }
        if index == 0 {
            self.partial = std::mem::take(spare);
            self.partial.clear();
        } else if self.expected != (count, index)
            || self.partial.len() + pieces.len() > CUT_BYTES_MAX
        {
            return;
        }
        self.partial.extend_from_slice(pieces);
        self.expected = (count, through.wrapping_add(1));
        if through == last {
            *spare = std::mem::take(&mut self.partial);
            self.unseal(count, spare, take);
        }
    }

    fn unseal(&mut self, count: u64, pieces: &mut [u8], mut take: impl FnMut(&[u8])) {
        if self.newest.saturating_sub(count) < REORDERING_MAX
            && let Some(sealed) = join(pieces)
            && let Some((bundle, tag)) = sealed.split_last_chunk_mut()
            && self.key.open(count, bundle, tag)
        {
            self.newest = self.newest.max(count);
            let mut rest = &*bundle;
            while let Some((&length, frames)) = rest.split_first_chunk::<LENGTH_BYTES>()
                && let Some((frame, later)) =
                    frames.split_at_checked(u16::from_le_bytes(length).into())
            {
                take(frame);
                rest = later;
            }
        }
    }
}

pub struct Socket {
    pub udp: Arc<UdpSocket>,
    state: UdpSocketState,
    read: Vec<u8>,
}

impl Socket {
    pub fn bind(address: IpAddr) -> io::Result<Self> {
        let udp = UdpSocket::bind((address, 0))?;
        let state = UdpSocketState::new((&udp).into())?;
        sockopt::set_socket_recv_buffer_size(&udp, SOCKET_BYTES)?;
        sockopt::set_socket_send_buffer_size(&udp, SOCKET_BYTES)?;
        Ok(Self { udp: Arc::new(udp), state, read: vec![0; READS_A_CALL * READ_BYTES] })
    }

    /// Whether the kernel gave room enough for several senders' chunks.
    pub fn is_roomy(&self) -> bool {
        sockopt::socket_recv_buffer_size(&*self.udp).is_ok_and(|bytes| bytes >= SOCKET_BYTES)
    }

    /// What the kernel refuses is lost, like any other datagram.
    pub fn send(&self, destination: SocketAddr, pieces: &[u8]) {
        for contents in pieces.chunks(PIECE_BYTES * self.state.max_gso_segments()) {
            let segment_size = (contents.len() > PIECE_BYTES).then_some(PIECE_BYTES);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            let _ = self.state.try_send((&*self.udp).into(), &transmit);
        }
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
            Stretch::all(&mut room[..len.min(READ_BYTES)], stride)
        });
        (stretches, reads == READS_A_CALL)
    }
}

#[cfg(test)]
mod tests;
