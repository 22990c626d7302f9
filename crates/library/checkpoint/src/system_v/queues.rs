//! The POSIX message queues that a process has opened. One outlasts its descriptors, and no image holds it.

use std::ffi::{CStr, CString};
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};

use crate::shared::sys::{Errno, PASS, syscall};
use crate::shared::text::{Failure, Text, failure};

/// A stop reads the list with no lock, so an entry is never freed.
struct Queue {
    /// As the kernel takes it, without the slash.
    name: CString,
    previous: *mut Queue,
}

static LAST: AtomicPtr<Queue> = AtomicPtr::new(ptr::null_mut());

fn names() -> impl Iterator<Item = &'static CStr> {
    // SAFETY: an entry is whole before it is linked, and stays.
    let follow = |link: *mut Queue| unsafe { link.as_ref::<'static>() };
    std::iter::successors(follow(LAST.load(SeqCst)), move |it| follow(it.previous))
        .map(|it| &*it.name)
}

pub fn note(name: &CStr) {
    if name.to_bytes().starts_with(b"/") && names().all(|known| known != &name[1..]) {
        let queue =
            Box::leak(Box::new(Queue { name: name[1..].into(), previous: ptr::null_mut() }));
        let _ = LAST.fetch_update(SeqCst, SeqCst, |last| {
            queue.previous = last;
            Some(&raw mut *queue)
        });
    }
}

pub fn forget_all() {
    LAST.store(ptr::null_mut(), SeqCst);
}

pub fn check() -> Result<(), Failure> {
    // The kernel rejects this access only once it has found the queue. To open and close it would end `mq_notify`.
    // SAFETY: the name ends in a zero.
    let open = |name: &CStr| unsafe {
        syscall!(libc::SYS_mq_open, name.as_ptr(), libc::O_ACCMODE, 0, 0, 0, PASS)
    };
    names().find(|name| open(name) == Err(Errno(libc::EINVAL))).map_or(Ok(()), |name| {
        Err(failure!("it uses a message queue (/{})", Text::<64>::from_bytes(name.to_bytes())))
    })
}
