//! Finds the chain of calls that has led to an MPI call.

pub mod python;

use std::collections::BTreeMap;
use std::ffi::{CStr, c_void};
use std::sync::Mutex;

use causeway_mpi::elastic::{Frame, Stack};
use causeway_mpi::handle::locked;

/// These are the same for all of a program's barriers, and each node may have its own version.
const SYSTEM_FILES: [&str; 6] =
    ["libc.so", "libgomp.so", "libmpichfort.so", "libmpifort.so", "libmpichcxx.so", "libmpicxx.so"];

const KNOWN_MAX: usize = 4096;

/// The return addresses seen before, because `dladdr` searches a whole symbol table.
static KNOWN: Mutex<BTreeMap<usize, Option<CodeLocation>>> = Mutex::new(BTreeMap::new());

/// Where an address is among the loaded files.
#[derive(Clone, Copy)]
struct CodeLocation {
    /// What the loader added to the file's addresses, which tells files apart.
    bias: usize,
    function: usize,
    is_system: bool,
    is_python: bool,
}

/// `None` for code that was generated at run time.
fn locate(address: usize) -> Option<CodeLocation> {
    let mut known = locked(&KNOWN);
    if known.len() >= KNOWN_MAX {
        known.clear();
    }
    *known.entry(address).or_insert_with(|| ask_the_loader(address))
}

/// The bias and path of the loaded file that holds `address`.
fn file_of(address: usize) -> Option<(usize, Vec<u8>)> {
    const WITH_LINK_MAP: i32 = 2;
    // SAFETY: `Dl_info` is plain data, which `dladdr1` fills with strings that the loader keeps. A
    // link map starts with its file's bias.
    unsafe {
        let (mut found, mut map) = (std::mem::zeroed::<libc::Dl_info>(), std::ptr::null_mut());
        if libc::dladdr1(address as *const c_void, &mut found, &mut map, WITH_LINK_MAP) == 0
            || found.dli_fname.is_null()
        {
            return None;
        }
        Some((map.cast::<usize>().read(), CStr::from_ptr(found.dli_fname).to_bytes().to_vec()))
    }
}

fn ask_the_loader(address: usize) -> Option<CodeLocation> {
    let (bias, path) = file_of(address)?;
    let file = path.rsplit(|&byte| byte == b'/').next()?;
    // A version may follow a name, and more letters make it another.
    let is_named = |name: &&str| {
        let rest = file.strip_prefix(name.as_bytes());
        rest.is_some_and(|rest| !rest.first().is_some_and(u8::is_ascii_alphabetic))
    };
    let is_python = is_named(&"python");
    let is_system = SYSTEM_FILES.iter().any(is_named);
    // SAFETY: the unwinder only looks the address up.
    let function = unsafe { _Unwind_FindEnclosingFunction(address as *const c_void) } as usize;
    Some(CodeLocation { bias, function, is_system, is_python })
}

unsafe extern "C" {
    fn _Unwind_FindEnclosingFunction(return_address: *const c_void) -> *const c_void;
}

fn return_addresses() -> Vec<usize> {
    let mut addresses = vec![0usize; 64];
    loop {
        // SAFETY: the array has room for the number of frames that is asked for.
        let depth =
            unsafe { libc::backtrace(addresses.as_mut_ptr().cast(), addresses.len() as i32) };
        if (depth as usize) < addresses.len() {
            addresses.truncate(depth as usize);
            return addresses;
        }
        addresses.resize(4 * addresses.len(), 0);
    }
}

/// How many calls of the function at this address are in progress on this thread.
pub fn frames_of(function: usize) -> usize {
    let is_in_it = |&address: &usize| locate(address).is_some_and(|it| it.function == function);
    return_addresses().into_iter().filter(is_in_it).count()
}

/// Whether the call in progress comes straight from mpi4py, which checks every code.
#[cold]
pub fn is_called_by_mpi4py() -> bool {
    let own = file_of(is_called_by_mpi4py as *const () as usize);
    let caller = return_addresses().into_iter().map(file_of).find(|file| *file != own);
    caller.flatten().is_some_and(|(_, path)| python::is_mpi4pys(&path))
}

/// The whole chain counts, so a wrapper that is called from two places makes two sites, whichever
/// file it is in. Python's own frames stand in for the interpreter's, which change as it optimises.
pub fn current() -> Stack {
    let script = python::position();
    let interpreter = script.and_then(|_| python::code_address());
    let left_out = [Some(current as *const () as usize), interpreter]
        .map(|address| Some(locate(address?)?.bias));
    let mut stack = Stack { frames: Vec::new(), script };
    for address in return_addresses() {
        match locate(address) {
            Some(place) if place.is_system || left_out.contains(&Some(place.bias)) => {}
            // The program that starts a shared `libpython`.
            Some(CodeLocation { is_python: true, .. }) if script.is_some() => {}
            Some(CodeLocation { bias, function, .. }) => {
                stack.frames.push(Frame { address, offset: address - bias, function });
            }
            None => {}
        }
    }
    stack
}
