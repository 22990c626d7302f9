//! `mmap` and `mremap`, for a file that another node has made longer, and `mprotect`, for one that a rollback may have to undo.
//!
//! The kernel sends `SIGBUS` for a page past the size that it last heard from a mount, and does not ask first.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering};

/// Whether the program has ever mapped a file itself.
static MAPS_FILES: AtomicBool = AtomicBool::new(false);
/// Whether the process has ever shared a mapping of a file that it could write. Few do.
static MAPS_WRITABLE_FILES: AtomicBool = AtomicBool::new(false);

#[unsafe(no_mangle)]
unsafe extern "C" fn mprotect(address: *mut c_void, length: usize, access: c_int) -> c_int {
    // SAFETY: these are the caller's arguments, and `errno` is the thread's own.
    unsafe {
        if access & libc::PROT_WRITE == 0 || !MAPS_WRITABLE_FILES.load(Ordering::Relaxed) {
            return libc::syscall(libc::SYS_mprotect, address, length, access) as c_int;
        }
        let Err(error) = causeway_watch::protect_watched(address as usize, length, access) else {
            return 0;
        };
        *libc::__errno_location() = error.raw_os_error();
        -1
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    address: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    if flags & libc::MAP_ANONYMOUS == 0 {
        MAPS_FILES.store(true, Ordering::Relaxed);
        let mut status = MaybeUninit::<libc::stat>::uninit();
        // SAFETY: `status` is valid for the call. If this fails, so does the next.
        let _ = unsafe {
            causeway_watch::unwatched(
                libc::SYS_fstat,
                [descriptor as usize, status.as_mut_ptr() as usize, 0, 0, 0],
            )
        };
    }
    let is_shared_file = flags & (libc::MAP_ANONYMOUS | libc::MAP_SHARED) == libc::MAP_SHARED;
    // SAFETY: the call takes no pointer.
    let may_write =
        || unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_ACCMODE == libc::O_RDWR;
    if is_shared_file && may_write() {
        MAPS_WRITABLE_FILES.store(true, Ordering::Relaxed);
    }
    let words = [access, flags, descriptor].map(i64::from);
    // SAFETY: these are the caller's arguments. A failure gives -1, which is `MAP_FAILED`.
    let start = unsafe {
        libc::syscall(libc::SYS_mmap, address, length, words[0], words[1], words[2], offset)
    };
    if flags & libc::MAP_ANONYMOUS == 0 {
        causeway_watch::nfs::expect_mappings();
    }
    std::ptr::with_exposed_provenance_mut(start as usize)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    address: *mut c_void,
    length: usize,
    access: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: libc::off_t,
) -> *mut c_void {
    // SAFETY: these are the caller's arguments.
    unsafe { mmap(address, length, access, flags, descriptor, offset) }
}

/// On x86-64 a variadic call passes its arguments as a plain one does.
#[unsafe(no_mangle)]
unsafe extern "C" fn mremap(
    address: *mut c_void,
    old_length: usize,
    length: usize,
    flags: c_int,
    wanted: *mut c_void,
) -> *mut c_void {
    let has_place = flags & (libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP) != 0;
    let (flags, wanted) = (i64::from(flags), if has_place { wanted } else { std::ptr::null_mut() });
    // SAFETY: these are the caller's arguments. A failure gives -1, which is `MAP_FAILED`.
    let start =
        unsafe { libc::syscall(libc::SYS_mremap, address, old_length, length, flags, wanted) };
    if start != -1 && length > old_length && MAPS_FILES.load(Ordering::Relaxed) {
        causeway_checkpoint::note_stretched(start as usize);
    }
    std::ptr::with_exposed_provenance_mut(start as usize)
}
