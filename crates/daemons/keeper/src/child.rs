//! Starting the kept process, and ending it with all that it started.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};

use causeway_temporary::{Covered, Plan};
use causeway_watch::Watched;
use causeway_wire::environment::CHANGES_VARIABLE;
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, getegid, geteuid};
use rustix::system::sethostname;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use crate::call_monitor::CallMonitor;
use crate::pids::Share;
use crate::protocol::{Ending, Launch};

/// With this error a child turns its pid down. No other step before `exec` gives it.
const WRONG_PID: i32 = libc::ENOTUNIQ;
/// The same for one that must be watched, and cannot be.
const UNWATCHED: i32 = libc::ENOPKG;

/// Keepers that start together take each other's pids, and one in four is right by chance.
const PID_TRIES_MAX: u32 = 1000;

pub struct Child {
    pub pid: Pid,
    /// Readable once the process, or an orphan that it left, has ended.
    pub deaths: OwnedFd,
}

impl Child {
    /// Each of `passed` is a descriptor, and the number under which the process finds it.
    pub fn start(
        launch: &Launch,
        stdio: [OwnedFd; 3],
        passed: Vec<(OwnedFd, i32)>,
        monitor: &CallMonitor,
    ) -> Result<Self, String> {
        // Only outside the job's user namespace may a keeper set the counter, so the long way comes first.
        let share = launch.pids.as_ref().map_or(Share::ALL, |rule| rule.advance());
        if let Some(pid) = launch.namespaces_of {
            enter_namespaces(pid)
                .map_err(|error| format!("cannot reach the job's files: {error}"))?;
        }
        if let Some(name) = &launch.ipc_namespace {
            crate::system_v::enter(name, launch)
                .map_err(|error| format!("cannot give it an IPC namespace: {error}"))?;
        }
        if let Some(name) = &launch.host_name {
            let named = unshare(UnshareFlags::NEWUTS, launch)
                .and_then(|()| Ok(sethostname(name.as_bytes())?));
            named.map_err(|error| {
                format!("cannot give it the host name {name}: {error}; `causeway doctor` says how to allow namespaces")
            })?;
        }
        let covered =
            launch.watch.as_ref().map(|plan| mount_instances(&plan.temporary, launch)).transpose();
        let covered = covered
            .map_err(|error| format!("cannot give it temporary directories of its own: {error}"))?;
        if let Some(path) = launch.container.as_ref().and_then(|it| it.missing()) {
            return Err(format!(
                "it lacks {}, which the rank's container shows; put that in the job's directory",
                path.display()
            ));
        }
        let directory = Path::new(&launch.directory);
        std::env::set_current_dir(directory).map_err(|error| {
            format!("cannot enter the directory {}: {error}", directory.display())
        })?;
        let child =
            Self::spawn(launch, share, stdio, passed, (monitor, covered.unwrap_or_default()))
                .map_err(|error| {
                    causeway_process::check_line_ends(launch.program.as_ref())
                        .err()
                        .unwrap_or(error)
                })
                .map_err(|error| match launch.container {
                    Some(_) => format!("cannot make the rank's container: {error}"),
                    None => format!("cannot run {}: {error}", launch.program.display()),
                });
        // The keeper must not keep the job's directory busy.
        let _ = std::env::set_current_dir("/");
        child
    }

    #[allow(unsafe_code)]
    fn spawn(
        launch: &Launch,
        share: Share,
        [input, output, error]: [OwnedFd; 3],
        passed: Vec<(OwnedFd, i32)>,
        (monitor, covered): (&CallMonitor, Covered),
    ) -> io::Result<Self> {
        let (limits, chooses_ids) = (launch.limits.clone(), launch.ipc_namespace.is_some());
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        let (deaths, no_signals) = watch_deaths()?;
        let sees_all =
            launch.watch.as_ref().is_some_and(|it| it.at_once && it.watched == Watched::Lookups);
        if sees_all && launch.environment.iter().any(|(name, _)| name == CHANGES_VARIABLE) {
            monitor.list_changes();
        }
        launch.watch.clone().map(|plan| monitor.start(*plan, covered)).transpose()?;
        let watcher = launch.watch.as_ref().filter(|plan| plan.at_once).map(|plan| plan.name);
        // The kernel alone gets some calls on a mount wrong.
        let needs_watch = launch.watch.as_ref().is_some_and(|plan| !plan.mounts.is_empty());
        // As with `mpiexec`, a bare name may mean a file in the job's directory.
        let here = Path::new(".").join(&launch.program);
        let mut command =
            Command::new(if here.is_file() { here.as_os_str() } else { &launch.program });
        command.args(&launch.arguments).env_clear().envs(launch.environment.iter().cloned());
        command.envs([causeway_checkpoint::streams_variable(
            [&input, &output, &error].map(AsFd::as_fd),
        )]);
        command.envs([causeway_checkpoint::filters_variable(watcher.is_some())]);
        command.stdin(input).stdout(output).stderr(error).process_group(0);
        let taken = launch.pids.as_ref().map(|rule| rule.taken.clone()).unwrap_or_default();
        let share = Arc::new(Mutex::new(share));
        let (childs_share, container) = (share.clone(), launch.container.clone());
        // SAFETY: the closure takes no lock but the heap's, which a fork leaves usable, and the share's,
        // which only this thread takes. The descriptor that it overwrites is one that the keeper opened
        // for itself, before any that `spawn` uses.
        unsafe {
            command.pre_exec(move || {
                let pid = std::process::id();
                if taken.contains(&pid) || !childs_share.lock().unwrap().contains(pid) {
                    return Err(io::Error::from_raw_os_error(WRONG_PID));
                }
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
                // A shell leaves some signals ignored, and may leak descriptors that would stop a move.
                for signal in 1..=libc::SIGRTMAX() {
                    libc::signal(signal, libc::SIG_DFL);
                }
                libc::sigprocmask(libc::SIG_SETMASK, &no_signals, std::ptr::null_mut());
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
                for (descriptor, number) in &passed {
                    if libc::dup2(descriptor.as_raw_fd(), *number) < 0
                        || libc::fcntl(*number, libc::F_SETFD, 0) < 0
                    {
                        return Err(io::Error::last_os_error());
                    }
                }
                container.iter().try_for_each(|it| it.enter())?;
                // Otherwise the keeper finds out for itself whether this has worked.
                let submitted = watcher.map(|name| causeway_watch::submit(name, || {}));
                if needs_watch && !matches!(submitted, Some(Ok(()))) {
                    return Err(io::Error::from_raw_os_error(UNWATCHED));
                }
                chooses_ids.then(crate::system_v::lend_capabilities).transpose()?;
                limits.apply()
            });
        }
        let mut tries = 0..PID_TRIES_MAX;
        let child = loop {
            match (command.spawn(), &launch.pids) {
                (Err(error), Some(rule)) if error.raw_os_error() == Some(WRONG_PID) => {
                    tries.next().ok_or_else(|| {
                        io::Error::other("other ranks have every pid; raise kernel.pid_max")
                    })?;
                    *share.lock().unwrap() = rule.advance();
                }
                (Err(error), _) if error.raw_os_error() == Some(UNWATCHED) => {
                    return Err(io::Error::other(
                        "its node cannot watch its file calls, so served files would go wrong; \
                         allow the agent seccomp and ptrace, and ask `causeway doctor` there",
                    ));
                }
                (child, _) => break child?,
            }
        };
        launch.watch.iter().for_each(|plan| monitor.check_launch(plan, child.id()));
        Ok(Self { pid: Pid::from_child(&child), deaths })
    }

    /// Collects whatever has ended, and gives the process's own ending if it is among them. A model
    /// that starts a command in the background at each step would otherwise use up the process ids.
    pub fn collect(&self) -> io::Result<Option<Ending>> {
        hear_deaths(&self.deaths)?;
        while let Some((pid, status)) = rustix::process::wait(WaitOptions::NOHANG)? {
            if self.has_ended(pid, status) {
                return Ok(Some(ending(status)));
            }
        }
        Ok(None)
    }

    pub fn kill(&self) -> io::Result<Ending> {
        send_signal(self.pid.as_raw_pid(), libc::SIGKILL);
        // Any child, since the process ends only once a thread that the watcher traces has been collected.
        loop {
            let (pid, status) = rustix::process::wait(WaitOptions::empty())?.expect("it blocks");
            if self.has_ended(pid, status) {
                return Ok(ending(status));
            }
        }
    }

    /// A stop is the watcher's business.
    fn has_ended(&self, pid: Pid, status: WaitStatus) -> bool {
        pid == self.pid && !status.stopped()
    }
}

/// Turns SIGCHLD into a descriptor. Also gives the empty set, with which a child undoes that.
#[allow(unsafe_code)]
fn watch_deaths() -> io::Result<(OwnedFd, libc::sigset_t)> {
    // SAFETY: the sets are plain data on the stack, and the descriptor is new.
    unsafe {
        let mut empty = std::mem::zeroed();
        libc::sigemptyset(&mut empty);
        let mut set = empty;
        libc::sigaddset(&mut set, libc::SIGCHLD);
        // If the agent's parent left it ignored, the kernel would discard every exit status.
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        libc::sigprocmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
        match libc::signalfd(-1, &set, libc::SFD_CLOEXEC) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok((OwnedFd::from_raw_fd(descriptor), empty)),
        }
    }
}

/// Empties [`Child::deaths`], which must be readable.
pub fn hear_deaths(deaths: &OwnedFd) -> io::Result<()> {
    rustix::io::read(deaths, &mut [0; size_of::<libc::signalfd_siginfo>()])?;
    Ok(())
}

fn ending(status: WaitStatus) -> Ending {
    match status.terminating_signal() {
        Some(signal) => Ending::Signalled(signal),
        None => Ending::Exited(status.exit_status().unwrap_or_default()),
    }
}

fn enter_namespaces(pid: u32) -> io::Result<()> {
    let open = |name| File::open(format!("/proc/{pid}/ns/{name}"));
    let (user, mount) = (open("user")?, open("mnt")?);
    move_into_link_name_space(user.as_fd(), Some(LinkNameSpaceType::User))?;
    Ok(move_into_link_name_space(mount.as_fd(), Some(LinkNameSpaceType::Mount))?)
}

/// Gives the keeper new namespaces, in a user namespace of its own if it lacks the privilege.
#[allow(unsafe_code)]
pub fn unshare(spaces: UnshareFlags, launch: &Launch) -> io::Result<()> {
    // SAFETY: the descriptor table is not unshared, and no other thread exists.
    let unshare = |spaces| unsafe { unshare_unsafe(spaces) };
    if unshare(spaces).is_err() {
        launch.watch.iter().for_each(|plan| plan.temporary.agent.appoint_as_deputy());
        let maps = causeway_files::id_maps(geteuid().as_raw(), getegid().as_raw());
        unshare(UnshareFlags::NEWUSER | spaces)?;
        for (path, text) in maps {
            std::fs::write(OsStr::from_bytes(path.to_bytes()), text)?;
        }
    }
    Ok(())
}

fn mount_instances(plan: &Plan, launch: &Launch) -> io::Result<Covered> {
    let stand_ins = if plan.is_restored { &plan.directories.stand_ins[..] } else { &[] };
    if plan.instances.is_empty() && stand_ins.is_empty() {
        return Ok(Covered::default());
    }
    unshare(UnshareFlags::NEWNS, launch)?;
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    let covered = plan.instances.mount(&plan.directories)?;
    for (source, target) in stand_ins {
        rustix::mount::mount_bind(source, target)?;
    }
    Ok(covered)
}

/// Those of a process's first thread, or else of the calling thread.
pub fn children(parent: Option<Pid>) -> Vec<Pid> {
    let thread = parent.map_or("thread-self".into(), |pid| format!("{pid}/task/{pid}"));
    let list = std::fs::read_to_string(format!("/proc/{thread}/children")).unwrap_or_default();
    list.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// Kills every descendant. The keeper is a subreaper, so each orphan becomes its child in turn.
pub fn kill_descendants() {
    loop {
        let children = children(None);
        if children.is_empty() {
            return;
        }
        for &pid in &children {
            let _ = rustix::process::kill_process(pid, Signal::KILL);
        }
        // Any child, not each in turn: a namespace's first process ends only after its others are reaped.
        let _ = rustix::process::wait(WaitOptions::empty());
    }
}

/// Sends any signal, the real-time ones included, to a process, or to a group if `target` is negative.
#[allow(unsafe_code)]
pub fn send_signal(target: i32, signal: i32) {
    // SAFETY: `kill` touches no memory. The target is a child that has not been reaped, so its id is still its own.
    unsafe { libc::kill(target, signal) };
}
