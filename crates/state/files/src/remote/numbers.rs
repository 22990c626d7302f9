//! Home's numbers for the files that this node made without waiting, and so numbered itself.
//!
//! A rank that is about to move, or has just arrived, reads them, and goes on showing its program the old ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use fuser::{INodeNo, ReplyIoctl};

use super::inode_cache::InodeCache;
use super::replies::errno;
use crate::protocol::{Answer, Handle, Outcome, Request};

/// `_IOR('C', 2, uint64_t)`: see [`Numbers::tell_number_at_home`].
pub const NUMBER_AT_HOME: u32 = 0x8008_4302;

/// With a number after it, the extended attribute of [`Numbers::list_numbers`].
pub const NUMBERS_ATTRIBUTE: &str = "system.causeway.numbers.";

const PAIR_BYTES: usize = 2 * size_of::<u64>();

#[derive(Default)]
struct Table {
    /// The provisional ones, by home's.
    provisional: BTreeMap<u64, u64>,
    /// How many files home has yet to make.
    pending: usize,
}

/// Translates between provisional inode numbers and home's.
pub struct Numbers {
    cache: Arc<InodeCache>,
    table: Mutex<Table>,
}

impl Numbers {
    pub fn new(cache: Arc<InodeCache>) -> Arc<Self> {
        Arc::new(Self { cache, table: Mutex::default() })
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap()
    }

    /// For a file that has got a provisional number.
    pub fn expect_file(&self) {
        self.table().pending += 1;
    }

    /// Takes the answer to the request that made a file with this provisional number.
    pub fn note_number_at_home(&self, number: u64, outcome: Outcome) {
        let mut state = self.cache.state();
        let mut table = self.table();
        debug_assert!(table.pending > 0, "home has answered for a file that was not expected");
        table.pending -= 1;
        let Ok(Answer::Opened(opened)) = outcome else { return };
        table.provisional.insert(opened.number_at_home, number);
        if let Some(inode) = state.inodes.find(INodeNo(number)) {
            inode.number_at_home = Some(opened.number_at_home);
            inode.identity.generation = opened.stat.generation;
        }
    }

    /// For a rank that must know its open file again on the next node.
    pub fn tell_number_at_home(&self, number: INodeNo, handle: Handle, reply: ReplyIoctl) {
        if let Some(number) = self.cache.state().inodes.get(number).number_at_home {
            return reply.ioctl(0, &number.to_ne_bytes());
        }
        self.cache.session.call(Request::Look(handle), |outcome| match outcome {
            Ok(Answer::Opened(opened)) => reply.ioctl(0, &opened.number_at_home.to_ne_bytes()),
            other => reply.error(errno(other)),
        });
    }

    /// Gives as many pairs of home's number and the provisional one as there is `room` for, in order of
    /// home's and starting at `first`.
    pub fn list_numbers(
        self: &Arc<Self>,
        first: u64,
        room: u32,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let this = self.clone();
        let list = move || {
            let table = this.table();
            let pairs = table.provisional.range(first..).take(room as usize / PAIR_BYTES);
            let bytes = pairs.flat_map(|(at_home, here)| [at_home, here].map(|n| n.to_ne_bytes()));
            then(Ok(Answer::Bytes(bytes.flatten().collect())));
        };
        let is_complete = first > 0 || self.table().pending == 0;
        if is_complete { list() } else { self.cache.session.call(Request::FlushAll, |_| list()) }
    }
}
