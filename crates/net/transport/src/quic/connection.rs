//! One QUIC connection that carries only datagrams. QUIC gives the handshake, encryption, key
//! updates, replay protection and the path's MTU; the link above decides what is sent when.

use std::any::Any;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use bytes::{Bytes, BytesMut};
use causeway_cluster::{Grant, SERVER_NAME};
use causeway_link::DATAGRAM_BYTES_MIN;
use parking_lot::Mutex;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionHandle, ConnectionId, DatagramEvent, Endpoint,
    EndpointConfig, Event, MtuDiscoveryConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig, VarInt,
};
use rustls::pki_types::CertificateDer;

use super::halves::Halves;
use super::offload::{self, Offload};
use super::socket::{Batch, Socket};
use super::timer::Timer;
use crate::Meter;
use crate::handshake::{Peer, Tls, grant_of};
use crate::tcp;

/// The hop's session, then as many random bytes.
const FIRST_ID_BYTES: usize = 16;
/// Fewer datagrams at once are not worth waking the offload thread for.
const HEAVY_DATAGRAMS: usize = 32;

static HAS_SPARE_CORES: LazyLock<bool> =
    LazyLock::new(|| std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4));

/// The session that a handshake's first packet names.
pub fn session_of(packet: &[u8]) -> Option<u64> {
    // A long header: flags, four bytes of version, then the connection id behind its length.
    let ([flags, _, _, _, _, length], rest) = packet.split_first_chunk()?;
    let is_first = flags & 0xb0 == 0x80 && usize::from(*length) == FIRST_ID_BYTES;
    rest.first_chunk().filter(|_| is_first).map(|session| u64::from_le_bytes(*session))
}

/// Leaves congestion to the link. A window this large also turns QUIC's own pacing off.
#[derive(Clone)]
struct Unlimited;

impl Controller for Unlimited {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        1 << 40
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Unlimited)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Unlimited {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Unlimited)
    }
}

fn transport(peer: SocketAddr) -> Arc<TransportConfig> {
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(if peer.is_ipv4() { 1472 } else { 1452 }).minimum_change(8);
    discovery.black_hole_cooldown(Duration::from_secs(5));
    // The link has reports of its own, so QUIC's are kept rare.
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold(VarInt::from_u32(512))
        .reordering_threshold(VarInt::from_u32(0));
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .max_idle_timeout(None)
        .initial_rtt(Duration::from_millis(100))
        .mtu_discovery_config(Some(discovery))
        .ack_frequency_config(Some(acknowledgements))
        .datagram_receive_buffer_size(Some(4 << 20))
        .congestion_controller_factory(Arc::new(Unlimited));
    Arc::new(transport)
}

fn endpoint(server: Option<ServerConfig>) -> Endpoint {
    // The socket has one connection, so its packets need not spend eight bytes on naming it.
    let mut config = EndpointConfig::default();
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
    Endpoint::new(Arc::new(config), server.map(Arc::new), true, None)
}

pub struct Connection {
    socket: Socket,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    quic: Arc<Mutex<quinn_proto::Connection>>,
    /// What QUIC last said, so that a turn with no arrivals does not wait for the offload thread's lock.
    deadline: Option<Instant>,
    datagram_bytes: usize,
    offload: Option<Offload>,
    halves: Halves,
    arrived: VecDeque<Bytes>,
    unsent: VecDeque<Bytes>,
    batch: Batch,
}

impl Connection {
    pub fn dial(tls: &Tls, peer: &Peer, meter: &Arc<Meter>) -> anyhow::Result<Connection> {
        let socket = Socket::connect(tcp::any_port(peer.address), peer.address, meter)?;
        let id = [peer.greeting.session, rand::random()].map(u64::to_le_bytes).concat();
        let mut config =
            ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls.client.clone())?));
        config.transport_config(transport(peer.address));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&id)));
        let mut endpoint = endpoint(None);
        let (handle, quic) = endpoint.connect(Instant::now(), config, peer.address, SERVER_NAME)?;
        Ok(Connection::new(socket, endpoint, handle, quic))
    }

    pub fn accept(
        tls: &Tls,
        own: SocketAddr,
        peer: SocketAddr,
        packet: BytesMut,
        meter: &Arc<Meter>,
    ) -> anyhow::Result<Connection> {
        let socket = Socket::connect(own, peer, meter)?;
        let mut config =
            ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls.server.clone())?));
        config.transport_config(transport(peer)).migration(false);
        let (mut endpoint, now, mut reply) = (endpoint(Some(config)), Instant::now(), Vec::new());
        let Some(DatagramEvent::NewConnection(incoming)) =
            endpoint.handle(now, peer, None, None, packet, &mut reply)
        else {
            bail!("a packet did not begin a handshake");
        };
        let (handle, quic) =
            endpoint.accept(incoming, now, &mut reply, None).map_err(|error| error.cause)?;
        Ok(Connection::new(socket, endpoint, handle, quic))
    }

    fn new(
        socket: Socket,
        endpoint: Endpoint,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
    ) -> Self {
        let (deadline, datagram_bytes, offload, halves, arrived, unsent, batch) =
            Default::default();
        let quic = Arc::new(Mutex::new(quic));
        Connection {
            socket,
            endpoint,
            handle,
            quic,
            deadline,
            datagram_bytes,
            offload,
            halves,
            arrived,
            unsent,
            batch,
        }
    }

    pub async fn handshake(&mut self) -> anyhow::Result<()> {
        let mut timer = Timer::new()?;
        loop {
            self.receive()?;
            self.flush().await?;
            if !self.quic.lock().is_handshaking() {
                return Ok(());
            }
            let deadline = self.deadline();
            tokio::select! {
                result = self.readable() => result?,
                result = timer.until(deadline) => result?,
            }
        }
    }

    pub fn grant(&self) -> anyhow::Result<Grant> {
        let identity = self.quic.lock().crypto_session().peer_identity();
        let certificates =
            identity.and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
        grant_of(certificates.as_ref().map(|certificates| &certificates[..]))
    }

    pub fn round_trip(&self) -> Duration {
        self.quic.lock().rtt()
    }

    pub fn datagram_bytes(&self) -> anyhow::Result<usize> {
        ensure!(self.datagram_bytes >= DATAGRAM_BYTES_MIN, "the other relay takes no datagrams");
        Ok(self.datagram_bytes)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub async fn readable(&self) -> std::io::Result<()> {
        self.socket.readable().await
    }

    /// Takes in one batch of packets and any time-out. If there was a batch, returns how long it
    /// had waited in the socket.
    pub fn receive(&mut self) -> anyhow::Result<Option<Duration>> {
        let Connection { socket, endpoint, handle, quic, batch, .. } = self;
        let (now, peer, mut locked) = (Instant::now(), socket.peer(), None);
        let received = socket.receive(|packet| {
            batch.contents.clear();
            match endpoint.handle(now, peer, None, None, packet, &mut batch.contents) {
                Some(DatagramEvent::ConnectionEvent(_, event)) => {
                    locked.get_or_insert_with(|| quic.lock()).handle_event(event);
                }
                Some(DatagramEvent::NewConnection(incoming)) => endpoint.ignore(incoming),
                Some(DatagramEvent::Response(_)) | None => {}
            }
        });
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        let Some(mut quic) = locked.or_else(|| is_due(self.deadline).then(|| quic.lock())) else {
            return Ok(received);
        };
        if is_due(quic.poll_timeout()) {
            quic.handle_timeout(now);
        }
        while let Some(event) = quic.poll_endpoint_events() {
            endpoint
                .handle_event(*handle, event)
                .into_iter()
                .for_each(|event| quic.handle_event(event));
        }
        while let Some(event) = quic.poll() {
            if let Event::ConnectionLost { reason } = event {
                return Err(anyhow!(reason).context("QUIC failed"));
            }
        }
        self.arrived.extend(std::iter::from_fn(|| quic.datagrams().recv()));
        self.deadline = quic.poll_timeout();
        let datagram_bytes = quic.datagrams().max_size().unwrap_or(0);
        if datagram_bytes < std::mem::replace(&mut self.datagram_bytes, datagram_bytes) {
            tracing::debug!("datagrams to {peer} have shrunk to {datagram_bytes} bytes");
        }
        Ok(received)
    }

    pub fn next_datagram(&mut self) -> Option<Bytes> {
        loop {
            if let Some(datagram) = self.halves.join(self.arrived.pop_front()?) {
                return Some(datagram);
            }
        }
    }

    /// Queues a datagram for [`Self::flush`].
    pub fn send(&mut self, datagram: Bytes) {
        self.unsent.push_back(datagram);
    }

    pub async fn flush(&mut self) -> std::io::Result<()> {
        let Connection { socket: Socket { sender, .. }, quic, offload, unsent, batch, .. } = self;
        let is_heavy = unsent.len() >= HEAVY_DATAGRAMS && *HAS_SPARE_CORES;
        if is_heavy && offload.is_none() {
            *offload = Offload::start(quic.clone(), sender.clone()).ok();
        }
        if let Some(offload) = offload.as_ref().filter(|offload| is_heavy || offload.is_busy()) {
            return offload.send(unsent).await;
        }
        while offload::seal(&mut quic.lock(), unsent, sender.batch_max(), batch) {
            sender.send(batch).await?;
        }
        self.deadline = quic.lock().poll_timeout();
        Ok(())
    }
}
