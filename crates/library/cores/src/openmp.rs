//! Tells the OpenMP runtimes whether a thread that waits may spin.
//!
//! Spinning saves a wake-up at each barrier on cores of one's own, and is ten times slower on shared ones.
//! A rank has both in one life, and the runtimes read their settings only once.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_int, c_void};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};

/// GNU's runtime has no call for this, so its variable is found by this odd value, which is given in
/// `GOMP_SPINCOUNT`. Should that fail, it is about a wake-up's cost, and so is never worse than twice the best.
pub const GNU_SPINS_AT_START: u64 = 1009;
/// The variable beside it, which holds for teams larger than the node on which the rank started.
const GNU_THROTTLED_SPINS: u64 = 100;
/// The runtimes' own defaults.
const GNU_SPINS: u64 = 300_000;
const LLVM_SPIN_MS: i32 = 200;

const GNU_NAMES: [&str; 1] = ["libgomp"];
const LLVM_NAMES: [&str; 2] = ["libomp", "libiomp"];

/// The address of each pair of variables that has been found. The libraries are kept loaded.
static GNU_VARIABLES: Mutex<Vec<usize>> = Mutex::new(Vec::new());
static LLVM_SETTER: OnceLock<unsafe extern "C" fn(c_int)> = OnceLock::new();
/// What the program's main thread has yet to tell LLVM's runtime.
static LLVM_SPIN_MS_DUE: AtomicI32 = AtomicI32::new(NOTHING_DUE);
const NOTHING_DUE: i32 = -1;

/// A loaded library, and its writable memory.
struct Library {
    path: CString,
    data: Vec<std::ops::Range<usize>>,
}

/// Whether this file is an OpenMP runtime. Python's packages add a hash to the name.
pub fn is_runtime(path: &CStr) -> bool {
    let name = path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    GNU_NAMES.iter().chain(&LLVM_NAMES).any(|start| name.starts_with(start.as_bytes()))
}

/// This takes the dynamic linker's lock. `may_tune_llvm` is false where the user has chosen for it.
pub fn set_spinning(spins: bool, may_tune_llvm: bool) {
    let mut variables = GNU_VARIABLES.lock().unwrap();
    for library in runtimes() {
        let how = libc::RTLD_LAZY | libc::RTLD_NOLOAD;
        // SAFETY: this loads nothing. The handle is never closed, so the library's addresses stay good.
        let handle = unsafe { libc::dlopen(library.path.as_ptr(), how) };
        if handle.is_null() {
            continue;
        }
        // SAFETY: the handle is open. LLVM's runtime may also be installed under GNU's name.
        let setter = unsafe { libc::dlsym(handle, c"kmp_set_blocktime".as_ptr()) };
        if setter.is_null() {
            let is_known = |at: &usize| library.data.iter().any(|range| range.contains(at));
            if !variables.iter().any(is_known) {
                variables.extend(find_gnu_variables(&library));
            }
        } else if may_tune_llvm {
            // SAFETY: that function takes an int.
            LLVM_SETTER.get_or_init(|| unsafe {
                std::mem::transmute::<*mut c_void, unsafe extern "C" fn(c_int)>(setter)
            });
            LLVM_SPIN_MS_DUE.store(if spins { LLVM_SPIN_MS } else { 0 }, Ordering::Release);
        }
    }
    for &pair in variables.iter() {
        for address in [pair, pair + size_of::<u64>()] {
            word(address).store(if spins { GNU_SPINS } else { 0 }, Ordering::Relaxed);
        }
    }
}

/// LLVM's setting belongs to the thread that starts the teams, so the program's threads call this as they wait.
#[inline]
pub fn tune_from_program() {
    if LLVM_SPIN_MS_DUE.load(Ordering::Relaxed) != NOTHING_DUE {
        tune_llvm();
    }
}

#[cold]
fn tune_llvm() {
    if rustix::thread::gettid() == rustix::process::getpid()
        && let due @ 0.. = LLVM_SPIN_MS_DUE.swap(NOTHING_DUE, Ordering::Acquire)
        && let Some(set) = LLVM_SETTER.get()
    {
        // SAFETY: any thread of the program may make this call.
        unsafe { set(due) };
    }
}

fn word(address: usize) -> &'static AtomicU64 {
    // SAFETY: callers pass aligned addresses in the writable memory of a library that stays loaded.
    unsafe { AtomicU64::from_ptr(address as *mut u64) }
}

/// The one place that holds both values side by side, in either order.
fn find_gnu_variables(library: &Library) -> Option<usize> {
    let words = |range: &std::ops::Range<usize>| {
        (range.start.next_multiple_of(8)..range.end.saturating_sub(15)).step_by(8)
    };
    let mut pairs = library.data.iter().flat_map(words).filter(|&at| {
        let mut values = [at, at + 8].map(|at| word(at).load(Ordering::Relaxed));
        values.sort_unstable();
        values == [GNU_THROTTLED_SPINS, GNU_SPINS_AT_START]
    });
    pairs.next().filter(|_| pairs.next().is_none())
}

fn runtimes() -> Vec<Library> {
    unsafe extern "C" fn visit(
        info: *mut libc::dl_phdr_info,
        _: usize,
        found: *mut c_void,
    ) -> c_int {
        // SAFETY: the dynamic linker describes a loaded library, and `found` is the vector below.
        unsafe {
            let (info, found) = (&*info, &mut *found.cast::<Vec<Library>>());
            let path = CStr::from_ptr(info.dlpi_name);
            if is_runtime(path) {
                let segments = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
                let is_data = |it: &&libc::Elf64_Phdr| {
                    it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W != 0
                };
                let data = segments.iter().filter(is_data).map(|segment| {
                    let start = info.dlpi_addr.wrapping_add(segment.p_vaddr) as usize;
                    start..start + segment.p_memsz as usize
                });
                found.push(Library { path: path.into(), data: data.collect() });
            }
        }
        0
    }
    let mut found: Vec<Library> = Vec::new();
    // SAFETY: `visit` gets the type that it expects.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut found).cast()) };
    found
}
