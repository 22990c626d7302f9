//! What the library and the restorer both compile. It needs no C library and no heap.
// Each of the two uses one direction of the format.
#![allow(dead_code)]

pub mod address;
pub mod async_syscall;
pub mod clocks;
pub mod image;
pub mod provisional;
pub mod sys;
pub mod text;
