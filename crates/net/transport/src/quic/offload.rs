//! A second thread that encrypts and sends for a busy link, which is over half of its sending work.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Instant;

use bytes::Bytes;
use causeway_link::DATAGRAM_BYTES_MIN;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::halves;
use super::socket::{Batch, SocketWriter};

/// Bundles that wait for the thread. They are a queue that pacing does not see.
const BUNDLES_MAX: usize = 2;

/// Makes the next packets out of what QUIC and `datagrams` have to send. Returns whether there are any.
pub fn seal(
    quic: &mut quinn_proto::Connection,
    datagrams: &mut VecDeque<Bytes>,
    packets_max: usize,
    batch: &mut Batch,
) -> bool {
    let full = quic.datagrams().max_size().unwrap_or(0);
    loop {
        batch.contents.clear();
        if let Some(transmit) = quic.poll_transmit(Instant::now(), packets_max, &mut batch.contents)
        {
            batch.contents.truncate(transmit.size);
            batch.segment_size = transmit.segment_size;
            return true;
        }
        if datagrams.is_empty() {
            return false;
        }
        // QUIC drops what it holds when the MTU shrinks, as a few chance losses can make it do. So
        // it is given one batch at a time.
        for _ in 0..packets_max {
            let Some(mut datagram) = datagrams.pop_front() else { break };
            if datagram.len() > full && full >= DATAGRAM_BYTES_MIN {
                let [front, back] = halves::split(&datagram);
                datagram = front;
                datagrams.push_front(back);
            }
            let is_short = datagram.len() < full;
            let _ = quic.datagrams().send(datagram, true);
            // QUIC would put short ones into one packet, where a piece and its parity would be lost together.
            if is_short {
                break;
            }
        }
    }
}

/// Its thread ends when it is dropped.
pub struct Offload {
    bundles: mpsc::Sender<VecDeque<Bytes>>,
    unsent: Arc<AtomicUsize>,
}

impl Offload {
    pub fn start(
        quic: Arc<Mutex<quinn_proto::Connection>>,
        sender: SocketWriter,
    ) -> io::Result<Offload> {
        let (bundles, mut waiting) = mpsc::channel(BUNDLES_MAX);
        let unsent = Arc::new(AtomicUsize::new(0));
        let offload = Offload { bundles, unsent: unsent.clone() };
        std::thread::Builder::new().name("offload".to_owned()).spawn(move || {
            let mut batch = Batch::default();
            while let Some(mut datagrams) = waiting.blocking_recv() {
                while seal(&mut quic.lock(), &mut datagrams, sender.batch_max(), &mut batch) {
                    while sender.try_send(&batch).is_err() && !waiting.is_closed() {
                        sender.wait_for_room();
                    }
                }
                unsent.fetch_sub(1, Release);
            }
        })?;
        Ok(offload)
    }

    /// While it is, a datagram that was sent some other way would pass those that it holds.
    pub fn is_busy(&self) -> bool {
        self.unsent.load(Acquire) > 0
    }

    /// Takes all of `datagrams`.
    pub async fn send(&self, datagrams: &mut VecDeque<Bytes>) -> io::Result<()> {
        if datagrams.is_empty() {
            return Ok(());
        }
        self.unsent.fetch_add(1, Relaxed);
        let bundle = std::mem::replace(datagrams, VecDeque::with_capacity(datagrams.len()));
        let sent = self.bundles.send(bundle).await;
        sent.map_err(|_| io::Error::other("the thread that sends has stopped"))
    }
}
