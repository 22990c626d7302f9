//! Frames as datagrams. A *bundle* is frames for one peer, each after its length. It is sealed whole,
//! then cut into pieces that the kernel sends in one call.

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

/// Collects a bundle and seals it, in allocations that it reuses.
#[derive(Default)]
pub struct Sealer {
    bundle: Vec<u8>,
    filled: usize,
    pieces: Vec<u8>,
}

impl Sealer {
    pub fn has_room(&self, length: usize) -> bool {
        self.filled + LENGTH_BYTES + length <= BUNDLE_BYTES_MAX
    }

    /// Has `write` fill the next frame.
    pub fn add(&mut self, length: usize, write: impl FnOnce(&mut [u8])) {
        let (start, end) = (self.filled + LENGTH_BYTES, self.filled + LENGTH_BYTES + length);
        self.bundle.resize(self.bundle.len().max(end + TAG_BYTES), 0);
        self.bundle[self.filled..start].copy_from_slice(&(length as u16).to_le_bytes());
        write(&mut self.bundle[start..end]);
        self.filled = end;
    }

    pub fn clear(&mut self) {
        self.filled = 0;
    }

    /// The pieces, end to end, of a bundle that has at least one frame.
    pub fn seal(&mut self, from: MemberId, key: &Key, count: u64) -> &[u8] {
        let sealed = &mut self.bundle[..self.filled + TAG_BYTES];
        let (bundle, tag) = sealed.split_at_mut(self.filled);
        tag.copy_from_slice(&key.seal(count, bundle));
        let parts = sealed.chunks(PIECE_BYTES - HEADER_BYTES);
        let last = parts.len() as u8 - 1;
        self.pieces.clear();
        for (part, index) in parts.zip(0..) {
            for field in [&from.0.to_le_bytes()[..], &count.to_le_bytes(), &[index, last], part] {
                self.pieces.extend_from_slice(field);
            }
        }
        &self.pieces
    }
}

pub struct Piece<'a> {
    pub from: MemberId,
    pub count: u64,
    index: u8,
    last: u8,
    part: &'a mut [u8],
}

impl<'a> Piece<'a> {
    pub fn read(datagram: &'a mut [u8]) -> Option<Self> {
        let (header, part) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let (from, rest) = header.split_first_chunk()?;
        let (count, &[index, last]) = rest.split_first_chunk()? else { return None };
        let (from, count) = (MemberId(u32::from_le_bytes(*from)), u64::from_le_bytes(*count));
        Some(Self { from, count, index, last, part })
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

    /// Passes on the frames of the bundle that a piece completes, if it is authentic and recent. `spare` lends the
    /// room to join pieces in, so that idle sessions hold none.
    pub fn open(&mut self, piece: Piece<'_>, spare: &mut Vec<u8>, take: impl FnMut(&[u8])) {
        let Piece { count, index, last, part, .. } = piece;
        if last == 0 {
            return self.unseal(count, part, take);
        }
        if index == 0 {
            self.partial = std::mem::take(spare);
            self.partial.clear();
        } else if self.expected != (count, index)
            || self.partial.len() + part.len() > SEALED_BYTES_MAX
        {
            return;
        }
        self.partial.extend_from_slice(part);
        self.expected = (count, index.wrapping_add(1));
        if index == last {
            *spare = std::mem::take(&mut self.partial);
            self.unseal(count, spare, take);
        }
    }

    fn unseal(&mut self, count: u64, sealed: &mut [u8], mut take: impl FnMut(&[u8])) {
        if self.newest.saturating_sub(count) < REORDERING_MAX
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

    /// The pieces that one system call gives, and whether more may be waiting.
    #[inline]
    pub fn receive(&mut self) -> (impl Iterator<Item = Piece<'_>>, bool) {
        let mut rooms = self.read.chunks_mut(READ_BYTES);
        let mut into =
            [(); READS_A_CALL].map(|()| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); READS_A_CALL];
        let reads = self.state.recv((&*self.udp).into(), &mut into, &mut metas).unwrap_or(0);
        let filled = self.read.chunks_mut(READ_BYTES).zip(metas).take(reads);
        let datagrams = filled.flat_map(|(room, RecvMeta { len, stride, .. })| {
            room[..len.min(READ_BYTES)].chunks_mut(stride.max(1))
        });
        (datagrams.filter_map(Piece::read), reads == READS_A_CALL)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    use crate::direct::cipher::Cipher;

    const KEY: Key = Key { cipher: Cipher::Wide, secret: [7; 16] };

    fn sealed(key: Key, count: u64, length: usize) -> Vec<u8> {
        let mut sealer = Sealer::default();
        sealer.add(length, |frame| frame.fill(b'x'));
        sealer.seal(MemberId(0), &key, count).to_vec()
    }

    fn opened(opener: &mut Opener, mut pieces: Vec<u8>) -> Option<Vec<u8>> {
        let mut found = None;
        for piece in pieces.chunks_mut(PIECE_BYTES).filter_map(Piece::read) {
            opener.open(piece, &mut Vec::new(), |frame| found = Some(frame.to_vec()));
        }
        found
    }

    #[test]
    fn a_frame_is_unreadable_on_its_way_and_is_dropped_if_changed() {
        [Cipher::Narrow, Cipher::Wide].into_iter().for_each(|cipher| tamper(Key { cipher, ..KEY }));
    }

    fn tamper(key: Key) {
        let (mut random, mut opener) = (StdRng::seed_from_u64(0), Opener::new(key));
        for length in [0, 40, 1322, 1323, 5000, FRAME_BYTES_MAX] {
            let pieces = sealed(key, 1, length);
            assert!(!pieces.windows(8).any(|window| window == b"xxxxxxxx"));
            for _ in 0..2000 {
                let (mut changed, at) = (pieces.clone(), random.random_range(0..pieces.len()));
                if random.random_bool(0.8) {
                    changed[at] ^= random.random_range(1..=255);
                } else {
                    changed.truncate(at);
                }
                // Only the header's fields that find the session and join the pieces are not sealed.
                match opened(&mut opener, changed) {
                    Some(frame) => {
                        assert!(at % PIECE_BYTES < HEADER_BYTES && frame == vec![b'x'; length])
                    }
                    None => assert!(opener.partial.len() <= SEALED_BYTES_MAX),
                }
            }
            assert_eq!(opened(&mut opener, pieces), Some(vec![b'x'; length]));
        }
    }

    #[test]
    fn the_frames_of_a_bundle_come_apart_in_order() {
        let (mut sealer, mut found) = (Sealer::default(), Vec::new());
        let frames = [vec![1; 35], vec![2; FRAME_BYTES_MAX], vec![3; 300]];
        for frame in &frames {
            assert!(sealer.has_room(frame.len()));
            sealer.add(frame.len(), |room| room.copy_from_slice(frame));
        }
        assert!(!sealer.has_room(FRAME_BYTES_MAX));
        let (mut pieces, mut opener) =
            (sealer.seal(MemberId(0), &KEY, 1).to_vec(), Opener::new(KEY));
        for piece in pieces.chunks_mut(PIECE_BYTES).filter_map(Piece::read) {
            opener.open(piece, &mut Vec::new(), |frame| found.push(frame.to_vec()));
        }
        assert_eq!(found, frames);
    }

    #[test]
    fn random_datagrams_give_no_frame_and_take_bounded_room() {
        let (mut random, mut opener) = (StdRng::seed_from_u64(1), Opener::new(KEY));
        for turn in 0..200_000u32 {
            let mut datagram =
                vec![0; random.random_range(0..=[20, 2 * PIECE_BYTES][turn as usize % 2])];
            random.fill(&mut datagram[..]);
            if let Some(mut piece) = Piece::read(&mut datagram) {
                // Most of them continue the bundle before, as no random header would.
                if random.random_bool(0.99) {
                    (piece.count, piece.index) = opener.expected;
                }
                opener.open(piece, &mut Vec::new(), |_| panic!("a forged frame was taken"));
            }
            assert!(opener.partial.len() <= SEALED_BYTES_MAX);
        }
    }

    #[test]
    fn an_old_frame_is_dropped() {
        let mut opener = Opener::new(KEY);
        let found =
            [2000, 1500, 900].map(|count| opened(&mut opener, sealed(KEY, count, 1)).is_some());
        assert_eq!(found, [true, true, false]);
    }
}
