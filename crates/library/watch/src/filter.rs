//! The seccomp program that chooses the calls to show.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use libc::{
    BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, SECCOMP_RET_ALLOW,
    SECCOMP_RET_ERRNO, SECCOMP_RET_USER_NOTIF, c_long, sock_filter,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::call::locking::LOCK_COMMANDS;
use crate::call::signalling::{NOBODYS_SIGNALS, SIGNAL_CALLS, SIGNALFDS, UNSHOWN_SIGNALS};
use crate::mounted::{ATTRIBUTE_CALLS, PIECES_SAFE};
use crate::unwatched::{OWN_SEND, PASS, PASSING, SHOW};

/// The calls to show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watched {
    /// Only the names that calls use, commands, connections, sends and signals. The watcher looks at no file, since each look could cross a link.
    Names = 1,
    /// Also what each call does to which file.
    Lookups,
}

/// `AUDIT_ARCH_X86_64`.
pub const ARCHITECTURE: u32 = 0xc000_003e;

/// Calls from this number on are those of the x32 ABI.
pub const FOREIGN_CALLS: u32 = 0x4000_0000;

// Offsets in `struct seccomp_data`.
const NUMBER_AT: u32 = 0;
const ARCHITECTURE_AT: u32 = 4;
const ARGUMENTS_AT: u32 = 16;

pub const COMMANDS: [c_long; 2] = [libc::SYS_execve, libc::SYS_execveat];

pub const CONNECTIONS: [c_long; 3] = [libc::SYS_connect, libc::SYS_accept, libc::SYS_accept4];

pub const QUEUES: [c_long; 4] =
    [libc::SYS_msgsnd, libc::SYS_msgrcv, libc::SYS_mq_timedsend, libc::SYS_mq_timedreceive];

/// Each has its flags in the argument at this place.
pub const SENDS: [(c_long, u32); 3] =
    [(libc::SYS_sendto, 3), (libc::SYS_sendmsg, 2), (libc::SYS_sendmmsg, 3)];

// These came with Linux 6.13, and the `libc` crate has no names for them.
pub const SYS_SETXATTRAT: c_long = 463;
pub const SYS_REMOVEXATTRAT: c_long = 466;

/// Like `fstat`, these tell of an open file. `lseek` does only if it goes by the file's end or holes.
pub const DESCRIBING: [c_long; 3] = [libc::SYS_fgetxattr, libc::SYS_flistxattr, libc::SYS_lseek];

const BY_DESCRIPTOR: [c_long; 17] = [
    libc::SYS_write,
    libc::SYS_writev,
    libc::SYS_pwrite64,
    libc::SYS_pwritev,
    libc::SYS_pwritev2,
    libc::SYS_sendfile,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
    libc::SYS_fallocate,
    libc::SYS_ftruncate,
    libc::SYS_fchmod,
    libc::SYS_fchown,
    libc::SYS_fsetxattr,
    libc::SYS_fremovexattr,
    libc::SYS_fstat,
    libc::SYS_bind,
    libc::SYS_remap_file_pages,
];

const BY_NAME: &[c_long] = &[
    libc::SYS_truncate,
    libc::SYS_creat,
    libc::SYS_openat2,
    libc::SYS_mkdir,
    libc::SYS_mkdirat,
    libc::SYS_mknod,
    libc::SYS_mknodat,
    libc::SYS_symlink,
    libc::SYS_symlinkat,
    libc::SYS_link,
    libc::SYS_linkat,
    libc::SYS_unlink,
    libc::SYS_unlinkat,
    libc::SYS_rmdir,
    libc::SYS_rename,
    libc::SYS_renameat,
    libc::SYS_renameat2,
    libc::SYS_chmod,
    libc::SYS_fchmodat,
    libc::SYS_fchmodat2,
    libc::SYS_chown,
    libc::SYS_lchown,
    libc::SYS_fchownat,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
    SYS_SETXATTRAT,
    SYS_REMOVEXATTRAT,
    libc::SYS_utime,
    libc::SYS_utimes,
    libc::SYS_futimesat,
    libc::SYS_utimensat,
    libc::SYS_getdents64,
    libc::SYS_open,
    libc::SYS_openat,
    libc::SYS_stat,
    libc::SYS_lstat,
    libc::SYS_access,
    libc::SYS_faccessat,
    libc::SYS_faccessat2,
    libc::SYS_getxattr,
    libc::SYS_lgetxattr,
    libc::SYS_listxattr,
    libc::SYS_llistxattr,
    libc::SYS_readlink,
    libc::SYS_readlinkat,
    libc::SYS_chdir,
];

/// With `AT_EMPTY_PATH` in the argument at this place, these are the C library's `fstat`.
const BY_EITHER: [(c_long, u32); 2] = [(libc::SYS_newfstatat, 3), (libc::SYS_statx, 2)];

/// The requests of `ioctl` that give a file another's blocks, as `cp` does on XFS and Btrfs.
pub const CLONES: [libc::Ioctl; 2] = [libc::FICLONE, libc::FICLONERANGE];

/// Their queues would carry writes past the filter. Libraries fall back to plain calls without them.
const WITHHELD: [c_long; 2] = [libc::SYS_io_uring_setup, libc::SYS_io_setup];

pub fn may_change_files(call: c_long) -> bool {
    BY_DESCRIPTOR.contains(&call) || BY_NAME.contains(&call) || call == libc::SYS_ioctl
}

/// What a rank with [mounts](crate::mounted) shows besides.
const ON_MOUNTS: [c_long; 12] = [
    libc::SYS_landlock_restrict_self,
    libc::SYS_sync,
    libc::SYS_syncfs,
    libc::SYS_getcwd,
    libc::SYS_fstat,
    libc::SYS_fchown,
    libc::SYS_flock,
    libc::SYS_lseek,
    libc::SYS_sendfile,
    libc::SYS_splice,
    libc::SYS_copy_file_range,
    libc::SYS_pwritev2,
];

/// A mapping with either flag holds no file's data. The loader gives the second to a library's segments.
pub const NO_DATA: i32 = libc::MAP_ANONYMOUS | libc::MAP_DENYWRITE;

/// The file systems for whose sake a rank shows more calls.
#[derive(Clone, Copy)]
pub struct Disks {
    pub has_mounts: bool,
    pub has_nfs: bool,
}

fn program(watched: Watched, Disks { has_mounts, has_nfs }: Disks) -> Vec<sock_filter> {
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| step(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    let answer = |action| step(BPF_RET, action, 0, 0);
    let unless = |test, value, skipped| step(BPF_JMP | test, value, 0, skipped);
    let (show, allow) = (answer(SECCOMP_RET_USER_NOTIF), answer(SECCOMP_RET_ALLOW));
    let each = |calls: &[c_long], action| -> Vec<_> {
        calls.iter().flat_map(|&call| [unless(BPF_JEQ, call as u32, 1), action]).collect()
    };

    let mut program =
        vec![load(ARCHITECTURE_AT), step(BPF_JMP | BPF_JEQ, ARCHITECTURE, 1, 0), show];
    program.extend([load(NUMBER_AT), unless(BPF_JGE, FOREIGN_CALLS, 1), show]);
    // A lock on a mount's directory that passes holds for this node alone.
    // The signals that pass are those that a moved rank's warden hands on, and that the library takes to save them.
    // The names that pass are those of a stand-in for a rebuilt program.
    // The sandboxes that pass are those by which the library looks for an inherited one.
    for call in PASSING.into_iter().chain([
        libc::SYS_mkdirat,
        libc::SYS_mknodat,
        libc::SYS_openat,
        libc::SYS_unlinkat,
        libc::SYS_bind,
        libc::SYS_flock,
        libc::SYS_kill,
        libc::SYS_rt_sigqueueinfo,
        libc::SYS_rt_sigtimedwait,
        libc::SYS_landlock_restrict_self,
    ]) {
        program.extend([unless(BPF_JEQ, call as u32, 4), load(ARGUMENTS_AT + 8 * 5)]);
        program.extend([unless(BPF_JEQ, PASS, 1), allow, load(NUMBER_AT)]);
    }
    program.extend(each(&COMMANDS, show));
    program.extend(each(BY_NAME, show));
    program.extend(each(&CONNECTIONS, show));
    program.extend(each(&QUEUES, show));
    program.extend(each(&SIGNALFDS, show));
    program.extend(each(&[libc::SYS_rt_sigtimedwait], show));
    let by_flag = |call: c_long, place: u32, bits: i32, [with, without]: [sock_filter; 2]| {
        let flags = load(ARGUMENTS_AT + 8 * place);
        [unless(BPF_JEQ, call as u32, 4), flags, unless(BPF_JSET, bits as u32, 1), with, without]
    };
    for (call, place) in SENDS {
        program.extend(by_flag(call, place, OWN_SEND.bits() as i32, [allow, show]));
    }
    for (call, place) in SIGNAL_CALLS {
        let steps = each(&UNSHOWN_SIGNALS.map(c_long::from), allow);
        let other = unless(BPF_JEQ, call as u32, 2 + steps.len() as u8);
        program
            .extend([other, load(ARGUMENTS_AT + 8 * place)].into_iter().chain(steps).chain([show]));
    }
    // With no new action, `rt_sigaction` only asks.
    let mut steps = each(&NOBODYS_SIGNALS.map(c_long::from), allow);
    steps.extend([load(ARGUMENTS_AT + 8), unless(BPF_JEQ, 0, 1), allow, show]);
    program.extend([
        unless(BPF_JEQ, libc::SYS_rt_sigaction as u32, 1 + steps.len() as u8),
        load(ARGUMENTS_AT),
    ]);
    program.extend(steps);
    if has_mounts {
        program.extend(each(&ON_MOUNTS, show));
        program.extend(each(&ATTRIBUTE_CALLS, show));
        for call in [libc::SYS_writev, libc::SYS_pwritev] {
            program.extend([unless(BPF_JEQ, call as u32, 4), load(ARGUMENTS_AT + 8 * 2)]);
            program.extend([unless(BPF_JGE, PIECES_SAFE + 1, 1), show, load(NUMBER_AT)]);
        }
    }
    if has_nfs {
        program.extend(each(&crate::nfs::READS, show));
    }
    if has_mounts || has_nfs {
        program.extend([unless(BPF_JEQ, libc::SYS_mmap as u32, 4), load(ARGUMENTS_AT + 8 * 3)]);
        program.extend([step(BPF_JMP | BPF_JSET, NO_DATA as u32, 1, 0), show, load(NUMBER_AT)]);
    }
    let on_descriptor = if watched == Watched::Lookups || has_mounts { show } else { allow };
    for (call, place) in BY_EITHER {
        program.extend(by_flag(call, place, libc::AT_EMPTY_PATH, [on_descriptor, show]));
    }
    program.extend([unless(BPF_JEQ, libc::SYS_lseek as u32, 4), load(ARGUMENTS_AT + 8 * 2)]);
    program.extend([step(BPF_JMP | BPF_JGE, libc::SEEK_END as u32, 1, 0), allow, load(NUMBER_AT)]);
    program.extend(each(&DESCRIBING, on_descriptor));
    program.extend(each(&BY_DESCRIPTOR, show));
    program.extend(each(&[libc::SYS_flock], show));
    program.extend(each(&WITHHELD, answer(SECCOMP_RET_ERRNO | libc::ENOSYS as u32)));
    program.extend(by_flag(libc::SYS_mmap, 3, libc::MAP_SHARED, [show, allow]));
    if watched == Watched::Lookups {
        program.extend([unless(BPF_JEQ, libc::SYS_mprotect as u32, 4), load(ARGUMENTS_AT + 8 * 5)]);
        program.extend([unless(BPF_JEQ, SHOW, 1), show, allow]);
    }
    let mut by_request = |call: c_long, requests: &[c_long]| {
        let steps = each(requests, show);
        let other = unless(BPF_JEQ, call as u32, 2 + steps.len() as u8);
        program.extend([other, load(ARGUMENTS_AT + 8)].into_iter().chain(steps).chain([allow]));
    };
    by_request(libc::SYS_ioctl, &CLONES.map(|request| request as c_long));
    by_request(libc::SYS_fcntl, &LOCK_COMMANDS.map(c_long::from));
    program.push(allow);
    program
}

/// Whether this kernel keeps signals from a call that the watcher is looking at.
#[allow(unsafe_code)]
pub fn kernel_holds_callers() -> bool {
    let flags =
        libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
    // SAFETY: with no program this fails. The kernel checks the flags first.
    unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, 0usize) };
    io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT)
}

/// The filter as the kernel reads it.
pub fn encode(watched: Watched, disks: Disks) -> Vec<u8> {
    let bytes = |sock_filter { code, jt, jf, k }| {
        [&code.to_ne_bytes()[..], &[jt, jf], &k.to_ne_bytes()].concat()
    };
    program(watched, disks).into_iter().flat_map(bytes).collect()
}

/// Puts the filter on every thread of this process, for good, and returns its listener. This needs no heap.
#[allow(unsafe_code)]
pub fn install(steps: &[u8]) -> Result<OwnedFd, Errno> {
    rustix::thread::set_no_new_privs(true)?;
    let len = (steps.len() / size_of::<sock_filter>()) as u16;
    let program = libc::sock_fprog { len, filter: steps.as_ptr().cast_mut().cast() };
    // Without SPEC_ALLOW, older kernels would slow the program's arithmetic against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_TSYNC
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH
        | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    let install = |flags: libc::c_ulong| {
        // SAFETY: the kernel copies the program, and the descriptor that it returns is new.
        unsafe {
            match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
                -1 => Err(Errno::from_raw_os_error(*libc::__errno_location())),
                listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
            }
        }
    };
    // From Linux 5.19, a signal need not interrupt a call that the watcher is looking at.
    install(flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| install(flags))
}
