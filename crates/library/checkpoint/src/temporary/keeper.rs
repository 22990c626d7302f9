//! Hands the keeper a message.
//!
//! The rank puts it into a memfd, and looks up `/proc/self/fd/N/SUBJECT/TOKEN`. Only its keeper takes notice,
//! and leaves any answer in the memfd before the call returns.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use rustix::fs::{self, MemfdFlags};

use crate::descriptors::write_all;
use crate::shared::sys::{Attempt, Errno};
use crate::shared::text::{Failure, Text, failure};

/// The rank is about to run on, after the stop with this token. The message is its ledger.
pub const RELEASED: &str = "causeway-released";

/// The message is a path, a zero, the name of an access list, a zero, and a value to give it. With no value it
/// asks for the present one. The answer is a byte with an error number or zero, and then that value.
pub const ACCESS_LIST: &str = "causeway-access-list";

/// The rank is being rebuilt. A keeper that watches it answers with any text.
pub const ARRIVING: &str = "causeway-arriving";

/// The message is the path of a file that is about to go. The keeper empties it once the file's bytes are safe.
pub const SET_ASIDE: &str = "causeway-set-aside";

/// Comes before the path of a file that is opened only to be put into an image, which is no use of it.
pub const FOR_IMAGE: &[u8] = b"/./.";

/// `kill` has found no process with the token for its pid. The message is one byte: the signal. The keeper makes it
/// longer if that is the pid of a rank which lives.
pub const UNSEEN_PID: &str = "causeway-unseen-pid";

/// Whether `kill` should succeed, though it has found no such process. This is safe in a signal handler, and keeps `errno`.
pub fn lives_elsewhere(pid: u32, signal: i32) -> bool {
    let is_answered = |answer| fs::fstat(answer).is_ok_and(|status| status.st_size > 1);
    super::roots::are_known() && tell(UNSEEN_PID, pid, &[&[signal as u8]]).is_ok_and(is_answered)
}

/// A System V call needs what a move may have changed. The message is a byte for its kind, and one for the question:
///
/// | | |
/// |---|---|
/// | 0 | No object has the token for its key |
/// | 1 | The same, and the rank counts on having no neighbours |
/// | 2 | No object has the token for its id |
/// | 3 | The call has no right answer, for the cause that follows |
pub const UNSEEN_KEY: &str = "causeway-unseen-key";

/// Returns only if the key would be unused too, had no rank moved.
pub fn require_unused_key(kind: crate::SystemV, key: i32, must_be_alone: bool) -> Result<(), i32> {
    let told = tell(UNSEEN_KEY, key as u32, &[&[kind as u8, must_be_alone.into()]]);
    told.map(drop).map_err(|error| error.0)
}

impl crate::SystemV {
    /// Returns only if the id would be unused too, had no rank moved.
    pub fn require_unused_id(self, id: i32) -> Result<(), i32> {
        tell(UNSEEN_KEY, id as u32, &[&[self as u8, 2]]).map(drop).map_err(|error| error.0)
    }

    /// The keeper holds the caller for good. A process that cannot reach it ends.
    pub fn stop_job(self, cause: &str) -> ! {
        let _ = tell(UNSEEN_KEY, 0, &[&[self as u8, 3], cause.as_bytes()]);
        crate::freeze::end(&failure!("{cause}"))
    }
}

/// A new thread has the token for its id. The keeper answers with any text if one of a neighbour's has that too.
pub const NEW_THREAD: &str = "causeway-new-thread";

pub fn is_neighbours_id(id: u32) -> bool {
    tell(NEW_THREAD, id, &[]).is_ok_and(|it| fs::fstat(it).is_ok_and(|status| status.st_size > 0))
}

/// Only a keeper can stop a restored rank before it misses a file.
pub fn require_watch() -> Result<(), Failure> {
    let answer = tell(ARRIVING, 0, &[]).and_then(|answer| Ok(fs::fstat(answer)?.st_size));
    match answer.or_cannot("reach its keeper")? {
        0 => Err(failure!(
            "the target cannot watch its file calls, so a temporary file that stays behind would \
             look absent; allow its agent seccomp and ptrace"
        )),
        _ => Ok(()),
    }
}

pub fn set_aside(path: &[u8]) -> Result<(), Errno> {
    let is_done = fs::fstat(tell(SET_ASIDE, 0, &[path])?)?.st_size == 0;
    is_done.then_some(()).ok_or(Errno(libc::EEXIST))
}

pub fn tell(subject: &str, token: u32, message: &[&[u8]]) -> Result<OwnedFd, Errno> {
    let file = fs::memfd_create(subject, MemfdFlags::CLOEXEC)?;
    message.iter().try_for_each(|part| write_all(file.as_fd(), part))?;
    let number = file.as_raw_fd();
    let path = Text::<64>::format(format_args!("/proc/self/fd/{number}/{subject}/{token}"));
    let _ = fs::access(path.as_c_str(), fs::Access::EXISTS);
    Ok(file)
}
