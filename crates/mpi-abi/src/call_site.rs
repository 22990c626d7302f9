//! Tells one call of `MPI_Barrier` in a program's code from another.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_void};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Mutex;

use causeway_mpi::handle::locked;
use causeway_wire::local::CallSite;

const FRAMES_MAX: usize = 64;
const KNOWN_MAX: usize = 256;

/// The sites of stacks seen before, because `dladdr` searches a whole symbol table.
static KNOWN: Mutex<BTreeMap<Vec<usize>, CallSite>> = Mutex::new(BTreeMap::new());

/// A return address, in terms that do not depend on where its file was loaded.
struct Frame {
    base: usize,
    offset: usize,
    is_binding: bool,
}

fn locate(address: *mut c_void) -> Option<Frame> {
    // SAFETY: `Dl_info` is plain data, and `dladdr` fills it with strings that the loader keeps.
    let (base, path) = unsafe {
        let mut place: libc::Dl_info = std::mem::zeroed();
        if libc::dladdr(address, &mut place) == 0 || place.dli_fname.is_null() {
            return None;
        }
        (place.dli_fbase as usize, CStr::from_ptr(place.dli_fname).to_bytes())
    };
    let file = path.rsplit(|&byte| byte == b'/').next()?;
    // This library, and MPICH's Fortran and C++ libraries on top of it.
    let is_binding = file.starts_with(b"libmpi");
    Some(Frame { base, offset: address as usize - base, is_binding })
}

/// A hash of the chain of calls that led here, so that a wrapper which is called from two places
/// makes two sites. It ends with the file that made the call: an interpreter's frames above that
/// change from one pass through a loop to the next.
pub fn current() -> CallSite {
    let mut addresses = [std::ptr::null_mut(); FRAMES_MAX];
    // SAFETY: the array has room for the number of frames that is asked for.
    let depth = unsafe { libc::backtrace(addresses.as_mut_ptr(), FRAMES_MAX as i32) };
    let stack: Vec<_> =
        addresses[..depth as usize].iter().map(|&address| address as usize).collect();
    let mut known = locked(&KNOWN);
    if known.len() >= KNOWN_MAX {
        known.clear();
    }
    *known.entry(stack).or_insert_with_key(|stack| site_of(stack))
}

fn site_of(stack: &[usize]) -> CallSite {
    let frames = stack.iter().map_while(|&address| locate(address as *mut c_void));
    let callers: Vec<_> = frames.skip_while(|frame| frame.is_binding).collect();
    let mut hasher = DefaultHasher::new();
    for frame in callers.iter().take_while(|frame| frame.base == callers[0].base) {
        frame.offset.hash(&mut hasher);
    }
    CallSite(hasher.finish())
}
