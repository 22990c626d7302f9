//! Whom a call sends a signal.

use std::ffi::c_long;
use std::path::Path;

use crate::process::ProcessStatus;
use crate::thread::Thread;

/// Each has its signal in the argument at this place, and its receiver in the first.
pub const SIGNAL_CALLS: [(c_long, u32); 6] = [
    (libc::SYS_kill, 1),
    (libc::SYS_tkill, 1),
    (libc::SYS_tgkill, 2),
    (libc::SYS_rt_sigqueueinfo, 1),
    (libc::SYS_rt_tgsigqueueinfo, 2),
    (libc::SYS_pidfd_send_signal, 1),
];

/// Zero is no signal. The other never leaves a process: with it the C library and ours reach each thread.
pub const UNSHOWN_SIGNALS: [u32; 2] = [0, 33];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal {
    pub number: i32,
    pub receiver: Receiver,
}

/// A process group counts as its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receiver {
    /// The process that sends it.
    Sender,
    /// Another that this watcher has started, or the watcher.
    Own,
    /// Any other process of the node.
    Other(u32),
    /// The sender sees no process with this pid.
    Unseen(u32),
}

pub fn sends_signal(call: c_long) -> bool {
    SIGNAL_CALLS.iter().any(|&(number, _)| number == call)
}

impl Signal {
    /// Nothing, if the sender has gone or its descriptor stands for no process.
    pub(crate) fn of(thread: Thread, call: c_long, arguments: [u64; 6]) -> Option<Self> {
        let &(_, place) = SIGNAL_CALLS.iter().find(|&&(number, _)| number == call)?;
        let receiver = match call {
            libc::SYS_pidfd_send_signal => Receiver::on_node(pid_behind(thread, arguments[0])?),
            _ => Receiver::named(thread, (arguments[0] as i32).unsigned_abs())?,
        };
        Some(Self { number: arguments[place as usize] as i32, receiver })
    }
}

impl Receiver {
    fn named(thread: Thread, pid: u32) -> Option<Self> {
        let [senders, watchers] = [thread.0, std::process::id()].map(pids_of);
        let (senders, watchers) = (senders?, watchers?);
        Some(if pid == 0 || senders.last() == Some(&pid) {
            Self::Sender
        } else if senders.len() == watchers.len() {
            Self::on_node(pid)
        } else if Path::new(&format!("/proc/{}/root/proc/{pid}", thread.0)).exists() {
            // A moved rank has a pid namespace of its own, which holds only what it has started.
            Self::Own
        } else {
            Self::Unseen(pid)
        })
    }

    fn on_node(pid: u32) -> Self {
        let ancestors = Vec::from_iter(ProcessStatus::ancestors(pid));
        if ancestors.contains(&std::process::id()) {
            Self::Own
        } else if ancestors.is_empty() {
            Self::Unseen(pid)
        } else {
            Self::Other(pid)
        }
    }
}

/// A process's pid in each of its namespaces, from the outermost.
fn pids_of(thread: u32) -> Option<Vec<u32>> {
    let status = ProcessStatus::read(thread).ok()?;
    status.field("NStgid")?.split_whitespace().map(|pid| pid.parse().ok()).collect()
}

/// The process that a descriptor stands for: one from `pidfd_open`, or its directory in `/proc`.
fn pid_behind(thread: Thread, descriptor: u64) -> Option<u32> {
    let info = format!("/proc/{}/fdinfo/{}", thread.0, descriptor as i32);
    let info = std::fs::read_to_string(info).ok()?;
    match info.lines().find_map(|line| line.strip_prefix("Pid:")) {
        Some(pid) => pid.trim().parse().ok(),
        None => {
            let path = thread.descriptor(descriptor).read_link().ok()?;
            let pid = path.strip_prefix("/proc").ok()?.to_str()?.parse().ok()?;
            // The path has the pid that the sender knows.
            matches!(Receiver::named(thread, pid)?, Receiver::Other(_)).then_some(pid)
        }
    }
}
