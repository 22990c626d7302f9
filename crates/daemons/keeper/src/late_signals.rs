//! The signals that reach a rank's old copy after its image was made. One keeper reads them, and another sends them.
#![allow(unsafe_code)]

use std::time::{Duration, Instant};

use causeway_checkpoint::carrier::SignalInfo;
use causeway_watch::ProcessStatus;
use serde::{Deserialize, Serialize};

use crate::child::send_signal;
use crate::descendants::children_of;

const PEEK_SHARED_QUEUE: u32 = 1;

/// A parked thread needs only a processor to stop for its tracer.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
const STOP_POLL: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateSignal {
    /// The pid that its receiver takes for its own.
    pid: u32,
    pub number: i32,
    /// Present if `sigqueue` sent it.
    value: Option<u64>,
}

/// Nothing for a process that has ended.
fn living(process: u32) -> Option<ProcessStatus> {
    ProcessStatus::read(process).ok().filter(|status| !status.is_in_state(&['Z']))
}

/// Each process from `root` down, with the pid that it takes for its own, and whether a signal waits for it.
fn tree(root: u32) -> impl Iterator<Item = (u32, u32, bool)> {
    let mut unseen = vec![root];
    let all =
        std::iter::from_fn(move || unseen.pop().inspect(|&it| unseen.extend(children_of(it))));
    all.filter_map(|process| {
        let status = living(process)?;
        Some((process, status.inner_id("NStgid")?, status.number("ShdPnd") != Some(0)))
    })
}

/// For a stopped copy that is about to be killed. A `SIGCONT` was meant for that very process.
pub fn collect(root: u32) -> Vec<LateSignal> {
    let signalled = tree(root).filter(|&(.., is_signalled)| is_signalled);
    let late = signalled.flat_map(|(process, pid, _)| {
        let all = pending(process).into_iter().filter(SignalInfo::is_late);
        all.map(move |info| LateSignal { pid, number: info.signal, value: info.queued_value() })
    });
    late.filter(|signal| signal.number != libc::SIGCONT).collect()
}

/// Only a tracer can read another process's queue.
fn pending(process: u32) -> Vec<SignalInfo> {
    // SAFETY: each request below is given pointers of the types that it takes, or none.
    let trace = |request, address: usize, data: usize| unsafe {
        libc::ptrace(request, process, address, data)
    };
    let (mut all, deadline) = (Vec::new(), Instant::now() + STOP_PATIENCE);
    if trace(libc::PTRACE_SEIZE, 0, 0) < 0 || trace(libc::PTRACE_INTERRUPT, 0, 0) < 0 {
        return all;
    }
    loop {
        let (off, mut info) = (all.len() as u64, SignalInfo::default());
        let which = libc::ptrace_peeksiginfo_args { off, flags: PEEK_SHARED_QUEUE, nr: 1 };
        match trace(libc::PTRACE_PEEKSIGINFO, &raw const which as usize, &raw mut info as usize) {
            1 => all.push(info),
            // The process has not stopped yet.
            -1 if Instant::now() < deadline && living(process).is_some() => {
                std::thread::sleep(STOP_POLL)
            }
            _ => break,
        }
    }
    trace(libc::PTRACE_DETACH, 0, 0);
    all
}

/// For the new copy. Like any signal from outside its pid namespace, these show no sender.
pub fn deliver(root: u32, signals: &[LateSignal]) {
    for (process, pid, _) in Vec::from_iter(tree(root)) {
        for &LateSignal { number, value, .. } in signals.iter().filter(|it| it.pid == pid) {
            match value.map(|value| libc::sigval { sival_ptr: value as *mut _ }) {
                // SAFETY: the value is only passed on.
                Some(value) => _ = unsafe { libc::sigqueue(process as i32, number, value) },
                None => send_signal(process as i32, number),
            }
        }
    }
}
