//! Carries a temporary file's extended attributes and access list, without a heap.

use std::ffi::CStr;
use std::ops::Range;

use rustix::fs::{self, XattrFlags};

use crate::list::List;
use crate::shared::text::Failure;

/// The others are a node's own business, such as its security labels.
const CARRIED: [&[u8]; 2] = [b"user.", b"system.posix_acl_"];

/// Appends each one's name, a zero, the length of its value, and the value.
pub fn save(path: &CStr, bytes: &mut List<u8>) -> Result<Range<usize>, Failure> {
    let (start, mut names) = (bytes.len(), List::new());
    names.grow(fs::llistxattr_query(path).unwrap_or(0))?;
    let length =
        if names.is_empty() { 0 } else { fs::llistxattr(path, &mut names[..]).unwrap_or(0) };
    for name in
        names[..length].split_inclusive(|&byte| byte == 0).flat_map(CStr::from_bytes_with_nul)
    {
        let is_carried = CARRIED.iter().any(|prefix| name.to_bytes().starts_with(prefix));
        let Some(Ok(length)) = is_carried.then(|| fs::lgetxattr_query(path, name)) else {
            continue;
        };
        bytes.extend(name.to_bytes_with_nul())?;
        bytes.extend(&length.to_ne_bytes())?;
        let value = bytes.grow(length)?;
        let _ = fs::lgetxattr(path, name, &mut bytes[value]);
    }
    Ok(start..bytes.len())
}

/// Fails if the file system has no room for an attribute of the user's. An access list may name users that it lacks.
pub fn restore(path: &CStr, mut saved: &[u8]) -> rustix::io::Result<()> {
    while let Ok(name) = CStr::from_bytes_until_nul(saved) {
        let (length, rest) =
            saved[name.count_bytes() + 1..].split_first_chunk().expect("saved whole");
        let (value, rest) = rest.split_at(usize::from_ne_bytes(*length));
        let outcome = fs::lsetxattr(path, name, value, XattrFlags::empty());
        if name.to_bytes().starts_with(CARRIED[0]) {
            outcome?;
        }
        saved = rest;
    }
    Ok(())
}
