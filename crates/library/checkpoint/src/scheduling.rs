//! The settings by which a program tells its kernel how to run it. A target may refuse those that need privileges.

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
}

impl ThreadSettings {
    pub fn current() -> Self {
        let mut priority = 0;
        // SAFETY: only `sched_getparam` takes a pointer, to one integer.
        unsafe {
            let _ = syscall!(libc::SYS_sched_getparam, 0, &raw mut priority);
            let raised = syscall!(libc::SYS_getpriority, libc::PRIO_PROCESS, 0);
            Self {
                niceness: raised.map_or(0, |raised| NICENESS_BASE - raised as i32),
                policy: syscall!(libc::SYS_sched_getscheduler, 0).unwrap_or(0),
                priority,
                io_priority: syscall!(libc::SYS_ioprio_get, IO_PRIORITY_OF_THREAD, 0).unwrap_or(0),
                timer_slack: syscall!(libc::SYS_prctl, libc::PR_GET_TIMERSLACK).unwrap_or(0),
                personality: syscall!(libc::SYS_personality, SAME_PERSONALITY).unwrap_or(0),
            }
        }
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
        }
    }
}

/// Those of the whole process.
pub struct ProcessSettings {
    adopts_orphans: i32,
    /// The lowest bit says whether huge pages are off, and the others how.
    huge_pages_off: usize,
    oom_score: Option<Text<32>>,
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
        Self { adopts_orphans, huge_pages_off, oom_score }
    }

    pub fn restore(&self) {
        let (is_off, how) = (self.huge_pages_off & 1, self.huge_pages_off & !1);
        // SAFETY: neither call takes a pointer.
        unsafe {
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_CHILD_SUBREAPER, self.adopts_orphans);
            let _ = syscall!(libc::SYS_prctl, libc::PR_SET_THP_DISABLE, is_off, how);
        }
        let how = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::CLOEXEC;
        let file = rustix::fs::open(c"/proc/self/oom_score_adj", how, rustix::fs::Mode::empty());
        if let Some((file, score)) = file.ok().zip(self.oom_score) {
            let _ = rustix::io::write(file, score.bytes());
        }
    }
}
