//! A directory that only the mount's first thread can find, in which each file has its number for a name.
//!
//! Through it the thread opens a file, to [drop its pages](super::self_calls). The file's own name may be gone, or lie
//! in a directory that is locked by the very call that waits for the pages.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    Errno, FileAttr, FileHandle, FopenFlags, Generation, INodeNo, ReplyEntry, ReplyOpen,
    Request as Caller,
};

use super::describing::stat_in;
use super::entries::FOREVER;
use super::mappings::Mappings;
use super::replies::{attributes, waypoint};

pub const DIRECTORY_NAME: &str = ".causeway-by-number";

/// Next to the root's. Home's numbers have an upper half.
pub const DIRECTORY: INodeNo = INodeNo(2);

/// Home has nothing open for it. No other handle has this number.
pub const OWN_HANDLE: FileHandle = FileHandle(0);

pub fn is_first_thread(caller: &Caller) -> bool {
    caller.pid() == std::process::id()
}

pub fn is_own_name(caller: &Caller, parent: INodeNo, name: &OsStr) -> bool {
    is_first_thread(caller) && (name == DIRECTORY_NAME || parent == DIRECTORY)
}

pub fn open_for_first_thread(reply: ReplyOpen) {
    reply.opened(OWN_HANDLE, FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH)
}

impl Mappings {
    pub fn find_by_number(self: &Arc<Self>, name: &OsStr, reply: ReplyEntry) {
        if name == DIRECTORY_NAME {
            let directory = FileAttr { ino: DIRECTORY, ..attributes(&waypoint(name.as_ref())) };
            return reply.entry(&Duration::ZERO, &directory, Generation(0));
        }
        let mut state = self.cache.state();
        let number = name.to_str().and_then(|name| name.parse().ok()).map(INodeNo);
        let Some((number, generation)) = number.and_then(|it| Some((it, state.inodes.keep(it)?)))
        else {
            return reply.error(Errno::ENOENT);
        };
        drop(state);
        let this = self.clone();
        // The kernel cuts the file's pages to the size that it is given.
        self.describe_for_pages(number, move |outcome| match stat_in(outcome) {
            Ok(stat) => reply.entry_with_ttls(
                &Duration::ZERO,
                &FOREVER,
                &attributes(&stat),
                Generation(generation),
            ),
            Err(error) => {
                this.cache.state().inodes.forget(number, 1);
                reply.error(Errno::from_i32(error))
            }
        });
    }
}
