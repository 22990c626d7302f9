//! Datagrams straight from rank to rank, for busy pairs on two nodes of one domain.
//!
//! Through the agents a frame waits for two more processes to wake. A pair that talks often therefore
//! opens a *session* for each direction: the sender's key and the receiver's address are exchanged
//! through the agents, and the path is tried with a datagram of the largest size before it is used.
//! A session is only a short cut. Bursts, confirmations and recovery stay with the agents, and the
//! first loss closes it.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;

use aes_gcm::aead::{AeadInPlace, KeyInit};
use aes_gcm::{Aes128Gcm, Nonce, Tag};
use causeway_delivery::WHOLE_BYTES_MAX;
use causeway_wire::MemberId;
use rustc_hash::FxHashMap;
use rustix::net::sockopt;
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};

/// A pair is busy once it sends this many light frames in one tick.
const BUSY_FRAMES: u32 = 8;
/// How many senders may share a rank's socket.
const SESSIONS_MAX: usize = 128;
/// The ticks between two tries at a session double between these bounds.
const RETRY_TICKS_MIN: u64 = 8;
const RETRY_TICKS_MAX: u64 = 2048;
/// The kernel may allow less.
const SOCKET_BYTES: usize = 4 << 20;
const DATAGRAMS_A_POLL: usize = 4096;

/// The sender and its count of datagrams in the session, which together are the nonce.
const HEADER_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
const FRAME_BYTES_MAX: usize = WHOLE_BYTES_MAX + 64;
/// A datagram may be overtaken by this many. Delivery drops repeats among them.
const REORDERING_MAX: u64 = 1024;

/// What two ranks say through their agents to open a session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handshake {
    Offer {
        session: u64,
        key: [u8; 16],
    },
    Accept {
        session: u64,
        address: SocketAddr,
    },
    /// The trial datagram has arrived.
    Works {
        session: u64,
    },
}

struct Session {
    id: u64,
    cipher: Aes128Gcm,
    /// The count of datagrams sent, or the highest count seen.
    count: u64,
}

impl Session {
    fn new(id: u64, key: [u8; 16]) -> Box<Self> {
        Box::new(Self { id, cipher: Aes128Gcm::new(&key.into()), count: 0 })
    }
}

#[derive(Default)]
struct Outbound {
    session: Option<Box<Session>>,
    address: Option<SocketAddr>,
    works: bool,
    /// The light frames in one tick, and which.
    frames: u32,
    counted_in: u64,
    offered_in: u64,
    retry_ticks: u64,
}

pub struct Direct {
    member: MemberId,
    /// Where other nodes of the domain reach this one. Without it there are no sessions.
    address: Option<IpAddr>,
    /// Opened for the first session.
    socket: Option<Arc<UdpSocket>>,
    outbound: FxHashMap<MemberId, Outbound>,
    inbound: FxHashMap<MemberId, Box<Session>>,
    ticks: u64,
    datagram: Vec<u8>,
    /// For the caller to send through the agent.
    pub handshakes: Vec<(MemberId, Handshake)>,
}

impl Direct {
    pub fn new(member: MemberId, address: Option<IpAddr>) -> Self {
        Self {
            member,
            address,
            socket: None,
            outbound: FxHashMap::default(),
            inbound: FxHashMap::default(),
            ticks: 0,
            datagram: Vec::new(),
            handshakes: Vec::new(),
        }
    }

    /// Sessions outlive an agent, but not a change of address.
    pub fn set_address(&mut self, address: Option<IpAddr>) {
        if address != self.address {
            *self = Self::new(self.member, address);
        }
    }

    pub fn socket(&self) -> Option<&Arc<UdpSocket>> {
        self.socket.as_ref()
    }

    /// The socket, if anyone may send to it.
    #[inline]
    pub fn listening(&self) -> Option<&Arc<UdpSocket>> {
        self.socket.as_ref().filter(|_| !self.inbound.is_empty())
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    /// Forgets the peers that have moved or gone.
    pub fn retain(
        &mut self,
        sends_to: impl Fn(MemberId) -> bool,
        hears: impl Fn(MemberId) -> bool,
    ) {
        self.outbound.retain(|&peer, _| sends_to(peer));
        self.inbound.retain(|&peer, _| hears(peer));
    }

    /// Counts a light frame for `to`, and says whether a session can take it.
    #[inline]
    pub fn takes(&mut self, to: MemberId, length: usize) -> bool {
        if self.address.is_none() || length > FRAME_BYTES_MAX {
            return false;
        }
        let outbound = self.outbound.entry(to).or_default();
        if outbound.works {
            return true;
        }
        let same_tick = std::mem::replace(&mut outbound.counted_in, self.ticks) == self.ticks;
        outbound.frames = if same_tick { outbound.frames.saturating_add(1) } else { 1 };
        if outbound.frames == BUSY_FRAMES
            && self.ticks >= outbound.offered_in + outbound.retry_ticks
        {
            outbound.offered_in = self.ticks;
            outbound.retry_ticks =
                (2 * outbound.retry_ticks).clamp(RETRY_TICKS_MIN, RETRY_TICKS_MAX);
            // Whatever fails here, the agents carry the traffic.
            let _ = self.offer(to);
        }
        false
    }

    #[cold]
    fn offer(&mut self, to: MemberId) -> io::Result<()> {
        self.open()?;
        let (session, key) = (u64::from_ne_bytes(random()?), random()?);
        let outbound = self.outbound.entry(to).or_default();
        (outbound.session, outbound.address) = (Some(Session::new(session, key)), None);
        self.handshakes.push((to, Handshake::Offer { session, key }));
        Ok(())
    }

    fn open(&mut self) -> io::Result<SocketAddr> {
        if let Some(socket) = &self.socket {
            return socket.local_addr();
        }
        let socket = UdpSocket::bind((self.address.ok_or(io::ErrorKind::AddrNotAvailable)?, 0))?;
        socket.set_nonblocking(true)?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BYTES)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BYTES)?;
        self.datagram = vec![0; HEADER_BYTES + FRAME_BYTES_MAX + TAG_BYTES];
        self.socket.insert(Arc::new(socket)).local_addr()
    }

    /// A frame for `to` was lost, perhaps on its session.
    pub fn close(&mut self, to: MemberId) {
        if let Some(outbound) = self.outbound.get_mut(&to).filter(|outbound| outbound.works) {
            let lasted = self.ticks - outbound.offered_in > RETRY_TICKS_MAX;
            let retry_ticks = if lasted { RETRY_TICKS_MIN } else { outbound.retry_ticks };
            *outbound = Outbound { offered_in: self.ticks, retry_ticks, ..Outbound::default() };
        }
    }

    /// Sends a frame on its session. If the kernel refuses it, it is lost like any other.
    pub fn send(&mut self, to: MemberId, length: usize, write: impl FnOnce(&mut [u8])) {
        let Some(Outbound { session: Some(session), address: Some(address), .. }) =
            self.outbound.get_mut(&to)
        else {
            return;
        };
        let datagram = &mut self.datagram[..HEADER_BYTES + length + TAG_BYTES];
        let (header, rest) = datagram.split_at_mut(HEADER_BYTES);
        let (frame, tag) = rest.split_at_mut(length);
        session.count += 1;
        header[..4].copy_from_slice(&self.member.0.to_le_bytes());
        header[4..].copy_from_slice(&session.count.to_le_bytes());
        write(frame);
        let sealed =
            session.cipher.encrypt_in_place_detached(Nonce::from_slice(header), &[], frame);
        if let (Ok(sealed), Some(socket)) = (sealed, &self.socket) {
            tag.copy_from_slice(&sealed);
            let _ = socket.send_to(datagram, *address);
        }
    }

    /// Passes on the frames that have come, and counts them.
    #[inline]
    pub fn receive(&mut self, mut take: impl FnMut(MemberId, &[u8])) -> usize {
        let Some(socket) = self.socket.as_ref().filter(|_| !self.inbound.is_empty()) else {
            return 0;
        };
        let mut frames = 0;
        for _ in 0..DATAGRAMS_A_POLL {
            let Ok(length) = socket.recv(&mut self.datagram) else { break };
            match unseal(&mut self.datagram[..length], &mut self.inbound) {
                Some((from, session, 1, _)) => {
                    self.handshakes.push((from, Handshake::Works { session }))
                }
                Some((from, _, _, frame)) => {
                    take(from, frame);
                    frames += 1;
                }
                None => {}
            }
        }
        frames
    }

    pub fn on_handshake(&mut self, from: MemberId, handshake: Handshake) {
        let is_for = |outbound: &&mut Outbound, id| {
            outbound.session.as_ref().is_some_and(|session| session.id == id)
        };
        match handshake {
            Handshake::Offer { session, key } => {
                let has_room =
                    self.inbound.len() < SESSIONS_MAX || self.inbound.contains_key(&from);
                if has_room && let Ok(address) = self.open() {
                    self.inbound.insert(from, Session::new(session, key));
                    self.handshakes.push((from, Handshake::Accept { session, address }));
                }
            }
            Handshake::Accept { session, address } => {
                if let Some(outbound) =
                    self.outbound.get_mut(&from).filter(|own| is_for(own, session))
                    && outbound.address.replace(address).is_none()
                {
                    self.send(from, FRAME_BYTES_MAX, |trial| trial.fill(0));
                }
            }
            Handshake::Works { session } => {
                if let Some(outbound) =
                    self.outbound.get_mut(&from).filter(|own| is_for(own, session))
                {
                    outbound.works = outbound.address.is_some();
                }
            }
        }
    }
}

/// The sender, session, count and frame of a datagram that is authentic and recent.
fn unseal<'a>(
    datagram: &'a mut [u8],
    sessions: &mut FxHashMap<MemberId, Box<Session>>,
) -> Option<(MemberId, u64, u64, &'a [u8])> {
    let (header, rest) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
    let (frame, tag) = rest.split_last_chunk_mut::<TAG_BYTES>()?;
    let from = MemberId(u32::from_le_bytes(*header.first_chunk()?));
    let count = u64::from_le_bytes(*header.last_chunk()?);
    let session = sessions
        .get_mut(&from)
        .filter(|session| session.count.saturating_sub(count) < REORDERING_MAX)?;
    let (nonce, tag) = (Nonce::from_slice(header), Tag::from_slice(tag));
    session.cipher.decrypt_in_place_detached(nonce, &[], frame, tag).ok()?;
    session.count = session.count.max(count);
    Some((from, session.id, count, frame))
}

fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    let filled = getrandom(&mut bytes[..], GetRandomFlags::empty())?;
    if filled == N { Ok(bytes) } else { Err(io::ErrorKind::Interrupted.into()) }
}

#[cfg(test)]
mod tests;
