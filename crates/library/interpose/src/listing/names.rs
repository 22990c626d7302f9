//! Notes when a listing of users, groups or other names is under way, since a name service may keep its place.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicPtr;

use causeway_checkpoint::note_name_listing;

use crate::next::find;

type Pointer = *mut c_void;

/// Defines a function that calls the C library's, and then notes whether its `result` leaves a listing under way.
macro_rules! noted {
    ($database:literal, $name:ident($($argument:ident: $type:ty),*) -> $output:ty, $goes_on:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name($($argument: $type),*) -> $output {
            type Hidden = unsafe extern "C-unwind" fn($($type),*) -> $output;
            static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
            let hidden = find(&FOUND, concat!(stringify!($name), "\0"));
            note_name_listing($database, true);
            // SAFETY: this is the C library's function of that name and type, and these are the caller's arguments.
            let result = unsafe { std::mem::transmute::<Pointer, Hidden>(hidden)($($argument),*) };
            note_name_listing($database, $goes_on(result));
            result
        }
    };
}

macro_rules! databases {
    ($($database:literal: $set:ident($($stay:ident)?), $get:ident, $get_r:ident($($error:ident)?), $end:ident;)*) => {$(
        noted!($database, $set($($stay: c_int)?) -> (), |()| false);
        noted!($database, $get() -> Pointer, |entry: Pointer| !entry.is_null());
        noted!(
            $database,
            $get_r(entry: Pointer, buffer: Pointer, size: usize, found: Pointer $(, $error: Pointer)?) -> c_int,
            |error| error != libc::ENOENT
        );
        noted!($database, $end() -> (), |()| false);
    )*};
}

databases! {
    0: setpwent(), getpwent, getpwent_r(), endpwent;
    1: setgrent(), getgrent, getgrent_r(), endgrent;
    2: setservent(stay), getservent, getservent_r(), endservent;
    3: sethostent(stay), gethostent, gethostent_r(error), endhostent;
    4: setnetent(stay), getnetent, getnetent_r(error), endnetent;
}
