//! Tells the keeper when a temporary file has been closed, before the program can tell anybody else.
//!
//! The filter does not show `close`, since a signal could then make it fail in a command that lacks the library.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs;

use crate::shared::text::Text;

/// The subject of a word to the [keeper](super::keeper) that needs no message.
pub const CLOSED: &str = "causeway-closed";

/// By descriptor. The keeper finds the closing of any other by itself, within two seconds.
static IS_TEMPORARY: [AtomicBool; 4096] = [const { AtomicBool::new(false) }; 4096];

pub fn expect_closing(descriptor: RawFd) {
    IS_TEMPORARY.get(descriptor as usize).inspect(|it| it.store(true, Ordering::Relaxed));
}

/// Says whether [`note_closed`] must follow the closing of this descriptor.
pub fn before_closing(descriptor: RawFd) -> bool {
    crate::ahead::before_unlocking(descriptor);
    IS_TEMPORARY.get(descriptor as usize).is_some_and(|it| it.swap(false, Ordering::Relaxed))
}

/// This is safe in a signal handler, and keeps `errno`.
pub fn note_closed() {
    let path = Text::<64>::format(format_args!("/proc/self/fd/{CLOSED}/0"));
    let _ = fs::access(path.as_c_str(), fs::Access::EXISTS);
}
