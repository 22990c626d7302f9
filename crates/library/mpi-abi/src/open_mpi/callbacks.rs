//! Calls the program's functions with Open MPI's handles and codes.

use std::sync::OnceLock;

use super::scalar::Scalar;
use crate::argument::Out;
use crate::attribute::{CopyFunction, CopyProxy, DeleteFunction, DeleteProxy};
use crate::kind::ErrorCode;

pub fn proxies<K: Scalar<Outer = usize>>() -> OnceLock<(CopyProxy, DeleteProxy)> {
    let both: (CopyProxy, DeleteProxy) = (call_copy::<K>, call_delete::<K>);
    both.into()
}

unsafe extern "C" fn call_copy<K: Scalar<Outer = usize>>(
    function: CopyFunction,
    object: i32,
    key: i32,
    state: usize,
    _form: i32,
    value: isize,
    copy: *mut isize,
    flag: *mut i32,
) -> i32 {
    type Function = extern "C" fn(usize, i32, usize, isize, *mut isize, *mut i32) -> i32;
    // SAFETY: the program gave a function of this form, and a code is a number.
    unsafe {
        let function = std::mem::transmute::<CopyFunction, Function>(function);
        ErrorCode::inward(function(K::outward(object), key, state, value, copy, flag))
    }
}

unsafe extern "C" fn call_delete<K: Scalar<Outer = usize>>(
    function: DeleteFunction,
    object: i32,
    key: i32,
    _form: i32,
    value: isize,
    state: usize,
) -> i32 {
    type Function = extern "C" fn(usize, i32, isize, usize) -> i32;
    // SAFETY: as above.
    unsafe {
        let function = std::mem::transmute::<DeleteFunction, Function>(function);
        ErrorCode::inward(function(K::outward(object), key, value, state))
    }
}

/// The predefined functions of a key. The library of names has each for every kind of object.
#[unsafe(no_mangle)]
extern "C" fn causeway_key_NULL_COPY_FN(
    _: usize,
    _: i32,
    _: usize,
    _: isize,
    _: usize,
    flag: Out<i32>,
) -> i32 {
    flag.set_if_given(0);
    0
}

#[unsafe(no_mangle)]
extern "C" fn causeway_key_DUP_FN(
    _: usize,
    _: i32,
    _: usize,
    value: isize,
    copy: Out<isize>,
    flag: Out<i32>,
) -> i32 {
    copy.set_if_given(value);
    flag.set_if_given(1);
    0
}

#[unsafe(no_mangle)]
extern "C" fn causeway_key_NULL_DELETE_FN() -> i32 {
    0
}
