//! Packets back to back over TLS.

use std::convert::Infallible;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use causeway_forward::{Forwarder, PACKET_BYTES_MAX, Relation, TICK};
use causeway_wire::Lane;
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;

use crate::carrier::order::Bearer;
use crate::hop_io::HopIo;
use crate::host::Host;
use crate::inbound::Inbound;
use causeway_transport::handshake::Connection;

/// What one read or write takes: enough to share its cost, and little for a higher lane to wait behind.
const BATCH_BYTES: usize = 2 * PACKET_BYTES_MAX;
/// Well under Linux's 1,024 slices a call.
const BATCH_CHUNKS: usize = 256;
/// One TLS record.
const READ_BYTES: usize = 16 << 10;

pub async fn read(
    host: &Arc<Host>,
    hop: &Arc<HopIo>,
    mut reader: ReadHalf<Connection>,
) -> anyhow::Result<Infallible> {
    let mut inbound = Inbound::new(host, hop);
    let mut buffer = Vec::new();
    loop {
        let before = buffer.len();
        buffer.reserve(READ_BYTES);
        ensure!(reader.read_buf(&mut buffer).await? > 0, "the other host closed it");
        // An end or an error here shows again at the next read, after this batch is handled.
        while buffer.len() < BATCH_BYTES {
            buffer.reserve(READ_BYTES);
            let Some(Ok(1..)) = reader.read_buf(&mut buffer).now_or_never() else { break };
        }
        let read = buffer.len() - before;
        hop.gauges.meter.received_bytes.fetch_add(read as u64, Relaxed);
        inbound.drain_in_turn(&mut buffer).await?;
        if read < READ_BYTES / 16 {
            buffer.shrink_to(2 * READ_BYTES);
        } else if read >= BATCH_BYTES / 2 {
            tokio::task::yield_now().await;
        }
        while hop.relation == Relation::Member && host.inspect(Forwarder::is_overfull) {
            host.forward(|forwarder, now| forwarder.excuse(hop.id, now));
            tokio::time::sleep(TICK).await;
        }
    }
}

/// Sends those of `lanes` that `bearer` has at the time. `ready` tells it of more.
pub async fn write(
    host: &Host,
    hop: &HopIo,
    mut writer: WriteHalf<Connection>,
    ready: &Notify,
    lanes: &[Lane],
    bearer: Bearer,
) -> anyhow::Result<Infallible> {
    let mut batch = Vec::new();
    loop {
        let more = ready.notified();
        if hop.carriers.quic.is_active() {
            break;
        }
        let mut bytes = 0;
        for &lane in lanes {
            while bytes < BATCH_BYTES && batch.len() < BATCH_CHUNKS {
                let Some(packets) = hop.take(host, lane, bearer) else { break };
                bytes += packets.len();
                batch.push(packets);
            }
        }
        if batch.is_empty() {
            more.await;
            continue;
        }
        write_all(&mut writer, batch.iter().map(|packets| IoSlice::new(packets)).collect()).await?;
        hop.gauges.meter.sent_bytes.fetch_add(bytes as u64, Relaxed);
        batch.clear();
    }
    // The last wake-up may have been meant for the carrier that has taken over.
    hop.ready.notify_one();
    std::future::pending().await
}

pub async fn write_all(
    writer: &mut WriteHalf<Connection>,
    mut slices: Vec<IoSlice<'_>>,
) -> anyhow::Result<()> {
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let written = writer.write_vectored(rest).await?;
        ensure!(written > 0, "the connection takes no more");
        IoSlice::advance_slices(&mut rest, written);
    }
    Ok(writer.flush().await?)
}
