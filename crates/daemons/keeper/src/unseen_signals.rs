//! Finds the processes that could take an outsider's signal with nobody to report it: by a `signalfd`, with no library,
//! or in a handler or a wait that the library has not wrapped.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use causeway_checkpoint::Continuation;
use causeway_watch::{Handler, NOBODYS_SIGNALS, ProcessStatus, WaitingCall};

use crate::bare::MappedFiles;
use crate::descendants::visit;
use crate::protocol::{RAW_SIGNALS_ADDRESS, STATIC_SIGNALS_ADDRESS};

/// Whether the set has a signal by which people and batch systems ask a program for something.
pub fn may_be_outsiders(set: u64) -> bool {
    NOBODYS_SIGNALS.iter().fold(set, |set, number| set & !(1 << (number - 1))) != 0
}

/// Whether this thread of the rank's, or any other of its processes, has one for such a signal.
pub fn rank_holds_signalfd(thread: u32) -> bool {
    let program = |pid: u32| fs::read_link(format!("/proc/{pid}/exe")).ok();
    let (keepers, mut all) = (program(std::process::id()), vec![thread]);
    // The keeper has one of its own, which its forks inherit.
    visit(|pid| all.extend((program(pid) != keepers).then_some(pid)));
    all.into_iter().any(holds_signalfd)
}

fn holds_signalfd(thread: u32) -> bool {
    let set_of = |entry: fs::DirEntry| {
        (fs::read_link(entry.path()).ok()? == Path::new("anon_inode:[signalfd]")).then_some(())?;
        let info = Path::new(&format!("/proc/{thread}/fdinfo")).join(entry.file_name());
        let info = fs::read_to_string(info).ok()?;
        u64::from_str_radix(info.lines().find_map(|it| it.strip_prefix("sigmask:"))?.trim(), 16)
            .ok()
    };
    let descriptors = fs::read_dir(format!("/proc/{thread}/fd")).into_iter().flatten().flatten();
    descriptors.filter_map(set_of).any(may_be_outsiders)
}

/// Whether the thread handles such a signal or has blocked it, as for `sigwait`.
pub fn is_ready_for_signals(thread: u32) -> bool {
    ProcessStatus::read(thread)
        .is_ok_and(|it| may_be_outsiders(it.signals("SigCgt") | it.signals("SigBlk")))
}

/// After a stop, the library makes the rest of a timed wait from its own code. This is the instruction that began it.
fn origin_of_wait(thread: u32) -> Option<u64> {
    let (call, mut stack) = (WaitingCall::shown_by(thread)?, [0; Continuation::BYTES]);
    let memory = fs::File::open(format!("/proc/{thread}/mem")).ok()?;
    memory.read_exact_at(&mut stack, call.stack_pointer).ok()?;
    Continuation::origin(&stack, libc::SYS_rt_sigtimedwait)
}

/// The handlers and waits with no wrapper: each one's process, a handler's signal, and the address that it counts as.
#[derive(Default)]
pub struct UnwrappedTakers(BTreeSet<(u32, Option<i32>, &'static str)>);

impl UnwrappedTakers {
    /// Gives the address, if this handler is one.
    pub fn note_handler(
        &mut self,
        thread: u32,
        handler: Handler,
        is_bare: bool,
    ) -> Option<&'static str> {
        self.note(thread, is_bare, (handler.setter, handler.function), Some(handler.number))
    }

    /// The same for a wait by the instruction at `waiter`.
    pub fn note_wait(&mut self, thread: u32, waiter: u64, is_bare: bool) -> Option<&'static str> {
        let is_librarys = !is_bare && !MappedFiles::of(thread).is_programs(waiter);
        let waiter = is_librarys.then(|| origin_of_wait(thread)).flatten().unwrap_or(waiter);
        self.note(thread, is_bare, (waiter, waiter), None)
    }

    /// With the library, only a call that goes past the C library, for code of the program's, has no wrapper.
    fn note(
        &mut self,
        thread: u32,
        is_bare: bool,
        (caller, taker): (u64, u64),
        signal: Option<i32>,
    ) -> Option<&'static str> {
        let is_raw = || {
            let files = MappedFiles::of(thread);
            files.is_programs(taker) && files.is_outside_libc(caller)
        };
        let address = match is_bare {
            true => STATIC_SIGNALS_ADDRESS,
            false => is_raw().then_some(RAW_SIGNALS_ADDRESS)?,
        };
        self.0.insert((ProcessStatus::read(thread).ok()?.number("Tgid")?, signal, address));
        Some(address)
    }

    /// The addresses of those that outlast a snapshot: the handlers that are still set, and the waits of live processes.
    pub fn remaining(&mut self) -> BTreeSet<&'static str> {
        self.0.retain(|&(pid, signal, _)| {
            ProcessStatus::ancestors(pid).any(|it| it == std::process::id())
                && ProcessStatus::read(pid).is_ok_and(|it| {
                    let is_caught = |number: i32| it.signals("SigCgt") & 1 << (number - 1) != 0;
                    !it.is_in_state(&['Z']) && signal.is_none_or(is_caught)
                })
        });
        self.0.iter().map(|&(.., address)| address).collect()
    }
}
