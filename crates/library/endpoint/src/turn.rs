//! How a rank's threads take turns with the lock.
//!
//! Parking a thread and waking it costs ten times what a message on the node does. So a thread that
//! wants the lock, or waits for news, first spins for about as long as parking would take.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Each spin takes 20 to 40 ns.
const SPINS_FOR_THE_LOCK: u32 = 400;
/// A follower's message is behind those of the other threads, so it spins for several turns.
const SPINS_FOR_NEWS: u32 = 2000;
/// The thread that it waits for may need this very core.
const SPINS_A_YIELD: u32 = 100;
/// Where it surely does, a follower only yields. This many yields take about as long as its spin would.
const YIELDS_FOR_NEWS: u32 = 100;

#[derive(Default)]
pub struct Turn {
    sleepers: Condvar,
    /// Counts the times that followers were told to look again. It changes only under the lock.
    news: AtomicU64,
    /// Threads that spin for the lock.
    contenders: AtomicU32,
}

fn spin_until(spins: u32, holds: impl FnMut() -> bool) -> bool {
    spin_and_yield_until(spins, SPINS_A_YIELD, holds)
}

fn spin_and_yield_until(spins: u32, spins_a_yield: u32, mut holds: impl FnMut() -> bool) -> bool {
    (1..=spins).any(|spin| {
        if spin % spins_a_yield == 0 {
            std::thread::yield_now();
        }
        std::hint::spin_loop();
        holds()
    })
}

impl Turn {
    #[inline]
    pub fn lock<'a, T>(&self, mutex: &'a Mutex<T>) -> MutexGuard<'a, T> {
        mutex.try_lock().unwrap_or_else(|| self.contend(mutex))
    }

    #[cold]
    fn contend<'a, T>(&self, mutex: &'a Mutex<T>) -> MutexGuard<'a, T> {
        self.contenders.fetch_add(1, Relaxed);
        let mut guard = None;
        spin_until(SPINS_FOR_THE_LOCK, || {
            guard = (!mutex.is_locked()).then(|| mutex.try_lock()).flatten();
            guard.is_some()
        });
        self.contenders.fetch_sub(1, Relaxed);
        guard.unwrap_or_else(|| mutex.lock())
    }

    #[inline]
    pub fn is_contended(&self) -> bool {
        self.contenders.load(Relaxed) > 0
    }

    /// Lets the threads that want the lock have it, and takes it again.
    #[inline]
    pub fn give_way<T>(&self, guard: &mut MutexGuard<'_, T>) {
        if !self.is_contended() {
            return MutexGuard::bump(guard);
        }
        let mutex = MutexGuard::mutex(guard);
        MutexGuard::unlocked(guard, || {
            spin_until(SPINS_FOR_THE_LOCK, || !self.is_contended() && !mutex.is_locked())
        });
    }

    pub fn notify_all(&self) {
        self.news.store(self.news.load(Relaxed) + 1, Relaxed);
        self.sleepers.notify_all();
    }

    /// Returns after the next [`Turn::notify_all`].
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        self.sleepers.wait(guard);
    }

    /// Runs `call` without the lock, and takes that again with a spin. A plain `lock` would soon park.
    pub fn unlocked<T, R>(&self, guard: &mut MutexGuard<'_, T>, call: impl FnOnce() -> R) -> R {
        let mutex = MutexGuard::mutex(guard);
        MutexGuard::unlocked(guard, || {
            let result = call();
            if mutex.is_locked() {
                self.contenders.fetch_add(1, Relaxed);
                spin_until(SPINS_FOR_THE_LOCK, || !mutex.is_locked());
                self.contenders.fetch_sub(1, Relaxed);
            }
            result
        })
    }

    /// As [`Turn::wait`], but it stays awake at first. Even without a core of its own, a yield to
    /// the rank's other threads costs a tenth of a sleep and a wake-up.
    pub fn spin_and_wait<T>(&self, guard: &mut MutexGuard<'_, T>, has_core: bool) {
        let seen = self.news.load(Relaxed);
        let has_news = || self.news.load(Relaxed) != seen;
        self.unlocked(guard, || match has_core {
            true => spin_until(SPINS_FOR_NEWS, has_news),
            false => spin_and_yield_until(YIELDS_FOR_NEWS, 1, has_news),
        });
        if !has_news() {
            self.wait(guard);
        }
    }
}
