//! Works on a sequence of chunks with a few threads, and keeps their order.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, LazyLock, Mutex};
use std::thread;

/// With more, a sequence waits for the one thread at a time that reads or writes it.
pub const HELPERS_MAX: usize = 3;
/// A shorter sequence does not repay starting a thread. A longer one looks for a helper this often.
const ITEMS_PER_HELPER: u64 = 8;

/// All of a process's sequences share these, so that a node's many ranks do not each start their own.
static IDLE_CORES: LazyLock<AtomicUsize> = LazyLock::new(|| {
    AtomicUsize::new(thread::available_parallelism().map_or(0, |it| it.get() - 1))
});

struct Sequence<S, D> {
    /// Gone after its last item, or an error. The number is that of the next item.
    source: Mutex<(Option<S>, u64)>,
    output: Mutex<Output<D>>,
    advanced: Condvar,
}

struct Output<D> {
    drain: D,
    next: u64,
    error: Option<io::Error>,
}

/// Passes each item of `source`, with its number, through a worker and then to `drain`. Gives the
/// count of the items, or the first error in their order. Each thread makes a worker of its own.
pub fn map_in_order<T, U, W: FnMut(u64, T) -> io::Result<U>>(
    helpers_max: usize,
    source: impl FnMut() -> io::Result<Option<T>> + Send,
    new_worker: impl Fn() -> io::Result<W> + Sync,
    drain: impl FnMut(U) -> io::Result<()> + Send,
) -> io::Result<u64> {
    let sequence = Sequence {
        source: Mutex::new((Some(source), 0)),
        output: Mutex::new(Output { drain, next: 0, error: None }),
        advanced: Condvar::new(),
    };
    let help = || {
        if let Ok(mut worker) = new_worker() {
            while sequence.step(&mut worker) {}
        }
        IDLE_CORES.fetch_add(1, Ordering::Relaxed);
    };
    let mut worker = new_worker()?;
    thread::scope(|scope| {
        let (mut items, mut helpers) = (0, 0);
        while sequence.step(&mut worker) {
            items += 1;
            if items % ITEMS_PER_HELPER == 0 && helpers < helpers_max && take_core() {
                helpers += 1;
                if thread::Builder::new().spawn_scoped(scope, help).is_err() {
                    IDLE_CORES.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
    });
    let Output { next, error, .. } = sequence.output.into_inner().unwrap();
    error.map_or(Ok(next), Err)
}

fn take_core() -> bool {
    IDLE_CORES
        .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |idle| idle.checked_sub(1))
        .is_ok()
}

impl<T, S: FnMut() -> io::Result<Option<T>>, D> Sequence<S, D> {
    /// Takes one item all the way, and says whether there may be more.
    fn step<U>(&self, worker: &mut impl FnMut(u64, T) -> io::Result<U>) -> bool
    where
        D: FnMut(U) -> io::Result<()>,
    {
        let Some((number, item)) = self.take() else { return false };
        let result = item.and_then(|item| worker(number, item));
        let is_early = |output: &mut Output<D>| output.next < number && output.error.is_none();
        let mut output = self.advanced.wait_while(self.output.lock().unwrap(), is_early).unwrap();
        if output.error.is_none() {
            output.error = result.and_then(&mut output.drain).err();
            output.next += 1;
        }
        self.advanced.notify_all();
        output.error.is_none()
    }

    fn take(&self) -> Option<(u64, io::Result<T>)> {
        let (source, count) = &mut *self.source.lock().unwrap();
        let item = source.as_mut()?().transpose();
        source.take_if(|_| !matches!(item, Some(Ok(_))));
        *count += 1;
        Some((*count - 1, item?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_and_none_follows_an_error() {
        for failing in [0, 700, 5000] {
            let (mut items, mut drained) = (0..5000_u64, Vec::new());
            let work = |number, item| {
                assert_eq!(number, item);
                if item == failing { Err(io::ErrorKind::InvalidData.into()) } else { Ok(item) }
            };
            let drain = |item| {
                drained.push(item);
                Ok(())
            };
            let count = map_in_order(HELPERS_MAX, || Ok(items.next()), || Ok(work), drain);
            assert_eq!(count.ok(), (failing == 5000).then_some(5000));
            assert!(drained.into_iter().eq(0..failing));
        }
    }
}
