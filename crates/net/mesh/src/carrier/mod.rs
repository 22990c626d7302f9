//! Carriers take a hop's packets to its other end, reliably and in order within each lane.
//!
//! A carrier needs two things from the rest: [`HopIo::take`] on one side and
//! [`Inbound`](crate::inbound::Inbound) on the other.

pub mod order;
pub mod quic;
pub mod stripes;
mod tcp;

use std::sync::Arc;

use causeway_forward::Relation;
use causeway_wire::Lane;

use self::order::Bearer;
use crate::hop_io::HopIo;
use crate::host::Host;
use causeway_transport::handshake::Connection;

/// The state of the carriers that a wide-area hop has beside its first connection.
#[derive(Default)]
pub struct Extras {
    pub stripes: stripes::Stripes,
    pub quic: quic::Quic,
}

/// Carries the hop until it fails.
pub async fn carry(host: &Arc<Host>, hop: &Arc<HopIo>, connection: Connection) -> anyhow::Error {
    let (reader, writer) = tokio::io::split(connection);
    let Err(error) = tokio::select! {
        result = tcp::read(host, hop, reader) => result,
        result = tcp::write(host, hop, writer, &hop.ready, &Lane::ALL, Bearer::First) => result,
        result = stripes::open(host, hop), if hop.relation == Relation::Wide && hop.dialled => result,
        result = quic::carry(host, hop), if hop.relation == Relation::Wide && !host.tcp_only => result,
    };
    error
}
