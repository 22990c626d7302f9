//! Runs one connection's calls in order. A thread takes as many as have arrived, since handing each
//! to a thread and back would cost more than most of them, and on a busy host far more.

use std::io;
use std::sync::{Arc, Mutex};

use causeway_wire::Timeline;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{Receiver, Sender};

use super::Server;
use super::leases::{Pass, SessionId};
use super::session::Session;
use crate::protocol::{Call, Reply, Request, Urgency};
use crate::watchlist::Touch;

/// Also the most that run before the node's admission is checked again. They take about 10 ms.
pub const CALLS_AHEAD_MAX: usize = 256;

pub struct Runner {
    pub server: Server,
    pub id: SessionId,
    pub timeline: Timeline,
    pub session: Arc<Mutex<Session>>,
    /// Each with its share of the memory for calls that wait.
    pub calls: Receiver<(Call, OwnedSemaphorePermit)>,
    pub replied: Sender<Vec<Reply>>,
}

/// Why a thread has stopped running calls.
enum Stop {
    /// No call waits, or the mount is slow to take replies.
    Idle,
    /// A lease is in this call's way.
    Clash(Call, Vec<Touch>),
    /// The call of this number belongs to a timeline that is over.
    Fenced(u64),
    /// The mount is gone, and its files have been closed.
    Ended,
}

impl Runner {
    pub async fn run(mut self, admitted: impl Fn() -> bool) -> io::Result<()> {
        let mut cleared = None;
        loop {
            let (call, pass) = match cleared.take() {
                Some((call, pass)) => (call, Some(pass)),
                None => match self.calls.recv().await {
                    Some((call, _)) => (call, None),
                    None => return Ok(()),
                },
            };
            if !admitted() {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let stop;
            let mut unsent = Vec::new();
            let batch = move || (self.run_batch(call, pass, &mut unsent), unsent, self);
            (stop, unsent, self) = tokio::task::spawn_blocking(batch).await?;
            if !unsent.is_empty() {
                let _ = self.replied.send(unsent).await;
            }
            match stop {
                Stop::Idle => {}
                Stop::Ended => return Err(io::ErrorKind::PermissionDenied.into()),
                Stop::Clash(call, touches) => {
                    cleared =
                        Some(self.server.clear_way(self.id, &self.session, call, touches).await)
                }
                Stop::Fenced(number) => {
                    let _ =
                        self.replied.send(vec![self.server.home.undo.refuse(number).await]).await;
                }
            }
        }
    }

    /// The first has a pass if its way has been cleared.
    fn run_batch(&mut self, first: Call, pass: Option<Pass>, unsent: &mut Vec<Reply>) -> Stop {
        let (home, (node, id)) = (&self.server.home, self.id);
        let later = std::iter::from_fn(|| Some((self.calls.try_recv().ok()?.0, None)));
        for (call, pass) in [(first, pass)].into_iter().chain(later).take(CALLS_AHEAD_MAX) {
            let is_cleared = pass.is_some();
            let _pass = pass.unwrap_or_else(|| home.leases.pass());
            if !is_cleared && is_awaited(&call.request) {
                *self.server.awaited_calls.lock().unwrap().entry(node).or_default() += 1;
                self.session.lock().unwrap().count_awaited(&call.request);
            }
            if !is_cleared && !home.leases.is_empty() {
                let touches = self.session.lock().unwrap().touches(home, &call);
                if !home.leases.clash(&touches, Some(self.id)).is_empty() {
                    return Stop::Clash(call, touches);
                }
            }
            let Some(admission) = home.undo.admit(self.timeline, id) else {
                return Stop::Fenced(call.number);
            };
            let mut session = self.session.lock().unwrap();
            if session.has_ended {
                return Stop::Ended;
            }
            let may_wait = call.request.may_wait();
            unsent.extend(session.answer(home, &admission, call));
            if !may_wait && let Err(refused) = self.replied.try_send(std::mem::take(unsent)) {
                *unsent = refused.into_inner();
                break;
            }
        }
        Stop::Idle
    }
}

/// Whether a rank waits for the answer, and this is the call that counts for that wait.
fn is_awaited(request: &Request) -> bool {
    let is_beside = matches!(
        request.bare(),
        Request::Close(_)
            | Request::Hold { .. }
            | Request::LookUp { urgency: Urgency::Beside, .. }
            | Request::Room(_)
            | Request::FlushAll
            | Request::Flush { .. }
            | Request::Look(_)
            | Request::Verify { .. }
            | Request::Lease(_)
            | Request::Return(_)
    );
    !is_beside && !request.is_deferred()
}
