//! One host on the mesh: its forwarder, and the tasks that act on what that decides.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use causeway_forward::{Event, Forwarder, Hop, HopId, Policy, ROUND, Relation};
use causeway_transport::handshake::{Greeting, Peer, Tls};
use causeway_transport::thread;
use causeway_wire::{HostId, Role};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::hop_io::HopIo;
use crate::meeting::Meetings;
use crate::roster::Directory;
use crate::statistics::Gauges;
use crate::stream::Streams;
use crate::{Cluster, Reach, Receiver, dial};

pub struct Host {
    pub id: HostId,
    pub greeting: Greeting,
    pub tls: Tls,
    pub tcp_only: bool,
    pub cluster: watch::Sender<Arc<Cluster>>,
    pub reach: watch::Sender<Reach>,
    pub receiver: OnceLock<Box<dyn Receiver>>,
    pub datagram_room: Notify,
    pub stream_room: Notify,
    pub streams: Streams,
    pub meetings: Meetings,
    pub directory: Directory,
    pub direct_dials: Semaphore,
    /// Why a relay keeps refusing this host, if another has its name.
    pub name_clash: watch::Sender<Option<String>>,
    /// Why each relay that is not connected could not be reached, at the last try.
    pub failures: watch::Sender<BTreeMap<HostId, String>>,
    /// For each wide-area link that was ever up.
    pub gauges: Mutex<BTreeMap<HostId, Arc<Gauges>>>,
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
    /// Where connections are taken, neighbours are dialled and turns are timed. An agent has a
    /// thread for that, so that its other work delays no neighbour's packets.
    pub forwarding: Handle,
    /// Until when that thread is to sleep when it is next idle.
    doze: Arc<Mutex<Option<Instant>>>,
    runtime: Handle,
    started: Instant,
    state: Mutex<State>,
    timer: Notify,
    this: Weak<Host>,
}

struct State {
    forwarder: Forwarder,
    ios: FxHashMap<HopId, Arc<HopIo>>,
    /// When the timer will next wake.
    armed_for: Duration,
    /// The host dozes. A turn waits until all that came meanwhile has been read, and can leave in it.
    holds_turn: bool,
}

/// The last moment at which the wall clock stood at a whole round. Linux slews both clocks alike, so a
/// clock that counts from then stays in step with other hosts'.
fn start_of_round() -> Instant {
    let into_round = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() % ROUND.as_micros();
    Instant::now() - Duration::from_micros(into_round as u64)
}

impl Host {
    pub fn new(
        (id, greeting): (HostId, Greeting),
        tls: Tls,
        (policy, tcp_only): (Policy, bool),
        cluster: &Cluster,
    ) -> std::io::Result<Arc<Host>> {
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let doze: Arc<Mutex<Option<Instant>>> = Arc::default();
        let asked = doze.clone();
        let when_idle = move || {
            let Some(until) = asked.lock().take() else { return };
            std::thread::sleep(until.saturating_duration_since(Instant::now()));
        };
        let forwarding = match id.role() {
            Role::Agent => thread::start_with("forward", stop.clone(), &tasks, when_idle)?,
            _ => Handle::current(),
        };
        let forwarder = Forwarder::new(id, policy);
        let state = State {
            forwarder,
            ios: FxHashMap::default(),
            armed_for: Duration::MAX,
            holds_turn: false,
        };
        let host = Arc::new_cyclic(|this| Host {
            id,
            greeting,
            tls,
            tcp_only,
            cluster: watch::Sender::new(Arc::new(cluster.clone())),
            reach: Default::default(),
            receiver: OnceLock::new(),
            datagram_room: Notify::new(),
            stream_room: Notify::new(),
            streams: Streams::default(),
            meetings: Meetings::default(),
            directory: Directory::default(),
            direct_dials: Semaphore::new(dial::DIRECT_DIALS_MAX),
            name_clash: Default::default(),
            failures: Default::default(),
            gauges: Mutex::default(),
            stop,
            tasks,
            forwarding,
            doze,
            runtime: Handle::current(),
            started: start_of_round(),
            state: Mutex::new(state),
            timer: Notify::new(),
            this: this.clone(),
        });
        host.follow_cluster();
        host.spawn_on(&host.forwarding, host.clone().keep_time());
        Ok(host)
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn instant(&self, at: Duration) -> Instant {
        self.started + at
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.borrow().clone()
    }

    /// Lets `work` change the forwarder, and then does all that follows from it.
    pub fn forward<T>(&self, work: impl FnOnce(&mut Forwarder, Duration) -> T) -> T {
        let (mut state, now) = (self.state.lock(), self.now());
        let result = work(&mut state.forwarder, now);
        self.dispatch(state, now);
        result
    }

    pub fn inspect<T>(&self, look: impl FnOnce(&Forwarder) -> T) -> T {
        look(&self.state.lock().forwarder)
    }

    pub fn inspect_hop<T>(&self, io: &HopIo, look: impl FnOnce(&Hop) -> T) -> Option<T> {
        self.inspect(|forwarder| forwarder.hop(io.id).map(look))
    }

    fn dispatch(&self, mut state: MutexGuard<State>, now: Duration) {
        if !state.holds_turn {
            state.forwarder.advance(now);
        }
        let (mut writable, mut dials) = (SmallVec::<[_; 16]>::new(), Vec::new());
        let mut has_room = false;
        while let Some(event) = state.forwarder.poll_event() {
            let State { forwarder, ios, .. } = &mut *state;
            match event {
                Event::Writable(hop, lane) => writable.extend(ios.get(&hop).map(|io| {
                    io.is_writable[lane as usize].store(true, Relaxed);
                    (io.clone(), lane)
                })),
                Event::Watch(hop) => ios.get(&hop).into_iter().for_each(|io| io.used.notify_one()),
                Event::Dial(hop, to) => {
                    let io = Arc::new(HopIo::new(hop, to, Relation::Direct, true, Arc::default()));
                    ios.insert(hop, io.clone());
                    dials.push(io);
                }
                Event::Closed(hop) => ios.remove(&hop).into_iter().for_each(|io| io.stop.cancel()),
                Event::Lengthened(hop) => {
                    let is_on_tcp = |io: &&Arc<HopIo>| {
                        io.relation == Relation::Wide && !io.carriers.quic.is_active()
                    };
                    ios.get(&hop).filter(is_on_tcp).inspect(|io| io.outgrown.notify_one());
                }
                Event::Room => has_room = true,
                // Under the lock, so that changes are published in their order.
                Event::Reach => drop(self.reach.send_replace(forwarder.reach().clone())),
            }
        }
        let deadline = state.forwarder.deadline().filter(|at| *at < state.armed_for);
        state.armed_for = deadline.unwrap_or(state.armed_for);
        // Waking another thread is a system call, which no one should wait behind.
        drop(state);
        writable.into_iter().for_each(|(io, lane)| io.wake(lane));
        if deadline.is_some() {
            self.timer.notify_one();
        }
        if has_room {
            self.datagram_room.notify_one();
            self.stream_room.notify_waiters();
        }
        for io in dials {
            let host = self.this.upgrade().expect("a host that is in use exists");
            self.spawn_on(&self.forwarding, dial::dial_direct(host, io));
        }
    }

    /// See [`Mesh::doze`](crate::Mesh::doze).
    pub async fn doze(&self) -> bool {
        let until = {
            let mut state = self.state.lock();
            let until = state.forwarder.doze(self.now());
            state.holds_turn = until.is_some();
            until
        };
        let Some(until) = until else { return false };
        *self.doze.lock() = Some(self.instant(until));
        // The runtime rounds this up to its next millisecond, which comes during the doze. It then
        // runs the tasks whose sockets are ready before this one.
        tokio::time::sleep(Duration::from_micros(1)).await;
        *self.doze.lock() = None;
        self.state.lock().holds_turn = false;
        true
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            let deadline = {
                let (mut state, now) = (self.state.lock(), self.now());
                state.forwarder.advance(now);
                let deadline = state.forwarder.deadline();
                state.armed_for = deadline.unwrap_or(Duration::MAX);
                self.dispatch(state, now);
                deadline
            };
            let moved = self.timer.notified();
            match deadline {
                Some(at) => drop(tokio::time::timeout_at(self.instant(at).into(), moved).await),
                None => moved.await,
            }
        }
    }

    /// Makes a hop of a connection that the forwarder did not ask for. `peer` is `None` for the hop
    /// from this host to itself.
    pub fn open(&self, peer: Option<Peer>, relation: Relation, dialled: bool) -> Arc<HopIo> {
        let to = peer.as_ref().map_or(self.id, |peer| peer.id);
        let gauges = match relation {
            Relation::Wide => self.gauges.lock().entry(to).or_default().clone(),
            _ => Arc::default(),
        };
        let (mut state, now) = (self.state.lock(), self.now());
        let id = state.forwarder.open(to, relation, dialled, now);
        state.forwarder.set_starts_slowly(id, gauges.needs_stripes.load(Relaxed));
        let io = Arc::new(HopIo::new(id, to, relation, dialled, gauges));
        peer.map(|peer| io.peer.set(peer).ok());
        state.ios.insert(id, io.clone());
        self.dispatch(state, now);
        io
    }

    pub fn remove(&self, io: &HopIo) {
        self.forward(|forwarder, now| forwarder.close(io.id, now));
    }

    /// The hop that carries what this host sends to a neighbour.
    pub fn hop(&self, to: HostId) -> Option<Arc<HopIo>> {
        let state = self.state.lock();
        state.ios.get(&state.forwarder.hop_to(to)?.id).cloned()
    }

    /// The hops that `is_chosen` picks.
    pub fn hops(&self, is_chosen: impl Fn(&HopIo) -> bool) -> Vec<Arc<HopIo>> {
        self.state.lock().ios.values().filter(|io| is_chosen(io)).cloned().collect()
    }

    pub fn hop_count(&self) -> usize {
        self.state.lock().ios.len()
    }

    /// Runs `task` until it ends or the host closes.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_on(&self.runtime, task);
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn_on(self.stop.clone().run_until_cancelled_owned(task), runtime);
    }

    /// A host's name for a log line.
    pub fn describe(&self, id: HostId) -> String {
        self.cluster().host_name(id).map_or_else(|| format!("{id:?}"), str::to_owned)
    }

    pub fn is_relay(&self) -> bool {
        self.id.role() == Role::Relay
    }

    pub async fn close(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        self.hops(|_| true).iter().for_each(|io| self.remove(io));
        self.streams.close();
    }
}
