//! Making namespaces, and saying what is missing when that is not allowed.

#![allow(unsafe_code)]

use std::ffi::CStr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{fs, io, panic, thread};

use anyhow::{Context, anyhow};
use rustix::fs::{Mode, OFlags};
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::setsid;
use rustix::thread::{CapabilitySet, CpuSet, UnshareFlags, sched_setaffinity, unshare_unsafe};

/// Starts `command` in a session of its own, as process 1 of new PID, mount and `more` namespaces,
/// with its monotonic clocks `uptime_ahead_s` ahead. It is not the caller's child.
///
/// A caller that may not make namespaces becomes root of a new user namespace first.
pub fn spawn_init(
    mut command: Command,
    more: UnshareFlags,
    uptime_ahead_s: u64,
) -> anyhow::Result<()> {
    let mut flags = UnshareFlags::NEWPID | UnshareFlags::NEWNS | more;
    let mut writes: Vec<(&CStr, String)> = Vec::new();
    let needed = CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN;
    if !rustix::thread::capabilities(None)?.effective.contains(needed) {
        flags |= UnshareFlags::NEWUSER;
        writes.extend(causeway_files::id_maps(0, 0));
    }
    if uptime_ahead_s > 0 {
        flags |= UnshareFlags::NEWTIME;
        let offsets = format!("monotonic {uptime_ahead_s} 0\nboottime {uptime_ahead_s} 0");
        writes.push((c"/proc/self/timens_offsets", offsets));
    }
    let enter = move || {
        setsid()?;
        // SAFETY: the flags do not include the descriptor table.
        unsafe { unshare_unsafe(flags) }?;
        for (path, text) in &writes {
            let file = rustix::fs::open(*path, OFlags::WRONLY, Mode::empty())?;
            rustix::io::write(file, text.as_bytes())?;
        }
        // A shell ignores these in a background command, and all of the lab would inherit that.
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT] {
            // SAFETY: the default action needs no handler.
            unsafe { libc::signal(signal, libc::SIG_DFL) };
        }
        // Only a child enters the new PID namespace. It inherits the duty to report a failed exec.
        // SAFETY: this process has one thread, and each copy goes straight on to exec or exit.
        match unsafe { libc::fork() } {
            -1 => Err(io::Error::last_os_error()),
            0 => Ok(()),
            // SAFETY: this runs no destructor or exit handler of the process that was copied.
            _ => unsafe { libc::_exit(0) },
        }
    };
    // SAFETY: `enter` allocates nothing and makes only system calls.
    unsafe { command.pre_exec(enter) };
    command.spawn().map_err(|error| explain(error, flags))?.wait()?;
    Ok(())
}

fn explain(error: io::Error, flags: UnshareFlags) -> anyhow::Error {
    if !flags.contains(UnshareFlags::NEWUSER) {
        return anyhow!(error).context("cannot make the lab's namespaces");
    }
    let obstacles = [
        ("kernel.unprivileged_userns_clone", "0", "1"),
        ("kernel.apparmor_restrict_unprivileged_userns", "1", "0"),
        ("user.max_user_namespaces", "0", "10000"),
    ];
    let obstacle = obstacles.into_iter().find(|(name, forbids, _)| {
        fs::read_to_string(sysctl_path(name)).is_ok_and(|value| value.trim() == *forbids)
    });
    let remedy = match obstacle {
        Some((name, _, allows)) => format!("ask an administrator for `sysctl {name}={allows}`"),
        None => "in a container, allow it to make namespaces".to_owned(),
    };
    anyhow!(
        "the lab needs user namespaces, which are not allowed here ({error}); run it as root, or {remedy}"
    )
}

/// Runs `action` on a thread in a new network namespace. Programs that it starts are in there too.
pub fn in_new_network<T: Send>(
    action: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    let enter = || {
        // SAFETY: the flags do not include the descriptor table.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
            .context("cannot make a network namespace; see `sysctl user.max_net_namespaces`")?;
        action()
    };
    thread::scope(|scope| scope.spawn(enter).join().unwrap_or_else(|why| panic::resume_unwind(why)))
}

/// Gives the calling thread, and what it starts, a copy of this process's mounts.
pub fn take_own_mounts() -> anyhow::Result<()> {
    // SAFETY: the flags do not include the descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.context("cannot make a mount namespace")
}

/// Keeps this process's mounts to its own namespace, and makes `/proc` show its own processes.
pub fn mount_own_proc() -> anyhow::Result<()> {
    // Anywhere else, the mounts and signals that follow would strike the whole machine.
    anyhow::ensure!(std::process::id() == 1, "only `causeway lab up` may start this command");
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    mount(
        "proc",
        "/proc",
        "proc",
        MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC,
        None,
    )
    .context("cannot mount a new /proc; in a container, no part of /proc may be masked")
}

pub fn sysctl_path(name: &str) -> String {
    format!("/proc/sys/{}", name.replace('.', "/"))
}

/// Confines this thread, and what it starts, to `cores`. None means no change.
pub fn pin(cores: &[usize]) -> io::Result<()> {
    if !cores.is_empty() {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
    }
    Ok(())
}
