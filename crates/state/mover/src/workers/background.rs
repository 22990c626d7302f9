//! Threads of a low priority, for a snapshot's copies while the node carries scattered messages.
//!
//! The thread that forwards those would otherwise be one among a dozen that code, pack and write. A program that
//! only computes gains nothing from a later snapshot, so its copies keep the agent's priority.
//! `journal/behind-on-a-full-machine.md` has the figures.

use std::sync::{LazyLock, OnceLock};

use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Runtime};

use crate::Mover;

/// A tenth of a rank's weight, so that ranks which never sleep cannot keep a snapshot from becoming safe.
const NICENESS: i32 = 10;
/// As in the agent's own runtime, since a transfer's threads wait for each other.
const THREADS_MAX: usize = 1 << 14;

static MESSAGES_FLOW: OnceLock<Box<dyn Fn() -> bool + Send + Sync>> = OnceLock::new();

/// Only its pool of threads is used. Without privileges a thread cannot get its priority back, so no other would do.
static POOL: LazyLock<Option<Runtime>> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("background").max_blocking_threads(THREADS_MAX);
    builder.on_thread_start(lower_priority).build().ok()
});

tokio::task_local! {
    static MAY_WAIT: ();
}

/// On Linux these calls are about the calling thread. If they fail, the work only runs sooner.
fn lower_priority() {
    let _ = getpriority_process(None).and_then(|it| setpriority_process(None, it.max(NICENESS)));
}

/// Where the calling task's blocking work runs, if that is to give way now.
pub fn pool() -> Option<&'static Runtime> {
    let gives_way = MAY_WAIT.try_get().is_ok() && MESSAGES_FLOW.get().is_some_and(|flow| flow());
    gives_way.then(|| POOL.as_ref())?
}

impl Mover {
    /// Says how to tell whether the node carries scattered messages. An agent calls this once.
    pub fn watch_messages(&self, flow: impl Fn() -> bool + Send + Sync + 'static) {
        MESSAGES_FLOW.get_or_init(|| Box::new(flow));
    }

    /// Runs `work`, whose threads give way to those messages.
    pub async fn behind_messages<T>(&self, work: impl Future<Output = T>) -> T {
        MAY_WAIT.scope((), work).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;
    use crate::on_worker;

    #[tokio::test]
    async fn only_work_that_may_wait_is_lowered_and_only_while_messages_flow() {
        static FLOW: AtomicBool = AtomicBool::new(false);
        MESSAGES_FLOW.get_or_init(|| Box::new(|| FLOW.load(Relaxed)));
        let niceness = || on_worker(|| getpriority_process(None).unwrap());
        let own = getpriority_process(None).unwrap();
        for (flow, lowered) in [(false, own), (true, own.max(NICENESS)), (false, own)] {
            FLOW.store(flow, Relaxed);
            assert_eq!(MAY_WAIT.scope((), niceness()).await, lowered);
            assert_eq!((niceness().await, getpriority_process(None).unwrap()), (own, own));
        }
    }
}
