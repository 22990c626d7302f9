//! Searches compressed files for keys. That can take seconds, so each version of a file is searched once.

use std::cell::Cell;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use liblzma::stream::{CONCATENATED, Stream};
use zip::ZipArchive;
use zip::result::ZipError;

use super::readers::{Cursor, Rationed, Skipping};
use super::{
    MEMBER_BYTES_MAX, MEMBER_READ_BYTES_MAX, SEARCHED_MEMBERS_MAX, archives_key, has_key,
    member_has_key, no_key, read_some,
};
use crate::protocol::{FileTime, Stat};

/// So much of any stream is searched. That holds the credentials of a large site many times over.
const START_BYTES_MAX: u64 = 1 << 20;

/// A stream that is a tar archive is followed so far.
const ARCHIVE_BYTES_MAX: u64 = 1 << 30;

/// As much as zstd allows by default, and twice what `xz -9` needs.
const DECODER_BYTES_MAX: u64 = 128 << 20;

/// The list of a zip file's members is kept in memory. This is enough for about 150,000.
const LIST_BYTES_MAX: u64 = 16 << 20;

const VERDICTS_MAX: usize = 1 << 16;

type Version = (u64, u64, u64, FileTime, Duration);

/// A verdict's lock is held during the search, so that other nodes wait for it and do not repeat it.
type Verdict = Arc<Mutex<Option<bool>>>;

static VERDICTS: LazyLock<Mutex<HashMap<Version, Verdict>>> = LazyLock::new(Mutex::default);

pub enum Format {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
    Zip,
}

impl Format {
    pub fn of(start: &[u8]) -> Option<Self> {
        match start {
            [0x1f, 0x8b, 8, ..] => Some(Self::Gzip),
            [b'B', b'Z', b'h', ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Some(Self::Xz),
            // The second is a frame to skip, with which `pzstd` begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            [b'P', b'K', 3, 4, ..] => Some(Self::Zip),
            _ => None,
        }
    }
}

/// Whether a file that begins with `start` is compressed and holds a key.
pub fn packs_key(file: &File, start: &[u8]) -> io::Result<bool> {
    let Some(format) = Format::of(start) else { return Ok(false) };
    once(file, || packs_key_within(file, format, ARCHIVE_BYTES_MAX))
}

/// Unpacks only so much of a stream.
pub fn packs_key_within(file: &File, format: Format, bytes_max: u64) -> io::Result<bool> {
    let packed = Cursor::new(file).take(bytes_max);
    match format {
        Format::Gzip => unpacks_key(flate2::read::MultiGzDecoder::new(packed)),
        Format::Bzip2 => unpacks_key(bzip2::read::MultiBzDecoder::new(packed)),
        Format::Xz => {
            let decoder = Stream::new_stream_decoder(DECODER_BYTES_MAX, CONCATENATED)?;
            unpacks_key(liblzma::read::XzDecoder::new_stream(packed, decoder))
        }
        Format::Zstd => unpacks_key(zstd::Decoder::new(packed)?),
        Format::Zip => zips_key(file),
    }
}

fn once(file: &File, search: impl FnOnce() -> io::Result<bool>) -> io::Result<bool> {
    let stat = Stat::from(&file.metadata()?);
    if !stat.has_settled() {
        return search();
    }
    let mut verdicts = VERDICTS.lock().unwrap();
    if verdicts.len() >= VERDICTS_MAX {
        verdicts.clear();
    }
    let verdict = verdicts.entry(stat.version()).or_default().clone();
    drop(verdicts);
    let mut verdict = verdict.lock().unwrap();
    let is_key = verdict.map_or_else(search, Ok)?;
    Ok(*verdict.insert(is_key))
}

fn unpacks_key(unpacked: impl Read) -> io::Result<bool> {
    let mut unpacked = unpacked.take(ARCHIVE_BYTES_MAX);
    let start = read_some(&mut unpacked, START_BYTES_MAX)?;
    let has_more = start.len() as u64 == START_BYTES_MAX;
    Ok(has_key(&start) || has_more && archives_key(Skipping::new(start.chain(unpacked)))?)
}

fn zips_key(file: &File) -> io::Result<bool> {
    let no_member = |error| match error {
        ZipError::Io(error) => no_key(error),
        _ => Ok(false),
    };
    let allowance = Cell::new(LIST_BYTES_MAX);
    let bytes = Rationed { bytes: BufReader::new(Cursor::new(file)), allowance: &allowance };
    let mut archive = match ZipArchive::new(bytes) {
        Ok(archive) => archive,
        Err(error) => return no_member(error),
    };
    for index in 0..archive.len().min(SEARCHED_MEMBERS_MAX) {
        allowance.set(MEMBER_READ_BYTES_MAX);
        let is_key = match archive.by_index(index) {
            Ok(member) => member.size() <= MEMBER_BYTES_MAX && member_has_key(member)?,
            Err(error) => no_member(error)?,
        };
        if is_key {
            return Ok(true);
        }
    }
    Ok(false)
}
