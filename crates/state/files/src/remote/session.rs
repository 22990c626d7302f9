//! A mount's ordered calls to home, kept until they are answered and repeated on each new connection.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use causeway_fence::{Fence, Horizon, Mark};
use causeway_mesh::MessageWriter;
use causeway_watch::Role;
use causeway_wire::Timeline;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout_at};

use super::agent::{Agent, RETRY_DELAY};
use super::caller::session_of;
use super::forwarded::Forwarded;
use super::knowledge::Asked;
use super::rounds::Rounds;
use super::seen::Told;
use crate::protocol::{
    Call, Delivery, Handle, MountRequest, Outcome, POSTPONED, Reply, Request, now_since_1970,
};

/// The most that ranks may write ahead of home. It fills 10 Gbit/s over a round trip of 100 ms.
const UNANSWERED_BYTES_MAX: usize = 128 << 20;

/// What a call costs beyond its bytes, so that many tiny writes are bounded too.
const CALL_BYTES: usize = 256;

/// Calls that [may wait](Request::may_wait) leave together, after this time or at this size, or with one that may not.
const GATHERING_TIME: Duration = Duration::from_millis(2);
const GATHERED_BYTES_MAX: usize = 64 << 10;

type Then = Box<dyn FnOnce(Asked, Outcome) + Send>;
type SystemObserver = Box<dyn Fn(&[OsString]) + Send + Sync>;

pub struct Session {
    id: u64,
    pub timeline: Timeline,
    handles: AtomicU64,
    calls: Mutex<Calls>,
    called: Notify,
    pub fence: Arc<Fence>,
    pub deferred: Notify,
    pub told: Told,
    pub rounds: Arc<Rounds>,
    pub forwarded: Mutex<Forwarded>,
    /// How many volumes have mappings that a message must refresh.
    mapping_volumes: Mutex<isize>,
    /// The node's horizon before the last refresh that a file call has waited for.
    refreshed: Mutex<Horizon>,
    /// What gives each lease back.
    leases: Mutex<HashMap<Handle, Box<dyn FnOnce() + Send>>>,
    system_observer: OnceLock<SystemObserver>,
}

#[derive(Default)]
struct Calls {
    /// The number of the first unanswered call.
    answered: u64,
    unanswered: VecDeque<(Request, Asked, Then)>,
    /// Home's clock and this node's, at the last delivery.
    clocks: (Duration, Duration),
    bytes: usize,
    /// How many of them take a descriptor at home, and how many may before a rank has to wait.
    opens: u64,
    spare_descriptors: u64,
    waiting_for_room: VecDeque<Box<dyn FnOnce() + Send>>,
}

fn cost(request: &Request) -> usize {
    CALL_BYTES + request.written_bytes()
}

impl Session {
    pub fn new(fence: Arc<Fence>, timeline: Timeline, agent: Arc<Agent>) -> Arc<Self> {
        Arc::new(Self {
            id: rand::random(),
            timeline,
            handles: AtomicU64::new(1),
            calls: Mutex::default(),
            called: Notify::new(),
            fence,
            deferred: Notify::new(),
            told: Told::new(agent),
            rounds: Arc::default(),
            forwarded: Mutex::default(),
            mapping_volumes: Mutex::new(0),
            refreshed: Mutex::default(),
            leases: Mutex::default(),
            system_observer: OnceLock::new(),
        })
    }

    /// Whether this thread lists a rank's files for a snapshot. Its agent checks the answers once the rank runs again.
    pub fn is_saving(&self, thread: u32) -> bool {
        self.fence.is_saving() && Role::of(thread).is_some_and(Role::is_saving)
    }

    /// What this thread can have been told of.
    pub fn horizon(&self, thread: u32) -> Horizon {
        match self.is_saving(thread) {
            true => Horizon::LENIENT,
            false => self.fence.horizon(session_of(thread)),
        }
    }

    pub fn new_handle(&self) -> Handle {
        Handle(self.handles.fetch_add(1, Ordering::Relaxed))
    }

    /// Queues a call. The `then`s run in the order of the calls, but for one that has to wait for a lease.
    pub fn call(&self, request: Request, then: impl FnOnce(Outcome) + Send + 'static) {
        self.call_stamped(request, |_, outcome| then(outcome));
    }

    /// `then` also learns when the call was last queued. It ran after that, and before all that was asked later.
    pub fn call_stamped(
        &self,
        request: Request,
        then: impl FnOnce(Asked, Outcome) + Send + 'static,
    ) {
        request.filled_path().into_iter().for_each(|path| self.told.forget(path.as_ref()));
        let mut calls = self.calls.lock().unwrap();
        calls.bytes += cost(&request);
        calls.opens += u64::from(request.opens());
        calls.unanswered.push_back((request, Asked::now(&self.fence), Box::new(then)));
        self.called.notify_one();
    }

    /// Queues a change that the caller is about to report as done.
    pub fn defer(&self, request: Request, then: impl FnOnce(Outcome) + Send + 'static) {
        self.call(request, then);
        self.raise_fence();
    }

    /// Holds the node's later messages until the calls so far have run. A flush that is queued after a mark
    /// was read thus follows all changes up to that mark.
    pub fn raise_fence(&self) -> Mark {
        self.fence.raise();
        self.deferred.notify_one();
        self.fence.raised()
    }

    /// Random, so that it is not one that a rank has brought along from another node.
    pub fn new_provisional_number(&self) -> u64 {
        causeway_checkpoint::carrier::provisional_number(self.id.wrapping_add(self.new_handle().0))
    }

    pub fn on_recall(&self, handle: Handle, give_back: impl FnOnce() + Send + 'static) {
        self.leases.lock().unwrap().insert(handle, Box::new(give_back));
    }

    pub fn on_system_change(&self, observe: impl Fn(&[OsString]) + Send + Sync + 'static) {
        self.system_observer.get_or_init(|| Box::new(observe));
    }

    pub fn forget_recall(&self, handle: Handle) {
        self.leases.lock().unwrap().remove(&handle);
    }

    pub fn count_mapping_volumes(&self, change: isize) {
        let mut count = self.mapping_volumes.lock().unwrap();
        *count += change;
        debug_assert!(*count >= 0, "a volume has lost mappings that were not counted");
        self.fence.set_has_mappings(*count > 0);
    }

    /// Blocks until all volumes' pages have been written back and dropped.
    pub fn refresh_mappings(&self) {
        let horizon = self.fence.horizon(None);
        self.fence.refresh_mappings();
        *self.refreshed.lock().unwrap() = horizon;
    }

    pub fn has_news_for_mappings(&self) -> bool {
        self.fence.has_mappings() && *self.refreshed.lock().unwrap() != self.fence.horizon(None)
    }

    /// Whether home is sure to have a descriptor for one more open.
    pub fn has_spare_descriptor(&self) -> bool {
        let calls = self.calls.lock().unwrap();
        calls.opens < calls.spare_descriptors
    }

    pub fn unanswered_bytes(&self) -> u64 {
        self.calls.lock().unwrap().bytes as u64
    }

    /// Queues a call at once, whenever its outcome is awaited.
    pub fn ask(&self, request: Request) -> impl Future<Output = Outcome> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.call(request, |outcome| drop(sender.send(outcome)));
        async { receiver.await.unwrap_or(Err(libc::EIO)) }
    }

    /// The time at home since 1970, never ahead of home's clock.
    pub fn time_at_home(&self) -> Duration {
        let (homes, own) = self.calls.lock().unwrap().clocks;
        (homes + now_since_1970()).saturating_sub(own)
    }

    /// Runs `then` as soon as there is room to write ahead, which is usually at once.
    pub fn when_there_is_room(&self, then: impl FnOnce() + Send + 'static) {
        let mut calls = self.calls.lock().unwrap();
        if calls.bytes > UNANSWERED_BYTES_MAX {
            return calls.waiting_for_room.push_back(Box::new(then));
        }
        drop(calls);
        then();
    }

    pub async fn run(&self, agent: &Agent) -> ! {
        loop {
            let (mut reader, mut writer) =
                causeway_mesh::messages(agent.connect(MountRequest::Session).await);
            if writer.send(&(self.id, self.timeline)).await.is_ok() {
                let receive = async {
                    while let Ok(delivery) = reader.expect().await {
                        self.take(delivery);
                    }
                };
                tokio::select! {
                    _ = self.send(writer.cast()) => {}
                    () = receive => {}
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn send(
        &self,
        mut writer: MessageWriter<Call, impl AsyncWrite + Unpin>,
    ) -> io::Result<Infallible> {
        let (mut next, mut due) = (0, None);
        loop {
            match (self.call_from(next), due) {
                (Some(call), _) => {
                    next = call.number + 1;
                    if writer.queue(&call)? < GATHERED_BYTES_MAX && call.request.may_wait() {
                        due.get_or_insert_with(|| Instant::now() + GATHERING_TIME);
                        continue;
                    }
                }
                (None, Some(due)) if timeout_at(due, self.called.notified()).await.is_err() => {}
                (None, Some(_)) => continue,
                (None, None) => {
                    self.called.notified().await;
                    continue;
                }
            }
            writer.flush().await?;
            due = None;
        }
    }

    fn call_from(&self, number: u64) -> Option<Call> {
        let calls = self.calls.lock().unwrap();
        let number = number.max(calls.answered);
        let (request, ..) = calls.unanswered.get((number - calls.answered) as usize)?;
        Some(Call { number, answered: calls.answered, request: request.clone() })
    }

    fn take(&self, Delivery { recalled, replies, changed, sent, spare_descriptors }: Delivery) {
        self.system_observer.get().into_iter().for_each(|observe| observe(&changed));
        let mut calls = self.calls.lock().unwrap();
        (calls.clocks, calls.spare_descriptors) = ((sent, now_since_1970()), spare_descriptors);
        drop(calls);
        let give_back = |handle| {
            let lease = self.leases.lock().unwrap().remove(handle);
            lease.into_iter().for_each(|give_back| give_back());
        };
        recalled.iter().for_each(give_back);
        for reply in replies {
            self.accept(reply);
            // It may have granted one of them.
            recalled.iter().for_each(give_back);
        }
    }

    fn accept(&self, reply: Reply) {
        let mut calls = self.calls.lock().unwrap();
        let is_next = reply.number == calls.answered;
        let Some((request, queued, then)) = calls.unanswered.pop_front_if(|_| is_next) else {
            return;
        };
        calls.answered += 1;
        calls.bytes -= cost(&request);
        calls.opens -= u64::from(request.opens());
        debug_assert!(
            !calls.unanswered.is_empty() || (calls.bytes, calls.opens) == (0, 0),
            "bytes or descriptors are counted for no call"
        );
        let has_room = calls.bytes <= UNANSWERED_BYTES_MAX;
        let waiting =
            if has_room { std::mem::take(&mut calls.waiting_for_room) } else { VecDeque::new() };
        drop(calls);
        match reply.outcome {
            Err(POSTPONED) => self.call_stamped(request, then),
            outcome => then(queued, outcome),
        }
        waiting.into_iter().for_each(|then| then());
    }
}
