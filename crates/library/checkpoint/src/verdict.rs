//! Tells a stopped copy that it may run, in a way that the program cannot notice.
//!
//! An agent repeats a verdict until it hears from the rank, so one may come late. It is therefore sent
//! to the one thread that waits for it, which is ours and always blocks the signal. The agent finds that
//! thread by the name that it has during a stop.

use std::ffi::{CStr, CString};
use std::fs;
use std::io;

use causeway_watch::Role;

use crate::shared::sys::{self, SignalInfo, syscall};

/// It is ignored by default, should it ever reach another process that has taken the thread's id.
const SIGNAL: i32 = libc::SIGURG;

const _: () = assert!(sys::PASS == causeway_watch::PASS);
pub const LIBRARY_THREAD_NAME: &CStr = Role::Background.name();

/// While this lasts, the calling thread can be sent a verdict.
pub struct Mailbox {
    usual_name: CString,
}

impl Mailbox {
    /// This uses the heap, as does dropping it.
    pub fn open() -> Mailbox {
        let usual_name = rustix::thread::name().unwrap_or_default();
        Role::Frozen.assume();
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
/// process, or of its wrapper or restorer. At any other time this does nothing.
pub fn release(pid: u32, token: u32) -> io::Result<()> {
    let info = SignalInfo::ours(SIGNAL, token.into());
    let Some((process, thread)) = find_thread(pid, &[Role::Frozen.name()]) else { return Ok(()) };
    // SAFETY: `info` is a whole siginfo.
    let sent =
        unsafe { syscall!(libc::SYS_rt_tgsigqueueinfo, process, thread, SIGNAL, &raw const info) };
    sent.map(drop).map_err(|error| io::Error::from_raw_os_error(error.0))
}

/// The rank itself, given the process that its keeper started, which may be its wrapper or its restorer.
pub fn rank_pid(started: u32) -> u32 {
    let Some(root) = restored_root(started) else { return started };
    // Without the library's thread it is taken to be a restorer's.
    find_thread(started, &Role::OF_RANK.map(Role::name)).map_or(root, |(process, _)| process)
}

/// The rank or wrapper that a restorer has made. It leads a process group, and so never a session, as its parent does.
pub fn restored_root(restorer: u32) -> Option<u32> {
    let last = children(restorer).pop()?;
    // SAFETY: the call takes no pointer.
    let is_parent = unsafe { syscall!(libc::SYS_getsid, last) } == Ok(last as usize);
    if is_parent { children(last).pop() } else { Some(last) }
}

/// The children of a process's main thread, oldest first.
pub fn children(pid: u32) -> Vec<u32> {
    let all = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    all.split_whitespace().filter_map(|child| child.parse().ok()).collect()
}

/// A process from `top` down that has a thread with one of these names, besides its main one, and that thread.
fn find_thread(top: u32, names: &[&CStr]) -> Option<(u32, u32)> {
    let threads = fs::read_dir(format!("/proc/{top}/task")).ok()?.flatten();
    let is_named = |thread: &u32| {
        let name = fs::read(format!("/proc/{top}/task/{thread}/comm")).unwrap_or_default();
        names.iter().any(|wanted| wanted.to_bytes() == name.trim_ascii_end())
    };
    let ids = threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok());
    let own = ids.filter(|&id| id != top).find(is_named).map(|thread| (top, thread));
    own.or_else(|| children(top).into_iter().find_map(|child| find_thread(child, names)))
}
