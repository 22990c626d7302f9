//! Answers the calls through which a program would notice the undo journal or its user namespace:
//! the link count of a file that a store keeps, a file's [group](crate::groups),
//! and the size of a link with a [mark](crate::mounted::link_text).

use std::io;

use rustix::fs::FileType;

use crate::call::Found;
use crate::caller::Caller;
use crate::filter::ARCHITECTURE;
use crate::groups::{Groups, real_owner};
use crate::kept::Stores;
use crate::mounted::link_text::unmarked_at;
use crate::status::{Shown, StatCall};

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
