//! Tells a stopped copy that it may run, in a way that the program cannot notice.
//!
//! An agent repeats a verdict until it hears from the rank, so one may come late. It is therefore sent
//! to the one thread that waits for it, which is ours and always blocks the signal. The agent finds that
//! thread by the name that it has during a stop.

use std::ffi::{CStr, CString};
use std::fs;
use std::io;

use crate::shared::sys::{self, SignalInfo, syscall};

/// It is ignored by default, should it ever reach another process that has taken the thread's id.
const SIGNAL: i32 = libc::SIGURG;

const _: () = assert!(sys::PASS == causeway_watch::PASS);
const THREAD_NAME: &CStr = c"causeway-frozen";

/// While this lasts, the calling thread can be sent a verdict.
pub struct Mailbox {
    usual_name: CString,
}

impl Mailbox {
    /// This uses the heap, as does dropping it.
    pub fn open() -> Mailbox {
        let usual_name = rustix::thread::name().unwrap_or_default();
        let _ = rustix::thread::set_name(THREAD_NAME);
        Mailbox { usual_name }
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        let _ = rustix::thread::set_name(&self.usual_name);
    }
}

/// Waits for the verdict with this token. The same signal from elsewhere is left for the program.
pub fn wait(token: u32) {
    let mut is_program_signalled = false;
    loop {
        match sys::wait_for_signal(sys::signal_bit(SIGNAL)).our_value() {
            Some(value) if value == u64::from(token) => break,
            Some(_) => {}
            None => is_program_signalled = true,
        }
    }
    if is_program_signalled {
        // SAFETY: the call takes no pointer.
        let _ = unsafe { syscall!(libc::SYS_kill, std::process::id(), SIGNAL) };
    }
}

/// Lets a copy run, if it waits in [`freeze`](crate::freeze) with this token. `pid` is that of the
/// process or of its restorer. At any other time this does nothing.
pub fn release(pid: u32, token: u32) -> io::Result<()> {
    let info = SignalInfo::ours(SIGNAL, token.into());
    for process in [pid].into_iter().chain(children(pid)) {
        if let Some(thread) = waiting_thread(process) {
            // SAFETY: `info` is a whole siginfo.
            let sent = unsafe {
                syscall!(libc::SYS_rt_tgsigqueueinfo, process, thread, SIGNAL, &raw const info)
            };
            return sent.map(drop).map_err(|error| io::Error::from_raw_os_error(error.0));
        }
    }
    Ok(())
}

/// The children of a process's main thread, oldest first.
pub fn children(pid: u32) -> Vec<u32> {
    let all = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    all.split_whitespace().filter_map(|child| child.parse().ok()).collect()
}

fn waiting_thread(pid: u32) -> Option<u32> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let is_waiting = |thread: &fs::DirEntry| {
        let name = fs::read(thread.path().join("comm"));
        name.is_ok_and(|name| name.trim_ascii_end() == THREAD_NAME.to_bytes())
    };
    threads.find(is_waiting)?.file_name().to_str()?.parse().ok()
}
