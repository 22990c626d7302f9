//! The link protocol over QUIC datagrams: how two relays talk wherever UDP gets through.
//!
//! A hop starts on TCP, and the relay that dialled then tries QUIC beside it. The TCP connection
//! stays, idle, because the kernel closes it the moment a relay dies. Each hop has a connected UDP
//! socket of its own, on the relay's one port, so that hops share no buffer and no thread.

mod outlet;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::BytesMut;
use causeway_forward::{Health, Relation, are_segments};
use causeway_link::{Channel, Link, Statistics};
use causeway_transport::quic::{Connection, Timer, session_of};
use causeway_wire::Lane;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::outlet::Outlet;
use crate::carrier::order::Bearer;
use crate::hop_io::HopIo;
use crate::host::Host;
use causeway_transport::handshake::Peer;
use causeway_transport::thread;

/// Time for QUIC's first packet and three repeats, whose waits double from 0.3 s (RFC 9002, 6.2).
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// A firewall that is opened later is then noticed within a minute.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);
/// Twice the 30 s after which a strict firewall forgets a UDP flow.
const PROBATION: Duration = Duration::from_secs(60);
/// Each try that fails after its handshake stalls the link for seconds, which once an hour is bearable.
const DISTRUST_MAX: Duration = Duration::from_secs(3600);
/// The most datagrams sent before arrivals get a turn.
const SEND_BATCH: usize = 132;

/// A hop's share of this carrier.
#[derive(Default)]
pub struct Quic {
    active_since: OnceLock<Duration>,
    initial: Mutex<Option<Initial>>,
    initial_arrived: Notify,
    statistics: Mutex<Option<Statistics>>,
}

/// The first packet of a handshake, which came to the relay's listening socket.
struct Initial {
    from: SocketAddr,
    at: SocketAddr,
    packet: BytesMut,
}

impl Quic {
    /// Whether it has taken the hop's packets over from TCP.
    pub fn is_active(&self) -> bool {
        self.active_since.get().is_some()
    }

    /// Some firewalls pass a handshake and then drop the flow. Each time that QUIC falls silent
    /// soon after it took over, the link stays longer on TCP before the next try.
    pub fn note_end(&self, host: &Host, hop: &HopIo) {
        let Some(since) = self.active_since.get() else { return };
        let failed = host.now() < *since + PROBATION
            && host.inspect_hop(hop, |hop| hop.health).is_some_and(|health| health != Health::Good);
        let mut delay = hop.gauges.quic_delay.lock();
        *delay = if failed {
            (*delay * 4).clamp(Duration::from_secs(1), DISTRUST_MAX)
        } else {
            Duration::ZERO
        };
    }

    pub fn statistics(&self) -> Option<Statistics> {
        *self.statistics.lock()
    }
}

/// Hands each new handshake to its hop. The connection id starts with the hop's session, which was
/// agreed under TLS, so a stranger's packet costs one look and gets no answer.
pub async fn listen(host: Arc<Host>, socket: UdpSocket) {
    let Ok(at) = socket.local_addr() else { return };
    let mut packet = [0; 2048];
    loop {
        let Ok((length, from)) = socket.recv_from(&mut packet).await else { continue };
        let Some(session) = session_of(&packet[..length]) else { continue };
        let peers: Vec<_> = host.gauges.lock().keys().copied().collect();
        let has_session =
            |hop: &Arc<HopIo>| hop.peer.get().is_some_and(|peer| peer.greeting.session == session);
        if let Some(hop) = peers.into_iter().filter_map(|id| host.hop(id)).find(has_session) {
            *hop.carriers.quic.initial.lock() =
                Some(Initial { from, at, packet: packet[..length].into() });
            hop.carriers.quic.initial_arrived.notify_one();
        }
    }
}

/// Waits until QUIC works, which may be never, and then carries the hop until it fails.
///
/// It has a thread to itself. On the shared runtime, the tasks that it wakes would run on its
/// thread, one after the other, while its pacing waited.
pub async fn carry(host: &Arc<Host>, hop: &Arc<HopIo>) -> anyhow::Result<Infallible> {
    let stop = hop.stop.child_token();
    let runtime = thread::start("link", stop.clone(), &host.tasks)?;
    let _stop = stop.drop_guard();
    let outlets = Channel::ALL.map(Outlet::new);
    let [urgent, bulk] = outlets.clone().map(|outlet| {
        AbortOnDropHandle::new(host.tasks.spawn(outlet.route(host.clone(), hop.clone())))
    });
    let (host, hop) = (host.clone(), hop.clone());
    let link = runtime.spawn(async move {
        let connection = upgrade(&host, &hop).await?;
        forward(&host, &hop, connection, &outlets).await
    });
    let ended = tokio::select! {
        ended = link => ended,
        ended = urgent => ended,
        ended = bulk => ended,
    };
    ended.context("the link stopped")?
}

async fn upgrade(host: &Arc<Host>, hop: &Arc<HopIo>) -> anyhow::Result<Connection> {
    let peer = hop
        .peer
        .get()
        .filter(|_| hop.relation == Relation::Wide)
        .context("a wide hop has a peer")?;
    let distrust = *hop.gauges.quic_delay.lock();
    tokio::time::sleep(distrust).await;
    let mut delay = Duration::from_secs(1);
    let connection = loop {
        match establish(host, hop, peer).await {
            Ok(connection) => break connection,
            Err(error) => tracing::info!("staying on TCP to {}: {error:#}", host.describe(hop.to)),
        }
        if hop.dialled {
            tokio::time::sleep(delay).await;
            delay = (delay * 2).min(RETRY_DELAY_MAX);
        }
    };
    let _ = hop.carriers.quic.active_since.set(host.now());
    super::stripes::note_need(host, hop);
    super::loss::forget(host, hop);
    Lane::ALL.into_iter().for_each(|lane| hop.hand_over(lane, Bearer::Quic));
    hop.ready.notify_waiters();
    Ok(connection)
}

async fn establish(host: &Host, hop: &HopIo, peer: &Peer) -> anyhow::Result<Connection> {
    let quic = &hop.carriers.quic;
    let mut connection = if hop.dialled {
        Connection::dial(&host.tls, peer, &hop.gauges.meter)?
    } else {
        quic.initial_arrived.notified().await;
        let Initial { from, at, packet } =
            quic.initial.lock().take().context("the handshake is gone")?;
        Connection::accept(&host.tls, at, from, packet, &hop.gauges.meter)?
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, connection.handshake())
        .await
        .context("UDP does not get through")??;
    ensure!(connection.grant()? == peer.grant, "another host answered over UDP");
    quic.initial.lock().take();
    Ok(connection)
}

async fn forward(
    host: &Arc<Host>,
    hop: &Arc<HopIo>,
    mut connection: Connection,
    outlets: &[Arc<Outlet>; 2],
) -> anyhow::Result<Infallible> {
    let mut link = Link::new(connection.round_trip(), host.now());
    if host.inspect(|forwarder| forwarder.is_spare_link(hop.to)) {
        link.start_as_spare();
    }
    let mut timer = Timer::new()?;
    loop {
        let mut busy = false;
        if let Some(waited) = connection.receive()? {
            let now = host.now();
            let was_lossy = link.is_lossy();
            while let Some(datagram) = connection.next_datagram() {
                link.receive(datagram, waited, now)?;
            }
            if link.is_lossy() != was_lossy {
                host.forward(|forwarder, _| forwarder.set_lossy(hop.id, !was_lossy));
            }
            busy = true;
        }
        outlets.iter().try_for_each(|outlet| outlet.fill(&mut link))?;
        let (now, datagram_bytes) = (host.now(), connection.datagram_bytes()?);
        let mut has_frames = false;
        let mut source = |lane| {
            let chunk = hop.take(host, lane, Bearer::Quic)?;
            has_frames |= lane == Lane::Bulk && !are_segments(&chunk);
            Some(chunk)
        };
        let mut sent = 0;
        while sent < SEND_BATCH
            && let Some(datagram) = link.poll_transmit(&mut source, datagram_bytes, now)
        {
            connection.send(datagram);
            sent += 1;
        }
        if has_frames {
            link.hurry_bulk(now);
        }
        connection.flush().await?;
        *hop.carriers.quic.statistics.lock() = Some(link.statistics(now));
        if busy || sent == SEND_BATCH {
            // Lets the runtime see which sockets are ready, and whether the hop has ended.
            tokio::task::yield_now().await;
            continue;
        }
        let deadline = link.deadline().map(|at| host.instant(at));
        let deadline = deadline.into_iter().chain(connection.deadline()).min();
        tokio::select! {
            biased;
            result = connection.readable() => result?,
            () = hop.ready.notified() => {}
            result = timer.until(deadline) => result?,
        }
    }
}
