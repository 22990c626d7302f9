//! More TCP connections between two relays, where UDP does not get through.
//!
//! On one connection a lane waits behind all that the kernel holds of the others, which on a slow
//! link is seconds. So the first keeps only control traffic, and small messages get one of their
//! own. With Linux's default limits a connection holds 4 MB, which is 0.5 Gbit/s at 60 ms, so bulk
//! chunks are numbered, spread over several stripes, and put back in order. Those that hold only
//! streams' segments need not be, and so do not wait for another stripe's repair.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use causeway_forward::{CHUNK_BYTES, PACKET_BYTES_MAX, are_segments};
use causeway_wire::Lane;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;

use super::{loss, tcp};
use crate::carrier::order::Bearer;
use crate::hop_io::HopIo;
use crate::host::Host;
use crate::inbound::Inbound;
use crate::{connect, dial};
use causeway_transport::handshake::{Connection, Purpose};
use causeway_transport::tcp::SegmentCounter;

/// QUIC's handshake on the longest link, with one lost packet. Where it works, no stripe is then dialled.
const QUIC_HEAD_START: Duration = Duration::from_millis(600);
/// A loss holds up one connection for a round trip, so bulk data has several.
const STRIPES: usize = 8;
/// Below this backlog only the first stripe sends, so that light traffic finds its window open.
const BACKLOG_BYTES: usize = 128 << 10;
const EARLY_BYTES_MAX: usize = 24 << 20;
/// What an early chunk counts for beside its bytes, which bounds those that have none left.
const PLACE_BYTES: usize = 64;

#[derive(Default)]
pub struct Stripes {
    /// How many connections each lane has beside the first.
    open: [AtomicUsize; 3],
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

/// Opens them, unless QUIC takes over first.
pub async fn open(host: &Arc<Host>, hop: &Arc<HopIo>) -> anyhow::Result<Infallible> {
    let peer = hop.peer.get().context("a wide-area hop has a peer")?;
    if !host.tcp_only && !hop.gauges.needs_stripes.load(Relaxed) {
        tokio::time::sleep(QUIC_HEAD_START).await;
    }
    for lane in std::iter::once(Lane::Small).chain([Lane::Bulk; STRIPES]) {
        let (host, hop) = (host.clone(), hop.clone());
        let (address, session) = (peer.address.to_string(), peer.greeting.session);
        host.clone().spawn(async move {
            while !hop.carriers.quic.is_active() && !hop.stop.is_cancelled() {
                let purpose = (Purpose::Stripe(lane), session);
                match dial::dial(&host, hop.to, &address, purpose, || Ok(())).await {
                    Ok((connection, _)) => return carry(host, hop, lane, connection).await,
                    Err(error) => tracing::info!("no connection for the lane {lane:?}: {error:#}"),
                }
                tokio::time::sleep(QUIC_HEAD_START).await;
            }
        });
    }
    std::future::pending().await
}

/// Says whether the hop relies on TCP.
pub fn note_need(host: &Host, hop: &HopIo) {
    host.forward(|forwarder, _| {
        let is_needed = !hop.carriers.quic.is_active();
        hop.gauges.needs_stripes.store(is_needed, Relaxed);
        forwarder.set_starts_slowly(hop.id, is_needed);
    });
}

/// One that fails has lost packets, so it ends the whole hop.
pub async fn carry(host: Arc<Host>, hop: Arc<HopIo>, lane: Lane, connection: Connection) {
    connect::tune(&connection, hop.relation);
    let place = hop.carriers.stripes.open[lane as usize].fetch_add(1, Relaxed);
    note_need(&host, &hop);
    hop.hand_over(lane, Bearer::Stripes);
    let watch = loss::watch(&host, &hop, SegmentCounter::new(&connection));
    let (reader, writer) = tokio::io::split(connection);
    let run = async {
        match (lane, place) {
            (Lane::Small, 0) => {
                let ready = &hop.lane_ready[lane as usize];
                let write = tcp::write(&host, &hop, writer, ready, &[Lane::Small], Bearer::Stripes);
                tokio::try_join!(tcp::read(&host, &hop, reader), write, watch)
            }
            (Lane::Bulk, ..STRIPES) => {
                tokio::try_join!(
                    read(&host, &hop, reader),
                    write(&host, &hop, writer, place),
                    watch
                )
            }
            _ => bail!("it opened too many connections for the lane {lane:?}"),
        }
    };
    if let Some(Err(error)) = hop.stop.run_until_cancelled(run).await {
        tracing::info!("a connection to {} ended: {error:#}", host.describe(hop.to));
        host.remove(&hop);
    }
}

async fn write(
    host: &Host,
    hop: &HopIo,
    mut writer: WriteHalf<Connection>,
    place: usize,
) -> anyhow::Result<Infallible> {
    let backlog = if place == 0 { 1 } else { BACKLOG_BYTES };
    while !hop.carriers.quic.is_active() {
        let ready = hop.lane_ready[Lane::Bulk as usize].notified();
        let queued = host.inspect_hop(hop, |hop| hop.queued_bytes(Lane::Bulk));
        let taken = (queued >= Some(backlog)).then(|| {
            let mut next = hop.carriers.stripes.next_to_send.lock();
            let packets = hop.take(host, Lane::Bulk, Bearer::Stripes)?;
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
        hop.gauges.meter.sent_bytes.fetch_add(packets.len() as u64, Relaxed);
    }
    std::future::pending().await
}

async fn read(
    host: &Arc<Host>,
    hop: &Arc<HopIo>,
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
        hop.gauges.meter.received_bytes.fetch_add(length as u64, Relaxed);
        if number == 0 {
            // It says what the stripes follow, and all later chunks wait for it.
            inbound.drain_in_turn(&mut packets).await?;
        }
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
        mut packets: Vec<u8>,
        inbound: &mut Inbound,
    ) -> anyhow::Result<()> {
        if self.next > 0 && are_segments(&packets) {
            inbound.feed(&std::mem::take(&mut packets))?;
        }
        self.early_bytes += PLACE_BYTES + packets.len();
        ensure!(
            number >= self.next && self.early.insert(number, packets).is_none(),
            "a chunk came twice"
        );
        while let Some(packets) = self.early.remove(&self.next) {
            self.next += 1;
            self.early_bytes -= PLACE_BYTES + packets.len();
            ensure!(inbound.feed(&packets)? == packets.len(), "a chunk ends inside a packet");
        }
        Ok(())
    }
}
