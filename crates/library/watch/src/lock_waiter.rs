//! Waits as the kernel would, for a `flock` that the watcher makes in its place.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

use crate::caller::{Caller, Notice, RESTART};
use crate::conceal::Answer;

const RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct LockWaiter {
    caller: Caller,
    pub operation: i32,
}

impl LockWaiter {
    /// Answers the call on another thread, since the rank's other calls must go on meanwhile.
    pub fn start<T: Send + 'static>(
        notice: Notice,
        (file, operation): (io::Result<T>, u64),
        take: impl FnOnce(T, &Self) -> io::Result<()> + Send + 'static,
    ) {
        let refused = notice.clone();
        let answer = move |file| {
            let waiter = Self { caller: Caller::new(notice), operation: operation as i32 };
            let taken = take(file, &waiter);
            waiter.caller.release(Some(Answer::of(taken.map(|()| 0))))
        };
        if file.and_then(|file| std::thread::Builder::new().spawn(|| answer(file))).is_err() {
            Caller::new(refused).release(Some(Answer::of(Err(Errno::NOLCK.into()))));
        }
    }

    /// Tries for as long as the call would wait. A traced caller makes its call again for each try, so that its rank
    /// can stop for a snapshot in between.
    pub fn take(&self, mut attempt: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        let caller = &self.caller;
        if caller.is_restarted() {
            std::thread::sleep(RETRY_DELAY);
        }
        if !caller.try_hold() {
            return Err(Errno::NOLCK.into());
        }
        loop {
            let taken = attempt();
            let is_held = taken.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock);
            if !is_held || self.operation & libc::LOCK_NB != 0 {
                return taken;
            }
            if caller.is_traced() || caller.thread.is_signalled() || !caller.is_waiting() {
                return Err(io::Error::from_raw_os_error(RESTART));
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
}
