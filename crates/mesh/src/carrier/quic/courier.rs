//! A second thread that makes a busy link's system calls, which are a quarter of its sending work.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::mpsc;

/// Batches that wait for the thread. They are a queue that pacing does not see.
const BATCHES_MAX: usize = 8;

/// Packets of one size, but for the last.
pub struct Batch {
    pub contents: Vec<u8>,
    pub segment_size: Option<usize>,
}

/// Its thread ends when it is dropped.
pub struct Courier {
    batches: mpsc::Sender<Batch>,
    unsent: Arc<AtomicUsize>,
    spent: mpsc::UnboundedReceiver<Vec<u8>>,
}

impl Courier {
    /// `send` fails only while `socket` has no room.
    pub fn start(
        socket: socket2::Socket,
        send: impl Fn(&socket2::Socket, &Batch) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Courier> {
        let (batches, mut waiting) = mpsc::channel::<Batch>(BATCHES_MAX);
        let (give_back, spent) = mpsc::unbounded_channel();
        let unsent = Arc::new(AtomicUsize::new(0));
        let courier = Courier { batches, unsent: unsent.clone(), spent };
        std::thread::Builder::new().name("courier".to_owned()).spawn(move || {
            while let Some(batch) = waiting.blocking_recv() {
                let is_full = |error: io::Error| error.kind() == ErrorKind::WouldBlock;
                while send(&socket, &batch).is_err_and(is_full) && !waiting.is_closed() {
                    let second = Timespec { tv_sec: 1, tv_nsec: 0 };
                    let _ = poll(&mut [PollFd::new(&socket, PollFlags::OUT)], Some(&second));
                }
                unsent.fetch_sub(1, Release);
                let _ = give_back.send(batch.contents);
            }
        })?;
        Ok(courier)
    }

    /// While it is, a packet that was sent some other way would pass those that it holds.
    pub fn is_busy(&self) -> bool {
        self.unsent.load(Acquire) > 0
    }

    /// Takes the batch's contents, and leaves a used buffer in their place.
    pub async fn send(&mut self, batch: &mut Batch) -> io::Result<()> {
        let spare = self.spent.try_recv().unwrap_or_default();
        let contents = std::mem::replace(&mut batch.contents, spare);
        self.unsent.fetch_add(1, Relaxed);
        let sent = self.batches.send(Batch { contents, ..*batch }).await;
        sent.map_err(|_| io::Error::other("the thread that sends has stopped"))
    }
}
