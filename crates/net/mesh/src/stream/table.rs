//! A host's streams: finding the one that a segment belongs to, and the task that drives each.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use causeway_wire::{HostId, JobId, Lane, codec};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, mpsc};

use super::{Listener, Stream};
use crate::host::Host;
use causeway_forward::{Header, Kind};
use causeway_stream::segment::{self, Body, Head};
use causeway_stream::{End, Failure};

const STREAMS_MAX: usize = 1 << 16;
const STREAMS_A_PEER_MAX: usize = 1 << 12;
const BACKLOG_MAX: usize = 1 << 12;
const REMEMBERED_MAX: usize = 1 << 15;
/// A host that has just started may not listen for all its services yet.
const STARTING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub peer: HostId,
    pub stream: u64,
    pub opened_here: bool,
}

/// What a stream's handles and its task share.
pub struct Shared {
    pub key: Key,
    pub state: Mutex<State>,
    /// Wakes the task.
    pub due: Notify,
}

impl Shared {
    pub fn abort(&self) {
        let mut state = self.state.lock();
        state.end.fail(Failure::Aborted);
        state.wake();
        self.due.notify_one();
    }
}

pub struct State {
    pub end: End,
    /// What its segments have as their port. The end that accepts takes the opener's.
    pub job: JobId,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

impl State {
    pub fn wake(&mut self) {
        let End { incoming, outgoing, .. } = &self.end;
        let failed = self.end.failure().is_some();
        let readable = failed || incoming.has_data() || incoming.has_ended();
        let writable = failed
            || if outgoing.has_ended() { outgoing.is_settled() } else { outgoing.has_room() };
        let wakers = [self.reader.take_if(|_| readable), self.writer.take_if(|_| writable)];
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

#[derive(Default)]
struct Table {
    open: FxHashMap<Key, Arc<Shared>>,
    open_by_peer: FxHashMap<HostId, usize>,
    /// How many pieces each recently closed stream had received. Without this, a late copy of a
    /// first segment would open its stream a second time.
    closed: FxHashMap<Key, u64>,
    closed_order: VecDeque<Key>,
    listeners: FxHashMap<String, mpsc::Sender<Stream>>,
    /// The services that a reader may open, besides the relays' statistics. Any other is closed to it, whatever its listener checks.
    for_readers: FxHashSet<String>,
}

#[derive(Default)]
pub struct Streams {
    table: Mutex<Table>,
}

impl Streams {
    pub fn listen(&self, service: &str) -> Listener {
        let (sender, streams) = mpsc::channel(BACKLOG_MAX);
        self.table.lock().listeners.insert(service.to_owned(), sender);
        Listener { streams }
    }

    pub fn count(&self) -> usize {
        self.table.lock().open.len()
    }

    pub fn open(&self, host: &Arc<Host>, peer: HostId, service: &str, lane: Lane) -> Arc<Shared> {
        let key = Key { peer, stream: rand::random(), opened_here: true };
        let end = End::new(key.stream, rand::random(), Some(service.to_owned()), lane, host.now());
        self.table.lock().insert(host, key, end)
    }

    pub fn receive(&self, host: &Arc<Host>, header: &Header, payload: &[u8], now: Duration) {
        let Some((head, data)) = segment::decode(payload) else { return };
        let key = Key { peer: header.source, stream: head.stream, opened_here: !head.from_opener };
        let found = self.table.lock().find(host, key, &head, header.lane, now);
        match found {
            Ok(shared) => {
                let mut state = shared.state.lock();
                if !key.opened_here && header.port != 0 {
                    state.job = JobId(header.port as u32);
                }
                let was_gathering = state.end.is_gathering();
                state.end.receive(&head, data, header.congested, now);
                state.wake();
                if !(was_gathering && state.end.is_gathering()) {
                    shared.due.notify_one();
                }
            }
            Err(Some((body, received))) => {
                let from_opener = key.opened_here;
                let head =
                    Head { stream: key.stream, from_opener, body, received, ..Head::default() };
                send(host, (key.peer, JobId::default()), Lane::Control, &head, &[]);
            }
            Err(None) => {}
        }
    }

    /// Each stream's task, if it still runs, then sends a reset.
    pub fn abort_all(&self) {
        let open: Vec<_> = self.table.lock().open.values().cloned().collect();
        open.iter().for_each(|shared| shared.abort());
    }

    pub fn close(&self) {
        let table = std::mem::take(&mut *self.table.lock());
        table.open.values().for_each(|shared| shared.abort());
    }
}

impl crate::Mesh {
    /// As [`Self::listen`], which refuses a [reader](HostId::is_reader), for a service that itself keeps one from acting.
    pub fn listen_to_readers_too(&self, service: &str) -> Listener {
        self.host.streams.table.lock().for_readers.insert(service.to_owned());
        self.listen(service)
    }
}

impl Table {
    /// The segment's stream, accepted now if need be; or else the answer to give, if any.
    fn find(
        &mut self,
        host: &Arc<Host>,
        key: Key,
        head: &Head,
        lane: Lane,
        now: Duration,
    ) -> Result<Arc<Shared>, Option<(Body, u64)>> {
        if let Some(shared) = self.open.get(&key) {
            return Ok(shared.clone());
        }
        let closed = self.closed.get(&key).copied();
        if matches!(head.body, Body::Reset | Body::Refused) {
            // The reset may have passed the segment that opens its stream.
            if head.service.is_some() {
                self.remember(key, 0);
            }
            return Err(None);
        }
        let Some(service) = head.service.as_ref().filter(|_| head.from_opener && closed.is_none())
        else {
            return Err(Some((Body::Reset, closed.unwrap_or(0))));
        };
        let has_room = self.open.len() < STREAMS_MAX
            && self.open_by_peer.get(&key.peer).is_none_or(|open| *open < STREAMS_A_PEER_MAX);
        let admits_readers =
            || service == crate::statistics::SERVICE || self.for_readers.contains(service);
        if key.peer.is_reader() && !admits_readers() {
            return Err(Some((Body::Refused, 0)));
        }
        let listener = self.listeners.get(service).cloned();
        let Some(Ok(place)) = listener.filter(|_| has_room).map(mpsc::Sender::try_reserve_owned)
        else {
            return Err((now > STARTING).then_some((Body::Refused, 0)));
        };
        let mut end = End::new(key.stream, rand::random(), None, lane, now);
        end.receive(&Head { token: head.token, ..Head::default() }, &[], false, now);
        let shared = self.insert(host, key, end);
        place.send(Stream::new(host, shared.clone()));
        Ok(shared)
    }

    fn insert(&mut self, host: &Arc<Host>, key: Key, mut end: End) -> Arc<Shared> {
        if host.stop.is_cancelled() {
            end.fail(Failure::Aborted);
        }
        let state = Mutex::new(State { end, job: JobId::default(), reader: None, writer: None });
        let shared = Arc::new(Shared { key, state, due: Notify::new() });
        self.open.insert(key, shared.clone());
        *self.open_by_peer.entry(key.peer).or_default() += 1;
        host.spawn(drive(host.clone(), shared.clone()));
        shared
    }

    fn remove(&mut self, key: Key, received: u64) {
        self.open.remove(&key);
        if let Some(open) = self.open_by_peer.remove(&key.peer).filter(|open| *open > 1) {
            self.open_by_peer.insert(key.peer, open - 1);
        }
        self.remember(key, received);
    }

    fn remember(&mut self, key: Key, received: u64) {
        if self.closed.contains_key(&key) {
            return;
        }
        self.closed.insert(key, received);
        self.closed_order.push_back(key);
        if self.closed_order.len() > REMEMBERED_MAX
            && let Some(oldest) = self.closed_order.pop_front()
        {
            self.closed.remove(&oldest);
        }
    }
}

fn send(
    host: &Arc<Host>,
    (peer, job): (HostId, JobId),
    lane: Lane,
    head: &Head,
    data: &[u8],
) -> bool {
    let header = Header { port: job.0.into(), ..Header::new(Kind::Segment, lane, host.id, peer) };
    let head = codec::encode(head);
    host.forward(|forwarder, now| forwarder.send(header, &[&head, data], now)).is_ok()
}

async fn drive(host: Arc<Host>, shared: Arc<Shared>) {
    let peer = shared.key.peer;
    let mut reach = host.reach.subscribe();
    let mut disruptions = reach.borrow().disruptions;
    let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let last = loop {
        let room = host.stream_room.notified();
        let (reachable, disrupted) = {
            let reach = reach.borrow_and_update();
            let before = std::mem::replace(&mut disruptions, reach.disruptions);
            let reachable = !reach.is_cut_from(peer.domain());
            (reachable, before != disruptions)
        };
        let mut blocked = false;
        let wait = {
            let mut state = shared.state.lock();
            let now = host.now();
            if disrupted {
                state.end.disrupt(now);
            }
            state.end.handle_timeout(reachable, now);
            if state.end.is_over() {
                state.wake();
                break Head { body: Body::Reset, ..state.end.head(now) };
            }
            let job = state.job;
            state.end.transmit(now, |lane, head, data| {
                let taken = send(&host, (peer, job), lane, head, data);
                blocked |= !taken;
                taken
            });
            state.wake();
            state.end.deadline().saturating_sub(now)
        };
        timer.as_mut().reset(tokio::time::Instant::now() + wait);
        tokio::select! {
            () = shared.due.notified() => {}
            () = room, if blocked => {}
            () = &mut timer => {}
            _ = reach.changed() => {}
        }
    };
    // In this order, a host with no streams has queued all their resets.
    send(&host, (peer, JobId::default()), Lane::Control, &last, &[]);
    host.streams.table.lock().remove(shared.key, last.received);
}
