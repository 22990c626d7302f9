//! Making hops and keeping them: listening, and watching the other end.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use causeway_wire::Lane;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::handshake::{Connection, Peer, Purpose, check_grant};
use crate::hop::liveness::TICK;
use crate::hop::order::Bearer;
use crate::hop::{Hop, Relation};
use crate::host::Host;
use crate::inbound::Inbound;
use crate::meeting::{self, Meeting};
use crate::packet::Signal;
use crate::patience::within;
use crate::{carrier, roster};

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections that have yet to prove who they are. More are closed at once.
const HANDSHAKES_MAX: usize = 2048;
/// Of those, from one address, so that one stranger cannot lock all others out.
pub const HANDSHAKES_A_SOURCE_MAX: usize = 128;
const LOCAL_BUFFER_BYTES: usize = 1 << 20;
/// Between a relay and a member, where small messages wait behind what the buffer holds of bulk data.
/// It is enough for 4 Gbit/s at a round trip of 0.5 ms, and a stream uses all of a domain's relays.
const MEMBER_BUFFER_BYTES: usize = 256 << 10;
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);
const HOPS_MAX: usize = 8192;
/// Hosts start in any order, so a relay's absence is worth a warning only after this long.
pub const QUIET_START: Duration = Duration::from_secs(5);

pub async fn resolve(address: &str) -> anyhow::Result<SocketAddr> {
    let found = lookup_host(address).await.with_context(|| format!("cannot look up {address}"))?;
    found.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{address} has no address"))
}

/// A socket that starts with Cubic. One that starts with BBR, where that is the system's default,
/// stays paced whatever it is changed to, and a local burst of 64 KB then takes 10 ms.
pub fn socket_for(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let options = SockRef::from(&socket);
    // Any user may choose Reno.
    let _ = options.set_tcp_congestion(b"cubic").or_else(|_| options.set_tcp_congestion(b"reno"));
    Ok(socket)
}

pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Any port on every interface; or on loopback alone, if that is where `like` is.
pub fn any_port(like: SocketAddr) -> SocketAddr {
    match (like.is_ipv4(), like.ip().is_loopback()) {
        (true, true) => (Ipv4Addr::LOCALHOST, 0).into(),
        (true, false) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        (false, true) => (Ipv6Addr::LOCALHOST, 0).into(),
        (false, false) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

pub async fn accept_all(host: Arc<Host>, listener: TcpListener) {
    let handshakes: Arc<Mutex<Vec<IpAddr>>> = Arc::default();
    let mut warned_at = None;
    loop {
        let (socket, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                if warned_at.is_none_or(|at| host.now() > at + QUIET_START) {
                    tracing::warn!("cannot accept a connection: {error}");
                    warned_at = Some(host.now());
                }
                sleep(TICK).await;
                continue;
            }
        };
        let mut sources = handshakes.lock();
        let from_there = sources.iter().filter(|source| **source == from.ip()).count();
        if sources.len() >= HANDSHAKES_MAX || from_there >= HANDSHAKES_A_SOURCE_MAX {
            continue;
        }
        sources.push(from.ip());
        drop(sources);
        let (host, handshakes) = (host.clone(), handshakes.clone());
        host.clone().spawn(async move {
            let accepted = within(HANDSHAKE_TIMEOUT, accept(&host, socket)).await;
            {
                let mut sources = handshakes.lock();
                if let Some(place) = sources.iter().position(|source| *source == from.ip()) {
                    sources.swap_remove(place);
                }
            }
            match accepted.unwrap_or_else(|| Err(anyhow!("it did not finish its handshake"))) {
                Ok((connection, peer, meeting)) => serve(&host, connection, peer, meeting).await,
                Err(error) => tracing::info!("refused a connection from {from}: {error:#}"),
            }
        });
    }
}

async fn accept(
    host: &Host,
    socket: TcpStream,
) -> anyhow::Result<(Connection, Peer, Option<Meeting>)> {
    socket.set_nodelay(true)?;
    let mut meeting = None;
    let admit = |peer: &Peer| {
        ensure!(
            Relation::between(host.id, peer.id)
                .is_some_and(|relation| relation != Relation::Uplink),
            "{} does not take connections from that role and domain",
            host.greeting.name
        );
        let hops = host.routes().hops.len();
        ensure!(hops < HOPS_MAX, "{} has its limit of {HOPS_MAX} connections", host.greeting.name);
        meeting = meeting::before_answering(host, peer)?;
        Ok(())
    };
    let (connection, peer) =
        host.tls.accept(socket, &host.greeting, &host.cluster(), admit).await?;
    Ok((connection, peer, meeting))
}

async fn serve(host: &Arc<Host>, connection: Connection, peer: Peer, meeting: Option<Meeting>) {
    if let Purpose::Stripe(lane) = peer.greeting.purpose {
        let same = |hop: &Arc<Hop>| {
            hop.relation == Relation::Wide
                && hop.peer.get().is_some_and(|own| own.greeting.session == peer.greeting.session)
        };
        // The other relay dials as soon as it is answered, which is just before its hop is here.
        let find = async {
            loop {
                match host.hop(peer.id).filter(same) {
                    Some(hop) => return hop,
                    None => sleep(TICK).await,
                }
            }
        };
        if let Some(hop) = within(HANDSHAKE_TIMEOUT, find).await {
            carrier::stripes::carry(host.clone(), hop, lane, connection).await;
        }
    } else if let Some(hop) = admit(host, peer, false) {
        drop(meeting);
        run(host.clone(), hop, connection).await;
    }
}

/// The hop for a new connection, or `None` if the other host has no right to one.
pub fn admit(host: &Host, peer: Peer, dialled: bool) -> Option<Arc<Hop>> {
    let relation = Relation::between(host.id, peer.id)?;
    let (hop, grant) = (host.new_hop(peer.id, relation, dialled), peer.grant);
    let _ = hop.peer.set(peer);
    // The other host sends on a direct connection even if this one does not.
    host.add(&hop);
    // A revocation during the handshake found no hop to close.
    if check_grant(grant, &host.cluster()).is_err() {
        host.remove(&hop);
        return None;
    }
    if host.is_relay() {
        roster::welcome(host, &hop);
    }
    Some(hop)
}

pub async fn run(host: Arc<Host>, hop: Arc<Hop>, connection: Connection) {
    tune(&connection, hop.relation);
    hop.runtime.get_or_init(Handle::current);
    if hop.relation == Relation::Uplink {
        host.spawn(hop.clone().release_batches());
    }
    let error = tokio::select! {
        // In this order a ping leaves in the same write as the packet that prompted it.
        biased;
        () = hop.stop.cancelled() => anyhow!("it was replaced or refused"),
        error = watch(&host, &hop) => error,
        error = carrier::carry(&host, &hop, connection) => error,
    };
    hop.carriers.quic.note_end(&host, &hop);
    host.remove(&hop);
    tracing::info!("the connection to {} ended: {error:#}", host.describe(hop.id));
}

/// Each of these is a preference: the system may refuse it.
pub fn tune(connection: &Connection, relation: Relation) {
    let socket = SockRef::from(connection.get_ref().0.get_ref());
    // Packets wait in the outbox, where lanes can pass each other, and not in the kernel.
    let _ = socket.set_tcp_notsent_lowat(128 << 10);
    let wide = relation == Relation::Wide;
    // The same goes for the receiving kernel, whose buffer would grow to many milliseconds. A size
    // that is set no longer grows, so it is set only where the system allows all of it.
    static BUFFER_BYTES_MAX: LazyLock<usize> = LazyLock::new(|| {
        let limit = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap_or_default();
        limit.trim().parse().unwrap_or(0)
    });
    let buffer_bytes = match relation {
        Relation::Uplink | Relation::Member => MEMBER_BUFFER_BYTES,
        _ => LOCAL_BUFFER_BYTES,
    };
    if !wide && buffer_bytes <= *BUFFER_BYTES_MAX {
        let _ = socket.set_recv_buffer_size(buffer_bytes);
    }
    if !wide {
        // A host that was unplugged would otherwise stay silent all through TCP's back-off.
        let _ = socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX));
    }
    if wide {
        // Cubic collapses under random loss.
        let _ = socket.set_tcp_congestion(b"bbr");
        // Closing resets, which tells the other relay at once even if only this direction works.
        let _ = socket.set_linger(Some(Duration::ZERO));
        // Keeps an idle connection in the tables of address translators.
        let _ = socket
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(Duration::from_secs(30)));
    }
}

/// Whether this process may use BBR.
pub fn has_bbr() -> bool {
    TcpSocket::new_v4().and_then(|socket| SockRef::from(&socket).set_tcp_congestion(b"bbr")).is_ok()
}

/// Returns when a ping is due: the hop has been used, or has gone long without one.
async fn await_doubt(host: &Host, hop: &Hop) {
    let until = host.now() + hop.relation.idle_ping();
    while let Some(left) = until.checked_sub(host.now()) {
        if !hop.used.load(Relaxed) {
            let _ = timeout(left, hop.activity.notified()).await;
            continue;
        }
        // A relay that is sending is not paused, and has hundreds of members to answer.
        if hop.relation != Relation::Uplink || hop.silence() >= TICK {
            return;
        }
        hop.used.store(false, Relaxed);
        let used_at = host.now();
        sleep(TICK).await;
        if host.now() - used_at <= hop.silence() {
            return;
        }
    }
}

/// Pings the other end, and returns when it has been silent for too long.
pub async fn watch(host: &Host, hop: &Hop) -> anyhow::Error {
    loop {
        await_doubt(host, hop).await;
        hop.used.store(false, Relaxed);
        if hop.liveness.lock().ask(host.now()) {
            hop.signal(&Signal::Ping);
        }
        // Wide-area hops are few, and their round trip already adds to the time to notice a pause.
        let first = if hop.relation == Relation::Wide { 1 } else { 2 };
        for ticks in std::iter::once(first).chain(std::iter::repeat(1)) {
            if hop.relation == Relation::Uplink {
                // The answer has woken this thread anyway, and a timer would wake it again.
                let _ = timeout(TICK * ticks, hop.answered.notified()).await;
            } else {
                sleep(TICK * ticks).await;
            }
            let mut liveness = hop.liveness.lock();
            if !liveness.is_waiting() {
                break;
            }
            liveness.look(host.now());
            if hop.silence() < TICK * ticks {
                // On one TCP connection, bytes keep coming only while acknowledgements go back.
                if hop.relation == Relation::Wide { liveness.heard() } else { liveness.excuse() }
            }
            let waited = liveness.waited();
            drop(liveness);
            if waited >= hop.relation.close_after() {
                return anyhow!("it did not answer for {waited:.1?}");
            }
            host.judge(hop);
        }
    }
}

/// Carries what a host sends to itself, so that no receiver runs inside a send.
pub fn loop_back(host: &Arc<Host>) {
    let hop = host.new_hop(host.id, Relation::Direct, true);
    host.add(&hop);
    let mut inbound = Inbound::new(host, &hop);
    host.spawn(async move {
        loop {
            match Lane::ALL.into_iter().find_map(|lane| hop.take(lane, Bearer::First)) {
                Some(packets) => {
                    inbound.feed(&packets).expect("a host's own packets are valid");
                    tokio::task::consume_budget().await;
                }
                None => hop.ready.notified().await,
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn neither_end_of_a_new_connection_starts_with_bbr() {
        let listener = listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let dialled = socket_for(address).unwrap().connect(address).await.unwrap();
        for socket in [dialled, listener.accept().await.unwrap().0] {
            let name = SockRef::from(&socket).tcp_congestion().unwrap();
            assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"), "{name:?}");
        }
    }
}
