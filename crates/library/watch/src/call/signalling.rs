//! Whom a call sends a signal, and who has sent one that a process takes.

use std::ffi::c_long;

use serde::{Deserialize, Serialize};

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

/// Each has the address of its set in the second argument.
pub const SIGNALFDS: [c_long; 2] = [libc::SYS_signalfd, libc::SYS_signalfd4];

/// Those that tell of children, faults and job control, and the C library's two. They ask a program for nothing.
pub const NOBODYS_SIGNALS: [i32; 16] = {
    use libc::*;
    [
        SIGCHLD, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGSYS, SIGXFSZ, SIGPIPE,
        SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, 32, 33,
    ]
};

/// The set of signals at this address. One that cannot be read has them all.
pub(crate) fn read_set(thread: Thread, address: u64) -> u64 {
    let set = thread.read(address, size_of::<u64>()).ok();
    set.and_then(|it| it.try_into().ok()).map_or(u64::MAX, u64::from_ne_bytes)
}

/// A handler that a process is about to set, for a signal that may come from outside the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handler {
    pub number: i32,
    pub function: u64,
    /// The address of the instruction that makes the call.
    pub setter: u64,
}

impl Handler {
    /// For an `rt_sigaction`. Nothing, if it sets no function or the kernel will reject it.
    pub(crate) fn of(thread: Thread, data: &libc::seccomp_data) -> Option<Self> {
        let function =
            u64::from_ne_bytes(thread.read(data.args[1], size_of::<u64>()).ok()?.try_into().ok()?);
        let (number, setter) = (data.args[0] as i32, data.instruction_pointer);
        let is_handler =
            function > libc::SIG_IGN as u64 && (1..=u64::BITS as i32).contains(&number);
        is_handler.then_some(Self { number, function, setter })
    }
}

/// Zero is no signal. The other never leaves a process: with it the C library and ours reach each thread.
pub const UNSHOWN_SIGNALS: [u32; 2] = [0, 33];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signal {
    pub number: i32,
    pub receiver: Receiver,
    /// It names the receiver by a pidfd, and not by a pid.
    pub is_by_descriptor: bool,
}

/// A call that signals a pid, with all that another process needs to make it in the sender's place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignalCall {
    pub number: c_long,
    pub arguments: [u64; 3],
    /// The `siginfo` to which its last argument points, if it has one.
    pub details: Vec<u8>,
    /// The pid that the sender takes for its own.
    pub sender: u32,
}

impl SignalCall {
    /// Nothing, if it names no pid or the kernel will reject it.
    pub(crate) fn of(thread: Thread, data: &libc::seccomp_data) -> Option<Self> {
        let (number, [first, second, third, fourth, ..]) = (data.nr.into(), data.args);
        let read = |address| thread.read(address, size_of::<libc::siginfo_t>()).ok();
        let details = match number {
            libc::SYS_kill | libc::SYS_tkill | libc::SYS_tgkill => Vec::new(),
            libc::SYS_rt_sigqueueinfo => read(third)?,
            libc::SYS_rt_tgsigqueueinfo => read(fourth)?,
            _ => return None,
        };
        let sender = ProcessStatus::read(thread.0).ok()?.inner_id("NStgid")?;
        Some(Self { number, arguments: [first, second, third], details, sender })
    }

    /// A process group counts as its leader.
    pub fn receiver(&self) -> u32 {
        (self.arguments[0] as i32).unsigned_abs()
    }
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

/// A signal that a process has had from another, and acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    pub number: i32,
    pub taker: u32,
    pub sender: Sender,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// The watcher, a process that it has started, or any in a moved rank's pid namespace.
    Own,
    /// Any other process of the node. It may have ended.
    Other(u32),
    /// The kernel names none that is outside the taker's pid namespace.
    Hidden,
}

/// The last argument of the `tkill` by which a process reports a signal. The kernel rejects its thread, which is zero.
const REPORT: u64 = u64::from_be_bytes(*b"cw-taken");

/// Tells this process's watcher of a signal that another process has sent it, and waits until the job knows.
/// It may be called in a handler.
#[allow(unsafe_code)]
pub fn report_signal(info: &libc::siginfo_t) {
    // Job control changes nothing that a replay could miss.
    let is_control = [libc::SIGCONT, libc::SIGTSTP].contains(&info.si_signo);
    if is_control || ![libc::SI_USER, libc::SI_QUEUE, libc::SI_TKILL].contains(&info.si_code) {
        return;
    }
    // SAFETY: these kinds of signal name their sender, and the call takes no pointer.
    unsafe {
        let sender = info.si_pid() as usize;
        if sender != std::process::id() as usize {
            let arguments = [0, info.si_signo as usize, sender, 0, REPORT as usize];
            // No filter lets a `tkill` pass for its mark.
            let _ = crate::unwatched(libc::SYS_tkill, arguments);
        }
    }
}

impl Taken {
    /// Nothing, unless the call is that of [`report_signal`].
    pub(crate) fn of(thread: Thread, call: c_long, arguments: [u64; 6]) -> Option<Self> {
        let (libc::SYS_tkill, [0, number, sender, _, REPORT, _]) = (call, arguments) else {
            return None;
        };
        let [takers, watchers] = [thread.0, std::process::id()].map(pids_of);
        let (takers, sender) = (takers?, sender as u32);
        let sender = if sender == 0 {
            Sender::Hidden
        } else if takers.len() != watchers?.len() || Receiver::on_node(sender) == Receiver::Own {
            Sender::Own
        } else {
            Sender::Other(sender)
        };
        Some(Self { number: number as i32, taker: *takers.first()?, sender })
    }
}

pub fn sends_signal(call: c_long) -> bool {
    SIGNAL_CALLS.iter().any(|&(number, _)| number == call)
}

impl Signal {
    /// Nothing, if the sender has gone or its descriptor stands for no process.
    pub(crate) fn of(thread: Thread, call: c_long, arguments: [u64; 6]) -> Option<Self> {
        let &(_, place) = SIGNAL_CALLS.iter().find(|&&(number, _)| number == call)?;
        let is_by_descriptor = call == libc::SYS_pidfd_send_signal;
        let receiver = match is_by_descriptor {
            true => Receiver::on_node(pid_behind(thread, arguments[0])?),
            false => Receiver::named(thread, call, (arguments[0] as i32).unsigned_abs())?,
        };
        Some(Self { number: arguments[place as usize] as i32, receiver, is_by_descriptor })
    }
}

impl Receiver {
    fn named(thread: Thread, call: c_long, pid: u32) -> Option<Self> {
        let [senders, watchers] = [thread.0, std::process::id()].map(pids_of);
        let (senders, watchers) = (senders?, watchers?);
        Some(if pid == 0 || senders.last() == Some(&pid) {
            Self::Sender
        } else if senders.len() == watchers.len() {
            Self::on_node(pid)
        } else if is_in_namespace(thread, call, pid) {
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

/// Whether a moved rank's pid namespace has what the call names. A neighbour's pid may be in use there too: by a thread,
/// or by the stand-in that brings a signal of that neighbour's, whose process group is outside.
fn is_in_namespace(sender: Thread, call: c_long, pid: u32) -> bool {
    ProcessStatus::as_seen_by(sender.0, pid).is_ok_and(|status| {
        (call == libc::SYS_tkill || status.number("Tgid") == Some(pid))
            && (pid == 1 || status.inner_id("NSpgid") != Some(0))
    })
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
            matches!(Receiver::named(thread, libc::SYS_kill, pid)?, Receiver::Other(_))
                .then_some(pid)
        }
    }
}
