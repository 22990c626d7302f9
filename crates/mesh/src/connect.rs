//! Making hops and keeping them: listening, and watching the other end.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use causeway_transport::tcp::{self, Span};
use causeway_wire::Lane;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::hop::liveness::TICK;
use crate::hop::order::Bearer;
use crate::hop::{Hop, Relation};
use crate::host::Host;
use crate::inbound::Inbound;
use crate::meeting::{self, Meeting};
use crate::packet::Signal;
use crate::{carrier, roster};
use causeway_transport::handshake::{Connection, Peer, Purpose, check_grant};
use causeway_transport::within;

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections that have yet to prove who they are. More are closed at once.
const HANDSHAKES_MAX: usize = 2048;
/// Of those, from one address, so that one stranger cannot lock all others out.
pub const HANDSHAKES_A_SOURCE_MAX: usize = 128;
const HOPS_MAX: usize = 8192;
/// Hosts start in any order, so a relay's absence is worth a warning only after this long.
pub const QUIET_START: Duration = Duration::from_secs(5);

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

pub fn tune(connection: &Connection, relation: Relation) {
    let span = match relation {
        Relation::Uplink | Relation::Member => Span::Member,
        Relation::Direct | Relation::Sibling => Span::Local,
        Relation::Wide => Span::Wide,
    };
    tcp::tune(connection, span);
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
