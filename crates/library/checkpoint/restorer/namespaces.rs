//! Lets a moved process keep its ids, its host name and its clocks.
//!
//! Locks record their owner's thread id, and sleeps end at absolute times. So the process is rebuilt
//! in pid and time namespaces of its own, with a /proc to match. Programs make names unique with their
//! host name and pid, so it keeps both, in a UTS namespace:
//!
//!     keeper ─ warden ─┬─ init     pid 1; its exit kills the rest, so it outlasts the warden and every orphan
//!                      └─ parent   with its first keeper's pid, as the leader of a session; it only waits
//!                          └─ process  with its old pid, as the leader of a process group; the rank or its wrapper
//!
//! The warden is the process that the keeper started. It passes signals in and the exit status out. The keeper
//! decides how long the commands of an ended process may go on, and then kills init.

use core::convert::Infallible;
use core::ffi::CStr;
use core::fmt;

use crate::linux;
use crate::shared::clocks::{Clocks, SECOND};
use crate::shared::image::{Header, NUMBERS_DESCRIPTOR, NUMBERS_NAME, Record, STREAM_DESCRIPTOR};
use crate::shared::sys::{self, Attempt, Errno, File, PASS, SignalInfo, syscall};
use crate::shared::text::{Failure, Text, number};

/// Exits with status zero if this node allows all that [`enter`] does.
pub fn probe() -> Result<Infallible, Failure> {
    // It stands in for the stream, whose number `enter` takes to be in use.
    let _stream = File::open(c"/", File::READ_ONLY).or_cannot("open /")?;
    let mut header = Header::zeroed();
    header.pid = 2;
    enter(&header, Clocks([SECOND; 2]))?;
    sys::exit(0)
}

/// Returns in the process that will become the image, and says whether it has a new user namespace.
pub fn enter(header: &Header, leads: Clocks) -> Result<bool, Failure> {
    let borrowed_capabilities = unshare()?;
    shift_clocks(leads)?;
    name_host(&header.host_name)?;
    set_action(linux::SIGCHLD, linux::SIG_DFL);

    let [watch, lifeline] = pipe()?;
    // SAFETY: the name ends in a zero, and nothing has the number.
    let numbers = unsafe {
        let made = syscall!(linux::MEMFD_CREATE, NUMBERS_NAME.as_ptr()).map(|made| File(made as i32));
        made.and_then(|made| syscall!(linux::DUP2, made.0, NUMBERS_DESCRIPTOR))
    };
    let numbers = File(numbers.or_cannot("make a memfd")? as i32);
    let init = fork(None).or_cannot("start a pid namespace")?;
    if init == 0 {
        drop(lifeline);
        be_init(&watch);
    }
    drop((watch, numbers));
    let (first, parent) = header.tree().first().map_or((header.pid as u32, 0), |it| (it.pid, it.parent));
    // An image of an earlier release names no parent.
    let has_parent = parent > 1;
    let [nameplate, unnamed] = pipe()?;
    let child = fork_dependant(if has_parent { parent } else { first })?;
    if child != 0 {
        drop(unnamed);
        be_warden(child, &nameplate, lifeline);
    }
    drop(lifeline);
    if has_parent {
        // SAFETY: the call takes no pointer.
        unsafe { syscall!(linux::SETSID) }.or_cannot("make a session")?;
        let process = fork_dependant(first)?;
        if process != 0 {
            drop((nameplate, unnamed));
            be_parent(process);
        }
    }

    // SAFETY: the strings end in zeros, and the mounts are this namespace's own.
    unsafe {
        syscall!(linux::SETPGID, 0, 0).or_cannot("make a process group")?;
        syscall!(linux::FCNTL, nameplate.0, linux::F_SETOWN, first).or_cannot("reach its warden")?;
        syscall!(linux::MOUNT, 0, c"/".as_ptr(), 0, linux::MS_REC | linux::MS_SLAVE)
            .or_cannot("make mounts private")?;
    }
    mount_proc()?;
    scatter_pids(first.into());
    Ok(borrowed_capabilities)
}

fn pipe() -> Result<[File; 2], Failure> {
    let mut ends = [0i32; 2];
    // SAFETY: the kernel writes two descriptors.
    unsafe { syscall!(linux::PIPE, ends.as_mut_ptr()) }.or_cannot("make a pipe").map(|_| ends.map(File))
}

/// Forks a child with this pid, which dies with the caller.
fn fork_dependant(pid: u32) -> Result<usize, Failure> {
    let child = fork(Some(pid as i32)).or_cannot(format_args!("take pid {pid} on the target (see kernel.pid_max)"))?;
    if child == 0 {
        // SAFETY: the call takes no pointer.
        let _ = unsafe { syscall!(linux::PRCTL, linux::PR_SET_PDEATHSIG, linux::SIGKILL) };
    }
    Ok(child)
}

pub fn is_root() -> bool {
    // SAFETY: the call takes no pointer.
    unsafe { syscall!(linux::GETEUID) == Ok(0) }
}

/// A node that is a container may have a boot id of its own, mounted over the kernel's. The rank must find
/// the one that its agent does. What bubblewrap has made read-only stays so.
fn mount_proc() -> Result<(), Failure> {
    let (proc, boot_id) = (c"proc".as_ptr(), c"/proc/sys/kernel/random/boot_id");
    let kind_and_flags = |path: &CStr| {
        let mut system = [0u64; 15];
        // SAFETY: the name ends in a zero, and `system` has the size of a statfs.
        let found = unsafe { syscall!(linux::STATFS, path.as_ptr(), system.as_mut_ptr()) };
        found.map(|_| (system[0], system[10] as usize))
    };
    let guarded = [c"/proc/bus", c"/proc/irq", c"/proc/sysrq-trigger"]
        .map(|path| kind_and_flags(path).is_ok_and(|it| it.1 & linux::MS_RDONLY != 0).then_some(path.as_ptr()));
    let own = kind_and_flags(boot_id).is_ok_and(|it| it.0 != linux::PROC_SUPER_MAGIC).then(|| File::open(boot_id, File::READ_ONLY));
    let own = own.transpose().or_cannot("open the boot id")?;
    // SAFETY: the strings end in zeros, and the mounts are this namespace's own.
    unsafe {
        syscall!(linux::MOUNT, proc, c"/proc".as_ptr(), proc, linux::MS_NOSUID_NODEV_NOEXEC)
            .or_cannot("mount /proc")?;
        if let Some(own) = own {
            let source = Text::<32>::format(format_args!("/proc/self/fd/{}", own.0));
            syscall!(linux::MOUNT, source.as_c_str().as_ptr(), boot_id.as_ptr(), 0, linux::MS_BIND)
                .or_cannot("keep the node's boot id")?;
        }
        for path in guarded.into_iter().flatten() {
            let read_only = linux::MS_REMOUNT | linux::MS_BIND | linux::MS_RDONLY | linux::MS_NOSUID_NODEV_NOEXEC;
            syscall!(linux::MOUNT, path, path, 0, linux::MS_BIND)
                .and_then(|_| syscall!(linux::MOUNT, 0, path, 0, read_only))
                .or_cannot("keep a part of /proc read-only")?;
        }
    }
    Ok(())
}

fn name_host(padded: &[u8]) -> Result<(), Failure> {
    let length = padded.iter().take_while(|&&byte| byte != 0).count();
    if length > 0 {
        // SAFETY: the call only reads the name.
        unsafe { syscall!(linux::SETHOSTNAME, padded.as_ptr(), length) }.or_cannot("name the host")?;
    }
    Ok(())
}

/// Each namespace would count from 2, and the commands that two ranks start would get the same pids,
/// and so the same temporary names. Where the kernel does not allow this, they do.
///
/// The count starts far from the process's `own` pid. Its neighbours' are near that, and their signals need them free.
fn scatter_pids(own: u64) {
    let (mut pid_max, mut random) = (0, 0u64);
    let _ = sys::each_line(format_args!("/proc/sys/kernel/pid_max"), |line| {
        pid_max = number(line, 10).unwrap_or(0);
        Ok(())
    });
    // SAFETY: the kernel writes eight bytes.
    let _ = unsafe { syscall!(linux::GETRANDOM, &raw mut random, 8) };
    let last = (own + pid_max / 4 + random % (pid_max / 2).max(1)) % pid_max.max(1);
    let _ = write(c"/proc/sys/kernel/ns_last_pid", format_args!("{last}"));
}

/// A user namespace hides other users and groups, so it is made only if it is needed.
fn unshare() -> Result<bool, Failure> {
    let spaces = linux::CLONE_NEWPID | linux::CLONE_NEWNS | linux::CLONE_NEWTIME | linux::CLONE_NEWUTS;
    // SAFETY: none of these calls takes a pointer.
    let (user, group) = unsafe {
        if syscall!(linux::UNSHARE, spaces).is_ok() {
            return Ok(false);
        }
        let ids = (syscall!(linux::GETEUID).unwrap_or(0), syscall!(linux::GETEGID).unwrap_or(0));
        syscall!(linux::UNSHARE, spaces | linux::CLONE_NEWUSER).or_cannot("make namespaces")?;
        ids
    };
    write(c"/proc/self/setgroups", format_args!("deny"))?;
    write(c"/proc/self/uid_map", format_args!("{user} {user} 1"))?;
    write(c"/proc/self/gid_map", format_args!("{group} {group} 1"))?;
    Ok(true)
}

/// Puts the new namespace's clocks so far ahead of this process's.
fn shift_clocks(leads: Clocks) -> Result<(), Failure> {
    // Offsets count from the machine's clocks, and this process may have some already.
    let present = Clocks::namespace_offsets();
    for (at, clock) in Clocks::IDS.into_iter().enumerate() {
        let offset = leads.0[at] + present.0[at];
        let (seconds, nanoseconds) = (offset.div_euclid(SECOND), offset.rem_euclid(SECOND));
        write(c"/proc/self/timens_offsets", format_args!("{clock} {seconds} {nanoseconds}\n"))?;
    }
    Ok(())
}

fn write(path: &CStr, content: fmt::Arguments) -> Result<(), Failure> {
    let content = Text::<64>::format(content);
    let written = File::open(path, File::WRITE_ONLY).and_then(|file| {
        // SAFETY: the call only reads `content`.
        unsafe { syscall!(linux::WRITE, file.0, content.bytes().as_ptr(), content.bytes().len()) }
    });
    written.or_cannot(format_args!("write {path:?}")).map(drop)
}

pub fn fork(pid: Option<i32>) -> Result<usize, Errno> {
    const EXIT_SIGNAL: usize = 4;
    const SET_TID: usize = 8;
    let mut arguments = [0usize; 10];
    arguments[EXIT_SIGNAL] = linux::SIGCHLD as usize;
    if let Some(pid) = &pid {
        arguments[SET_TID] = &raw const *pid as usize;
        arguments[SET_TID + 1] = 1;
    }
    // SAFETY: this is a plain fork of a process with one thread.
    unsafe { syscall!(linux::CLONE3, arguments.as_ptr(), size_of_val(&arguments)) }
}

fn set_action(signal: i32, handler: usize) {
    let action = [handler, 0, 0, 0];
    // SAFETY: `action` has the layout of the kernel's sigaction, and names no function.
    let _ = unsafe { syscall!(linux::RT_SIGACTION, signal, action.as_ptr(), 0, 8) };
}

/// Readers of the process's output and of its stream must see their end when the process closes them.
fn close_inherited_descriptors() {
    for descriptor in 0..=STREAM_DESCRIPTOR {
        // SAFETY: the caller uses none of them again.
        let _ = unsafe { syscall!(linux::CLOSE, descriptor) };
    }
}

fn be_init(watch: &File) -> ! {
    close_inherited_descriptors();
    // Only a process with all of its capabilities could open its memfd.
    let _ = sys::drop_capabilities();
    // The kernel then reaps orphans by itself.
    set_action(linux::SIGCHLD, linux::SIG_IGN);
    let _ = watch.fill(&mut [0]);
    // SAFETY: the call takes no pointer but null ones. It fails once the last child has gone.
    while unsafe { syscall!(linux::WAIT4, -1_isize) } == Err(Errno::INTERRUPTED) {}
    sys::exit(0)
}

fn be_parent(process: usize) -> ! {
    close_inherited_descriptors();
    let mut status = 0i32;
    // SAFETY: the kernel writes one integer.
    while unsafe { syscall!(linux::WAIT4, process, &raw mut status) } == Err(Errno::INTERRUPTED) {}
    end_with(status)
}

/// The process owns the `nameplate` by the time that pipe ends, and so the kernel tells its pid out here.
fn be_warden(child: usize, nameplate: &File, lifeline: File) -> ! {
    close_inherited_descriptors();
    let _ = nameplate.fill(&mut [0]);
    let mut status = 0i32;
    // SAFETY: the only pointers are to `status` and `info`, which outlive the calls.
    unsafe {
        while syscall!(linux::WAIT4, child, &raw mut status, linux::WNOHANG) == Ok(0) {
            let info = sys::wait_for_signal(!0);
            // A batch system signals every process, so only the keeper's `kill` is for passing on.
            if info.killer().is_some_and(|killer| Ok(killer) != syscall!(linux::GETPPID)) {
                continue;
            }
            let Ok(process @ 1..) = syscall!(linux::FCNTL, nameplate.0, linux::F_GETOWN) else { continue };
            let _ = match (info.signal, info.code) {
                (linux::SIGCHLD, _) => continue,
                (signal, SignalInfo::QUEUED) => {
                    syscall!(linux::RT_SIGQUEUEINFO, process, signal, &raw const info, 0, 0, PASS)
                }
                (signal, _) => syscall!(linux::KILL, process.wrapping_neg(), signal, 0, 0, 0, PASS),
            };
        }
    }
    drop(lifeline);
    end_with(status)
}

/// Ends so that `wait` gives this status.
pub fn end_with(status: i32) -> ! {
    let signal = status & 0x7f;
    // SAFETY: none of these calls takes a pointer.
    unsafe {
        if signal != 0 {
            // A core would replace that of the process whose status this is.
            let _ = syscall!(linux::PRCTL, linux::PR_SET_DUMPABLE, 0);
            set_action(signal, linux::SIG_DFL);
            let _ = syscall!(linux::KILL, syscall!(linux::GETPID).unwrap_or(0), signal, 0, 0, 0, PASS);
            sys::set_signal_mask(!sys::signal_bit(signal));
        }
    }
    sys::exit(status >> 8 & 0xff)
}
