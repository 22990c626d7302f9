//! Home's numbers for the files that this node made without waiting, and so numbered itself.
//!
//! A rank that is about to move, or has just arrived, reads them, and goes on showing its program the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use fuser::{INodeNo, ReplyIoctl};

use super::replies::errno;
use super::volume::Volume;
use crate::protocol::{Answer, Handle, Outcome, Request};

/// `_IOR('C', 2, uint64_t)`: see [`Volume::tell_number_at_home`].
pub const NUMBER_AT_HOME: u32 = 0x8008_4302;

/// With a number after it, the extended attribute of [`Volume::list_numbers`].
pub const NUMBERS_ATTRIBUTE: &str = "system.causeway.numbers.";

const PAIR_BYTES: usize = 2 * size_of::<u64>();

#[derive(Default)]
pub struct Numbers {
    /// The provisional ones, by home's.
    provisional: BTreeMap<u64, u64>,
    /// How many files home has yet to make.
    pub pending: usize,
}

impl Volume {
    /// Takes the answer to the request that made a file with this provisional number.
    pub fn note_number_at_home(&self, number: u64, outcome: Outcome) {
        let mut state = self.state();
        state.numbers.pending -= 1;
        let Ok(Answer::Opened(opened)) = outcome else { return };
        state.numbers.provisional.insert(opened.number_at_home, number);
        if let Some(inode) = state.inodes.find(INodeNo(number)) {
            inode.number_at_home = Some(opened.number_at_home);
            inode.identity.generation = opened.stat.generation;
        }
    }

    /// For a rank that must know its open file again on the next node.
    pub fn tell_number_at_home(&self, number: INodeNo, handle: Handle, reply: ReplyIoctl) {
        if let Some(number) = self.state().inodes.get(number).number_at_home {
            return reply.ioctl(0, &number.to_ne_bytes());
        }
        self.session.call(Request::Look(handle), |outcome| match outcome {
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
        let volume = self.clone();
        let list = move || {
            let state = volume.state();
            let pairs = state.numbers.provisional.range(first..).take(room as usize / PAIR_BYTES);
            let bytes = pairs.flat_map(|(at_home, here)| [at_home, here].map(|n| n.to_ne_bytes()));
            then(Ok(Answer::Bytes(bytes.flatten().collect())));
        };
        let is_complete = first > 0 || self.state().numbers.pending == 0;
        if is_complete { list() } else { self.session.call(Request::FlushAll, |_| list()) }
    }
}
