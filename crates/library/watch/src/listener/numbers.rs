//! Shows a moved rank's static commands the device and inode numbers that the library shows to all others.

use std::ffi::OsStr;
use std::mem::offset_of;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev};

use super::Observer;
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::status::StatCall;
use crate::thread::Thread;

pub fn are_given_by(data: &libc::seccomp_data) -> bool {
    use libc::{SYS_fstat, SYS_getdents64, SYS_lstat, SYS_newfstatat, SYS_stat, SYS_statx};
    let calls = [SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_getdents64];
    data.arch == ARCHITECTURE && calls.contains(&data.nr.into())
}

/// Changes the watcher's `own` answer, which a listing must have. Nothing, if the kernel's is right.
pub fn translate(
    observer: &impl Observer,
    caller: &Caller,
    data: &libc::seccomp_data,
    own: Option<Answer>,
) -> Option<Answer> {
    let thread = caller.thread;
    if i64::from(data.nr) == libc::SYS_getdents64 {
        let mut own = own?;
        translate_entries(observer, &thread.descriptor(data.args[0]), &mut own.bytes);
        return Some(own);
    }
    let Some(call) = StatCall::of(thread, data).and_then(|it| as_meant(thread, it)) else {
        return own;
    };
    let show = |real, is_regular| observer.renumber(real, is_regular, (&call.path, call.flags));
    let mut own = own.or_else(|| {
        let known = call.peek()?;
        let real = (makedev(known.stx_dev_major, known.stx_dev_minor), known.stx_ino);
        let kind = FileType::from_raw_mode(known.stx_mode.into());
        (show(real, kind == FileType::RegularFile) != real).then(|| call.answer(Some))?
    })?;
    call.renumber(&mut own, show);
    Some(own)
}

/// A path through `/proc`, as from `/dev/stdin`, may lead the watcher to another process than the caller means.
fn as_meant(thread: Thread, mut call: StatCall) -> Option<StatCall> {
    if call.follows()
        && let Some(target) = thread.own_target(&call.path)
    {
        call.path = target;
    }
    let is_own = call.path.starts_with(format!("/proc/{}", thread.0));
    (is_own || !call.path.starts_with("/proc")).then_some(call)
}

fn translate_entries(observer: &impl Observer, directory: &Path, mut entries: &mut [u8]) {
    let how = AtFlags::STATX_DONT_SYNC;
    let Ok(found) = rustix::fs::statx(CWD, directory, how, StatxFlags::TYPE) else { return };
    let device = makedev(found.stx_dev_major, found.stx_dev_minor);
    while let Some(&[low, high, kind]) =
        entries.get(offset_of!(libc::dirent64, d_reclen)..).and_then(<[u8]>::first_chunk)
    {
        let entry;
        (entry, entries) = entries.split_at_mut(u16::from_ne_bytes([low, high]).into());
        let name = entry[offset_of!(libc::dirent64, d_name)..].split(|&byte| byte == 0).next();
        let path = directory.join(OsStr::from_bytes(name.unwrap_or_default()));
        let inode = entry.first_chunk_mut().expect("an entry begins with its inode");
        // Where the type is left out, most entries are regular files all the same.
        let is_regular = matches!(kind, libc::DT_REG | libc::DT_UNKNOWN);
        let real = (device, u64::from_ne_bytes(*inode));
        *inode =
            observer.renumber(real, is_regular, (&path, AtFlags::SYMLINK_NOFOLLOW)).1.to_ne_bytes();
    }
}
