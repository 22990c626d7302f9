//! Calls that ask for a lock. One that gives a lock up has no effect to show.

use std::ops::RangeInclusive;

use crate::call::{Call, Found};
use crate::thread::{Thread, Unread};
use crate::waiting_call::WaitingCall;

/// The commands of `fcntl` that set a lock.
pub const LOCK_COMMANDS: [i32; 4] =
    [libc::F_SETLK, libc::F_OFD_SETLK, libc::F_SETLKW, libc::F_OFD_SETLKW];

impl Call {
    /// The `F_SETLKW` in which a thread waits, whether it is watched or not.
    pub fn lock_awaited_by(thread: u32) -> Option<Self> {
        let call = WaitingCall::of(thread).filter(|it| it.number == libc::SYS_fcntl)?;
        let arguments: [u64; 3] = *call.arguments.first_chunk()?;
        let thread = (arguments[1] as i32 == libc::F_SETLKW).then_some(Thread(thread))?;
        of_fcntl(thread, Found::at(thread.descriptor(arguments[0])).ok()?, arguments).ok()?
    }
}

pub fn of_flock(file: Found, operation: i32) -> Option<Call> {
    let mode = operation & !libc::LOCK_NB;
    let (is_exclusive, waits) = (mode == libc::LOCK_EX, mode == operation);
    let call = Call::Lock { file, records: None, is_exclusive, waits };
    (is_exclusive || mode == libc::LOCK_SH).then_some(call)
}

pub fn of_fcntl(
    thread: Thread,
    file: Found,
    [descriptor, command, address]: [u64; 3],
) -> Result<Option<Call>, Unread> {
    // A `struct flock` has its type and origin in the first word.
    let words = thread.words(address, 3)?;
    let mode = i32::from(words[0] as i16);
    let origin = match i32::from((words[0] >> 16) as i16) {
        libc::SEEK_CUR => thread.opening(descriptor)?.position,
        libc::SEEK_END => file.stat.stx_size,
        _ => 0,
    };
    let records = bytes_of(origin as i64, words[1] as i64, words[2] as i64);
    let is_exclusive = mode == libc::F_WRLCK;
    let is_request = records.is_some() && (is_exclusive || mode == libc::F_RDLCK);
    let waits = matches!(command as i32, libc::F_SETLKW | libc::F_OFD_SETLKW);
    Ok(is_request.then_some(Call::Lock { file, records, is_exclusive, waits }))
}

/// Nothing, if the kernel will refuse these numbers.
fn bytes_of(origin: i64, offset: i64, length: i64) -> Option<RangeInclusive<u64>> {
    let start = origin.checked_add(offset)?;
    let (first, last) = match length {
        0 => (start, i64::MAX),
        1.. => (start, start.checked_add(length - 1)?),
        _ => (start.checked_add(length)?, start - 1),
    };
    (first >= 0).then_some(first as u64..=last as u64)
}
