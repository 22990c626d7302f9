//! What remains of a read or write that a stop has cut short.

use rustix::fs::FileType;

use super::{Call, Rest, socket};
use crate::identity::StatTarget;
use crate::tracer::{Tracee, WORD_BYTES};

/// The major number of /dev/zero and /dev/urandom.
const MEMORY_DEVICES: u32 = 1;

/// How a call's second argument gives its buffers.
enum Buffers {
    One,
    Vector,
    Message,
}

/// Nothing if the call is whole, or may end early by its nature. Where a write was short for another reason, as
/// on a full disk, its rest fails, and the program gets the same count.
pub(super) fn rest(thread: Tracee, call: Call, done: u64) -> Option<Rest> {
    let [first, second, third, fourth] = call.arguments;
    let left = |whole: u64| whole.checked_sub(done).filter(|&left| left > 0);
    let (buffers, has_offset) = match call.number {
        libc::SYS_getrandom => {
            return Some(Rest::Plain([first + done, left(second)?, third, fourth]));
        }
        libc::SYS_write | libc::SYS_read | libc::SYS_sendto | libc::SYS_recvfrom => {
            (Buffers::One, false)
        }
        libc::SYS_pwrite64 | libc::SYS_pread64 => (Buffers::One, true),
        libc::SYS_writev | libc::SYS_readv => (Buffers::Vector, false),
        libc::SYS_pwritev | libc::SYS_pwritev2 | libc::SYS_preadv | libc::SYS_preadv2 => {
            (Buffers::Vector, fourth as i64 >= 0)
        }
        libc::SYS_sendmsg | libc::SYS_recvmsg => (Buffers::Message, false),
        _ => return None,
    };
    let offset = |bytes: u64| if has_offset { fourth + bytes } else { fourth };
    let rest = match buffers {
        Buffers::One => Rest::Plain([first, second + done, left(third)?, offset(done)]),
        Buffers::Vector => {
            let (end, [entries, count]) = split(thread, [second, third], done)?;
            let next = [first, entries, count, offset(done + end[1])];
            Rest::Vector { arguments: [first, 0, 1, offset(done)], end, next }
        }
        Buffers::Message => {
            let [_, _, entries, count] = thread.read(second)?;
            let (end, following) = split(thread, [entries, count], done)?;
            // To receive no bytes is to wait for some.
            let following = split(thread, following, 0).map(|_| following);
            Rest::Message { end, following }
        }
    };
    goes_on_to_its_end(thread, call).then_some(rest)
}

/// What is left of a vector after `done` bytes: the start and length of one buffer's end, and the vector that follows.
fn split(thread: Tracee, [entries, count]: [u64; 2], done: u64) -> Option<([u64; 2], [u64; 2])> {
    let (mut whole, entry) = (0u64, |index: u64| entries + index * 2 * WORD_BYTES);
    (0..count).find_map(|index| {
        let [start, length] = thread.read(entry(index))?;
        whole += length;
        let left = whole.checked_sub(done).filter(|&left| left > 0)?;
        Some(([start + length - left, left], [entry(index + 1), count - index - 1]))
    })
}

/// Whether only a signal, an error or the end of the data makes this transfer return early.
fn goes_on_to_its_end(thread: Tracee, call: Call) -> bool {
    let [descriptor, second, third, fourth] = call.arguments;
    let link = thread.descriptor_link(descriptor as i32);
    let waits_for_all = |flags: u64| {
        let others = libc::MSG_PEEK | libc::MSG_DONTWAIT | libc::MSG_OOB | libc::MSG_ERRQUEUE;
        flags as i32 & (libc::MSG_WAITALL | others) == libc::MSG_WAITALL
            && socket::is_stream(link.as_c_str())
    };
    match call.number {
        libc::SYS_read
        | libc::SYS_pread64
        | libc::SYS_readv
        | libc::SYS_preadv
        | libc::SYS_preadv2 => StatTarget(libc::AT_FDCWD, link.as_c_str().as_ptr(), 0)
            .unwatched_status()
            .is_some_and(|file| {
                let kind = FileType::from_raw_mode(file.stx_mode.into());
                kind.is_file() || kind.is_char_device() && file.stx_rdev_major == MEMORY_DEVICES
            }),
        libc::SYS_recvfrom => waits_for_all(fourth),
        // Control data ends a message early.
        libc::SYS_recvmsg => {
            thread.read(second).is_some_and(|[_, _, _, _, control]| control == 0)
                && waits_for_all(third)
        }
        _ => true,
    }
}
