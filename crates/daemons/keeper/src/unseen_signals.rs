//! Finds the processes that could take an outsider's signal with nobody to report it: by a `signalfd`, or with no library.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use causeway_checkpoint::is_static;
use causeway_watch::{Call, ProcessStatus};

use crate::descendants::visit;

/// Those that come from children, timers, faults, descriptors and job control, and the C library's two.
const NOBODYS: [i32; 22] = {
    use libc::*;
    [
        SIGCHLD, SIGALRM, SIGVTALRM, SIGPROF, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV,
        SIGSYS, SIGXFSZ, SIGPIPE, SIGURG, SIGIO, SIGWINCH, SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, 32,
        33,
    ]
};

const THREADS_KNOWN_MAX: usize = 1024;

/// Whether the set has a signal by which people and batch systems ask a program for something.
pub fn may_be_outsiders(set: u64) -> bool {
    NOBODYS.iter().fold(set, |set, number| set & !(1 << (number - 1))) != 0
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

/// Whether each thread that has made a call since the last `exec` runs a static program.
#[derive(Default)]
pub struct StaticTakers(HashMap<u32, bool>);

impl StaticTakers {
    /// Whether the caller is static, and handles such a signal or has blocked it, as for `sigwait`.
    pub fn include(&mut self, thread: u32, call: &Call) -> bool {
        let is_static = *self.0.entry(thread).or_insert_with(|| is_static(thread) == Some(true));
        if matches!(call, Call::Execute { .. }) || self.0.len() > THREADS_KNOWN_MAX {
            self.0.clear();
        }
        is_static
            && ProcessStatus::read(thread)
                .is_ok_and(|it| may_be_outsiders(it.signals("SigCgt") | it.signals("SigBlk")))
    }
}
