//! The dynamic loader's locks, which `pthread_create`, `dlopen` and exceptions take out of the program's sight.
//!
//! They are recursive, so they hold their owner's thread id, and a thread with a new id could never release one.

use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

const MUTEX_WORDS: usize = size_of::<libc::pthread_mutex_t>() / size_of::<AtomicI32>();

/// The loader's variables. Their layout differs between versions, so the locks are known by their shape.
static STATE: OnceLock<&[AtomicI32]> = OnceLock::new();

/// For a process that may get new ids.
pub fn watch() {
    const RTLD_DL_SYMENT: c_int = 1;
    let (mut info, mut symbol) = (MaybeUninit::uninit(), std::ptr::null_mut());
    // SAFETY: the symbol gives the size of an aligned object that lasts as long as the process.
    unsafe {
        let start = libc::dlsym(libc::RTLD_DEFAULT, c"_rtld_global".as_ptr());
        libc::dladdr1(start, info.as_mut_ptr(), &mut symbol, RTLD_DL_SYMENT);
        if let Some(symbol) = symbol.cast::<libc::Elf64_Sym>().as_ref() {
            let words = symbol.st_size as usize / size_of::<AtomicI32>();
            STATE.get_or_init(|| std::slice::from_raw_parts(start.cast(), words));
        }
    }
}

/// Whether a parked thread holds one that is watched.
pub fn any_is_held() -> bool {
    let places = STATE.get().into_iter().flat_map(|all| all.array_windows::<MUTEX_WORDS>());
    places.step_by(2).any(|words| {
        let [lock, _depth, _owner, _users, rest @ ..] = words.each_ref().map(|it| it.load(Relaxed));
        matches!(lock, 1 | 2) && rest == [libc::PTHREAD_MUTEX_RECURSIVE, 0, 0, 0, 0, 0]
    })
}
