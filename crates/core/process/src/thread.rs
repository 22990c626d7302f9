//! Threads for a process that must outlive a machine's limit on tasks, as a console on a crowded login node must.

use std::sync::{Arc, Mutex};
use std::thread::{self, Builder, JoinHandle};
use std::time::Duration;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// As [`thread::spawn`], but while the system refuses a thread it waits, and does not panic.
pub fn spawn<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    // A failed start drops its closure, so that only borrows the work.
    let work = Arc::new(Mutex::new(Some(work)));
    loop {
        let work = work.clone();
        let run = move || {
            let work = work.lock().unwrap().take();
            work.expect("only one thread starts")()
        };
        match Builder::new().spawn(run) {
            Ok(started) => return started,
            Err(_) => thread::sleep(RETRY_PAUSE),
        }
    }
}

/// Gives `work`'s result for each item, in order. Each has a thread if the system grants one, and else the caller's.
pub fn map<T: Copy + Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let work = &work;
    thread::scope(|scope| {
        let start = |item| Builder::new().spawn_scoped(scope, move || work(item)).map_err(|_| item);
        let started = Vec::from_iter(items.into_iter().map(start));
        let finish = |started: Result<thread::ScopedJoinHandle<R>, T>| match started {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(item) => work(item),
        };
        started.into_iter().map(finish).collect()
    })
}
