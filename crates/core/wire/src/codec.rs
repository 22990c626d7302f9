//! The encoding of control messages: postcard, behind a length on a byte stream.

use std::io::{self, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most bytes in one control message.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// The bytes of the little-endian length before each message on a stream.
pub const LENGTH_BYTES: usize = 4;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("control messages hold only types that postcard can encode")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// A message with its length before it.
pub fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = encode(value);
    [&(body.len() as u32).to_le_bytes(), body.as_slice()].concat()
}

/// As [`frame`], without the heap. `None` if `room` is too small.
pub fn frame_in<'a>(value: &impl Serialize, room: &'a mut [u8]) -> Option<&'a [u8]> {
    let (prefix, body) = room.split_first_chunk_mut::<LENGTH_BYTES>()?;
    let length = postcard::to_slice(value, body).ok()?.len();
    *prefix = (length as u32).to_le_bytes();
    Some(&room[..LENGTH_BYTES + length])
}

/// The size of the message that follows `prefix`, if it is within the limit.
pub fn length(prefix: [u8; LENGTH_BYTES]) -> io::Result<usize> {
    let length = u32::from_le_bytes(prefix) as usize;
    if length > MESSAGE_BYTES_MAX {
        let cause =
            format!("a control message of {length} bytes passes the limit of {MESSAGE_BYTES_MAX}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    Ok(length)
}

/// Removes the first message from `buffer`, once all of it is there.
pub fn take<T: DeserializeOwned>(buffer: &mut Vec<u8>) -> io::Result<Option<T>> {
    let Some((prefix, rest)) = buffer.split_first_chunk() else { return Ok(None) };
    let length = length(*prefix)?;
    let Some(body) = rest.get(..length) else { return Ok(None) };
    let message = decode(body)?;
    buffer.drain(..LENGTH_BYTES + length);
    Ok(Some(message))
}

/// Waits for one message.
pub fn read<T: DeserializeOwned>(stream: &mut impl Read) -> io::Result<T> {
    let mut prefix = [0; LENGTH_BYTES];
    stream.read_exact(&mut prefix)?;
    let mut body = vec![0; length(prefix)?];
    stream.read_exact(&mut body)?;
    decode(&body)
}
