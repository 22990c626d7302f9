//! A connected UDP socket that sends and receives many packets in one call.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::UdpSocket;

use crate::Meter;

/// The kernel grants at most `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 8 << 20;
const RECEIVE_BATCH: usize = 8;
const COALESCED_BYTES_MAX: usize = 1 << 16;
/// What IPv4 and UDP add to each packet.
const HEADER_BYTES: usize = 28;
/// As many full packets as fit in the 64 KiB of one call.
const SEGMENTS_MAX: usize = 44;

/// A socket at a relay's port, which the sockets of its hops share. The kernel gives a packet to
/// the connected socket that matches it, and otherwise to the unconnected one.
pub fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
}

#[allow(deprecated, reason = "it is unsound only for a descriptor that is not owned")]
pub fn watch<T: AsRawFd + Into<OwnedFd>>(owned: T, interest: Interest) -> io::Result<AsyncFd<T>> {
    AsyncFd::with_interest(owned, interest)
}

fn enlarge_buffers(socket: &socket2::Socket) -> io::Result<()> {
    socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
    // A privileged process may pass the limit.
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size_force(socket, KERNEL_BUFFER_BYTES);
    socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)
}

/// The receive buffer that a link's socket gets on this host.
pub fn receive_buffer_bytes() -> usize {
    let measure = || {
        let socket = socket2::Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        enlarge_buffers(&socket)?;
        socket.recv_buffer_size()
    };
    // Linux reports twice what was granted, for its own bookkeeping.
    measure().unwrap_or(0) / 2
}

/// Packets of one size, but for the last.
#[derive(Default)]
pub struct Batch {
    pub contents: Vec<u8>,
    pub segment_size: Option<usize>,
}

/// Sends on a [`Socket`] from any thread.
#[derive(Clone)]
pub struct SocketWriter {
    /// Watched only for arrivals. Each batch that leaves makes room, which would wake the link's thread.
    socket: Arc<AsyncFd<std::net::UdpSocket>>,
    state: Arc<UdpSocketState>,
    peer: SocketAddr,
    meter: Arc<Meter>,
}

impl SocketWriter {
    /// The most packets in one batch.
    pub fn batch_max(&self) -> usize {
        self.state.max_gso_segments().min(SEGMENTS_MAX)
    }

    /// Any failure but a full buffer is a lost packet: the hop's pings decide when to give up.
    pub fn try_send(&self, batch: &Batch) -> io::Result<()> {
        let (destination, contents, segment_size) =
            (self.peer, &batch.contents[..], batch.segment_size);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        match self.state.try_send((&*self.socket).into(), &transmit) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error),
            _ => {
                let packets = segment_size.map_or(1, |size| contents.len().div_ceil(size));
                let bytes = contents.len() + packets * HEADER_BYTES;
                self.meter.sent_bytes.fetch_add(bytes as u64, Relaxed);
                Ok(())
            }
        }
    }

    /// Blocks the thread, for a second at most.
    pub fn wait_for_room(&self) {
        let second = Timespec { tv_sec: 1, tv_nsec: 0 };
        let _ = poll(&mut [PollFd::new(&self.socket, PollFlags::OUT)], Some(&second));
    }

    pub async fn send(&self, batch: &Batch) -> io::Result<()> {
        if self.try_send(batch).is_err() {
            let room = watch(self.socket.get_ref().try_clone()?, Interest::WRITABLE)?;
            room.async_io(Interest::WRITABLE, |_| self.try_send(batch)).await?;
        }
        Ok(())
    }
}

pub struct Socket {
    pub sender: SocketWriter,
    buffer: Vec<u8>,
}

impl Socket {
    pub fn connect(own: SocketAddr, peer: SocketAddr, meter: &Arc<Meter>) -> io::Result<Socket> {
        let socket = watch(bind(own)?.into_std()?, Interest::READABLE)?;
        let options = socket2::SockRef::from(&socket);
        options.connect(&peer.into())?;
        enlarge_buffers(&options)?;
        let state = Arc::new(UdpSocketState::new((&socket).into())?);
        let sender = SocketWriter { socket: Arc::new(socket), state, peer, meter: meter.clone() };
        Ok(Socket { sender, buffer: vec![0; RECEIVE_BATCH * COALESCED_BYTES_MAX] })
    }

    pub fn peer(&self) -> SocketAddr {
        self.sender.peer
    }

    pub async fn readable(&self) -> io::Result<()> {
        self.sender.socket.readable().await.map(drop)
    }

    /// Hands `take` one batch of the packets that wait, and returns how long the last has waited.
    pub fn receive(&mut self, mut take: impl FnMut(BytesMut)) -> Option<Duration> {
        let SocketWriter { socket, state, meter, .. } = &self.sender;
        let mut metas = [RecvMeta::default(); RECEIVE_BATCH];
        let mut slices: Vec<_> =
            self.buffer.chunks_mut(COALESCED_BYTES_MAX).map(IoSliceMut::new).collect();
        let receive = |_: &_| state.recv((&**socket).into(), &mut slices, &mut metas);
        let count = match socket.try_io(Interest::READABLE, receive) {
            Ok(count) => count,
            // Other errors only report an ICMP message, which anyone can forge.
            Err(error) => return (error.kind() != ErrorKind::WouldBlock).then_some(Duration::ZERO),
        };
        let arrived_at =
            metas[..count].last().and_then(|meta| UNIX_EPOCH.checked_add(meta.timestamp?));
        let waited = arrived_at.and_then(|at| at.elapsed().ok()).unwrap_or_default();
        for (meta, slice) in
            metas.iter().zip(&slices).take(count).filter(|(meta, _)| meta.stride > 0)
        {
            let bytes = meta.len + meta.len.div_ceil(meta.stride) * HEADER_BYTES;
            meter.received_bytes.fetch_add(bytes as u64, Relaxed);
            let mut packets = BytesMut::from(&slice[..meta.len]);
            while !packets.is_empty() {
                take(packets.split_to(meta.stride.min(packets.len())));
            }
        }
        Some(waited)
    }
}
