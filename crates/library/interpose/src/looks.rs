//! Makes the `stat` calls, and spares a watched process the wait for its keeper wherever a permit allows.

use std::ffi::{CStr, c_char, c_int, c_long};
use std::io::Write;
use std::mem::MaybeUninit;

use causeway_watch::mounted::REGROUPED_BLOCK_BYTES;
use causeway_watch::{Permit, UNMAPPED, is_shielded, read_link_unwatched, unwatched};

/// The parts of an answer that say whether the keeper would have given another.
pub struct Seen {
    pub inode: u64,
    /// Its size, and the seconds and nanoseconds of its last change.
    pub version: (u64, i64, i64),
    pub links: u64,
    pub mode: libc::mode_t,
    pub group: libc::gid_t,
    pub block_bytes: u32,
}

#[derive(Clone, Copy)]
pub enum Subject {
    Path(*const c_char, c_int),
    Descriptor(c_int),
}

/// Makes a call, and returns its result as `syscall` does. `seen` reads what a successful one has written.
///
/// # Safety
/// The arguments must be the caller's for this call.
pub unsafe fn look(
    number: c_long,
    arguments: [usize; 5],
    subject: Subject,
    seen: impl Fn() -> Seen,
) -> c_long {
    let may_try = |permit: &Permit| match subject {
        _ if permit.doubts_caches() => false,
        Subject::Path(_, flags) => permit.covers_paths() && flags & libc::AT_EMPTY_PATH == 0,
        // A keeper that wants every path may know of a group for any of the node's own files.
        Subject::Descriptor(_) => permit.covers_paths() || !permit.shows_groups(),
    };
    if let Some(permit) = is_shielded().then(Permit::current).flatten().filter(may_try) {
        // SAFETY: the kernel checks the caller's arguments.
        let outcome = unsafe { unwatched(number, arguments) }.map(|_| seen());
        let is_leased = matches!(subject, Subject::Path(..))
            && !permit.vouches_for(outcome.as_ref().ok().map(|seen| seen.inode));
        // SAFETY: the kernel has read the path, if there is an answer.
        let is_kept = |seen: &Seen| permit.hides_links() && unsafe { may_be_kept(seen, &subject) };
        let is_news = || match subject {
            // SAFETY: these are the call's own arguments and outcome.
            Subject::Path(path, flags) if permit.hides_links() => unsafe {
                let outcome = outcome.as_ref().map_err(|error| error.raw_os_error());
                !is_shown(permit, (arguments[0] as c_int, path, flags), outcome)
            },
            Subject::Descriptor(_) if permit.hides_links() => outcome.as_ref().is_ok_and(|seen| {
                seen.mode & libc::S_IFMT == libc::S_IFREG
                    && !permit.has_shown((seen.inode, seen.version))
            }),
            _ => false,
        };
        match outcome {
            _ if is_leased || is_news() => {}
            Ok(seen) if is_kept(&seen) || permit.hides_links() && seen.group == UNMAPPED => {}
            // Its text may have a mark, which is no part of its size.
            Ok(seen) if permit.hides_links() && seen.mode & libc::S_IFMT == libc::S_IFLNK => {}
            Ok(seen) if permit.shows_groups() && seen.block_bytes == REGROUPED_BLOCK_BYTES => {}
            Ok(_) => return 0,
            Err(error) => {
                // SAFETY: this is the thread's own.
                unsafe { *libc::__errno_location() = error.raw_os_error() };
                return -1;
            }
        }
    }
    let [first, second, third, fourth, fifth] = arguments;
    // SAFETY: the kernel checks the caller's arguments.
    unsafe { crate::raw::call(number, first, second, third, fourth, fifth, 0) }
}

/// Whether the keeper has noted this answer among the job's inputs.
///
/// # Safety
/// `outcome` must be that of a call with this path.
unsafe fn is_shown(
    permit: Permit,
    (directory, path, flags): (c_int, *const c_char, c_int),
    outcome: Result<&Seen, c_int>,
) -> bool {
    let answer = match outcome {
        Ok(seen) if seen.mode & libc::S_IFMT == libc::S_IFDIR => Some((seen.inode, None)),
        Ok(seen) => Some((seen.inode, Some(seen.version))),
        Err(libc::ENOENT | libc::ENOTDIR) => None,
        Err(_) => return false,
    };
    // SAFETY: the kernel has read the path.
    let path = unsafe { CStr::from_ptr(path) }.to_bytes();
    // The same relative path leads elsewhere after a `chdir`, or from a descriptor that was opened anew.
    let mut base = MaybeUninit::<libc::stat>::zeroed();
    if !path.starts_with(b"/") {
        let (empty, flag) = (c"".as_ptr() as usize, libc::AT_EMPTY_PATH as usize);
        let arguments = [directory as usize, empty, base.as_mut_ptr() as usize, flag, 0];
        // SAFETY: there is room for the answer.
        if unsafe { unwatched(libc::SYS_newfstatat, arguments) }.is_err() {
            return false;
        }
    }
    // SAFETY: it is all numbers.
    let base = unsafe { base.assume_init() };
    let answer = answer.inspect(|_| Permit::note_filled(path)).ok_or_else(|| Permit::absence(path));
    permit.has_shown((base.st_dev, base.st_ino, path, flags, answer))
}

/// Whether one of the file's links may be the undo journal's. Only a descriptor leads to a file that has no other.
///
/// # Safety
/// A path must be a C string.
unsafe fn may_be_kept(seen: &Seen, subject: &Subject) -> bool {
    match (seen.mode & libc::S_IFMT, seen.links, subject) {
        (libc::S_IFDIR, ..) | (_, 0, _) => false,
        (_, 2.., _) => true,
        (_, _, &Subject::Path(path, _)) => {
            // SAFETY: the caller vouches for it.
            let path = unsafe { CStr::from_ptr(path) }.to_bytes();
            path.starts_with(b"/proc/") || path.starts_with(b"/dev/")
        }
        (libc::S_IFREG, _, &Subject::Descriptor(number)) => is_deleted(number),
        _ => false,
    }
}

/// In doubt, it is.
fn is_deleted(descriptor: c_int) -> bool {
    // A signal handler's stack may be small.
    let (mut path, mut text) = ([0; 40], [0; 512]);
    let _ = write!(&mut path[..], "/proc/self/fd/{descriptor}");
    let length =
        read_link_unwatched(CStr::from_bytes_until_nul(&path).unwrap_or_default(), &mut text);
    length.is_ok_and(|length| length == text.len() || text[..length].ends_with(b" (deleted)"))
        || length.is_err()
}
