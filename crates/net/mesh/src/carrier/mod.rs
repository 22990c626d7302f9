//! Carriers take a hop's packets to its other end, reliably and in order within each lane.
//!
//! A carrier needs two things from the rest: [`HopIo::take`] on one side and
//! [`Inbound`](crate::inbound::Inbound) on the other.

pub mod loss;
pub mod order;
pub mod quic;
pub mod stripes;
mod tcp;

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::anyhow;
use causeway_forward::Relation;
use causeway_transport::handshake::Connection;
use causeway_transport::tcp::SegmentCounter;
use causeway_wire::Lane;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use self::order::Bearer;
use crate::connect::watch;
use crate::hop_io::HopIo;
use crate::host::Host;

/// The state of the carriers that a wide-area hop has beside its first connection.
#[derive(Default)]
pub struct Extras {
    pub stripes: stripes::Stripes,
    pub quic: quic::Quic,
}

/// Carries and watches the hop until it fails or is stopped. Only the part that is woken gets polled,
/// since on a node with cold caches the others would cost as much as it does.
pub async fn carry(host: &Arc<Host>, hop: &Arc<HopIo>, connection: Connection) -> anyhow::Error {
    fn part<'a>(
        work: impl Future<Output = anyhow::Result<Infallible>> + Send + 'a,
    ) -> BoxFuture<'a, anyhow::Error> {
        work.map(|Err(error)| error).boxed()
    }
    let segments = SegmentCounter::new(&connection);
    let (reader, writer) = tokio::io::split(connection);
    let mut parts = FuturesUnordered::from_iter([
        hop.stop.cancelled().map(|()| anyhow!("it was replaced or refused")).boxed(),
        watch(host, hop).boxed(),
        part(tcp::read(host, hop, reader)),
        part(tcp::write(host, hop, writer, &hop.ready, &Lane::ALL, Bearer::First)),
    ]);
    if hop.relation == Relation::Wide {
        parts.push(part(loss::watch(host, hop, segments)));
        parts.extend(hop.dialled.then(|| part(stripes::open(host, hop))));
        parts.extend((!host.tcp_only).then(|| part(quic::carry(host, hop))));
    }
    parts.next().await.expect("a hop has parts")
}
