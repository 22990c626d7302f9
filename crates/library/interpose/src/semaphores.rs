//! Gives a named semaphore one address, however often a process opens it.
//!
//! The C library knows an open one by its file's device and inode numbers. A move changes those, and it would map the
//! semaphore again. So it is left with one opening of each, and the rest are counted here.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering};

use causeway_checkpoint::{has_moved, mappings_of_same_file};

use crate::{next, segments};

/// Each open semaphore's address, and how often it has yet to be closed.
type Open = std::collections::BTreeMap<usize, usize>;

/// The child of a `fork` does without the table if another thread had it. Nobody would unlock it there.
fn with_open<T>(work: impl FnOnce(&mut Open) -> Option<T>) -> Option<T> {
    static OPEN: Mutex<Open> = Mutex::new(Open::new());
    static HOLDER: AtomicU32 = AtomicU32::new(0);
    let own = std::process::id();
    while let Err(holder) = HOLDER.compare_exchange(0, own, Ordering::Acquire, Ordering::Relaxed) {
        (holder == own).then(std::thread::yield_now)?;
    }
    let outcome = work(&mut OPEN.lock().unwrap());
    HOLDER.store(0, Ordering::Release);
    outcome
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_open(
    name: *const c_char,
    flags: c_int,
    mode: libc::mode_t,
    value: c_uint,
) -> *mut c_void {
    static HIDDEN: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    type Function = unsafe extern "C" fn(*const c_char, c_int, ...) -> *mut c_void;
    // SAFETY: these are the caller's arguments, for the C library's function of this type.
    let opened = unsafe {
        segments::before_opening("sem.", name, flags);
        let hidden =
            std::mem::transmute::<*mut c_void, Function>(next::find(&HIDDEN, "sem_open\0"));
        hidden(name, flags, mode, value)
    };
    if opened.cast() == libc::SEM_FAILED {
        return opened;
    }
    let new = opened as usize;
    let earlier = with_open(|open| {
        let is_in_doubt = has_moved() && !open.is_empty() && !open.contains_key(&new);
        let same = if is_in_doubt { mappings_of_same_file(new) } else { vec![new] };
        let earlier = same.into_iter().find(|address| open.contains_key(address));
        *open.entry(earlier.unwrap_or(new)).or_default() += 1;
        earlier
    });
    // SAFETY: the program never sees this opening.
    earlier.inspect(|_| _ = unsafe { next::sem_close()(opened) }).unwrap_or(new) as *mut c_void
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sem_close(semaphore: *mut c_void) -> c_int {
    let left = with_open(|open| {
        let left = open.remove(&semaphore.addr())? - 1;
        open.extend((left > 0).then_some((semaphore.addr(), left)));
        Some(left)
    });
    // SAFETY: this is the caller's argument.
    if left > Some(0) { 0 } else { unsafe { next::sem_close()(semaphore) } }
}
