//! One QUIC connection that carries only datagrams. QUIC gives the handshake, encryption, key
//! updates, replay protection and the path's MTU; the link above decides what is sent when.

use std::any::Any;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use bytes::{Bytes, BytesMut};
use causeway_link::DATAGRAM_BYTES_MIN;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionHandle, ConnectionId, DatagramEvent, Endpoint,
    EndpointConfig, Event, MtuDiscoveryConfig, ServerConfig, TransportConfig, VarInt,
};
use rustls::pki_types::CertificateDer;

use super::courier::Batch;
use super::halves::Halves;
use super::socket::Socket;
use super::timer::Timer;
use crate::connect;
use crate::credentials::{Grant, SERVER_NAME};
use crate::handshake::{Peer, Tls, grant_of};
use crate::statistics::Gauges;

/// The hop's session, then as many random bytes.
const FIRST_ID_BYTES: usize = 16;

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
    Endpoint::new(Arc::new(EndpointConfig::default()), server.map(Arc::new), true, None)
}

pub struct Connection {
    socket: Socket,
    endpoint: Endpoint,
    handle: ConnectionHandle,
    quic: quinn_proto::Connection,
    halves: Halves,
    unsent: VecDeque<Bytes>,
    buffer: Vec<u8>,
}

impl Connection {
    pub fn dial(tls: &Tls, peer: &Peer, gauges: &Arc<Gauges>) -> anyhow::Result<Connection> {
        let socket = Socket::connect(connect::any_port(peer.address), peer.address, gauges)?;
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
        gauges: &Arc<Gauges>,
    ) -> anyhow::Result<Connection> {
        let socket = Socket::connect(own, peer, gauges)?;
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
        let (halves, unsent, buffer) = Default::default();
        Connection { socket, endpoint, handle, quic, halves, unsent, buffer }
    }

    pub async fn handshake(&mut self) -> anyhow::Result<()> {
        let mut timer = Timer::new()?;
        loop {
            self.receive()?;
            self.flush().await?;
            if !self.quic.is_handshaking() {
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
        let identity = self.quic.crypto_session().peer_identity();
        let certificates =
            identity.and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
        grant_of(certificates.as_ref().map(|certificates| &certificates[..]))
    }

    pub fn round_trip(&self) -> Duration {
        self.quic.rtt()
    }

    pub fn datagram_bytes(&mut self) -> anyhow::Result<usize> {
        let bytes = self.quic.datagrams().max_size().filter(|bytes| *bytes >= DATAGRAM_BYTES_MIN);
        bytes.context("the other relay takes no datagrams")
    }

    pub fn deadline(&mut self) -> Option<Instant> {
        self.quic.poll_timeout()
    }

    pub async fn readable(&self) -> std::io::Result<()> {
        self.socket.readable().await
    }

    /// Takes in one batch of packets and any time-out. If there was a batch, returns how long it
    /// had waited in the socket.
    pub fn receive(&mut self) -> anyhow::Result<Option<Duration>> {
        let Connection { socket, endpoint, handle, quic, buffer, .. } = self;
        let (now, peer) = (Instant::now(), socket.peer);
        let received = socket.receive(|packet| {
            buffer.clear();
            match endpoint.handle(now, peer, None, None, packet, buffer) {
                Some(DatagramEvent::ConnectionEvent(_, event)) => quic.handle_event(event),
                Some(DatagramEvent::NewConnection(incoming)) => endpoint.ignore(incoming),
                Some(DatagramEvent::Response(_)) | None => {}
            }
        });
        if quic.poll_timeout().is_some_and(|deadline| deadline <= now) {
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
        Ok(received)
    }

    pub fn next_datagram(&mut self) -> Option<Bytes> {
        loop {
            if let Some(datagram) = self.halves.join(self.quic.datagrams().recv()?) {
                return Some(datagram);
            }
        }
    }

    /// Queues a datagram for [`Self::flush`].
    pub fn send(&mut self, datagram: Bytes) -> anyhow::Result<()> {
        if datagram.len() <= self.datagram_bytes()? {
            self.unsent.push_back(datagram);
        } else {
            self.unsent.extend(self.halves.split(&datagram));
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> anyhow::Result<()> {
        let full = self.quic.datagrams().max_size().unwrap_or(0);
        loop {
            // QUIC would put short datagrams into one packet, where a piece and its parity would be
            // lost together. So a short one ends what QUIC is given at a time.
            while let Some(datagram) = self.unsent.pop_front() {
                let is_short = datagram.len() < full;
                self.quic.datagrams().send(datagram, true)?;
                if is_short {
                    break;
                }
            }
            let now = Instant::now();
            self.buffer.clear();
            while let Some(transmit) =
                self.quic.poll_transmit(now, self.socket.batch_max(), &mut self.buffer)
            {
                let contents = std::mem::take(&mut self.buffer);
                let mut batch = Batch { contents, segment_size: transmit.segment_size };
                batch.contents.truncate(transmit.size);
                self.socket.send(&mut batch).await?;
                self.buffer = batch.contents;
                self.buffer.clear();
            }
            if self.unsent.is_empty() {
                return Ok(());
            }
        }
    }
}
