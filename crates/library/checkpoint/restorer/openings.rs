//! Enters the image's directory and opens its files while its pages arrive. With a file server
//! across the wide area, each would otherwise add round trips after the last page.

use crate::linux;
use crate::memory::Stream;
use crate::shared::async_syscall::AsyncSyscall;
use crate::shared::image::{OPENINGS_MAX, Opening, Record};
use crate::shared::sys::{Attempt, PAGE};
use crate::shared::text::{Failure, Lossy};

/// The directory comes first. These outlast a failure, which the calls do not wait for.
static mut PATHS: [[u8; PAGE]; 1 + OPENINGS_MAX] = [[0; PAGE]; 1 + OPENINGS_MAX];
static SYSCALLS: [AsyncSyscall; 1 + OPENINGS_MAX] = [const { AsyncSyscall::new() }; 1 + OPENINGS_MAX];

pub struct Openings {
    directory: &'static [u8],
    is_started: [bool; OPENINGS_MAX],
}

/// Call this once.
pub fn start(stream: &mut Stream) -> Result<Openings, Failure> {
    // SAFETY: this is the only use of `PATHS`.
    let [directory, paths @ ..] = unsafe { &mut *&raw mut PATHS };
    let (_, directory) = read(stream, directory)?;
    // SAFETY: the path ends in a zero and stays in place, and signals are blocked.
    unsafe { SYSCALLS[0].start(linux::CHDIR, [directory.as_ptr() as usize, 0, 0]) };
    let mut is_started = [false; OPENINGS_MAX];
    for (at, path) in paths.iter_mut().enumerate() {
        let (flags, path) = read(stream, path)?;
        let arguments = [path.as_ptr() as usize, flags, 0];
        // SAFETY: as above.
        is_started[at] =
            !path.is_empty() && unsafe { SYSCALLS[1 + at].try_start(linux::OPEN, arguments) }.is_ok();
    }
    Ok(Openings { directory, is_started })
}

/// An opening's flags and path, which a zero follows.
fn read<'a>(stream: &mut Stream, room: &'a mut [u8; PAGE]) -> Result<(usize, &'a [u8]), Failure> {
    let mut opening = Opening::zeroed();
    stream.read(opening.bytes_mut())?;
    opening.check()?;
    let path = &mut room[..opening.path_length];
    stream.read(path)?;
    Ok((opening.flags, path))
}

impl Openings {
    /// Each file's descriptor, or -1. The image's own code tries the others again, and says why they fail.
    pub fn finish(self) -> Result<[i32; OPENINGS_MAX], Failure> {
        SYSCALLS[0].finish().or_cannot(format_args!("enter {} on the target", Lossy(self.directory)))?;
        Ok(core::array::from_fn(|at| {
            let opened = SYSCALLS[1 + at].finish().ok().filter(|_| self.is_started[at]);
            opened.map_or(-1, |number| number as i32)
        }))
    }
}
