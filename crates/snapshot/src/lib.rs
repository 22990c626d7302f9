//! Stops a process, copies it, and resumes the copy, with no root and no ptrace.
#![allow(unsafe_code)]

mod cpu;
mod vectors;

use std::ops::Range;
use std::os::fd::{OwnedFd, RawFd};
use std::path::PathBuf;
use std::time::Duration;

pub use cpu::{BASELINE_VARIABLE, Cpu, UnknownFeature};

/// What a move of this process would carry, and what would stop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Survey {
    /// The memory that an image would hold, before zero pages are dropped.
    pub bytes: u64,
    pub cpu: Cpu,
    /// Why the process cannot move, each as a clause such as "descriptor 7 is a socket".
    pub obstacles: Vec<String>,
    pub directory: PathBuf,
}

/// Looks at the calling process, which runs on. The descriptors and address ranges given are the
/// caller's own, which it will have dropped before a [`freeze`].
pub fn survey(_descriptors: &[RawFd], _ranges: &[Range<usize>]) -> Survey {
    Survey { obstacles: vec!["moves are not built yet".into()], ..Survey::default() }
}

/// Which copy returned from [`freeze`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Stayed,
    Moved { greeting: String },
}

/// Stops every thread, writes an image, and returns in the copy that is released.
pub fn freeze(_token: u32, _image: OwnedFd) -> Outcome {
    Outcome::Stayed
}

/// A clock that never goes back and never leaps, also across a move.
pub fn now() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
