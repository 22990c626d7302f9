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

/// A setting of `prctl`, by the options that read and write it.
#[derive(Clone, Copy)]
enum Control {
    /// The value is the call's result.
    Returned(i32, i32),
    /// The value comes through a pointer.
    Stored(i32, i32),
    /// The lowest bit says whether they are off, and the others how.
    HugePages,
    MachineChecks,
    /// The lowest bit says whether it is the thread's choice, and the others which.
    Speculation(i32),
}

const PARENT_DEATH: Control = Control::Stored(libc::PR_GET_PDEATHSIG, libc::PR_SET_PDEATHSIG);

const OF_THREAD: [Control; 8] = [
    Control::Returned(libc::PR_GET_TIMERSLACK, libc::PR_SET_TIMERSLACK),
    Control::Returned(libc::PR_GET_NO_NEW_PRIVS, libc::PR_SET_NO_NEW_PRIVS),
    Control::Returned(libc::PR_GET_KEEPCAPS, libc::PR_SET_KEEPCAPS),
    Control::Returned(libc::PR_GET_SECUREBITS, libc::PR_SET_SECUREBITS),
    Control::Stored(libc::PR_GET_TSC, libc::PR_SET_TSC),
    Control::MachineChecks,
    Control::Speculation(libc::PR_SPEC_STORE_BYPASS),
    Control::Speculation(libc::PR_SPEC_INDIRECT_BRANCH),
];

const OF_PROCESS: [Control; 3] = [
    Control::Stored(libc::PR_GET_CHILD_SUBREAPER, libc::PR_SET_CHILD_SUBREAPER),
    Control::HugePages,
    Control::Returned(libc::PR_GET_MEMORY_MERGE, libc::PR_SET_MEMORY_MERGE),
];

/// These forbid what rebuilding a process takes.
const RESTRICTIONS: [Control; 2] = [
    Control::Returned(libc::PR_GET_MDWE, libc::PR_SET_MDWE),
    Control::Returned(libc::PR_GET_DUMPABLE, libc::PR_SET_DUMPABLE),
];

/// With the prefix that each needs to read the number that it shows.
const FILES: [(&CStr, &str); 2] =
    [(c"/proc/self/oom_score_adj", ""), (c"/proc/self/coredump_filter", "0x")];

impl Control {
    /// Nothing, if this kernel lacks it.
    fn get(self) -> Option<usize> {
        let mut stored = 0u32;
        let (option, argument) = match self {
            Control::Returned(get, _) => (get, 0),
            Control::Stored(get, _) => (get, &raw mut stored as usize),
            Control::HugePages => (libc::PR_GET_THP_DISABLE, 0),
            Control::MachineChecks => (libc::PR_MCE_KILL_GET, 0),
            Control::Speculation(kind) => (libc::PR_GET_SPECULATION_CTRL, kind as usize),
        };
        // SAFETY: the only pointer is to one integer.
        let result = unsafe { syscall!(libc::SYS_prctl, option, argument) }.ok()?;
        match self {
            Control::Stored(..) => Some(stored as usize),
            Control::Speculation(_) => (result & 1 == 1).then_some(result),
            _ => Some(result),
        }
    }

    fn set(self, value: Option<usize>) {
        let Some(value) = value.filter(|_| value != self.get()) else { return };
        let (option, first, second) = match self {
            Control::Returned(_, set) | Control::Stored(_, set) => (set, value, 0),
            Control::HugePages => (libc::PR_SET_THP_DISABLE, value & 1, value & !1),
            Control::MachineChecks => (libc::PR_MCE_KILL, libc::PR_MCE_KILL_SET as usize, value),
            Control::Speculation(kind) => {
                (libc::PR_SET_SPECULATION_CTRL, kind as usize, value & !1)
            }
        };
        // SAFETY: none of these takes a pointer.
        let _ = unsafe { syscall!(libc::SYS_prctl, option, first, second) };
    }
}

/// Those of one thread.
pub struct ThreadSettings {
    niceness: i32,
    policy: usize,
    priority: i32,
    io_priority: usize,
    personality: usize,
    /// Without one, the first process of a tree keeps the signal that its restorer has set.
    parent_death_signal: Option<usize>,
    controls: [Option<usize>; OF_THREAD.len()],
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
                personality: syscall!(libc::SYS_personality, SAME_PERSONALITY).unwrap_or(0),
                parent_death_signal: PARENT_DEATH.get().filter(|&signal| signal != 0),
                controls: OF_THREAD.map(Control::get),
            }
        }
    }

    pub fn has_parent_death_signal(&self) -> bool {
        self.parent_death_signal.is_some()
    }

    /// The thread itself calls this.
    pub fn restore(&self) {
        // SAFETY: only `sched_setscheduler` takes a pointer, to one integer.
        unsafe {
            let _ =
                syscall!(libc::SYS_sched_setscheduler, 0, self.policy, &raw const self.priority);
            let _ = syscall!(libc::SYS_setpriority, libc::PRIO_PROCESS, 0, self.niceness);
            let _ = syscall!(libc::SYS_ioprio_set, IO_PRIORITY_OF_THREAD, 0, self.io_priority);
            let _ = syscall!(libc::SYS_personality, self.personality);
        }
        PARENT_DEATH.set(self.parent_death_signal);
        OF_THREAD.iter().zip(self.controls).for_each(|(control, value)| control.set(value));
    }
}

/// Those of the whole process.
pub struct ProcessSettings {
    controls: [Option<usize>; OF_PROCESS.len()],
    restrictions: [Option<usize>; RESTRICTIONS.len()],
    files: [Option<Text<32>>; FILES.len()],
}

impl ProcessSettings {
    pub fn current() -> Self {
        let read = |(path, prefix): (&CStr, &str)| {
            let word = procfs::word(format_args!("{}", path.to_str().ok()?), "")?;
            Some(Text::format(format_args!("{prefix}{word}")))
        };
        Self {
            controls: OF_PROCESS.map(Control::get),
            restrictions: RESTRICTIONS.map(Control::get),
            files: FILES.map(read),
        }
    }

    pub fn restore(&self) {
        for ((path, _), text) in FILES.into_iter().zip(self.files) {
            let file = rustix::fs::open(path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
            if let Some((file, text)) = file.ok().zip(text) {
                let _ = rustix::io::write(file, text.bytes());
            }
        }
        OF_PROCESS.iter().zip(self.controls).for_each(|(control, value)| control.set(value));
    }

    /// This comes last in a new copy.
    pub fn restrict(&self) {
        RESTRICTIONS.iter().zip(self.restrictions).for_each(|(control, value)| control.set(value));
    }
}
