//! Bulk data between relays, over several TCP connections.
//!
//! With Linux's default limits one connection holds 4 MB, which is 0.5 Gbit/s at 60 ms. Chunks are
//! therefore numbered, spread over more connections, and put back in order. It also keeps small
//! messages from waiting behind bulk data.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use anyhow::{Context, ensure};
use causeway_wire::Lane;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;

use super::tcp;
use crate::connect;
use crate::handshake::{Connection, Purpose};
use crate::hop::{CHUNK_BYTES, Hop, Relation};
use crate::host::Host;
use crate::inbound::Inbound;
use crate::packet::{PACKET_BYTES_MAX, Signal};

const STRIPES: usize = 8;
/// Below this backlog only the first stripe sends, so that light traffic finds its window open.
const BACKLOG_BYTES: usize = 128 << 10;
const EARLY_BYTES_MAX: usize = 24 << 20;

#[derive(Default)]
pub struct Stripes {
    /// Asks the relay that dialled to open them.
    pub wanted: Notify,
    asked: AtomicBool,
    open: AtomicUsize,
    next_to_send: Mutex<u64>,
    arrivals: Mutex<Arrivals>,
    progress: Notify,
}

#[derive(Default)]
struct Arrivals {
    next: u64,
    early: BTreeMap<u64, Vec<u8>>,
    early_bytes: usize,
}

impl Stripes {
    /// Whether stripes carry the bulk lane. They are opened when it first has much to carry.
    pub fn take_over(&self, hop: &Hop) -> bool {
        let busy = hop.relation == Relation::Wide && hop.queued_bytes(Lane::Bulk) >= BACKLOG_BYTES;
        if busy && !self.asked.swap(true, Relaxed) {
            if hop.dialled { self.wanted.notify_one() } else { hop.signal(&Signal::Widen) }
        }
        self.open.load(Relaxed) > 0
    }
}

pub async fn open(host: &Arc<Host>, hop: &Arc<Hop>) -> anyhow::Result<Infallible> {
    hop.carriers.stripes.wanted.notified().await;
    let peer = hop.peer.get().context("a wide-area hop has a peer")?;
    for _ in 0..STRIPES {
        let (host, hop) = (host.clone(), hop.clone());
        let (address, session) = (peer.address.to_string(), peer.greeting.session);
        host.clone().spawn(async move {
            match connect::dial(&host, hop.id, &address, Purpose::Stripe, session).await {
                Ok((connection, _)) => {
                    connect::tune(&connection, hop.relation);
                    carry(host, hop, connection).await;
                }
                Err(error) => tracing::info!("no connection for bulk data: {error:#}"),
            }
        });
    }
    std::future::pending().await
}

/// A stripe that fails has lost chunks, so it ends the whole hop.
pub async fn carry(host: Arc<Host>, hop: Arc<Hop>, connection: Connection) {
    let place = hop.carriers.stripes.open.fetch_add(1, Relaxed);
    let (reader, writer) = tokio::io::split(connection);
    let run = async {
        ensure!(place < STRIPES, "it opened more than {STRIPES} connections for bulk data");
        tokio::select! {
            result = read(&host, &hop, reader) => result,
            result = write(&hop, writer, place) => result,
        }
    };
    if let Some(Err(error)) = hop.stop.run_until_cancelled(run).await {
        tracing::info!("a connection to {} ended: {error:#}", host.describe(hop.id));
        host.remove(&hop);
    }
}

async fn write(
    hop: &Hop,
    mut writer: WriteHalf<Connection>,
    place: usize,
) -> anyhow::Result<Infallible> {
    let backlog = if place == 0 { 1 } else { BACKLOG_BYTES };
    while !hop.carriers.quic.is_active() {
        let ready = hop.bulk_ready.notified();
        let taken = (hop.queued_bytes(Lane::Bulk) >= backlog).then(|| {
            let mut next = hop.carriers.stripes.next_to_send.lock();
            let packets = hop.take(Lane::Bulk)?;
            *next += 1;
            Some((*next - 1, packets))
        });
        let Some((number, packets)) = taken.flatten() else {
            ready.await;
            continue;
        };
        let (number, length) = (number.to_le_bytes(), (packets.len() as u32).to_le_bytes());
        tcp::write_all(&mut writer, [&number[..], &length, &packets].map(IoSlice::new).into())
            .await?;
        hop.gauges.sent_bytes.fetch_add(packets.len() as u64, Relaxed);
    }
    std::future::pending().await
}

async fn read(
    host: &Arc<Host>,
    hop: &Arc<Hop>,
    mut reader: ReadHalf<Connection>,
) -> anyhow::Result<Infallible> {
    let stripes = &hop.carriers.stripes;
    let mut inbound = Inbound::new(host, hop);
    loop {
        let number = reader.read_u64_le().await?;
        let length = reader.read_u32_le().await? as usize;
        ensure!(
            (1..=CHUNK_BYTES + PACKET_BYTES_MAX).contains(&length),
            "a chunk has {length} bytes"
        );
        // Numbers rise along each connection, so the one that holds the next chunk never waits.
        loop {
            let progress = stripes.progress.notified();
            if stripes.arrivals.lock().has_room_for(number) {
                break;
            }
            progress.await;
        }
        let mut packets = vec![0; length];
        reader.read_exact(&mut packets).await?;
        hop.gauges.received_bytes.fetch_add(length as u64, Relaxed);
        stripes.arrivals.lock().accept(number, packets, &mut inbound)?;
        stripes.progress.notify_waiters();
    }
}

impl Arrivals {
    fn has_room_for(&self, number: u64) -> bool {
        number <= self.next || self.early_bytes < EARLY_BYTES_MAX
    }

    fn accept(
        &mut self,
        number: u64,
        packets: Vec<u8>,
        inbound: &mut Inbound,
    ) -> anyhow::Result<()> {
        self.early_bytes += packets.len();
        ensure!(
            number >= self.next && self.early.insert(number, packets).is_none(),
            "a chunk came twice"
        );
        while let Some(packets) = self.early.remove(&self.next) {
            self.next += 1;
            self.early_bytes -= packets.len();
            ensure!(inbound.feed(&packets)? == packets.len(), "a chunk ends inside a packet");
        }
        Ok(())
    }
}
