//! Reads what an earlier release stored, whose types lack the fields that were added since.
//!
//! Postcard writes no field names, so a missing field cannot be seen. A field that format 4 of the
//! registrars' log added is therefore marked `#[serde(deserialize_with = "stored::since_4")]`. It
//! takes its default, and no bytes, while [`upgrade`] reads an older format.
//!
//! Variants are stored by position, so a new one goes last, and none is removed.

use std::cell::Cell;
use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::codec;

/// The format in which the registrars' log is written.
pub const FORMAT: u32 = 9;

thread_local! {
    static READING: Cell<u32> = const { Cell::new(FORMAT) };
}

/// Turns a `T` that was encoded in `format` into today's encoding.
pub fn upgrade<T: Serialize + DeserializeOwned>(format: u32, bytes: &[u8]) -> io::Result<Vec<u8>> {
    READING.set(format);
    let value = codec::decode::<T>(bytes);
    READING.set(FORMAT);
    Ok(codec::encode(&value?))
}

/// Whether what is being read is older than this format.
pub fn is_before(format: u32) -> bool {
    READING.get() < format
}

pub fn since_2<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(2, input)
}

pub fn since_4<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(4, input)
}

pub fn since_5<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(5, input)
}

pub fn since_6<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(6, input)
}

pub fn since_7<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(7, input)
}

pub fn since_8<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(8, input)
}

pub fn since_9<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    input: D,
) -> Result<T, D::Error> {
    since(9, input)
}

/// For a field that names a format. Before 8 there was none, so it is the one that is being read.
pub fn format<'de, D: Deserializer<'de>>(input: D) -> Result<u32, D::Error> {
    if is_before(8) { Ok(READING.get()) } else { u32::deserialize(input) }
}

fn since<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    format: u32,
    input: D,
) -> Result<T, D::Error> {
    if is_before(format) { Ok(T::default()) } else { T::deserialize(input) }
}
