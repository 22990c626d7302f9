//! Knows any cluster's private keys by their text, since a copy can have any name and lie anywhere.

mod packed;
mod readers;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Seek};

use crate::descriptors::path_of;
use packed::{Format, packs_key, packs_key_within};
use readers::{Cursor, Rationed};

/// How much of a file's start is searched. A credential has about 1.3 KB.
pub const SEARCHED_BYTES_MAX: u64 = 64 << 10;

/// Of an archive, the first so many members are searched too, if they are this small.
const SEARCHED_MEMBERS_MAX: usize = 20_000;
const MEMBER_BYTES_MAX: u64 = 8 << 10;

/// The tar library keeps a member's long name in memory, however long a cloud has made it.
const MEMBER_READ_BYTES_MAX: u64 = 1 << 20;

/// A compressed file that is no larger is soon unpacked.
const SMALL_PACKED_BYTES_MAX: u64 = 1 << 20;

/// A decoder gives a byte's text before it has read this far past it. bzip2's blocks, of 900 KB, are the largest.
const DECODER_LAG_BYTES_MAX: u64 = 1 << 20;

/// How PEM spells the algorithm and the start of the secret in a PKCS #8 key for Ed25519 (RFC 8410).
const KEY_START: &[u8] = b"BQYDK2VwBCIEI";

/// How a key begins in Base64, as cloud-init and Kubernetes carry files, at each of its three alignments.
const ENCODED_KEY_STARTS: [&[u8]; 3] =
    [b"QlFZREsyVndCQ0lFS", b"JRWURLMlZ3QkNJRU", b"CUVlESzJWd0JDSUVJ"];

/// In doubt, it is one. The descriptor need not be open for reading.
pub fn is_key(file: &File) -> bool {
    holds_key(file).unwrap_or(true)
}

pub fn holds_key(file: &File) -> io::Result<bool> {
    search(file, |file, start| {
        Ok(has_key(start) || archives_key(Cursor::new(file))? || packs_key(file, start)?)
    })
}

/// Whether [`holds_key`] may have to unpack for a minute. A moving rank opens its files under a deadline, so such
/// a file is searched when its contents are first used.
pub fn is_slow_to_search(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.len() > SMALL_PACKED_BYTES_MAX
        && search(file, |_, start| Ok(Format::of(start).is_some()))?)
}

/// Whether the first so many bytes of a compressed file would give a key away.
pub fn packs_key_before(file: &File, end: u64) -> io::Result<bool> {
    let unpack = |file: &File, format| packs_key_within(file, format, end + DECODER_LAG_BYTES_MAX);
    search(file, |file, start| {
        Ok(has_key(start)
            || archives_key(Cursor::new(file))?
            || Format::of(start).map_or(Ok(true), |format| unpack(file, format))?)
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
    memchr::memmem::find(bytes, KEY_START).is_some() || has_encoded_key(bytes)
}

/// Only text can have one. Its lines may break anywhere, and be indented.
fn has_encoded_key(bytes: &[u8]) -> bool {
    if memchr::memchr(0, bytes).is_some() {
        return false;
    }
    let joined =
        Vec::from_iter(bytes.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii)).concat();
    ENCODED_KEY_STARTS.iter().any(|start| memchr::memmem::find(&joined, start).is_some())
}

/// Searches a tar archive.
fn archives_key(bytes: impl Read + Seek) -> io::Result<bool> {
    let allowance = Cell::new(MEMBER_READ_BYTES_MAX);
    let mut archive = tar::Archive::new(Rationed { bytes, allowance: &allowance });
    let search = |member: io::Result<tar::Entry<_>>| {
        allowance.set(MEMBER_READ_BYTES_MAX);
        let member = member?;
        Ok(member.size() <= MEMBER_BYTES_MAX && member_has_key(member)?)
    };
    let mut members = archive.entries_with_seek()?.take(SEARCHED_MEMBERS_MAX).map(search);
    members.find(|found| !matches!(found, Ok(false))).unwrap_or(Ok(false)).or_else(no_key)
}

fn member_has_key(member: impl Read) -> io::Result<bool> {
    Ok(has_key(&read_some(member, MEMBER_BYTES_MAX)?))
}

/// What is damaged, or still being written, gives what came before.
fn read_some(reader: impl Read, bytes_max: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(bytes_max).read_to_end(&mut bytes).err().map(no_key).transpose()?;
    Ok(bytes)
}

/// Only the system's errors leave a doubt. The others say that the rest is not in the format.
fn no_key(error: io::Error) -> io::Result<bool> {
    if error.raw_os_error().is_some() { Err(error) } else { Ok(false) }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::FileExt;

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

    fn zip_of(members: [&[u8]; 2]) -> Vec<u8> {
        let mut zip = zip::ZipWriter::new(io::Cursor::new(Vec::new()));
        for (name, bytes) in ["data", "last"].into_iter().zip(members) {
            zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
            zip.write_all(bytes).unwrap();
        }
        zip.finish().unwrap().into_inner()
    }

    #[test]
    fn a_key_is_found_behind_data_in_each_kind_of_packed_archive() {
        let all = |packer: &mut dyn Read| read_some(packer, u64::MAX).unwrap();
        for (text, is_key) in [(KEY_START, true), (b"a model's input", false)] {
            let tar = &all(&mut archive(3 << 20, text))[..];
            for packed in [
                all(&mut flate2::read::GzEncoder::new(tar, Default::default())),
                all(&mut bzip2::read::BzEncoder::new(tar, Default::default())),
                all(&mut liblzma::read::XzEncoder::new(tar, 1)),
                zstd::encode_all(tar, 1).unwrap(),
                zip_of([&vec![7; 3 << 20], text]),
            ] {
                let mut file = tempfile::tempfile().unwrap();
                file.write_all(&packed).unwrap();
                assert_eq!(packs_key(&file, &packed).unwrap(), is_key, "{:?}", &packed[..4]);
            }
        }
    }

    #[test]
    fn a_kept_verdict_ends_with_the_files_version() {
        let file = tempfile::tempfile().unwrap();
        for (text, is_key) in [(&b"a model's run"[..], false), (KEY_START, true)] {
            file.write_all_at(&zstd::encode_all(&text.repeat(20)[..], 1).unwrap(), 0).unwrap();
            while !crate::protocol::Stat::from(&file.metadata().unwrap()).has_settled() {
                std::thread::yield_now();
            }
            let start = read_start(&file, 16).unwrap();
            assert_eq!([(); 2].map(|()| packs_key(&file, &start).unwrap()), [is_key; 2]);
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
