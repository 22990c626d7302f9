//! The `stat` calls, with device and inode numbers that stay the same through a move.
//!
//! They go straight to the kernel. The C library's own do no more, and finding those would take locks.

use std::ffi::{c_char, c_int, c_long, c_uint};

use causeway_checkpoint::{StatTarget, Translation};
use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW};

use crate::looks::{Seen, Subject, look};
use crate::temporary::looked;

type Path = *const c_char;
type Status = *mut libc::stat;

fn is_regular(mode: libc::mode_t) -> bool {
    mode & libc::S_IFMT == libc::S_IFREG
}

/// The call must fill `status`, or else fail.
unsafe fn translate(
    number: c_long,
    arguments: [usize; 5],
    (subject, place): (Subject, StatTarget),
    status: Status,
) -> c_int {
    // SAFETY: the kernel checks the caller's arguments, and has written the status when it is read.
    let call = || unsafe {
        let seen = || Seen {
            inode: (*status).st_ino,
            version: ((*status).st_size as u64, (*status).st_ctime, (*status).st_ctime_nsec),
            links: (*status).st_nlink,
            mode: (*status).st_mode,
            group: (*status).st_gid,
            block_bytes: (*status).st_blksize as u32,
        };
        look(number, arguments, subject, seen)
    };
    let (translation, 0) = Translation::around(call) else { return -1 };
    // SAFETY: the kernel has just written there.
    let status = unsafe { &mut *status };
    (status.st_dev, status.st_ino) =
        translation.show((status.st_dev, status.st_ino), is_regular(status.st_mode), place);
    0
}

unsafe fn by_path(directory: c_int, path: Path, status: Status, flags: c_int) -> c_int {
    let arguments = [directory as usize, path as usize, status as usize, flags as usize, 0];
    let file = (Subject::Path(path, flags), StatTarget(directory, path, flags));
    // SAFETY: these are the caller's arguments.
    unsafe {
        let result = translate(libc::SYS_newfstatat, arguments, file, status);
        looked(result, directory, path);
        result
    }
}

unsafe fn by_descriptor(descriptor: c_int, status: Status) -> c_int {
    let arguments = [descriptor as usize, status as usize, 0, 0, 0];
    let file = (
        Subject::Descriptor(descriptor),
        StatTarget(descriptor, c"".as_ptr(), libc::AT_EMPTY_PATH),
    );
    // SAFETY: these are the caller's arguments.
    unsafe {
        let result = translate(libc::SYS_fstat, arguments, file, status);
        if result == 0 {
            causeway_checkpoint::file_trips::note_status(&*status);
        }
        result
    }
}

/// Defines one call under its four names. Programs built before glibc 2.33 use the last two.
macro_rules! stand_in {
    ($($name:ident)* / $($versioned:ident)*, $parameters:tt => $body:expr) => {
        $(stand_in!(@one $name, [] $parameters => $body);)*
        $(stand_in!(@one $versioned, [_version] $parameters => $body);)*
    };
    (@one $name:ident, [$($version:ident)?] ($($argument:ident: $kind:ty),*) => $body:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($version: c_int,)? $($argument: $kind),*) -> c_int {
            // SAFETY: these are the caller's arguments.
            unsafe { $body }
        }
    };
}

stand_in!(stat stat64 / __xstat __xstat64,
    (path: Path, status: Status) => by_path(AT_FDCWD, path, status, 0));
stand_in!(lstat lstat64 / __lxstat __lxstat64,
    (path: Path, status: Status) => by_path(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW));
stand_in!(fstat fstat64 / __fxstat __fxstat64,
    (descriptor: c_int, status: Status) => by_descriptor(descriptor, status));
stand_in!(fstatat fstatat64 / __fxstatat __fxstatat64,
    (directory: c_int, path: Path, status: Status, flags: c_int) => by_path(directory, path, status, flags));

/// The calls that [`by_number`] takes.
pub const NUMBERS: [c_long; 5] =
    [libc::SYS_stat, libc::SYS_lstat, libc::SYS_fstat, libc::SYS_newfstatat, libc::SYS_statx];

/// One of them, as `syscall` is given it.
pub unsafe extern "C" fn by_number(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
) -> c_long {
    let (directory, path) = (first as c_int, second as Path);
    // SAFETY: these are the caller's arguments.
    c_long::from(unsafe {
        match number {
            libc::SYS_stat => stat(first as Path, second as Status),
            libc::SYS_lstat => lstat(first as Path, second as Status),
            libc::SYS_fstat => by_descriptor(directory, second as Status),
            libc::SYS_statx => statx(directory, path, third as c_int, fourth as c_uint, fifth as _),
            _ if directory >= 0 || directory == AT_FDCWD => {
                by_path(directory, path, third as Status, fourth as c_int)
            }
            // The library asks its watcher for a permit in this way.
            _ => return crate::raw::call(number, first, second, third, fourth, 0, 0),
        }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn statx(
    directory: c_int,
    path: Path,
    flags: c_int,
    mask: c_uint,
    status: *mut libc::statx,
) -> c_int {
    let arguments =
        [directory as usize, path as usize, flags as usize, mask as usize, status as usize];
    // SAFETY: the kernel checks the caller's arguments, and has written the status when it is read.
    let call = || unsafe {
        let seen = || Seen {
            inode: (*status).stx_ino,
            version: (
                (*status).stx_size,
                (*status).stx_ctime.tv_sec,
                (*status).stx_ctime.tv_nsec.into(),
            ),
            links: (*status).stx_nlink.into(),
            mode: (*status).stx_mode.into(),
            group: (*status).stx_gid,
            block_bytes: (*status).stx_blksize,
        };
        look(libc::SYS_statx, arguments, Subject::Path(path, flags), seen)
    };
    let (translation, result) = Translation::around(call);
    // SAFETY: these are the call's own.
    unsafe { looked(result as c_int, directory, path) };
    if result != 0 {
        return -1;
    }
    // SAFETY: the kernel has just written there.
    let status = unsafe { &mut *status };
    let real = (libc::makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
    let (device, inode) = translation.show(
        real,
        is_regular(status.stx_mode.into()),
        StatTarget(directory, path, flags),
    );
    (status.stx_dev_major, status.stx_dev_minor) = (libc::major(device), libc::minor(device));
    status.stx_ino = inode;
    0
}
