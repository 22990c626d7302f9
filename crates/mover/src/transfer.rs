//! Moves bytes between a blocking descriptor and a stream, packed and checked on a thread of their own.

use std::io::{self, Read, Write};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::chunk::{HEAD_BYTES, Head, PLAIN_BYTES_MAX, Packer, Unpacker};

/// Chunks between the thread and the stream. With those in their hands it bounds a transfer's memory.
const QUEUED_CHUNKS_MAX: usize = 4;

/// How far one rank's image has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Bytes of the rank's memory.
    pub image_bytes: u64,
    /// What they became on the stream.
    pub sent_bytes: u64,
}

pub async fn joined<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Sends all that `input` gives. The receiver does not learn that this was all until `at_end` has passed.
pub async fn send<R: Read + Send + 'static>(
    mut input: R,
    at_end: impl FnOnce(R) -> io::Result<()> + Send + 'static,
    stream: &mut (impl AsyncWrite + Unpin),
    mut report: impl FnMut(Progress),
) -> io::Result<Progress> {
    let (queue, mut chunks) = mpsc::channel(QUEUED_CHUNKS_MAX);
    let packing = spawn_blocking(move || {
        let mut packer = Packer::new()?;
        let enqueue = |chunk| queue.blocking_send(chunk).or(Err(io::ErrorKind::BrokenPipe));
        loop {
            let mut chunk = Vec::with_capacity(HEAD_BYTES + PLAIN_BYTES_MAX);
            chunk.resize(HEAD_BYTES, 0);
            let plain_bytes = (&mut input).take(PLAIN_BYTES_MAX as u64).read_to_end(&mut chunk)?;
            if plain_bytes == 0 {
                at_end(input)?;
                return io::Result::Ok(enqueue((0, packer.pack(chunk, false)))?);
            }
            enqueue((plain_bytes, packer.pack(chunk, true)))?;
        }
    });
    let mut progress = Progress::default();
    while let Some((plain_bytes, chunk)) = chunks.recv().await {
        stream.write_all(&chunk).await?;
        progress.image_bytes += plain_bytes as u64;
        progress.sent_bytes += chunk.len() as u64;
        report(progress);
    }
    joined(packing).await?;
    stream.flush().await?;
    Ok(progress)
}

/// Writes one transfer of at most `bytes_max` to `output`, and returns that once all has been checked.
pub async fn receive<W: Write + Send + 'static>(
    stream: &mut (impl AsyncRead + Unpin),
    mut output: W,
    mut bytes_max: u64,
) -> io::Result<W> {
    let (queue, mut chunks) = mpsc::channel::<(Head, Vec<u8>)>(QUEUED_CHUNKS_MAX);
    let unpacking = spawn_blocking(move || {
        let mut unpacker = Unpacker::new()?;
        while let Some((head, body)) = chunks.blocking_recv() {
            let plain = unpacker.unpack(head, body)?;
            bytes_max =
                bytes_max.checked_sub(plain.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
            output.write_all(&plain)?;
        }
        Ok(output)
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

    async fn packed(bytes: &[u8]) -> Vec<u8> {
        let mut wire = Vec::new();
        send(io::Cursor::new(bytes.to_vec()), |_| Ok(()), &mut wire, |_| {}).await.unwrap();
        wire
    }

    #[tokio::test]
    async fn damage_is_an_error_and_never_other_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20 {
            let bytes = sample(&mut random);
            let wire = packed(&bytes).await;
            assert!(receive(&mut &wire[..], Vec::new(), u64::MAX).await.unwrap() == bytes);
            for round in 0..20 {
                let mut wire = wire.clone();
                let at =
                    random.random_range(0..if round % 2 == 0 { HEAD_BYTES } else { wire.len() });
                match round % 3 {
                    0 => wire.truncate(at),
                    _ => wire[at] ^= 1 << random.random_range(0..8),
                }
                let received = receive(&mut &wire[..], Vec::new(), u64::MAX).await;
                assert!(received.is_err() || received.is_ok_and(|received| received == bytes));
            }
        }
    }

    #[tokio::test]
    async fn a_transfer_whose_end_is_withheld_is_incomplete() {
        let mut wire = Vec::new();
        let refuse = |_| Err(io::ErrorKind::BrokenPipe.into());
        assert!(send(&b"image"[..], refuse, &mut wire, |_| {}).await.is_err());
        assert!(receive(&mut &wire[..], Vec::new(), u64::MAX).await.is_err());
    }

    #[tokio::test]
    async fn more_than_was_announced_is_refused() {
        let wire = packed(&[7; 1000]).await;
        assert!(receive(&mut &wire[..], Vec::new(), 999).await.is_err());
    }
}
