//! A mount's ordered calls to home, kept until they are answered and repeated on each new connection.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use causeway_fence::Fence;
use causeway_mesh::MessageWriter;
use causeway_wire::Timeline;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, oneshot};

use super::agent::{Agent, RETRY_DELAY};
use crate::protocol::{Call, Handle, MountRequest, Outcome, Reply, Request};

/// The most that ranks may write ahead of home. It fills 10 Gbit/s over a round trip of 100 ms.
const UNANSWERED_BYTES_MAX: usize = 128 << 20;

/// What a call costs beyond its bytes, so that many tiny writes are bounded too.
const CALL_BYTES: usize = 256;

type Then = Box<dyn FnOnce(Outcome) + Send>;

pub struct Session {
    id: u64,
    timeline: Timeline,
    handles: AtomicU64,
    calls: Mutex<Calls>,
    called: Notify,
    pub fence: Arc<Fence>,
    pub deferred: Notify,
    mapped_files: Mutex<isize>,
}

#[derive(Default)]
struct Calls {
    /// The number of the first unanswered call.
    answered: u64,
    unanswered: VecDeque<(Request, Then, Instant)>,
    quickest: Option<Duration>,
    bytes: usize,
    waiting_for_room: VecDeque<Box<dyn FnOnce() + Send>>,
}

fn cost(request: &Request) -> usize {
    CALL_BYTES + if let Request::Write { bytes, .. } = request { bytes.len() } else { 0 }
}

impl Session {
    pub fn new(fence: Arc<Fence>, timeline: Timeline) -> Arc<Self> {
        Arc::new(Self {
            id: rand::random(),
            timeline,
            handles: AtomicU64::new(1),
            calls: Mutex::default(),
            called: Notify::new(),
            fence,
            deferred: Notify::new(),
            mapped_files: Mutex::new(0),
        })
    }

    pub fn new_handle(&self) -> Handle {
        Handle(self.handles.fetch_add(1, Ordering::Relaxed))
    }

    /// Queues a call. The `then`s of all calls run in the order of the calls.
    pub fn call(&self, request: Request, then: impl FnOnce(Outcome) + Send + 'static) {
        let mut calls = self.calls.lock().unwrap();
        calls.bytes += cost(&request);
        calls.unanswered.push_back((request, Box::new(then), Instant::now()));
        self.called.notify_one();
    }

    /// Queues a change that the caller is about to report as done.
    pub fn defer(&self, request: Request, then: impl FnOnce(Outcome) + Send + 'static) {
        // In this order, a flush that is queued after a mark was read follows all changes up to that mark.
        self.call(request, then);
        self.fence.raise();
        self.deferred.notify_one();
    }

    pub fn count_mapped_files(&self, change: isize) {
        let mut count = self.mapped_files.lock().unwrap();
        *count += change;
        self.fence.set_has_mappings(*count > 0);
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

    /// The time that the quickest call so far has taken.
    pub fn round_trip(&self) -> Duration {
        self.calls.lock().unwrap().quickest.unwrap_or_default()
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
                    while let Ok(reply) = reader.expect().await {
                        self.accept(reply);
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
        let mut next = 0;
        loop {
            match self.call_from(next) {
                Some(call) => {
                    next = call.number + 1;
                    writer.send(&call).await?;
                }
                None => self.called.notified().await,
            }
        }
    }

    fn call_from(&self, number: u64) -> Option<Call> {
        let calls = self.calls.lock().unwrap();
        let number = number.max(calls.answered);
        let (request, ..) = calls.unanswered.get((number - calls.answered) as usize)?;
        Some(Call { number, answered: calls.answered, request: request.clone() })
    }

    fn accept(&self, reply: Reply) {
        let mut calls = self.calls.lock().unwrap();
        let is_next = reply.number == calls.answered;
        let Some((request, then, made)) = calls.unanswered.pop_front_if(|_| is_next) else {
            return;
        };
        calls.answered += 1;
        calls.quickest = Some(made.elapsed().min(calls.quickest.unwrap_or(Duration::MAX)));
        calls.bytes -= cost(&request);
        let has_room = calls.bytes <= UNANSWERED_BYTES_MAX;
        let waiting =
            if has_room { std::mem::take(&mut calls.waiting_for_room) } else { VecDeque::new() };
        drop(calls);
        then(reply.outcome);
        waiting.into_iter().for_each(|then| then());
    }
}
