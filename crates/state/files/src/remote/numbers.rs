//! Tells ranks home's numbers for the files that this node made without waiting, and so numbered itself.
//!
//! A rank that is about to move, or has just arrived, reads them, and goes on showing its program the old ones.

use std::sync::Arc;

use fuser::{INodeNo, ReplyIoctl};

use super::replies::errno;
use super::volume::Volume;
use crate::protocol::{Answer, Handle, Outcome, Request};

/// `_IOR('C', 2, uint64_t)`: see [`tell_number_at_home`].
pub const NUMBER_AT_HOME: u32 = 0x8008_4302;

/// With a number after it, the extended attribute of [`list_numbers`].
pub const NUMBERS_ATTRIBUTE: &str = "system.causeway.numbers.";

/// Takes the answer to the request that made a file with this provisional number.
pub fn note_number_at_home(volume: &Volume, number: u64, outcome: Outcome) {
    let mut state = volume.state();
    let opened = if let Ok(Answer::Opened(opened)) = outcome { Some(opened) } else { None };
    state.numbers.note(number, opened.map(|opened| opened.number_at_home));
    if let Some((inode, opened)) = state.inodes.find(INodeNo(number)).zip(opened) {
        inode.number_at_home = Some(opened.number_at_home);
        inode.identity.generation = opened.stat.generation;
    }
}

/// For a rank that must know its open file again on the next node.
pub fn tell_number_at_home(volume: &Volume, number: INodeNo, handle: Handle, reply: ReplyIoctl) {
    if let Some(number) = volume.state().inodes.get(number).number_at_home {
        return reply.ioctl(0, &number.to_ne_bytes());
    }
    volume.session.call(Request::Look(handle), |outcome| match outcome {
        Ok(Answer::Opened(opened)) => reply.ioctl(0, &opened.number_at_home.to_ne_bytes()),
        other => reply.error(errno(other)),
    });
}

/// Gives a page of the table, whose first waits until home has made all the files so far.
pub fn list_numbers(
    volume: &Arc<Volume>,
    first: u64,
    room: u32,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let owned = volume.clone();
    let list = move || then(Ok(Answer::Bytes(owned.state().numbers.list(first, room))));
    let is_complete = first > 0 || volume.state().numbers.is_complete();
    if is_complete { list() } else { volume.session.call(Request::FlushAll, |_| list()) }
}
