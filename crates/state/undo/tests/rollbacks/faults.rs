//! Fails the calls by which a thread, and those that it starts, change files.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use causeway_undo::STORE_PREFIX;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// One call finds the disk full.
    Failure,
    /// One call meets the user's quota.
    Quota,
    /// No call runs from there on, and the journal's files lose all that was not synced.
    PowerCut,
}

#[rustfmt::skip]
const CALLS: [i64; 21] = {
    use libc::*;
    [
        SYS_write, SYS_pwrite64, SYS_copy_file_range, SYS_ftruncate, SYS_fsync, SYS_fdatasync,
        SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_rename, SYS_renameat, SYS_renameat2, SYS_linkat, SYS_symlink,
        SYS_unlink, SYS_unlinkat, SYS_chmod, SYS_fchmod, SYS_chown, SYS_setxattr, SYS_utimensat,
    ]
};

/// Does the `work` with a fault after so many calls. Nothing, if it makes no more than those.
pub fn inject<T: Send>(fault: Fault, calls: usize, work: impl FnOnce() -> T + Send) -> Option<T> {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let worker = scope.spawn(move || sender.send(install()).map(|()| work()).unwrap());
        let (listener, mut count, mut unsynced) = (receiver.recv().unwrap(), 0, HashMap::new());
        serve(
            &listener,
            || worker.is_finished(),
            |call| {
                let (number, [first, _, third, ..]) = (i64::from(call.nr), call.args);
                // A panic must be heard.
                if number == libc::SYS_write && first <= 2 {
                    return None;
                }
                count += 1;
                match (fault, number) {
                    (Fault::Failure, _) if count == calls + 1 => return Some(libc::ENOSPC),
                    (Fault::Quota, _) if count == calls + 1 => return Some(libc::EDQUOT),
                    (Fault::PowerCut, _) if count > calls => return Some(libc::EIO),
                    (_, libc::SYS_write | libc::SYS_pwrite64) => {
                        unsynced.extend(journals_file(first))
                    }
                    (_, libc::SYS_copy_file_range) => unsynced.extend(journals_file(third)),
                    (_, libc::SYS_fsync | libc::SYS_fdatasync) => {
                        _ = journals_file(first).map(|it| unsynced.remove(&it.0))
                    }
                    _ => {}
                }
                None
            },
        );
        for file in unsynced.values().filter(|_| fault == Fault::PowerCut) {
            File::create(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
        }
        Some(worker.join().unwrap()).filter(|_| count > calls)
    })
}

/// With its inode's number.
fn journals_file(descriptor: u64) -> Option<(u64, OwnedFd)> {
    let path = format!("/proc/self/fd/{descriptor}");
    std::fs::read_link(&path).ok()?.to_str()?.find(STORE_PREFIX)?;
    let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
    Some((rustix::fs::fstat(&file).unwrap().st_ino, file))
}

#[allow(unsafe_code)]
fn install() -> OwnedFd {
    let step = |code: u32, k, jt| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let load = |offset| step(libc::BPF_LD | libc::BPF_ABS, offset, 0);
    let verdicts = [libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_USER_NOTIF]
        .map(|it| step(libc::BPF_RET, it, 0));
    let mut steps = vec![load(0)];
    for (call, flags_at) in [(libc::SYS_open, 24), (libc::SYS_openat, 32)] {
        let is_it =
            libc::sock_filter { jf: 4, ..step(libc::BPF_JMP | libc::BPF_JEQ, call as u32, 0) };
        steps.extend([
            is_it,
            load(flags_at),
            step(libc::BPF_JMP | libc::BPF_JSET, libc::O_CREAT as u32, 1),
        ]);
        steps.extend(verdicts);
    }
    let test =
        |(at, &call)| step(libc::BPF_JMP | libc::BPF_JEQ, call as u32, (CALLS.len() - at) as u8);
    steps.extend(CALLS.iter().enumerate().map(test));
    steps.extend(verdicts);
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    // SAFETY: the kernel only reads the program, and returns a new descriptor.
    unsafe {
        let listener = libc::syscall(libc::SYS_seccomp, mode, flags, &program);
        assert!(listener >= 0, "{}", std::io::Error::last_os_error());
        OwnedFd::from_raw_fd(listener as i32)
    }
}

/// `judge` gives a call's error number, unless it may run.
#[allow(unsafe_code)]
fn serve(
    listener: &OwnedFd,
    is_over: impl Fn() -> bool,
    mut judge: impl FnMut(&libc::seccomp_data) -> Option<i32>,
) {
    let patience = rustix::fs::Timespec { tv_sec: 0, tv_nsec: 2_000_000 };
    while !is_over() {
        let mut polled = [PollFd::new(listener, PollFlags::IN)];
        if poll(&mut polled, Some(&patience)).is_err()
            || !polled[0].revents().contains(PollFlags::IN)
        {
            continue;
        }
        // SAFETY: both structures are plain data. The kernel fills the first, and reads the second.
        unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            if libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call) == 0 {
                let (error, flags) = judge(&call.data)
                    .map_or((0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32), |it| (-it, 0));
                let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error, flags };
                libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer);
            }
        }
    }
}
