//! Lets an observer answer `mkdir` with a directory that a rollback has taken away.

use std::io;
use std::path::Path;

use rustix::fs::Mode;

use crate::call::Call;
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::listener::Observer;
use crate::process::ProcessStatus;

/// Nothing, if the call is left to the kernel.
pub fn answer(
    observer: &mut impl Observer,
    caller: &Caller,
    calls: &[Call],
    data: &libc::seccomp_data,
) -> Option<Answer> {
    let Some(Call::Create(name)) = calls.last() else { return None };
    let mode = match i64::from(data.nr) {
        libc::SYS_mkdir => data.args[1],
        libc::SYS_mkdirat => data.args[2],
        _ => return None,
    };
    let make = |path: &Path| {
        caller.hold().ok_or(io::ErrorKind::Interrupted)?;
        let status = ProcessStatus::read(caller.thread.0)?;
        let umask = status.field("Umask").and_then(|it| u32::from_str_radix(it.trim(), 8).ok());
        make_directory(path, mode as u32, umask.ok_or(io::ErrorKind::Unsupported)?)
    };
    observer.return_directory(name, &make).then(|| Answer::of(Ok(0)))
}

/// Only the kernel knows whether a mask counts, so a thread takes it on.
#[allow(unsafe_code)]
fn make_directory(path: &Path, mode: u32, umask: u32) -> io::Result<()> {
    let make = || {
        // SAFETY: this thread only gets its own copy of the mask and the working directory.
        if unsafe { libc::unshare(libc::CLONE_FS) } != 0 {
            return Err(io::Error::last_os_error());
        }
        rustix::process::umask(Mode::from_bits_truncate(umask));
        Ok(rustix::fs::mkdir(path, Mode::from_bits_truncate(mode))?)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, make)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
