//! Stacks for the stop signal's handler, so that a stop takes little more of a thread's own than the
//! kernel's signal frame.

use std::ptr;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::SeqCst;

use rustix::mm::{self, MapFlags, ProtFlags};

use crate::list::List;
use crate::mappings::Region;
use crate::shared::image::{Span, WRITE};
use crate::shared::sys::each_line;
use crate::shared::text::{Failure, failure, number, words};
use crate::{context, mappings, procfs};

const STACK_BYTES: usize = 32 << 10;

/// The red zone, the rest of an interrupted call, and what the handler uses before it changes stacks.
const ENTRY_BYTES: usize = 1 << 10;

/// A stack that a handler has left. The kernel still reads it as that handler returns.
#[repr(C, align(16))]
struct Used {
    previous: *mut Used,
}

static LAST_USED: AtomicPtr<Used> = AtomicPtr::new(ptr::null_mut());

/// How much room the stop signal needs on the stack that it arrives on.
pub fn signal_bytes() -> usize {
    // The frame of a processor with AVX-512, for kernels before 5.14, which do not say.
    const FRAME_BYTES: usize = 3376;
    // SAFETY: the call only reads the auxiliary vector.
    ENTRY_BYTES + FRAME_BYTES.max(unsafe { libc::getauxval(libc::AT_MINSIGSTKSZ) } as usize)
}

/// Runs `work` on a new stack, unless there is no memory for one. Every signal must be blocked.
pub(crate) fn on_new(work: impl FnMut()) {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
    // SAFETY: the kernel chooses the place, and nobody else has the mapping until it is listed.
    unsafe {
        let Ok(start) = mm::mmap_anonymous(ptr::null_mut(), STACK_BYTES, access, flags) else {
            return;
        };
        let used = start.byte_add(STACK_BYTES).cast::<Used>().sub(1);
        context::run_on(used as usize, work);
        let _ = LAST_USED.fetch_update(SeqCst, SeqCst, |previous| {
            used.write(Used { previous });
            Some(used)
        });
    }
}

/// Frees the stacks of earlier stops.
///
/// # Safety
/// Every other thread must be parked, which shows that it has returned from its earlier handlers.
pub(crate) unsafe fn free_used() {
    let mut used = LAST_USED.swap(ptr::null_mut(), SeqCst);
    while !used.is_null() {
        // SAFETY: the record is at the top of a stack that nobody uses any more.
        unsafe {
            let start = used.add(1).byte_sub(STACK_BYTES);
            used = (*used).previous;
            let _ = mm::munmap(start.cast(), STACK_BYTES);
        }
    }
}

/// That of a thread that is blocked in a call.
fn stack_pointer(thread: i32) -> Option<usize> {
    let mut found = None;
    let read = each_line(format_args!("/proc/self/task/{thread}/syscall"), |line| {
        found = words(line).nth(7).and_then(|word| number(word.strip_prefix(b"0x")?, 16));
        Ok(())
    });
    read.ok().and(found).map(|pointer| pointer as usize)
}

/// Refuses if a waiting thread has no room for the stop signal. It may lack an alternate stack, and
/// the kernel does not say.
pub(crate) fn check() -> Result<(), Failure> {
    let needed = signal_bytes();
    let mut pointers = List::new();
    for &id in procfs::threads()?.iter() {
        stack_pointer(id).map_or(Ok(()), |pointer| pointers.push(pointer))?;
    }
    let check_region = |below: &mut Span, region: &Region| {
        let bottom = region.span.start..region.span.end.min(region.span.start + needed);
        // Advice splits a stack, whose room then goes on below.
        let is_split = std::mem::take(below).end == region.span.start;
        *below = if region.protection & WRITE != 0 { region.span } else { Span::default() };
        let grows = matches!(region.classify(), Ok(mappings::Kind::Stack));
        if !is_split && !grows && pointers.iter().any(|pointer| bottom.contains(pointer)) {
            let kibibytes = needed.div_ceil(1024);
            return Err(failure!("a thread has less than {kibibytes} KiB of stack left"));
        }
        Ok(())
    };
    // Only the slower list shows that the lowest part of a split stack grows.
    let below = &mut Span::default();
    mappings::each(|region| check_region(below, region))
        .or_else(|_| mappings::each_with_advice(|region| check_region(below, region)))
}
