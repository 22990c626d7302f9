//! Keeps a rank's processes from outliving their place in the job, when its agent or its keeper has gone.

use causeway_watch::ProcessStatus;
use rustix::process::{Pid, Signal, kill_process};

use crate::child::send_signal;

/// Those of all its threads.
pub fn children_of(process: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    let lists =
        threads.flatten().flat_map(|it| std::fs::read_to_string(it.path().join("children")));
    String::from_iter(lists).split_whitespace().flat_map(str::parse).collect()
}

/// Comes to each of this keeper's descendants before it looks for that one's children.
pub fn visit(mut meet: impl FnMut(u32)) {
    let mut unseen = children_of(std::process::id());
    while let Some(pid) = unseen.pop() {
        meet(pid);
        unseen.extend(children_of(pid));
    }
}

/// The descendants that this keeper has stopped, parents first. In that order no shell sees a child stop.
#[derive(Default)]
pub struct Stopped(Vec<u32>);

impl Stopped {
    /// Stops those that run. A child that is just being forked is left for the next call.
    pub fn extend(&mut self) {
        visit(|pid| {
            if ProcessStatus::read(pid).is_ok_and(|it| !it.is_in_state(&['T', 'Z'])) {
                send_signal(pid as i32, libc::SIGSTOP);
                self.0.extend((!self.0.contains(&pid)).then_some(pid));
            }
        });
    }

    pub fn resume(&mut self) {
        self.0.drain(..).rev().for_each(|pid| signal_descendant(pid, libc::SIGCONT));
    }
}

/// Kills the descendants, and lets none see another end. A command whose input ended would write what no
/// undisturbed run has written by then. It collects none.
pub fn kill_together() {
    let mut all = Vec::new();
    visit(|pid| {
        send_signal(pid as i32, libc::SIGSTOP);
        all.push(pid);
    });
    all.into_iter().rev().for_each(|pid| signal_descendant(pid, libc::SIGKILL));
}

/// Does nothing if the pid has become a stranger's.
pub fn signal_descendant(pid: u32, signal: i32) {
    if ProcessStatus::ancestors(pid).any(|it| it == std::process::id()) {
        send_signal(pid as i32, signal);
    }
}

/// Kills what a keeper that is gone has left in its session, whose number is not used again while it has a member.
pub fn kill_session(session: Pid) {
    let mut killed = Vec::new();
    loop {
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        let new = Vec::from_iter(
            pids.filter(|&pid| session_of(pid.as_raw_pid() as u32) == Some(session))
                .filter(|pid| !killed.contains(pid)),
        );
        if new.is_empty() {
            return;
        }
        new.iter().for_each(|&pid| _ = kill_process(pid, Signal::KILL));
        killed.extend(new);
    }
}

/// Nothing, also if its leader is outside this pid namespace.
#[allow(unsafe_code)]
pub fn session_of(process: u32) -> Option<Pid> {
    // SAFETY: this only asks.
    Pid::from_raw(unsafe { libc::getsid(process as i32) }.max(0))
}
