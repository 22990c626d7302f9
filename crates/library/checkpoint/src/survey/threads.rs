//! Finds what a thread has to itself, and would lose: a new copy's threads share all that threads can.

use std::os::fd::{AsRawFd, RawFd};

use rustix::pipe::PipeFlags;

use crate::shared::sys::{Attempt, syscall};
use crate::shared::text::{Failure, Text, failure};
use crate::{birth, procfs};

/// This needs no heap.
pub fn check() -> Result<(), Failure> {
    let (witness, _) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC).or_cannot("make a pipe")?;
    for &thread in procfs::threads()?.iter() {
        if birth::has_confined_itself(thread) {
            return Err(failure!("it has installed a seccomp filter"));
        }
        // A thread that ends gives up its memory first, and the rest after that.
        let has_memory =
            || procfs::word(format_args!("/proc/self/task/{thread}/status"), "VmSize:").is_some();
        if let Some(what) = unshared(thread, witness.as_raw_fd()).filter(|_| has_memory()) {
            return Err(failure!("one of its threads has {what} of its own"));
        }
    }
    Ok(())
}

/// The caller has only just opened the `witness`.
fn unshared(thread: i32, witness: RawFd) -> Option<&'static str> {
    const KCMP_FS: usize = 3;
    let own = rustix::thread::gettid().as_raw_nonzero().get();
    let differs = |name: &dyn std::fmt::Display| {
        let [ours, theirs] =
            [own, thread].map(|id| procfs::link(format_args!("/proc/self/task/{id}/{name}")));
        ours.as_ref().map(Text::bytes) != theirs.as_ref().map(Text::bytes)
    };
    // SAFETY: the call takes no pointer.
    let has_own_directory = match unsafe { syscall!(libc::SYS_kcmp, own, thread, KCMP_FS) } {
        Ok(order) => order != 0,
        // Containers often forbid that call. A second look rules out a `chdir` between the two readings.
        Err(_) => (0..2).all(|_| differs(&"cwd")),
    };
    if ["ns/mnt", "ns/net", "ns/ipc", "ns/uts"].iter().any(|name| differs(name)) {
        Some("a namespace")
    } else if has_own_directory {
        Some("a working directory")
    } else {
        differs(&format_args!("fd/{witness}")).then_some("descriptors")
    }
}
