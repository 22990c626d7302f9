//! Carries a temporary file's extended attributes and access lists, without a heap.
//!
//! In a moved rank's user namespace other users have no number. Its agent reads and sets a list that names one.

use std::ffi::CStr;
use std::ops::Range;

use rustix::fs::{self, XattrFlags};

use super::keeper::{self, ACCESS_LIST};
use crate::list::List;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, Lossy};

pub const ACCESS_LISTS: [&CStr; 2] = [c"system.posix_acl_access", c"system.posix_acl_default"];

/// Appends each one's name, a zero, the length of its value, and the value. Those in other namespaces are a node's
/// own business, such as its security labels.
pub fn save(path: &CStr, bytes: &mut List<u8>) -> Result<Range<usize>, Failure> {
    let (start, mut names) = (bytes.len(), List::new());
    names.grow(fs::llistxattr_query(path).unwrap_or(0))?;
    let what = format_args!("read the attributes of {}", Lossy(path.to_bytes()));
    let length =
        if names.is_empty() { 0 } else { fs::llistxattr(path, &mut names[..]).or_cannot(what)? };
    for name in
        names[..length].split_inclusive(|&byte| byte == 0).flat_map(CStr::from_bytes_with_nul)
    {
        let is_list = ACCESS_LISTS.contains(&name);
        if is_list || name.to_bytes().starts_with(b"user.") {
            let length = fs::lgetxattr_query(path, name).or_cannot(what)?;
            bytes.extend(name.to_bytes_with_nul())?;
            bytes.extend(&length.to_ne_bytes())?;
            let value = bytes.grow(length)?;
            let value = &mut bytes[value];
            fs::lgetxattr(path, name, &mut *value).or_cannot(what)?;
            if is_list && names_unmapped(value) {
                through_agent(path, name, b"", value).or_cannot(what)?;
            }
        }
    }
    Ok(start..bytes.len())
}

/// Also takes away a list that the file has inherited here.
pub fn restore(path: &CStr, mut saved: &[u8]) -> Result<(), Errno> {
    for name in ACCESS_LISTS {
        if fs::lgetxattr_query(path, name).is_ok() {
            fs::lremovexattr(path, name)?;
        }
    }
    while let Ok(name) = CStr::from_bytes_until_nul(saved) {
        let (length, rest) =
            saved[name.count_bytes() + 1..].split_first_chunk().expect("saved whole");
        let (value, rest) = rest.split_at(usize::from_ne_bytes(*length));
        match fs::lsetxattr(path, name, value, XattrFlags::empty()) {
            Err(rustix::io::Errno::INVAL) if ACCESS_LISTS.contains(&name) => {
                through_agent(path, name, value, &mut [])?
            }
            outcome => outcome?,
        }
        saved = rest;
    }
    Ok(())
}

/// After its version a list has entries of a tag, rights and a number.
fn names_unmapped(list: &[u8]) -> bool {
    const NAMED_TAGS: [u8; 2] = [0x02, 0x08];
    let (entries, _) = list.get(4..).unwrap_or_default().as_chunks::<8>();
    entries.iter().any(|entry| NAMED_TAGS.contains(&entry[0]) && entry[4..] == [0xff; 4])
}

fn through_agent(path: &CStr, name: &CStr, new: &[u8], present: &mut [u8]) -> Result<(), Errno> {
    let message = [path.to_bytes_with_nul(), name.to_bytes_with_nul(), new];
    let (answer, mut outcome) = (keeper::tell(ACCESS_LIST, 0, &message)?, [0]);
    rustix::io::pread(&answer, &mut outcome, 0)?;
    match outcome {
        [0] if rustix::io::pread(&answer, &mut *present, 1)? == present.len() => Ok(()),
        // No keeper has answered, so the path is still there.
        [0 | b'/'] => Err(Errno(libc::EINVAL)),
        [error] => Err(Errno(error.into())),
    }
}
