//! The settings by which a program tells its kernel how to run it. A target may refuse those that need privileges.

use std::ffi::CStr;

use rustix::fs::{Mode, OFlags};

use crate::procfs;
use crate::shared::sys::syscall;
use crate::shared::text::Text;

/// `IOPRIO_WHO_PROCESS`, which with an id of zero means the calling thread.
const IO_PRIORITY_OF_THREAD: usize = 1;

/// `getpriority` returns this less the niceness.
const NICENESS_BASE: i32 = 20;

/// Asks for the personality without changing it.
const SAME_PERSONALITY: u32 = u32::MAX;

/// Those of one thread.
pub struct ThreadSettings {
    niceness: i32,
    policy: usize,
    priority: i32,
    io_priority: usize,
    timer_slack: usize,
    personality: usize,
    /// The signal that it gets when its process's parent ends.
    death_signal: i32,
    /// When it hears of bad memory.
    machine_checks: Option<usize>,
    may_read_counter: i32,
    secure_bits: usize,
    gains_no_privileges: bool,
    /// For each kind of speculation, how it has turned that off.
    speculation: [Option<usize>; 2],
}

impl ThreadSettings {
    pub fn current() -> Self {
        let (mut priority, mut death_signal, mut may_read_counter) = (0, 0, 0);
        // SAFETY: only the first three calls take a pointer, each to one integer.
        unsafe {
            let _ = syscall!(libc::SYS_prctl, libc::PR_GET_PDEATHSIG, &raw mut death_signal);
            let _ = syscall!(libc::SYS_prctl, libc::PR_GET_TSC, &raw mut may_read_counter);
            let _ = syscall!(libc::SYS_sched_getparam, 0, &raw mut priority);
            let raised = syscall!(libc::SYS_getpriority, libc::PRIO_PROCESS, 0);
            Self {
                niceness: raised.map_or(0, |raised| NICENESS_BASE - raised as i32),
                policy: syscall!(libc::SYS_sched_getscheduler, 0).unwrap_or(0),
                priority,
                io_priority: syscall!(libc::SYS_ioprio_get, IO_PRIORITY_OF_THREAD, 0).unwrap_or(0),
                timer_slack: syscall!(libc::SYS_prctl, libc::PR_GET_TIMERSLACK).unwrap_or(0),
                personality: syscall!(libc::SYS_personality, SAME_PERSONALITY).unwrap_or(0),
                death_signal,
                machine_checks: syscall!(libc::SYS_prctl, libc::PR_MCE_KILL_GET).ok(),
                may_read_counter,
                secure_bits: syscall!(libc::SYS_prctl, libc::PR_GET_SECUREBITS).unwrap_or(0),
                // Under a filter, which cannot be the program's, it comes from a keeper or a container.
                gains_no_privileges: rustix::thread::no_new_privs() == Ok(true)
                    && syscall!(libc::SYS_prctl, libc::PR_GET_SECCOMP) == Ok(0),
                speculation: std::array::from_fn(chosen_speculation),
            }
        }
    }

    pub fn has_death_signal(&self) -> bool {
        self.death_signal != 0
    }

    /// The thread itself calls this.
    pub fn restore(&self) {
        // SAFETY: only `sched_setscheduler` takes a pointer, to one integer.
        unsafe {
            let _ =
                syscall!(libc::SYS_sched_setscheduler, 0, self.policy, &raw const self.priority);
            let _ = syscall!(libc::SYS_setpriority, libc::PRIO_PROCESS, 0, self.niceness);
            let _ = syscall!(libc::SYS_ioprio_set, IO_PRIORITY_OF_THREAD, 0, self.io_priority);
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_TIMERSLACK, self.timer_slack);
            let _ = syscall!(libc::SYS_personality, self.personality);
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_TSC, self.may_read_counter);
            // A tree's first process has one from its restorer, which must stay.
            if self.death_signal != 0 {
                let _ = syscall!(libc::SYS_prctl, libc::PR_SET_PDEATHSIG, self.death_signal);
            }
            if let Some(when) = self.machine_checks {
                let _ = syscall!(libc::SYS_prctl, libc::PR_MCE_KILL, libc::PR_MCE_KILL_SET, when);
            }
            if self.secure_bits != 0 {
                // This one bit needs no privilege.
                let keeps = self.secure_bits & libc::SECBIT_KEEP_CAPS as usize != 0;
                let _ = syscall!(libc::SYS_prctl, libc::PR_SET_KEEPCAPS, keeps);
                let _ = syscall!(libc::SYS_prctl, libc::PR_SET_SECUREBITS, self.secure_bits);
            }
            if self.gains_no_privileges {
                let _ = rustix::thread::set_no_new_privs(true);
            }
            for (kind, how) in self.speculation.into_iter().enumerate() {
                if let Some(how) = how {
                    let _ = syscall!(libc::SYS_prctl, libc::PR_SET_SPECULATION_CTRL, kind, how);
                }
            }
        }
    }
}

/// Nothing, if this kind is on, or if the node has chosen for all its threads.
fn chosen_speculation(kind: usize) -> Option<usize> {
    // SAFETY: the call takes no pointer.
    let state = unsafe { syscall!(libc::SYS_prctl, libc::PR_GET_SPECULATION_CTRL, kind) }.ok()?;
    let (by_thread, on) = (libc::PR_SPEC_PRCTL as usize, libc::PR_SPEC_ENABLE as usize);
    (state & (by_thread | on) == by_thread).then_some(state & !by_thread)
}

/// Those of the whole process.
pub struct ProcessSettings {
    adopts_orphans: i32,
    /// The lowest bit says whether huge pages are off, and the others how.
    huge_pages_off: usize,
    merges_pages: bool,
    oom_score: Option<Text<32>>,
    /// The kinds of memory that a core holds.
    core_filter: Option<u64>,
}

impl ProcessSettings {
    pub fn current() -> Self {
        let mut adopts_orphans = 0;
        // SAFETY: the first call writes one integer, and the second takes no pointer.
        let huge_pages_off = unsafe {
            let _ =
                syscall!(libc::SYS_prctl, libc::PR_GET_CHILD_SUBREAPER, &raw mut adopts_orphans);
            syscall!(libc::SYS_prctl, libc::PR_GET_THP_DISABLE).unwrap_or(0)
        };
        let oom_score = procfs::word(format_args!("/proc/self/oom_score_adj"), "");
        let core_filter = procfs::field(format_args!("/proc/self/coredump_filter"), "", 16);
        // SAFETY: the call takes no pointer.
        let merges_pages = unsafe { syscall!(libc::SYS_prctl, libc::PR_GET_MEMORY_MERGE) } == Ok(1);
        Self { adopts_orphans, huge_pages_off, merges_pages, oom_score, core_filter }
    }

    pub fn restore(&self) {
        let (is_off, how) = (self.huge_pages_off & 1, self.huge_pages_off & !1);
        // SAFETY: none of these calls takes a pointer.
        unsafe {
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_CHILD_SUBREAPER, self.adopts_orphans);
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_THP_DISABLE, is_off, how);
            if self.merges_pages {
                let _ = syscall!(libc::SYS_prctl, libc::PR_SET_MEMORY_MERGE, 1);
            }
        }
        if let Some(score) = self.oom_score {
            write_setting(c"/proc/self/oom_score_adj", score);
        }
        if let Some(filter) = self.core_filter {
            write_setting(c"/proc/self/coredump_filter", Text::format(format_args!("{filter}")));
        }
    }
}

fn write_setting(path: &CStr, value: Text<32>) {
    let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    let _ = file.and_then(|file| rustix::io::write(file, value.bytes()));
}
