//! Finds ranks that wait for each other's record locks. No kernel can, since a mount waits by asking again.
//!
//! A rank that reaches the files directly waits in its own kernel. So while a remote rank's wait lasts, their
//! agents are asked for theirs.

use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use causeway_mesh::{MessageReader, MessageWriter};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;

use crate::lock_waits::LockWaiter;

/// How long a wait lasts before the nodes are asked, and the time between two questions.
const QUESTION_PERIOD: Duration = Duration::from_millis(500);

/// It counts for as long as it lives.
pub struct Wait {
    pub waiter: LockWaiter,
    /// When a remote rank began to wait. Any other was seen waiting after this, and may have got on since.
    pub since: Instant,
    is_remote: bool,
}

#[derive(Default)]
pub struct Waiters {
    all: Mutex<Vec<Weak<Wait>>>,
    long_wait: Notify,
}

impl Wait {
    fn waits_for(&self, other: &Self) -> bool {
        let were_at_once = match (self.is_remote, other.is_remote) {
            (true, false) => self.since <= other.since,
            (false, true) => other.since <= self.since,
            _ => true,
        };
        were_at_once && self.waiter.waits_for(&other.waiter)
    }
}

impl Waiters {
    /// For a remote rank. Gives nothing if that would close a circle of waits.
    pub fn add(&self, waiter: LockWaiter, since: Instant) -> Option<Arc<Wait>> {
        let wait = Arc::new(Wait { waiter, since, is_remote: true });
        if wait.waiter.held.is_empty() {
            return Some(wait);
        }
        if since.elapsed() > QUESTION_PERIOD {
            self.long_wait.notify_waiters();
        }
        let mut all = self.all.lock().unwrap();
        all.retain(|other| other.strong_count() > 0);
        let mut unreached: Vec<_> = all.iter().filter_map(Weak::upgrade).collect();
        let mut pending = vec![wait.clone()];
        while let Some(next) = pending.pop() {
            let awaited: Vec<_> = unreached.extract_if(.., |other| next.waits_for(other)).collect();
            if awaited.iter().any(|other| other.waits_for(&wait)) {
                return None;
            }
            pending.extend(awaited);
        }
        all.push(Arc::downgrade(&wait));
        Some(wait)
    }

    fn add_direct(&self, waiter: LockWaiter, since: Instant) -> Arc<Wait> {
        let wait = Arc::new(Wait { waiter, since, is_remote: false });
        self.all.lock().unwrap().push(Arc::downgrade(&wait));
        wait
    }

    /// Serves [`Inquiry::LockWaits`](crate::Inquiry::LockWaits).
    pub async fn question(
        &self,
        mut reader: MessageReader<(Duration, Vec<LockWaiter>), impl AsyncRead + Unpin>,
        mut writer: MessageWriter<Duration, impl AsyncWrite + Unpin>,
    ) -> io::Result<()> {
        let began = Instant::now();
        let ask = async {
            loop {
                self.long_wait.notified().await;
                writer.send(&began.elapsed()).await?;
                tokio::time::sleep(QUESTION_PERIOD).await;
            }
        };
        let listen = async {
            let (mut asked_at, mut earlier, mut waits) = (began, Vec::new(), Vec::new());
            while let Some((time, waiters)) = reader.receive().await? {
                // Nodes answer at different times, so only a wait that has lasted counts.
                earlier.retain(|waiter| waiters.contains(waiter));
                waits.clear();
                waits.extend(earlier.into_iter().map(|waiter| self.add_direct(waiter, asked_at)));
                (asked_at, earlier) = (began + time.min(began.elapsed()), waiters);
            }
            Ok(())
        };
        tokio::select! {
            result = ask => result,
            result = listen => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lock_waits::{LockedFile, Region};

    fn waiter(held: u64, wanted: u64, is_exclusive: bool) -> LockWaiter {
        let file = LockedFile { inode: 1, number: None };
        let region = |byte| Region { file, is_exclusive, bytes: byte..=byte };
        LockWaiter { wanted: region(wanted), held: vec![region(held)] }
    }

    #[test]
    fn only_the_wait_that_closes_a_circle_is_refused() {
        let waiters = Waiters::default();
        let add = |held, wanted| waiters.add(waiter(held, wanted, true), Instant::now());
        let (first, second) = (add(0, 1), add(1, 2));
        assert!(first.is_some() && second.is_some());
        assert!(add(2, 0).is_none());
        assert!(add(3, 0).is_some());
        drop(second);
        assert!(add(2, 0).is_some());
    }

    #[test]
    fn readers_do_not_wait_for_each_other() {
        let (waiters, now) = (Waiters::default(), Instant::now());
        let _first = waiters.add(waiter(0, 1, false), now);
        assert!(waiters.add(waiter(1, 0, false), now).is_some());
    }

    #[test]
    fn a_direct_wait_closes_no_circle_with_one_that_began_after_it_was_seen() {
        let (waiters, seen) = (Waiters::default(), Instant::now());
        let _direct = waiters.add_direct(waiter(0, 1, true), seen);
        assert!(waiters.add(waiter(1, 0, true), seen).is_none());
        assert!(waiters.add(waiter(1, 0, true), seen + QUESTION_PERIOD).is_some());
    }
}
