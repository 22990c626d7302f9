//! Answers the calls through which a program would notice the undo journal or its user namespace: a listing
//! that holds a store, the link count of a file that a store keeps, a file's [group](crate::groups),
//! and the size of a link with a [mark](crate::mounted::link_text).

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::mem::{MaybeUninit, offset_of};

use rustix::fs::{FileType, RawDir};
use rustix::io::Errno;

use crate::call::Found;
use crate::caller::Caller;
use crate::filter::ARCHITECTURE;
use crate::groups::{Groups, real_owner};
use crate::kept::{STORE_PREFIX, Stores};
use crate::mounted::link_text::unmarked_at;
use crate::status::{Shown, StatCall};

/// A listing may always be shorter than its buffer. The C library asks for 32 KiB.
const LISTING_BYTES_MAX: usize = 1 << 20;

const NAME_AT: usize = offset_of!(libc::dirent64, d_name);

/// What the watcher does in the place of the kernel.
pub struct Answer {
    /// These go to `address` in the caller.
    pub bytes: Vec<u8>,
    pub address: u64,
    pub result: i64,
}

impl Answer {
    /// For a call that gives back only a number.
    pub fn of(result: io::Result<usize>) -> Self {
        let failure = |error: io::Error| -i64::from(error.raw_os_error().unwrap_or(libc::EIO));
        Self { bytes: Vec::new(), address: 0, result: result.map_or_else(failure, |it| it as i64) }
    }
}

/// Nothing, if the kernel's own answer is right.
pub fn answer(
    (stores, groups): (&Stores, &Groups),
    caller: &Caller,
    data: &libc::seccomp_data,
) -> Option<Answer> {
    let thread = caller.thread;
    if data.arch != ARCHITECTURE {
        return None;
    }
    let [first, second, third, ..] = data.args;
    if i64::from(data.nr) == libc::SYS_getdents64 {
        return list(stores, caller, first, second, third as u32 as usize);
    }
    let call = StatCall::of(thread, data)?;
    let stat = call.peek()?;
    let links = stores.own_links(&Found { path: call.path.clone(), stat });
    let is_link = FileType::from_raw_mode(stat.stx_mode.into()) == FileType::Symlink;
    let size = is_link.then(|| unmarked_at(&call.path)).flatten().map(|text| text.len() as u64);
    let (_, group) = real_owner(&call.path, call.flags, (0, stat.stx_gid));
    (links.is_some() || size.is_some() || groups.is_hidden(group, thread)).then_some(())?;
    call.answer(|shown| {
        Some(Shown {
            links: links.unwrap_or(shown.links),
            size: size.unwrap_or(shown.size),
            group: if shown.group == stat.stx_gid { group } else { shown.group },
            ..shown
        })
    })
}

fn list(
    stores: &Stores,
    caller: &Caller,
    descriptor: u64,
    address: u64,
    length: usize,
) -> Option<Answer> {
    Some(stores).filter(|stores| stores.are_in(&caller.thread.descriptor(descriptor)))?;
    let mut directory = File::from(caller.thread.duplicate(descriptor).ok()?);
    caller.hold()?;
    let start = directory.stream_position().ok()?;
    let listed = visible_entries(&directory, length.min(LISTING_BYTES_MAX));
    // The kernel will then meet the same error.
    let bytes = listed.inspect_err(|_| _ = directory.seek(SeekFrom::Start(start))).ok()?;
    Some(Answer { result: bytes.len() as i64, bytes, address })
}

/// The next entries that are not stores. There are none only at the end.
fn visible_entries(directory: &File, length: usize) -> io::Result<Vec<u8>> {
    let mut buffer = vec![MaybeUninit::uninit(); length];
    let (mut entries, mut bytes) = (RawDir::new(directory, &mut buffer), Vec::new());
    while bytes.is_empty() || !entries.is_buffer_empty() {
        let Some(entry) = entries.next().transpose()? else { break };
        let name = entry.file_name().to_bytes();
        if !name.starts_with(STORE_PREFIX.as_bytes()) {
            push_entry(
                &mut bytes,
                (entry.ino(), entry.next_entry_cookie()),
                entry.file_type(),
                name,
            );
        }
    }
    if bytes.len() > length { Err(Errno::INVAL.into()) } else { Ok(bytes) }
}

/// Adds a `struct linux_dirent64`.
fn push_entry(bytes: &mut Vec<u8>, (inode, cookie): (u64, u64), kind: FileType, name: &[u8]) {
    let (start, size) = (bytes.len(), (NAME_AT + name.len() + 1).next_multiple_of(8));
    bytes.extend(inode.to_ne_bytes());
    bytes.extend(cookie.to_ne_bytes());
    bytes.extend((size as u16).to_ne_bytes());
    bytes.push(match kind {
        FileType::Unknown => libc::DT_UNKNOWN,
        kind => (kind.as_raw_mode() >> 12) as u8,
    });
    bytes.extend(name);
    bytes.resize(start + size, 0);
}
