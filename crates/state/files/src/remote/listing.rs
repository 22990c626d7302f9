//! Reading a directory, a page of entries at a time.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use fuser::{INodeNo, ReplyDirectory};

use super::inode_cache::InodeCache;
use super::replies::{errno, kind};
use crate::protocol::{Answer, Entry, Handle, Request};

/// The entries that home last sent for an open directory.
pub struct DirectoryPage {
    entries: Vec<Entry>,
    more: bool,
}

impl DirectoryPage {
    /// The entries from a position on, if they are here. The start never is: a reader that goes
    /// back there must see the directory as it now stands.
    fn from(&self, position: u64) -> Option<&[Entry]> {
        let before = self.entries.iter().rposition(|entry| entry.next == position);
        let rest = &self.entries[before.filter(|_| position != 0)? + 1..];
        (!rest.is_empty() || !self.more).then_some(rest)
    }
}

fn answer(entries: &[Entry], mut reply: ReplyDirectory) {
    for Entry { name, number, kind: mode, next } in entries {
        if reply.add(INodeNo(*number), *next, kind(*mode), name) {
            break;
        }
    }
    reply.ok();
}

/// Lists open directories.
pub struct OpenDirectories {
    cache: Arc<InodeCache>,
    pages: Mutex<HashMap<Handle, DirectoryPage>>,
}

impl OpenDirectories {
    pub fn new(cache: Arc<InodeCache>) -> Arc<Self> {
        Arc::new(Self { cache, pages: Mutex::default() })
    }

    fn pages(&self) -> MutexGuard<'_, HashMap<Handle, DirectoryPage>> {
        self.pages.lock().unwrap()
    }

    pub fn close(&self, handle: Handle) {
        self.pages().remove(&handle);
    }

    pub fn list(
        self: &Arc<Self>,
        inode: INodeNo,
        handle: Handle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        let pages = self.pages();
        if let Some(entries) = pages.get(&handle).and_then(|page| page.from(position)) {
            return answer(entries, reply);
        }
        let this = self.clone();
        drop(pages);
        let request = move |target| Request::List { target, position };
        self.cache.call_about(inode, request, move |outcome| match outcome {
            Ok(Answer::Entries { entries, more }) => {
                // A name that has come or gone may be a sign that other files are ready.
                this.cache.session.fence.doubt();
                this.cache.clone().with_fresh_pages(move || {
                    let mut pages = this.pages();
                    answer(&entries, reply);
                    pages.insert(handle, DirectoryPage { entries, more });
                });
            }
            other => reply.error(errno(other)),
        });
    }
}
