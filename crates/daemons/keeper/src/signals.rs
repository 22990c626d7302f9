//! Signals that a batch system sends to every process of a job, and that are meant for its ranks.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::time::{Duration, Instant};

/// Those that `causeway run` passes on.
pub const RANKS_SIGNALS: [i32; 6] =
    [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM, libc::SIGUSR1, libc::SIGUSR2];

/// How long the same signal may take by way of `run` and the log: a change of leader, with room to spare.
pub const ECHO_DELAY_MAX: Duration = Duration::from_secs(10);

/// Keeps them from this thread, and from the threads that it starts.
#[allow(unsafe_code)]
pub fn block_ranks_signals() -> libc::sigset_t {
    // SAFETY: the set is plain data on the stack.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        RANKS_SIGNALS.into_iter().for_each(|signal| _ = libc::sigaddset(&mut set, signal));
        libc::sigprocmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
        set
    }
}

/// Whether whoever started this process wants it to outlive the signal, as `nohup` does. Ask before catching it.
#[allow(unsafe_code)]
pub fn is_ignored(signal: i32) -> bool {
    // SAFETY: a `sigaction` of zeros is valid, and with no new action the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// The signals that the keeper has had. Under Slurm, its process has had them too.
pub struct Signals {
    descriptor: OwnedFd,
    /// When each came last, and whether its echo is still to come.
    heard: BTreeMap<i32, (Instant, bool)>,
}

impl Signals {
    #[allow(unsafe_code)]
    pub fn catch() -> io::Result<Self> {
        let flags = libc::SFD_CLOEXEC | libc::SFD_NONBLOCK;
        // SAFETY: the set outlives the call, and the descriptor is new.
        let descriptor = unsafe {
            match libc::signalfd(-1, &block_ranks_signals(), flags) {
                -1 => return Err(io::Error::last_os_error()),
                number => OwnedFd::from_raw_fd(number),
            }
        };
        Ok(Self { descriptor, heard: BTreeMap::new() })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }

    pub fn receive(&mut self) -> Option<i32> {
        let mut info = [0; size_of::<libc::signalfd_siginfo>()];
        rustix::io::read(&self.descriptor, &mut info).ok()?;
        let signal = i32::from_ne_bytes(*info.first_chunk()?);
        self.heard.insert(signal, (Instant::now(), true));
        Some(signal)
    }

    /// Whether the process has just had this signal from its sender. Each excuses one from `run`.
    pub fn is_echo(&mut self, signal: i32) -> bool {
        let heard = self.heard.get_mut(&signal);
        heard.is_some_and(|(at, is_due)| std::mem::take(is_due) && at.elapsed() < ECHO_DELAY_MAX)
    }

    /// Whether it has come since about then. Such a signal is either the job's, which `run` passes on, or the node's.
    pub fn has_come_since(&self, signal: i32, then: Instant) -> bool {
        self.heard.get(&signal).is_some_and(|&(at, _)| at + ECHO_DELAY_MAX > then)
    }
}
