//! A connected UDP socket that sends and receives many packets in one call.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use bytes::BytesMut;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use super::courier::{Batch, Courier};
use crate::statistics::Gauges;

/// The kernel grants at most `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER_BYTES: usize = 8 << 20;
const RECEIVE_BATCH: usize = 8;
const COALESCED_BYTES_MAX: usize = 1 << 16;
/// What IPv4 and UDP add to each packet.
const HEADER_BYTES: usize = 28;
/// As many full packets as fit in the 64 KiB of one call.
const SEGMENTS_MAX: usize = 44;

static HAS_SPARE_CORES: LazyLock<bool> =
    LazyLock::new(|| std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4));

/// A socket at a relay's port, which the sockets of its hops share. The kernel gives a packet to
/// the connected socket that matches it, and otherwise to the unconnected one.
pub fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    UdpSocket::from_std(socket.into())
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

/// Any failure but a full buffer is a lost packet: the hop's pings decide when to give up.
fn try_send(
    state: &UdpSocketState,
    socket: &socket2::Socket,
    destination: SocketAddr,
    batch: &Batch,
) -> io::Result<()> {
    let (contents, segment_size) = (&batch.contents[..], batch.segment_size);
    let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
    match state.try_send(socket.into(), &transmit) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error),
        _ => Ok(()),
    }
}

pub struct Socket {
    socket: UdpSocket,
    state: Arc<UdpSocketState>,
    courier: Option<Courier>,
    pub peer: SocketAddr,
    buffer: Vec<u8>,
    gauges: Arc<Gauges>,
}

impl Socket {
    pub fn connect(own: SocketAddr, peer: SocketAddr, gauges: &Arc<Gauges>) -> io::Result<Socket> {
        let socket = bind(own)?;
        let options = socket2::SockRef::from(&socket);
        options.connect(&peer.into())?;
        enlarge_buffers(&options)?;
        let state = Arc::new(UdpSocketState::new((&socket).into())?);
        let buffer = vec![0; RECEIVE_BATCH * COALESCED_BYTES_MAX];
        Ok(Socket { socket, state, courier: None, peer, buffer, gauges: gauges.clone() })
    }

    /// The most packets for one `send`.
    pub fn batch_max(&self) -> usize {
        self.state.max_gso_segments().min(SEGMENTS_MAX)
    }

    /// Leaves any bytes in the batch's place.
    pub async fn send(&mut self, batch: &mut Batch) -> io::Result<()> {
        let bytes = batch.contents.len();
        let packets = batch.segment_size.map_or(1, |size| bytes.div_ceil(size));
        self.gauges.sent_bytes.fetch_add((bytes + packets * HEADER_BYTES) as u64, Relaxed);
        let is_heavy = packets >= SEGMENTS_MAX && *HAS_SPARE_CORES;
        let (options, peer) = (socket2::SockRef::from(&self.socket), self.peer);
        if is_heavy && self.courier.is_none() {
            let state = self.state.clone();
            let send = move |socket: &socket2::Socket, batch: &Batch| {
                try_send(&state, socket, peer, batch)
            };
            self.courier = options.try_clone().and_then(|socket| Courier::start(socket, send)).ok();
        }
        match self.courier.as_mut().filter(|courier| is_heavy || courier.is_busy()) {
            Some(courier) => courier.send(batch).await,
            None => {
                let send = || try_send(&self.state, &options, peer, batch);
                self.socket.async_io(Interest::WRITABLE, send).await
            }
        }
    }

    pub async fn readable(&self) -> io::Result<()> {
        self.socket.readable().await
    }

    /// Hands `take` one batch of the packets that wait, and returns how long the last has waited.
    pub fn receive(&mut self, mut take: impl FnMut(BytesMut)) -> Option<Duration> {
        let mut metas = [RecvMeta::default(); RECEIVE_BATCH];
        let mut slices: Vec<_> =
            self.buffer.chunks_mut(COALESCED_BYTES_MAX).map(IoSliceMut::new).collect();
        let receive = || self.state.recv((&self.socket).into(), &mut slices, &mut metas);
        let count = match self.socket.try_io(Interest::READABLE, receive) {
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
            self.gauges.received_bytes.fetch_add(bytes as u64, Relaxed);
            let mut packets = BytesMut::from(&slice[..meta.len]);
            while !packets.is_empty() {
                take(packets.split_to(meta.stride.min(packets.len())));
            }
        }
        Some(waited)
    }
}
