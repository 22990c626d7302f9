//! What this machine's kernel and processor allow.

use std::fs::File;
use std::path::Path;

use causeway_mover::Mover;

use super::{Findings, Verdict};

pub fn examine(findings: &mut Findings) {
    match tempfile::tempdir().and_then(|state| Ok((Mover::new(state.path())?, state))) {
        Ok((mover, _state)) => {
            findings.add(Verdict::Ok, "processor", mover.platform().cpu);
            findings.add_all(
                Verdict::Warning,
                "kernel",
                lacks(&mover),
                "ranks can move here, and their files can follow",
            );
        }
        Err(error) => findings.add(Verdict::Warning, "kernel", format!("not tested: {error}")),
    }
}

fn lacks(mover: &Mover) -> Vec<String> {
    let mut lacks = Vec::new();
    // This file exists only with CONFIG_CHECKPOINT_RESTORE.
    if !Path::new("/proc/self/timers").exists() {
        lacks
            .push("ranks cannot move here; use a kernel with CONFIG_CHECKPOINT_RESTORE".to_owned());
    }
    if !mover.platform().keeps_ids {
        lacks.push(
            "this user cannot make namespaces, so neither ranks nor their files can move \
             here; set user.max_user_namespaces above 0, and on Ubuntu \
             kernel.apparmor_restrict_unprivileged_userns to 0"
                .to_owned(),
        );
    }
    if let Err(error) = File::options().read(true).write(true).open("/dev/fuse") {
        lacks.push(format!("files cannot follow ranks here: /dev/fuse: {error}; run `modprobe fuse`, and give it mode 666"));
    }
    if !can_change_mounts() {
        lacks.push("files cannot follow ranks here; use Linux 5.12 or later".to_owned());
    }
    lacks
}

/// A release's number says little, since distributions add calls to old kernels.
#[allow(unsafe_code)]
fn can_change_mounts() -> bool {
    // SAFETY: with a size of zero, the kernel reads through neither pointer.
    unsafe { libc::syscall(libc::SYS_mount_setattr, -1, 0usize, 0, 0usize, 0usize) };
    std::io::Error::last_os_error().raw_os_error() != Some(libc::ENOSYS)
}
