//! A host's handle on the mesh.
#![allow(unused)]

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use causeway_wire::{DomainId, HostId, Lane, Role};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

use crate::{Cluster, MessageReader, MessageWriter};

/// The most bytes in one datagram.
pub const DATAGRAM_BYTES_MAX: usize = 65_000;

/// The path to the destination has no room now. Keep the datagram, and wait for [`Mesh::room`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full;

/// Takes a host's datagrams, on the task that read them. It must not block. It may send.
pub trait Receiver: Send + Sync + 'static {
    /// `source` is authenticated.
    fn receive(&self, source: HostId, lane: Lane, payload: &[u8]);

    /// Follows each run of `receive` calls: the place to wake whoever was given something.
    fn end_of_batch(&self) {}
}

/// What a host can reach.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// The domains with no working path, both ways, from here. A cut shows within 5 s. At first
    /// it holds every other domain. It never holds the host's own.
    pub unreachable: BTreeSet<DomainId>,
    /// The relays of this host's domain that answer it, in the cluster file's order. A killed one
    /// leaves at once; a paused one about 250 ms after something was sent to it.
    pub relays: Vec<HostId>,
    /// Counts the times that datagrams may have been lost: a relay or connection on some path
    /// from here failed, or a path came back. A reason to resend without waiting for a time-out.
    pub disruptions: u64,
}

/// A host that is connected to this relay.
#[derive(Clone, Debug)]
pub struct Neighbour {
    pub id: HostId,
    pub name: String,
    /// How long nothing has come from it. A healthy agent stays under 3 s.
    pub silence: Duration,
}

/// How a relay's link to a relay of another domain is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatistics {
    pub from: HostId,
    pub to: HostId,
    /// Whether the other relay answers. The byte counts outlive a connection.
    pub up: bool,
    pub carrier: Carrier,
    pub round_trip: Duration,
    /// The share of packets lost lately on the way out, from 0 to 1.
    pub loss: f64,
    /// What it sent over about the last second.
    pub bytes_per_second: u64,
    /// The highest such rate since the relay started: a lower bound on the link's capacity.
    pub bytes_per_second_peak: u64,
    pub queue_bytes: u64,
    /// How long the oldest queued packet has waited.
    pub queue_delay: Duration,
    /// Wide-area bytes since the relay started, parity and repairs included.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carrier {
    Tcp,
    Quic,
}

/// A cheap handle. The host runs on the runtime that joined, until [`Mesh::close`].
#[derive(Clone)]
pub struct Mesh {}

impl Mesh {
    /// Loads the role's credentials, listens, and connects in the background: it does not wait for
    /// a relay. A relay or registrar must be in the cluster file. A relay forwards from now on.
    pub async fn join(
        cluster: &Cluster,
        role: Role,
        domain: DomainId,
        name: &str,
    ) -> anyhow::Result<Mesh> {
        todo!()
    }

    /// Joins as a command, under a fresh name, and waits for a home relay. The error says why
    /// each could not be reached.
    pub async fn operator(cluster: &Cluster) -> anyhow::Result<Mesh> {
        todo!()
    }

    pub fn id(&self) -> HostId {
        todo!()
    }

    pub fn name(&self) -> &str {
        todo!()
    }

    /// The cluster as it is now: home's relays spread changes to their file to every host.
    pub fn cluster(&self) -> Arc<Cluster> {
        todo!()
    }

    /// Sets who takes datagrams, once. Until then they are dropped.
    pub fn set_receiver(&self, receiver: impl Receiver) {
        todo!()
    }

    /// Queues one datagram, the concatenation of `parts`, from any thread. Datagrams queued before
    /// the caller next yields travel as one batch. One for an unreachable host is dropped, and
    /// counts as sent. Room is kept apart for each lane and each other domain or nearby host.
    pub fn try_send(&self, to: HostId, lane: Lane, parts: &[&[u8]]) -> Result<(), Full> {
        todo!()
    }

    /// Returns when a path that was [`Full`] may have room, also if that came before this call.
    /// For one task: the one that sends datagrams. Safe to cancel.
    pub async fn room(&self) {
        todo!()
    }

    /// Opens a stream to a host's service (a name of at most 64 bytes), at once: what is written
    /// goes in the first flight. If the host is not there the stream keeps trying, so put a
    /// time-out on the first read. If it has no such service, reads fail with `ConnectionRefused`.
    pub fn connect(&self, to: HostId, service: &str, lane: Lane) -> Stream {
        todo!()
    }

    /// Accepts streams for a service, in place of any earlier listener. Every host of the cluster
    /// can connect: check [`Stream::peer`]'s role and domain.
    pub fn listen(&self, service: &str) -> Listener {
        todo!()
    }

    pub fn reach(&self) -> watch::Receiver<Reach> {
        todo!()
    }

    /// On a relay, the agents, registrars and commands that are connected to it.
    pub fn neighbours(&self) -> Vec<Neighbour> {
        todo!()
    }

    /// On a relay, its links to the relays of other domains.
    pub fn links(&self) -> Vec<LinkStatistics> {
        todo!()
    }

    /// From any host, the links of every relay that answers within `wait`. One round trip.
    pub async fn all_links(&self, wait: Duration) -> Vec<LinkStatistics> {
        todo!()
    }

    /// Stops at once, as a crash would: sockets close, and this host's streams fail.
    pub async fn close(&self) {
        todo!()
    }
}

pub struct Listener {}

impl Listener {
    /// Safe to cancel. Never returns once the mesh is closed.
    pub async fn accept(&mut self) -> Stream {
        todo!()
    }
}

/// A reliable, ordered byte stream that outlives relay deaths and cuts.
///
/// It fails with `ConnectionReset` if the peer restarted, and with `TimedOut` once the peer has
/// been silent for its patience. `flush` does nothing. `shutdown` ends this direction, and returns
/// when the peer's host has every byte: call it before the process exits. Clones share the stream,
/// for one reader and one writer. When the last is dropped, what was written is still delivered.
#[derive(Clone)]
pub struct Stream {}

impl Stream {
    /// The authenticated host at the other end.
    pub fn peer(&self) -> HostId {
        todo!()
    }

    /// How long the peer's host has been silent. A healthy idle stream stays under 3 s.
    pub fn silence(&self) -> Duration {
        todo!()
    }

    /// Sets how long the peer may be silent while its domain is reachable: ten minutes at first.
    pub fn set_patience(&self, patience: Duration) {
        todo!()
    }

    /// Ends both directions at once, and drops what is undelivered. The peer sees `ConnectionReset`.
    pub fn abort(&self) {
        todo!()
    }

    pub fn messages<In, Out>(self) -> (MessageReader<In>, MessageWriter<Out>) {
        (MessageReader::new(self.clone()), MessageWriter::new(self))
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        todo!()
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        todo!()
    }
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        todo!()
    }
    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        todo!()
    }
}
