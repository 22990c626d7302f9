//! Typed messages over any byte stream, in the encoding of [`causeway_wire::codec`].

use std::io;
use std::marker::PhantomData;

use bytes::{Buf, BytesMut};
use causeway_wire::codec::{self, LENGTH_BYTES};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

use crate::Stream;

const READ_BYTES: usize = 4096;

/// The two typed halves of any byte stream. For a mesh stream, use [`Stream::messages`].
pub fn messages<In, Out, S: AsyncRead + AsyncWrite>(
    stream: S,
) -> (MessageReader<In, ReadHalf<S>>, MessageWriter<Out, WriteHalf<S>>) {
    let (reader, writer) = tokio::io::split(stream);
    (MessageReader::new(reader), MessageWriter::new(writer))
}

pub struct MessageReader<T, R = Stream> {
    stream: R,
    buffer: BytesMut,
    message: PhantomData<fn() -> T>,
}

impl<T, R> MessageReader<T, R> {
    pub fn new(stream: R) -> Self {
        Self { stream, buffer: BytesMut::new(), message: PhantomData }
    }

    pub fn get_ref(&self) -> &R {
        &self.stream
    }

    /// Goes on with messages of another type.
    pub fn cast<U>(self) -> MessageReader<U, R> {
        MessageReader { stream: self.stream, buffer: self.buffer, message: PhantomData }
    }

    /// The stream, and the bytes that were read from it past the last message.
    pub fn into_parts(self) -> (R, BytesMut) {
        (self.stream, self.buffer)
    }
}

impl<T: DeserializeOwned, R: AsyncRead + Unpin> MessageReader<T, R> {
    /// The next message, or `None` at a clean end of the stream. Safe to cancel.
    pub async fn receive(&mut self) -> io::Result<Option<T>> {
        loop {
            let mut wanted = READ_BYTES;
            if let Some((prefix, rest)) = self.buffer.split_first_chunk() {
                let length = codec::length(*prefix)?;
                if let Some(body) = rest.get(..length) {
                    let message = codec::decode(body)?;
                    self.buffer.advance(LENGTH_BYTES + length);
                    return Ok(Some(message));
                }
                // Memory follows what has arrived, not what the peer announces.
                wanted = wanted.max((length - rest.len()).min(rest.len()));
            }
            self.buffer.reserve(wanted);
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return match self.buffer.is_empty() {
                    true => Ok(None),
                    false => Err(ended("the stream ended inside a message")),
                };
            }
        }
    }

    /// The next message, where the end of the stream is an error. Safe to cancel.
    pub async fn expect(&mut self) -> io::Result<T> {
        self.receive().await?.ok_or_else(|| ended("the peer closed the stream"))
    }
}

fn ended(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, cause)
}

pub struct MessageWriter<T, W = Stream> {
    stream: W,
    unwritten: BytesMut,
    message: PhantomData<fn(T)>,
}

impl<T, W> MessageWriter<T, W> {
    pub fn new(stream: W) -> Self {
        Self { stream, unwritten: BytesMut::new(), message: PhantomData }
    }

    pub fn get_ref(&self) -> &W {
        &self.stream
    }

    /// Goes on with messages of another type.
    pub fn cast<U>(self) -> MessageWriter<U, W> {
        MessageWriter { stream: self.stream, unwritten: self.unwritten, message: PhantomData }
    }

    /// The stream. What a cancelled `send` left unwritten is lost.
    pub fn into_inner(self) -> W {
        self.stream
    }
}

impl<T: Serialize, W: AsyncWrite + Unpin> MessageWriter<T, W> {
    /// Waits only while the stream pushes back. If it is cancelled after it began, the message
    /// still goes out whole, with the next call.
    pub async fn send(&mut self, message: &T) -> io::Result<()> {
        self.queue(message)?;
        self.flush().await
    }

    /// Keeps a message for the next [`Self::send`] or [`Self::flush`], and says how many bytes now wait.
    pub fn queue(&mut self, message: &T) -> io::Result<usize> {
        let body = codec::encode(message);
        let prefix = u32::try_from(body.len()).unwrap_or(u32::MAX).to_le_bytes();
        codec::length(prefix)?;
        self.unwritten.extend_from_slice(&prefix);
        self.unwritten.extend_from_slice(&body);
        Ok(self.unwritten.len())
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.unwritten).await?;
        self.stream.flush().await
    }

    /// Ends this direction. On a mesh stream, returns once the peer's host has all that was sent.
    pub async fn finish(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.unwritten).await?;
        self.stream.shutdown().await
    }
}
