//! Calls that ask for a lock. One that gives a lock up has no effect to show.

use crate::call::{Call, Found};
use crate::thread::{Thread, Unread};

/// The commands of `fcntl` that set a lock.
pub const LOCK_COMMANDS: [i32; 4] =
    [libc::F_SETLK, libc::F_OFD_SETLK, libc::F_SETLKW, libc::F_OFD_SETLKW];

pub fn of_flock(file: Found, operation: i32) -> Option<Call> {
    let mode = operation & !libc::LOCK_NB;
    let (is_exclusive, waits) = (mode == libc::LOCK_EX, mode == operation);
    let call = Call::Lock { file, is_record: false, is_exclusive, waits };
    (is_exclusive || mode == libc::LOCK_SH).then_some(call)
}

/// The `struct flock` at `address` begins with its type.
pub fn of_fcntl(
    thread: Thread,
    file: Found,
    command: i32,
    address: u64,
) -> Result<Option<Call>, Unread> {
    let mode = i32::from(thread.words(address, 1)?[0] as i16);
    let is_exclusive = mode == libc::F_WRLCK;
    let waits = matches!(command, libc::F_SETLKW | libc::F_OFD_SETLKW);
    let call = Call::Lock { file, is_record: true, is_exclusive, waits };
    Ok((is_exclusive || mode == libc::F_RDLCK).then_some(call))
}
