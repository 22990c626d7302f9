//! The calls of a rank that runs ahead of its snapshot's mark. Those that could reach a file or another process wait.
//!
//! They wait in a queue, so that the rank's other threads can go on printing and passing messages.

use std::collections::VecDeque;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

use crate::call::contact::{Peer, read_address};
use crate::caller::Callers;
use crate::filter::{ARCHITECTURE, COMMANDS};
use crate::naming::{Intent, Naming};
use crate::nfs::READS;
use crate::role::Role;
use crate::thread::Thread;

/// How soon the queue is served once the mark has come.
const LOOK_PERIOD: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Held(VecDeque<libc::seccomp_notif>);

impl Held {
    pub fn add(&mut self, notice: libc::seccomp_notif) {
        self.0.push_back(notice);
    }

    /// The oldest call, once the observer no longer `holds` them. Nothing, if the listener is to be read instead.
    pub fn next(
        &mut self,
        callers: &Callers,
        holds: impl Fn() -> bool,
    ) -> Option<libc::seccomp_notif> {
        while !self.0.is_empty() {
            if !holds() {
                // Before Linux 5.19 a signal takes a thread out, and it makes its call anew.
                match self.0.pop_front().filter(|notice| callers.is_waiting(notice.id)) {
                    None => continue,
                    notice => return notice,
                }
            }
            let mut polled = [PollFd::new(callers.listener(), PollFlags::IN)];
            if poll(&mut polled, LOOK_PERIOD.try_into().ok().as_ref()) == Ok(1) {
                break;
            }
        }
        None
    }
}

/// Whether a call concerns only the rank, its standard streams, or what its agent keeps in the `state` directory.
pub fn stays_inside(thread: Thread, data: &libc::seccomp_data, state: &Path) -> bool {
    let number = data.nr.into();
    if data.arch != ARCHITECTURE || COMMANDS.contains(&number) {
        return false;
    }
    let is_own_descriptor = |link: &Path| link.read_link().is_ok_and(|it| is_own_file(&it, state));
    let is_inside = match Naming::of(thread, number, data.args) {
        Some(Naming { path, .. }) if is_descriptor(&path) => is_own_descriptor(&path),
        Some(Naming { path, intent: Intent::Look, .. }) if is_kernels(&path) => true,
        Some(Naming { path, intent: Intent::Look | Intent::Change, .. }) => {
            path.parent() == Some(state)
        }
        Some(_) => false,
        None if [libc::SYS_bind, libc::SYS_connect].contains(&number) => {
            is_own_socket(thread, (data.args[1], data.args[2]))
        }
        // The mapping cannot be stored to.
        None if number == libc::SYS_mmap || READS.contains(&number) => true,
        None if [libc::SYS_fcntl, libc::SYS_statx].contains(&number) => {
            is_own_descriptor(&thread.descriptor(data.args[0]))
        }
        None => false,
    };
    // These finish the image.
    is_inside || Role::of(thread.0).is_some_and(|role| role != Role::Background)
}

/// Whether an address is one of the abstract names by which ranks and their agent wake and reach each other.
fn is_own_socket(thread: Thread, address: (u64, u64)) -> bool {
    read_address(thread, address).is_ok_and(|address| {
        matches!(address.strip_prefix(&(libc::AF_UNIX as u16).to_ne_bytes()), Some([0, ..]))
            && matches!(Peer::named(thread, &address), Ok(None))
    })
}

fn is_descriptor(path: &Path) -> bool {
    path.starts_with("/proc")
        && path.iter().count() == 5
        && path.parent().is_some_and(|it| it.ends_with("fd"))
}

/// An image has both ends of any pipe but the standard streams.
fn is_own_file(name: &Path, state: &Path) -> bool {
    let begins_with = |start: &str| name.as_os_str().as_bytes().starts_with(start.as_bytes());
    ["pipe:", "anon_inode:", "/memfd:"].into_iter().any(begins_with)
        || name == Path::new("/dev/null")
        || name.parent() == Some(state)
        || is_kernels(name)
}

/// Whether a path stays among the kernel's own files.
fn is_kernels(path: &Path) -> bool {
    let leads_out =
        |part| ["..", "cwd", "exe", "fd", "map_files", "root"].map(AsRef::as_ref).contains(&part);
    (path.starts_with("/proc") || path.starts_with("/sys"))
        && (!path.iter().any(leads_out) || path.iter().count() == 4 && path.ends_with("fd"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_link_in_proc_passes_for_one_of_the_kernels_files() {
        for path in ["/proc/7/task/8/stat", "/proc/7/fd", "/sys/devices/system/cpu/online"] {
            assert!(is_kernels(path.as_ref()), "{path}");
        }
        for path in
            ["/proc/7/cwd/STOP", "/proc/7/fd/3/name", "/proc/7/root/x", "/sys/../x", "/procs"]
        {
            assert!(!is_kernels(path.as_ref()), "{path}");
        }
    }
}
