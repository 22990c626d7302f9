//! Reliable byte streams, with all their state at their two ends.

mod table;

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use causeway_stream::{Failure, segment};
use causeway_wire::{HostId, JobId, Lane};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::task::coop;

use self::table::Shared;
pub use self::table::Streams;
use crate::host::Host;
use crate::{MessageReader, MessageWriter};

pub struct Listener {
    streams: mpsc::Receiver<Stream>,
}

impl Listener {
    /// Safe to cancel. Never returns once the mesh is closed.
    pub async fn accept(&mut self) -> Stream {
        match self.streams.recv().await {
            Some(stream) => stream,
            None => std::future::pending().await,
        }
    }

    pub fn try_accept(&mut self) -> Option<Stream> {
        self.streams.try_recv().ok()
    }
}

/// A reliable, ordered byte stream that outlives relay deaths and cuts.
///
/// It fails with `ConnectionReset` if the peer restarted, and with `TimedOut` once the peer has
/// been silent for its patience. `flush` does nothing. `shutdown` ends this direction, and returns
/// when the peer's host has every byte: call it before the process exits. Clones share the stream,
/// for one reader and one writer. When the last is dropped, what was written is still delivered.
#[derive(Clone)]
pub struct Stream {
    handle: Arc<Handle>,
}

struct Handle {
    host: Arc<Host>,
    shared: Arc<Shared>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.state.lock().end.abandon();
        self.shared.due.notify_one();
    }
}

impl Stream {
    fn new(host: &Arc<Host>, shared: Arc<Shared>) -> Stream {
        Stream { handle: Arc::new(Handle { host: host.clone(), shared }) }
    }

    pub(crate) fn open(host: &Arc<Host>, peer: HostId, service: &str, lane: Lane) -> Stream {
        assert!(service.len() <= segment::SERVICE_BYTES_MAX, "a service's name passes the limit");
        Stream::new(host, host.streams.open(host, peer, service, lane))
    }

    /// Has relays count both directions as the job's bytes. A stream with its console needs no such word.
    pub fn for_job(self, job: JobId) -> Stream {
        self.handle.shared.state.lock().job = job;
        self
    }

    /// The authenticated host at the other end.
    pub fn peer(&self) -> HostId {
        self.handle.shared.key.peer
    }

    /// How long the peer's host has been silent. A healthy idle stream stays under 3 s.
    pub fn silence(&self) -> Duration {
        self.handle.shared.state.lock().end.silence(self.handle.host.now())
    }

    /// Sets how long the peer may be silent while its domain is reachable: ten minutes at first.
    pub fn set_patience(&self, patience: Duration) {
        self.handle.shared.state.lock().end.patience = patience;
    }

    /// Ends both directions at once, and drops what is undelivered. The peer sees `ConnectionReset`.
    pub fn abort(&self) {
        self.handle.shared.abort();
    }

    pub fn messages<In, Out>(self) -> (MessageReader<In>, MessageWriter<Out>) {
        (MessageReader::new(self.clone()), MessageWriter::new(self))
    }

    fn error(&self, failure: Failure) -> io::Error {
        let (kind, cause) = match failure {
            Failure::Reset => (ErrorKind::ConnectionReset, "closed the stream, or restarted"),
            Failure::Refused => {
                (ErrorKind::ConnectionRefused, "has no such service, or too many streams")
            }
            Failure::TimedOut => (ErrorKind::TimedOut, "stopped answering"),
            Failure::Aborted => (ErrorKind::ConnectionAborted, "was cut off by this host"),
        };
        io::Error::new(kind, format!("{} {cause}", self.handle.host.describe(self.peer())))
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let budget = std::task::ready!(coop::poll_proceed(context));
        let shared = &self.handle.shared;
        let mut state = shared.state.lock();
        let end = &mut state.end;
        if end.incoming.has_data() || end.incoming.has_ended() {
            end.incoming.read(buffer.remaining(), |bytes| buffer.put_slice(bytes));
            if end.owes_window() {
                shared.due.notify_one();
            }
            budget.made_progress();
            return Poll::Ready(Ok(()));
        }
        if let Some(failure) = end.failure() {
            return Poll::Ready(Err(self.error(failure)));
        }
        state.reader = Some(context.waker().clone());
        Poll::Pending
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let budget = std::task::ready!(coop::poll_proceed(context));
        let shared = &self.handle.shared;
        let mut state = shared.state.lock();
        if let Some(failure) = state.end.failure() {
            return Poll::Ready(Err(self.error(failure)));
        }
        if state.end.outgoing.has_ended() {
            return Poll::Ready(Err(io::Error::new(
                ErrorKind::BrokenPipe,
                "the stream was shut down",
            )));
        }
        let written = state.end.outgoing.write(bytes);
        if written == 0 && !bytes.is_empty() {
            state.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        shared.due.notify_one();
        budget.made_progress();
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let shared = &self.handle.shared;
        let mut state = shared.state.lock();
        state.end.outgoing.end();
        shared.due.notify_one();
        match state.end.failure() {
            // A peer that took every byte and then hung up need not also take the end.
            Some(Failure::Reset) if state.end.outgoing.is_delivered() => Poll::Ready(Ok(())),
            _ if state.end.outgoing.is_settled() => Poll::Ready(Ok(())),
            Some(failure) => Poll::Ready(Err(self.error(failure))),
            None => {
                state.writer = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}
