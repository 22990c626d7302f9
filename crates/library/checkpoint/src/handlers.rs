//! Finds threads that were stopped inside a signal handler of the program's.
//!
//! Such a thread has a second signal frame on its stack. That frame is in this processor's layout
//! and may return into this kernel's vdso, and nothing records where it is.

use std::mem::offset_of;

use libc::ucontext_t;
use rustix::fs::{Mode, OFlags};

use crate::list::List;
use crate::shared::sys::Attempt;
use crate::shared::text::Failure;
use crate::signals::{self, Actions};
use crate::thread::Thread;
use crate::vectors;

/// How much stack a handler is taken to use at most.
const SEARCHED_BYTES: usize = 256 << 10;

// Places in a frame, which is a return address, a context and a siginfo, just below an XSAVE area.
const AREA_POINTER: usize =
    8 + offset_of!(ucontext_t, uc_mcontext) + offset_of!(libc::mcontext_t, fpregs);
const MASK: usize = 8 + offset_of!(ucontext_t, uc_sigmask);
const AREA_DISTANCES: std::ops::Range<usize> = 440..1024;

pub fn any_is_running<'a>(threads: impl Iterator<Item = &'a Thread>) -> Result<bool, Failure> {
    let memory = rustix::fs::open(c"/proc/self/mem", OFlags::CLOEXEC, Mode::empty());
    let memory = memory.or_cannot("open /proc/self/mem")?;
    let some_block_nothing = Actions::save().any_leaves_its_signal_unblocked();
    let mut copy = List::new();
    copy.grow(SEARCHED_BYTES)?;
    for thread in threads {
        let (start, mask) = (thread.stopped.stack, thread.stopped.mask);
        // The C library keeps a thread's own data just above its stack.
        let room = thread.tls.checked_sub(start).unwrap_or(SEARCHED_BYTES).min(SEARCHED_BYTES);
        // A handler runs with more signals blocked than its frame shows. A dead frame seldom does.
        let is_live = |outer_mask: u64| some_block_nothing || mask & !outer_mask != 0;
        if is_live(0)
            && let Ok(length) = rustix::io::pread(&memory, &mut copy[..room], start as u64)
            && frame_masks(&copy[..length], start).any(is_live)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The signal mask of each frame in `stack`, which was copied from `address`.
fn frame_masks(stack: &[u8], address: usize) -> impl Iterator<Item = u64> {
    let word = |at: usize| Some(u64::from_le_bytes(*stack.get(at..)?.first_chunk()?));
    let first = (address + 8).next_multiple_of(16) - 8 - address;
    (first..stack.len()).step_by(16).filter_map(move |at| {
        let area = (word(at + AREA_POINTER)? as usize).checked_sub(address)?;
        let is_frame = AREA_DISTANCES.contains(&area.checked_sub(at)?)
            && vectors::is_frame_area(stack.get(area..)?)
            && word(at)? != signals::sigreturn as extern "C" fn() as usize as u64;
        is_frame.then_some(word(at + MASK)?)
    })
}
