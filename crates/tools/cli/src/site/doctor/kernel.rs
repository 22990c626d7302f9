//! What the kernel must offer, each thing with what fails without it and what to do.
//!
//! A release's number says little, since distributions add calls to old kernels and containers take them
//! away. So whatever can be tried is tried.

use std::fs::{self, File};
use std::path::Path;

use super::{Findings, Verdict};

const IN_CONTAINER: &str = "and in a container let its seccomp profile pass the call";

const UNWATCHED: &str = "no rank can arrive here, use served files or be rolled back";

/// `keeps_ids` says whether a restorer could make its namespaces here.
pub fn examine(keeps_ids: bool, findings: &mut Findings) {
    if !has_call(libc::SYS_openat2) {
        let text = format!(
            "`run` cannot serve files here, for lack of openat2; use Linux 5.6 or later, {IN_CONTAINER}"
        );
        findings.add(Verdict::Failed, "kernel", text);
    }
    let mut lacks = Vec::new();
    // This file exists only with CONFIG_CHECKPOINT_RESTORE.
    if !Path::new("/proc/self/timers").exists() {
        lacks.push("ranks cannot move here; use a kernel with CONFIG_CHECKPOINT_RESTORE".into());
    }
    if !keeps_ids {
        lacks.push(why_no_namespaces());
    }
    if let Err(error) = File::options().read(true).write(true).open("/dev/fuse") {
        lacks.push(format!("files cannot follow ranks here: /dev/fuse: {error}; run `modprobe fuse`, and give it mode 666"));
    }
    if !has_call(libc::SYS_mount_setattr) {
        lacks.push(format!("files cannot follow ranks here, for lack of mount_setattr; use Linux 5.12 or later, {IN_CONTAINER}"));
    }
    if !can_watch_calls() {
        lacks.push(format!("{UNWATCHED}, for lack of seccomp's user notification; use Linux 5.9 or later, {IN_CONTAINER}"));
    } else if !can_borrow_descriptors() {
        lacks.push(format!("ranks' calls on served files fail here, for lack of pidfd_getfd; use Linux 5.6 or later, {IN_CONTAINER}"));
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
