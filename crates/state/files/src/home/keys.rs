//! Knows any cluster's private keys by their text, since a copy can have any name and lie anywhere.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::descriptors::path_of;

/// How much of a file's start is searched. A credential has about 1.3 KB.
pub const SEARCHED_BYTES_MAX: u64 = 64 << 10;

/// Of a tar archive, the first so many members are searched too, if they are this small.
const SEARCHED_MEMBERS_MAX: usize = 20_000;
const MEMBER_BYTES_MAX: u64 = 8 << 10;
const TAR_BLOCK_BYTES: u64 = 512;

/// How PEM spells the algorithm and the start of the secret in a PKCS #8 key for Ed25519 (RFC 8410).
const KEY_START: &[u8] = b"BQYDK2VwBCIEI";

/// In doubt, it is one. The descriptor need not be open for reading.
pub fn is_key(file: &File) -> bool {
    holds_key(file).unwrap_or(true)
}

pub fn holds_key(file: &File) -> io::Result<bool> {
    search(file, |file, start| Ok(has_key(start) || archives_key(file)?))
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
    if let Ok(start) = read(file, 0, length) {
        return test(file, &start);
    }
    match File::open(path_of(file)) {
        Ok(file) => test(&file, &read(&file, 0, length)?),
        // Nor can a node read it, until its mode has changed and it is searched again.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(false),
        Err(error) => Err(error),
    }
}

fn read(file: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    file.read_at(&mut bytes, offset).map(|read| bytes.truncate(read)).map(|()| bytes)
}

fn has_key(bytes: &[u8]) -> bool {
    memchr::memmem::find(bytes, KEY_START).is_some()
}

fn archives_key(file: &File) -> io::Result<bool> {
    let mut offset = 0;
    for _ in 0..SEARCHED_MEMBERS_MAX {
        let Some(size) = member_size(&read(file, offset, TAR_BLOCK_BYTES)?) else { break };
        offset += TAR_BLOCK_BYTES;
        if size <= MEMBER_BYTES_MAX && has_key(&read(file, offset, size)?) {
            return Ok(true);
        }
        offset += size.next_multiple_of(TAR_BLOCK_BYTES);
    }
    Ok(false)
}

/// From a header of POSIX's ustar format.
fn member_size(header: &[u8]) -> Option<u64> {
    let digits =
        header.get(257..262).filter(|magic| magic == b"ustar").and(header.get(124..136))?;
    u64::from_str_radix(str::from_utf8(digits).ok()?.trim_matches([' ', '\0']), 8).ok()
}
