//! Knows any cluster's private keys by their text, since a copy can have any name and lie anywhere.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use flate2::read::MultiGzDecoder;

use crate::descriptors::path_of;

/// How much of a file's start is searched. A credential has about 1.3 KB.
pub const SEARCHED_BYTES_MAX: u64 = 64 << 10;

/// Of a tar archive, the first so many members are searched too, if they are this small.
const SEARCHED_MEMBERS_MAX: usize = 20_000;
const MEMBER_BYTES_MAX: u64 = 8 << 10;

/// The tar library keeps a member's long name in memory, however long a cloud has made it.
const MEMBER_READ_BYTES_MAX: u64 = 1 << 20;

/// Of what `gzip` has packed, so much is unpacked and searched. That holds the credentials of a large site many times over.
const UNPACKED_BYTES_MAX: u64 = 1 << 20;
const GZIP_START: &[u8] = b"\x1f\x8b\x08";

/// How PEM spells the algorithm and the start of the secret in a PKCS #8 key for Ed25519 (RFC 8410).
const KEY_START: &[u8] = b"BQYDK2VwBCIEI";

/// In doubt, it is one. The descriptor need not be open for reading.
pub fn is_key(file: &File) -> bool {
    holds_key(file).unwrap_or(true)
}

pub fn holds_key(file: &File) -> io::Result<bool> {
    search(file, |file, start| {
        Ok(has_key(start)
            || archives_key(file)?
            || start.starts_with(GZIP_START) && packs_key(file)?)
    })
}

/// Cheap enough for each read and write.
pub fn starts_with_key(file: &File) -> io::Result<bool> {
    search(file, |_, start| Ok(has_key(start)))
}

fn search(file: &File, test: impl Fn(&File, &[u8]) -> io::Result<bool>) -> io::Result<bool> {
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.len() < KEY_START.len() as u64 {
        return Ok(false);
    }
    let length = metadata.len().min(SEARCHED_BYTES_MAX);
    if let Ok(start) = read_start(file, length) {
        return test(file, &start);
    }
    match File::open(path_of(file)) {
        Ok(file) => test(&file, &read_start(&file, length)?),
        // Nor can a node read it, until its mode has changed and it is searched again.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
        Err(error) => Err(error),
    }
}

fn read_start(file: &File, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length as usize);
    rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), 0)?;
    Ok(bytes)
}

fn has_key(bytes: &[u8]) -> bool {
    memchr::memmem::find(bytes, KEY_START).is_some()
}

fn archives_key(file: &File) -> io::Result<bool> {
    let allowance = Cell::new(MEMBER_READ_BYTES_MAX);
    let mut archive = tar::Archive::new(Cursor { file, offset: 0, allowance: &allowance });
    let search = |member: io::Result<tar::Entry<_>>| {
        allowance.set(MEMBER_READ_BYTES_MAX);
        let (mut member, mut bytes) = (member?, Vec::new());
        if member.size() <= MEMBER_BYTES_MAX {
            member.read_to_end(&mut bytes)?;
        }
        io::Result::Ok(has_key(&bytes))
    };
    let mut members = archive.entries_with_seek()?.take(SEARCHED_MEMBERS_MAX).map(search);
    match members.find(|found| !matches!(found, Ok(false))) {
        // Only the system's errors leave a doubt. The others say that the rest is no archive.
        Some(Err(error)) if error.raw_os_error().is_none() => Ok(false),
        found => found.unwrap_or(Ok(false)),
    }
}

fn packs_key(file: &File) -> io::Result<bool> {
    let (allowance, mut bytes) = (Cell::new(UNPACKED_BYTES_MAX), Vec::new());
    let unpacked = MultiGzDecoder::new(Cursor { file, offset: 0, allowance: &allowance });
    match unpacked.take(UNPACKED_BYTES_MAX).read_to_end(&mut bytes) {
        Err(error) if error.raw_os_error().is_some() => Err(error),
        // A stream that is damaged, or still being written, gives what came before.
        _ => Ok(has_key(&bytes)),
    }
}

/// Reads a file without moving its descriptor's offset, which others share.
struct Cursor<'a> {
    file: &'a File,
    offset: u64,
    /// The file seems to end after so many more bytes.
    allowance: &'a Cell<u64>,
}

impl Read for Cursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let room = buffer.len().min(self.allowance.get() as usize);
        let length = self.file.read_at(&mut buffer[..room], self.offset)?;
        self.allowance.update(|left| left - length as u64);
        self.offset += length as u64;
        Ok(length)
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let SeekFrom::Current(step) = to else { return Err(io::ErrorKind::Unsupported.into()) };
        let offset = self.offset.checked_add_signed(step).filter(|&it| it < i64::MAX as u64 / 2);
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sparse archive of a member of this size, and then one with this text.
    fn archive(first_bytes: u64, text: &[u8]) -> File {
        let header = |size| {
            let mut header = tar::Header::new_gnu();
            header.set_size(size);
            header.set_cksum();
            *header.as_bytes()
        };
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&header(first_bytes), 0).unwrap();
        let second = [&header(text.len() as u64), text, &[0; 2048]].concat();
        file.write_all_at(&second, 512 + first_bytes).unwrap();
        file
    }

    #[test]
    fn a_key_is_found_behind_a_member_of_any_size() {
        // From 8 GiB a size is not written in octal.
        for size in [1 << 20, 8 << 30] {
            assert!(holds_key(&archive(size, KEY_START)).unwrap());
            assert!(!holds_key(&archive(size, b"a model's input")).unwrap());
        }
    }

    #[test]
    fn a_key_is_found_in_a_gzip_stream_even_if_that_is_cut_short() {
        for (text, is_key) in [(KEY_START, true), (b"a model's input", false)] {
            let (mut packed, file) = (Vec::new(), tempfile::tempfile().unwrap());
            let plain = [&[b'7'; 500_000], text, &[b'7'; 100]].concat();
            flate2::read::GzEncoder::new(&plain[..], Default::default())
                .read_to_end(&mut packed)
                .unwrap();
            for length in [packed.len() - 6, packed.len()] {
                file.write_all_at(&packed[..length], 0).unwrap();
                assert_eq!(holds_key(&file).unwrap(), is_key);
            }
        }
    }

    #[test]
    fn a_file_that_is_no_archive_or_only_part_of_one_is_no_key() {
        let (data, cut) = (tempfile::tempfile().unwrap(), archive(1 << 20, KEY_START));
        data.write_all_at(&[b'7'; 100_000], 0).unwrap();
        cut.set_len((1 << 20) + 700).unwrap();
        assert!(!holds_key(&data).unwrap() && !holds_key(&cut).unwrap());
    }
}
