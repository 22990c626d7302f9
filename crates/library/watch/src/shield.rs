//! Tells the library's `sigaction` that this process is watched. See `interpose/src/restarts.rs`.

use std::sync::atomic::{AtomicBool, Ordering};

static IS_SHIELDED: AtomicBool = AtomicBool::new(false);

pub fn is_shielded() -> bool {
    IS_SHIELDED.load(Ordering::Relaxed)
}

/// Sets each handler again, so that the library's `sigaction` can wrap it.
#[allow(unsafe_code)]
pub fn shield_from_signals() {
    IS_SHIELDED.store(true, Ordering::Relaxed);
    crate::nfs::expect_mappings();
    for signal in 1..=libc::SIGRTMAX() {
        // SAFETY: an action is plain data, and this sets only what was set before.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            if ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction) {
                libc::sigaction(signal, &action, std::ptr::null_mut());
            }
        }
    }
}
