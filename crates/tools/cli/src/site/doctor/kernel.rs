//! What the kernel must offer, each thing with what fails without it and what to do.
//!
//! A release's number says little, since distributions add calls to old kernels and containers take them
//! away. So whatever can be tried is tried.

use std::fs::{self, File};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::path::Path;

use super::{Findings, Verdict};

const IN_CONTAINER: &str = "and in a container let its seccomp profile pass the call";

const UNWATCHED: &str = "no rank can arrive here, use served files or be rolled back";

/// `keeps_ids` says whether a restorer could make its namespaces here.
pub fn examine(keeps_ids: bool, findings: &mut Findings) {
    let mut lacks = Vec::new();
    // This file exists only with CONFIG_CHECKPOINT_RESTORE.
    if !Path::new("/proc/self/timers").exists() {
        lacks.push("ranks cannot move here; use a kernel with CONFIG_CHECKPOINT_RESTORE".into());
    }
    if !keeps_ids {
        lacks.push(why_no_namespaces());
    } else if !can_make_ipc_namespace() {
        lacks.push("a rank with System V objects cannot arrive here, for lack of IPC namespaces; set user.max_ipc_namespaces above 0, on a kernel with CONFIG_IPC_NS".into());
    }
    if !has_call(libc::SYS_rseq) {
        lacks.push(format!("a rank that started with glibc 2.35 or later cannot arrive here, for lack of rseq; use a kernel with CONFIG_RSEQ, {IN_CONTAINER}"));
    }
    if !batches_datagrams() {
        lacks.push(
            "links are slower here, for lack of UDP's GSO and GRO; use Linux 5.0 or later".into(),
        );
    }
    if let Err(error) = File::options().read(true).write(true).open("/dev/fuse") {
        lacks.push(format!("files cannot follow ranks here: /dev/fuse: {error}; on a node, run `modprobe fuse`, and give it mode 666"));
    }
    if !has_call(libc::SYS_mount_setattr) {
        lacks.push(format!("files cannot follow ranks here, for lack of mount_setattr; use Linux 5.12 or later, {IN_CONTAINER}"));
    }
    if !can_watch_calls() {
        lacks.push(format!("{UNWATCHED}, for lack of seccomp's user notification; use Linux 5.9 or later, {IN_CONTAINER}"));
    } else if !can_borrow_descriptors() {
        lacks.push(format!("ranks' calls on served files fail here, for lack of pidfd_getfd; use Linux 5.6 or later, {IN_CONTAINER}"));
    }
    if can_watch_calls() && !wakes_synchronously() {
        lacks.push("ranks' file calls are slower here, since seccomp has no synchronous wake-up; use Linux 6.6 or later".into());
    }
    if !causeway_mover::allows_tracing() {
        lacks.push(format!("ranks can neither move nor be in a snapshot here, for lack of ptrace; set kernel.yama.ptrace_scope to at most 1, {IN_CONTAINER}"));
    }
    if !maps_served_files(&rustix::system::uname().release().to_string_lossy()) {
        lacks.push(
            "a rank here that maps a served file with MAP_SHARED is stopped, unless the distribution \
             has added FUSE_DIRECT_IO_ALLOW_MMAP; use Linux 6.6 or later"
                .into(),
        );
    }
    findings.add_all(
        Verdict::Warning,
        "kernel",
        lacks,
        "ranks can move here, and their files can follow",
    );
}

fn why_no_namespaces() -> String {
    let is_set = |name: &str, value: &str| {
        let path = Path::new("/proc/sys").join(name.replace('.', "/"));
        fs::read_to_string(path).is_ok_and(|text| text.trim() == value)
    };
    let forbidden =
        "this user cannot make namespaces, so neither ranks nor their files can move here";
    if !has_call(libc::SYS_clone3) {
        format!(
            "ranks cannot move here, for lack of clone3; use Linux 5.6 or later, {IN_CONTAINER}"
        )
    } else if !Path::new("/proc/self/ns/time").exists() {
        "ranks cannot move here, for lack of time namespaces; use Linux 5.6 or later, with CONFIG_TIME_NS".into()
    } else if is_set("kernel.apparmor_restrict_unprivileged_userns", "1") {
        format!(
            "{forbidden}; AppArmor restricts them, so run packaging/allow-namespaces as root, and restart the agent"
        )
    } else if is_set("kernel.unprivileged_userns_clone", "0") {
        format!("{forbidden}; set kernel.unprivileged_userns_clone to 1")
    } else {
        format!(
            "{forbidden}; set user.max_user_namespaces above 0, and in a container allow unshare"
        )
    }
}

/// A filter that takes a call away says that there is none, or that it is not permitted.
#[allow(unsafe_code)]
fn has_call(number: libc::c_long) -> bool {
    // SAFETY: each of the calls takes a structure's size, and with zero fails before it reads anything.
    unsafe { libc::syscall(number, -1isize, 0usize, 0usize, 0usize, 0usize) };
    std::io::Error::last_os_error().raw_os_error() == Some(libc::EINVAL)
}

#[allow(unsafe_code)]
fn can_watch_calls() -> bool {
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_TSYNC
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
    // SAFETY: the kernel checks the flags, and then fails to read a filter from the null pointer.
    unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, 0usize) };
    let has_listeners = std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT);
    // By this count a keeper knows which processes it watches.
    has_listeners
        && fs::read_to_string("/proc/self/status").is_ok_and(|it| it.contains("Seccomp_filters:"))
}

#[allow(unsafe_code)]
fn can_borrow_descriptors() -> bool {
    // SAFETY: this takes plain numbers, and fails for the first.
    unsafe { libc::syscall(libc::SYS_pidfd_getfd, -1, 0, 0) };
    std::io::Error::last_os_error().raw_os_error() == Some(libc::EBADF)
}

#[allow(unsafe_code)]
fn batches_datagrams() -> bool {
    let Ok(socket) = UdpSocket::bind("0.0.0.0:0") else { return false };
    // SAFETY: each option takes an `int`.
    [libc::UDP_SEGMENT, libc::UDP_GRO].into_iter().all(|option| unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_UDP,
            option,
            std::ptr::from_ref(&1).cast(),
            4,
        ) == 0
    })
}

/// Makes a trial that would change this process for good. It may only make system calls.
#[allow(unsafe_code)]
fn in_child(trial: impl FnOnce() -> bool) -> bool {
    let mut status = 0;
    // SAFETY: the child takes no lock, and ends without running anything of the parent's.
    unsafe {
        match libc::fork() {
            0 => libc::_exit((!trial()).into()),
            child => child > 0 && libc::waitpid(child, &mut status, 0) == child && status == 0,
        }
    }
}

#[allow(unsafe_code)]
fn can_make_ipc_namespace() -> bool {
    // SAFETY: this takes a plain number.
    let unshare = |user| unsafe { libc::unshare(user | libc::CLONE_NEWIPC) } == 0;
    in_child(|| unshare(0) || unshare(libc::CLONE_NEWUSER))
}

#[allow(unsafe_code)]
fn wakes_synchronously() -> bool {
    const SYNC_WAKE_UP: usize = 1;
    let mut allow =
        libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: libc::SECCOMP_RET_ALLOW };
    let filter = libc::sock_fprog { len: 1, filter: &mut allow };
    // SAFETY: the filter outlives the call, and the rest are plain numbers.
    in_child(|| unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize);
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
        let listener =
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &filter);
        libc::ioctl(listener as i32, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) == 0
    })
}

/// Only a mount could try this, and the user who runs `doctor` may be unable to make one.
fn maps_served_files(release: &str) -> bool {
    let mut numbers =
        release.split(|letter: char| !letter.is_ascii_digit()).map(|word| word.parse::<u32>().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(6), Some(6))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_are_compared_by_number() {
        for (release, maps) in [
            ("5.14.0-427.el9", false),
            ("6.1.0-18-amd64", false),
            ("6.6", true),
            ("6.12.9+bpo", true),
        ] {
            assert_eq!(maps_served_files(release), maps, "{release}");
        }
    }
}
