//! Moves bytes between a blocking descriptor and a stream, packed and checked on threads of their own.

use std::io::{self, Read, Write};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;

use crate::chunk::{Effort, HEAD_BYTES, Head, PLAIN_BYTES_MAX, Packer, Unpacker, last_chunk};
use crate::pages::{Known, Pool};
use crate::parallel::{HELPERS_MAX, map_in_order};

/// Chunks between the thread and the stream. With those in their hands it bounds a transfer's memory.
const QUEUED_CHUNKS_MAX: usize = 4;

/// A restorer may spend two round trips opening a served program. Up to 16 MiB wait for it here,
/// so that the stream's window opens meanwhile.
const RECEIVED_CHUNKS_MAX: usize = 64;

/// An idle link takes about this many chunks at once, so until then an empty queue says nothing of its rate.
const FIRST_CHUNKS: u64 = 32;

/// With this much of an image a restorer can start and open its files.
const EARLY_BYTES: usize = 128 << 10;

/// A sender that has left its stream idle for this long is not using its share of the link.
const IDLE_MAX: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub plain_bytes: u64,
    /// What they became on the stream.
    pub packed_bytes: u64,
}

impl std::ops::AddAssign for Sent {
    fn add_assign(&mut self, more: Sent) {
        self.plain_bytes += more.plain_bytes;
        self.packed_bytes += more.packed_bytes;
    }
}

pub async fn joined<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// A sender's place among those that share a link. `()` waits for nobody.
#[allow(async_fn_in_trait)]
pub trait Turn {
    /// Waits until the bulk may be sent. A small transfer does not ask.
    async fn wait(&self) {}

    /// Lets the next sender begin. This is called once.
    fn pass_on(&self) {}
}

impl Turn for () {}

/// The next chunk's plain bytes, unless the input has ended.
pub fn read_chunk(input: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut plain = Vec::with_capacity(PLAIN_BYTES_MAX);
    input.take(PLAIN_BYTES_MAX as u64).read_to_end(&mut plain)?;
    Ok((!plain.is_empty()).then_some(plain))
}

/// Sends all that `input` gives. The receiver does not learn that this was all until `at_end` has passed.
pub async fn send<R: Read + Send + 'static>(
    input: R,
    known: Arc<Known>,
    turn: &impl Turn,
    at_end: impl FnOnce(R) -> io::Result<()> + Send + 'static,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Sent> {
    // Hard work on a chunk is free while the link has others, and would starve it otherwise.
    let effort = |number, queued| {
        if number < FIRST_CHUNKS || queued > 0 { Effort::Best } else { Effort::Fast }
    };
    send_with(effort, input, known, turn, at_end, stream).await
}

/// `effort` is given a chunk's number, and how many chunks wait for the stream.
async fn send_with<R: Read + Send + 'static>(
    effort: fn(u64, usize) -> Effort,
    mut input: R,
    known: Arc<Known>,
    turn: &impl Turn,
    at_end: impl FnOnce(R) -> io::Result<()> + Send + 'static,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Sent> {
    let (queue, mut chunks) = mpsc::channel(QUEUED_CHUNKS_MAX);
    let packing = spawn_blocking(move || {
        let (queue, mut sent) = (&queue, Sent::default());
        let enqueue = |chunk| queue.blocking_send(chunk).or(Err(io::ErrorKind::BrokenPipe.into()));
        let new_worker = || {
            let mut packer = Packer::new(known.clone())?;
            Ok(move |number, plain: Vec<u8>| {
                let effort = effort(number, QUEUED_CHUNKS_MAX - queue.capacity());
                Ok((plain.len(), packer.pack(number, &plain, effort)))
            })
        };
        let drain = |(plain_bytes, chunk): (usize, Vec<u8>)| {
            sent += Sent { plain_bytes: plain_bytes as u64, packed_bytes: chunk.len() as u64 };
            enqueue(chunk)
        };
        let count = map_in_order(HELPERS_MAX, || read_chunk(&mut input), new_worker, drain)?;
        at_end(input)?;
        enqueue(last_chunk(count)).map(|()| sent)
    });
    let (mut awaited, mut held) = (Some(turn), Some(turn));
    let (mut written, mut idle, mut idle_since) = (0, Duration::ZERO, Instant::now());
    while let Some(chunk) = chunks.recv().await {
        if awaited.is_none() {
            idle += idle_since.elapsed();
            held.take_if(|_| idle > IDLE_MAX).inspect(|turn| turn.pass_on());
        } else if let Some(turn) = awaited.take_if(|_| written >= EARLY_BYTES) {
            turn.wait().await;
        }
        stream.write_all(&chunk).await?;
        (written, idle_since) = (written + chunk.len(), Instant::now());
    }
    held.inspect(|turn| turn.pass_on());
    stream.flush().await?;
    joined(packing).await
}

/// Sends bytes of which the receiver holds none.
pub async fn send_whole(
    input: impl Read + Send + 'static,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Sent> {
    send(input, Arc::default(), &(), |_| Ok(()), stream).await
}

/// Sends bytes that are packed already.
pub async fn send_packed(
    input: impl Read + Send + 'static,
    stream: &mut (impl AsyncWrite + Unpin),
) -> io::Result<Sent> {
    send_with(|_, _| Effort::None, input, Arc::default(), &(), |_| Ok(()), stream).await
}

/// Checks each chunk that `source` gives, and writes its plain bytes, up to `bytes_max` in all.
fn unpack(
    source: impl FnMut() -> io::Result<Option<(Head, Vec<u8>)>> + Send,
    pool: Arc<RwLock<Pool>>,
    output: &mut (impl Write + Send),
    mut bytes_max: u64,
) -> io::Result<()> {
    let new_worker = || {
        let mut unpacker = Unpacker::new(pool.clone())?;
        Ok(move |number, (head, body)| unpacker.unpack(number, head, body))
    };
    let drain = |plain: Vec<u8>| {
        bytes_max = bytes_max.checked_sub(plain.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
        output.write_all(&plain)
    };
    map_in_order(HELPERS_MAX, source, new_worker, drain).map(drop)
}

pub fn read_stored_chunk(input: &mut impl Read) -> io::Result<(Head, Vec<u8>)> {
    let mut head = [0; HEAD_BYTES];
    input.read_exact(&mut head)?;
    let head = Head::decode(head)?;
    let mut body = vec![0; head.body_bytes];
    input.read_exact(&mut body)?;
    Ok((head, body))
}

/// Writes the plain bytes of a transfer that was kept.
pub fn unpack_stored(
    mut input: impl Read + Send,
    output: &mut (impl Write + Send),
) -> io::Result<()> {
    let mut has_ended = false;
    let source = || {
        if has_ended {
            return Ok(None);
        }
        let (head, body) = read_stored_chunk(&mut input)?;
        has_ended = head.is_last();
        Ok(Some((head, body)))
    };
    unpack(source, Arc::default(), output, u64::MAX)
}

/// Writes one transfer of at most `bytes_max` to `output`, and returns that once all has been checked.
pub async fn receive<W: Write + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    pool: Arc<RwLock<Pool>>,
    mut output: W,
    bytes_max: u64,
) -> io::Result<W> {
    let (queue, mut chunks) = mpsc::channel::<(Head, Vec<u8>)>(RECEIVED_CHUNKS_MAX);
    let unpacking = spawn_blocking(move || {
        unpack(|| Ok(chunks.blocking_recv()), pool, &mut output, bytes_max).map(|()| output)
    });
    loop {
        let mut head = [0; HEAD_BYTES];
        stream.read_exact(&mut head).await?;
        let head = Head::decode(head)?;
        let mut body = Vec::with_capacity(head.body_bytes);
        let mut rest = (&mut *stream).take(head.body_bytes as u64);
        while body.len() < head.body_bytes {
            if rest.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        if queue.send((head, body)).await.is_err() || head.is_last() {
            drop(queue);
            return joined(unpacking).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Stretches of noise and of text, so that some chunks compress and some do not.
    fn sample(random: &mut StdRng) -> Vec<u8> {
        let mut bytes = Vec::new();
        for _ in 0..random.random_range(0..4) {
            let (length, alphabet) =
                (random.random_range(1..400_000), [3, 255][random.random_range(0..2)]);
            bytes.extend((0..length).map(|_| random.random_range(0..=alphabet)));
        }
        bytes
    }

    /// Sends `bytes` to a receiver that holds some of their pages.
    async fn packed(bytes: &[u8], random: &mut StdRng) -> (Vec<u8>, Arc<RwLock<Pool>>) {
        let (mut known, mut pool, mut wire) = (Known::default(), Pool::default(), Vec::new());
        let share = [0.0, 0.3, 1.0][random.random_range(0..3)];
        for page in bytes.as_chunks().0.iter().filter(|_| random.random_bool(share)) {
            known.keys.insert(known.seed.key(page));
            pool.insert(known.seed.key(page), page);
        }
        send(io::Cursor::new(bytes.to_vec()), known.into(), &(), |_| Ok(()), &mut wire)
            .await
            .unwrap();
        (wire, Arc::new(pool.into()))
    }

    #[tokio::test]
    async fn damage_is_an_error_and_never_other_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..30 {
            let bytes = sample(&mut random);
            let (wire, pool) = packed(&bytes, &mut random).await;
            assert!(
                receive(&mut &wire[..], pool.clone(), Vec::new(), u64::MAX).await.unwrap() == bytes
            );
            for round in 0..20 {
                let mut wire = wire.clone();
                let at =
                    random.random_range(0..if round % 2 == 0 { HEAD_BYTES } else { wire.len() });
                match round % 3 {
                    0 => wire.truncate(at),
                    _ => wire[at] ^= 1 << random.random_range(0..8),
                }
                let received = receive(&mut &wire[..], pool.clone(), Vec::new(), u64::MAX).await;
                assert!(received.is_err() || received.is_ok_and(|received| received == bytes));
            }
        }
    }

    #[tokio::test]
    async fn two_pages_with_one_key_are_an_error() {
        let (mut known, mut pool, mut wire) = (Known::default(), Pool::default(), Vec::new());
        let key = known.seed.key(&[1; 4096]);
        known.keys.insert(key);
        pool.insert(key, &[2; 4096]);
        send(&[1; 4096][..], known.into(), &(), |_| Ok(()), &mut wire).await.unwrap();
        assert!(
            receive(&mut &wire[..], Arc::new(pool.into()), Vec::new(), u64::MAX).await.is_err()
        );
    }

    #[tokio::test]
    async fn a_transfer_whose_end_is_withheld_is_incomplete() {
        let mut wire = Vec::new();
        let refuse = |_| Err(io::ErrorKind::BrokenPipe.into());
        assert!(send(&b"image"[..], Arc::default(), &(), refuse, &mut wire).await.is_err());
        assert!(receive(&mut &wire[..], Arc::default(), Vec::new(), u64::MAX).await.is_err());
    }

    /// Gives noise slowly, until it has passed its turn on.
    struct Slow(Arc<AtomicBool>);

    impl Turn for Slow {
        fn pass_on(&self) {
            assert!(!self.0.swap(true, Ordering::SeqCst));
        }
    }

    impl Read for Slow {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            std::thread::sleep(Duration::from_millis(1));
            StdRng::seed_from_u64(1).fill(buffer);
            Ok(if self.0.load(Ordering::SeqCst) { 0 } else { buffer.len() })
        }
    }

    #[tokio::test]
    async fn a_sender_that_cannot_fill_its_stream_passes_its_turn_on_early() {
        let passed = Arc::new(AtomicBool::new(false));
        let (input, turn) = (Slow(passed.clone()).take(4 << 30), Slow(passed));
        let sent = send(input, Arc::default(), &turn, |_| Ok(()), &mut tokio::io::sink()).await;
        assert!(sent.unwrap().plain_bytes < 4 << 30);
    }

    #[tokio::test]
    async fn more_than_was_announced_is_refused() {
        let mut wire = Vec::new();
        send_whole(&[7; 1000][..], &mut wire).await.unwrap();
        assert!(receive(&mut &wire[..], Arc::default(), Vec::new(), 999).await.is_err());
    }
}
