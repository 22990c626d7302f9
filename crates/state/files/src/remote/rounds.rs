//! Sends a node's awaited creations and renames to home in rounds. `journal/round-trips-of-a-move.md` has the counts.
//!
//! The answer to such a change puts all that the node has asked before it in doubt. So a round has all its changes first,
//! and then each caller's questions for its next file, and no other change is answered while the callers use those.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Queues a change, and gives what comes once the round's changes are all queued.
pub type Change = Box<dyn FnOnce() -> Questions + Send>;
/// Queues the caller's questions. The future ends when those and the change have been answered.
pub type Questions = Box<dyn FnOnce() -> BoxFuture<'static, Reply> + Send>;
pub type Reply = Box<dyn FnOnce() + Send>;

/// A round waits for the last one's callers to return, for this part of the time that the last one took.
const RETURN_WAIT_DIVISOR: u32 = 4;
/// The first after a pause waits less, since nothing says that another caller will come.
const FIRST_WAIT_DIVISOR: u32 = 32;
/// A longer round has waited for bytes or for a cut, and says nothing of the round trip.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);
/// A timer cannot keep to a shorter wait.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// A change that waits for another node's lease holds up the next round for no longer than this.
const ROUND_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Rounds {
    state: Mutex<State>,
    arrived: Notify,
}

#[derive(Default)]
struct State {
    waiting: Vec<Change>,
    is_running: bool,
    round_trip: Duration,
}

impl Rounds {
    pub fn add(self: &Arc<Self>, runtime: &Handle, change: Change) {
        let mut state = self.state.lock().unwrap();
        state.waiting.push(change);
        self.arrived.notify_one();
        if !std::mem::replace(&mut state.is_running, true) {
            runtime.spawn(self.clone().run());
        }
    }

    async fn run(self: Arc<Self>) {
        let mut changes = self.gather(usize::MAX, FIRST_WAIT_DIVISOR).await;
        while !changes.is_empty() {
            let expected = self.perform(changes).await;
            changes = self.gather(expected, RETURN_WAIT_DIVISOR).await;
        }
    }

    /// With none, the rounds have ended.
    async fn gather(&self, expected: usize, divisor: u32) -> Vec<Change> {
        let wait = self.state.lock().unwrap().round_trip / divisor;
        let until = Instant::now() + wait;
        while wait >= WAIT_MIN
            && self.waiting() < expected
            && timeout_at(until, self.arrived.notified()).await.is_ok()
        {}
        let mut state = self.state.lock().unwrap();
        state.is_running = !state.waiting.is_empty();
        std::mem::take(&mut state.waiting)
    }

    /// Gives the number of callers that the next round may have.
    async fn perform(&self, changes: Vec<Change>) -> usize {
        let (began, callers) = (Instant::now(), changes.len());
        let questions = Vec::from_iter(changes.into_iter().map(|change| change()));
        let mut replies = FuturesUnordered::from_iter(questions.into_iter().map(|ask| ask()));
        let mut latecomers = None;
        while let Ok(Some(reply)) = timeout_at(began + ROUND_TIME_MAX, replies.next()).await {
            latecomers.get_or_insert_with(|| {
                self.state.lock().unwrap().round_trip = began.elapsed().min(ROUND_TRIP_MAX);
                self.waiting()
            });
            reply();
        }
        let answered = callers - replies.len();
        if !replies.is_empty() {
            tokio::spawn(replies.for_each(async |reply| reply()));
        }
        answered + latecomers.unwrap_or(0)
    }

    fn waiting(&self) -> usize {
        self.state.lock().unwrap().waiting.len()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    /// Tells `queued` of its change and its questions. Gives what stands for home's answer, and the caller's reply.
    fn call(
        rounds: &Arc<Rounds>,
        queued: &mpsc::UnboundedSender<&'static str>,
    ) -> (oneshot::Sender<()>, oneshot::Receiver<()>) {
        let ((home, answer), (replied, reply)) = (oneshot::channel(), oneshot::channel());
        let queued = queued.clone();
        let change = move || -> Questions {
            queued.send("change").unwrap();
            Box::new(move || {
                queued.send("questions").unwrap();
                answer.map(|_| Box::new(|| _ = replied.send(())) as Reply).boxed()
            })
        };
        rounds.add(&Handle::current(), Box::new(change));
        (home, reply)
    }

    #[tokio::test]
    async fn changes_that_come_during_a_round_go_together_and_before_all_questions() {
        let (rounds, (queued, mut order)) = (Arc::default(), mpsc::unbounded_channel());
        let (first, reply) = call(&rounds, &queued);
        assert_eq!([order.recv().await, order.recv().await], ["change", "questions"].map(Some));
        let others = [(); 2].map(|()| call(&rounds, &queued).1);
        assert!(order.is_empty());
        drop(first);
        futures::future::try_join_all(others.into_iter().chain([reply])).await.unwrap();
        let rest = Vec::from_iter(std::iter::from_fn(|| order.try_recv().ok()));
        assert_eq!(rest, ["change", "change", "questions", "questions"]);
    }

    #[tokio::test]
    async fn a_change_that_home_puts_off_lets_later_ones_pass_and_is_answered_in_the_end() {
        let (rounds, (queued, mut order)) = (Arc::default(), mpsc::unbounded_channel());
        let (put_off, mut late_reply) = call(&rounds, &queued);
        order.recv().await;
        let (_, reply) = call(&rounds, &queued);
        reply.await.unwrap();
        assert_eq!(late_reply.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        drop(put_off);
        late_reply.await.unwrap();
    }
}
