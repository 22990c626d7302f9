//! The signals that a command must not die of, or passes on.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::io;
use std::os::unix::process::CommandExt;
use std::task::Poll;

use causeway_keeper::{RANKS_SIGNALS, is_ignored};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Makes a write past the limit on file size fail, and not kill. Unlike an ignored signal, a caught
/// one is back at its default in the programs that this process starts.
pub fn survive_file_size_limit() {
    extern "C" fn pass(_: c_int) {}
    if !is_ignored(libc::SIGXFSZ) {
        // SAFETY: the handler does nothing.
        unsafe { libc::signal(libc::SIGXFSZ, pass as extern "C" fn(c_int) as libc::sighandler_t) };
    }
}

pub struct Caught(Vec<(c_int, Signal)>);

impl Caught {
    /// Catches the signals that are meant for ranks, and these.
    pub fn new(more: &[c_int]) -> io::Result<Self> {
        let catch = |&number| Ok((number, signal(SignalKind::from_raw(number))?));
        RANKS_SIGNALS.iter().chain(more).map(catch).collect::<io::Result<_>>().map(Self)
    }

    /// Of those that have come together, it gives the first that was named.
    pub async fn next(&mut self) -> c_int {
        std::future::poll_fn(|context| {
            let mut all = self.0.iter_mut();
            let come =
                all.find_map(|(number, it)| it.poll_recv(context).is_ready().then_some(*number));
            come.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

/// The process may have ended.
pub fn send(pid: u32, number: c_int) {
    // SAFETY: it takes no pointer.
    unsafe { libc::kill(pid as libc::pid_t, number) };
}

pub fn ignore_requests_to_end(command: &mut std::process::Command) {
    // SAFETY: `signal` may be called between fork and exec, and no handler is installed.
    unsafe {
        command.pre_exec(|| {
            for number in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM] {
                libc::signal(number, libc::SIG_IGN);
            }
            Ok(())
        })
    };
}
