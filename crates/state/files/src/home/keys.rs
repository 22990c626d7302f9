//! Knows any cluster's private keys by their text, since a copy can have any name and lie anywhere.

use std::fs::File;
use std::os::unix::fs::FileExt;

use crate::descriptors::path_of;

/// A credential has about 1.3 KB. This also covers a plain archive of a cluster's.
const SEARCHED_BYTES_MAX: u64 = 64 << 10;

/// How PEM spells the algorithm and the start of the secret in a PKCS #8 key for Ed25519 (RFC 8410).
const KEY_START: &[u8] = b"BQYDK2VwBCIEI";

/// The descriptor need not be open for reading.
pub fn is_key(file: &File) -> bool {
    let searched = KEY_START.len() as u64..=SEARCHED_BYTES_MAX;
    let Some(metadata) = file.metadata().ok().filter(|metadata| metadata.is_file()) else {
        return false;
    };
    if !searched.contains(&metadata.len()) {
        return false;
    }
    let mut bytes = vec![0; metadata.len() as usize];
    let read = file.read_at(&mut bytes, 0);
    let read = read.or_else(|_| File::open(path_of(file))?.read_at(&mut bytes, 0));
    read.is_ok_and(|length| memchr::memmem::find(&bytes[..length], KEY_START).is_some())
}
