//! Lets a rank look its own host's name up where no name service knows it: in a cloud, or on a small host.
//!
//! The C library is asked first. A small host then gets the address of its node, and any other a loopback one.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::Mutex;
use std::sync::atomic::AtomicPtr;

use causeway_wire::Host;
use libc::{addrinfo, hostent};

use crate::{host, next};

/// As with systemd. Debian gives 127.0.1.1 to the machine's own name, which a reverse look-up would then find.
const LOOPBACK: &CStr = c"127.0.0.2";

/// What to look up in place of a name that is unknown, best first.
///
/// # Safety
/// `name` must be null or a C string.
unsafe fn stand_ins(name: *const c_char) -> Vec<CString> {
    let Some(host) = host::card().filter(|_| !name.is_null()) else { return Vec::new() };
    // SAFETY: the caller vouches for it, and `uname` fills in plain data that ends in zeros.
    let (name, is_own) = unsafe {
        let (name, mut system) = (CStr::from_ptr(name), std::mem::zeroed::<libc::utsname>());
        libc::uname(&mut system);
        (name.to_string_lossy(), name == CStr::from_ptr(system.nodename.as_ptr()))
    };
    let node = Host::node_name(&name).filter(|_| host.is_small);
    let own = (is_own || name == host.name).then(|| LOOPBACK.to_owned());
    node.and_then(|node| CString::new(node).ok()).into_iter().chain(own).collect()
}

/// An answer must bear the name that was asked for, or all hosts would have one canonical name.
///
/// # Safety
/// `entry` must be an answer of the C library's, and `name` a C string.
unsafe fn rename(entry: *mut hostent, name: *const c_char) {
    static KEPT: Mutex<BTreeSet<CString>> = Mutex::new(BTreeSet::new());
    let mut kept = KEPT.lock().unwrap();
    // SAFETY: the caller vouches for both, and no kept name is ever dropped.
    unsafe {
        let name = CStr::from_ptr(name);
        kept.insert(name.to_owned());
        (*entry).h_name = kept.get(name).expect("it is there now").as_ptr().cast_mut();
    }
}

/// Defines functions whose first argument is a name. `found` gives the answer that a result stands for, or null.
macro_rules! look_ups {
    ($($call:ident($($argument:ident: $type:ty),*) -> $result:ty { $found:expr; $rename:expr })*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $call(name: *const c_char, $($argument: $type),*) -> $result {
            static HIDDEN: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            type Function = unsafe extern "C-unwind" fn(*const c_char, $($type),*) -> $result;
            let hidden = next::find(&HIDDEN, concat!(stringify!($call), "\0"));
            // SAFETY: these are the caller's arguments, for the C library's function of this type.
            unsafe {
                let hidden = std::mem::transmute::<*mut c_void, Function>(hidden);
                let mut result = hidden(name, $($argument),*);
                if $found(result).is_null() {
                    for other in stand_ins(name) {
                        result = hidden(other.as_ptr(), $($argument),*);
                        if !$found(result).is_null() {
                            $rename($found(result), name);
                            break;
                        }
                    }
                }
                result
            }
        }
    )*};
}

type Entry = *mut hostent;

look_ups! {
    gethostbyname() -> Entry { (|entry: Entry| entry); rename }
    gethostbyname2(family: c_int) -> Entry { (|entry: Entry| entry); rename }
    gethostbyname_r(room: Entry, text: *mut c_char, bytes: usize, entry: *mut Entry, error: *mut c_int) -> c_int {
        (|_| *entry); rename
    }
    gethostbyname2_r(family: c_int, room: Entry, text: *mut c_char, bytes: usize, entry: *mut Entry, error: *mut c_int) -> c_int {
        (|_| *entry); rename
    }
    getaddrinfo(service: *const c_char, hints: *const addrinfo, list: *mut *mut addrinfo) -> c_int {
        (|code| if code == 0 { *list } else { std::ptr::null_mut() }); rename_first
    }
}

/// # Safety
/// As for [`rename`].
unsafe fn rename_first(first: *mut addrinfo, name: *const c_char) {
    // SAFETY: `freeaddrinfo` frees this name by itself.
    unsafe {
        if !(*first).ai_canonname.is_null() {
            libc::free((*first).ai_canonname.cast());
            (*first).ai_canonname = libc::strdup(name);
        }
    }
}
